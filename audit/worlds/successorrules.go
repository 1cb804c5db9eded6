package main

// The rules for a successor. It may lack acknowledged writes, but only those that no survivor and no backup had.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// afterJump is below every position that a successor gives out, and above all others.
const afterJump = 1e12

// heritage is what the successor has, as its replicas gave it at the end.
type heritage struct {
	Succession
	log      map[uint64]Entry // With `--partial` it lacks the older entries.
	keys     map[string]Entry
	base     uint64 // The last position that it shares with the old cluster.
	listed   map[string]bool
	byWriter map[string][]*Append
}

func newHeritage(s *Succession) *heritage {
	h := &heritage{log: map[uint64]Entry{}, keys: map[string]Entry{}, listed: map[string]bool{}, byWriter: map[string][]*Append{}}
	if s == nil || s.Founded == 0 {
		return h
	}
	h.Succession = *s
	for _, v := range s.Views {
		for _, e := range v.Entries {
			if v.Via != "final" || !v.ofReplica() {
				break
			}
			if h.log[e.Pos] = e; v.Kind == "list" {
				h.keys[e.Key] = e
			}
			if e.Pos < afterJump {
				h.base = max(h.base, e.Pos)
			}
		}
	}
	for _, id := range s.Guesses {
		h.listed[id] = true
	}
	for _, a := range s.Appends {
		if key := a.Writes[0].Key; strings.HasPrefix(key, registers) {
			h.byWriter[key] = append(h.byWriter[key], a)
		}
	}
	return h
}

func (h *heritage) writes(f func(*Append)) {
	for _, key := range slices.Sorted(maps.Keys(h.byWriter)) {
		for _, a := range h.byWriter[key] {
			f(a)
		}
	}
}

// at is where the successor has an append, or 0.
func (h *heritage) at(a *Append) uint64 { return max(1, h.keys[a.Writes[1].Key].Pos) - 1 }

func (h *heritage) isGuess(a *Append) bool { return h.listed[a.ID.String()] }

// isKept says whether the successor has promised to keep what was at a position.
func (h *heritage) isKept(pos uint64) bool { return pos <= max(h.base, h.Reached) || pos > afterJump }

// acknowledged gives an append's earliest acknowledgement, whose End is forever if it has none.
func (a *Append) acknowledged() Try {
	first := Try{End: forever}
	for _, try := range a.Tries {
		if try.Code == "OK" && try.End < first.End {
			first = try
		}
	}
	return first
}

// overtakings calls a function for each write that the successor has after a later one of the same writer, which was acknowledged.
func (h *heritage) overtakings(f func(older, newer *Append)) {
	for _, writes := range h.byWriter {
		var newer *Append // The one that it has first.
		for _, a := range slices.Backward(writes) {
			if newer != nil && h.at(a) > h.at(newer) {
				f(a, newer)
			} else if h.at(a) > 0 && a.acknowledged().End < forever {
				newer = a
			}
		}
	}
}

// isLate tells a write whose outcome was open when the newer one began. It may land at any time, even with no fault.
func isLate(older, newer *Append) bool { return older.acknowledged().End > newer.Start }

// isNamed tells a write whose key `restore` has said to be open.
func (h *heritage) isNamed(a *Append) bool { return slices.Contains(h.OpenKeys, a.Writes[0].Key) }

func (h *heritage) String() string {
	var all, lost, late int
	h.writes(func(a *Append) {
		if all++; a.acknowledged().End < forever && h.at(a) == 0 {
			lost++
		}
	})
	h.overtakings(func(older, newer *Append) {
		if isLate(older, newer) {
			late++
		}
	})
	return fmt.Sprintf("%d appends, %d lost, %d guessed, %d keys open; over a newer value, %d landed that had timed out", all, lost, len(h.Guesses), len(h.OpenKeys), late)
}

func (id ID) String() string { return fmt.Sprintf("%016x-%d-%d", id.Client, id.Born, id.Seq) }

// addSuccessorRule's forgery changes the first write that fits.
func addSuccessorRule(title string, check func(*heritage, *tally), fits func(*heritage, *Append) bool, change func(*Succession, *Append)) {
	addRule(rule{"A69", title, true, func(m *model, t *tally) { check(m.succession, t) }}, func(f forger) bool {
		h := f.m.succession
		s := h.Succession
		f.Succession = &s
		return alter(&s.Appends, func(a *Append) bool { return strings.HasPrefix(a.Writes[0].Key, registers) && fits(h, a) }, func(original **Append) {
			a := **original
			a.Writes, a.Tries, *original = slices.Clone(a.Writes), slices.Clone(a.Tries), &a
			change(&s, &a)
		})
	})
}

