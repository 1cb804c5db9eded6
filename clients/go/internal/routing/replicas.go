package routing

import (
	"cmp"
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
	failed         int // The last favourite that failed.
	unsettledUntil time.Duration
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
		r.failed, r.unsettledUntil = before, now+limits.Unsettled
	}
	chosen, lowest := r.favourite, r.costOfStaying(r.favourite)
	// Going farther would only take an overload across more links, to the next replica.
	favourite := &r.health[r.favourite]
	isOverloaded := favourite.isOverloaded || now < favourite.busyUntil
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

// price is the cost of moving to a replica: going farther away must be clearly worth it.
func (r *replicas) price(replica int) time.Duration {
	cost := r.cost(replica)
	if r.isNearer(replica) {
		return cost
	}
	return cost + limits.MoveGainMin + cost/8
}

func (r *replicas) isNearer(replica int) bool {
	return r.health[replica].distance+limits.MoveGainMin/4 < r.health[r.favourite].roundTrip
}

// probeDue is when to ask a replica how it is: Never while we are still waiting to hear.
func (r *replicas) probeDue(replica int, active bool) time.Duration {
	h := &r.health[replica]
	promising := replica != r.favourite && (r.isNearer(replica) || r.price(replica) < r.costOfStaying(r.favourite))
	// What took the favourite may have taken the next best too, and has changed every replica's wait.
	unsettled := !r.isServing(r.failed) && h.heardAt < r.unsettledUntil
	switch {
	case !h.mayProbe():
		return Never
	case !active:
		return h.heardAt + limits.ProbeIdle
	case unsettled || promising || !r.isServing(r.favourite):
		return h.heardAt + max(limits.ProbeEager, h.distance)
	default:
		return h.heardAt + limits.ProbeActive
	}
}
