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

// backlog keeps retries from feeding an overload. Calls refused as busy take turns, oldest first, in a window
// that each refusal halves and each answer widens. One may always try.
type backlog struct {
	waiting []CallID // Sorted.
	trying  map[CallID]bool
	window  int // How many may try beyond the first.
}

func (b *backlog) handleBusy(id CallID) {
	delete(b.trying, id)
	if at, found := slices.BinarySearch(b.waiting, id); !found {
		b.waiting = slices.Insert(b.waiting, at, id)
	}
	b.window /= 2
}

func (b *backlog) handleFinished(id CallID, answered bool) {
	delete(b.trying, id)
	if at, found := slices.BinarySearch(b.waiting, id); found {
		b.waiting = slices.Delete(b.waiting, at, at+1)
	}
	if answered {
		b.window++
	}
	b.window = min(b.window, len(b.waiting)+len(b.trying))
}

func (b *backlog) holds(id CallID) bool {
	_, found := slices.BinarySearch(b.waiting, id)
	return found
}

// pollTurns returns the calls whose turn has come.
func (b *backlog) pollTurns() (turns []CallID) {
	for len(b.trying) <= b.window && len(b.waiting) > 0 {
		b.trying[b.waiting[0]] = true
		turns, b.waiting = append(turns, b.waiting[0]), b.waiting[1:]
	}
	return turns
}
