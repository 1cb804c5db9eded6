package main

// The ledger is the log with its metadata. It carries out transactions as docs/data-model.md and txn.proto define them.

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sort"
	"strings"
)

type ledger struct {
	log     []Shown // By position.
	whole   bool
	history map[string][]uint64
	keys    []string            // Those under modelled.
	values  map[string][]uint64 // Where each value under modelled was put.
	seen    stairs              // By any client, in any answer.
}

func newLedger(m *model) *ledger {
	l := &ledger{log: []Shown{{Fact: Fact{Rev: 1}}}, history: map[string][]uint64{}, values: map[string][]uint64{}, seen: slices.Clone(m.seen)}
	for _, final := range []bool{true, false} {
		for _, s := range m.Stretches {
			l.seen = append(l.seen, step{s.End, s.Pos})
			for i := 0; i < len(s.Entries) && s.Keys.Kind == 0 && s.Node <= spare && s.Final == final; i++ {
				e := s.Entries[i]
				if l.log = append(l.log, make([]Shown, max(0, int(e.Pos)+1-len(l.log)))...); l.log[e.Pos].Pos == 0 {
					l.log[e.Pos] = e
				}
			}
		}
	}
	for _, q := range m.Requests {
		for _, a := range q.Answers {
			l.seen = append(l.seen, step{a.End, a.Pos})
		}
	}
	l.whole = l.end() >= m.end
	for _, e := range l.log[1:] {
		if l.whole = l.whole && e.Pos != 0; e.Key != "" {
			l.history[e.Key] = append(l.history[e.Key], e.Pos)
		}
		if strings.HasPrefix(e.Key, modelled) && !e.Del {
			l.values[e.Value] = append(l.values[e.Value], e.Pos)
		}
	}
	if l.whole {
		l.seen = append(l.seen, l.seenByEtcd(m.Record)...)
	}
	l.seen = l.seen.rising()
	l.keys = slices.DeleteFunc(slices.Sorted(maps.Keys(l.history)), func(key string) bool { return !strings.HasPrefix(key, modelled) })
	return l
}

func (l *ledger) end() uint64 { return uint64(len(l.log) - 1) }

func (l *ledger) entry(pos uint64) Shown {
	if pos > l.end() {
		return Shown{}
	}
	return l.log[pos]
}

// latest is a key's entry as of a position. Its Pos is 0 if the key is absent.
func (l *ledger) latest(key string, asOf uint64) Fact {
	h := l.history[key]
	if i, _ := slices.BinarySearch(h, asOf+1); i > 0 && !l.log[h[i-1]].Del {
		return l.log[h[i-1]].Fact
	}
	return Fact{}
}

func (l *ledger) within(keys Span, asOf uint64) (found []Fact) {
	for i, _ := slices.BinarySearch(l.keys, keys.Start); i < len(l.keys) && keys.covers(l.keys[i]); i++ {
		if f := l.latest(l.keys[i], asOf); f.Pos != 0 {
			found = append(found, f)
		}
	}
	return found
}

func (l *ledger) tiedTo(lease, asOf uint64) (keys []string) {
	for _, f := range append(l.within(Span{Kind: oneKey, Start: fmt.Sprint(modelled, "l/", lease)}, asOf), l.within(Span{Kind: byPrefix, Start: contested}, asOf)...) {
		if f.LeaseID == lease {
			keys = append(keys, f.Key)
		}
	}
	return keys
}

// lastOf is the last position that has a revision.
func (l *ledger) lastOf(revision uint64) uint64 {
	return uint64(sort.Search(len(l.log), func(i int) bool { return l.log[i].Rev > revision }) - 1)
}

// requests gives the entries of each request in turn.
func (l *ledger) requests(each func([]Shown)) {
	for first, p := 1, 1; p < len(l.log); p++ {
		if !l.log[p].Continued {
			each(l.log[first : p+1])
			first = p + 1
		}
	}
}

func (f Fact) number(operand int) uint64 {
	return [...]uint64{ofVersion: f.Version, ofCreation: f.Create, ofRevision: f.Rev, ofPosition: f.Pos, ofLease: f.LeaseID}[operand]
}

func (l *ledger) holds(c Compare, asOf uint64) bool {
	found := l.within(c.Keys, asOf)
	if len(found) == 0 && c.Operand == ofValue {
		return false
	} else if len(found) == 0 {
		found = []Fact{{}}
	}
	return !slices.ContainsFunc(found, func(f Fact) bool {
		order := cmp.Compare(f.number(c.Operand), c.Number)
		if c.Operand == ofValue {
			order = cmp.Compare(f.Value, c.Value)
		}
		return ![]bool{order == 0, order != 0, order < 0, order > 0}[c.Relation]
	})
}

