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
	waiting []CallID // Sorted, with the doubt bit set on those in doubt. The last is next.
	trying  map[CallID]bool
	window  int // How many may try beyond the first.
	// A replica that refuses even fresh calls has no room to spare.
	closedUntil time.Duration
}

const doubt CallID = 1 << 63

func (b *backlog) handleBusy(id CallID) {
	delete(b.trying, id)
	b.window /= 2
}

func (b *backlog) handleFinished(id CallID, answered bool) {
	delete(b.trying, id)
	for _, entry := range []CallID{id, id | doubt} {
		if at, found := slices.BinarySearch(b.waiting, entry); found {
			b.waiting = slices.Delete(b.waiting, at, at+1)
		}
	}
	if answered {
		b.window++
	}
	b.window = min(b.window, len(b.waiting)+len(b.trying))
}

// askTurn says whether it is the call's turn. If not, the call will come out of pollTurn.
func (b *backlog) askTurn(id CallID, inDoubt bool) bool {
	if b.trying[id] {
		return true
	}
	if inDoubt {
		id |= doubt
	}
	if at, found := slices.BinarySearch(b.waiting, id); !found {
		b.waiting = slices.Insert(b.waiting, at, id)
	}
	return false
}

// pollTurn returns the next call whose turn has come, or 0.
func (b *backlog) pollTurn(now time.Duration) CallID {
	if now < b.closedUntil {
		b.window = 0
	}
	last := len(b.waiting) - 1
	if len(b.trying) > b.window || last < 0 {
		return 0
	}
	id := b.waiting[last] &^ doubt
	b.trying[id], b.waiting = true, b.waiting[:last]
	return id
}
