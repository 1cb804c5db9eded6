package main

// The rules of the world bulk, each with a forgery that it must object to.

import (
	"fmt"
	"slices"

	"quorumline/audit/pb"
)

// bulkModel is the log that the replicas showed.
type bulkModel struct {
	*Bulk
	log      []uint32   // The append at each position, or 0.
	landed   []uint32   // The position of each append, or 0.
	versions [][]uint32 // The positions of each key's entries.
	acked    stairs
}

// sightings passes on every entry that anybody was shown, the replicas' logs first.
func (b *Bulk) sightings(each func(where string, s Sighting)) {
	all := func(where string, seen []Sighting) {
		for _, s := range seen {
			each(where, s)
		}
	}
	for i, c := range b.Copies {
		all("the log of "+name(i), c.Log)
	}
	for _, feed := range b.Feeds {
		all("a subscription", feed)
	}
	for i, c := range b.Copies {
		all("the keys of "+name(i), c.Keys)
	}
	for _, g := range b.Gets {
		if g.Entry != (Sighting{}) {
			each("a get", g.Entry)
		}
	}
}

func newBulkModel(b *Bulk) *bulkModel {
	m := &bulkModel{Bulk: b, landed: make([]uint32, len(b.Appends)), versions: make([][]uint32, bulkKeys)}
	var end uint64
	for _, c := range b.Copies {
		end = max(end, c.LogAt, c.KeysAt)
	}
	m.log = make([]uint32, min(end, 2*uint64(len(b.Appends)))+1)
	b.sightings(func(_ string, s Sighting) {
		if int(s.Pos) < len(m.log) && m.log[s.Pos] == 0 {
			m.log[s.Pos] = s.N
		}
	})
	for pos, n := range m.log {
		if key := b.Appends[n].Key; n != 0 {
			m.landed[n], m.versions[key] = uint32(pos), append(m.versions[key], uint32(pos))
		}
	}
	for _, a := range b.Appends {
		if a.End != 0 {
			m.acked = append(m.acked, step{a.End, a.Pos})
		}
	}
	m.acked = m.acked.rising()
	return m
}

func (m *bulkModel) at(pos uint64) uint32 {
	if pos >= uint64(len(m.log)) {
		return 0
	}
	return m.log[pos]
}

// latest is the position of a key's latest entry as of a position, or 0.
func (m *bulkModel) latest(key uint32, at uint64) uint32 {
	if i, _ := slices.BinarySearch(m.versions[key], uint32(at+1)); i > 0 {
		return m.versions[key][i-1]
	}
	return 0
}

// answered passes on the gets that got an answer.
func (m *bulkModel) answered(each func(*BulkGet)) {
	for i := range m.Gets {
		if m.Gets[i].End != 0 {
			each(&m.Gets[i])
		}
	}
}

// holds is require for millions of checks: it builds a message only for a breach.
func (t *tally) holds(ok bool) bool {
	if ok {
		t.checks++
	}
	return ok
}

func (t *tally) breach(format string, args ...any) { t.require(false, format, args...) }

// lie changes the record in place, and returns what puts it right.
func lie[T any](field *T, value T) (undo func()) {
	truth := *field
	*field = value
	return func() { *field = truth }
}

func middle[T any](items []T) *T { return &items[len(items)/2] }

// lieAboutGet changes the last get that found an entry and is of the given kind.
func (m *bulkModel) lieAboutGet(stale bool, change func(*BulkGet)) (undo func()) {
	for i, g := range slices.Backward(m.Gets) {
		if g.Entry.N != 0 && g.Stale == stale {
			change(&g)
			return lie(&m.Gets[i], g)
		}
	}
	return func() {}
}

func trueGets(stale bool) func(*bulkModel, *tally) {
	return func(m *bulkModel, t *tally) {
		m.answered(func(g *BulkGet) {
			if g.Stale == stale {
				t.require(g.Pos < uint64(len(m.log)) && g.Entry.Pos == m.latest(g.Key, g.Pos), "%+v is not what the log has", g)
			}
		})
	}
}

func (t *tally) consecutive(what string, seen []Sighting, first uint32) {
	for _, s := range seen {
		if !t.holds(s.Pos == first) {
			t.breach("%s has %d where %d is due", what, s.Pos, first)
		}
		first = s.Pos + 1
	}
}

