package quorumline

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// Start is where a subscription begins.
type Start struct {
	position uint64
	revision uint64
	timeMs   uint64
	snapshot bool
}

// FromPosition gives every entry from a position on.
func FromPosition(position uint64) Start { return Start{position: max(position, 1)} }

// FromNow begins wherever the replica is when the first event is asked for.
func FromNow() Start { return Start{} }

// FromSnapshot gives the latest entry of every key, then everything after that. A subscriber that falls behind
// the retained log gets a new snapshot, where the other two end with [ErrTrimmed].
func FromSnapshot() Start { return Start{snapshot: true} }

// EventKind says what an [Event] is.
type EventKind int

const (
	// Tail has the next entries of the log, and never ends within a request. It has at least one, except after
	// [Subscription.WithProgress]. Everything wanted up to Position has now come.
	Tail EventKind = iota
	// SnapshotBegin says to forget every key, and any snapshot that had not ended.
	SnapshotBegin
	// Snapshot has some of the keys, as of Position.
	Snapshot
	// SnapshotEnd says that those were all the keys. The log goes on after Position.
	SnapshotEnd
)

// Event is one step of a subscription.
type Event struct {
	Kind     EventKind
	Entries  []Entry
	Position uint64
	Revision uint64 // For a watch: the log's at Position.
}

// Subscription follows the log. It is only a position, so it moves to whichever replica is the favourite and
// asks for what comes next: no gap and no repeat. It is not safe for concurrent use.
type Subscription struct {
	client        *Client
	start         Start
	prefix        string
	watch         *Watch
	next          uint64 // The first position not yet delivered; 0 until we know where "now" is.
	position      uint64 // It trails next while events wait.
	head          uint64
	peersHead     uint64 // Of the last response. It may be a guess, so it is not kept.
	isFed         bool   // The stream of the last response has neither failed nor moved.
	showsProgress bool
	// The replicas that cannot feed us until next has reached a position: the first of their log, or for a
	// follower that does not keep the prefix, the greatest.
	uselessBefore map[int]uint64
	trimmed       *pb.Error    // Of the TRIMMEDs that were passed over, the one with the longest log.
	checked       uint64       // The value of next at the last check.
	stuckSince    time.Time    // When a check first found it unchanged. Before that the user may have been away.
	ancestry      *pb.Ancestry // Of the last response.
	mark          *pb.Mark     // Of the last response. The session's may lie too far ahead for a replica to check.
	wantsSnapshot bool         // Until one has ended.
	snapshotAt    *Event       // The end of the snapshot that is under way.
	hasResponded  bool
	hasRestarted  bool // A snapshot has had to start again, and has not been finished since.
	placement     placement
	stream        *stream
	events        []Event
	failures      int
	detour        int // A replica to use in place of the favourite, until detourUntil.
	detourUntil   time.Time
	staleness     *time.Duration
	claim         *claim // Of the last response.
	heardAt       moment
	madeAt        moment // Of the last response.
	doubtedAt     time.Time
	doubts        int // How often we have doubted the source since we last heard from it.
	usualGap      time.Duration
}

// claim is a node's word that every append which was acknowledged before a moment is at or before head.
type claim struct {
	head   uint64
	before moment
}

// Subscribe follows the entries whose keys begin with prefix; an empty one is the whole log.
func (c *Client) Subscribe(start Start, prefix string) *Subscription {
	now := thisMoment()
	return &Subscription{
		client: c, start: start, prefix: prefix, next: start.position, position: max(start.position, 1) - 1,
		uselessBefore: map[int]uint64{}, wantsSnapshot: start.snapshot, heardAt: now, madeAt: now, doubtedAt: now.monotonic,
		placement: placement{source: none, position: max(start.position, 1) - 1},
	}
}

// WithProgress makes the subscription also give a [Tail] without entries about once a second while no entry has the
// prefix, so that a loop over the events can save its position or export its lag. It returns s.
func (s *Subscription) WithProgress() *Subscription {
	s.showsProgress = true
	return s
}

// Events yields events until the first error, and closes the subscription when the loop ends.
func (s *Subscription) Events(ctx context.Context) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		defer s.Close()
		for {
			if event, err := s.Next(ctx); !yield(event, err) || err != nil {
				return
			}
		}
	}
}

