package main

// The clients of the data model. They run beside the usual load.

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// hints keeps recent things that clients have seen, so that their comparisons often hold.
type hints struct {
	facts         [64]atomic.Pointer[Fact]
	pos, revision atomic.Uint64
	values        atomic.Uint64
}

func (w *world) startModelClients() {
	w.record.BeganMillis = uint64(w.began.UnixMilli())
	if w.streams {
		w.startStreamClients()
	}
	for site := range founders {
		for range 4 {
			w.repeat(60*time.Millisecond, func() { w.transact(site) })
			w.repeat(60*time.Millisecond, func() { w.query(site) })
		}
		w.repeat(300*time.Millisecond, func() { w.grantedLease(site) })
		w.repeat(200*time.Millisecond, func() { w.watchKeys(site) })
		w.repeat(200*time.Millisecond, func() { w.readEverywhere(site) })
		if site%2 == 0 {
			w.calls.Go(func() { w.followWithMeta(site) })
		}
	}
	w.repeat(50*time.Millisecond, w.lateTransaction)
	if w.etcd {
		w.startEtcdClients()
	} else {
		w.repeat(5*time.Second, w.compact)
	}
}

// compact moves the compaction point, and at once asks every node for the revision before it.
func (w *world) compact() {
	revision := recent(w.hints.revision.Load(), 6000)
	if w.insist(0, w.request(Request{Kind: "compact", Revision: revision})).Code != "OK" || revision < 2 {
		return
	}
	for _, i := range w.everyone() {
		past := someRead()
		past.AtRevision = revision - 1
		w.calls.Go(func() {
			w.ask(2*time.Second, i, i, w.request(Request{Kind: "query", Txn: &Txn{Then: []Op{someRead(), past}}}))
		})
	}
}

// recent draws a number from 1 on that is up to so much lower than the latest, and more often little than much.
func recent(latest, reach uint64) uint64 {
	return latest - min(rand.N(1+rand.N(reach)), max(latest, 1)-1) + 1 - min(latest, 1)
}

func (w *world) request(q Request) *Request {
	if q.Start = w.now(); !slices.Contains([]string{"query", "lease", "history", "stream"}, q.Kind) {
		q.ID = w.newID(1)
	}
	w.locked(func() { q.N = len(w.record.Requests); w.record.Requests = append(w.record.Requests, &q) })
	return &q
}

func (w *world) ask(limit Time, site, node int, q *Request) Answer {
	a, byPosition := Answer{Node: node}, q.Kind == "query" && q.AtPosition != nil
	had := byPosition && w.hasEntry(50*time.Millisecond, node, *q.AtPosition)
	a.Start = w.now()
	call, request := q.encode()
	a.decode(q.Kind, w.clients[site][node].call(w.briefly(limit), call, request, false))
	if a.End = w.now(); q.Kind == "query" && a.Code == "OK" && a.Rev == 0 && w.hasEntry(2*time.Second, node, a.Pos) { // It may have been backfilled since.
		var again Answer
		again.decode(q.Kind, w.clients[node][node].call(w.briefly(limit), call, request, false))
		a.StillKept = had || again.Code == "OK" && again.Rev == 0 && again.Pos == a.Pos && w.hasEntry(2*time.Second, node, a.Pos)
	}
	if a.Code != "UNSENT" {
		w.locked(func() { q.Answers = append(q.Answers, a) })
	}
	if a.Result != nil && a.Rev > 0 && a.Pos > w.hints.pos.Load() {
		w.hints.pos.Store(a.Pos)
		w.hints.revision.Store(a.Rev)
		for _, op := range a.Result.Ops {
			for _, f := range op.Entries {
				w.hints.facts[rand.N(len(w.hints.facts))].Store(&f)
			}
		}
	}
	return a
}

func (w *world) readEntry(limit Time, node int, pos uint64) reply {
	request := out{}.num(1, pos).num(2, 1).text(3, map[int]string{prefixFollower: "k/"}[node]).bytes(4, out{}.flag(1, true))
	return w.clients[node][node].call(w.briefly(limit), callRange, request, false)
}

func (w *world) hasEntry(limit Time, node int, pos uint64) bool {
	r := w.readEntry(limit, node, pos)
	return r.code == "OK" && r.body.sub(1).num(1) == pos
}

// insist tries one node after another for a while, and leaves the earlier attempts open.
func (w *world) insist(site int, q *Request) (a Answer) {
	for node, wait := site, time.Second; w.now() < q.Start+patience/2 && w.ctx.Err() == nil; node = w.anyNode() {
		if a = w.ask(wait, site, node, q); a.isOutcome() || a.Code == "COMPACTED" || a.Code == "FUTURE_REVISION" {
			break
		} else if a.Code == "LOST" {
			wait *= 2
		} else {
			time.Sleep(200 * time.Millisecond)
		}
	}
	return a
}

