package main

// The clients.

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	patience   = 20 * time.Second // That of the client libraries. An append through a sound majority must complete within it.
	maxBacklog = 8 * time.Second  // A site that is not sound holds the appends of so long for its replica, and drops the rest.
)

var siteShare = [founders]float64{0.30, 0.18, 0.14, 0.12, 0.10, 0.09, 0.07}

// crowd is a little under the number of identities that a cluster remembers.
const crowd = 49000

// newID begins an identity.
func (w *world) newID(seq uint64) ID {
	if w.identities.Add(1) == crowd {
		w.locked(func() { w.record.Crowded = w.now() })
	}
	return ID{rand.Uint64(), w.acked.Load(), seq}
}

// identity hands out request IDs.
type identity struct {
	mu sync.Mutex
	id ID
}

func (s *identity) next(w *world) ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.id.Seq%1000 == 0 {
		s.id = w.newID(0)
	}
	s.id.Seq++
	return s.id
}

func put(key string, size int) Write { return Write{Entry: Entry{Key: key, Size: size}} }
func remove(key string) Write        { return Write{Entry: Entry{Key: key, Del: true}} }
func someKey() string                { return "k/" + strconv.Itoa(rand.N(300)) }

// draft enters an append in the record.
func (w *world) draft(a Append) *Append {
	if a.ID == (ID{}) {
		a.ID = w.newID(1)
	}
	a.Start = w.now()
	w.locked(func() { a.N = len(w.record.Appends); w.record.Appends = append(w.record.Appends, &a) })
	for i := range a.Writes {
		if e := &a.Writes[i].Entry; !e.Del {
			*e = entryOf(0, e.Key, a.value(i), false)
		}
	}
	return &a
}

// attempt sends an append once. It returns the answer, and how long to wait before another.
func (w *world) attempt(ctx context.Context, a *Append, node int, http bool) (Try, Time) {
	return w.attemptAt(ctx, w.clients[a.Site][node], a, node, http)
}

func (w *world) attemptAt(ctx context.Context, c *client, a *Append, node int, http bool) (Try, Time) {
	t := Try{Node: node, Start: w.now()}
	var r reply
	if http {
		r = c.post(ctx, a)
	} else {
		r = c.call(ctx, callAppend, a.encode(), a.After == 0 && t.Start-a.Start > 750*time.Millisecond)
	}
	if t = w.enter(a, t, r); t.RetryAfter > 0 {
		return t, min(t.RetryAfter, 750*time.Millisecond)
	}
	return t, 100*time.Millisecond + rand.N(400*time.Millisecond)
}

// enter completes an attempt with its answer, and records it.
func (w *world) enter(a *Append, t Try, r reply) Try {
	t.End, t.Code = w.now(), r.code
	if r.code == "OK" {
		t.Pos, t.AsOf, t.Fence = r.body.num(1), r.body.num(2), string(r.body.get(3).bytes)
		for old := w.acked.Load(); old < t.Pos && !w.acked.CompareAndSwap(old, t.Pos); {
			old = w.acked.Load()
		}
	} else {
		t.AsOf, t.RetryAfter = r.body.num(6), Time(r.body.num(3))*time.Millisecond
		for _, c := range r.body.all(5) {
			t.Current = append(t.Current, Cond{string(c.get(1).bytes), c.num(2)})
		}
	}
	if r.code != "UNSENT" {
		w.locked(func() { a.Tries = append(a.Tries, t) })
	}
	return t
}

func (w *world) isFinal(t Try) bool {
	return t.isOutcome() || slices.Contains([]string{"ID_TOO_OLD", "ID_REUSED", "INVALID", "TABLE_FULL"}, t.Code) ||
		t.Code == "DISK_FULL" && w.tight.Load()
}

