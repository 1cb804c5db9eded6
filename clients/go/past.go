package quorumline

import (
	"context"
	"iter"
	"time"

	"quorumline.example/quorumline/internal/pb"
)

// Past is a moment of the log: [AtPosition] or [AtTime].
type Past interface {
	View
	rollBack() *pb.RollBack
}

// AtTime sees the keys as they were at a time, by the log's clock, or fails with [ErrTrimmed].
type AtTime time.Time

func (at AtTime) request(c *Client) *pb.QueryRequest {
	return &pb.QueryRequest{AtTimeMs: unixMs(time.Time(at)), Consistency: c.demand(Linearizable)}
}

func (at AtTime) rollBack() *pb.RollBack {
	return &pb.RollBack{To: &pb.RollBack_ToTimeMs{ToTimeMs: unixMs(time.Time(at))}}
}

func (at AtPosition) rollBack() *pb.RollBack {
	return &pb.RollBack{To: &pb.RollBack_ToPosition{ToPosition: uint64(at)}}
}

// unixMs is never 0, which on the wire means that there is no time.
func unixMs(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 1)) }

// FromTime gives every entry of this time or later, or else whatever comes next.
func FromTime(t time.Time) Start { return Start{timeMs: unixMs(t)} }

// HistoryPage is some of a key's puts and deletes, newest first. Each has its Meta.
type HistoryPage struct {
	Entries []Entry
	NextAt  *uint64 // Where the next page begins. Nil on the last.
	// KeptFrom is the position from which on the key can be read. Unless it is 0, older entries may have been dropped.
	KeptFrom uint64
	AsOf
}

// HistoryPage begins with the key's last entry at or before a position, or with its latest if that is nil.
// A limit of 0 leaves the page's size to the replica.
func (c *Client) HistoryPage(ctx context.Context, key string, at *uint64, limit uint32, consistency Consistency) (HistoryPage, error) {
	request := &pb.HistoryRequest{Key: []byte(key), Limit: limit, Consistency: c.demand(consistency)}
	if at != nil {
		request.AtPosition = new(*at)
	}
	page, err := ask(ctx, c, &pb.Call{Request: &pb.Call_History{History: request}}, (*pb.Answer).GetHistory)
	if err != nil {
		return HistoryPage{}, err
	}
	return HistoryPage{entriesOf(page.Entries...), page.NextAt, page.KeptFrom, asOf(page.Position, page.StalenessMs)}, nil
}

// History yields those of a key's puts and deletes that are still kept, newest first, until the first error.
func (c *Client) History(ctx context.Context, key string, consistency Consistency) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		page, err := c.HistoryPage(ctx, key, nil, 0, consistency)
		for ; err == nil; page, err = c.HistoryPage(ctx, key, page.NextAt, 0, Stale) {
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
			if page.NextAt == nil {
				return
			}
		}
		yield(Entry{}, err)
	}
}

// RollBack gives some keys the values that they had earlier, and deletes those that did not exist then, in one
// transaction. Keys that have a lease, then or now, are left alone.
type RollBack struct {
	Keys Keys
	To   Past
	// Seen is the position at which the caller saw the keys: if one has been written since, the error is
	// [ErrConditionFailed]. With 0 the client looks at them first.
	Seen uint64
	// ID is as in a [Batch], and needs Seen, since a retry must be the same request.
	ID RequestID
}

// RollBack returns how many keys it has put or deleted.
func (c *Client) RollBack(ctx context.Context, r RollBack) (changed uint64, err error) {
	if r.To == nil || r.Seen == 0 && r.ID != (RequestID{}) {
		return 0, errorf(ErrInvalid, "a rollback needs To, and with an ID also Seen")
	}
	message := r.To.rollBack()
	if message.Keys, err = r.Keys.changed(); err != nil {
		return 0, err
	}
	if r.Seen == 0 {
		found, err := c.Range(ctx, ReadOp{Keys: r.Keys, Limit: 1, KeysOnly: true}, Linearizable)
		if r.Seen = found.Position; err != nil {
			return 0, err
		}
	}
	message.SeenPosition = &r.Seen
	response, err := c.submitAs(ctx, &pb.AppendRequest{Operation: &pb.AppendRequest_RollBack{RollBack: message}}, r.ID)
	return response.GetChangedKeys(), err
}

// Purge deletes a key, and has every replica and follower erase its earlier values, which takes them some seconds.
// It needs an admin of the key, and returns the position of the delete.
func (c *Client) Purge(ctx context.Context, key string) (uint64, error) {
	return c.append(ctx, &pb.AppendRequest{Operation: &pb.AppendRequest_Purge{Purge: []byte(key)}}, RequestID{})
}

// Retention is how much of a prefix's history is kept. Entries go once they are beyond either limit.
type Retention struct {
	Bytes uint64        // At least 64 KiB. All of it counts against the owner's quota.
	Age   time.Duration // 0 for no limit.
}

// StreamInfo describes a prefix that has a retention of its own.
type StreamInfo struct {
	Prefix, Owner string
	Retention
	// Every entry from this position on is kept, and so is every entry that is later than this time.
	FirstPosition uint64
	KeptSince     time.Time
	// How many entries that is, and what they count for.
	Entries, UsedBytes uint64
}

// Retain makes a prefix a stream, which no other traffic can trim, or changes its retention. It keeps what is
// written from now on.
func (c *Client) Retain(ctx context.Context, prefix string, r Retention) error {
	// On the wire 0 bytes would end the retention. One byte is refused as too few.
	return c.retain(ctx, &pb.Retain{Prefix: prefix, Bytes: max(r.Bytes, 1), AgeMs: millisecondsOf(r.Age)})
}

// StopRetaining leaves a stream's entries to the log's own trimming. Its keys stay.
func (c *Client) StopRetaining(ctx context.Context, prefix string) error {
	return c.retain(ctx, &pb.Retain{Prefix: prefix})
}

func (c *Client) retain(ctx context.Context, retain *pb.Retain) error {
	_, err := c.append(ctx, &pb.AppendRequest{Operation: &pb.AppendRequest_Retain{Retain: retain}}, RequestID{})
	return err
}

// Streams lists the streams that have some of the keys with this prefix, and that this service may read.
func (c *Client) Streams(ctx context.Context, prefix string) (streams []StreamInfo, _ error) {
	request := &pb.Call{Request: &pb.Call_Streams{Streams: &pb.StreamsRequest{Prefix: prefix}}}
	response, err := ask(ctx, c, request, (*pb.Answer).GetStreams)
	for _, m := range response.GetStreams() {
		retention := Retention{m.Bytes, durationOf(m.AgeMs)}
		streams = append(streams, StreamInfo{m.Prefix, m.Owner, retention, m.FirstPosition, timeOf(m.KeptSinceMs), m.Entries, m.UsedBytes})
	}
	return streams, err
}
