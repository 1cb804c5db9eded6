package main

// The rules for the promises that release 0.2.0 added, each beside the forgery to which it must object.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	holdBack = 30 * time.Second
	lagSlack = 5 * time.Second // A lag of 0 vouches for all that was acknowledged so long before.
)

func addRule(r rule, forgery func(forger) bool) {
	rules, forgeries[r.title] = append(rules, r), forgery
}

// alter changes a copy of the first element that fits.
func alter[T any](list *[]T, fits func(T) bool, change func(*T)) bool {
	i := slices.IndexFunc(*list, fits)
	if i >= 0 {
		*list = slices.Clone(*list)
		change(&(*list)[i])
	}
	return i >= 0
}

func addSilenceRule(promise, title string) {
	addRule(rule{promise, title, true, func(m *model, t *tally) {
		for _, s := range m.Silences {
			if s.Promise != promise {
				continue
			}
			for _, a := range m.Appends {
				for _, try := range a.Tries {
					if try.Node == s.Node && a.Start > s.From && try.Start < s.To {
						t.require(!try.isOutcome() || try.End > s.To, "%v got %v, where no majority could be", a, try)
					}
				}
			}
			for _, v := range m.Views {
				if v.Node == s.Node && v.Start > s.From && v.End < s.To {
					t.require(!s.Total && v.Via != "linearizable", "%v was answered by a node that must not", v)
				}
			}
		}
	}}, func(f forger) bool {
		return alter(&f.Silences, func(s Silence) bool { return s.Promise == promise }, func(s *Silence) { s.From = 0 })
	})
}

