package quorumline

import (
	"context"
	"slices"
	"strconv"
	"strings"
)

// Consumer is a subscriber whose position is kept in a key, so that another process can go on where it stopped.
// Each entry is delivered at least once, and the writes given to Commit happen exactly once. It is not safe for
// concurrent use.
type Consumer struct {
	client       *Client
	subscription *Subscription
	key          string
	keyPosition  uint64 // Where the key's latest entry is, or 0. Another consumer's commit moves it, and so fails ours.
	next         uint64 // The position after the last entry that was delivered.
}

// Consumer follows a prefix from the position that key holds, in decimal, or else from the first entry that is kept.
func (c *Client) Consumer(ctx context.Context, prefix, key string) (*Consumer, error) {
	if strings.HasPrefix(key, prefix) {
		return nil, errorf(ErrInvalid, "a consumer's key cannot lie in the prefix that it consumes")
	}
	saved, err := c.Get(ctx, key, Linearizable)
	if err != nil {
		return nil, err
	}
	consumer := &Consumer{client: c, key: key}
	if saved.Entry != nil {
		consumer.keyPosition = saved.Entry.Position
		if consumer.next, err = strconv.ParseUint(strings.TrimSpace(string(saved.Entry.Value)), 10, 64); err != nil || consumer.next == 0 {
			return nil, errorf(ErrInvalid, "the key %q holds no position", key)
		}
	} else if first, err := c.Read(ctx, Range{Prefix: prefix, Limit: 1}, Linearizable); err != nil {
		return nil, err
	} else if consumer.next = first.Next; len(first.Entries) > 0 {
		consumer.next = first.Entries[0].Position
	}
	consumer.subscription = c.Subscribe(FromPosition(consumer.next), prefix)
	return consumer, nil
}

// Next waits for the next entries, which are whole requests. [ErrTrimmed] says that some were dropped unread.
func (c *Consumer) Next(ctx context.Context) ([]Entry, error) {
	event, err := c.subscription.Next(ctx)
	if err == nil {
		c.next = event.Entries[len(event.Entries)-1].Position + 1
	}
	return event.Entries, err
}

// Commit saves that all entries so far are done, together with a batch, which may be empty. If another consumer has
// committed under the same key, the error is [ErrConditionFailed]. After any error, open a new consumer.
func (c *Consumer) Commit(ctx context.Context, batch Batch) error {
	earlier := uint64(len(batch.Writes))
	batch.Writes = append(slices.Clip(batch.Writes), Write{Key: c.key, Value: strconv.AppendUint(nil, c.next, 10)})
	batch.Conditions = append(slices.Clip(batch.Conditions), Condition{c.key, c.keyPosition})
	position, err := c.client.Append(ctx, batch)
	if err == nil {
		c.keyPosition = position + earlier
	}
	return err
}

// Close frees what the consumer holds at the replica.
func (c *Consumer) Close() { c.subscription.Close() }
