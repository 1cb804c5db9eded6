package main

// The torn worlds' load: closed loops of callers that insist on an outcome, at any node and by either way.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A caller is one identity and one session of a service.
type caller struct {
	w       *world
	service *service
	id      ID
	*session
}

func (w *world) caller(s *service) *caller {
	return &caller{w, s, w.newID(0), &session{n: int(sessions.Add(1)), service: s.name}}
}

func oneOf[T any](items ...T) T { return items[rand.N(len(items))] }

// anyAsked also draws removed members that still run.
func (w *world) anyAsked() int {
	all := rand.Perm(sites)
	return all[slices.IndexFunc(all, func(i int) bool { n := w.node(i); return !n.away && (n.member || n.asked || i > spare) })]
}

func putting(key string) Append { return Append{Writes: []Write{put(key, 0)}} }

// A letter is an append in the record, which can be sent any number of times.
type letter struct {
	*Append
	from *service
}

func (c *caller) prepare(a Append) letter {
	if a.Service = c.service.name; a.ID == (ID{}) {
		c.id.Seq++
		a.ID = c.id
	}
	return letter{c.w.draft(a), c.service}
}

func (l letter) send(node int, how way) Try { return l.sendWithin(callTime, node, how) }

func (l letter) sendWithin(limit Time, node int, how way) Try {
	t := Try{Node: node, Start: l.from.w.now(), Backlog: how == asBacklog}
	return l.from.w.enter(l.Append, t, l.from.at(node).ask(limit, callAppend, l.encode(), how))
}

func (c *caller) insist(a Append) Try { return c.deliver(c.prepare(a)) }

// insisting notes that a letter must get an outcome, and returns whether there is still time for that.
func (w *world) insisting(l letter) (goOn func() bool) {
	w.locked(func() { l.Insisted = true })
	end := w.now() + 3*w.bound
	return func() bool { return w.now() < end && !w.stalled.Load() && w.ctx.Err() == nil }
}

// deliver sends to one node after another until there is an outcome, and leaves earlier attempts open.
// One time in five it starts at three nodes at once.
func (c *caller) deliver(l letter) Try {
	answers, done := make(chan Try), make(chan struct{})
	defer close(done)
	for goOn, copies := c.w.insisting(l), oneOf(1, 1, 1, 1, 3); goOn(); copies = 1 {
		for range copies {
			c.w.calls.Go(func() {
				select {
				case answers <- l.send(c.w.anyAsked(), eitherWay()):
				case <-done:
				}
			})
		}
		select {
		case t := <-answers:
			if t.isOutcome() || t.Code == "ID_TOO_OLD" {
				c.seen = max(c.seen, t.Pos)
				return t
			}
			time.Sleep(100 * time.Millisecond)
		case <-time.After(time.Second):
		}
	}
	return Try{Code: "LOST"}
}

// through appends by way of one node alone, and returns its last answer.
func (c *caller) through(node int, l letter) (last Try) {
	c.w.eventually(func() bool { last = l.send(node, alone); return last.isOutcome() })
	return last
}

// read records an answer, or returns nil. A listing takes each later page from the node that `next` gives.
func (c *caller) read(node int, v View, next func() int) *View {
	if v.Node, v.Session, v.Service = node, c.n, c.service.name; v.Via == "stale" {
		v.Seen = c.seen
	}
	got, _ := c.w.look(c.w.ctx, v, map[string]uint64{"list": 40}[v.Kind], c.service.at(node), func() *client { return c.service.at(next()) })
	if got != nil {
		c.seen = max(c.seen, got.Pos)
	}
	return got
}

func (c *caller) get(node int, via, key string) *View {
	return c.read(node, View{Kind: "get", Via: via, Prefix: key}, nil)
}

// wholeLog reads from position 1 to the end. It says so if the node will not give all of it.
func (w *world) wholeLog(node int, via string) (log []Entry, whole bool) {
	me, v := w.caller(w.root), View{Kind: "range", Via: via, From: 1}
	for {
		var page *View
		if !w.eventually(func() bool { page = me.read(node, v, nil); return page != nil }) {
			return nil, false
		}
		if log = append(log, page.Entries...); page.Next > page.Pos {
			return log, true
		}
		v.Via, v.From = "stale", page.Next
	}
}

