// Package routing decides where each call goes and when it goes somewhere else too, by the rules in
// clients/PORTING.md. It has no I/O, clock or randomness: a time is a duration since the client began.
//
// Sending a call twice is always safe, so everything here is about time. The first answer wins.
package routing

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// Never is later than any real time, and leaves room for adding one.
const Never time.Duration = 1 << 61

// Network carries out what the router decides. It must neither block nor call the router.
type Network interface {
	Send(replica int, message *pb.PipelineRequest)
	// HangUp closes a connection and makes another. The router already counts it as lost.
	HangUp(replica int)
}

// Router holds the open calls. Call Tick after any Handle method, and at the time that it last returned.
type Router struct {
	network     Network
	replicas    replicas
	calls       map[CallID]*call // The open calls, but for those that wait in the backlog.
	lastID      CallID
	budget      budget
	backlog     backlog
	rest        rest
	unsent      [][]message   // For each replica.
	pending     []CallID      // Not looked at since they were made or refused.
	reviewAt    time.Duration // When every call is next looked at.
	pausedUntil time.Duration // No review begins before this time.
	reviewed    []standing    // The standings at the last review.
	activeUntil time.Duration
	wasLoneCall bool          // The last call came at least LoneCallGap after any other, and no subscription has probed since.
	loneFrom    time.Duration // A call before this time is not a lone one.
	nextTick    time.Duration
	wasStalled  bool // The last tick came late, and judged nobody silent.
}

type message struct {
	calls []*pb.Call
	bytes int
}

func New(count int, network Network) *Router {
	return &Router{
		network:     network,
		replicas:    replicas{health: make([]health, count)},
		calls:       map[CallID]*call{},
		budget:      budget{balance: restingBalance},
		backlog:     backlog{calls: map[CallID]*call{}, trying: map[CallID]bool{}},
		rest:        newRest(count),
		unsent:      make([][]message, count),
		reviewAt:    Never,
		reviewed:    make([]standing, count),
		activeUntil: limits.ProbeIdle,
		nextTick:    limits.ProbeIdle,
	}
}

func (r *Router) Favourite() int {
	return r.replicas.favourite
}

func (r *Router) handleUse(now time.Duration, isLoneCall bool) {
	r.activeUntil, r.loneFrom, r.wasLoneCall = now+limits.ProbeIdle, now+limits.LoneCallGap, isLoneCall
}

// IsResting says whether to leave this replica undialled. A tick may change that.
func (r *Router) IsResting(replica int) bool {
	return r.rest.isResting[replica]
}

func (r *Router) HandleOrder(now time.Duration, order Order) CallID {
	r.lastID++
	// The first call of an ordered stream looked like any other until now.
	if r.leaveBacklog(order.Follows) {
		r.pending = append(r.pending, order.Follows)
	}
	if predecessor := r.calls[order.Follows]; predecessor != nil {
		predecessor.followedBy = r.lastID
	}
	r.budget.earn(now, order.Bytes)
	for rank := 1; rank <= limits.PromotionsMax && order.Request.GetAppend() != nil; rank++ {
		if oldest := r.backlog.promote(now, rank, &r.replicas); r.leaveBacklog(oldest) {
			r.pending = append(r.pending, oldest)
		}
	}
	r.calls[r.lastID] = &call{Order: order, madeAt: now, tier: shed}
	r.pending = append(r.pending, r.lastID)
	r.rest.handleCall(now)
	r.handleUse(now, now >= r.loneFrom)
	return r.lastID
}

// HandleCancel ends a call as if its time had run out.
func (r *Router) HandleCancel(id CallID) {
	r.leaveBacklog(id)
	r.fail(id, nil)
}

// HandleClose cancels every call.
func (r *Router) HandleClose() {
	for id := range r.backlog.calls {
		r.leaveBacklog(id)
	}
	for id := range r.calls {
		r.fail(id, nil)
	}
}

// leaveBacklog says whether the call was waiting there.
func (r *Router) leaveBacklog(id CallID) bool {
	c := r.backlog.remove(id)
	if c != nil {
		r.calls[id] = c
	}
	return c != nil
}

// HandleDoubt is for someone who makes no calls, such as a subscriber, and doubts the favourite.
func (r *Router) HandleDoubt(now time.Duration) {
	r.HandleDoubtOf(now, r.Favourite())
}

// HandleDoubtOf is the same for another replica, such as the source of a subscription.
func (r *Router) HandleDoubtOf(now time.Duration, replica int) {
	r.handleUse(now, false)
	r.rest.wakeAll(now)
	if h := &r.replicas.health[replica]; h.mayProbe() && h.pulseDue() == Never {
		r.send(now, replica, message{})
	}
}

