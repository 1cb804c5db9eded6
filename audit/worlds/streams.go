package main

// History, streams, rollbacks and purges: their clients, their episode and their rules.

import (
	"bytes"
	"cmp"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"strings"
	"time"
)

const callHistory = 9

// streamBytes has the streams' retentions. The first never drops an entry in a world, and the second often does.
var streamBytes = map[string]uint64{modelled: 500e6, "k/2": 2e6}

// A purge changes entries, so the record has every entry under secrets as a bare delete. Purge says what became of their values.
const secrets = "k/secret/"

const rolled = modelled + "r/"

func isSecret(e Entry) bool { return strings.HasPrefix(e.Key, secrets) }

func (w *world) startStreamClients() {
	for prefix, limit := range streamBytes {
		a := w.insist(0, w.request(Request{Kind: "retain", Keys: Span{Kind: byPrefix, Start: prefix}, Limit: limit}))
		w.expect(a.Code == "OK", "a stream can be made (%s)", a.Code)
		w.locked(func() { w.record.StreamsSince = max(w.record.StreamsSince, a.Pos+1) })
	}
	for site := range founders {
		w.repeat(200*time.Millisecond, func() { w.readThePast(site) })
		w.repeat(500*time.Millisecond, func() { w.rollBack(site) })
	}
}

func (w *world) readThePast(site int) {
	pos, node := recent(w.hints.pos.Load(), 200000), w.anyNode()
	q := Request{Kind: "query", Txn: w.someTxn(0, false), Stale: oneIn(2)}
	switch rand.N(5) {
	case 0:
		q.AtPosition, q.NextPage = &pos, w.someNextPage()
	case 1:
		q.AtTime = uint64(time.Now().Add(-rand.N(w.now())).UnixMilli())
	case 2:
		q.Kind, q.Txn, q.Keys, q.Limit = "history", nil, contestedKey(), 1+rand.N[uint64](30)
		if oneIn(2) {
			q.AtPosition = &pos
		}
	default:
		w.readStream(w.clients[site][node], node, []string{modelled, "k/2"}[rand.N(2)], pos, 20)
		return
	}
	w.ask(2*time.Second, site, node, w.request(q))
}

// readStream reads one page, and returns the position of the next, or 0.
func (w *world) readStream(c *client, node int, prefix string, from, limit uint64) uint64 {
	keys := Span{Kind: byPrefix, Start: prefix}
	q, start := w.request(Request{Kind: "stream", Keys: keys, AtPosition: &from}), w.now()
	r := c.call(w.briefly(3*time.Second), callRange, out{}.num(1, from).num(2, limit).text(3, prefix).bytes(4, out{}.flag(1, true).num(2, from)).flag(5, true), false)
	w.locked(func() {
		if q.Answers = []Answer{{Node: node, Start: start, End: w.now(), Code: r.code}}; r.code == "OK" {
			w.record.Stretches = append(w.record.Stretches, &Stretch{Node: node, End: w.now(), Keys: keys, From: from, Pos: r.body.num(3) - 1, Entries: shownIn(r.body.all(1))})
		}
	})
	if r.code != "OK" {
		return 0
	}
	return r.body.num(3)
}

func (w *world) readBackStream(i int, end uint64) {
	from := w.record.StreamsSince
	w.probe("A43", w.within(time.Minute, func() bool {
		from = cmp.Or(w.readStream(w.clients[i][i], i, modelled, from, 0), from)
		return from > end
	}), "%s gives the whole stream (it came to %d of %d)", name(i), from, end)
}

// rollBack changes keys of its own twice, and takes the second change back. Sometimes it has not seen a third.
func (w *world) rollBack(site int) {
	prefix := fmt.Sprint(rolled, w.hints.values.Add(1), "/")
	key := func() Span { return Span{Kind: oneKey, Start: fmt.Sprint(prefix, rand.N(4))} }
	var at []uint64
	for range 2 + rand.N(4)/3 {
		a := w.insist(site, w.request(Request{Kind: "txn", Txn: &Txn{Then: []Op{someRead(), w.uniquePut(contestedKey()), {Kind: "delete", Keys: key()}, w.uniquePut(key()), w.uniquePut(key())}}}))
		if at = append(at, a.Pos); a.Code != "OK" {
			return
		}
	}
	q := w.request(Request{Kind: "roll-back", Keys: Span{Kind: byPrefix, Start: prefix}, AtPosition: &at[0], Seen: at[1]})
	w.calls.Go(func() { w.ask(patience, site, w.anyNode(), q) })
	w.insist(site, q)
}

