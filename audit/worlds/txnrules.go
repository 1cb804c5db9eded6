package main

// The rules of the data model, each with its forgery.

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

func init() {
	for _, r := range slices.Concat(modelRules, positionRules, streamRules, etcdRules) {
		forgeries[r.title] = func(f forger) bool { return len(f.Requests) > 0 && f.m.ledger.whole && r.forge(f) }
		rules = append(rules, rule{r.promise, r.title, false, func(m *model, t *tally) {
			if len(m.Requests) > 0 && m.ledger.whole {
				r.check(m, m.ledger, t)
			}
		}})
	}
	const title = "a linearizable read includes all that any client had seen"
	rules = append(rules, rule{"A36", title, true, func(m *model, t *tally) {
		m.views("linearizable", func(v *View) {
			t.require(v.Pos >= m.ledger.seen.before(v.Start), "%v began after %d was seen", v, m.ledger.seen.before(v.Start))
		})
	}})
	forgeries[title] = func(f forger) bool {
		return f.viewWhere("linearizable", anyView, func(v *View) { v.Pos = f.m.seen.before(v.Start) - 1 })
	}
}

func (m *model) answers(kind string, each func(*Request, Answer)) {
	for _, q := range m.Requests {
		for i := 0; i < len(q.Answers) && q.Kind == kind; i++ {
			each(q, q.Answers[i])
		}
	}
}

// landedTxns replays each transaction that is in the log, whether or not it was answered.
func (m *model) landedTxns(each func(*Request, *replay)) {
	for _, q := range m.Requests {
		if q.Kind == "txn" {
			for _, base := range m.ledger.places(q.Txn) {
				r, _ := m.ledger.replay(q.Txn, base)
				each(q, r)
			}
		}
	}
}

// leaseTerms has, for each granted lease, the time until which it must last unless it is revoked, and when a revoke was first sent.
func (m *model) leaseTerms() (until, revoked map[uint64]Time) {
	until, revoked = map[uint64]Time{}, map[uint64]Time{}
	ttl := map[uint64]Time{}
	m.answers("grant", func(q *Request, a Answer) { ttl[a.LeaseID], until[a.LeaseID] = q.TTL, q.Start+q.TTL })
	m.answers("keep-alive", func(q *Request, a Answer) {
		if a.Alive {
			until[q.LeaseID] = max(until[q.LeaseID], a.Start+ttl[q.LeaseID])
		}
	})
	m.answers("revoke", func(q *Request, _ Answer) { revoked[q.LeaseID] = q.Start })
	m.etcdCalls("grant keep-alive", func(c EtcdCall) {
		if c.Code == "OK" && c.TTL > 0 {
			until[c.Lease] = max(until[c.Lease], c.Start+c.TTL)
		}
	})
	m.etcdCalls("revoke", func(c EtcdCall) { revoked[c.Lease] = c.Start })
	return until, revoked
}

// compactions has the highest compaction point that had been asked for at each time, and the highest that was acknowledged.
func (m *model) compactions() (asked, done stairs) {
	note := func(start, end Time, revision uint64, code string) {
		if asked = append(asked, step{start, revision}); code == "OK" {
			done = append(done, step{end, revision})
		}
	}
	m.answers("compact", func(q *Request, a Answer) { note(q.Start, a.End, q.Revision, a.Code) })
	m.etcdCalls("compact", func(c EtcdCall) { note(c.Start, c.End, c.Revision, c.Code) })
	return asked.rising(), done.rising()
}

// leaseEnds has the last position of the end of each granted lease that had keys.
func (l *ledger) leaseEnds() map[uint64]uint64 {
	ends := map[uint64]uint64{}
	l.requests(func(entries []Shown) {
		for _, e := range entries {
			if id := l.latest(e.Key, e.Pos-1).LeaseID; e.LeaseEnd != 0 && id != 0 && ends[id] == 0 {
				ends[id] = entries[len(entries)-1].Pos
			}
		}
	})
	return ends
}

func (f forger) answerWhere(kind string, fits func(*Request, Answer) bool, change func(*Request, *Answer)) bool {
	for i, old := range f.Requests {
		if j := slices.IndexFunc(old.Answers, func(a Answer) bool { return old.Kind == kind && old.N > 100 && fits(old, a) }); j >= 0 {
			q := *old
			q.Answers, f.Requests = slices.Clone(q.Answers), slices.Clone(f.Requests)
			if r := q.Answers[j].Result; r != nil {
				q.Answers[j].Result = &Result{r.Succeeded, slices.Clone(r.Ops)}
			}
			change(&q, &q.Answers[j])
			f.Requests[i] = &q
			return true
		}
	}
	return false
}