func contestedKey() Span {
	return Span{Kind: oneKey, Start: fmt.Sprintf("%s%02d", contested, rand.N(40))}
}

func someSpan() Span {
	switch from := rand.N(40); rand.N(4) {
	case 0:
		return Span{Kind: byPrefix, Start: fmt.Sprint(contested, from/10)}
	case 1:
		return Span{byRange, fmt.Sprintf("%s%02d", contested, from), fmt.Sprintf("%s%02d", contested, from+1+rand.N(6))}
	}
	return contestedKey()
}

func oneIn(n int) bool { return rand.N(n) == 0 }

func someRead() Op {
	op := Op{Kind: "read", Keys: someSpan(), Limit: uint64(rand.N(2) * rand.N(5))}
	switch rand.N(6) {
	case 0:
		op.KeysOnly = true
	case 1:
		op.Count = true
	case 2:
		op.CountOnly = true
	}
	return op
}

// uniquePut writes a value that no other put has, by which its transaction is found in the log.
func (w *world) uniquePut(key Span) Op {
	return Op{Kind: "put", Keys: key, Value: fmt.Sprint("v", w.hints.values.Add(1)), Previous: oneIn(2)}
}

func (w *world) someCompare() Compare {
	f := Fact{Key: contestedKey().Start}
	if hint := w.hints.facts[rand.N(len(w.hints.facts))].Load(); hint != nil {
		f = *hint
	}
	c := Compare{Keys: Span{Kind: oneKey, Start: f.Key}, Relation: rand.N(4), Operand: ofValue + rand.N(6)}
	if c.Number = f.number(c.Operand); c.Operand == ofValue {
		c.Value = f.Value
	}
	if oneIn(4) {
		c.Keys = someSpan()
	}
	return c
}

// someTxn draws a transaction. Each outermost branch begins with a read, whose result says where the transaction stands.
// If the branch writes, a unique put comes next.
func (w *world) someTxn(depth int, writes bool) *Txn {
	t := new(Txn)
	for range rand.N(3) {
		t.If = append(t.If, w.someCompare())
	}
	for _, branch := range []*[]Op{&t.Then, &t.Else} {
		writes := writes && (depth > 0 || !oneIn(4))
		if *branch = []Op{someRead()}; writes && depth == 0 {
			*branch = append(*branch, w.uniquePut(contestedKey()))
		}
		for range rand.N(4) {
			op := someRead()
			switch dice := rand.N(20); {
			case dice < 3 && depth < 2:
				op = Op{Kind: "txn", Txn: w.someTxn(depth+1, writes)}
			case dice < 8 || !writes:
			case dice < 11:
				op = Op{Kind: "delete", Keys: someSpan(), Limit: uint64(rand.N(2) * rand.N(4)), Previous: oneIn(2)}
			case dice < 12:
				op = Op{Kind: "put", Keys: contestedKey(), KeepValue: true}
			default:
				if op = w.uniquePut(contestedKey()); dice == 12 {
					op.KeepLease = true
				} else if dice == 13 {
					op.TTL = time.Second
				}
			}
			*branch = append(*branch, op)
		}
	}
	return t
}

func (w *world) transact(site int) {
	q := w.request(Request{Kind: "txn", Txn: w.someTxn(0, true)})
	switch rand.N(10) {
	case 0: // Once, and never again.
		w.ask(time.Second, site, w.anyNode(), q)
	case 1, 2: // At two nodes at once.
		w.calls.Go(func() { w.ask(patience, site, w.anyNode(), q) })
		fallthrough
	default:
		w.insist(site, q)
	}
}

// lateTransaction sends some old transaction or grant again.
func (w *world) lateTransaction() {
	var old *Request
	w.locked(func() {
		if n := len(w.record.Requests); n > 0 {
			old = w.record.Requests[rand.N(n)]
		}
	})
	if old != nil && (old.Kind == "txn" || old.Kind == "grant" || old.Kind == "roll-back") {
		w.calls.Go(func() { w.ask(patience, rand.N(founders), w.anyNode(), old) })
	}
}

// someNextPage leaves the flag out a third of the time.
func (w *world) someNextPage() *bool {
	if oneIn(3) {
		return nil
	}
	return new(oneIn(2))
}

// query reads the present or the past.
func (w *world) query(site int) {
	q := Request{Kind: "query", Txn: w.someTxn(0, false), Stale: oneIn(2)}
	if q.Stale && oneIn(2) {
		q.Seen = w.hints.pos.Load()
	}
	switch rand.N(4) {
	case 0:
		pos := recent(w.hints.pos.Load(), 30000)
		q.AtPosition, q.NextPage = &pos, w.someNextPage()
	case 1:
		past := someRead()
		past.AtRevision = recent(w.hints.revision.Load(), 10000)
		q.Txn = &Txn{Then: []Op{someRead(), past}}
	}
	node := w.anyNode()
	w.ask(2*time.Second, []int{site, node}[rand.N(2)], node, w.request(q))
}

