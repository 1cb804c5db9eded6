package quorumline

import (
	"context"
	"time"

	"quorumline.example/quorumline/internal/limits"
)

// moment is time for locks and staleness, which must count the time for which the machine was suspended. The monotonic
// clock leaves that out, and so do timers. So a moment is read on a second clock too, and has come once either says so.
type moment struct {
	monotonic       time.Time
	withSuspensions time.Duration
}

// Tests replace it.
var clockWithSuspensions = clockWithPauses

func thisMoment() moment {
	return moment{time.Now(), clockWithSuspensions()}
}

func (m moment) add(d time.Duration) moment {
	return moment{m.monotonic.Add(d), m.withSuspensions + d}
}

// when it comes, unless the machine is suspended before that.
func (m moment) when() time.Time {
	// The clocks are read in the other order than above, so that without a suspension the result never varies.
	left := m.withSuspensions - clockWithSuspensions()
	if early := time.Now().Add(left); early.Before(m.monotonic) {
		return early
	}
	return m.monotonic
}

// age is how long ago it was, by the clock that says more.
func (m moment) age() time.Duration {
	return time.Since(m.when())
}

func (m moment) hasCome() bool {
	return time.Until(m.when()) <= 0
}

// pauseUntil returns false if the context ends or the client is closed first.
func (c *Client) pauseUntil(ctx context.Context, m moment) bool {
	for !m.hasCome() {
		if !c.pause(ctx, min(time.Until(m.when()), limits.LockCheckInterval)) {
			return false
		}
	}
	return true
}