// Prospect is what the router knows of a replica as the source of a subscription.
type Prospect struct {
	IsFailing           bool          // It is silent, or says that it cannot commit.
	Distance, RoundTrip time.Duration // The least round trip, and the latest.
	Position            uint64        // How far the log has come, by its latest pulse.
	IsBehind            bool          // It says that it is behind its peers, at BehindAt.
	BehindAt            uint64
}

func (p Prospect) IsLocal() bool { return p.Distance < limits.LocalRoundTripMax }

func (r *Router) Prospect(replica int) Prospect {
	h := &r.replicas.health[replica]
	p := Prospect{IsFailing: h.standing < distrusted, Distance: h.distance, RoundTrip: h.roundTrip, Position: h.position}
	if h.behindAt != nil {
		p.IsBehind, p.BehindAt = true, *h.behindAt
	}
	return p
}

// IsWorthDialling says whether a call that is running out of time should have this replica dialled afresh.
func (r *Router) IsWorthDialling(replica int) bool {
	return r.Prospect(r.Favourite()).IsFailing && r.replicas.health[replica].standing <= silent
}

func (r *Router) HandleConnected(now time.Duration, replica int, roundTrip time.Duration, pulse *pb.Pulse) {
	r.replicas.health[replica] = r.replicas.health[replica].connected(now, roundTrip)
	r.replicas.health[replica].handlePulse(now, pulse, nil)
	// The handshake gives only a rough round trip, a very rough one if the replica was paused.
	r.send(now, replica, message{})
	r.reviewAt = now
}

func (r *Router) HandleDisconnected(replica int) {
	r.replicas.health[replica] = health{hangUps: r.replicas.health[replica].hangUps}
	for _, c := range r.calls {
		c.abandon(replica)
	}
}

func (r *Router) HandleResponse(now time.Duration, replica int, response *pb.PipelineResponse) {
	r.replicas.health[replica].handlePulse(now, response.Pulse, response.Answers)
	for _, answer := range response.Answers {
		id := CallID(answer.Tag >> attemptBits)
		switch {
		case r.calls[id] == nil:
		case answer.Response == nil:
			r.handleError(now, replica, id, answer.Tag, &pb.Error{Message: "an answer of an unknown kind"})
		case answer.GetError() != nil:
			r.handleError(now, replica, id, answer.Tag, answer.GetError())
		default:
			for _, a := range r.calls[id].attempts {
				if h := &r.replicas.health[replica]; a.tag == answer.Tag {
					h.answeredUpTo = max(h.answeredUpTo, a.sentAt)
					r.replicas.handleAnswered(now, replica, r.calls[id].madeAt)
				}
			}
			r.finish(id, Result{Answer: answer}, true)
		}
	}
}

// HandleFragment is for some of a large response on a replica's pipeline, or word that some of a large request has reached it.
func (r *Router) HandleFragment(now time.Duration, replica int) {
	// A transfer that no call waits for must not keep its connection, or new calls would pile up behind it.
	sentBy := r.replicas.health[replica].uploadSentAt()
	for _, c := range r.calls {
		if slices.ContainsFunc(c.attempts, func(a attempt) bool { return a.replica == replica && a.sentAt <= sentBy }) {
			r.replicas.health[replica].handleFragment(now)
			return
		}
	}
}

// HandleFeedFragment is for some of a subscription's large response, on the same connection as a replica's pipeline.
func (r *Router) HandleFeedFragment(now time.Duration, replica int) {
	r.replicas.health[replica].handleFeedFragment(now)
}