// replay carries out one transaction on the log as of `base`. Each entry that it makes must be the log's next.
type replay struct {
	*ledger
	base, at uint64
	wrong    string
	absent   bool // A put was to keep something of a key that does not exist.
	ttls     map[uint64]Time
}

func (l *ledger) replay(t *Txn, base uint64) (*replay, *Result) {
	r := &replay{ledger: l, base: base, at: base, ttls: map[uint64]Time{}}
	result := r.run(t)
	if r.at > base && (l.entry(base).Continued || l.entry(r.at).Continued) {
		r.wrong = cmp.Or(r.wrong, "its entries are not a whole request")
	}
	return r, result
}

func (r *replay) makes(key, value string, lease uint64, del bool) {
	e := r.entry(r.at + 1)
	if e.Key != key || e.Value != value || e.Del != del || !del && e.LeaseID != lease || e.LeaseEnd != 0 || r.at > r.base && !r.entry(r.at).Continued {
		r.wrong = cmp.Or(r.wrong, fmt.Sprintf("the log has %+v in place of %s=%q, lease %d, deleted %v", e, key, value, lease, del))
	}
	r.at++
}

func (r *replay) run(t *Txn) *Result {
	result, ops := &Result{Succeeded: true}, t.Then
	if slices.ContainsFunc(t.If, func(c Compare) bool { return !r.holds(c, r.base) }) {
		result.Succeeded, ops = false, t.Else
	}
	for _, op := range ops {
		got := OpResult{Pos: r.at}
		if op.AtRevision > 0 {
			got.Pos = min(r.at, r.lastOf(op.AtRevision))
		}
		found := r.within(op.Keys, got.Pos)
		kept := found[:min(len(found), int(cmp.Or(op.Limit, 1<<30)))]
		switch op.Kind {
		case "txn":
			got.Txn = r.run(op.Txn)
		case "read":
			if op.Count || op.CountOnly {
				got.Count = uint64(len(found))
			}
			if !op.CountOnly && len(kept) < len(found) {
				got.Next = found[len(kept)].Key
			}
			for i := 0; i < len(kept) && op.KeysOnly; i++ {
				kept[i].Value, kept[i].Author, kept[i].Time = "", "", 0
			}
		case "put":
			old := r.latest(op.Keys.Start, r.at)
			if r.absent = r.absent || old.Pos == 0 && (op.KeepValue || op.KeepLease); op.KeepValue {
				op.Value = old.Value
			} else if op.KeepLease {
				op.LeaseID = old.LeaseID
			}
			if r.makes(op.Keys.Start, op.Value, op.LeaseID, false); op.TTL > 0 {
				r.ttls[r.at] = op.TTL
			}
		case "delete":
			got.Count, got.More = uint64(len(kept)), len(kept) < len(found)
			for _, f := range kept {
				r.makes(f.Key, "", 0, true)
			}
		}
		if len(kept) > 0 && (op.Previous || op.Kind == "read" && !op.CountOnly) {
			got.Entries = kept
		}
		result.Ops = append(result.Ops, got)
	}
	return result
}

// differs names the first way in which a result is not the right one. What is marked as expired may be left out.
func (l *ledger) differs(t *Txn, got, want *Result) string {
	if got == nil || got.Succeeded != want.Succeeded || len(got.Ops) != len(want.Ops) {
		return fmt.Sprintf("it got %+v in place of %+v", got, want)
	}
	for i, op := range map[bool][]Op{true: t.Then, false: t.Else}[want.Succeeded] {
		g, w := got.Ops[i], want.Ops[i]
		if op.Kind == "txn" {
			if why := l.differs(op.Txn, g.Txn, w.Txn); why != "" {
				return why
			}
			continue
		}
		if op.AtRevision > 0 && g.Pos <= l.end() && slices.Equal(l.within(op.Keys, g.Pos), l.within(op.Keys, w.Pos)) { // The keys are the same at both.
			w.Pos = g.Pos
		}
		if g.Expired {
			if w.Expired, w.Entries, w.Next = true, nil, ""; op.Kind == "read" {
				w.Count = 0
			}
		}
		if !reflect.DeepEqual(g, w) {
			return fmt.Sprintf("%+v got %+v in place of %+v", op, g, w)
		}
	}
	return ""
}

// places are the positions after which a transaction's entries stand in the log. A later put that keeps the value is not one.
func (l *ledger) places(t *Txn) (bases []uint64) {
	for _, ops := range [][]Op{t.Then, t.Else} {
		if len(ops) > 1 && ops[1].Kind == "put" {
			for _, p := range l.values[ops[1].Value] {
				if !l.log[p-1].Continued {
					bases = append(bases, p-1)
				}
			}
		}
	}
	return bases
}