// Purge is what one node still had of a purged key, and of another that was written beside it.
type Purge struct {
	Node      int
	Files     []string // Those with a purged value.
	Readable  bool     // A read of the log gave a purged value.
	KeptOther bool     // The same search found the other key's value, in a file and by a read.
}

// purgeSecret purges a key while three replicas fail, and interrupts the erasing.
func purgeSecret(w *world) {
	w.settle("D30")
	key, secret, other := secrets+cryptorand.Text(), cryptorand.Text(), cryptorand.Text()
	var first uint64
	for range 4 {
		request := out{}.bytes(1, w.newID(1).encode()).
			bytes(2, out{}.text(1, key).text(2, cryptorand.Text()+secret+cryptorand.Text())).bytes(2, out{}.text(1, key+"-other").text(2, cryptorand.Text()+other+cryptorand.Text()))
		w.expect(w.within(patience, func() bool {
			r := w.clients[0][0].call(w.briefly(patience), callAppend, request, false)
			if r.code == "OK" {
				first = cmp.Or(first, r.body.num(1))
			}
			return r.code == "OK"
		}), "a secret is written")
		w.hold(0, 1.5)
	}
	some, rest := w.split(3, 3)
	old := w.snapshot("old", some[0])
	stop := w.misbehave(some)
	f := followers[w.rng.IntN(2)]
	w.kill(f)
	w.hold(0, 6)
	w.note("purge", "while %v fail, and %v is down", some, f)
	w.expect(w.insist(rest[0], w.request(Request{Kind: "purge", Keys: Span{Kind: oneKey, Start: key}})).Code == "OK", "a key is purged")
	if w.moment(); w.coin() {
		w.note("kill", "%v", rest)
		w.kill(rest...)
		w.start(rest...)
	}
	w.hold(0, 6)
	stop()
	if way := w.rng.IntN(3); way < 2 {
		w.settle("D30")
		w.note([]string{"wipe", "old-disk"}[way], "%v", some[0])
		w.kill(some[0])
		w.swap(some[0], []string{"", old(some[0])}[way])
	}
	w.settle("D26")
	w.hold(12, 12)
	for _, i := range w.everyone() {
		p := Purge{Node: i}
		paths, _ := files(w.data(i))
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			if p.KeptOther = p.KeptOther || bytes.Contains(content, []byte(other)); bytes.Contains(content, []byte(secret)) {
				p.Files = append(p.Files, strings.TrimPrefix(path, w.data(i)))
			}
		}
		_, log := web(nil, "GET", fmt.Sprintf("http://%s/v1/log?stale=true&prefix=%s&from=%d", address(i), key, first), "")
		_, past := web(nil, "GET", fmt.Sprintf("http://%s/v1/history?stale=true&key=%s", address(i), key), "")
		_, kept := web(nil, "GET", fmt.Sprintf("http://%s/v1/keys/%s-other", address(i), key), "")
		p.Readable, p.KeptOther = strings.Contains(log+past, secret), p.KeptOther && strings.Contains(kept, other)
		w.locked(func() { w.record.Purges = append(w.record.Purges, p) })
	}
}

// lastBy is the last position that has a time up to this one.
func (l *ledger) lastBy(millis uint64) uint64 {
	return uint64(sort.Search(len(l.log), func(i int) bool { return l.log[i].Time > millis }) - 1)
}

func (l *ledger) valuesOf(keys Span, asOf uint64) (all []string) {
	for _, f := range l.within(keys, asOf) {
		all = append(all, f.Key+"="+f.Value)
	}
	return all
}

// rolledBack lists the entries of a rollback's keys from requests that wrote no other key, and says whether a transaction came after what it saw.
func (l *ledger) rolledBack(q *Request) (made []uint64, overtaken bool) {
	for i := range 4 {
		for _, p := range l.history[fmt.Sprint(q.Keys.Start, i)] {
			first := p
			for l.log[first-1].Continued {
				first--
			}
			if q.Keys.covers(l.log[first].Key) {
				made = append(made, p)
			} else if p > q.Seen {
				overtaken = true
			}
		}
	}
	slices.Sort(made)
	return made, overtaken
}

