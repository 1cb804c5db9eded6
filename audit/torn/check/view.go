package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
)

const never = math.MaxInt64

// A view is a record with the indexes that the rules share.
type view struct {
	*Record
	calls   []call
	byKey   map[string][]uint64
	keys    []string
	byValue map[string][]uint64

	acknowledged timeline // Positions of acknowledged appends.
	linearized   timeline // Those, and positions of linearizable reads.
	seen         timeline // Every position that any answer showed.
	sent         timeline // For each time, the lowest position of an append first sent after it.
}

// A call is an append and what became of it.
type call struct {
	*Append
	start    Time
	outcome  Attempt // The earliest, or empty.
	position uint64  // As acknowledged, or else as found in the log, or else 0.
}

type mark struct {
	at       Time
	position uint64
}

// A timeline rises in both time and position.
type timeline []mark

func rising(marks ...[]mark) timeline {
	t := inOrder(slices.Concat(marks...))
	for i := 1; i < len(t); i++ {
		t[i].position = max(t[i].position, t[i-1].position)
	}
	return t
}

func inOrder(marks []mark) timeline {
	slices.SortFunc(marks, func(a, b mark) int { return cmp.Compare(a.at, b.at) })
	return marks
}

func (t timeline) before(at Time) uint64 {
	if i := sort.Search(len(t), func(i int) bool { return t[i].at >= at }); i > 0 {
		return t[i-1].position
	}
	return 0
}

func (t timeline) after(at Time) uint64 {
	if i := sort.Search(len(t), func(i int) bool { return t[i].at > at }); i < len(t) {
		return t[i].position
	}
	return never
}

func (t timeline) reached(position uint64) Time {
	if i := sort.Search(len(t), func(i int) bool { return t[i].position >= position }); i < len(t) {
		return t[i].at
	}
	return never
}

func newView(r *Record) *view {
	v := &view{Record: r, byKey: map[string][]uint64{}, byValue: map[string][]uint64{}}
	for i, e := range r.Log {
		if e.Key != "" {
			v.byKey[e.Key] = append(v.byKey[e.Key], uint64(i+1))
		}
		if !e.Deleted {
			v.byValue[e.Value] = append(v.byValue[e.Value], uint64(i+1))
		}
	}
	v.keys = slices.Sorted(maps.Keys(v.byKey))

	var acks, fresh, stale, sent []mark
	for i := range r.Appends {
		c := v.resolve(&r.Appends[i])
		v.calls = append(v.calls, c)
		if c.position != 0 {
			sent = append(sent, mark{c.start, c.position})
		}
		if c.acknowledged() {
			acks = append(acks, mark{c.outcome.End, c.position + uint64(len(c.Writes)) - 1})
		}
	}
	for _, read := range r.Reads {
		if read.Stale {
			stale = append(stale, mark{read.End, read.Position})
		} else {
			fresh = append(fresh, mark{read.End, read.Position})
		}
	}
	for _, feed := range r.Feeds {
		for _, part := range feed.Parts {
			stale = append(stale, mark{part.At, part.Position})
		}
	}
	v.acknowledged, v.linearized, v.seen = rising(acks), rising(acks, fresh), rising(acks, fresh, stale)
	v.sent = inOrder(sent)
	for i := len(sent) - 2; i >= 0; i-- {
		v.sent[i].position = min(v.sent[i].position, v.sent[i+1].position)
	}
	return v
}

func (v *view) resolve(a *Append) call {
	c := call{Append: a, start: never}
	for _, attempt := range a.Attempts {
		c.start = min(c.start, attempt.Start)
		if attempt.IsOutcome() && (c.outcome.Code == "" || attempt.End < c.outcome.End) {
			c.outcome = attempt
		}
	}
	if c.acknowledged() {
		c.position = c.outcome.Position
		return c
	}
	for i, write := range a.Writes {
		if found := v.byValue[write.Value]; len(found) > 0 && found[0] > uint64(i) {
			c.position = found[0] - uint64(i)
			break
		}
	}
	return c
}

func (c call) acknowledged() bool { return c.outcome.Code == OK && len(c.Writes) > 0 }

// during bounds the log's length at the moment when a call took effect.
func (v *view) during(c call) (low, high uint64) {
	return v.seen.before(c.start), v.sent.after(c.outcome.End) - 1
}

func (v *view) at(position uint64) Entry {
	if position == 0 || position > uint64(len(v.Log)) {
		return Entry{}
	}
	return v.Log[position-1]
}

// latest is a key's entry as of a position, or empty if the key was absent.
func (v *view) latest(key string, asOf uint64) Entry {
	i, _ := slices.BinarySearch(v.byKey[key], asOf+1)
	if i == 0 || v.at(v.byKey[key][i-1]).Deleted {
		return Entry{}
	}
	return v.at(v.byKey[key][i-1])
}

// replaced is the position of the next entry with the same key as this one.
func (v *view) replaced(position uint64) uint64 {
	history := v.byKey[v.at(position).Key]
	if i, _ := slices.BinarySearch(history, position+1); i < len(history) {
		return history[i]
	}
	return never
}

func (v *view) listing(prefix string, asOf uint64) (entries []Entry) {
	i, _ := slices.BinarySearch(v.keys, prefix)
	for ; i < len(v.keys) && strings.HasPrefix(v.keys[i], prefix); i++ {
		if e := v.latest(v.keys[i], asOf); e.Position != 0 {
			entries = append(entries, e)
		}
	}
	return entries
}

func (v *view) between(prefix string, first, last uint64) (entries []Entry) {
	for p := first; p <= min(last, uint64(len(v.Log))); p++ {
		if e := v.at(p); strings.HasPrefix(e.Key, prefix) {
			entries = append(entries, e)
		}
	}
	return entries
}

// holds says whether the log has all of a call's writes, in a row from its position.
func (v *view) holds(c call) bool {
	for i, write := range c.Writes {
		write.Position = c.position + uint64(i)
		if v.at(write.Position) != write {
			return false
		}
	}
	return true
}
