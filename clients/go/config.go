package quorumline

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// DevAddresses is where `quorumline dev` listens.
const DevAddresses = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403,127.0.0.1:7404,127.0.0.1:7405,127.0.0.1:7406,127.0.0.1:7407"

// Config says how to reach a cluster.
type Config struct {
	// Addresses has the host:port of each replica or follower that the client may use.
	// It finds the best by itself, and never uses any other.
	Addresses []string
	// Patience is how long a call is tried unless its context ends first: 20 s if zero, for ever if negative.
	// A call that an overloaded cluster keeps refusing fails a few seconds sooner, known not to have happened.
	Patience time.Duration
	// TLS holds the service's identity: see [LoadCredentials]. It is nil for an open cluster.
	TLS *tls.Config
	// Session continues an earlier one, so that stale reads do not go back before it.
	Session Session
}

// Session is how much of which log a client has seen. The zero value has seen nothing.
type Session struct {
	Cluster  uint64
	Position uint64
	Mark     Mark
}

// ConfigFromEnv takes addresses from QUORUMLINE_ENDPOINTS and a folder of credentials from
// QUORUMLINE_CREDENTIALS, as the CLI does. Without them it finds `quorumline dev`.
func ConfigFromEnv() (config Config, err error) {
	for _, name := range []string{"QUORUMLINE_ENDPOINTS", "QUORUMLINE_CREDENTIALS"} {
		if value, isSet := os.LookupEnv(name); isSet && value == "" {
			return config, errorf(ErrInvalid, "%s is empty; give it a value, or unset it", name)
		}
	}
	config.Addresses = strings.Split(cmp.Or(os.Getenv("QUORUMLINE_ENDPOINTS"), DevAddresses), ",")
	if folder := os.Getenv("QUORUMLINE_CREDENTIALS"); folder != "" {
		config.TLS, err = LoadCredentials(folder)
	}
	return config, err
}

var hostAndPort = regexp.MustCompile(`^(?:[\w.-]+|\[[\w:.%-]+\]):(\d+)$`)

// A malformed address must be an error at once. Otherwise it passes for a replica that is down, until it is needed.
func isHostAndPort(address string) bool {
	parts := hostAndPort.FindStringSubmatch(address)
	if parts == nil {
		return false
	}
	port, err := strconv.ParseUint(parts[1], 10, 16)
	return err == nil && port != 0
}

// LoadCredentials reads authority.pem, service.pem and service.key from a folder made by `quorumline certify`.
func LoadCredentials(folder string) (*tls.Config, error) {
	var files [3][]byte
	for index, name := range []string{"authority.pem", "service.pem", "service.key"} {
		pem, err := os.ReadFile(filepath.Join(folder, name))
		if err != nil {
			return nil, fmt.Errorf("quorumline: unusable credentials: %w", err)
		}
		// A PEM parser skips the block after a byte order mark in silence.
		files[index] = bytes.ReplaceAll(pem, []byte("\uFEFF"), nil)
	}
	authority, certificate, key := files[0], files[1], files[2]
	identity, err := tls.X509KeyPair(certificate, key)
	if err != nil {
		return nil, fmt.Errorf("quorumline: unusable credentials: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("quorumline: authority.pem in %s holds no certificate", folder)
	}
	return &tls.Config{Certificates: []tls.Certificate{identity}, RootCAs: roots}, nil
}
