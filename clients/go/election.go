package quorumline

import (
	"cmp"
	"context"
	"time"
)

// Election chooses one leader at a time: whoever holds a key's [Lock]. The key's value says who that is.
type Election struct {
	client *Client
	key    string
}

// Leader is the winner of an [Election].
type Leader struct {
	Token Lease  // The fencing token of its lock. A later leader always has a higher one.
	Value []byte // What it campaigned with, such as its address, or has written to the key since.
	Fence string // See [Lock.Fence]. Empty if an ordinary append or release 0.1.0 wrote the key.
}

// Election returns the election that is held under one key.
func (c *Client) Election(key string) Election {
	return Election{c, key}
}

// Campaign waits until we are the leader. We lead until the lock is lost, and resign by unlocking it.
func (e Election) Campaign(ctx context.Context, value []byte, ttl time.Duration) (*Lock, error) {
	return e.client.Lock(ctx, e.key, value, ttl)
}

// Leader returns the present leader, or nil, by a linearizable read.
// A candidate must ask its own [Lock] whether it leads.
func (e Election) Leader(ctx context.Context) (*Leader, error) {
	found, err := e.client.Get(ctx, e.key, Linearizable)
	return leaderIn(found.Entry), err
}

// Observer follows who leads. It may lag, and may skip a leader that has already been replaced.
// It is not safe for concurrent use.
type Observer struct {
	subscription *Subscription
	key          string
	latest       *Leader
	reported     *sighting // What Next last returned, which is zero for nobody. Nil at first.
}

type sighting struct {
	token Lease
	value string
}

// Observe starts an observer, which the caller must close.
func (e Election) Observe() *Observer {
	return &Observer{subscription: e.client.Subscribe(FromSnapshot(), e.key), key: e.key}
}

// Next first returns the leader, or nil if nobody leads. Each later call waits for a change, through any outage.
// Ending the context loses nothing.
func (o *Observer) Next(ctx context.Context) (*Leader, error) {
	if o.key == "" {
		return nil, errorf(ErrInvalid, "a key cannot be empty")
	}
	for {
		event, err := o.subscription.Next(ctx)
		if err != nil {
			return nil, err
		}
		if event.Kind == SnapshotBegin {
			o.latest = nil
		}
		for _, entry := range event.Entries {
			// The subscription is to a prefix, so it also has the longer keys that begin with ours.
			if entry.Key == o.key {
				o.latest = leaderIn(&entry)
			}
		}
		var seen sighting
		if o.latest != nil {
			seen = sighting{o.latest.Token, string(o.latest.Value)}
		}
		if (event.Kind == Tail || event.Kind == SnapshotEnd) && (o.reported == nil || *o.reported != seen) {
			o.reported = &seen
			return o.latest, nil
		}
	}
}

// Close frees what the observer holds at the replica.
func (o *Observer) Close() {
	o.subscription.Close()
}

func leaderIn(entry *Entry) *Leader {
	if entry == nil || entry.Deleted {
		return nil
	}
	return &Leader{cmp.Or(entry.Token, Lease(entry.Position)), entry.Value, entry.Fence}
}