var bulkRules = []struct {
	promise, title string
	check          func(*bulkModel, *tally)
	forge          func(*bulkModel) (undo func())
}{
	{"B1", "an acknowledged append is at its position", func(m *bulkModel, t *tally) {
		for n, a := range m.Appends {
			if a.End != 0 && !t.holds(m.at(a.Pos) == uint32(n)) {
				t.breach("append %d was acknowledged at %d, where the log has append %d", n, a.Pos, m.at(a.Pos))
			}
		}
	}, func(m *bulkModel) func() { return lie(&m.Appends[*middle(m.log)].Pos, uint64(len(m.log)/2+1)) }},

	{"B1", "every replica's log reaches the last acknowledged append", func(m *bulkModel, t *tally) {
		for i, c := range m.Copies {
			t.require(len(c.Log) > 0 && uint64(c.Log[len(c.Log)-1].Pos) >= m.acked.before(forever), "the log of %s ends too soon", name(i))
		}
	}, func(m *bulkModel) func() { return lie(&m.Copies[0].Log, m.Copies[0].Log[:len(m.Copies[0].Log)/2]) }},

	{"B3", "everybody sees one entry at a position", func(m *bulkModel, t *tally) {
		m.sightings(func(where string, s Sighting) {
			if !t.holds(s.N == m.at(uint64(s.Pos))) {
				t.breach("%s has append %d at %d, and another view %d", where, s.N, s.Pos, m.at(uint64(s.Pos)))
			}
		})
	}, func(m *bulkModel) func() { return lie(&middle(m.Copies[3].Log).N, m.log[1]) }},

	{"B4", "linearizable gets include what was acknowledged", func(m *bulkModel, t *tally) {
		m.answered(func(g *BulkGet) {
			if !g.Stale {
				t.require(g.Pos >= m.acked.before(g.Start), "%+v began after %d was acknowledged", g, m.acked.before(g.Start))
			}
		})
	}, func(m *bulkModel) func() {
		return m.lieAboutGet(false, func(g *BulkGet) { g.Pos = m.acked.before(g.Start) - 1 })
	}},

	{"B4", "linearizable gets are true", trueGets(false),
		func(m *bulkModel) func() { return m.lieAboutGet(false, func(g *BulkGet) { g.Entry = Sighting{} }) }},

	{"B5", "stale gets are true at their position", trueGets(true),
		func(m *bulkModel) func() {
			return m.lieAboutGet(true, func(g *BulkGet) { g.Pos = uint64(g.Entry.Pos) - 1 })
		}},

	{"B6", "a session never goes backward", func(m *bulkModel, t *tally) {
		m.answered(func(g *BulkGet) { t.require(g.Pos >= g.Seen, "%+v is older than its session", g) })
	}, func(m *bulkModel) func() { return m.lieAboutGet(true, func(g *BulkGet) { g.Seen = g.Pos + 1 }) }},

	{"B7", "every append is acknowledged in the end", func(m *bulkModel, t *tally) {
		for n, a := range m.Appends[1:] {
			if !t.holds(a.End != 0) {
				t.breach("append %d, sent at %.1f s, never was", n+1, a.Start.Seconds())
			}
		}
	}, func(m *bulkModel) func() { return lie(&m.Appends[*middle(m.log)].End, 0) }},

	{"B7", "no append is refused for what it is", func(m *bulkModel, t *tally) {
		for code, times := range m.Refusals {
			t.require(slices.Contains([]string{"BUSY", "UNAVAILABLE", "OUTCOME_UNKNOWN", "ID_TOO_OLD"}, code), "%d got %s", times, code)
		}
	}, func(m *bulkModel) func() { return lie(&m.Refusals, map[string]int{"ID_REUSED": 1}) }},

	{"B9", "an ID is in the log at most once", func(m *bulkModel, t *tally) {
		for pos, n := range m.log {
			if n != 0 && !t.holds(m.landed[n] == uint32(pos)) {
				t.breach("append %d is at %d and at %d", n, pos, m.landed[n])
			}
		}
	}, func(m *bulkModel) func() { return lie(&middle(m.Copies[0].Log).N, m.log[1]) }},

	{"D2", "every entry is one that was sent, byte for byte", func(m *bulkModel, t *tally) {
		m.sightings(func(where string, s Sighting) {
			if !t.holds(s.N != 0) {
				t.breach("%s has another at %d", where, s.Pos)
			}
		})
	}, func(m *bulkModel) func() { // One flipped bit, which goes through the comparison that every entry goes through.
		s, values := middle(m.Copies[5].Log), newBulkValues(m.Seed)
		e := &pb.Entry{Position: uint64(s.Pos), Key: bulkKey(m.Appends[s.N].Key), Value: values.of(uint64(s.N))}
		e.Value[len(e.Value)-1] ^= 1
		return lie(s, values.identify(e, m.Appends))
	}},

	{"D2", "every position has an entry", func(m *bulkModel, t *tally) {
		for pos, n := range m.log[1:] {
			if !t.holds(n != 0) {
				t.breach("nobody was shown %d", pos+1)
			}
		}
	}, func(m *bulkModel) func() { return lie(&m.Copies[0].LogAt, uint64(len(m.log))) }},

	{"D2", "a replica's log has no gap", func(m *bulkModel, t *tally) {
		for i, c := range m.Copies {
			if len(c.Log) > 0 {
				t.consecutive("the log of "+name(i), c.Log, c.Log[0].Pos)
			}
		}
	}, func(m *bulkModel) func() { return lie(&m.Copies[1].Log, withoutMiddle(m.Copies[1].Log)) }},

	{"D3", "an append follows those acknowledged before it began", func(m *bulkModel, t *tally) {
		for n, pos := range m.landed {
			if before := m.acked.before(m.Appends[n].Start); pos != 0 && !t.holds(uint64(pos) > before) {
				t.breach("append %d is at %d, and began after %d was acknowledged", n, pos, before)
			}
		}
	}, func(m *bulkModel) func() { return lie(&m.Appends[m.log[1]].Start, m.Ended) }},

	{"D5", "a retry gets the first outcome", func(m *bulkModel, t *tally) {
		for _, s := range m.Repeats {
			t.require(uint64(s.Pos) == m.Appends[s.N].Pos, "append %d was acknowledged at %d and at %d", s.N, m.Appends[s.N].Pos, s.Pos)
		}
	}, func(m *bulkModel) func() { return lie(&m.Repeats, []Sighting{{2, m.log[1]}}) }},

	{"D17", "every replica lists exactly each key's latest entry, in order", func(m *bulkModel, t *tally) {
		for i, c := range m.Copies {
			listed := c.Keys
			for key := range uint32(bulkKeys) {
				var got uint32
				if len(listed) > 0 && m.Appends[listed[0].N].Key == key {
					got, listed = listed[0].Pos, listed[1:]
				}
				if want := m.latest(key, c.KeysAt); c.KeysAt > 0 && got+want > 0 && !t.holds(got == want) {
					t.breach("%s lists %s at %d, and not at %d", name(i), bulkKey(key), got, want)
				}
			}
			t.require(len(listed) == 0 && (c.KeysAt == 0 || c.KeysAt >= c.LogAt), "the listing of %s is out of order, or older than it was asked to be", name(i))
		}
	}, func(m *bulkModel) func() { return lie(&m.Copies[2].Keys, withoutMiddle(m.Copies[2].Keys)) }},

	{"D18", "a subscription has no gap or repeat", func(m *bulkModel, t *tally) {
		for _, feed := range m.Feeds {
			t.consecutive("a subscription", feed, 1)
		}
	}, func(m *bulkModel) func() { return lie(&m.Feeds[0], withoutMiddle(m.Feeds[0])) }},

	{"D20", "every replica keeps its retention", func(m *bulkModel, t *tally) {
		const perEntry = len("k/0000000") + 48 // The key, and the most that an entry counts beyond it and its value.
		for i, c := range m.Copies {
			kept := 0
			for _, s := range c.Log {
				kept += bulkSize(uint64(s.N)) + perEntry
			}
			t.require(kept >= m.Retained || len(c.Log) > 0 && c.Log[0].Pos == 1, "%s has only %d bytes", name(i), kept)
		}
	}, func(m *bulkModel) func() { return lie(&m.Copies[4].Log, m.Copies[4].Log[len(m.Copies[4].Log)*9/10:]) }},
}

