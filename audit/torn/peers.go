package torn

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"path/filepath"

	"github.com/quic-go/quic-go"

	"quorumline/audit/rig"
	"quorumline/audit/torn/check"
)

// intrudeAsPeer knocks at a replica's peer port in the place of a member that has not started yet.
// That member's own certificate must get in, which shows that the others fail for the right reason.
func intrudeAsPeer(c *cluster, target, absent *node) {
	c.hello = overhear(absent)
	own := filepath.Join(c.dir, absent.name, "tls")
	other := filepath.Join(options.Scratch, "other")
	rig.Must(command("init", "--out", other, "--name", "audit", "--member", target.member(), "--member", "x=127.0.0.1:1,127.0.0.1:1", "--member", absent.member()))
	knock := func(who string, certificate *tls.Certificate, want string) {
		probe(check.PeerPort, who, want, c.knock(target, certificate))
	}
	knock("no certificate", &tls.Certificate{}, "refused")
	knock("root's certificate", rig.KeyPair(filepath.Join(c.root.dir, "service")), "refused")
	knock("a client port's certificate", rig.KeyPair(filepath.Join(own, "server")), "refused")
	knock("a follower's certificate", rig.KeyPair(filepath.Join(c.certify("posing", "--host", host(absent.peerListen)).dir, "service")), "refused")
	_, err := command("certify", "posing", "--cluster", c.dir, "--out", filepath.Join(options.Scratch, "posing"), "--host", c.hello.ServerName)
	probe(check.PeerPort, "a follower is certified under a peer's name", false, err == nil)
	knock("another cluster's peer", rig.KeyPair(filepath.Join(other, absent.name, "tls", "peer")), "refused")
	knock("a forged peer certificate", forge(rig.KeyPair(filepath.Join(own, "peer"))), "refused")
	knock("a peer's certificate without its key", withoutKey(rig.KeyPair(filepath.Join(own, "peer"))), "refused")
	knock("the member itself", rig.KeyPair(filepath.Join(own, "peer")), "linked")
}

func (c *cluster) knock(target *node, certificate *tls.Certificate) (got string) {
	eventually(func() bool {
		got = link(target, c.hello, certificate)
		return got != "no answer"
	})
	return got
}

// overhear learns how peers greet each other, by listening where one of them should be.
func overhear(absent *node) *tls.ClientHelloInfo {
	hellos := make(chan *tls.ClientHelloInfo, 1)
	socket := rig.Must(net.ListenPacket("udp", absent.peerListen))
	defer socket.Close()
	listener := rig.Must(quic.Listen(socket, &tls.Config{GetConfigForClient: func(h *tls.ClientHelloInfo) (*tls.Config, error) {
		select {
		case hellos <- h:
		default:
		}
		return nil, errors.New("only listening")
	}}, nil))
	defer listener.Close()
	if !eventually(func() bool { return len(hellos) > 0 }) {
		panic("no replica called " + absent.name)
	}
	return <-hellos
}

// link counts as linked once the replica sends consensus traffic.
func link(target *node, hello *tls.ClientHelloInfo, certificate *tls.Certificate) string {
	ctx, cancel := context.WithTimeout(context.Background(), callTime)
	defer cancel()
	conn, err := quic.DialAddr(ctx, target.peerListen, &tls.Config{
		InsecureSkipVerify: true, NextProtos: hello.SupportedProtos,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil },
	}, &quic.Config{EnableDatagrams: true})
	if err == nil {
		defer conn.CloseWithError(0, "")
		if _, err = conn.ReceiveDatagram(ctx); err == nil {
			return "linked"
		}
	}
	var transport *quic.TransportError
	var application *quic.ApplicationError
	if errors.As(err, &transport) && transport.Remote || errors.As(err, &application) && application.Remote {
		return "refused"
	}
	return "no answer"
}

// forge copies every name in a certificate, and signs it as an authority of the same name.
func forge(genuine *tls.Certificate) *tls.Certificate {
	key := rig.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := *genuine.Leaf
	template.SignatureAlgorithm = x509.ECDSAWithSHA256
	issuer := &x509.Certificate{RawSubject: template.RawIssuer, SubjectKeyId: template.AuthorityKeyId}
	return &tls.Certificate{Certificate: [][]byte{rig.Must(x509.CreateCertificate(rand.Reader, &template, issuer, key.Public(), key))}, PrivateKey: key}
}

func withoutKey(genuine *tls.Certificate) *tls.Certificate {
	return &tls.Certificate{Certificate: genuine.Certificate, PrivateKey: forge(genuine).PrivateKey}
}
