package routing

import (
	"cmp"
	"slices"
	"time"

	"quorumline.example/quorumline/internal/limits"
)

const nobody = -1

// replicas picks the favourite, which gets new calls. One that is silent or cannot commit is dropped at once.
// One that is merely slow is dropped only on fresh news of a better one, because when the whole cluster
// stalls, old news makes every other replica look better.
type replicas struct {
	health         []health
	favourite      int
	failed         int // A favourite that has failed.
	unsettledUntil time.Duration
	majority       majority
	siteFullUntil  time.Duration // Our own site's links count as full until this time.
}

// Each replica names its own cost, so a call's deadline rests on the majority's, which no minority can raise.
type majority struct {
	isSound bool          // More than half of the replicas are sound.
	since   time.Duration // That has been so without a break since this time.
	cost    time.Duration // More than half of the replicas are sound and cost no more than this.
	grace   time.Duration // How much later than that a call may be before it is overdue.
	// drainedAt is when the replica at our own site last answered a call that was made before since.
	drainedAt time.Duration
}

// handleAnswered notes that a replica has answered a call that was made at madeAt.
func (r *replicas) handleAnswered(now time.Duration, replica int, madeAt time.Duration) {
	if r.majority.isSound && r.health[replica].distance < limits.LocalRoundTripMax && madeAt < r.majority.since {
		r.majority.drainedAt = now
	}
}

// bounded is a replica's cost, but no more than the majority's.
func (r *replicas) bounded(cost time.Duration) time.Duration {
	if r.majority.isSound {
		return min(cost, r.majority.cost)
	}
	return cost
}

// At most half of the replicas are distrusted at a time. If more let calls wait, the whole cluster has stalled.
func (r *replicas) distrust(now time.Duration, replica int, held uint64) {
	count := 0
	for other := range r.health {
		if r.health[other].standing == distrusted {
			count++
		}
	}
	if count < len(r.health)/2 {
		r.health[replica].distrust(now, held)
	}
}

// countMajority says whether a sound majority has come or gone, or its grace has changed.
func (r *replicas) countMajority(now time.Duration) bool {
	var costs []time.Duration
	for replica := range r.health {
		if r.health[replica].isSound(now) {
			costs = append(costs, r.cost(replica))
		}
		// If the replica at our own site is full, our way to the majority probably is too. Calls that all left at
		// once would crowd out that replica's traffic, and wait longer than they do at home.
		if h := &r.health[replica]; h.distance < limits.LocalRoundTripMax && h.isFull(now) {
			r.siteFullUntil = now + limits.Overdue
		}
	}
	slices.Sort(costs)
	before := r.majority
	r.majority = majority{}
	if half := len(r.health) / 2; len(costs) > half {
		r.majority = majority{isSound: true, since: now, cost: costs[half], grace: limits.Overdue}
		if before.isSound {
			r.majority.since, r.majority.drainedAt = before.since, before.drainedAt
		}
		if now < r.siteFullUntil {
			r.majority.grace = limits.ConnectionPatience
		}
	} else {
		// Without a sound majority every call is late, so one that was overdue is no evidence against its replica.
		for replica := range r.health {
			r.health[replica].forgive()
		}
	}
	return r.majority.grace != before.grace
}

func (r *replicas) isServing(replica int) bool {
	return r.health[replica].standing == serving
}

func (r *replicas) cost(replica int) time.Duration {
	h := &r.health[replica]
	return h.roundTrip + cmp.Or(h.expectedWait, r.health[r.favourite].expectedWait)
}

// best is the best of the connected replicas that are allowed, or nobody.
func (r *replicas) best(allowed func(int) bool) int {
	best := nobody
	for replica := range r.health {
		if r.health[replica].standing != disconnected && allowed(replica) && (best == nobody || r.beats(replica, best)) {
			best = replica
		}
	}
	return best
}

func (r *replicas) beats(a, b int) bool {
	if ours, theirs := r.health[a].standing, r.health[b].standing; ours != theirs {
		return ours > theirs
	}
	return a == r.favourite || b != r.favourite && r.cost(a) < r.cost(b)
}

// choose reconsiders the favourite, and says whether it changed.
func (r *replicas) choose(now time.Duration) bool {
	before := r.favourite
	if best := r.best(func(int) bool { return true }); best != nobody {
		r.favourite = best
	}
	if r.favourite != before {
		// A false alarm at the next replica must not make us forget one that is still down.
		if r.unsettledUntil == 0 || r.isServing(r.failed) {
			r.failed = before
		}
		r.unsettledUntil = now + limits.Unsettled
	}
	chosen, lowest := r.favourite, r.costOfStaying(r.favourite)
	// Going farther would only take an overload across more links, to the next replica.
	favourite := &r.health[r.favourite]
	isOverloaded := favourite.isFull(now)
	for replica := range r.health {
		h := &r.health[replica]
		if h.standing != favourite.standing || isOverloaded && h.distance+limits.MoveGainMin/4 >= favourite.distance {
			continue
		}
		// An expected wait grows no faster than time passes, so adding the age of the news gives the worst case.
		worst := r.price(replica) + now - h.heardAt
		if isOverloaded && h.isOverloaded {
			worst = h.distance
		}
		if worst < lowest {
			chosen, lowest = replica, worst
		}
	}
	r.favourite = chosen
	return chosen != before
}

// costOfStaying is the cost that another replica must beat. A replica at our own site has every way to the others that our
// calls would have, so its wait is mostly one that we would meet elsewhere too, and counts for less.
func (r *replicas) costOfStaying(replica int) time.Duration {
	if h := &r.health[replica]; h.distance < limits.LocalRoundTripMax {
		return max(h.roundTrip, r.cost(replica)/limits.LocalDiscount)
	}
	return r.cost(replica)
}

// price is the cost of moving to a replica: going farther away must be clearly worth it. A favourite that has just stood in for a
// failed one was chosen by waits that no longer hold, and has less of a claim.
func (r *replicas) price(replica int) time.Duration {
	cost := r.cost(replica)
	if r.isNearer(replica) {
		return cost
	}
	if r.isUnsettled(replica) {
		return cost + limits.MoveGainMin
	}
	return cost + limits.MoveGainMin + cost/8
}

// What took the favourite may have taken the next best too, and has changed every replica's wait.
func (r *replicas) isUnsettled(replica int) bool {
	return !r.isServing(r.failed) && r.health[replica].heardAt < r.unsettledUntil
}

func (r *replicas) isNearer(replica int) bool {
	return r.health[replica].distance+limits.MoveGainMin/4 < r.health[r.favourite].roundTrip
}

// probeDue is when to ask a replica how it is: Never while we are still waiting to hear.
func (r *replicas) probeDue(replica int, active bool) time.Duration {
	h := &r.health[replica]
	promising := replica != r.favourite && (r.isNearer(replica) || r.price(replica) < r.costOfStaying(r.favourite))
	switch {
	case !h.mayProbe():
		return Never
	case !active:
		return h.heardAt + limits.ProbeIdle
	case r.isUnsettled(replica) || promising || !r.isServing(r.favourite):
		return h.heardAt + max(limits.ProbeEager, h.distance)
	default:
		return h.heardAt + limits.ProbeActive
	}
}