// entryWhere changes one entry, in every stretch that fits.
func (f forger) entryWhere(fits func(*Stretch, Shown) bool, change func(*Shown)) bool {
	var pos uint64
	f.Stretches = slices.Clone(f.Stretches)
	for i, old := range f.Stretches {
		if j := slices.IndexFunc(old.Entries, func(e Shown) bool { return e.Pos > 500 && (pos == 0 || pos == e.Pos) && fits(old, e) }); j >= 0 {
			s := *old
			s.Entries, pos = slices.Clone(s.Entries), s.Entries[j].Pos
			change(&s.Entries[j])
			f.Stretches[i] = &s
		}
	}
	return pos != 0
}

func isPut(_ *Stretch, e Shown) bool      { return strings.HasPrefix(e.Key, contested) && !e.Del }
func foundKeys(_ *Request, a Answer) bool { return a.Result != nil && len(a.Result.Ops[0].Entries) > 0 }
func loseKey(_ *Request, a *Answer)       { a.Result.Ops[0].Entries = a.Result.Ops[0].Entries[1:] }

type modelRule struct {
	promise, title string
	check          func(*model, *ledger, *tally)
	forge          func(forger) bool
}

var modelRules = []modelRule{
	{"A28", "revisions are dense, and one request has one", func(_ *model, l *ledger, t *tally) {
		l.requests(func(entries []Shown) {
			before := l.log[entries[0].Pos-1].Rev
			want := before
			if slices.ContainsFunc(entries, func(e Shown) bool { return e.Key != "" && e.Key[0] != '.' }) { // A batch's delete of an absent key makes an entry, and so counts.
				want++
			}
			for _, e := range entries {
				t.require(e.Rev == want, "%+v follows revision %d, in a request of %d entries", e, before, len(entries))
			}
		})
	}, func(f forger) bool { return f.entryWhere(isPut, func(e *Shown) { e.Rev++ }) }},
	{"A28", "versions count the puts since a key came to exist", func(_ *model, l *ledger, t *tally) {
		for _, e := range l.log[1:] {
			if old := l.latest(e.Key, e.Pos-1); e.Del {
				t.require(e.Version == 0 && e.Create == 0, "%+v is a delete", e)
			} else if e.Key != "" {
				t.require(e.Version == old.Version+1 && e.Create == cmp.Or(old.Create, e.Rev), "%+v follows %+v", e, old)
			}
		}
	}, func(f forger) bool { return f.entryWhere(isPut, func(e *Shown) { e.Version++ }) }},
	{"A28", "every node has the same metadata", func(m *model, l *ledger, t *tally) {
		for _, s := range m.Stretches {
			for i := 0; i < len(s.Entries) && s.Keys.Kind == 0; i++ {
				e := s.Entries[i]
				t.require(e == l.entry(e.Pos) && e.Key == m.entry(e.Pos).Key, "%v has %+v, and the log %+v", s, e, l.entry(e.Pos))
			}
		}
	}, func(f forger) bool {
		return f.entryWhere(func(s *Stretch, _ Shown) bool { return s.Final && s.Node == 1 }, func(e *Shown) { e.Time++ })
	}},
	{"A29", "times never fall", func(_ *model, l *ledger, t *tally) {
		for p, e := range l.log[1:] {
			t.require(e.Time >= l.log[p].Time, "%+v follows the time %d", e, l.log[p].Time)
		}
	}, func(f forger) bool { return f.entryWhere(isPut, func(e *Shown) { e.Time -= 60e3 }) }},
	{"A29", "an entry's time lies between 20 ms before it was sent and when it was seen", func(m *model, l *ledger, t *tally) {
		const rounding = 3 * time.Millisecond
		check := func(pos uint64, sent Time) {
			at := Time(l.entry(pos).Time-m.BeganMillis) * time.Millisecond
			t.require(sent-20*time.Millisecond-rounding <= at && at-rounding <= l.seen.reached(pos), "entry %d has the time %v. It was sent at %v, and seen at %v", pos, at, sent, l.seen.reached(pos))
		}
		m.landings(func(a *Append, p uint64) { check(p, a.Start) })
		m.landedTxns(func(q *Request, r *replay) { check(r.at, q.Start) })
	}, func(f forger) bool { f.BeganMillis += 1000; return true }},
	{"A30", "a transaction's result is that of running it alone at its position", func(m *model, l *ledger, t *tally) {
		m.answers("txn", func(q *Request, a Answer) {
			if a.Code == "OK" {
				r, want := l.replay(q.Txn, a.Result.Ops[0].Pos)
				why := cmp.Or(r.wrong, l.differs(q.Txn, a.Result, want))
				t.require(why == "" && !r.absent && !l.entry(r.base).Continued, "%v at node %d, after %d: %s", q, a.Node, r.base, why)
				t.require(a.Rev == l.entry(r.at).Rev && r.at <= a.Pos, "%v got revision %d as of %d, and ends with %+v", q, a.Rev, a.Pos, l.entry(r.at))
			}
		})
	}, func(f forger) bool { return f.answerWhere("txn", foundKeys, loseKey) }},
	{"A30", "transactions are in the log whole and once, and nothing else writes their keys", func(m *model, l *ledger, t *tally) {
		made := make([]bool, l.end()+1)
		m.landedTxns(func(q *Request, r *replay) {
			t.require(r.wrong == "" && !r.absent && len(l.places(q.Txn)) == 1, "%v stands after %v: %s", q, l.places(q.Txn), r.wrong)
			for p := r.base + 1; p <= min(r.at, l.end()); p++ {
				made[p] = true
			}
		})
		m.answers("roll-back", func(q *Request, _ Answer) {
			entries, _ := l.rolledBack(q)
			for _, p := range entries {
				made[p] = true
			}
		})
		for p := range m.madeByEtcd() {
			made[p] = true
		}
		for _, e := range l.log[1:] {
			if strings.HasPrefix(e.Key, modelled) {
				old := l.latest(e.Key, e.Pos-1)
				t.require(made[e.Pos] || e.Del && e.LeaseEnd != 0 && old.LeaseID+old.Token != 0, "nothing made %+v", e)
			}
		}
	}, func(f forger) bool {
		return f.entryWhere(func(s *Stretch, e Shown) bool { return e.Del && e.LeaseEnd == 0 && strings.HasPrefix(e.Key, contested) }, func(e *Shown) { e.Key += "x" })
	}},
	{"A30", "a transaction follows all that was seen before it, even if it writes nothing", func(m *model, l *ledger, t *tally) {
		m.answers("txn", func(q *Request, a Answer) {
			if a.Code == "OK" {
				t.require(a.Result.Ops[0].Pos >= l.seen.before(q.Start), "%v stands after %d, and began after %d was seen", q, a.Result.Ops[0].Pos, l.seen.before(q.Start))
			}
		})
	}, func(f forger) bool {
		return f.answerWhere("txn", foundKeys, func(q *Request, a *Answer) { q.Start = a.End + 5*time.Second })
	}},
	{"A30", "a refused transaction is not in the log", func(m *model, l *ledger, t *tally) {
		m.landedTxns(func(q *Request, r *replay) {
			open := func(a Answer) bool { return Try{Code: a.Code}.mayHaveWritten() && a.Start < l.seen.reached(r.at) }
			failed := func(a Answer) bool { return a.isOutcome() && a.Code != "OK" }
			t.require(slices.ContainsFunc(q.Answers, open) && !slices.ContainsFunc(q.Answers, failed), "%v stands after %d, and got %v", q, r.base, q.Answers)
		})
	}, func(f forger) bool {
		return f.answerWhere("txn", func(q *Request, a Answer) bool { return len(f.m.ledger.places(q.Txn)) > 0 }, func(_ *Request, a *Answer) { a.Code = "KEY_ABSENT" })
	}},
	{"A31", "a retried transaction or grant gets the first answer", func(m *model, _ *ledger, t *tally) {
		for _, q := range m.Requests {
			outcomes := slices.DeleteFunc(slices.Clone(q.Answers), func(a Answer) bool { return !a.isOutcome() })
			for i := 1; i < len(outcomes) && (q.Kind == "txn" || q.Kind == "grant"); i++ {
				a, b := outcomes[0], outcomes[i] // A30 holds each one's reads against the log at this position.
				t.require(a.Code == b.Code && a.Rev == b.Rev && a.LeaseID == b.LeaseID && (a.Result == nil || a.Result.Ops[0].Pos == b.Result.Ops[0].Pos), "%v got %+v and %+v", q, a, b)
			}
		}
	}, func(f forger) bool {
		return f.answerWhere("txn", foundKeys, func(q *Request, a *Answer) { q.Answers = append(q.Answers, Answer{Code: "KEY_ABSENT"}) })
	}},
	{"A32", "a query is true as of its position, or of the one that it names", func(m *model, l *ledger, t *tally) {
		m.answers("query", func(q *Request, a Answer) {
			if a.Code != "OK" {
				return
			}
			_, want := l.replay(q.Txn, a.Pos)
			why := l.differs(q.Txn, a.Result, want)
			t.require(why == "" && !slices.ContainsFunc(a.Result.Ops, func(op OpResult) bool { return op.Expired }), "%v at node %d, as of %d: %s", q, a.Node, a.Pos, why)
			unknown := a.Rev == 0 && (q.AtPosition != nil || q.AtTime > 0) && !a.StillKept // No log has the revision 0, so it misleads nobody.
			t.require(unknown || a.Rev == l.entry(a.Pos).Rev,
				"%v at node %d has revision %d as of %+v", q, a.Node, a.Rev, l.entry(a.Pos))
			if q.AtPosition == nil {
				t.require(!l.entry(a.Pos).Continued, "%v at node %d is as of %d, within a request", q, a.Node, a.Pos)
			}
		})
	}, func(f forger) bool {
		return f.answerWhere("query", func(q *Request, a Answer) bool { return q.AtPosition != nil && foundKeys(q, a) }, loseKey)
	}},
	{"A36", "queries and lookups of leases are linearizable, or keep to their session", func(m *model, l *ledger, t *tally) {
		for _, kind := range []string{"query", "lease", "history"} {
			m.answers(kind, func(q *Request, a Answer) {
				need := map[bool]uint64{true: q.Seen, false: l.seen.before(a.Start)}[q.Stale]
				if a.Code == "OK" && q.AtPosition == nil && q.AtTime == 0 {
					t.require(a.Pos >= need, "%v at node %d is as of %d, and began after %d was seen", q, a.Node, a.Pos, need)
				}
			})
		}
	}, func(f forger) bool {
		return f.answerWhere("query", func(q *Request, a Answer) bool {
			return !q.Stale && q.AtPosition == nil && q.AtTime == 0 && a.Code == "OK" && f.m.ledger.seen.before(a.Start) > 1
		}, func(_ *Request, a *Answer) { a.Pos = 1 })
	}},
	{"A33", "a watch has every entry of its keys once, with the one that it replaced", func(m *model, l *ledger, t *tally) {
		for _, s := range m.Stretches {
			if s.Keys.Kind == 0 {
				continue
			}
			var got, want [][2]Fact
			for _, e := range s.Entries {
				got = append(got, [2]Fact{e.Fact, e.Previous})
			}
			for p := max(s.From, l.lastOf(max(s.FromRevision, 1)-1)+1, 1); p <= min(s.Pos, l.end()); p++ {
				if e := l.log[p]; s.Keys.covers(e.Key) {
					want = append(want, [2]Fact{e.Fact, map[bool]Fact{true: l.latest(e.Key, p-1)}[s.WithPrevious]})
				}
			}
			t.require(slices.Equal(got, want) && s.Pos+1 >= s.From, "%v, from revision %d, has %.300v in place of %.300v", s, s.FromRevision, got[:min(2, len(got))], want[:min(2, len(want))])
			t.require(s.FromRevision == 0 || s.Rev == l.entry(s.Pos).Rev, "%v has revision %d, and the log %d", s, s.Rev, l.entry(s.Pos).Rev)
		}
	}, func(f forger) bool {
		return f.entryWhere(func(_ *Stretch, e Shown) bool { return e.Previous.Pos != 0 }, func(e *Shown) { e.Previous.Value += "x" })
	}},
	{"A34", "no granted lease or time to live runs out early", func(m *model, l *ledger, t *tally) {
		until, revoked := m.leaseTerms()
		mayBeGone := func(id uint64, at Time) bool { return at >= until[id] || revoked[id] != 0 && at >= revoked[id] }
		for id, pos := range l.leaseEnds() {
			at := l.seen.reached(pos)
			t.require(l.log[pos].LeaseEnd == expired && at >= until[id] || l.log[pos].LeaseEnd == released && revoked[id] != 0,
				"lease %d had until %v, and %+v was seen at %v", id, until[id], l.log[pos], at)
		}
		for _, q := range m.Requests {
			for _, a := range q.Answers {
				if q.LeaseID != 0 && (a.Code == "LEASE_GONE" || a.Code == "OK" && !a.Alive && (q.Kind == "keep-alive" || q.Kind == "lease")) {
					t.require(mayBeGone(q.LeaseID, a.End), "lease %d had until %v, and %v got %+v", q.LeaseID, until[q.LeaseID], q, a)
				}
			}
		}
		due := map[uint64]Time{}
		m.landedTxns(func(q *Request, r *replay) {
			for token, ttl := range r.ttls {
				due[token] = q.Start + ttl
			}
		})
		for _, e := range l.log[1:] {
			if token := l.latest(e.Key, e.Pos-1).Token; e.LeaseEnd != 0 && token != 0 && strings.HasPrefix(e.Key, modelled) {
				t.require(due[token] != 0 && l.seen.reached(e.Pos) >= due[token], "%+v was seen at %v, and due at %v", e, l.seen.reached(e.Pos), due[token])
			}
		}
	}, func(f forger) bool {
		ends := f.m.ledger.leaseEnds()
		return f.answerWhere("grant", func(_ *Request, a Answer) bool { return f.m.ledger.entry(ends[a.LeaseID]).LeaseEnd == expired }, func(q *Request, _ *Answer) { q.TTL = time.Hour })
	}},
	{"A34", "a lease's end takes all its keys at once, for good, and does come", func(m *model, l *ledger, t *tally) {
		ends := l.leaseEnds()
		for id, pos := range ends {
			t.require(len(l.tiedTo(id, pos)) == 0, "lease %d ends at %d, and leaves %v", id, pos, l.tiedTo(id, pos))
		}
		for _, e := range l.log[1:] {
			if e.LeaseID != 0 && !e.Del {
				t.require(ends[e.LeaseID] == 0 || e.Pos < ends[e.LeaseID], "%+v is tied to a lease that ended at %d", e, ends[e.LeaseID])
			}
		}
		for _, f := range l.within(Span{Kind: byPrefix, Start: modelled}, l.end()) {
			t.require(f.LeaseID+f.Token == 0 || f.Time+30e3 > l.log[l.end()].Time, "%+v outlasts its lease by half a minute", f)
		}
		m.answers("keep-alive", func(q *Request, a Answer) {
			t.require(!a.Alive || ends[q.LeaseID] == 0 || a.Start < l.seen.reached(ends[q.LeaseID]), "%v renewed a lease that had ended at %d", q, ends[q.LeaseID])
		})
		m.answers("revoke", func(q *Request, a Answer) {
			t.require(a.Code != "OK" || len(l.tiedTo(q.LeaseID, a.Pos)) == 0, "%v leaves keys as of %d", q, a.Pos)
		})
	}, func(f forger) bool {
		return f.entryWhere(func(_ *Stretch, e Shown) bool {
			return e.LeaseEnd != 0 && strings.HasPrefix(e.Key, contested) && f.m.ledger.latest(e.Key, e.Pos-1).LeaseID != 0
		}, func(e *Shown) { e.Key = "" })
	}},
	{"A34", "a lease is shown with exactly its keys, and no two grants share an ID", func(m *model, l *ledger, t *tally) {
		m.answers("lease", func(q *Request, a Answer) {
			if a.Code == "OK" {
				t.require(slices.Equal(a.KeysOfALease, l.tiedTo(q.LeaseID, a.Pos)), "%v got %+v in place of %v", q, a, l.tiedTo(q.LeaseID, a.Pos))
			}
		})
		first := map[uint64]*Request{}
		m.answers("grant", func(q *Request, a Answer) {
			if first[a.LeaseID] = cmp.Or(first[a.LeaseID], q); a.isOutcome() {
				t.require(a.Code == "OK" && first[a.LeaseID] == q && a.LeaseID == cmp.Or(q.LeaseID, a.LeaseID), "%v got %+v, as did %v", q, a, first[a.LeaseID])
			}
		})
	}, func(f forger) bool {
		return f.answerWhere("lease", func(_ *Request, a Answer) bool { return len(a.KeysOfALease) > 0 }, func(_ *Request, a *Answer) { a.KeysOfALease = nil })
	}},
	{"A35", "a read is COMPACTED if it lies before the compaction point, and only then", func(m *model, _ *ledger, t *tally) {
		asked, done := m.compactions()
		m.answers("query", func(q *Request, a Answer) {
			switch revision := q.Txn.Then[len(q.Txn.Then)-1].AtRevision; {
			case a.Code == "COMPACTED":
				t.require(0 < revision && revision < asked.before(a.End), "%v of revision %d is COMPACTED at node %d, where the point is at most %d", q, revision, a.Node, asked.before(a.End))
			case a.Code == "OK" && revision > 0 && !q.Stale:
				t.require(revision >= done.before(a.Start), "%v read revision %d at node %d, after a compaction at %d", q, revision, a.Node, done.before(a.Start))
			}
		})
	}, func(f forger) bool {
		return f.answerWhere("query", func(q *Request, _ Answer) bool { return q.AtPosition != nil }, func(_ *Request, a *Answer) { a.Code = "COMPACTED" })
	}},
}