// stay keeps an append at its own site's replica until it has an outcome. Progress is judged by these.
func (w *world) stay(a *Append) {
	ctx, cancel := context.WithTimeout(w.ctx, 3*patience)
	defer cancel()
	w.locked(func() { w.waiting[a] = true })
	for {
		if t, pause := w.attempt(ctx, a, a.Site, false); w.isFinal(t) || !sleep(ctx, pause) {
			break
		}
	}
	w.locked(func() { a.Stays, a.End = true, w.now(); delete(w.waiting, a) })
}

// roam tries one node after another, and leaves the earlier attempts open.
func (w *world) roam(a *Append, limit Time) Try {
	ctx, cancel := context.WithTimeout(w.ctx, limit)
	defer cancel()
	for node, wait := a.Site, time.Second; ctx.Err() == nil; node = w.anyNode() {
		if t, pause := w.attempt(w.briefly(wait), a, node, false); w.isFinal(t) {
			return t
		} else if t.Code == "LOST" {
			wait *= 3
		} else {
			sleep(ctx, pause)
		}
	}
	return Try{Code: "LOST"}
}

func (w *world) anyNode() int { all := w.everyone(); return all[rand.N(len(all))] }

// repeat calls a function again and again while the load lasts.
func (w *world) repeat(gap Time, f func()) {
	w.calls.Go(func() {
		for sleep(w.loading, rand.N(2*gap)) {
			f()
		}
	})
}

func (w *world) startLoad() {
	for site := range founders {
		w.calls.Go(func() { w.writer(site) })
		w.repeat(100*time.Millisecond, func() { w.compareAndSet(site) })
		w.repeat(300*time.Millisecond, func() { w.lease(site) })
		for range 6 {
			w.repeat(200*time.Millisecond, func() { w.session(site) })
		}
	}
	for site := range 3 {
		w.calls.Go(func() { w.subscribe(w.loading, site, []string{"k/1", "k/2", "k/33"}[site], w.anyNode) })
	}
	for site := range prefixFollower {
		w.calls.Go(func() { w.subscribe(w.ctx, site, "", func() int { return site }) })
	}
	w.repeat(500*time.Millisecond, func() { w.calls.Go(w.orderedStream) })
	w.repeat(50*time.Millisecond, w.lateRetry)
	if w.dataModel {
		w.startModelClients()
	}
	if w.queues {
		w.startWaiters()
	}
	if w.allClients {
		w.startFurtherClients()
	}
}

// writer makes one site's appends at a steady rate, however the cluster answers.
func (w *world) writer(site int) {
	var ids identity
	var lastSound Time
	for next := time.Now(); sleep(w.loading, time.Until(next)); {
		next = next.Add(seconds(rand.ExpFloat64() / (w.rate * siteShare[site])))
		if s := w.sound(); (s.Star|s.Guest)>>site&1 == 1 {
			lastSound = w.now()
		}
		dice, count := rand.N(100), 1
		if dice < 75 && w.now()-lastSound > maxBacklog {
			continue
		}
		if rand.N(5) == 0 {
			count = 2 + rand.N(5)
		}
		writes := make([]Write, count)
		for i := range writes {
			if writes[i] = put(someKey(), (32+rand.N(2*w.size))/count); rand.N(8) == 0 {
				writes[i].Key = ""
			} else if i > 0 && rand.N(8) == 0 {
				writes[i] = remove(someKey())
			}
		}
		if w.large && rand.N(1500) == 0 {
			writes[0].Size = rand.N(1 << 20)
		}
		a := w.draft(Append{Site: site, ID: ids.next(w), Writes: writes})
		w.calls.Go(func() {
			switch {
			case dice < 75:
				w.stay(a)
			case dice < 88:
				w.roam(a, patience)
			case dice < 91: // At two nodes at once.
				w.calls.Go(func() { w.attempt(w.briefly(patience), a, w.anyNode(), false) })
				w.attempt(w.briefly(patience), a, site, false)
			case dice < 94:
				w.attempt(w.briefly(2*time.Second), a, site, true)
			case dice < 97: // Once, and never again if it is refused.
				w.attempt(w.briefly(patience), a, w.anyNode(), false)
			default:
				w.attempt(w.briefly(patience), a, site, false)
			}
		})
	}
}

