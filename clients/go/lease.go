package quorumline

import (
	"bytes"
	"context"
	"errors"
	"time"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// Lease is a fencing token: the position at which it was acquired, so a later holder always has a higher one.
//
// Most programs want a [Lock], which renews its lease and says when to stop relying on it. [Client.Acquire],
// [Client.Renew] and [Client.Release] are for those that must hand a token from one process to another.
type Lease uint64

// Acquire writes an absent key and holds it until it is released or goes ttl without a renewal.
// If the key is taken, or reserved by a lease that was revoked, the error is [ErrConditionFailed].
// While a restored cluster holds back new leases this waits, for as long as the client's patience lasts.
func (c *Client) Acquire(ctx context.Context, key string, value []byte, ttl time.Duration) (Lease, error) {
	for deadline := c.deadline(); ; {
		lease, _, err := c.TryAcquire(ctx, key, value, ttl)
		failure, _ := errors.AsType[*Error](err)
		isHeldBack := failure != nil && failure.Kind == ErrConditionFailed && len(failure.Current) == 0
		if !isHeldBack || time.Until(deadline) < limits.BackoffMax || !c.pause(ctx, limits.BackoffMax) {
			return lease, err
		}
	}
}

// TryAcquire is like [Client.Acquire], but never waits, and also returns the lease's fence: see [Lock.Fence].
func (c *Client) TryAcquire(ctx context.Context, key string, value []byte, ttl time.Duration) (Lease, string, error) {
	acquired, err := c.submit(ctx, acquisition(key, value, ttl, false), RequestID{})
	return Lease(acquired.GetPosition()), acquired.GetFence(), err
}

// Renew starts the lease's time again.
func (c *Client) Renew(ctx context.Context, lease Lease) error {
	_, err := c.append(ctx, &pb.AppendRequest{Lease: &pb.AppendRequest_Renew{Renew: uint64(lease)}}, RequestID{})
	return err
}

// Release ends the lease, and deletes its key and the keys tied to it. If it is a [Lock], or another service
// acquired it, the holder may still be acting. The key then stays reserved until the lease would have run out.
func (c *Client) Release(ctx context.Context, lease Lease) error {
	_, err := c.append(ctx, &pb.AppendRequest{Lease: &pb.AppendRequest_Release{Release: uint64(lease)}}, RequestID{})
	return err
}

// ForceRelease is like [Client.Release], but the caller knows that the holder has stopped, so the key is free at
// once. It succeeds if the lease has already ended, and never disturbs a later holder.
func (c *Client) ForceRelease(ctx context.Context, lease Lease) error {
	release := &pb.AppendRequest{Lease: &pb.AppendRequest_Release{Release: uint64(lease)}, Force: true}
	if _, err := c.append(ctx, release, RequestID{}); !errors.Is(err, ErrLeaseGone) {
		return err
	}
	return nil
}

func acquisition(key string, value []byte, ttl time.Duration, guarded bool) *pb.AppendRequest {
	acquire := &pb.Acquire{Key: key, Value: bytes.Clone(value), TtlMs: uint64(ttl.Milliseconds()), Guarded: guarded}
	return &pb.AppendRequest{Lease: &pb.AppendRequest_Acquire{Acquire: acquire}}
}