// Next waits for the next event, through any outage. After a restore it ends with [ErrWrongCluster].
// Ending the context loses nothing.
func (s *Subscription) Next(ctx context.Context) (Event, error) {
	for {
		event, err := s.nextOrProgress(ctx)
		if err != nil {
			return event, err
		}
		if s.position = event.Position; event.Kind == Snapshot {
			s.position = 0
		}
		if event.Kind != Tail || len(event.Entries) > 0 || s.showsProgress {
			return event, nil
		}
	}
}

func (s *Subscription) nextOrProgress(ctx context.Context) (Event, error) {
	if _, err := s.selection(); err != nil {
		return Event{}, err
	}
	driver, ended := s.client.driver, s.client.signals.borrow(ctx)
	defer s.client.signals.giveBack(ended)
	for len(s.events) == 0 {
		view, _ := driver.look()
		if view.isRefused {
			return Event{}, driver.refusal()
		}
		s.doubtIfDue()
		var responses <-chan received
		if s.follow(view); s.stream != nil {
			responses = s.stream.responses
		}
		select {
		case r := <-responses:
			if err := driver.history.admit(r.response.GetMark()); err != nil {
				r = received{refusal: &pb.Error{Code: pb.Error_UNAVAILABLE, Message: err.Error()}}
			}
			s.mark = cmp.Or(r.response.GetMark(), s.mark)
			s.client.seeReceived(r)
			if s.doubts = 0; r.refusal == nil {
				s.placement.handleResponse(time.Now(), s.client.Session().Position, r.response)
				s.handleResponse(r.response, r.madeAt)
				if lost := s.tellOfLoss(); lost != nil {
					return Event{}, lost
				}
			} else if err := s.handleRefusal(view, r.refusal); err != nil {
				return Event{}, err
			}
		case <-view.outdated:
		case <-time.After(time.Until(s.doubtDue())):
		case <-ended.done:
			return Event{}, ctx.Err()
		case <-driver.ctx.Done():
			return Event{}, ErrClosed
		}
		if s.isStuck(view) {
			return Event{}, errorOf(s.trimmed)
		}
	}
	event := s.events[0]
	s.events = s.events[1:]
	return event, nil
}

// Position says that everything wanted up to here has been delivered, so a later subscription can start one beyond it.
// It also advances while Next waits on a quiet prefix. It is 0 until a snapshot has ended.
func (s *Subscription) Position() uint64 { return s.position }

// Head is where the log ended when a replica last sent us anything, or 0 before that. A replica that cannot confirm where
// the log ends names one position more than it has.
func (s *Subscription) Head() uint64 { return max(s.head, s.peersHead) }

// Lag is by how many positions the subscriber trails Head, as it does when its link or its user is slower than the log.
// It is at least 1 while no replica is feeding the subscription.
func (s *Subscription) Lag() uint64 {
	lag := max(s.Head(), s.position) - s.position
	if !s.isFed {
		return max(lag, 1)
	}
	return lag
}

// Silence is the age of the response that Next last took, which is how old Lag is. A replica that is in touch with the
// cluster sends one every second, so more than a few seconds means an outage.
func (s *Subscription) Silence() time.Duration { return s.madeAt.age() }

// Staleness is known if the last word came from a follower: it had every append acknowledged longer ago.
func (s *Subscription) Staleness() (staleness time.Duration, known bool) {
	if s.staleness == nil {
		return 0, false
	}
	return *s.staleness + s.madeAt.age(), true
}

// Close frees what the subscription holds at the replica.
func (s *Subscription) Close() {
	if s.stream != nil {
		s.stream.cancel()
	}
	s.hasRestarted = s.hasRestarted || s.snapshotAt != nil
	s.stream, s.snapshotAt = nil, nil
}

