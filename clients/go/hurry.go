package quorumline

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quorumline.example/quorumline/internal/limits"
)

// hurry gets a renewal through as soon as a silence ends. It runs until the context ends.
//
// TCP doubles its pause before each resending, so a connection stays silent for up to as long again as the network was.
// A fresh one does not. So the links are told to dial beside their silent connections, the more often the less time is left.
func (c *Client) hurry(ctx context.Context, deadline time.Time) {
	d := c.driver
	for time.Now().Before(deadline) && c.pause(ctx, max(time.Until(deadline)/limits.HurrySteps, limits.HurryGapMin)) {
		d.mu.Lock()
		for replica, hurried := range d.hurried {
			if d.router.IsWorthDialling(replica) {
				wake(hurried)
			}
		}
		d.mu.Unlock()
	}
}

// overtake dials whenever it is hurried, until an attempt is answered while no other connection serves, or has newer
// credentials than the link's. It returns nil if the context ends first.
func (l *link) overtake(ctx context.Context, attempts *sync.WaitGroup) *opened {
	wanted, stopWanting := context.WithCancel(ctx)
	defer stopWanting()
	var open atomic.Int64
	var rested <-chan time.Time
	for answered, hurried := make(chan *opened), l.driver.hurried[l.replica]; ; {
		select {
		case <-hurried:
			gap := max(limits.HurryGapMin, limits.HurryGapPerAttempt*time.Duration(open.Add(1)))
			hurried, rested = nil, time.After(gap)
			attempts.Go(func() {
				defer open.Add(-1)
				l.openInAHurry(ctx, wanted, answered)
			})
		case <-rested:
			hurried = l.driver.hurried[l.replica]
		case fresh := <-answered:
			view, _ := l.driver.look()
			old, newest := view.connections[l.replica], l.security.Load()
			if !l.driver.isFavouriteServing() || old != nil && old.credentials != newest && fresh.credentials == newest {
				return fresh
			}
			fresh.hangUp(errOvertaken)
		case <-ctx.Done():
			return nil
		}
	}
}

// openInAHurry makes one attempt. If that is answered while it is wanted, it keeps the connection until that hangs up.
func (l *link) openInAHurry(ctx, wanted context.Context, answered chan<- *opened) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wanted, expire := context.WithTimeout(wanted, limits.HurryPatience)
	defer expire()
	keep := context.AfterFunc(wanted, cancel)
	_ = l.connect(ctx, func(ctx context.Context, c *connection) error {
		fresh, err := l.open(ctx, c)
		if err == nil && keep() {
			select {
			case answered <- fresh:
				<-ctx.Done()
			case <-wanted.Done():
			}
		}
		return err
	})
}