func withoutMiddle(seen []Sighting) []Sighting {
	return slices.Concat(seen[:len(seen)/2], seen[len(seen)/2+1:])
}

// addBulk adds the rules' tallies to a world's verdict, and describes the load. Forgeries need a record that has no breach.
func (s *summary) addBulk(b *Bulk, label string, verdict map[string]*tally) (sizes string) {
	m, honest, objected := newBulkModel(b), true, 0
	for _, rule := range bulkRules {
		rule.check(m, verdict[rule.promise])
		honest = honest && verdict[rule.promise].breaches == 0
	}
	for _, rule := range bulkRules {
		if !honest {
			break
		}
		undo, doctored := rule.forge(m), tally{}
		rule.check(newBulkModel(b), &doctored)
		if undo(); doctored.breaches > 0 {
			objected++
		} else {
			s.Unsure = append(s.Unsure, fmt.Sprintf("%s: a forgery passed the rule %q", label, rule.title))
		}
	}
	s.Counts["appends"] += len(b.Appends) - 1
	for code, times := range b.Refusals {
		s.Counts[code] += times
	}
	var waits []Time
	perSecond := make([]int, int((b.Ended-b.Began).Seconds())+1)
	for _, a := range b.Appends {
		if a.End != 0 && a.End < b.Ended {
			perSecond[int((a.End-b.Began).Seconds())]++
			waits = append(waits, a.End-a.Start)
		}
	}
	rate := float64(len(waits)) / (b.Ended - b.Began).Seconds()
	if rate < 0.95*float64(b.Rate) {
		s.Unsure = append(s.Unsure, fmt.Sprintf("%s was a test of overload: only %.0f appends a second were acknowledged", label, rate))
	}
	if slices.Sort(waits); len(waits) > 0 {
		fmt.Printf("%s acknowledged %.0f appends a second, after %.0f ms at the median, %.0f at p99 and %.0f at most\n    in each second: %v\n", label, rate,
			1000*middle(waits).Seconds(), 1000*waits[len(waits)*99/100].Seconds(), 1000*waits[len(waits)-1].Seconds(), perSecond)
	}
	return fmt.Sprintf("%d appends, %d entries, %d of its %d own rules objected to a forgery", len(b.Appends)-1, len(m.log)-1, objected, len(bulkRules))
}
