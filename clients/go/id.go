package quorumline

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"quorumline.example/quorumline/internal/limits"
)

// RequestID names one append. Store its text before sending, and a restarted service can retry safely.
type RequestID struct {
	Client   uint64 // Random.
	Born     uint64 // A position that the log had reached when Client was drawn.
	Sequence uint64 // Counts the writer's appends from 1.
}

func firstID(born uint64) RequestID {
	return RequestID{1 + rand.Uint64N(math.MaxUint64), born, 1}
}

func (id RequestID) next() RequestID {
	return RequestID{id.Client, id.Born, id.Sequence + 1}
}

func (id RequestID) String() string {
	return fmt.Sprintf("%016x-%d-%d", id.Client, id.Born, id.Sequence)
}

// MarshalText writes the form that every client and the CLI read.
func (id RequestID) MarshalText() ([]byte, error) {
	return []byte(id.String()), nil
}

// UnmarshalText reads what MarshalText wrote.
func (id *RequestID) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%x-%d-%d\n", &id.Client, &id.Born, &id.Sequence); err != nil {
		return errorf(ErrInvalid, "%q is not a request ID such as 9f3c61d2a07b44e8-120-1", text)
	}
	return nil
}

// RequestID makes a fresh ID for [Batch.ID]. Use it soon: the cluster refuses IDs that are too old to check.
func (c *Client) RequestID(ctx context.Context) (RequestID, error) {
	return c.requestID(ctx, c.deadline())
}

func (c *Client) requestID(ctx context.Context, deadline time.Time) (RequestID, error) {
	born, err := c.recentPosition(ctx, deadline)
	if err != nil {
		return RequestID{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lastID.mayBeForgotten(born) {
		c.lastID = drawn{}
	}
	c.lastID = c.lastID.next(born)
	return c.lastID.id, nil
}

// drawn is an identity's latest ID, when that was drawn, and where the log stood then.
type drawn struct {
	id       RequestID
	at       time.Time
	position uint64
}

// next is the first ID of a new identity if d is zero.
func (d drawn) next(position uint64) drawn {
	if d.at.IsZero() {
		return drawn{firstID(position), time.Now(), position}
	}
	return drawn{d.id.next(), time.Now(), position}
}

func (d drawn) mayBeForgotten(position uint64) bool {
	return time.Since(d.at) >= limits.IdentityIdle || position-min(d.position, position) >= limits.IdentityIdlePositions
}

func (c *Client) forgetIdentity() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastID = drawn{}
}
