package quorumline

import (
	"bytes"
	"context"
	"errors"
	"time"

	"quorumline.example/quorumline/internal/pb"
)

// Lease is a fencing token: the position at which it was acquired, so a later holder always has a higher one.
//
// No clock can tell a holder that it still holds a lease. Only the log can: fence each write with
// [Batch.Holding], and show the token to other systems, which should refuse any but the highest.
type Lease uint64

// Acquire writes an absent key and holds it until it is released or goes ttl without a renewal.
// If the key is taken the error is [ErrConditionFailed].
func (c *Client) Acquire(ctx context.Context, key string, value []byte, ttl time.Duration) (Lease, error) {
	acquire := &pb.Acquire{Key: key, Value: bytes.Clone(value), TtlMs: uint64(ttl.Milliseconds())}
	token, err := c.append(ctx, &pb.AppendRequest{Lease: &pb.AppendRequest_Acquire{Acquire: acquire}}, RequestID{})
	return Lease(token), err
}

// Renew starts the lease's time again.
func (c *Client) Renew(ctx context.Context, lease Lease) error {
	_, err := c.append(ctx, &pb.AppendRequest{Lease: &pb.AppendRequest_Renew{Renew: uint64(lease)}}, RequestID{})
	return err
}

// Release ends the lease, and deletes its key and the keys tied to it.
func (c *Client) Release(ctx context.Context, lease Lease) error {
	_, err := c.append(ctx, &pb.AppendRequest{Lease: &pb.AppendRequest_Release{Release: uint64(lease)}}, RequestID{})
	return err
}

// Keep renews the lease three times each ttl, through any outage, and returns only with the reason why it no
// longer can. Run it beside the work that needs the lease, and stop that when it returns.
func (c *Client) Keep(ctx context.Context, lease Lease, ttl time.Duration) error {
	renewals := time.Tick(max(ttl/3, time.Millisecond))
	for {
		err := c.Renew(ctx, lease)
		if err != nil && !errors.Is(err, ErrOutcomeUnknown) && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrIDTooOld) {
			return err
		}
		select {
		case <-renewals:
		case <-ctx.Done():
			return ctx.Err()
		case <-c.driver.ctx.Done():
			return ErrClosed
		}
	}
}
