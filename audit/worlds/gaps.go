package main

// A confirmed move makes positions jump. The rules are written for a dense log, so the record is renumbered before it is judged.

import (
	"maps"
	"slices"
	"time"
)

// Move is an operator's `vouch` for a majority, all of which were stopped.
type Move struct {
	At     Time
	Micros uint64 // The same moment, since 1970.
	Lossy  bool   `json:",omitempty"` // It accepted a loss of data.
}

// Gap is a jump from the position Last to First. In the record, First has become Closed.
type Gap struct{ Last, First, Closed uint64 }

func (w *world) noteMove(lossy bool) {
	move := Move{w.now(), uint64(time.Now().UnixMicro()), lossy}
	w.locked(func() { w.record.Moves = append(w.record.Moves, move) })
}

// closeGaps finds the jumps in what the replicas showed, and renumbers what follows them. A position inside a gap
// is not hidden by that: it comes to name another entry, or none, and the rules object.
func (r *Record) closeGaps() {
	const leastJump = 1e6 // A second's worth, and more than any world appends unseen.
	shown := map[uint64]bool{}
	for _, v := range r.Views {
		for i := 0; i < len(v.Entries) && v.ofReplica(); i++ {
			shown[v.Entries[i].Pos] = true
		}
	}
	renumber := func(positions ...*uint64) {
		for _, p := range positions {
			for _, gap := range slices.Backward(r.Gaps) {
				if *p+1 >= gap.First { // The position just before First stands for the state at Last.
					*p = *p + gap.Closed - gap.First
					break
				}
			}
		}
	}
	var last uint64
	for _, pos := range slices.Sorted(maps.Keys(shown)) {
		if closed := last; pos-last > leastJump {
			renumber(&closed)
			r.Gaps = append(r.Gaps, Gap{last, pos, closed + 1})
		}
		last = pos
	}
	for _, a := range r.Appends {
		renumber(&a.Holding, &a.Renew, &a.Release, &a.Lock.Holding, &a.Lock.Lease)
		for i := 0; a.Header != nil && i < len(a.Header.Tags); i++ {
			renumber(&a.Header.Tags[i])
		}
		for i := range a.Writes {
			renumber(&a.Writes[i].Lease)
		}
		for i := range a.Conds {
			renumber(&a.Conds[i].Pos)
		}
		for i, try := range a.Tries {
			renumber(&a.Tries[i].Pos, &a.Tries[i].AsOf)
			for j := range try.Current {
				renumber(&try.Current[j].Pos)
			}
		}
	}
	for i := range r.Claims {
		renumber(&r.Claims[i].Pos)
	}
	for _, v := range r.Views {
		renumber(&v.From, &v.Next, &v.Pos, &v.Seen)
		for i := range v.Entries {
			renumber(&v.Entries[i].Pos)
		}
	}
}
