package rig

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"quorumline/audit/pb"
)

// KeyPair reads a certificate and its key, from a path without the ending.
func KeyPair(path string) *tls.Certificate {
	return new(Must(tls.LoadX509KeyPair(path+".pem", path+".key")))
}

// Presenting trusts the authority in a folder, and shows this certificate whatever the server asks for.
func Presenting(trusted string, certificate *tls.Certificate) *tls.Config {
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(Must(os.ReadFile(filepath.Join(trusted, "authority.pem"))))
	return &tls.Config{RootCAs: authorities, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }}
}

// Dial connects with stock gRPC, and without TLS if the configuration is nil. The library repeats no call, so the record has every attempt.
func Dial(address string, config *tls.Config, handshake time.Duration, more ...grpc.DialOption) *grpc.ClientConn {
	security := insecure.NewCredentials()
	if config != nil {
		security = credentials.NewTLS(config)
	}
	redial := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 2, MaxDelay: 300 * time.Millisecond}
	return Must(grpc.NewClient("passthrough:///"+address, append(more,
		grpc.WithTransportCredentials(security), grpc.WithNoProxy(), grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(16<<20)),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: handshake}))...))
}

// Refusal finds the API's error in a gRPC status, or returns nil.
func Refusal(err error) *pb.Error {
	for _, detail := range status.Convert(err).Details() {
		if e, ours := detail.(*pb.Error); ours {
			return e
		}
	}
	return nil
}
