package quorumline

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"quorumline.example/quorumline/internal/limits"
)

// hurry gets a renewal through as soon as a silence ends. It runs until the context ends.
//
// TCP doubles its pause before each resending, so a connection stays silent for up to as long again as the network was.
// A fresh one does not. So the links are told to dial beside their silent connections, the more often the less time is left.
//
// They shake hands only once these dials show that packets were lost. A paused replica's kernel accepts every dial, and
// has the renewal already. Handshakes would only pile up in front of it.
func (c *Client) hurry(ctx context.Context, deadline time.Time) {
	d := c.driver
	for gap := limits.HurryGapMin; time.Now().Before(deadline) && c.pause(ctx, gap); {
		gap = max(time.Until(deadline)/limits.HurrySteps, limits.HurryGapMin)
		d.mu.Lock()
		for replica, hurried := range d.hurried {
			if d.router.IsWorthDialling(replica) {
				wake(hurried)
			}
		}
		d.mu.Unlock()
	}
}

// overtake dials whenever it is hurried, until a handshake is answered while no other connection serves, or has newer
// credentials than the link's. It returns nil if the context ends first.
func (l *link) overtake(ctx context.Context, attempts *sync.WaitGroup) *opened {
	for ctx.Err() == nil {
		var fresh *opened
		if socket := l.knock(ctx, attempts); socket != nil {
			answered := make(chan *opened)
			attempts.Go(func() { l.openInAHurry(ctx, socket, answered) })
			fresh = <-answered
		} else {
			l.waitOutTheSilence(ctx)
		}
		select {
		case <-l.driver.hurried[l.replica]: // It has come meanwhile, and is out of date.
		default:
		}
		if fresh != nil {
			view, _ := l.driver.look()
			old, newest := view.connections[l.replica], l.security.Load()
			if !l.driver.isFavouriteServing() || old != nil && old.credentials != newest && fresh.credentials == newest {
				return fresh
			}
			fresh.hangUp(errOvertaken)
		}
	}
	return nil
}

func (l *link) waitOutTheSilence(ctx context.Context) {
	for ctx.Err() == nil && !l.driver.isFavouriteServing() {
		rest(ctx, limits.KnockPoll)
	}
}

// knock opens a bare socket whenever it is hurried, until one is accepted. It returns that one only if packets were
// lost before, or there are new credentials.
func (l *link) knock(ctx context.Context, attempts *sync.WaitGroup) net.Conn {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var open atomic.Int64
	var rested <-chan time.Time
	accepted := make(chan net.Conn)
	once := func(isWanted bool) {
		defer open.Add(-1)
		began := time.Now()
		socket, err := dialAny(ctx, l.driver.address(l.replica), limits.HurryPatience)
		if err != nil {
			return
		}
		if isWanted || time.Since(began) >= limits.KnockResent {
			select {
			case accepted <- socket:
				return
			case <-ctx.Done():
			}
		}
		socket.Close()
		cancel()
	}
	for hurried := l.driver.hurried[l.replica]; ; {
		select {
		case <-hurried:
			isRepeated := rested != nil
			gap := max(limits.HurryGapMin, limits.HurryGapPerAttempt*time.Duration(open.Add(1)))
			hurried, rested = nil, time.After(gap)
			attempts.Go(func() { once(isRepeated) })
		case <-l.driver.renewed[l.replica]:
			open.Add(1)
			attempts.Go(func() { once(true) })
		case <-rested:
			hurried = l.driver.hurried[l.replica]
		case socket := <-accepted:
			return socket
		case <-ctx.Done():
			return nil
		}
	}
}

// openInAHurry shakes hands. If that is answered in time, it hands the connection over and keeps it until that hangs up.
func (l *link) openInAHurry(ctx context.Context, socket net.Conn, answered chan<- *opened) {
	defer close(answered)
	_ = l.serve(ctx, socket, func(ctx context.Context, c *connection) error {
		handshake := time.AfterFunc(limits.HurryPatience, func() { c.hangUp(errHandshake) })
		fresh, err := l.open(ctx, c)
		if handshake.Stop() && err == nil {
			answered <- fresh
			<-ctx.Done()
		}
		return err
	})
}
