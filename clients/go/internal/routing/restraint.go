package routing

import (
	"math"
	"slices"
	"time"

	"quorumline.example/quorumline/internal/limits"
)

// budget keeps hedges from feeding an overload. Each call earns a share of a hedge, and savings fade.
// To leave a replica that has failed, a young client may borrow what it would have saved had it always called
// at its present rate.
type budget struct {
	balance   float64
	earned    float64 // What the calls since busySince have added to the balance. It fades in the same way.
	asOf      time.Duration
	busySince time.Duration
	idleAt    time.Duration // If no call is made before this time, the client counts as young again.
}

const restingBalance = limits.HedgeTricklePerSecond * float64(limits.HedgeMemory/time.Second)

func (b *budget) earn(now time.Duration, bytes int) {
	b.advance(now)
	if now >= b.idleAt {
		b.earned, b.busySince = 0, now
	}
	b.idleAt = now + limits.HedgeMemory
	b.earned += limits.HedgeShare * weight(bytes)
	b.balance += limits.HedgeShare * weight(bytes)
}

// trySpend may leave a debt, so that a call of any size can be hedged.
func (b *budget) trySpend(now time.Duration, bytes int, mayBorrow bool) bool {
	b.advance(now)
	credit := 0.0
	if kept := keptAfter(max(now-b.busySince, limits.HedgeAgeMin)); mayBorrow {
		credit = b.earned * kept / (1 - kept)
	}
	if b.balance+credit < 1 {
		return false
	}
	b.balance -= weight(bytes)
	return true
}

// spend is for a hedge that cannot wait. Later ones wait until the debt is paid.
func (b *budget) spend(now time.Duration, bytes int) {
	b.advance(now)
	b.balance -= weight(bytes)
}

func (b *budget) advance(now time.Duration) {
	kept := keptAfter(now - b.asOf)
	b.balance = restingBalance + (b.balance-restingBalance)*kept
	b.earned *= kept
	b.asOf = now
}

// keptAfter is the share of savings that is left after a time.
func keptAfter(elapsed time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(limits.HedgeMemory))
}

func weight(bytes int) float64 {
	return float64(1 + bytes/limits.HedgeUnitBytes)
}

// backlog keeps retries from feeding an overload. Calls refused as busy take turns, in a window that each
// refusal halves and each answer widens. One may always try. Those in doubt go first. Of each kind
// the newest goes first, unless the oldest has used half of its time.
// While a majority is sound, the overload is only a minority's. A call then needs no turn once it is overdue.
type backlog struct {
	// The calls that wait are kept here, and not among the router's, so that no review has to pass them.
	calls   map[CallID]*call
	waiting []CallID // Sorted, with each one's tier in its top bits. The last is next.
	trying  map[CallID]bool
	window  int // How many may try beyond the first.
	// A replica that refuses even fresh calls has no room to spare.
	closedUntil time.Duration
	promotions  int // How many the answers have paid for.
	// No replica has served since then.
	isInOutage  bool
	outageSince time.Duration
}

// The tiers. The last goes first, and the first two are not promoted.
const (
	forlorn  CallID = iota << 62 // It has spent over half of its time in a long outage.
	marooned                     // It was made nearer to the end of one.
	shed
	doubt
	tierBits = doubt
)

func isPastHalfTime(c *call, now time.Duration) bool {
	return now-c.madeAt > c.NeededBy-now
}

// handleService says whether any replica serves.
func (b *backlog) handleService(now time.Duration, isServed bool) {
	wasInOutage, length := b.isInOutage, now-b.outageSince
	if b.isInOutage = !isServed; !wasInOutage {
		b.outageSince = now
	} else if isServed && length > limits.ConnectionPatience {
		for at, entry := range b.waiting {
			id := entry &^ tierBits
			if c := b.calls[id]; entry&tierBits == shed && c.NeededBy != Never && 4*length > 3*(c.NeededBy-c.madeAt) {
				if c.tier = marooned; isPastHalfTime(c, now) {
					c.tier = forlorn
				}
				b.waiting[at] = entryOf(id, c)
			}
		}
		slices.Sort(b.waiting)
	}
}

func entryOf(id CallID, c *call) CallID {
	if c.inDoubt {
		return id | doubt
	}
	return id | c.tier
}

func (b *backlog) handleBusy(id CallID) {
	delete(b.trying, id)
	b.window /= 2
}

func (b *backlog) handleFinished(id CallID, answered bool) {
	delete(b.trying, id)
	if answered {
		b.window++
		b.promotions += limits.PromotionsMax
	}
	size := len(b.waiting) + len(b.trying)
	b.window, b.promotions = min(b.window, size), min(b.promotions, size)
}

// promote gives a turn to the oldest call, if it has waited rank times as long as it has left, or returns 0.
// It then competes as a fresh call, since spare capacity alone may drain a backlog more slowly than it built up.
func (b *backlog) promote(now time.Duration, rank int, r *replicas) CallID {
	if b.promotions == 0 || len(b.waiting) == 0 || b.waiting[len(b.waiting)-1] < shed {
		return 0
	}
	id := slices.Min(b.oldest(shed))
	c := b.calls[id]
	if (now-c.madeAt)/time.Duration(rank) <= max(c.endsAt(r)-now, 0) {
		return 0
	}
	c.isPromoted, b.trying[id] = true, true
	b.promotions--
	return id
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

// oldest has the oldest waiting call of each tier from this one on.
func (b *backlog) oldest(from CallID) (ids []CallID) {
	for _, tier := range []CallID{forlorn, marooned, shed, doubt} {
		at, _ := slices.BinarySearch(b.waiting, tier)
		if tier >= from && at < len(b.waiting) && b.waiting[at]&tierBits == tier {
			ids = append(ids, b.waiting[at]&^tierBits)
		}
	}
	return ids
}

// Calls that have sat out seconds of trouble all become overdue at once, and would clog the connections to every
// other replica in turn. So only a few of those go at a time.
func (b *backlog) dueAt(id CallID, r *replicas) time.Duration {
	c := b.calls[id]
	overdueAt := c.overdueAt(r)
	if len(b.trying) >= b.window+limits.OverdueCallsMax && overdueAt >= c.madeAt+limits.ConnectionPatience {
		return c.endsAt(r)
	}
	return min(c.endsAt(r), overdueAt)
}

// nextDue is when a waiting call's time next runs out, or it becomes overdue.
func (b *backlog) nextDue(r *replicas) time.Duration {
	next := Never
	for _, id := range b.oldest(forlorn) {
		next = min(next, b.dueAt(id, r))
	}
	return next
}

// pollDue names the next waiting call whose time has run out, that is overdue or whose turn has come, or returns 0.
func (b *backlog) pollDue(now time.Duration, r *replicas) CallID {
	for _, id := range b.oldest(forlorn) {
		if b.dueAt(id, r) <= now {
			b.trying[id] = true
			return id
		}
	}
	if now < b.closedUntil {
		b.window = 0
	}
	if len(b.trying) > b.window || len(b.waiting) == 0 {
		return 0
	}
	id, oldest := b.waiting[len(b.waiting)-1]&^tierBits, b.oldest(forlorn)
	// A call that has used half of its time goes before the newer ones of its kind.
	if c := b.calls[oldest[len(oldest)-1]]; isPastHalfTime(c, now) {
		id = oldest[len(oldest)-1]
		// The one call that may always try never waits here for a promotion.
		c.isPromoted = len(b.trying) == 0
	}
	b.trying[id] = true
	return id
}