func init() {
	addSilenceRule("A14", "an old volume answers nothing, and makes no majority")
	addSilenceRule("A16", "a restored machine makes no majority during the wait")
	addSilenceRule("A19", "a removed member answers nobody, and makes no majority")
	addSilenceRule("A37", "a revoked peer key makes no majority")

	addRule(rule{"A15", "no honest restart puts a replica in doubt", true, func(m *model, t *tally) {
		for _, o := range m.Obstacles {
			t.require(!strings.Contains(o.Text, "in doubt"), "node %d said %q at %.1f s", o.Node, o.Text, o.At.Seconds())
		}
	}}, func(f forger) bool {
		return alter(&f.Obstacles, func(Obstacle) bool { return true }, func(o *Obstacle) { o.Text = "in doubt" })
	})

	addRule(rule{"A17", "positions jump at each confirmed move, to its time, and nowhere else", true, func(m *model, t *tally) {
		t.require(len(m.Gaps) == len(m.Moves), "the log has the gaps %v, after %d moves", m.Gaps, len(m.Moves))
		for i := range min(len(m.Gaps), len(m.Moves)) {
			gap, move := m.Gaps[i], m.Moves[i]
			t.require(gap.First >= move.Micros-uint64(time.Minute.Microseconds()) && gap.Closed > m.seen.before(move.At), "the gap %v is not that of the move %v", gap, move)
			m.landings(func(a *Append, p uint64) {
				t.require(a.Start < move.At || p >= gap.Closed, "%v began after a move, and is at %d, before its gap %v", a, p, gap)
			})
		}
	}}, func(f forger) bool {
		f.Moves = append(slices.Clone(f.Moves), Move{At: forever})
		return len(f.Gaps)+1 == len(f.Moves)
	})

	addRule(rule{"A18", "a bookmark is good in its own history, and in no other", true, func(m *model, t *tally) {
		for _, b := range m.Bookmarks {
			t.require(b.Foreign != (b.Status == 200), "a bookmark got %d: %s", b.Status, b.What)
		}
	}}, func(f forger) bool {
		return alter(&f.Bookmarks, func(b Bookmark) bool { return b.Foreign && b.Status != 200 }, func(b *Bookmark) { b.Status = 200 })
	})

	addRule(rule{"A21", "a lock has one holder at a time", true, func(m *model, t *tally) {
		m.successions(func(first, next Hold) {
			t.require(first.To <= next.From, "%v and %v overlap", first, next)
		})
	}}, func(f forger) bool { return f.hold(func(h *Hold) { h.To = forever }) })

	addRule(rule{"A21", "a holder's own writes keep its lock", true, func(m *model, t *tally) {
		for _, h := range m.Holds {
			if h.Key == calmLock && !m.isEndedByLoss(h.Token, h.To) {
				t.require(!h.Robbed, "%v was lost early, though nobody else touched it", h)
			}
		}
	}}, func(f forger) bool {
		return alter(&f.Holds, func(h Hold) bool { return h.Key == calmLock && !h.Robbed }, func(h *Hold) { h.Robbed = true })
	})

	addRule(rule{"A22", "a later holder has a greater fence", true, func(m *model, t *tally) {
		m.successions(func(first, next Hold) {
			t.require(first.Fence < next.Fence && first.Token < next.Token && strings.HasSuffix(next.Fence, fmt.Sprintf("-%020d", next.Token)), "%v came before %v", first, next)
		})
	}}, func(f forger) bool { return f.hold(func(h *Hold) { h.Fence = "9" }) })

	addRule(rule{"A23", "no lease is granted in the first 30 s after a move with a loss", false, func(m *model, t *tally) {
		for _, move := range m.Moves {
			m.tries("OK", func(a *Append, try Try) {
				if move.Lossy && a.acquires() && a.Start > move.At {
					t.require(try.End > move.At+holdBack, "%v was granted %v after a move", a, try.End-move.At)
				}
			})
		}
	}}, func(f forger) bool {
		return alter(&f.Moves, func(Move) bool { return true }, func(move *Move) { move.At, move.Lossy = 0, true })
	})

	addRule(rule{"A23", "leases are held back for no longer than is documented", false, func(m *model, t *tally) {
		m.tries("CONDITION_FAILED", func(a *Append, try Try) {
			if a.acquires() && len(try.Current) == 0 {
				t.require(m.wasHeldBack(a, try), "%v was refused with no key named, outside the hold-back of any move", a)
			}
		})
	}}, func(f forger) bool {
		// After a move at the start, and with all replicas sound, the first acquire is still refused a minute later.
		f.Moves, f.Sound = []Move{{Lossy: true}}, []Sound{{Linked: ^uint(0)}}
		return f.appendWhere((*Append).acquires, func(a *Append) {
			a.Start = f.m.firstWriteAfter(0) + 2*max(holdBack, a.TTL) + f.Frozen + f.Late
			a.Tries = []Try{{Start: a.Start, End: a.Start, Code: "CONDITION_FAILED"}}
		}) && len(f.m.Moves) == 0 // The refusals after real moves would be breaches too.
	})

	addRule(rule{"A24", "a conditional PUT lands only where its header holds", false, func(m *model, t *tally) {
		m.landings(func(a *Append, p uint64) {
			if a.Header != nil {
				at := m.latest(a.Writes[0].Key, p-1)
				t.require(a.Header.holds(at), "%v with %v is at %d, where the key was at %d", a, a.Header.header(), p, at)
			}
		})
	}}, func(f forger) bool {
		return f.written(func(a *Append) bool { return a.Header != nil }, func(a *Append) { a.Header = &Precondition{!a.Header.None, a.Header.Tags} })
	})

	addRule(rule{"A24", "a 412 is for a header that did not hold during the call", false, func(m *model, t *tally) {
		m.tries("PRECONDITION_FAILED", func(a *Append, try Try) {
			p, end := m.acked.before(a.Start), min(try.AsOf, m.end)
			for p <= end && a.Header.holds(m.latest(a.Writes[0].Key, p)) {
				p++
			}
			t.require(p <= end, "%v with %v got %v", a, a.Header.header(), try)
		})
	}}, func(f forger) bool {
		return f.appendWhere(func(a *Append) bool { return len(a.Tries) > 0 && a.Tries[0].Code == "PRECONDITION_FAILED" },
			func(a *Append) { a.Header = &Precondition{true, []uint64{f.m.end + 1}} })
	})

	addRule(rule{"A25", "a lag of 0 is claimed only by a replica that is current", true, func(m *model, t *tally) {
		for _, c := range m.Claims {
			made := c.After - m.Frozen - m.Late // The check may have read the response before it late.
			t.require(c.Pos >= m.acked.before(made-lagSlack), "after %.1f s node %d still claimed no lag at %d, though the next was acknowledged at %.1f s",
				c.After.Seconds(), c.Node, c.Pos, m.acked.reached(c.Pos+1).Seconds())
		}
	}}, func(f forger) bool {
		f.Claims = append(slices.Clone(f.Claims), Claim{After: forever})
		return len(f.Claims) > 1
	})
}