// lateRetry sends some old append again, or its ID with other content.
func (w *world) lateRetry() {
	var old *Append
	w.locked(func() {
		if n := len(w.record.Appends); n > 0 {
			if a := w.record.Appends[rand.N(n)]; len(a.Tries) > 0 && len(a.Writes) > 0 && a.Writes[0].Size < 20000 && a.Header == nil {
				old = a
			}
		}
	})
	if old == nil {
		return
	}
	w.calls.Go(func() {
		t, _ := w.attempt(w.briefly(patience), old, w.anyNode(), false)
		if t.Code == "OK" && rand.N(5) == 0 {
			twin := w.draft(Append{Site: old.Site, ID: old.ID, Writes: []Write{put(someKey(), 50)}})
			w.attempt(w.briefly(patience), twin, w.anyNode(), false)
		}
	})
}

func (w *world) orderedStream() {
	site, id := rand.N(founders), w.newID(0)
	var group sync.WaitGroup
	for range 5 {
		id.Seq++
		a := w.draft(Append{Site: site, ID: id, After: id.Seq - 1, Writes: []Write{put(someKey(), 100)}})
		group.Go(func() { w.roam(a, patience/2) })
	}
	group.Wait()
}

// session is what a reader has seen.
type session struct {
	n, site int
	seen    uint64
	service string
}

var sessions atomic.Int64

func newSession(site int) *session { return &session{n: int(sessions.Add(1)), site: site} }

func (w *world) keep(v *View) { w.locked(func() { w.record.Views = append(w.record.Views, v) }) }

// look makes a read. For a listing it takes each page from the client that `next` gives.
func (w *world) look(ctx context.Context, v View, limit uint64, c *client, next func() *client) (*View, string) {
	stale := v.Via != "linearizable"
	consistency := out{}.flag(1, stale).num(2, v.Seen)
	v.Start = w.now()
	var r reply
	switch v.Kind {
	case "get":
		if r = c.call(ctx, callGet, out{}.text(1, v.Prefix).bytes(2, consistency), false); r.code == "OK" {
			v.Entries, v.Pos, v.Staleness = r.body.entries(1), r.body.num(2), r.body.staleness(3)
		}
	case "range":
		if r = c.call(ctx, callRange, out{}.num(1, v.From).num(2, limit).text(3, v.Prefix).bytes(4, consistency), false); r.code == "OK" {
			v.Entries, v.Pos, v.Next, v.Staleness = r.body.entries(1), r.body.num(2), r.body.num(3), r.body.staleness(4)
		}
	case "list":
		for page := []byte(nil); ; c = next() {
			if r = c.call(ctx, callList, out{}.text(1, v.Prefix).num(2, limit).bytes(3, page).bytes(4, consistency), false); r.code != "OK" {
				break
			}
			if page == nil {
				v.Pos, v.Staleness = r.body.num(2), r.body.staleness(4)
			} else {
				w.probe("D17", r.body.num(2) == v.Pos, "a later page is as of %d, like the first", v.Pos)
			}
			v.Entries = append(v.Entries, r.body.entries(1)...)
			if page = r.body.get(3).bytes; len(page) == 0 {
				break
			}
		}
	}
	if v.End = w.now(); r.code != "OK" {
		return nil, r.code
	}
	if v.Kind == "range" && v.From == 0 {
		if v.From = v.Next; len(v.Entries) > 0 {
			v.From = v.Entries[0].Pos
		}
	}
	w.keep(&v)
	return &v, r.code
}

