package routing

import (
	"slices"
	"time"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// CallID rises from 1 in the order in which calls are made.
type CallID uint64

// A tag names the call and the attempt, so that a late refusal is not taken for that of a newer attempt.
const attemptBits = 16

// Order is what a caller asks for.
type Order struct {
	Request  *pb.Call // Without a tag.
	Bytes    int
	Follows  CallID // The call before it in an ordered stream, or 0.
	GiveUpAt time.Duration
	NeededBy time.Duration // GiveUpAt, or sooner if the caller will cancel it then.
	Finish   func(Result)
}

// Result is an answer, a final refusal, or neither if time ran out.
type Result struct {
	Answer      *pb.Answer
	Refusal     *pb.Error
	LastRefusal *pb.Error // If time ran out: the last one that passed, if any.
	InDoubt     bool      // Some other attempt is unaccounted for.
}

// One sending of a call, not yet answered.
type attempt struct {
	replica          int
	tag              uint64
	early            bool // Its predecessor in an ordered stream was still open.
	isBacklog        bool
	sentAt, expected time.Duration
}

type call struct {
	Order
	attempts   []attempt // Oldest first, one a replica at most.
	followedBy CallID
	inDoubt    bool // An attempt ended without our learning what became of it.
	refusal    *pb.Error
	isPromoted bool   // It is running out of time, so its next attempt is not marked as backlog.
	tier       CallID // Its place in the backlog, unless it is in doubt.
	sent       uint16
	refusals   int
	refusedBy  []int
	lackedBy   []int   // Those that do not have what it reads.
	tried      []int   // Every replica that it has been sent to, the most recent last.
	trial      attempt // Its latest attempt at a new replica, or as an overdue call. Others do not put off its deadline.
	notBefore  time.Duration
	madeAt     time.Duration
	margin     time.Duration // Ample time for an answer, as of the refusal at which that was least.
}

func (c *call) isAt(replica int) bool {
	return slices.ContainsFunc(c.attempts, func(a attempt) bool { return a.replica == replica })
}

// Only the refusal of its last open attempt shows that an append was not written. So a replica that lacks what it needs
// does not end it, and is not asked again meanwhile.
func (c *call) isUnsettledAppend() bool {
	return c.Request.GetAppend() != nil && len(c.attempts) > 0
}

func (c *call) mayGoTo(replica int) bool {
	return !c.isAt(replica) && (!c.isUnsettledAppend() || !slices.Contains(c.lackedBy, replica))
}

// A whole stream waits for each call of an ordered one, so those never join the backlog.
func (c *call) isUnordered() bool {
	return c.Follows == 0 && c.followedBy == 0
}

// isTurnedAway says that it was last refused as busy, and that no replica holds it.
func (c *call) isTurnedAway() bool {
	return len(c.attempts) == 0 && c.refusal.GetCode() == pb.Error_BUSY
}

// needsTurn says that it must wait in the backlog. It then rests while it holds its turn: otherwise the next
// would try at once, and be refused, and so on without pause.
func (c *call) needsTurn() bool {
	return c.isTurnedAway() && c.isUnordered()
}

// isShed says that it was turned away, and is known not to have happened.
func (c *call) isShed() bool {
	return c.isTurnedAway() && !c.inDoubt
}

// endsAt is early for a call that is shed, by up to half its time. Sent any later it might not be answered
// before the end, and a plain refusal would have become an unknown outcome.
func (c *call) endsAt(r *replicas) time.Duration {
	if c.isShed() {
		// It may have waited for its turn ever since a refusal at the worst moment of an outage.
		cost := r.cost(r.favourite)
		margin := min(c.margin, cost*4+limits.ShedMargin)
		// An overloaded replica's cost is mostly the wait in its queue, which cannot grow fourfold.
		if r.health[r.favourite].isOverloaded {
			margin = min(margin, max(cost, limits.ShedMargin)+limits.ShedMargin)
		}
		return c.NeededBy - min(margin, (c.NeededBy-c.madeAt)/2)
	}
	return c.GiveUpAt
}

// overdueAt is when the call has waited too long, whatever its replicas say and whether they hold it or refuse it.
// The first faulty replica can hold it for the grace, and each further one only for about one commit.
// Time without a sound majority does not count, since the call could have done no better elsewhere.
func (c *call) overdueAt(r *replicas) time.Duration {
	var start time.Duration
	cost := c.trial.expected
	if len(c.tried) == 0 || !r.majority.isSound && len(c.attempts) == 0 {
		return Never
	} else if r.majority.isSound {
		start = max(c.trial.sentAt, max(c.madeAt, r.majority.since)+r.majority.grace)
		// What an outage has left behind stays at home while it drains there. Elsewhere it would only be copied.
		if c.madeAt < r.majority.since {
			start = max(start, r.majority.drainedAt+limits.Overdue)
		}
		// While the whole cluster stalls, every cost grows, and the call could do no better elsewhere.
		cost = max(cost, r.cost(c.trial.replica))
	} else {
		// Each retry gets the whole time. Otherwise every retry of an old call would at once be copied across full links.
		start = c.attempts[len(c.attempts)-1].sentAt + limits.ConnectionPatience
	}
	return start + r.bounded(cost)*5/4
}

// handleOverdue distrusts the replica that is to blame, and says whether the call may move to another even if the
// hedging budget is spent, as a minority can always arrange.
func (c *call) handleOverdue(now time.Duration, r *replicas, to int) bool {
	if !r.majority.isSound {
		return false
	}
	last, held, isToBlame := c.tried[len(c.tried)-1], uint64(0), c.refusal.GetCode() == pb.Error_BUSY
	if at := slices.IndexFunc(c.attempts, func(a attempt) bool { return a.replica == last }); at >= 0 {
		// We have told the replica that an attempt in the backlog may wait, so it is not to blame if that does.
		held, isToBlame = c.attempts[at].tag, !c.attempts[at].isBacklog
	}
	// A replica that lags is slow with reads, and yet the best place for appends.
	if c.Request.GetAppend() != nil && isToBlame {
		r.distrust(now, last, held)
	}
	isTaken := r.health[to].takesOverdueCall(now, c.madeAt)
	if isTaken {
		r.health[to].nextTrial = now + limits.Overdue
	}
	return isTaken
}

// mayBeLarge is said of the call or its answer. Any other, such as a renewal, is worth hedging past a large message.
func (c *call) mayBeLarge() bool {
	request := c.Request.GetAppend()
	return request == nil || request.GetTxn() != nil || c.Bytes > limits.UnfragmentedBytesMax
}

// next says where the call's next attempt goes, and when: Never if only news of a replica can change anything.
// isRescue says that the attempt is made because the call is overdue.
func (c *call) next(now time.Duration, r *replicas) (to int, due time.Duration, isRescue bool) {
	for _, a := range c.attempts {
		due = max(due, r.health[a.replica].inTransitUntil(a.sentAt))
	}
	if now < due && c.mayBeLarge() {
		if to = c.bypass(now, r); to != nobody {
			return to, now, false
		}
		return nobody, min(due, now+limits.ProbeEager), false
	}
	lookAt := c.overdueAt(r)
	if lookAt <= now {
		if to = c.rescuer(now, r); to != nobody {
			return to, now, true
		}
		lookAt = now + limits.ProbeEager // Nobody can take it now, so we look again soon.
	}
	to, due = c.nextWhileInTime(now, r)
	return to, min(due, lookAt), false
}

// bypass is where a call that a transfer holds up gets its one hedge: at a new replica that does not share the thin link.
func (c *call) bypass(now time.Duration, r *replicas) int {
	if len(c.attempts) != 1 {
		return nobody
	}
	held := c.attempts[0]
	return r.best(func(replica int) bool {
		return r.isServing(replica) && now >= r.health[replica].busyUntil && !slices.Contains(c.tried, replica) &&
			r.health[replica].isClearOf(&r.health[held.replica], held.sentAt)
	})
}

// rescuer is the best replica that has not been tried, if possible one that takes the call on credit.
// Failing that, it is the one that was tried longest ago.
func (c *call) rescuer(now time.Duration, r *replicas) int {
	isFit := func(replica int) bool {
		return r.isServing(replica) && now >= r.health[replica].busyUntil && c.mayGoTo(replica)
	}
	isNew := func(replica int) bool { return isFit(replica) && !slices.Contains(c.tried, replica) }
	to := r.best(func(replica int) bool { return isNew(replica) && r.health[replica].takesOverdueCall(now, c.madeAt) })
	if to == nobody {
		to = r.best(isNew)
	}
	if at := slices.IndexFunc(c.tried, isFit); to == nobody && at >= 0 && now >= c.notBefore {
		return c.tried[at]
	}
	return to
}

func (c *call) nextWhileInTime(now time.Duration, r *replicas) (to int, due time.Duration) {
	if now < c.notBefore {
		return nobody, c.notBefore
	}
	isFit := func(replica int) bool {
		return r.isServing(replica) && (c.Request.GetAppend() == nil || now >= r.health[replica].readOnlyUntil)
	}
	if len(c.attempts) == 0 {
		to = r.best(func(replica int) bool { return isFit(replica) && !slices.Contains(c.refusedBy, replica) })
		if to == nobody && c.refusal.GetNotKept() {
			to = r.best(func(replica int) bool { return !slices.Contains(c.lackedBy, replica) })
		}
		if to == nobody {
			to = r.best(func(int) bool { return true })
		}
		due = now
	} else {
		isNoUse := func(replica int) bool { return c.refusal.GetNotKept() && slices.Contains(c.lackedBy, replica) }
		to = r.best(func(replica int) bool { return isFit(replica) && c.mayGoTo(replica) && !isNoUse(replica) })
		if to != nobody {
			due = max(c.hedgeAt(now, r, to), r.health[to].busyUntil)
		}
	}
	if to == nobody {
		return nobody, Never
	}
	return to, due
}

// movesFreely says whether an attempt at this replica needs no budget. A call may leave a replica that is gone, but only once:
// after that our own links are the likelier cause, and more copies would fill them. And a late call may go home, which takes no link.
func (c *call) movesFreely(now time.Duration, to int, r *replicas) bool {
	return len(c.attempts) == 0 ||
		len(c.attempts) == 1 && r.health[c.attempts[0].replica].isGone(now) ||
		r.health[to].distance < limits.LocalRoundTripMax && now > c.madeAt+limits.Overdue
}

// isFailingOver says that every replica that holds the call is stranded or silent.
func (c *call) isFailingOver(r *replicas) bool {
	return !slices.ContainsFunc(c.attempts, func(a attempt) bool { return r.health[a.replica].standing >= distrusted })
}

// hedgeAt is when a hedge to a replica becomes worth its load, unless the call is overdue before then.
func (c *call) hedgeAt(now time.Duration, r *replicas, to int) time.Duration {
	for _, hope := range slices.Backward(c.attempts) {
		switch {
		case !r.isServing(hope.replica):
			continue
		case to != r.favourite:
			// Nobody is known to do better: probably the whole cluster is slow, and a copy would add to it.
			return Never
		case c.followedBy != 0:
			// An ordered stream can only move as a whole, so its head leads the way.
			return now
		case now+r.cost(to)+limits.MoveGainMin < hope.sentAt+hope.expected:
			// Typically a false alarm sent it far away, and home is back in time to win the race.
			return now
		default:
			return hope.sentAt + hope.expected*5/4
		}
	}
	return now
}

// behind is next for a call whose predecessor is still open: it goes wherever that one last went.
func (c *call) behind(now time.Duration, predecessor *call) (to int, due time.Duration) {
	if last := len(predecessor.attempts) - 1; last >= 0 && !c.isAt(predecessor.attempts[last].replica) {
		return predecessor.attempts[last].replica, c.notBefore
	}
	return nobody, now + limits.ProbeEager // It may be the head by then.
}

func (c *call) attempt(id CallID, a attempt, r *replicas) *pb.Call {
	c.sent++
	a.tag = uint64(id)<<attemptBits | uint64(c.sent)
	// After an outage every open call is sent again at once. Those are late already, and must not crowd out fresh ones.
	a.isBacklog = (c.isShed() || a.sentAt > c.madeAt+limits.Overdue) && c.isUnordered() && !c.isPromoted
	c.isPromoted = false
	if !slices.Contains(c.tried, a.replica) || c.overdueAt(r) <= a.sentAt {
		c.trial = a
	}
	c.tried = append(slices.DeleteFunc(c.tried, func(replica int) bool { return replica == a.replica }), a.replica)
	c.attempts = append(c.attempts, a)
	return &pb.Call{Tag: a.tag, Request: c.Request.Request, Backlog: a.isBacklog}
}

// abandon stops counting on the attempt at a replica.
func (c *call) abandon(replica int) {
	c.inDoubt = c.inDoubt || c.isAt(replica)
	c.attempts = slices.DeleteFunc(c.attempts, func(a attempt) bool { return a.replica == replica })
}

// handleRefusal notes a refusal that another attempt may overcome.
func (c *call) handleRefusal(now time.Duration, replica int, cost time.Duration, refusal *pb.Error) {
	if margin := cost*4 + limits.ShedMargin; c.margin == 0 || margin < c.margin {
		c.margin = margin
	}
	pause := retryAfter(refusal)
	if c.refusals > 0 {
		pause = max(pause, limits.Backoff(c.refusals))
	}
	c.refusals++
	c.refusal, c.notBefore = refusal, now+pause
	c.inDoubt = c.inDoubt || refusal.Code == pb.Error_OUTCOME_UNKNOWN
	// Taking an overload elsewhere only spreads it, and order is no one replica's fault.
	if refusal.Code != pb.Error_BUSY && refusal.Code != pb.Error_OUT_OF_ORDER && !slices.Contains(c.refusedBy, replica) {
		c.refusedBy = append(c.refusedBy, replica)
	}
}

// handleLacking notes that a replica has trimmed what the call reads, or is a follower that does not keep it. It returns
// the most useful such refusal so far, and whether that is final because no other replica is worth asking.
func (c *call) handleLacking(now time.Duration, replica int, r *replicas, refusal *pb.Error) (best *pb.Error, isFinal bool) {
	if !slices.Contains(c.lackedBy, replica) {
		// Nothing has failed, so the next replica is asked without a pause.
		c.lackedBy, c.refusals = append(c.lackedBy, replica), 0
	}
	// The caller goes on from FirstPosition, so it should get the lowest.
	if c.refusal.GetCode() == pb.Error_TRIMMED && (refusal.NotKept || c.refusal.FirstPosition < refusal.FirstPosition) {
		refusal = c.refusal
	}
	for other := range r.health {
		// One late pulse may be just why the call has left the replica that has the entries.
		isHiccup := r.health[other].standing == silent && !r.health[other].isGone(now)
		// Every replica has every key, so one is worth waiting for. That it has a longer log is only a chance.
		isReady := (r.isServing(other) || isHiccup) && !slices.Contains(c.refusedBy, other)
		if !slices.Contains(c.lackedBy, other) && (refusal.NotKept || isReady) {
			return refusal, false
		}
	}
	return refusal, !c.isUnsettledAppend()
}

// No one replica may make a call, or the whole backlog, rest for longer than Overdue.
func retryAfter(refusal *pb.Error) time.Duration {
	return min(time.Duration(refusal.RetryAfterMs)*time.Millisecond, limits.Overdue)
}