var streamRules = []modelRule{
	{"A42", "a key's history is whole, newest first", func(m *model, l *ledger, t *tally) {
		m.answers("history", func(q *Request, a Answer) {
			if a.Code != "OK" {
				return
			}
			var want []Fact
			got, upTo := a.Result.Ops[0], min(a.Pos, *cmp.Or(q.AtPosition, &a.Pos))
			for _, p := range slices.Backward(l.history[q.Keys.Start]) {
				if p <= upTo {
					want = append(want, l.log[p].Fact)
				}
			}
			n := min(len(got.Entries), len(want))
			t.require(slices.Equal(got.Entries, want[:n]), "%v at node %d, from %d, got %+v in place of %+v", q, a.Node, upTo, got.Entries, want[:n])
			if n < len(want) {
				t.require(got.More && got.Pos >= want[n].Pos && (n == 0 || got.Pos < want[n-1].Pos) || !got.More && want[n].Pos <= a.KeptFrom, "%v at node %d got %+v, kept from %d, and passes over %+v", q, a.Node, got, a.KeptFrom, want[n])
			}
			t.require(a.Node > spare || a.KeptFrom <= m.StreamsSince, "%v: node %d keeps a stream's key only from %d", q, a.Node, a.KeptFrom)
		})
	}, func(f forger) bool {
		return f.answerWhere("history", func(q *Request, a Answer) bool { return foundKeys(q, a) && len(a.Result.Ops[0].Entries) > 1 }, loseKey)
	}},
	{"A42", "a query by time sees the keys as they were then", func(m *model, l *ledger, t *tally) {
		m.answers("query", func(q *Request, a Answer) {
			if a.Code == "OK" && q.AtTime > 0 {
				keys, then := Span{Kind: byPrefix, Start: contested}, l.lastBy(q.AtTime)
				least := min(then, map[bool]uint64{false: l.seen.before(a.Start)}[q.Stale])
				t.require(least <= a.Pos && a.Pos <= then || slices.Equal(l.within(keys, a.Pos), l.within(keys, then)), "%v at node %d is as of %d in place of %d", q, a.Node, a.Pos, then)
			}
		})
	}, func(f forger) bool {
		return f.answerWhere("query", func(q *Request, a Answer) bool { return q.AtTime > 0 && a.Code == "OK" }, func(_ *Request, a *Answer) { a.Pos = f.m.end })
	}},
	{"A43", "no replica calls anything trimmed that is within a stream's retention", func(m *model, l *ledger, t *tally) {
		for _, q := range m.Requests {
			for _, a := range q.Answers {
				if m.StreamsSince == 0 || a.Node > spare || q.AtPosition == nil || *q.AtPosition < m.StreamsSince {
					continue
				}
				var size uint64
				for p := *q.AtPosition; a.Code == "TRIMMED" && q.Keys.Start == "k/2" && p <= min(m.end, l.seen.before(a.End+time.Second)); p++ {
					if e := m.log[p]; q.Keys.covers(e.Key) {
						size += uint64(max(512, len(e.Key)+e.Size+64))
					}
				}
				t.require(a.Code != "TRIMMED" || size >= streamBytes["k/2"]*95/100, "%v of %v at position %d is TRIMMED at node %d", q, q.Keys, *q.AtPosition, a.Node)
			}
		}
	}, func(f forger) bool {
		return f.answerWhere("stream", func(q *Request, a Answer) bool {
			return a.Node <= spare && q.Keys.Start == modelled && *q.AtPosition > f.StreamsSince && a.Code == "OK"
		}, func(_ *Request, a *Answer) { a.Code = "TRIMMED" })
	}},
	{"A44", "a rollback puts its keys back once, unless one was written since", func(m *model, l *ledger, t *tally) {
		m.answers("roll-back", func(q *Request, a Answer) {
			made, overtaken := l.rolledBack(q)
			back := slices.Equal(l.valuesOf(q.Keys, l.end()), l.valuesOf(q.Keys, *q.AtPosition))
			t.require(len(made) == 0 || back && !overtaken && l.log[made[0]].Rev == l.log[made[len(made)-1]].Rev, "%v made the entries %v", q, made)
			t.require(a.Code != "OK" || back && a.Changed == uint64(len(made)) && made[len(made)-1] <= a.Pos, "%v got %+v, and made the entries %v", q, a, made)
			t.require(a.Code != "CONDITION_FAILED" || overtaken, "%v got %+v, though nobody else wrote its keys. It made the entries %v", q, a, made)
		})
	}, func(f forger) bool {
		return f.answerWhere("roll-back", func(_ *Request, a Answer) bool { return a.Code == "OK" }, func(q *Request, _ *Answer) { q.AtPosition = &q.Seen })
	}},
	{"A45", "a purge erases one key's values from every node, and no other's", func(m *model, _ *ledger, t *tally) {
		for _, p := range m.Purges {
			t.require(len(p.Files) == 0 && !p.Readable && p.KeptOther, "12 s after all had caught up: %+v", p)
		}
	}, func(f forger) bool {
		return alter(&f.Purges, func(p Purge) bool { return !p.Readable && len(p.Files) == 0 }, func(p *Purge) { p.Readable = true })
	}},
}
