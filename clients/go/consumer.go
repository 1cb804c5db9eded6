package quorumline

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"quorumline.example/quorumline/internal/limits"
)

// Consumer is a subscriber whose position is kept in a key, so that another process can go on where it stopped.
// Each entry is delivered at least once, and the writes given to Commit happen exactly once. It is not safe for
// concurrent use.
//
// While the prefix is quiet, the position is moved on in the background, so that the log is not trimmed past it. Such a
// move passes no entry. So it fails no commit, whichever consumer has made it and however late it arrives.
type Consumer struct {
	subscription *Subscription
	saved        savedPosition
	next         uint64             // The position after the last entry that was delivered.
	uncommitted  uint64             // The first entry that was delivered since the last commit, or 0.
	keepingUp    chan savedPosition // While the position is being moved on.
	checkAt      time.Time          // When that may begin again.
}

// savedPosition is what a consumer's key held when we last saw it.
type savedPosition struct {
	client      *Client
	prefix, key string
	keyPosition uint64 // Where the key's latest entry is, or 0. Another consumer's commit moves it, and so fails ours.
	next        uint64
	checked     uint64 // The position for which keepUp has last come to a decision.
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
	at := savedPosition{client: c, prefix: prefix, key: key}
	if saved.Entry != nil {
		if at.keyPosition, at.next = saved.Entry.Position, positionIn(saved.Entry); at.next == 0 {
			return nil, errorf(ErrInvalid, "the key %q holds no position", key)
		}
		// A commit that was open at a succession may have saved a lost position. It goes on behind the gap, unless the
		// successor has entries of the prefix from its survivors, which it may cover.
		if first, end, isLost := c.driver.losses.inheritedAfter(at.next - 1); isLost {
			page, err := c.Read(ctx, Range{From: first, Prefix: prefix, Limit: 1}, Linearizable)
			if err != nil {
				return nil, err
			}
			if page.Next >= end && (len(page.Entries) == 0 || page.Entries[0].Position >= end) {
				at.next = first
			}
		}
	} else if first, err := c.Read(ctx, Range{Prefix: prefix, Limit: 1}, Linearizable); err != nil {
		return nil, err
	} else if at.next = first.Next; len(first.Entries) > 0 {
		at.next = first.Entries[0].Position
	}
	return &Consumer{subscription: c.Subscribe(FromPosition(at.next), prefix).WithProgress(), saved: at, next: at.next}, nil
}

// Next waits for the next entries, which are whole requests. [ErrTrimmed] says that some were dropped unread.
func (c *Consumer) Next(ctx context.Context) ([]Entry, error) {
	for ; ; c.keepUp() {
		event, err := c.subscription.Next(ctx)
		if err != nil {
			return nil, err
		}
		if entries := event.Entries; len(entries) > 0 {
			c.next, c.uncommitted = entries[len(entries)-1].Position+1, cmp.Or(c.uncommitted, entries[0].Position)
			return entries, nil
		}
	}
}

// Commit saves that all entries so far are done, together with a batch, which may be empty. If another consumer has
// committed under the same key, the error is [ErrConditionFailed]. After any error, open a new consumer.
func (c *Consumer) Commit(ctx context.Context, batch Batch) error {
	c.noteKeptUp()
	client := c.saved.client
	if first, _, isLost := client.driver.losses.inheritedAfter(c.next - 1); isLost {
		client.see(first - 1)
		return cmp.Or(client.driver.losses.tell(), errLost(c.next-1))
	}
	err := c.saved.write(ctx, batch, c.next, c.quietUntil())
	if err == nil {
		c.uncommitted, c.checkAt = 0, time.Now().Add(limits.HeartbeatInterval)
	}
	return err
}

// quietUntil says that the prefix has no entry from the saved position on, and before this one.
func (c *Consumer) quietUntil() uint64 {
	return cmp.Or(c.uncommitted, c.subscription.Position()+1)
}

func (c *Consumer) keepUp() {
	c.noteKeptUp()
	saved, next, now := c.saved, c.quietUntil(), time.Now()
	hasNews := saved.keyPosition != 0 && next > max(saved.checked, saved.keyPosition+1)
	// Its read would be told of a loss in the caller's place.
	hasNews = hasNews && !saved.client.driver.losses.isUntold()
	if hasNews && !now.Before(c.checkAt) && c.keepingUp == nil {
		result := make(chan savedPosition, 1)
		c.keepingUp, c.checkAt = result, now.Add(limits.HeartbeatInterval/2)
		go func() {
			saved.keepUp(saved.client.driver.ctx, next)
			result <- saved
		}()
	}
}

func (c *Consumer) noteKeptUp() {
	select {
	case saved := <-c.keepingUp:
		if c.keepingUp = nil; saved.keyPosition >= c.saved.keyPosition {
			c.saved = saved
		}
	default:
	}
}

// keepUp saves next if that is worth a write. Otherwise idle consumers would answer each other's writes for ever.
func (s *savedPosition) keepUp(ctx context.Context, next uint64) {
	// It is, unless the log reaches back so many times as far as the gain. A jump in the positions ends it as a trim does.
	reach := (next - min(s.next, next)) * limits.ConsumerSavesPerLog
	isDue := reach >= next
	if !isDue {
		_, err := s.client.Read(ctx, Range{From: next - reach, Prefix: s.prefix, Limit: 1}, Stale)
		if isDue = errors.Is(err, ErrTrimmed); err != nil && !isDue {
			return
		}
	}
	if !isDue || !isTransient(s.write(ctx, Batch{}, next, next)) {
		s.checked = next
	}
}

// write tries again if the key has only been moved on, and no further than quietUntil.
func (s *savedPosition) write(ctx context.Context, batch Batch, next, quietUntil uint64) error {
	for ; ; batch.ID = (RequestID{}) {
		whole, next := batch, max(next, s.next)
		whole.Writes = append(slices.Clip(batch.Writes), Write{Key: s.key, Value: strconv.AppendUint(nil, next, 10)})
		whole.Conditions = append(slices.Clip(batch.Conditions), Condition{s.key, s.keyPosition})
		position, failure := s.client.Append(ctx, whole)
		if failure == nil {
			s.keyPosition, s.next = position+uint64(len(batch.Writes)), next
		}
		if !errors.Is(failure, ErrConditionFailed) {
			return failure
		}
		found, err := s.client.Get(ctx, s.key, Linearizable)
		if err != nil {
			return err
		}
		moved := positionIn(found.Entry)
		if moved <= s.next || moved > quietUntil {
			return failure
		}
		s.keyPosition, s.next = found.Entry.Position, moved
	}
}

// positionIn returns the position that an entry holds, or else 0.
func positionIn(entry *Entry) uint64 {
	if entry != nil {
		if position, err := strconv.ParseUint(strings.TrimSpace(string(entry.Value)), 10, 64); err == nil {
			return position
		}
	}
	return 0
}

// Close frees what the consumer holds at the replica.
func (c *Consumer) Close() { c.subscription.Close() }