// follow moves the stream to the connection where it belongs.
func (s *Subscription) follow(view view) {
	now := time.Now()
	routes := routes{view.favourite, view.prospects, func(replica int) bool {
		return view.connections[replica] != nil && !s.isUseless(replica)
	}}
	for _, replica := range s.placement.pollWishes(now, routes) {
		s.client.driver.wishForQUIC(replica)
	}
	replica, connection := s.wanted(now, view, routes)
	if s.stream != nil && s.stream.connection != connection {
		s.Close()
		s.isFed = false
		s.follow(view)
	} else if s.stream == nil && connection != nil {
		s.placement.handleOpened(now, routes, replica)
		request, _ := s.selection()
		request.From, request.Snapshot, request.Cluster = s.next, s.wantsSnapshot, view.cluster
		if s.wantsSnapshot {
			request.From = min(s.client.Session().Position, math.MaxUint64-1) + 1
		}
		for _, mark := range []*pb.Mark{s.mark, s.client.driver.history.mark().message()} {
			if mark != nil {
				request.Marks = append(request.Marks, mark)
			}
		}
		ctx, cancel := context.WithCancel(s.client.driver.ctx)
		s.stream = &stream{
			driver: s.client.driver, replica: replica, connection: connection, isQUIC: connection == view.quics[replica],
			responses: make(chan received), cancel: cancel,
		}
		go s.stream.run(ctx, request, s.failures)
	}
}

// wanted says where the stream belongs.
func (s *Subscription) wanted(now time.Time, view view, routes routes) (int, *connection) {
	// Anywhere else, even over QUIC, a large response would start over beside what is left of this copy.
	if s.stream != nil && s.stream.isInTransit(view) {
		return s.stream.replica, s.stream.connection
	}
	replica := s.placement.best(now, routes)
	if s.snapshotAt != nil || s.stream != nil && s.stream.isGettingPieces() {
		// A snapshot's own bulk can change the favourite, and following that would start it over for ever.
		// It starts over once to move from TCP to QUIC, but not each time that UDP comes and goes.
		if replica = s.stream.replica; s.hasRestarted && s.stream.connection == view.connections[replica] {
			return replica, s.stream.connection
		}
	} else if s.placement.stays(now, routes) && view.connections[s.placement.source] != nil {
		replica = s.placement.source
	} else if now.Before(s.detourUntil) && view.connections[s.detour] != nil {
		replica = s.detour
	}
	if s.isUseless(replica) {
		// One that is cut off may send heartbeats, but no entries.
		if serving := s.placement.usable(now, routes); slices.Contains(serving, s.placement.source) {
			replica = s.placement.source
		} else if len(serving) > 0 {
			replica = slices.MinFunc(serving, func(a, b int) int { return cmp.Compare(view.prospects[a].Distance, view.prospects[b].Distance) })
		} else if other, found := s.standIn(view); found {
			replica = other
		}
	}
	return replica, cmp.Or(view.quics[replica], view.connections[replica])
}

func (s *Subscription) isUseless(replica int) bool { return s.next < s.uselessBefore[replica] }

// standIn finds a connected replica that may have what we need: the present one if it will do.
func (s *Subscription) standIn(view view) (replica int, found bool) {
	willDo := func(replica int) bool { return !s.isUseless(replica) && view.connections[replica] != nil }
	if s.stream != nil && willDo(s.stream.replica) {
		return s.stream.replica, true
	}
	for replica := range view.connections {
		if willDo(replica) {
			return replica, true
		}
	}
	return 0, false
}

// passesOver notes a refusal which says that a replica lacks what we need, and says whether another may have it.
func (s *Subscription) passesOver(view view, replica int, refusal *pb.Error) (hasHope bool) {
	if refusal.NotKept {
		s.uselessBefore[replica] = math.MaxUint64
		// Every replica has every key, so one that is not connected yet is worth waiting for.
		for other := range view.connections {
			hasHope = hasHope || !s.isUseless(other)
		}
	} else if refusal.Code == pb.Error_TRIMMED {
		s.uselessBefore[replica] = max(refusal.FirstPosition, s.next+1)
		if !s.isTrimmed() || refusal.FirstPosition < s.trimmed.FirstPosition {
			s.trimmed = refusal
		}
		_, hasHope = s.standIn(view)
	}
	return hasHope
}

func (s *Subscription) isTrimmed() bool { return s.next < s.trimmed.GetFirstPosition() }

// isStuck lets the others' TRIMMED stand after a while, since a source that is cut off has nothing to send and never says so.
func (s *Subscription) isStuck(view view) bool {
	if !s.isTrimmed() {
		return false
	}
	if s.checked != s.next || s.stream != nil && (s.stream.isInTransit(view) || s.stream.isGettingPieces()) {
		s.checked, s.stuckSince = s.next, time.Time{}
		return false
	} else if s.stuckSince.IsZero() {
		s.stuckSince = time.Now()
	}
	return time.Since(s.stuckSince) >= limits.Detour
}

