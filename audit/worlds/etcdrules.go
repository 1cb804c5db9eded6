package main

// The rules of etcd's API. They hold its answers against the log that the native API gives.

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// etcdRefusals are the errors by which docs/etcd.md, or etcd itself, says that nothing was written.
var etcdRefusals = []string{"too many requests", "unhealthy cluster", "mvcc: database space exceeded", etcdNoLease}

// etcdCalls gives the calls of some kinds, which have spaces between them.
func (r *Record) etcdCalls(kinds string, each func(EtcdCall)) {
	wanted := strings.Fields(kinds)
	for _, c := range r.EtcdCalls {
		if slices.Contains(wanted, c.Kind) {
			each(c)
		}
	}
}

func (f Fact) kv() KV {
	if f.Del {
		return KV{Key: f.Key, Mod: f.Rev}
	}
	return KV{f.Key, f.Value, f.Create, f.Rev, f.Version, f.LeaseID}
}

func (l *ledger) kvsAt(keys Span, revision uint64) (all []KV) {
	for _, f := range l.within(keys, l.lastOf(revision)) {
		all = append(all, f.kv())
	}
	return all
}

// changes are the entries of one revision.
func (l *ledger) changes(revision uint64) []Shown {
	first := l.lastOf(max(revision, 2)-1) + 1
	return slices.DeleteFunc(slices.Clone(l.log[first:l.lastOf(max(revision, 1))+1]), func(e Shown) bool { return e.Key == "" })
}

// seenByEtcd has the positions that etcd's clients knew of, so that native reads are held against them too.
func (l *ledger) seenByEtcd(r *Record) (seen stairs) {
	note := func(at Time, revision uint64) {
		if revision > 1 {
			seen = append(seen, step{at, l.lastOf(revision-1) + 1})
		}
	}
	r.etcdCalls("put delete txn range", func(c EtcdCall) { note(c.End, c.Rev) })
	for _, e := range r.EtcdEvents {
		if e.Compacted == 0 {
			note(e.End, e.To)
		}
	}
	return seen
}

// wouldMake gives the entries, as keys and values, that a write makes if it runs just after a revision.
func (l *ledger) wouldMake(c EtcdCall, after uint64) (made []KV) {
	old := l.latest(c.Keys.Start, l.lastOf(after))
	if c.Kind == "delete" && old.Pos == 0 || c.Kind == "txn" && old.Rev != c.Revision {
		return nil
	}
	made = []KV{{Key: c.Keys.Start, Value: c.Value, Lease: c.Lease}}
	if c.Kind == "txn" && l.latest(c.Other, l.lastOf(after)).Pos != 0 {
		made = append(made, KV{Key: c.Other})
	}
	return made
}

// isWorkOf says whether a revision is exactly what a write makes there.
func (l *ledger) isWorkOf(c EtcdCall, revision uint64) bool {
	entries := l.changes(revision)
	return len(entries) > 0 && slices.EqualFunc(entries, l.wouldMake(c, revision-1), func(e Shown, kv KV) bool {
		return e.Key == kv.Key && e.Value == kv.Value && e.Del == (kv.Value == "") && e.kv().Lease == kv.Lease && e.LeaseEnd == 0
	})
}

func (c EtcdCall) wrote() bool {
	return c.Code == "OK" && (c.Kind == "put" || c.Succeeded || c.Kind == "delete" && c.Count > 0)
}

func (c EtcdCall) inDoubt() bool { return c.Code != "OK" && !slices.Contains(etcdRefusals, c.Code) }

// madeByEtcd has the positions that etcd's writes account for. A delete without an answer accounts for one at most.
func (m *model) madeByEtcd() map[uint64]bool {
	l, made := m.ledger, map[uint64]bool{}
	var open []EtcdCall
	m.etcdCalls("put txn delete", func(c EtcdCall) {
		if at := l.values[c.Value]; c.inDoubt() && c.Kind == "delete" {
			open = append(open, c)
		} else if c.inDoubt() && len(at) > 0 {
			c.Rev = l.log[at[0]].Rev
		} else if !c.wrote() {
			return
		}
		for _, e := range l.changes(c.Rev) {
			if l.isWorkOf(c, c.Rev) {
				made[e.Pos] = true
			}
		}
	})
	slices.SortFunc(open, func(a, b EtcdCall) int { return cmp.Compare(a.Start, b.Start) })
	for _, c := range open {
		for _, p := range l.history[c.Keys.Start] {
			if !made[p] && c.Start < l.seen.reached(p) && l.isWorkOf(c, l.log[p].Rev) {
				made[p] = true
				break
			}
		}
	}
	return made
}

