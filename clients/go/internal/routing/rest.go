package routing

import (
	"cmp"
	"slices"
	"time"

	"quorumline.example/quorumline/internal/limits"
)

// rest says which connections an idle client does without. It keeps three: the favourite, and the two nearest other
// sound replicas. The others rest: they are not connected and not dialled.
//
// A lost connection is replaced at the next call or review, and not at once. Otherwise the death of a replica would
// send all its idle clients' handshakes to the others in one moment.
type rest struct {
	isResting   []bool
	wakingUntil time.Duration   // Until then a replica that was woken may still be connecting.
	distances   []time.Duration // As last measured. A replica that was never reached may be the nearest.
	drainedAt   time.Duration   // A leaky bucket: each call adds BusyCallGap.
	reviewAt    time.Duration
	hasReplaced bool // A call has had a lost connection replaced since the last review.
}

func newRest(count int) rest {
	r := rest{isResting: make([]bool, count), distances: make([]time.Duration, count), reviewAt: limits.RestDelay}
	if count <= limits.IdleConnections {
		r.reviewAt = Never
	}
	return r
}

func (r *rest) handleCall(now time.Duration) {
	r.drainedAt = min(max(r.drainedAt, now)+limits.BusyCallGap, now+2*limits.BusyCalls*limits.BusyCallGap)
	if r.drainedAt > now+limits.BusyCalls*limits.BusyCallGap {
		r.wakeAll(now)
	}
}

func (r *rest) wakeAll(now time.Duration) {
	if slices.Contains(r.isResting, true) {
		clear(r.isResting)
		r.wakingUntil = now + limits.Unsettled
	}
	r.putOff(now)
}

// putOff keeps the present connections for a while.
func (r *rest) putOff(now time.Duration) {
	r.reviewAt = max(r.reviewAt, now+limits.RestDelay)
}

func (r *rest) tick(now time.Duration, replicas *replicas, hasCalls bool) {
	answering := 0
	for replica := range replicas.health {
		if h := &replicas.health[replica]; h.standing > silent {
			r.distances[replica] = h.distance
			answering++
		}
	}
	isShort, isReview := answering < limits.IdleConnections, now >= r.reviewAt && !hasCalls
	if !(isReview || isShort && hasCalls && !r.hasReplaced) {
		return
	}
	if r.hasReplaced = !isReview; isReview {
		r.reviewAt = now + limits.RestDelay
	}
	nearest := []int{replicas.favourite}
	for replica := range replicas.health {
		if replica != replicas.favourite {
			nearest = append(nearest, replica)
		}
	}
	slices.SortStableFunc(nearest[1:], func(a, b int) int { return cmp.Compare(r.distances[a], r.distances[b]) })
	// A nearer replica that is down is still dialled, so that the client returns to it.
	kept := 0
	for _, replica := range nearest {
		if !isShort {
			r.isResting[replica] = r.isResting[replica] || kept >= limits.IdleConnections
			if replicas.isServing(replica) && !replicas.health[replica].isFull(now) {
				kept++
			}
		} else if r.isResting[replica] {
			r.isResting[replica] = false
			break
		}
	}
}
