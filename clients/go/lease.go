package quorumline

import (
	"bytes"
	"context"
	"time"

	"quorumline.example/quorumline/internal/pb"
)

// Lease is a fencing token: the position at which it was acquired, so a later holder always has a higher one.
//
// Most programs want a [Lock], which renews its lease and says when to stop relying on it. [Client.Acquire],
// [Client.Renew] and [Client.Release] are for those that must hand a token from one process to another.
type Lease uint64

// Acquire writes an absent key and holds it until it is released or goes ttl without a renewal.
// If the key is taken the error is [ErrConditionFailed].
func (c *Client) Acquire(ctx context.Context, key string, value []byte, ttl time.Duration) (Lease, error) {
	token, err := c.append(ctx, acquisition(key, value, ttl), RequestID{})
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

func acquisition(key string, value []byte, ttl time.Duration) *pb.AppendRequest {
	acquire := &pb.Acquire{Key: key, Value: bytes.Clone(value), TtlMs: uint64(ttl.Milliseconds())}
	return &pb.AppendRequest{Lease: &pb.AppendRequest_Acquire{Acquire: acquire}}
}