// successions gives each hold of a lock with the next one.
func (m *model) successions(f func(first, next Hold)) {
	holds := slices.DeleteFunc(slices.Clone(m.Holds), func(h Hold) bool { return h.To < h.From }) // The grant came too late to be used.
	slices.SortFunc(holds, func(a, b Hold) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.From, b.From)) })
	for i := 1; i < len(holds); i++ {
		if holds[i-1].Key == holds[i].Key {
			f(holds[i-1], holds[i])
		}
	}
}

// hold changes a hold that has a successor.
func (f forger) hold(change func(*Hold)) bool {
	var chosen Hold
	f.m.successions(func(first, _ Hold) { chosen = first })
	return alter(&f.Holds, func(h Hold) bool { return h == chosen }, change)
}

func (a *Append) acquires() bool { return a.TTL > 0 || a.Lock.TTL > 0 }

// wasHeldBack says whether an acquire was rightly refused with no key named: after a move with a loss, before its hold-back must have
// ended, and before any later lease was granted.
func (m *model) wasHeldBack(a *Append, try Try) bool {
	return len(try.Current) == 0 && slices.ContainsFunc(m.Moves, func(move Move) bool {
		return move.Lossy && a.acquires() && try.End > move.At && !slices.ContainsFunc(m.Appends[:a.N], func(b *Append) bool {
			return b.acquires() && b.Start > move.At && slices.ContainsFunc(b.Tries, func(t Try) bool { return t.Code == "OK" && t.End < a.Start })
		}) && m.soundFor(a.Site, m.firstWriteAfter(move.At), a.Start, linked) <= m.holdBackMax(a, move)
	})
}

// isEndedByLoss says whether a move with a loss came after this lease began, and by this time.
func (m *model) isEndedByLoss(token uint64, by Time) bool {
	return slices.ContainsFunc(m.Moves, func(move Move) bool {
		return move.Lossy && move.At <= by && token <= m.seen.before(move.At)
	})
}

// holdBackMax is a quarter more than the greatest of 30 s, the acquire's own TTL and any from before the move. Its end then has to commit.
func (m *model) holdBackMax(a *Append, move Move) Time {
	longest := max(holdBack, a.TTL, a.Lock.TTL)
	for _, b := range m.Appends {
		if b.Start < move.At {
			longest = max(longest, b.TTL, b.Lock.TTL)
		}
	}
	return longest*5/4 + 2*time.Second + m.Frozen + m.Late
}

// firstWriteAfter is when the cluster is known to have run again.
func (m *model) firstWriteAfter(at Time) Time {
	first := forever
	m.tries("OK", func(a *Append, try Try) {
		if a.Start > at {
			first = min(first, try.End)
		}
	})
	return first
}

// wasReserved says whether a guarded lock that others meddle with was rightly shown at position 0: its key was absent during the call.
func (m *model) wasReserved(a *Append, try Try) bool {
	if a.Lock.TTL == 0 || !slices.Equal(try.Current, []Cond{{Key: a.Writes[0].Key}}) || a.Writes[0].Key == calmLock {
		return false
	}
	for p := m.acked.before(a.Start); p <= min(try.AsOf, m.end); p++ {
		if m.latest(a.Writes[0].Key, p) == 0 {
			return true
		}
	}
	return false
}