// startTornLoad returns the function that ends it, and then retries appends from all through the run.
func (w *world) startTornLoad(share int) (stop func()) {
	var workers sync.WaitGroup
	repeat := func(count int, every Time, work func(*caller)) {
		for range (count + share - 1) / share {
			me := w.caller(w.app)
			workers.Go(func() {
				for w.loading.Err() == nil {
					next := time.After(rand.N(2 * every))
					work(me)
					<-next
				}
			})
		}
	}
	var kept []letter
	resend := func(me *caller) {
		var old []letter
		if w.locked(func() { old = kept }); len(old) > 0 {
			me.deliver(oneOf(old...))
		}
	}
	// Each write takes a new identity, so that the cluster has to forget old ones before their last retries.
	repeat(130, 150*time.Millisecond, func(me *caller) {
		me.id = w.newID(0)
		l := me.prepare(someBatch())
		if me.deliver(l); rand.N(20) == 0 {
			w.locked(func() { kept = append(kept, l) })
		}
	})
	repeat(4, 100*time.Millisecond, resend)
	repeat(10, 300*time.Millisecond, (*caller).writeOnce)
	// This identity is too old, once any has been forgotten.
	repeat(2, 300*time.Millisecond, func(me *caller) { me.id = w.newID(0); me.id.Born = 1; me.writeOnce() })
	repeat(4, 500*time.Millisecond, (*caller).writeInOrder)
	repeat(2, 500*time.Millisecond, func(me *caller) { me.byCommand(put(someKey(), 0), oneOf("150ms", "2s"), w.anyAsked(), w.anyAsked()) })
	repeat(18, 100*time.Millisecond, (*caller).compareAndSet)
	repeat(10, 300*time.Millisecond, (*caller).holdLease)
	repeat(40, 100*time.Millisecond, (*caller).readSomething)
	repeat(6, 300*time.Millisecond, func(me *caller) { me.subscribe(oneOf("k/", "k/1", "cas/", "lease/")) })
	repeat(1, time.Second, (*caller).loseRights)
	return func() {
		w.stopLoad()
		workers.Wait()
		together(make([]int, 100), func(int) {
			me := w.caller(w.app)
			for range 5 {
				resend(me)
			}
		})
	}
}

func someRegister() string { return fmt.Sprint("cas/", rand.N(8)) }

// someBatch begins with a put, by which it can be found in the log even if it is never answered.
func someBatch() Append {
	writes := []Write{put(someKey(), oneOf(0, 100, 100, 1000))}
	if rand.N(2000) == 0 {
		writes[0].Size = 300_000
	}
	for range oneOf(0, 0, 0, 0, 0, 0, 1, 4) {
		writes = append(writes, oneOf(put(someKey(), 0), remove(someKey()), put("", 0)))
	}
	return Append{Writes: writes}
}

// writeOnce never retries, so a refusal must be final.
func (c *caller) writeOnce() { c.prepare(someBatch()).send(c.w.anyAsked(), eitherWay()) }

// byCommand goes through the project's own client, with so little time that it often gives up.
func (c *caller) byCommand(write Write, timeout string, through ...int) {
	const nothingWritten = 5
	a := c.w.draft(Append{Service: c.service.name, Writes: []Write{write}})
	t := Try{Node: -1, Start: c.w.now(), Code: "LOST"}
	output, err := c.w.commandOn(c.w.ctx, "operator", []string{"append", "--key", write.Key, string(a.value(0)),
		endpointsOf(through), "--credentials", c.w.serviceDir(c.service.name), "--timeout", timeout}).Output()
	if exit, failed := errors.AsType[*exec.ExitError](err); failed && exit.ExitCode() == nothingWritten {
		t.Code = "UNAVAILABLE"
	} else if err == nil {
		t.Pos, _ = strconv.ParseUint(strings.TrimSpace(string(output)), 10, 64)
		t.Code, t.AsOf = "OK", t.Pos
	}
	t.End = c.w.now()
	c.w.locked(func() { a.Tries = append(a.Tries, t) })
}

// writeInOrder sends three appends at once, each naming the one before.
func (c *caller) writeInOrder() {
	var letters []letter
	for i := range 3 {
		a := someBatch()
		if i > 0 {
			a.After = c.id.Seq
		}
		letters = append(letters, c.prepare(a))
	}
	together(letters, func(l letter) { c.w.caller(c.service).deliver(l) })
}

