package quorumline

import (
	"bytes"
	"context"
	"errors"
	"math"
	"time"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// Consistency is how fresh a read must be.
type Consistency int

const (
	// Linearizable includes every append acknowledged before the read began. It asks a majority.
	Linearizable Consistency = iota
	// Stale is whatever one replica has, but never less than this session has already seen.
	Stale
)

// Entry is one entry of the log.
type Entry struct {
	Position uint64
	Key      string // Empty for an entry without a key. A transaction can write one that is not UTF-8.
	Value    []byte
	Deleted  bool // The entry deletes its key.
	// Token and Fence are the lease's if the entry acquires one on its key, or is the holder's update of that key.
	Token Lease
	Fence string
	// Meta is set by transactions, ranges, watches and [Range.WithMeta].
	Meta *Meta
	// Previous is set by [Watch.WithPrevious]: the entry that this one replaced or deleted, if its key existed.
	Previous *Entry
	// PurgedBy is the position of a purge, if this entry is that purge or a put whose value it has erased. Both are Deleted.
	PurgedBy uint64
}

// Meta says who made an entry, and when. One from before release 0.2.0 has only a Revision and the Version 1.
type Meta struct {
	// Revision is the log's after the request that made the entry. A request raises it by one if it changes a key.
	Revision uint64
	// The revision at which the key last came to exist, and how many puts it has had since. 0 in a delete.
	CreateRevision, Version uint64

	Author string    // The service that made the request. Empty if a lease ran out.
	Time   time.Time // It never falls from one position to the next.
	// The lease whose end deletes the key: a granted one, or else a lock or the key's own time to live.
	LeaseID  LeaseID
	Lease    Lease
	LeaseEnd LeaseEnd
}

// LeaseEnd says whether the end of a lease caused a delete. It is 0 if none did.
type LeaseEnd int

const (
	// LeaseExpired says that the lease or the key's time to live ran out.
	LeaseExpired = LeaseEnd(pb.Meta_EXPIRED)
	// LeaseReleased says that someone released or revoked it.
	LeaseReleased = LeaseEnd(pb.Meta_RELEASED)
)

// AsOf says when an answer was true.
type AsOf struct {
	Position uint64
	// Staleness is set by a follower: every append that was acknowledged longer ago is included.
	Staleness *time.Duration
}

// GetResult is a key's latest entry, which is nil if the key is absent.
type GetResult struct {
	Entry *Entry
	AsOf
}

// Range is a part of the log.
type Range struct {
	From   uint64 // 0 for the first position that is still kept.
	Limit  uint32 // 0 leaves it to the replica.
	Prefix string // Only entries whose keys begin with this.
	// WithMeta gives each entry its author, time and revision.
	WithMeta bool
	// Since, in place of From, begins with the first entry of this time or later.
	Since time.Time
}

// ReadResult is the start of a range.
type ReadResult struct {
	Entries []Entry
	Next    uint64 // The From that continues the read. Beyond Position once the end is reached.
	AsOf
}

// ListResult is the latest entries of some keys, in the order of the keys.
type ListResult struct {
	Entries  []Entry
	NextPage []byte // Empty on the last page.
	AsOf
}

// Get returns the latest entry of a key. For its [Meta], use [Client.GetMany] or [Client.Range].
func (c *Client) Get(ctx context.Context, key string, consistency Consistency) (GetResult, error) {
	request := &pb.GetRequest{Key: key, Consistency: c.demand(consistency)}
	response, err := ask(ctx, c, &pb.Call{Request: &pb.Call_Get{Get: request}}, (*pb.Answer).GetGet)
	if err != nil {
		return GetResult{}, err
	}
	result := GetResult{AsOf: asOf(response.Position, response.StalenessMs)}
	if response.Entry != nil {
		result.Entry = &entriesOf(response.Entry)[0]
	}
	return result, nil
}

// Read returns as much of a range as fits one response.
func (c *Client) Read(ctx context.Context, r Range, consistency Consistency) (ReadResult, error) {
	request := &pb.ReadRequest{From: r.From, Limit: r.Limit, Prefix: r.Prefix, WithMeta: r.WithMeta, Consistency: c.demand(consistency)}
	if !r.Since.IsZero() {
		request.FromTimeMs = unixMs(r.Since)
	}
	response, err := ask(ctx, c, &pb.Call{Request: &pb.Call_Read{Read: request}}, (*pb.Answer).GetRead)
	if err != nil {
		return ReadResult{}, err
	}
	return ReadResult{entriesOf(response.Entries...), response.Next, asOf(response.Position, response.StalenessMs)}, nil
}

// List returns the latest entry of every key with a prefix, all as of one position.
func (c *Client) List(ctx context.Context, prefix string, consistency Consistency) (all ListResult, err error) {
	for range limits.ListRestartsMax {
		all, err = c.ListPage(ctx, prefix, nil, consistency)
		for err == nil && len(all.NextPage) > 0 {
			var page ListResult
			page, err = c.ListPage(ctx, prefix, all.NextPage, consistency)
			all.Entries, all.NextPage = append(all.Entries, page.Entries...), page.NextPage
		}
		if err == nil {
			return all, nil
		}
		if !errors.Is(err, ErrPageExpired) {
			break
		}
	}
	return ListResult{}, err
}

// ListPage returns one page of a listing too large to hold. The page is nil at first, then the last NextPage.
func (c *Client) ListPage(ctx context.Context, prefix string, page []byte, consistency Consistency) (ListResult, error) {
	request := &pb.ListRequest{Prefix: prefix, Page: bytes.Clone(page), Consistency: c.demand(consistency)}
	response, err := ask(ctx, c, &pb.Call{Request: &pb.Call_List{List: request}}, (*pb.Answer).GetList)
	if err != nil {
		return ListResult{}, err
	}
	return ListResult{entriesOf(response.Entries...), response.NextPage, asOf(response.Position, response.StalenessMs)}, nil
}

func (c *Client) demand(consistency Consistency) *pb.Consistency {
	return &pb.Consistency{Stale: consistency == Stale, MinPosition: c.seen.Load()}
}

func ask[R any](ctx context.Context, c *Client, request *pb.Call, pick func(*pb.Answer) *R) (*R, error) {
	p, err := c.start(ctx, request, 0, c.deadline())
	if err != nil {
		return nil, err
	}
	answer, failure := c.finish(ctx, p)
	if lost := c.driver.losses.tell(); lost != nil {
		return nil, lost
	}
	if failure != nil {
		return nil, failure
	}
	if pick(answer) == nil {
		return nil, errMismatch()
	}
	return pick(answer), nil
}

func asOf(position uint64, stalenessMs *uint64) AsOf {
	return AsOf{position, stalenessOf(stalenessMs)}
}

func stalenessOf(milliseconds *uint64) *time.Duration {
	if milliseconds == nil {
		return nil
	}
	return new(durationOf(*milliseconds))
}

func durationOf(milliseconds uint64) time.Duration {
	const longest = math.MaxInt64 / 2 / uint64(time.Millisecond)
	return time.Duration(min(milliseconds, longest)) * time.Millisecond
}

func entriesOf(messages ...*pb.Entry) []Entry {
	entries := make([]Entry, len(messages))
	for i, m := range messages {
		entries[i] = Entry{
			Position: m.Position, Key: m.Key + string(m.BinaryKey), Value: m.Value, Deleted: m.Deleted,
			Token: Lease(m.Token), Fence: m.Fence, Meta: metaOf(m.Meta), PurgedBy: m.PurgedBy,
		}
		if m.Previous != nil {
			entries[i].Previous = &entriesOf(m.Previous)[0]
		}
	}
	return entries
}

func metaOf(m *pb.Meta) *Meta {
	if m == nil {
		return nil
	}
	return &Meta{
		Revision: m.Revision, CreateRevision: m.CreateRevision, Version: m.Version, Author: m.Author, Time: timeOf(m.TimeMs),
		LeaseID: LeaseID(m.LeaseId), Lease: Lease(m.LeaseToken), LeaseEnd: LeaseEnd(m.LeaseEnd),
	}
}

func timeOf(unixMs uint64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(signed(unixMs))
}

func errMismatch() *Error {
	return errorf(ErrUnavailable, "the answer was of another kind")
}
