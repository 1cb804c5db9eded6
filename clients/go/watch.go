package quorumline

import "quorumline.example/quorumline/internal/pb"

// Watch says what [Client.Watch] is to follow.
type Watch struct {
	Keys Keys
	// WithPrevious gives each entry of the tail its [Entry.Previous]. If that is no longer kept, the error is [ErrTrimmed].
	WithPrevious bool

	isMirrors bool // It has ancestry in place of metadata.
}

// FromRevision gives every entry from a revision on, which may lie in the future. One before the compaction point is
// [ErrCompacted]. To miss nothing after a read, begin one beyond its Revision.
func FromRevision(revision uint64) Start { return Start{revision: max(revision, 1)} }

// Watch is like [Client.Subscribe], but follows one key, a range or [Prefixes]. Its entries have their [Meta], which
// tells an expiry from a delete, and its events their Revision.
func (c *Client) Watch(start Start, watch Watch) *Subscription {
	s := c.Subscribe(start, "")
	s.watch = &watch
	return s
}

// selection is the part of a subscription's request that never changes.
func (s *Subscription) selection() (*pb.SubscribeRequest, error) {
	request := &pb.SubscribeRequest{Prefix: s.prefix, FromRevision: s.start.revision, FromTimeMs: s.start.timeMs}
	if s.watch == nil {
		return request, checkText(s.prefix)
	}
	var err error
	request.Keys, err = s.watch.Keys.message()
	request.WithMeta, request.WithAncestry, request.WithPrevious = !s.watch.isMirrors, s.watch.isMirrors, s.watch.WithPrevious
	return request, err
}