// compareAndSet sends some of its appends twice, since a failure too must be repeated.
func (c *caller) compareAndSet() {
	at := Cond{Key: someRegister()}
	v := c.get(c.w.anyAsked(), "linearizable", at.Key)
	if v == nil {
		return
	}
	for _, e := range v.Entries {
		at.Pos = e.Pos
	}
	l := c.prepare(Append{Conds: []Cond{at}, Writes: append([]Write{put(at.Key, 0)}, someBatch().Writes...)})
	for range oneOf(1, 1, 2) {
		c.deliver(l)
	}
}

// holdLease fights for a lease and writes under it. Then it releases it, or oversleeps, and writes on.
func (c *caller) holdLease() {
	won := c.insist(Append{TTL: oneOf[Time](1, 2, 4) * time.Second, Writes: []Write{put(fmt.Sprint("lease/", rand.N(6)), 0)}})
	if won.Code != "OK" {
		return
	}
	write := func(key string, tiedTo uint64) string {
		return c.insist(Append{Holding: won.Pos, Writes: []Write{{Entry: Entry{Key: key}, Lease: tiedTo}}}).Code
	}
	write(fmt.Sprint("tied/", won.Pos), won.Pos)
	for range rand.N(3) {
		c.insist(Append{Renew: won.Pos})
		write("fenced", 0)
	}
	if rand.N(2) == 0 {
		c.insist(Append{Release: won.Pos})
	}
	c.w.eventually(func() bool { return write("fenced", 0) != "OK" })
	c.insist(Append{Renew: won.Pos})
}

func (c *caller) readSomething() {
	v := oneOf(
		View{Kind: "get", Prefix: someKey()}, View{Kind: "get", Prefix: someKey()},
		View{Kind: "get", Prefix: someKey()}, View{Kind: "get", Prefix: someRegister()},
		View{Kind: "list", Prefix: oneOf("k/2", "lease/", "tied/", "cas/")},
		View{Kind: "range", Prefix: oneOf("k/10", "cas/"), From: c.w.recently(300)})
	if v.Via = oneOf("stale", "linearizable"); rand.N(10) == 0 {
		c.seen = 0 // A new session, which a replica that is far behind may answer.
	}
	c.read(c.w.anyAsked(), v, c.w.anyAsked)
}

func (w *world) recently(within uint64) uint64 {
	position := w.acked.Load()
	return position + 1 - rand.N(min(position, within)+1)
}

// subscribe follows one node for a while, from a snapshot or from where the session left off.
func (c *caller) subscribe(prefix string) {
	ctx, cancel := context.WithTimeout(c.w.ctx, Time(1+rand.N(5))*time.Second)
	defer cancel()
	node := c.w.anyAsked()
	c.w.follow(ctx, c.service.at(node), c.session, View{Node: node, Prefix: prefix}, rand.N(3) == 0, false)
}

// loseRights revokes a new service while it writes, reads and subscribes everywhere.
func (c *caller) loseRights() {
	w := c.w
	c.id.Seq++
	doomed := w.certify(fmt.Sprint("brief", c.id.Seq))
	defer doomed.hangUp()
	w.grant(doomed.name, "write k/")
	var over atomic.Bool
	defer over.Store(true)
	follow := func(c *caller) { c.seen = w.acked.Load(); c.subscribe("k/") }
	list := func(c *caller) { c.read(w.anyAsked(), View{Kind: "list", Via: "stale", Prefix: "k/10"}, w.anyAsked) }
	scan := func(c *caller) {
		c.read(w.anyAsked(), View{Kind: "range", Via: "linearizable", Prefix: "k/", From: w.recently(20)}, nil)
	}
	write := func(c *caller) { c.prepare(putting(someKey())).send(w.anyAsked(), eitherWay()) }
	for _, work := range []func(*caller){follow, follow, follow, list, scan, write, write, write, write} {
		w.calls.Go(func() {
			for me := w.caller(doomed); !over.Load(); time.Sleep(100 * time.Millisecond) {
				work(me)
			}
		})
	}
	time.Sleep(2 * time.Second)
	w.grant(doomed.name, "")
	time.Sleep(2 * time.Second)
}