func init() {
	inherited := func(h *heritage, a *Append) bool {
		return h.at(a) > 0 && h.at(a) <= h.base && a.acknowledged().End < forever
	}
	lose := func(_ *Succession, a *Append) { a.Writes[1].Key += "?" }

	addSuccessorRule("a successor has what a survivor's store or the backup had, and all that it acknowledged itself", func(h *heritage, t *tally) {
		h.writes(func(a *Append) {
			for _, try := range a.Tries {
				if try.Code == "OK" && h.isKept(try.Pos) {
					t.require(h.at(a) == try.Pos, "%v was acknowledged at %d, and is at %d", a, try.Pos, h.at(a))
				}
			}
		})
		for _, v := range h.Views {
			for _, e := range v.Entries {
				if kept, known := h.log[e.Pos]; known || e.Pos > afterJump {
					t.require(e == kept, "%v has %v, and the successor %v", v, e, kept)
				}
			}
		}
	}, inherited, lose)

	addSuccessorRule("a successor has every write for which a survivor's vote was needed", func(h *heritage, t *tally) {
		h.writes(func(a *Append) {
			if slices.ContainsFunc(h.Needed, func(s Period) bool { return s.From < a.Start && a.acknowledged().End < s.To }) {
				t.require(h.at(a) > 0, "%v was acknowledged at %d, and is lost", a, a.acknowledged().Pos)
			}
		})
	}, inherited, func(s *Succession, a *Append) { s.Needed = []Period{{0, forever}}; lose(s, a) })

	addSuccessorRule("a successor has each write whole and once, and none that was refused or never sent", func(h *heritage, t *tally) {
		authors := map[Entry]uint64{}
		for _, a := range h.Appends {
			if !strings.HasPrefix(a.Writes[0].Key, registers) { // It is ballast.
				authors[a.Writes[0].Entry] = 0
			} else if at := h.at(a); at > 0 && slices.ContainsFunc(a.Tries, Try.mayHaveWritten) {
				first, known := h.log[at]
				t.require(first == a.Writes[0].at(at) || !known && at <= h.base, "only a part of %v is at %d", a, at)
				authors[a.Writes[0].Entry], authors[a.Writes[1].Entry] = at, at+1
			}
		}
		for _, e := range h.log {
			at, sent := authors[e.at(0)]
			t.require(sent && (at == 0 || at == e.Pos), "%v was not sent, was refused, or is also at %d", e, at)
		}
	}, inherited, func(_ *Succession, a *Append) { a.Tries = []Try{{Code: "BUSY"}} })

	addSuccessorRule("every node ends with the last value that the successor has of each key", func(h *heritage, t *tally) {
		for key, writes := range h.byWriter {
			if last := slices.MaxFunc(writes, func(a, b *Append) int { return int(h.at(a)) - int(h.at(b)) }); h.at(last) > 0 {
				t.require(h.keys[key] == last.Writes[0].at(h.at(last)), "%s ends as %v, and %v is at %d", key, h.keys[key], last, h.at(last))
			}
		}
		want := slices.SortedFunc(maps.Values(h.keys), byKey)
		for _, v := range h.Views {
			if v.Via == "final" && v.Kind == "list" {
				t.require(slices.Equal(v.Entries, want), "%v has other keys", v)
			}
		}
	}, func(h *heritage, a *Append) bool { return h.at(a) > 0 && h.keys[a.Writes[0].Key].Pos == h.at(a) }, func(_ *Succession, a *Append) { a.Writes[0].Sum++ })

	addSuccessorRule("a successor lists each write that it has on a guess", func(h *heritage, t *tally) {
		h.writes(func(a *Append) {
			if h.at(a) > afterJump && !slices.ContainsFunc(a.Tries, func(try Try) bool { return try.Node > spare || try.End > h.Founded }) {
				t.require(h.isGuess(a), "%v is at %d, and was not listed", a, h.at(a))
			}
		})
	}, func(h *heritage, a *Append) bool { return h.at(a) > afterJump }, func(s *Succession, a *Append) { s.Guesses, a.Tries = nil, nil })

	// The replicas here share one clock.
	addSuccessorRule("a write that was sent once and acknowledged stays ahead of all that began later", func(h *heritage, t *tally) {
		var acked stairs
		h.writes(func(a *Append) {
			if len(a.Tries) == 1 && a.Tries[0].Code == "OK" && a.Tries[0].Node <= spare && !h.isNamed(a) {
				acked = append(acked, step{a.Tries[0].End, h.at(a)})
			}
		})
		acked = acked.rising()
		h.writes(func(a *Append) {
			if h.at(a) > 0 && !h.isNamed(a) {
				t.require(h.at(a) > acked.before(a.Start), "%v (%v) is at %d, before the one at %d", a, a.ID, h.at(a), acked.before(a.Start))
			}
		})
	}, inherited, func(s *Succession, a *Append) { a.Start, s.OpenKeys = forever, nil })

	addSuccessorRule("no acknowledged write replaces a newer one at a successor", func(h *heritage, t *tally) {
		h.overtakings(func(older, newer *Append) {
			t.require(isLate(older, newer), "%v (%v) was acknowledged at %d, and then %v (%v) at %d. The successor has them at %d and %d",
				older, older.ID, older.acknowledged().Pos, newer, newer.ID, newer.acknowledged().Pos, h.at(older), h.at(newer))
		})
	}, func(h *heritage, a *Append) bool {
		return inherited(h, a) && slices.ContainsFunc(h.byWriter[a.Writes[0].Key], func(b *Append) bool { return b.acknowledged().Pos > afterJump })
	}, func(s *Succession, a *Append) { // It takes the place of its writer's last.
		for _, b := range s.Appends {
			if b.Writes[0].Key == a.Writes[0].Key && b.acknowledged().Pos > afterJump {
				a.Writes[1] = b.Writes[1]
			}
		}
		s.Guesses = append(slices.Clone(s.Guesses), a.ID.String())
	})
}
