package quorumline

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"quorumline.example/quorumline/internal/limits"
)

// Lock is a lease that renews itself, and that tells its holder when to stop. It is safe for concurrent use.
//
// The holder may act until 0.9 × ttl after it first sent the last acquire or renewal that was acknowledged, by
// its own clock, which counts suspensions too. The lease cannot run out before then: docs/guarantees.md says why.
//
// A process can be paused between checking the lock and acting. So fence each append with [Batch.Holding], and
// give [Lock.Lease] as a fencing token to any other system that the work changes.
type Lock struct {
	client *Client
	lease  Lease
	fence  string
	ttl    time.Duration
	ctx    context.Context
	end    context.CancelCauseFunc

	mu         sync.Mutex
	validUntil moment
}

// Lock waits for the key, through any outage, and takes it as a lock. Waiters are served in order of arrival.
// The context limits only the wait. After an error the place is given up in the background, so call [Client.Close]
// before the program exits.
func (c *Client) Lock(ctx context.Context, key string, value []byte, ttl time.Duration) (lock *Lock, err error) {
	w := newWaiter(c, key, value, ttl)
	err = c.driver.unlessRefused(ctx, func(ctx context.Context) (err error) {
		lock, err = w.seek(ctx, w.wait)
		return err
	})
	return lock, err
}

func (w *waiter) wait(ctx context.Context) (*Lock, error) {
	c := w.client
	var doubt *Error // Of an attempt that may have written the key.
	for {
		lock, err := w.attempt(ctx)
		switch {
		case errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrLeaseInDoubt):
			doubt, _ = errors.AsType[*Error](err)
		case lock == nil && err == nil || errors.Is(err, ErrConditionFailed):
			doubt = nil
		case !isTransient(err):
			return lock, err
		}
		if ctx.Err() != nil || err != nil && !c.pause(ctx, limits.BackoffMax) {
			failure := c.gaveUp(ctx, "the lock is not held: "+cmp.Or(err, errNotOurTurn).Error())
			if doubt != nil {
				failure.Kind, failure.ID = doubt.Kind, doubt.ID
			}
			return nil, failure
		}
	}
}

// TryLock is like [Client.Lock], but tries once. If the key is taken, or others wait for it, the error is
// [ErrConditionFailed]. If the key was ours, but the answer came too late to rely on that, it is [ErrLeaseInDoubt].
func (c *Client) TryLock(ctx context.Context, key string, value []byte, ttl time.Duration) (*Lock, error) {
	w := newWaiter(c, key, value, ttl)
	return w.seek(ctx, w.tryOnce)
}

// begin starts the renewals of a lease that began, or was last renewed, after sentAt.
func (l *Lock) begin(ctx context.Context, sentAt moment) (_ *Lock, err error) {
	// After a slow answer there is little time left, or none, so start the lease's time again first.
	if sentAt.add(l.ttl / limits.LockRenewalsPerTTL).hasCome() {
		if sentAt, err = l.renewBy(ctx, l.trustedUntil(thisMoment())); err != nil {
			// The key was written, so no error that says "not written" will do.
			return nil, errInDoubt()
		}
	}
	l.validUntil = l.trustedUntil(sentAt)
	l.ctx, l.end = context.WithCancelCause(l.client.driver.ctx)
	go l.keep(sentAt)
	return l, nil
}

// Lease is for [Batch.Holding], and is the fencing token.
func (l *Lock) Lease() Lease { return l.lease }

// Fence is like the fencing token, but a later holder's is greater across restores of the cluster too.
// Compare fences as strings.
func (l *Lock) Fence() string { return l.fence }

// Context ends when the holder must stop: do the work under it. [context.Cause] then says why.
// [ErrLeaseInDoubt] comes before the lease can have run out. [ErrLeaseGone] says that someone released it or
// wrote its key, as the next renewal found. [ErrClosed] follows [Client.Close].
func (l *Lock) Context() context.Context { return l.ctx }

// ValidUntil is a time before which the lease cannot run out, or else the error says why the lock is lost.
// It reads the clock, so it is right even just after a pause or a suspension. A loss is final.
func (l *Lock) ValidUntil() (time.Time, error) {
	return l.extend(moment{})
}

// Unlock releases the lease, so that the next holder need not wait for it to run out. It succeeds if the lease
// has already ended, and never disturbs a later holder. Do not pass it the lock's own context, which it ends.
func (l *Lock) Unlock(ctx context.Context) error {
	l.end(errorf(ErrLeaseGone, "the lock was unlocked"))
	return l.client.ForceRelease(ctx, l.lease)
}

// keep does not release a lost lock: the holder needs the rest of the lease's time to stop.
func (l *Lock) keep(sentAt moment) {
	for l.client.pauseUntil(l.ctx, sentAt.add(l.ttl/limits.LockRenewalsPerTTL)) {
		var err error
		if sentAt, err = l.renewBy(l.ctx, l.trustedUntil(sentAt)); err != nil {
			l.end(err)
			return
		}
		l.extend(l.trustedUntil(sentAt))
	}
}

// extend moves validUntil forward, unless that time has already passed.
func (l *Lock) extend(until moment) (time.Time, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.validUntil.hasCome() {
		l.end(errInDoubt())
	}
	if err := context.Cause(l.ctx); err != nil {
		return time.Time{}, err
	}
	if until.monotonic.After(l.validUntil.monotonic) {
		l.validUntil = until
	}
	return l.validUntil.when(), nil
}

// renewBy tries until a renewal has a definite outcome. It returns when the successful one was first sent.
func (l *Lock) renewBy(ctx context.Context, deadline moment) (moment, error) {
	// This is not a context deadline, with which a call refused as busy would give up early.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		l.client.pauseUntil(ctx, deadline)
		cancel()
	}()
	go l.client.hurry(ctx, deadline.when())
	for failures := 0; ; failures++ {
		sentAt := thisMoment()
		if err := l.client.Renew(ctx, l.lease); !isTransient(err) {
			return sentAt, err
		}
		if !l.client.pause(ctx, limits.Backoff(failures)) {
			return sentAt, errInDoubt()
		}
	}
}

func (l *Lock) trustedUntil(sentAt moment) moment {
	return sentAt.add(time.Duration(float64(l.ttl) * limits.LockTrustedShare))
}

// pause returns false if the context ends or the client is closed first.
func (c *Client) pause(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
	case <-c.driver.ctx.Done():
	}
	return false
}

func isTransient(err error) bool {
	return errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrIDTooOld)
}

func errInDoubt() *Error {
	return errorf(ErrLeaseInDoubt, "no renewal was acknowledged in time")
}
