package quorumline

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/quic-go/quic-go"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// keepQUIC keeps a second connection to the replica while a heavy subscription wants one. It carries only the log, which
// TCP would slow down for every lost packet. The calls stay on TCP, and the log returns there if UDP does not get through.
func (l *link) keepQUIC(ctx context.Context, tcp *connection, cluster uint64) {
	for {
		wait := l.driver.quicWished[l.replica]
		var pause <-chan time.Time
		if l.driver.wantsQUIC(l.replica) {
			_ = l.listenQUIC(ctx, tcp, cluster)
			wait, pause = nil, time.After(limits.Redial)
		}
		select {
		case <-wait:
		case <-pause:
		case <-ctx.Done():
			return
		}
	}
}

func (l *link) listenQUIC(ctx context.Context, tcp *connection, cluster uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for ticks := time.Tick(limits.HeartbeatInterval); l.driver.wantsQUIC(l.replica); {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
		}
	}()
	socket, err := dialQUIC(ctx, tcp.peer)
	if err != nil {
		return err
	}
	return l.serve(ctx, socket, func(ctx context.Context, c *connection) error {
		// Its pipeline carries no calls. It shows that the replica has accepted us, and later that it has gone.
		o, err := l.open(ctx, c)
		if err != nil || o.pulse.Cluster != cluster {
			return err
		}
		l.driver.handleQUIC(l.replica, tcp, c)
		defer l.driver.handleQUIC(l.replica, tcp, nil)
		for err == nil {
			err = receiveWhole(o.pipeline, &pb.PipelineResponse{}, func() {})
		}
		return err
	})
}

// quicSocket is the only stream of a QUIC connection, in place of a TCP connection.
type quicSocket struct {
	*quic.Stream
	connection *quic.Conn
}

func (s quicSocket) Close() error         { return s.connection.CloseWithError(0, "") }
func (s quicSocket) LocalAddr() net.Addr  { return s.connection.LocalAddr() }
func (s quicSocket) RemoteAddr() net.Addr { return s.connection.RemoteAddr() }

func dialQUIC(ctx context.Context, address string) (net.Conn, error) {
	// Like TCP, this proves nothing about either end. The client port's own TLS runs inside the stream.
	unverified := &tls.Config{InsecureSkipVerify: true, ServerName: "quorumline", NextProtos: []string{"quorumline-stream/v2"}}
	connection, err := quic.DialAddr(ctx, address, unverified, &quic.Config{
		HandshakeIdleTimeout:           limits.QUICSilenceMax,
		MaxIdleTimeout:                 limits.QUICSilenceMax,
		KeepAlivePeriod:                limits.QUICSilenceMax / 8,
		InitialStreamReceiveWindow:     limits.StreamWindowBytes,
		MaxStreamReceiveWindow:         limits.StreamWindowBytes,
		InitialConnectionReceiveWindow: limits.StreamWindowBytes,
		MaxConnectionReceiveWindow:     limits.StreamWindowBytes,
		MaxIncomingStreams:             -1,
		MaxIncomingUniStreams:          -1,
	})
	if err != nil {
		return nil, err
	}
	stream, err := connection.OpenStreamSync(ctx)
	if err != nil {
		_ = connection.CloseWithError(0, "")
		return nil, err
	}
	return quicSocket{stream, connection}, nil
}
