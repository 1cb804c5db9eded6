package quorumline

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// seek runs take, whose context also ends when the client begins to close. If that gives no lock, the waiter
// withdraws in the background, for as long as the lock would last.
func (w *waiter) seek(ctx context.Context, take func(context.Context) (*Lock, error)) (*Lock, error) {
	c := w.client
	c.mu.Lock()
	if c.closing.Err() != nil {
		c.mu.Unlock()
		return nil, &Error{Kind: ErrUnavailable, Message: ErrClosed.Error(), cause: ErrClosed}
	}
	c.waiters.Add(1)
	c.mu.Unlock()

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.closing, func() { cancel(errClosing) })()
	lock, err := take(ctx)
	go func() {
		defer c.waiters.Done()
		if lock != nil || !w.hasPlace {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), max(w.ttl, limits.PlaceTTL))
		defer cancel()
		for isTransient(w.withdraw(ctx)) && c.pause(ctx, limits.BackoffMax) {
		}
	}()
	return lock, err
}

// errClosing is the cause with which a waiter's context ends when the client begins to close.
var errClosing = errors.New("the client is closing")

func (w *waiter) withdraw(ctx context.Context) error {
	send := func(id RequestID) error {
		request := &pb.AppendRequest{Lease: &pb.AppendRequest_Withdraw{Withdraw: &pb.Withdraw{Key: w.key, Waiter: w.id}}}
		_, err := w.client.submitAs(ctx, request, id)
		return err
	}
	if w.unsettled != (RequestID{}) {
		// Only one request is applied under an ID. So either the other never will be, or it has been already.
		switch err := send(w.unsettled); {
		case errors.Is(err, ErrIDReused) && w.acquisition != nil:
			acquired, err := w.client.submitAs(ctx, proto.CloneOf(w.acquisition), w.unsettled)
			if err != nil {
				return err
			}
			return w.client.ForceRelease(ctx, Lease(acquired.Position))
		case !errors.Is(err, ErrIDReused) && !errors.Is(err, ErrIDTooOld):
			return err
		}
	}
	return send(RequestID{})
}

// dismissWaiters ends every wait for a lock, and gives the waiters some time to withdraw.
func (c *Client) dismissWaiters() {
	c.mu.Lock()
	c.beginClosing()
	c.mu.Unlock()
	defer time.AfterFunc(limits.PlaceTTL, func() { c.stop(ErrClosed) }).Stop()
	c.waiters.Wait()
}
