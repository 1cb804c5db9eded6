package main

// The model: the log as the replicas gave it, and what was known of it at each time.

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sort"
	"strings"
	"time"
)

const forever = Time(math.MaxInt64)

// stairs tells how far the log was known to have come at each time.
type stairs []step

type step struct {
	at  Time
	pos uint64
}

func (s stairs) rising() (r stairs) {
	slices.SortFunc(s, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for _, x := range s {
		if len(r) == 0 || x.pos > r[len(r)-1].pos {
			r = append(r, x)
		}
	}
	return r
}

func (s stairs) before(t Time) uint64 {
	if i := sort.Search(len(s), func(i int) bool { return s[i].at >= t }); i > 0 {
		return s[i-1].pos
	}
	return 0
}

func (s stairs) reached(pos uint64) Time {
	if i := sort.Search(len(s), func(i int) bool { return s[i].pos >= pos }); i < len(s) {
		return s[i].at
	}
	return forever
}

type source struct {
	*Append
	index int
}

// model is the log, as the replicas gave it at the end. What they had trimmed comes from what they showed earlier.
type model struct {
	*Record
	log         []Entry // By position; Pos is 0 where nobody saw the entry.
	end         uint64
	holes       int
	history     map[string][]uint64
	keys        []string
	sources     map[Entry]source
	landed      map[*Append][]uint64
	acked, seen stairs
	ledger      *ledger
	succession  *heritage
}

func (v *View) ofReplica() bool { return v.Node >= 0 && v.Node <= spare }

func newModel(r *Record) *model {
	m := &model{Record: r, log: []Entry{{}}, history: map[string][]uint64{}, sources: map[Entry]source{}, landed: map[*Append][]uint64{}}
	for _, final := range []bool{true, false} {
		for _, v := range r.Views {
			for i := 0; i < len(v.Entries) && v.ofReplica() && (v.Via == "final") == final; i++ {
				e := v.Entries[i]
				m.log = append(m.log, make([]Entry, max(0, int(e.Pos)+1-len(m.log)))...)
				if m.log[e.Pos].Pos == 0 {
					m.log[e.Pos] = e
				}
			}
		}
	}
	m.end = uint64(len(m.log) - 1)
	for _, a := range r.Appends {
		for i, w := range a.Writes {
			if !w.Del || isUnder(w.Key, []string{"fill/", ".rights/"}) { // Only these deletes are unique.
				m.sources[w.Entry] = source{a, i}
			}
		}
		for _, t := range a.Tries {
			if t.Code == "OK" {
				m.acked = append(m.acked, step{t.End, t.Pos + uint64(max(1, len(a.Writes))) - 1})
			}
			m.seen = append(m.seen, step{t.End, max(t.Pos, t.AsOf)})
		}
	}
	for _, v := range r.Views {
		m.seen = append(m.seen, step{v.End, v.Pos})
	}
	m.acked, m.seen = m.acked.rising(), m.seen.rising()
	for _, e := range m.log[1:] {
		if e.Pos == 0 {
			m.holes++
		} else if e.Key != "" {
			m.history[e.Key] = append(m.history[e.Key], e.Pos)
		}
		if s, ok := m.sources[e.at(0)]; ok && s.index == 0 {
			m.landed[s.Append] = append(m.landed[s.Append], e.Pos)
		}
	}
	m.keys = slices.Sorted(maps.Keys(m.history))
	m.ledger, m.succession = newLedger(m), newHeritage(r.Succession)
	return m
}

func (m *model) entry(pos uint64) Entry {
	if pos > m.end {
		return Entry{}
	}
	return m.log[pos]
}

// isModelled says whether the rules of the data model account for an entry.
func (m *model) isModelled(e Entry) bool {
	return len(m.Requests) > 0 && (strings.HasPrefix(e.Key, modelled) || isSecret(e))
}

// latest is the position of a key's entry as of a position, or 0 if the key is absent.
func (m *model) latest(key string, asOf uint64) uint64 {
	h := m.history[key]
	if i, _ := slices.BinarySearch(h, asOf+1); i > 0 && !m.log[h[i-1]].Del {
		return h[i-1]
	}
	return 0
}

// endOf is the position of the next entry with the same key, which ends a lease.
func (m *model) endOf(pos uint64) uint64 {
	h := m.history[m.entry(pos).Key]
	if i, _ := slices.BinarySearch(h, pos+1); i < len(h) {
		return h[i]
	}
	return math.MaxInt64
}

func (m *model) holds(a *Append, pos uint64) bool {
	for i, w := range a.Writes {
		if p := pos + uint64(i); m.entry(p) != w.at(p) {
			return false
		}
	}
	return true
}

func (m *model) listing(prefix string, asOf uint64) (entries []Entry) {
	for i, _ := slices.BinarySearch(m.keys, prefix); i < len(m.keys) && strings.HasPrefix(m.keys[i], prefix); i++ {
		if p := m.latest(m.keys[i], asOf); p > 0 {
			entries = append(entries, m.log[p])
		}
	}
	return entries
}

// isTrue says whether a view shows exactly what the log has at the position that it claims.
func (m *model) isTrue(v *View) bool {
	if v.Pos > m.end || v.Kind == "range" && v.Next > v.Pos+1 && v.Next != v.From {
		return false
	}
	var want []Entry
	switch v.Kind {
	case "range":
		for p := v.From; p < v.Next; p++ {
			if e := m.entry(p); strings.HasPrefix(e.Key, v.Prefix) {
				want = append(want, e)
			}
		}
	case "list":
		want = m.listing(v.Prefix, v.Pos)
	default:
		if p := m.latest(v.Prefix, v.Pos); p > 0 {
			want = m.log[p : p+1]
		}
	}
	if v.Kind == "list" && v.Prefix == "" && v.Via != "subscription" { // Rights and quotas are listed only by their prefix (data-model.md).
		want = slices.DeleteFunc(want, func(e Entry) bool {
			return strings.HasPrefix(e.Key, ".rights/") || strings.HasPrefix(e.Key, ".quotas/")
		})
	}
	if v.Kind == "list" && len(m.Requests) > 0 {
		return slices.Equal(want, slices.DeleteFunc(slices.Clone(v.Entries), isSecret))
	}
	return slices.Equal(want, v.Entries)
}

// splits returns the batch of which a position has some entries under the prefixes and lacks others, or nil.
func (m *model) splits(pos uint64, prefixes ...string) *Append {
	under := func(w Write) bool { return isUnder(w.Key, prefixes) }
	for p := pos; p > 0 && p <= m.end; p-- {
		if s, ok := m.sources[m.log[p].at(0)]; ok {
			if shown := s.index + int(pos-p) + 1; shown < len(s.Writes) && slices.ContainsFunc(s.Writes[:shown], under) && slices.ContainsFunc(s.Writes[shown:], under) {
				return s.Append
			}
			break
		}
	}
	return nil
}

func isUnder(key string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// splitsLeaseEnd says whether a position and the next both delete keys of one lease.
func (m *model) splitsLeaseEnd(pos uint64) bool {
	lease := func(e Entry) uint64 {
		at := m.latest(e.Key, e.Pos-1)
		if s, ok := m.sources[m.entry(at).at(0)]; !ok || !e.Del {
			return 0
		} else if s.TTL == 0 && s.Lock.TTL == 0 {
			return max(s.Writes[s.index].Lease, s.Lock.Lease)
		}
		return at
	}
	token := lease(m.entry(pos))
	return token != 0 && token == lease(m.entry(pos+1))
}

// mayHaveExceededQuota says whether an append got that outcome, or got none while it was open under a tight quota.
func (m *model) mayHaveExceededQuota(a *Append) bool {
	if i := slices.IndexFunc(a.Tries, Try.isOutcome); i >= 0 {
		return a.Tries[i].Code == "QUOTA_EXCEEDED"
	}
	quotas := slices.DeleteFunc(slices.Clone(m.Faults), func(f Fault) bool { return f.Name != "quota" })
	return len(quotas) == 2 && slices.ContainsFunc(a.Tries, func(t Try) bool {
		return t.mayHaveWritten() && t.End > quotas[0].At && t.Start < quotas[1].At+5*time.Second
	})
}

// storedSize is about what an entry of root's takes in a file of the log.
func (e Entry) storedSize() int { return 18 + len(e.Key) + e.Size + 4 + 10 + len("root") }

// mustKeep says whether a position was well within the retention at some time.
func (m *model) mustKeep(pos uint64, at Time) bool {
	bytes := 0
	for p := pos; p <= min(m.end, m.seen.before(at+time.Second)); p++ {
		bytes += m.log[p].storedSize()
	}
	return bytes < m.Retained*97/100
}

// tally counts one rule's checks, and keeps its first few breaches.
type tally struct {
	checks, breaches int
	examples         []string
	room             int // For so many more examples.
}

func (t *tally) require(ok bool, format string, args ...any) {
	if t.checks++; !ok {
		if t.breaches++; t.room > 0 {
			t.room--
			t.examples = append(t.examples, fmt.Sprintf(format, args...))
		}
	}
}

func (a *Append) String() string {
	return fmt.Sprintf("append %d (site %d, %.1f s)", a.N, a.Site, a.Start.Seconds())
}

func (v *View) String() string {
	return fmt.Sprintf("a %s %s of %q at node %d (%.1f s, as of %d)", v.Via, v.Kind, v.Prefix, v.Node, v.End.Seconds(), v.Pos)
}

func (m *model) tries(code string, f func(*Append, Try)) {
	for _, a := range m.Appends {
		for _, t := range a.Tries {
			if t.Code == code {
				f(a, t)
			}
		}
	}
}

func (m *model) landings(f func(*Append, uint64)) {
	for _, a := range m.Appends {
		for _, p := range m.landed[a] {
			f(a, p)
		}
	}
}

func (m *model) views(via string, f func(*View)) {
	for _, v := range m.Views {
		if v.Via == via {
			f(v)
		}
	}
}

// soundFor is the longest stretch of a span in which a site's replica was in a sound majority.
func (m *model) soundFor(site int, from, to Time, set func(Sound) uint) (longest Time) {
	since := forever
	first := max(0, sort.Search(len(m.Sound), func(i int) bool { return m.Sound[i].At > from })-1)
	for _, s := range m.Sound[first:] {
		if s.At >= to {
			break
		}
		if set(s)>>site&1 == 1 {
			since = min(since, max(s.At, from))
		} else {
			longest, since = max(longest, s.At-since), forever
		}
	}
	return max(longest, to-since)
}

func linked(s Sound) uint { return s.Linked }

func lastFour(s Sound) uint {
	if bits.OnesCount(s.Linked) == 4 {
		return s.Linked
	}
	return 0
}

// progress makes the rule that no append waits for longer than a client's patience while its replica is in a set.
func progress(set func(Sound) uint) func(*model, *tally) {
	return func(m *model, t *tally) {
		for _, a := range m.Appends {
			if !a.Stays {
				continue
			}
			if wait := m.soundFor(a.Site, a.Start, a.End, set); wait > patience {
				answers := map[string]int{}
				for _, try := range a.Tries {
					answers[try.Code]++
				}
				t.require(false, "%v waited %.0f s through a sound majority, and got %v", a, wait.Seconds(), answers)
			} else if wait > 0 {
				t.checks++
			}
		}
	}
}