func (r *Router) handleError(now time.Duration, replica int, id CallID, tag uint64, refusal *pb.Error) {
	c := r.calls[id]
	at := slices.IndexFunc(c.attempts, func(a attempt) bool { return a.tag == tag })
	if at < 0 {
		return
	}
	early := c.attempts[at].early
	c.attempts = slices.Delete(c.attempts, at, at+1)
	switch code := refusal.Code; {
	case code == pb.Error_BUSY:
		if c.isUnordered() {
			r.backlog.handleBusy(id)
		}
		r.replicas.health[replica].busyUntil = now + retryAfter(refusal)
		if c.refusal == nil {
			r.backlog.closedUntil = now + retryAfter(refusal)
		}
	case code == pb.Error_OUTCOME_UNKNOWN, code == pb.Error_UNAVAILABLE, code == pb.Error_OUT_OF_ORDER && early:
	case code == pb.Error_TRIMMED, refusal.NotKept:
		if refusal.NotKept && c.Request.GetAppend() != nil {
			r.replicas.health[replica].readOnlyUntil = now + limits.Detour
		}
		var isFinal bool
		r.rest.wakeAll(now) // A replica that rests may have a longer log.
		if refusal, isFinal = c.handleLacking(now, replica, &r.replicas, refusal); isFinal && now >= r.rest.wakingUntil {
			r.fail(id, refusal)
			return
		}
	case code == pb.Error_ID_TOO_OLD && c.refusal.GetCode() == pb.Error_BUSY && !c.inDoubt:
		// An ID that aged while it was being refused has not been used, unless an open attempt says so.
		if c.notBefore = now + limits.BackoffMax; len(c.attempts) == 0 {
			r.finish(id, Result{LastRefusal: c.refusal}, true)
		}
		return
	default:
		r.fail(id, refusal)
		return
	}
	c.handleRefusal(now, replica, r.replicas.bounded(r.replicas.cost(replica)), refusal)
	r.pending = append(r.pending, id)

	// What followed it to that replica will be refused as out of order, and must follow it again.
	for c = r.calls[c.followedBy]; c != nil; c = r.calls[c.followedBy] {
		c.abandon(replica)
		r.reviewAt = now
	}
}

// fail ends a call with a refusal, or with none because its time ran out.
func (r *Router) fail(id CallID, refusal *pb.Error) {
	for c := r.calls[id]; c != nil; c = r.calls[id] {
		r.finish(id, Result{Refusal: refusal, LastRefusal: c.refusal, InDoubt: c.inDoubt || len(c.attempts) > 0}, refusal != nil)
		if refusal.GetCode() == pb.Error_OUT_OF_ORDER {
			id = c.followedBy
		}
	}
}

// finish ends a call. A final refusal is an answer too: it shows the backlog that the replica has room.
func (r *Router) finish(id CallID, result Result, isAnswered bool) {
	r.backlog.handleFinished(id, isAnswered)
	r.calls[id].Finish(result)
	delete(r.calls, id)
}

// Tick does what is due, and returns when there is next something to do.
func (r *Router) Tick(now time.Duration) time.Duration {
	r.wasStalled = now > r.nextTick+limits.OwnStall && !r.wasStalled
	if !r.wasStalled {
		r.noticeSilence(now)
	}
	changed := r.replicas.choose(now)
	r.chooseConnections(now)
	r.backlog.handleService(now, r.replicas.health[r.replicas.favourite].standing >= distrusted)
	changed = r.replicas.countMajority(now) || changed
	for replica := range r.reviewed {
		current := r.replicas.health[replica].standing
		changed, r.reviewed[replica] = changed || r.reviewed[replica] != current, current
	}

	due := r.pending
	r.pending = nil
	if changed {
		r.reviewAt = now
	}
	if now >= max(r.reviewAt, r.pausedUntil) {
		r.reviewAt, r.pausedUntil, due = Never, now, slices.Sorted(maps.Keys(r.calls))
		for _, call := range r.calls {
			if now > call.madeAt+limits.Overdue {
				r.pausedUntil = min(r.pausedUntil+limits.ReviewPausePerLateCall, now+limits.BackoffMax)
			}
		}
	}
	// Reviewing many calls takes a while, so it is done less often.
	soonest := now + min(limits.OwnStall+limits.ReviewGapPerCall*time.Duration(len(r.calls)), limits.BackoffMax)
	for _, id := range due {
		r.reviewAt = min(r.reviewAt, max(r.advance(now, id), soonest))
	}
	for id := r.backlog.pollDue(now, &r.replicas); id != 0; id = r.backlog.pollDue(now, &r.replicas) {
		r.leaveBacklog(id)
		r.reviewAt = min(r.reviewAt, max(r.advance(now, id), soonest))
	}
	r.nextTick = max(r.flushAndPlan(now), now)
	if r.wasStalled {
		r.nextTick = max(r.nextTick, now+limits.OwnStall)
	}
	return r.nextTick
}

func (r *Router) hasCalls() bool {
	return len(r.calls)+len(r.backlog.calls) > 0
}

func (r *Router) chooseConnections(now time.Duration) {
	if len(r.backlog.calls) > 0 || r.hasCalls() && !r.replicas.isServing(r.Favourite()) || r.lateAt() <= now {
		r.rest.wakeAll(now)
	}
	r.rest.tick(now, &r.replicas, r.hasCalls())
	for replica := range r.replicas.health {
		if r.IsResting(replica) && r.replicas.health[replica].standing != disconnected {
			r.HandleDisconnected(replica)
			r.network.HangUp(replica)
		}
	}
}

