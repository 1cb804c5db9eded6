package routing

import (
	"math"
	"slices"
	"time"

	"quorumline.example/quorumline/internal/limits"
)

// budget keeps hedges from feeding an overload. Each call earns a share of a hedge, and savings fade.
type budget struct {
	surplus float64 // Above the balance at rest.
	asOf    time.Duration
}

const restingBalance = limits.HedgeTricklePerSecond * float64(limits.HedgeMemory/time.Second)

func (b *budget) earn(now time.Duration, bytes int) {
	b.advance(now)
	b.surplus += limits.HedgeShare * weight(bytes)
}

// trySpend may leave a debt, so that a call of any size can be hedged.
func (b *budget) trySpend(now time.Duration, bytes int) bool {
	b.advance(now)
	if restingBalance+b.surplus < 1 {
		return false
	}
	b.surplus -= weight(bytes)
	return true
}

func (b *budget) advance(now time.Duration) {
	b.surplus *= math.Exp((b.asOf - now).Seconds() / limits.HedgeMemory.Seconds())
	b.asOf = now
}

func weight(bytes int) float64 {
	return float64(1 + bytes/limits.HedgeUnitBytes)
}

// backlog keeps retries from feeding an overload. Calls refused as busy take turns, in a window that each
// refusal halves and each answer widens. One may always try. Those in doubt go first, and then the newest.
type backlog struct {
	// The calls that wait are kept here, and not among the router's, so that no review has to pass them.
	calls   map[CallID]*call
	waiting []CallID // Sorted, with the doubt bit set on those in doubt. The last is next.
	trying  map[CallID]bool
	window  int // How many may try beyond the first.
	// A replica that refuses even fresh calls has no room to spare.
	closedUntil time.Duration
}

const doubt CallID = 1 << 63

func entryOf(id CallID, c *call) CallID {
	if c.inDoubt {
		return id | doubt
	}
	return id
}

func (b *backlog) handleBusy(id CallID) {
	delete(b.trying, id)
	b.window /= 2
}

func (b *backlog) handleFinished(id CallID, answered bool) {
	delete(b.trying, id)
	if answered {
		b.window++
	}
	b.window = min(b.window, len(b.waiting)+len(b.trying))
}

func (b *backlog) insert(id CallID, c *call) {
	at, _ := slices.BinarySearch(b.waiting, entryOf(id, c))
	b.calls[id], b.waiting = c, slices.Insert(b.waiting, at, entryOf(id, c))
}

// remove returns nil if the call is not waiting.
func (b *backlog) remove(id CallID) *call {
	c := b.calls[id]
	if c != nil {
		at, _ := slices.BinarySearch(b.waiting, entryOf(id, c))
		b.waiting = slices.Delete(b.waiting, at, at+1)
		delete(b.calls, id)
	}
	return c
}

// oldest has the oldest waiting call that is shed, and the oldest that is in doubt, if there are any.
func (b *backlog) oldest() (ids []CallID) {
	firstInDoubt, _ := slices.BinarySearch(b.waiting, doubt)
	if firstInDoubt > 0 {
		ids = append(ids, b.waiting[0])
	}
	if firstInDoubt < len(b.waiting) {
		ids = append(ids, b.waiting[firstInDoubt]&^doubt)
	}
	return ids
}

// nextEnd is when a waiting call's time next runs out.
func (b *backlog) nextEnd() time.Duration {
	next := Never
	for _, id := range b.oldest() {
		next = min(next, b.calls[id].endsAt())
	}
	return next
}

// pollDue names the next waiting call whose time has run out or whose turn has come, or returns 0.
func (b *backlog) pollDue(now time.Duration) CallID {
	for _, id := range b.oldest() {
		if b.calls[id].endsAt() <= now {
			return id
		}
	}
	if now < b.closedUntil {
		b.window = 0
	}
	if len(b.trying) > b.window || len(b.waiting) == 0 {
		return 0
	}
	id := b.waiting[len(b.waiting)-1] &^ doubt
	b.trying[id] = true
	return id
}
