package quorumline

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"quorumline.example/quorumline/internal/limits"
)

// origins maps each result of LoadCredentials, by a weak pointer, to its origin. A tls.Config has no place for that,
// and no callback that could renew its authorities.
var origins sync.Map

var encryptedKey = regexp.MustCompile(`-----BEGIN ENCRYPTED|Proc-Type: *4,ENCRYPTED`)

type origin struct {
	folder string
	files  [3]string
}

// LoadCredentials reads authority.pem, service.pem and service.key from a folder made by `quorumline certify`,
// or else ca.crt, tls.crt and tls.key.
//
// A client that is given the result, and not a clone of it, reads the folder again every second. It moves to renewed
// files by itself, and ignores unusable ones.
func LoadCredentials(folder string) (*tls.Config, error) {
	config, files, err := load(folder)
	if err != nil {
		return nil, fmt.Errorf("quorumline: unusable credentials in %s: %w", folder, err)
	}
	// The program may change its working folder later.
	if folder, err := filepath.Abs(folder); err == nil {
		origin{folder, files}.attachTo(config)
	}
	return config, nil
}

func (o origin) attachTo(config *tls.Config) {
	key := weak.Make(config)
	origins.Store(key, o)
	runtime.AddCleanup(config, origins.Delete, any(key))
}

func load(folder string) (config *tls.Config, files [3]string, err error) {
	exists := func(name string) bool {
		_, err := os.Stat(filepath.Join(folder, name))
		return err == nil
	}
	names := [3]string{"authority.pem", "service.pem", "service.key"}
	if !exists(names[1]) && exists("tls.crt") {
		names[1], names[2] = "tls.crt", "tls.key"
		if !exists(names[0]) {
			names[0] = "ca.crt"
		}
	}
	for index, name := range names {
		text, err := os.ReadFile(filepath.Join(folder, name))
		if err != nil {
			return nil, files, err
		} else if !bytes.Contains(text, []byte("-----BEGIN")) {
			return nil, files, fmt.Errorf("%s is not PEM in UTF-8: convert DER, PKCS #12 or UTF-16 first", name)
		} else if index == 2 && encryptedKey.Match(text) {
			return nil, files, fmt.Errorf("%s is encrypted with a passphrase: remove that with `openssl pkey`", name)
		}
		// A PEM parser skips the block after a byte order mark in silence.
		files[index] = string(bytes.ReplaceAll(text, []byte("\uFEFF"), nil))
	}
	identity, err := tls.X509KeyPair([]byte(files[1]), []byte(files[2]))
	if err != nil {
		return nil, files, err
	}
	roots, authorities := x509.NewCertPool(), trusted(files[0])
	if len(authorities) == 0 {
		return nil, files, errors.New(names[0] + " holds no certificate")
	}
	for _, authority := range authorities {
		roots.AddCert(authority)
	}
	return &tls.Config{Certificates: []tls.Certificate{identity}, RootCAs: roots}, files, nil
}

// trusted returns the authorities that the text says to trust. One that directly follows a certificate that it has
// issued only completes that one's chain. Trusting it would admit every other intermediate, such as a withdrawn one.
func trusted(text string) (authorities []*x509.Certificate) {
	var lastIssuer []byte
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			continue
		}
		if !bytes.Equal(certificate.RawSubject, lastIssuer) {
			authorities = append(authorities, certificate)
		}
		if lastIssuer = certificate.RawIssuer; bytes.Equal(lastIssuer, certificate.RawSubject) {
			lastIssuer = nil
		}
	}
	return authorities
}

// isInDate reports whether a chain's first certificate is valid by this machine's clock.
func isInDate(chain string) bool {
	heads, now := trusted(chain), time.Now()
	return len(heads) > 0 && !now.Before(heads[0].NotBefore) && !now.After(heads[0].NotAfter)
}

// security holds the credentials for new connections.
type security = atomic.Pointer[identity]

type identity struct {
	credentials.TransportCredentials
	config   *tls.Config
	trust    context.Context // Ends when one of the authorities is withdrawn.
	replaced chan struct{}   // Closes when there are newer ones.
}

func secure(trust context.Context, current *security, config *tls.Config) {
	chosen := insecure.NewCredentials()
	if config != nil {
		chosen = credentials.NewTLS(config)
	}
	if old := current.Swap(&identity{chosen, config, trust, make(chan struct{})}); old != nil {
		close(old.replaced)
	}
}

// newSecurity also returns a function that keeps it up with the folder that config came from, if any, until ctx ends.
func newSecurity(config *tls.Config) (current *security, watchFiles func(ctx context.Context)) {
	current = new(security)
	trust, withdraw := context.WithCancel(context.Background())
	secure(trust, current, config)
	return current, func(ctx context.Context) {
		found, _ := origins.Load(weak.Make(config))
		inUse, isLoaded := found.(origin)
		for isLoaded && rest(ctx, limits.CredentialsInterval) {
			fresh, files, err := load(inUse.folder)
			if err != nil || files == inUse.files {
				continue
			}
			// If neither is in date, our clock may be wrong, and there is nothing to lose.
			if isInDate(inUse.files[1]) && !isInDate(files[1]) {
				continue
			}
			kept := trusted(files[0])
			if slices.ContainsFunc(trusted(inUse.files[0]), func(old *x509.Certificate) bool { return !slices.ContainsFunc(kept, old.Equal) }) {
				withdraw()
				trust, withdraw = context.WithCancel(context.Background())
			}
			renewed := config.Clone()
			renewed.Certificates, renewed.RootCAs, inUse.files = fresh.Certificates, fresh.RootCAs, files
			inUse.attachTo(renewed)
			secure(trust, current, renewed)
		}
	}
}

// leaveOnceRenewed ends a connection once there are newer credentials than its own, and the replica accepts them.
func (l *link) leaveOnceRenewed(ctx context.Context, old *connection) {
	select {
	case <-old.credentials.replaced:
		wake(l.driver.renewed[l.replica])
	case <-ctx.Done():
	}
	for rest(ctx, limits.CredentialsInterval) {
		// That attempt has failed, or is slow. The links now take turns, so that the others carry the calls meanwhile.
		if l.security.Load() != old.credentials && rest(ctx, time.Duration(l.replica)*limits.Redial) && l.probe(ctx) != nil {
			old.hangUp(errRenewed)
		}
	}
}

// rest reports false if ctx has ended first.
func rest(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
