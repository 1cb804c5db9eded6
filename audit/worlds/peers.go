package main

// Wrong certificates at the peer port.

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
)

// intrudeAsPeer knocks at a replica's peer port in the place of a member that has not started yet.
// That member's own certificate must get in, which shows that the others fail for the right reason.
func (w *world) intrudeAsPeer(target, absent int) {
	hello := w.overhear(absent)
	w.hello = hello.SupportedProtos
	own := w.tlsDir(absent)
	other := filepath.Join(w.dir, "other")
	w.mustCLI("init", "--out", other, "--member", memberSpec(target), "--member", "x=127.0.0.1:1,127.0.0.1:1", "--member", memberSpec(absent))
	knock := func(who string, certificate *tls.Certificate, want string) {
		w.want("D51", who, want, w.knock(target, certificate))
	}
	knock("no certificate", &tls.Certificate{}, "refused")
	knock("root's certificate", rig.KeyPair(filepath.Join(w.root.dir, "service")), "refused")
	knock("a client port's certificate", rig.KeyPair(filepath.Join(own, "server")), "refused")
	knock("a follower's certificate", rig.KeyPair(filepath.Join(w.certify("posing", "--host=127.0.0.1").dir, "service")), "refused")
	_, err := w.cli("certify", "posing", "--cluster", w.founded(), "--out", filepath.Join(w.dir, "posing"), "--host", hello.ServerName)
	w.want("D51", "a follower is certified under a peer's name", false, err == nil)
	knock("another cluster's peer", rig.KeyPair(filepath.Join(other, name(absent), "tls", "peer")), "refused")
	knock("a forged peer certificate", forgeCertificate(rig.KeyPair(filepath.Join(own, "peer"))), "refused")
	knock("a peer's certificate without its key", withoutKey(rig.KeyPair(filepath.Join(own, "peer"))), "refused")
	knock("the member itself", rig.KeyPair(filepath.Join(own, "peer")), "linked")
}

func (w *world) knock(target int, certificate *tls.Certificate) (got string) {
	w.eventually(func() bool {
		got = w.linkTo(target, certificate)
		return got != "no answer"
	})
	return got
}

// overhear learns how peers greet each other, by listening where one of them should be.
func (w *world) overhear(absent int) *tls.ClientHelloInfo {
	hellos := make(chan *tls.ClientHelloInfo, 1)
	socket := must(net.ListenPacket("udp", loopback(peerPort+absent).String()))
	defer socket.Close()
	listener := must(quic.Listen(socket, &tls.Config{GetConfigForClient: func(h *tls.ClientHelloInfo) (*tls.Config, error) {
		select {
		case hellos <- h:
		default:
		}
		return nil, errors.New("only listening")
	}}, nil))
	defer listener.Close()
	if !w.eventually(func() bool { return len(hellos) > 0 }) {
		panic("no replica called " + name(absent))
	}
	return <-hellos
}

// linkTo counts as linked once the replica sends consensus traffic.
func (w *world) linkTo(target int, certificate *tls.Certificate) string {
	ctx, cancel := context.WithTimeout(context.Background(), callTime)
	defer cancel()
	conn, err := quic.DialAddr(ctx, loopback(peerPort+target).String(), &tls.Config{
		InsecureSkipVerify: true, NextProtos: w.hello,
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

// forgeCertificate copies every name in a certificate, and signs it as an authority of the same name.
func forgeCertificate(genuine *tls.Certificate) *tls.Certificate {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := *genuine.Leaf
	template.SignatureAlgorithm = x509.ECDSAWithSHA256
	issuer := &x509.Certificate{RawSubject: template.RawIssuer, SubjectKeyId: template.AuthorityKeyId}
	return &tls.Certificate{Certificate: [][]byte{must(x509.CreateCertificate(rand.Reader, &template, issuer, key.Public(), key))}, PrivateKey: key}
}

func withoutKey(genuine *tls.Certificate) *tls.Certificate {
	return &tls.Certificate{Certificate: genuine.Certificate, PrivateKey: forgeCertificate(genuine).PrivateKey}
}