func (f forger) etcdCall(fits func(EtcdCall) bool, change func(*EtcdCall)) bool {
	return alter(&f.EtcdCalls, func(c EtcdCall) bool { return c.Code == "OK" && c.Rev > 100 && fits(c) }, change)
}

var etcdRules = []modelRule{
	{"A47", "an etcd write makes exactly the revision that it names, and reads what was there", func(m *model, l *ledger, t *tally) {
		writer := map[uint64]bool{}
		m.etcdCalls("put txn delete", func(c EtcdCall) {
			if c.Code != "OK" {
				return
			}
			var want []KV
			if c.wrote() {
				t.require(l.isWorkOf(c, c.Rev) && !writer[c.Rev], "%+v, and that revision has %+v", c, l.changes(c.Rev))
				want, writer[c.Rev] = l.kvsAt(c.Keys, c.Rev-1), true
			} else {
				t.require(len(l.wouldMake(c, c.Rev)) == 0, "%+v wrote nothing, in place of %+v", c, l.wouldMake(c, c.Rev))
			}
			if c.Kind == "txn" {
				want = l.kvsAt(allShared, c.Rev)
			}
			t.require(slices.Equal(c.KVs, want), "%+v, in place of %+v", c, want)
		})
	}, func(f forger) bool { return f.etcdCall(EtcdCall.wrote, func(c *EtcdCall) { c.Rev++ }) }},
	{"A47", "an etcd range is true at its revision", func(m *model, l *ledger, t *tally) {
		m.etcdCalls("range", func(c EtcdCall) {
			if c.Code == "OK" {
				want := l.kvsAt(c.Keys, cmp.Or(c.Revision, c.Rev))
				t.require(c.Revision <= c.Rev && c.Rev <= l.log[l.end()].Rev && c.Count == uint64(len(want)) &&
					slices.Equal(c.KVs, want[:min(c.Count, cmp.Or(c.Limit, c.Count))]), "%+v, in place of %+v", c, want)
			}
		})
	}, func(f forger) bool {
		return f.etcdCall(func(c EtcdCall) bool { return c.Kind == "range" && len(c.KVs) > 0 }, func(c *EtcdCall) { c.KVs = c.KVs[1:] })
	}},
	{"A47", "an etcd call follows all that was seen before it through either API", func(m *model, l *ledger, t *tally) {
		m.etcdCalls("put txn delete range", func(c EtcdCall) {
			seen := l.entry(l.seen.before(c.Start)).Rev
			if c.Code == "OK" && !c.Serializable {
				t.require(c.Rev > seen || c.Rev == seen && !c.wrote(), "%+v began after revision %d was seen", c, seen)
			} else if strings.Contains(c.Code, "future revision") && !c.Serializable {
				t.require(c.Revision > seen, "%+v began after revision %d was seen", c, seen)
			}
		})
	}, func(f forger) bool { return f.etcdCall(EtcdCall.wrote, func(c *EtcdCall) { c.Start = c.End + 1 }) }},
	{"A48", "an etcd write is applied once at most, and never if it was refused", func(m *model, l *ledger, t *tally) {
		m.etcdCalls("put txn", func(c EtcdCall) {
			at := l.values[c.Value]
			t.require(len(at) == 0 && !c.wrote() || len(at) == 1 && (c.wrote() || c.inDoubt()), "%+v is in the log at %v", c, at)
		})
		made := m.madeByEtcd()
		for _, e := range l.log {
			if strings.HasPrefix(e.Key, etcdKeys) && e.Del && e.LeaseEnd == 0 {
				t.require(made[e.Pos], "no call is left to have made %+v", e)
			}
		}
	}, func(f forger) bool { return f.etcdCall(EtcdCall.wrote, func(c *EtcdCall) { c.Code = etcdRefusals[0] }) }},
	{"A49", "an etcd watch has every event once, in whole revisions, up to each notice of progress", func(m *model, l *ledger, t *tally) {
		asked, _ := m.compactions()
		for _, e := range m.EtcdEvents {
			if e.Compacted > 0 {
				continue
			}
			var want [][2]KV
			for p := l.lastOf(max(e.From, 2)-1) + 1; p <= l.lastOf(e.To); p++ {
				// As in etcd, a creation has no previous value, and any other event has that of the revision before.
				// Only a native transaction can also delete what it has created, and that has none either.
				if f := l.log[p].Fact; e.Keys.covers(f.Key) && cmp.Or(f.Create, l.latest(f.Key, p-1).Create) == f.Rev {
					want = append(want, [2]KV{f.kv()})
				} else if e.Keys.covers(f.Key) {
					want = append(want, [2]KV{f.kv(), l.latest(f.Key, l.lastOf(f.Rev-1)).kv()})
				}
			}
			n := 0 // etcd too leaves out a previous value that has been compacted.
			for n < min(len(want), len(e.Events)) && (e.Events[n] == want[n] || e.Events[n] == [2]KV{want[n][0]} && want[n][0].Mod <= asked.before(e.End)) {
				n++
			}
			t.require(n == len(want) && n == len(e.Events) && e.To <= l.log[l.end()].Rev, "a watch of %v at node %d (%.1f s), from revision %d to %d, has %+v in place of %+v",
				e.Keys, e.Node, e.End.Seconds(), e.From, e.To, e.Events[n:min(n+1, len(e.Events))], want[n:min(n+1, len(want))])
		}
	}, func(f forger) bool {
		return alter(&f.EtcdEvents, func(e EtcdEvents) bool { return len(e.Events) > 1 }, func(e *EtcdEvents) { e.Events = e.Events[1:] })
	}},
	{"A50", "every replica has etcd's history until it is compacted, and no node serves it after that", func(m *model, l *ledger, t *tally) {
		asked, done := m.compactions()
		first := l.log[l.end()].Rev
		for p := range m.madeByEtcd() {
			first = min(first, l.log[p].Rev)
		}
		m.etcdCalls("range", func(c EtcdCall) {
			if c.Code == etcdCompacted && (c.Node <= spare || c.Revision == 0) {
				t.require(0 < c.Revision && c.Revision < max(first, asked.before(c.End)), "%+v, where the compaction point is at most %d", c, asked.before(c.End))
			} else if c.Code == "OK" && c.Revision > 0 && !c.Serializable {
				t.require(c.Revision >= done.before(c.Start), "%+v began after a compaction at %d", c, done.before(c.Start))
			}
		})
		for _, e := range m.EtcdEvents {
			if e.Compacted > 0 {
				t.require(e.From < e.Compacted && (e.Node > spare || e.From <= first || e.Compacted <= asked.before(e.End)), "%+v, where the compaction point is at most %d", e, asked.before(e.End))
			}
		}
	}, func(f forger) bool {
		return f.etcdCall(func(c EtcdCall) bool { return c.Kind == "range" && c.Node <= spare }, func(c *EtcdCall) { c.Code, c.Revision = etcdCompacted, 1<<40 })
	}},
	{"A51", "an etcd lease lasts as long as it was told, and then ends for good with all its keys", func(m *model, l *ledger, t *tally) {
		until, revoked := m.leaseTerms() // By which A34 judges when their keys go.
		ends := l.leaseEnds()
		m.etcdCalls("grant put keep-alive revoke", func(c EtcdCall) {
			end := ends[c.Lease]
			switch {
			case c.Code == etcdNoLease && c.Kind == "revoke": // Each lease has only one.
				t.require(c.End >= until[c.Lease], "%+v, and the lease had until %v", c, until[c.Lease])
			case c.Code == etcdNoLease || c.Code == "OK" && c.Kind == "keep-alive" && c.TTL <= 0:
				t.require(c.End >= min(until[c.Lease], cmp.Or(revoked[c.Lease], forever)), "%+v, and the lease had until %v", c, until[c.Lease])
			case c.Code == "OK" && c.Kind == "keep-alive":
				t.require(end == 0 || c.Start < l.seen.reached(end), "%+v renewed a lease that had ended at %d", c, end)
			case c.Code == "OK" && (c.Kind == "revoke" || c.Kind == "grant" && end > 0):
				revision := map[string]uint64{"revoke": c.Rev, "grant": l.log[end].Rev}[c.Kind]
				t.require(!slices.ContainsFunc(l.kvsAt(Span{Kind: byPrefix, Start: etcdKeys}, revision), func(kv KV) bool { return kv.Lease == c.Lease }),
					"the lease of %+v has ended by revision %d, and leaves keys", c, revision)
			}
		})
	}, func(f forger) bool {
		return f.etcdCall(func(c EtcdCall) bool { return c.Kind == "put" && c.Lease != 0 }, func(c *EtcdCall) { c.Code, c.End = etcdNoLease, time.Second })
	}},
}