// readEverywhere reads at every node, from that node's own site, in the instant after an append was acknowledged. Removed members are asked too.
func (w *world) readEverywhere(site int) {
	key := someKey()
	if w.roam(w.draft(Append{Site: site, Writes: []Write{put(key, 40)}}), 3*time.Second).Code != "OK" {
		return
	}
	for i := range sites {
		w.calls.Go(func() { w.read(newSession(i), i, View{Kind: "get", Via: "linearizable", Prefix: key}) })
	}
}

// grantedLease ties keys to a lease, keeps it alive, revokes it or lets it run out, and goes on using it regardless.
func (w *world) grantedLease(site int) {
	ttl := seconds(1 + 1.5*rand.Float64()).Truncate(time.Millisecond)
	got := w.insist(site, w.request(Request{Kind: "grant", TTL: ttl, LeaseID: rand.N[uint64](2) * rand.N[uint64](1<<62)}))
	if got.Code != "OK" {
		return
	}
	tie := func() {
		own, shared := w.uniquePut(Span{Kind: oneKey, Start: fmt.Sprint(modelled, "l/", got.LeaseID)}), w.uniquePut(contestedKey())
		own.LeaseID, shared.LeaseID = got.LeaseID, got.LeaseID
		w.insist(site, w.request(Request{Kind: "txn", LeaseID: got.LeaseID, Txn: &Txn{Then: []Op{someRead(), own, shared}}}))
	}
	use := func(kind string) {
		w.ask(3*time.Second, site, w.anyNode(), w.request(Request{Kind: kind, LeaseID: got.LeaseID}))
	}
	tie()
	for range rand.N(4) {
		use("keep-alive")
		use("lease")
	}
	if oneIn(2) {
		use("revoke")
	}
	for i := 0; i < 4 && sleep(w.loading, ttl/3); i++ {
		if tie(); oneIn(3) {
			use([]string{"keep-alive", "lease"}[rand.N(2)])
		}
	}
}

// watchFrom holds one watch, and returns the position from which to resume it.
func (w *world) watchFrom(ctx context.Context, site int, s Stretch) (next uint64, code string) {
	request := out{}.num(1, s.From).flag(12, true).flag(13, s.WithPrevious).num(14, s.FromRevision)
	if s.Keys.Kind != 0 {
		request = request.bytes(11, s.Keys.encode())
	}
	r := w.clients[site][s.Node].stream(ctx, "Log/Subscribe", bytes.NewReader(request.framed()), func(m in) bool {
		part := s
		if part.End, part.Pos, part.Rev, part.Entries = w.now(), m.num(3), m.num(13), shownIn(m.all(2)); part.Pos+1 != s.From || len(part.Entries) > 0 {
			w.locked(func() { w.record.Stretches = append(w.record.Stretches, &part) })
		}
		s.From = part.Pos + 1
		return true
	})
	return s.From, r.code
}

// watchKeys begins a watch at a revision, which may lie in the future, and resumes it at other nodes.
func (w *world) watchKeys(site int) {
	s := Stretch{Keys: someSpan(), WithPrevious: !oneIn(4), FromRevision: recent(w.hints.revision.Load()+300, 3000)}
	for code, i := "", 0; i < 4 && code != "TRIMMED" && code != "COMPACTED" && w.loading.Err() == nil; i++ {
		s.Node = w.anyNode()
		s.From, code = w.watchFrom(w.briefly(time.Second+rand.N(2*time.Second)), site, s)
	}
}

// followWithMeta records the whole log at one replica, for what the replicas will have trimmed in the end.
func (w *world) followWithMeta(site int) {
	for s, code := (Stretch{Node: site, From: 1}), ""; sleep(w.ctx, 200*time.Millisecond); {
		if s.From, code = w.watchFrom(w.ctx, site, s); code == "TRIMMED" {
			s.From = w.acked.Load()
		}
	}
}

// readBackWithMeta reads all the log that a node has, up to at least `end`.
func (w *world) readBackWithMeta(i int, end uint64) {
	ctx := w.briefly(time.Minute)
	for from := uint64(0); from <= end && ctx.Err() == nil; {
		r := w.clients[i][i].call(ctx, callRange, out{}.num(1, from).bytes(4, out{}.flag(1, true).num(2, end)).flag(5, true), false)
		s := &Stretch{Node: i, Final: true, End: w.now(), From: from, Pos: r.body.num(3) - 1}
		if r.code != "OK" {
			from = 0
			sleep(ctx, 300*time.Millisecond)
			continue
		}
		if s.Entries = shownIn(r.body.all(1)); from == 0 && len(s.Entries) > 0 {
			s.From = s.Entries[0].Pos
		}
		w.locked(func() { w.record.Stretches = append(w.record.Stretches, s) })
		from = s.Pos + 1
	}
}
