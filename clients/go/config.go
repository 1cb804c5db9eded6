package quorumline

import (
	"cmp"
	"crypto/tls"
	"os"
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
	// It finds the best by itself, and uses no other, except that a member that is added takes the place of one of
	// these that is removed.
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