// A subscriber makes no calls, so it has the router check on the favourite and the source when things go quiet.
func (s *Subscription) doubtIfDue() {
	now, driver := time.Now(), s.client.driver
	if now.Before(s.doubtDue()) {
		return
	}
	driver.input(func(now time.Duration) {
		if driver.router.HandleDoubt(now); s.stream != nil {
			driver.router.HandleDoubtOf(now, s.stream.replica)
		}
	})
	s.placement.handleDoubt()
	if s.doubts++; now.Sub(s.doubtedAt) >= s.routineGap() {
		s.doubts = 0
	}
	s.doubtedAt = now
}

func (s *Subscription) doubtDue() time.Time {
	quiet := min(max(s.usualGap*4, limits.ProbeEager), limits.HeartbeatInterval*5/4)
	if s.doubts > 0 {
		quiet = limits.Backoff(2 + s.doubts)
	}
	return s.doubtedAt.Add(min(max(s.heardAt.monotonic.Sub(s.doubtedAt), 0)+quiet, s.routineGap()))
}

// A heavy subscription must soon learn that its source has fallen behind, or that its home has caught up.
func (s *Subscription) routineGap() time.Duration {
	if s.placement.isHeavy(s.doubtedAt) {
		return limits.ProbeHeavy
	}
	return limits.ProbeActive
}

func (s *Subscription) handleResponse(response *pb.SubscribeResponse, madeAt moment) {
	s.usualGap = (s.usualGap*7 + min(s.heardAt.age(), limits.HeartbeatInterval)) / 8
	s.failures, s.heardAt, s.madeAt, s.staleness = 0, thisMoment(), madeAt, stalenessOf(response.StalenessMs)
	s.head, s.peersHead, s.isFed = max(s.head, response.Head), response.PeersHead, true
	s.claim, s.ancestry = nil, response.Ancestry
	if age := cmp.Or(s.staleness, stalenessOf(response.HeadAgeMs)); age != nil {
		s.claim = &claim{response.Head, madeAt.add(-*age)}
	}
	entries, position := entriesOf(response.Entries...), response.Position
	if s.wantsSnapshot && s.snapshotAt == nil {
		s.events, s.snapshotAt = append(s.events, Event{Kind: SnapshotBegin}), &Event{SnapshotEnd, nil, position, response.Revision}
	}
	if response.Part == pb.SubscribeResponse_SNAPSHOT {
		s.events = append(s.events, Event{Snapshot, entries, position, response.Revision})
		return
	}
	if s.snapshotAt != nil {
		s.events = append(s.events, *s.snapshotAt)
	}
	s.wantsSnapshot, s.hasRestarted, s.snapshotAt, s.next = false, false, nil, max(s.next, position+1)
	s.events = append(s.events, Event{Tail, entries, s.next - 1, response.Revision})
}

func (s *Subscription) handleRefusal(view view, refusal *pb.Error) error {
	last := s.stream.replica
	s.Close()
	s.placement.source, s.isFed = none, false
	s.failures++
	switch code := refusal.Code; {
	case (code == pb.Error_UNAVAILABLE || code == pb.Error_BUSY) && s.failures > 2:
		// The favourite may commit well and yet lack the part of the log that we need, or room for us, so others get a turn.
		for step := range view.connections {
			if s.detour = (last + 1 + step) % len(view.connections); view.connections[s.detour] != nil && !s.isUseless(s.detour) {
				break
			}
		}
		s.detourUntil = time.Now().Add(limits.Detour)
	case code == pb.Error_UNAVAILABLE, code == pb.Error_OUTCOME_UNKNOWN, code == pb.Error_BUSY:
	case code == pb.Error_FUTURE_POSITION && s.next <= s.client.Session().Position+1:
		// We have seen the position, so it is this replica that is behind.
	case code == pb.Error_TRIMMED && s.start.snapshot:
		s.wantsSnapshot = true
	case s.passesOver(view, last, refusal):
	case refusal.NotKept && s.isTrimmed():
		// That says more, since a snapshot cures it.
		return errorOf(s.trimmed)
	default:
		return errorOf(refusal)
	}
	return nil
}