// lateAt is when a call shows that the replicas that rest are needed. While any does, the calls are few.
func (r *Router) lateAt() time.Duration {
	at := Never
	if slices.Contains(r.rest.isResting, true) {
		for _, c := range r.calls {
			if at = min(at, c.madeAt+min(2*r.replicas.cost(r.Favourite())+limits.ProbeEager, limits.Overdue)); c.refusal != nil {
				return 0
			}
		}
	}
	return at
}

func (r *Router) noticeSilence(now time.Duration) {
	for replica := range r.replicas.health {
		if h := &r.replicas.health[replica]; h.hangUpDue() <= now {
			h.countHangUp()
			r.HandleDisconnected(replica)
			r.network.HangUp(replica)
		} else if h.pulseDue() <= now {
			h.standing = silent
		}
	}
}

// advance does what a call needs now, and returns when to look at it again.
func (r *Router) advance(now time.Duration, id CallID) time.Duration {
	c := r.calls[id]
	if c == nil || c.endsAt(&r.replicas) <= now {
		r.fail(id, nil)
		return Never
	}
	if c.needsTurn() && !r.backlog.trying[id] {
		r.backlog.insert(id, c)
		delete(r.calls, id)
		return Never
	}
	endsAt := c.endsAt(&r.replicas)
	var to int
	var due time.Duration
	predecessor := r.calls[c.Follows]
	if predecessor != nil {
		to, due = c.behind(now, predecessor)
	} else {
		var isRescue bool
		to, due, isRescue = c.next(now, &r.replicas)
		if isRescue && c.handleOverdue(now, &r.replicas, to) {
			if len(c.attempts) > 0 {
				r.budget.spend(now, c.Bytes)
			}
		} else if due <= now && !c.movesFreely(now, to, &r.replicas) && !r.budget.trySpend(now, c.Bytes, c.isFailingOver(&r.replicas)) {
			due = now + limits.ProbeEager
		}
	}
	if due <= now {
		if c.inDoubt || len(c.attempts) > 0 || c.refusal != nil {
			r.rest.putOff(now)
		}
		sent := c.attempt(id, attempt{replica: to, early: predecessor != nil, sentAt: now, expected: r.replicas.cost(to)}, &r.replicas)
		r.gather(to, sent, c.Bytes+proto.Size(&pb.Call{Tag: sent.Tag, Backlog: sent.Backlog}))
		_, due, _ = c.next(now, &r.replicas)
	}
	return min(due, endsAt)
}

// gather adds a call to the messages that leave at the end of this tick.
func (r *Router) gather(replica int, call *pb.Call, bytes int) {
	messages := r.unsent[replica]
	if len(messages) == 0 || messages[len(messages)-1].bytes >= limits.MessageFillBytes {
		messages = append(messages, message{})
	}
	last := &messages[len(messages)-1]
	last.calls, last.bytes, r.unsent[replica] = append(last.calls, call), last.bytes+bytes, messages
}

// send sends a message, which is a probe if it has no calls.
func (r *Router) send(now time.Duration, replica int, m message) {
	r.replicas.health[replica].handleSent(now, len(m.calls), m.bytes)
	r.network.Send(replica, &pb.PipelineRequest{Calls: m.calls})
}

// flushAndPlan sends the calls and probes that are due, and returns when there is next something to do.
func (r *Router) flushAndPlan(now time.Duration) time.Duration {
	for replica, messages := range r.unsent {
		r.unsent[replica] = nil
		for _, m := range messages {
			r.send(now, replica, m)
		}
	}
	// Between rare calls, probes would be most of the replicas' work for this client.
	canWait := r.wasLoneCall && r.replicas.isServing(r.replicas.favourite)
	active := now < r.activeUntil && !canWait || len(r.calls) > 0
	next := min(max(r.reviewAt, r.pausedUntil), now+limits.ProbeIdle, max(r.backlog.nextDue(&r.replicas), now+limits.OwnStall))
	if next = min(next, r.lateAt()); !r.hasCalls() {
		next = min(next, r.rest.reviewAt)
	}
	for replica := range r.replicas.health {
		if due := r.replicas.probeDue(replica, active); due <= now {
			r.send(now, replica, message{})
		} else {
			next = min(next, due)
		}
		if h := &r.replicas.health[replica]; h.standing == silent {
			next = min(next, h.hangUpDue())
		} else {
			next = min(next, h.pulseDue())
		}
	}
	return next
}