func (w *world) read(s *session, node int, v View) *View {
	if v.Node, v.Session = node, s.n; v.Via == "stale" {
		v.Seen = s.seen
	}
	c := w.clients[s.site][node]
	got, _ := w.look(w.briefly(2*time.Second), v, 6, c, func() *client {
		if node <= spare && rand.N(2) == 0 {
			return w.clients[s.site][rand.N(founders)]
		}
		return c
	})
	if got != nil {
		s.seen = max(s.seen, got.Pos)
	}
	return got
}

// session reads at one random node after another, and writes now and then.
func (w *world) session(site int) {
	s := newSession(site)
	for i := 0; i < 12 && w.loading.Err() == nil; i++ {
		v := View{Kind: "get", Via: []string{"stale", "linearizable"}[rand.N(2)], Prefix: someKey()}
		switch rand.N(8) {
		case 0:
			v.Kind, v.Prefix = "list", "k/"+strconv.Itoa(3+rand.N(7))
		case 1:
			v.Kind, v.Prefix, v.From = "range", "k/", max(w.acked.Load(), 501)-rand.N[uint64](500)
		case 2:
			t := w.roam(w.draft(Append{Site: site, Writes: []Write{put(v.Prefix, 100)}}), 3*time.Second)
			s.seen = max(s.seen, t.Pos, t.AsOf)
		}
		node := w.anyNode()
		if rand.N(2) == 0 {
			node = site
		}
		w.read(s, node, v)
	}
}

func (w *world) compareAndSet(site int) {
	key := "cas/" + strconv.Itoa(rand.N(4))
	s := newSession(site)
	v := w.read(s, site, View{Kind: "get", Via: []string{"stale", "linearizable"}[rand.N(2)], Prefix: key})
	if v == nil {
		return
	}
	at := Cond{Key: key}
	if len(v.Entries) > 0 {
		at.Pos = v.Entries[0].Pos
	}
	t := w.roam(w.draft(Append{Site: site, Writes: []Write{put(key, 60), put(someKey(), 60)}, Conds: []Cond{at}}), patience/2)
	s.seen = max(s.seen, t.Pos, t.AsOf)
	w.read(s, site, View{Kind: "get", Via: "stale", Prefix: key})
}

// lease takes a lease, writes under it, releases it or lets it run out, and writes on regardless.
func (w *world) lease(site int) {
	ttl := seconds(1 + 2*rand.Float64()).Truncate(time.Millisecond)
	got := w.roam(w.draft(Append{Site: site, TTL: ttl, Writes: []Write{put("lease/"+strconv.Itoa(rand.N(4)), 30)}}), patience/2)
	if got.Code != "OK" {
		return
	}
	send := func(a Append) { a.Site = site; w.roam(w.draft(a), 3*time.Second) }
	tied := put("tied/"+strconv.FormatUint(got.Pos, 10), 30)
	tied.Lease = got.Pos
	send(Append{Writes: []Write{tied}})
	for range rand.N(4) {
		send(Append{Renew: got.Pos})
		send(Append{Holding: got.Pos, Writes: []Write{put("fenced", 30)}})
	}
	if rand.N(2) == 0 {
		send(Append{Release: got.Pos})
	}
	for i := 0; i < 4 && sleep(w.loading, ttl/3); i++ {
		send(Append{Holding: got.Pos, Writes: []Write{put("fenced", 30)}})
	}
}

// subscribe follows the log, and resumes at whichever node is given next. One of the whole log stays at its own site.
func (w *world) subscribe(ctx context.Context, site int, prefix string, pick func() int) {
	s, snapshot := newSession(site), prefix != ""
	for sleep(ctx, 200*time.Millisecond) {
		node := pick()
		call, cancel := context.WithCancel(ctx)
		if prefix != "" {
			time.AfterFunc(2*time.Second+rand.N(8*time.Second), cancel)
		}
		paced := prefix != "" || site%2 == 1 // On a busy machine, the paced ones may all fall behind the retention.
		code, wantsSnapshot := w.follow(call, w.clients[site][node], s, View{Node: node, Prefix: prefix}, snapshot, paced)
		cancel()
		snapshot = wantsSnapshot || code == "TRIMMED" || prefix != "" && rand.N(4) == 0
	}
}

// follow is one call of a subscription, to the node and for the prefix of a view.
func (w *world) follow(ctx context.Context, c *client, s *session, of View, snapshot, paced bool) (code string, wantsSnapshot bool) {
	body, acks := io.Pipe()
	context.AfterFunc(ctx, func() { body.Close() })
	method, request := "Log/Subscribe", out{}.num(1, s.seen+1).text(2, of.Prefix).flag(3, snapshot)
	if paced {
		method, request = "Log/SubscribePaced", out{}.bytes(1, request)
	}
	go func() {
		if acks.Write(request.framed()); !paced {
			acks.Close()
		}
	}()
	var keys *View
	start, whole, piece := w.now(), s.seen, false
	r := c.stream(ctx, method, body, func(m in) bool {
		if m.has(6) {
			go acks.Write(out{}.framed())
		}
		v := &View{Kind: "range", Via: "subscription", Node: of.Node, Session: s.n, Service: s.service, Start: start, End: w.now(),
			Prefix: of.Prefix, Seen: s.seen, Pos: m.num(3), Entries: m.entries(2)}
		if m.num(1) == 1 {
			if v.Kind = "list"; keys != nil {
				w.probe("D18", v.Pos == keys.Pos, "a snapshot's later part is as of %d, like the first", keys.Pos)
				v.Entries = append(keys.Entries, v.Entries...)
			}
			keys = v
			return true
		}
		if snapshot && keys == nil {
			keys = &View{Kind: "list", Via: v.Via, Node: v.Node, Start: start, End: v.End, Prefix: v.Prefix, Seen: v.Seen, Pos: v.Pos}
		}
		if keys != nil {
			w.keep(keys)
			s.seen, whole, keys, snapshot = keys.Pos, keys.Pos, nil, false
		}
		if entries := m.all(2); len(entries) > 0 {
			piece = paced && entries[len(entries)-1].num(5) != 0 // `Subscribe` may split none of our requests.
		}
		v.Piece = piece
		if v.From, v.Next = s.seen+1, v.Pos+1; v.Pos != s.seen || len(v.Entries) > 0 {
			w.keep(v)
		}
		if s.seen = v.Pos; !piece {
			whole = v.Pos
		}
		return true
	})
	s.seen = whole // The pieces of an unfinished request are dropped.
	return r.code, snapshot
}

// flood sends appends from many writers at once, each once, until `more` gives none.
func (w *world) flood(writers int, more func() *Append, answered func(*Append, Try)) {
	var group sync.WaitGroup
	for range writers {
		group.Go(func() {
			for a := more(); a != nil; a = more() {
				t, pause := w.attempt(w.briefly(patience), a, a.Site, false)
				if answered(a, t); t.Code != "OK" {
					time.Sleep(pause)
				}
			}
		})
	}
	group.Wait()
}

// readBack reads all the log that a node has, up to at least `end`, and its keys.
func (w *world) readBack(c *client, v View, end uint64) (why string) {
	ctx := w.briefly(time.Minute)
	w.within(5*time.Second, c.connected)
	v.Seen = end
	again := func(v View) *View {
		if w.torn && !w.ruined { // Its log has hundreds of megabytes, so each page has the bound.
			ctx = w.briefly(w.bound)
		}
		for {
			got, code := w.look(ctx, v, 0, c, func() *client { return c })
			if why = code; got != nil || code == "TRIMMED" || !sleep(ctx, 300*time.Millisecond) {
				return got
			}
		}
	}
	for v.Kind = "range"; v.From <= end; {
		if got := again(v); got != nil {
			v.From = got.Next
		} else if why != "TRIMMED" {
			return why
		} else {
			v.From = 0
		}
	}
	v.Kind = "list"
	again(v)
	return why
}
