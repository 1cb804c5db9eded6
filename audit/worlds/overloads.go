package main

// The overloads of `torn-disks`.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

func floodKey() string { return fmt.Sprint("flood/", rand.N(4)) }

// crowdOf has so many callers of a new service work again and again, until it is stopped.
func (w *world) crowdOf(count int, service string, work func(me *caller, i int, over *atomic.Bool)) (stop func(meanwhile func())) {
	s := w.certify(service)
	w.grant(service, "write flood/")
	var over atomic.Bool
	var writers sync.WaitGroup
	for i := range count {
		writers.Go(func() {
			for me := w.caller(s); !over.Load(); {
				work(me, i, &over)
			}
		})
	}
	return func(meanwhile func()) { over.Store(true); meanwhile(); writers.Wait() }
}

// floodAndFail offers far more than narrow links carry, while one replica is killed, one paused and one loses power.
// The ordinary load, which is another service's, must go on committing.
func floodAndFail(w *world) {
	n := w.shuffled()
	doors := []int{n[0], n[1], n[2], n[3], wholeFollower}
	w.narrow(2 * mebibyte)
	w.note("flood", "%v", doors)
	stop := w.crowdOf(150, "flooder", func(me *caller, i int, _ *atomic.Bool) {
		l := me.prepare(Append{Writes: []Write{put(floodKey(), 20), put(floodKey(), oneOf(2_000, 100_000, mebibyte, mebibyte)), put(floodKey(), 20)}})
		// Most are never sent again, so that their refusal must be final.
		if l.send(oneOf(doors...), eitherWay()).Code != "OK" && i%5 == 0 {
			w.retryAsBacklog(l, doors)
		}
		time.Sleep(300 * time.Millisecond)
	})
	time.Sleep(4 * time.Second)
	w.crash(n[0])
	w.pause(n[1])
	w.tearPower(n[2])
	w.commits(n[3:])
	w.revive(n[:3]...)
	time.Sleep(3 * time.Second)
	stop(w.mendAll)
	w.commits(w.everyone())
}

// retryAsBacklog sends marked copies, often to two nodes at once, until one has an outcome.
func (w *world) retryAsBacklog(l letter, doors []int) {
	var settled atomic.Bool
	for goOn := w.insisting(l); !settled.Load() && goOn(); time.Sleep(300 * time.Millisecond) {
		together([]int{oneOf(doors...), oneOf(doors...)}[rand.N(2):], func(i int) {
			if l.send(i, asBacklog).isOutcome() {
				settled.Store(true)
			}
		})
	}
}

// swarm is an overload of many small appends, whose writers give up as the client libraries do. Meanwhile packets are
// suddenly lost, one door dies, and another is cut off with what it holds.
func swarm(w *world) {
	n := w.shuffled()
	doors := []int{n[0], n[1], n[2], wholeFollower}
	w.narrow(fiveMegabits)
	w.note("flood", "%v", doors)
	stop := w.crowdOf(1000, "swarmer", func(me *caller, i int, over *atomic.Bool) {
		defer time.Sleep(rand.N(time.Second))
		if i%100 == 0 {
			me.byCommand(put(floodKey(), 8000), oneOf("2s", "5s"), oneOf(doors...), oneOf(doors...))
			return
		}
		l := me.prepare(Append{Writes: []Write{put(floodKey(), 8000)}})
		for last := l.send(oneOf(doors...), piped); last.Code == "BUSY" && !over.Load() && rand.N(3) > 0; last = l.send(oneOf(doors...), asBacklog) {
			time.Sleep(last.RetryAfter)
		}
	})
	time.Sleep(5 * time.Second)
	w.spoilLinks("loss", "30% on narrow links", around(n, link{Rate: fiveMegabits, Loss: 0.3}))
	time.Sleep(3 * time.Second)
	w.crash(n[0])
	w.spoilLinks("one-way cut", n[1], func(_, to int) link { return link{Rate: fiveMegabits, Cut: to == n[1]} })
	w.commits(n[2:])
	w.mendAll()
	time.Sleep(2 * time.Second)
	stop(func() {})
	w.commits(w.everyone())
}

// expectOverloads keeps a run from passing if its floods gave the usual rules nothing hard to judge.
func (w *world) expectOverloads() {
	var backlog, large bool
	w.locked(func() {
		backlog = slices.ContainsFunc(w.record.Appends, func(a *Append) bool { return a.wasBacklog() && a.acknowledged().End < forever })
		large = slices.ContainsFunc(w.record.Appends, func(a *Append) bool {
			return len(a.Writes) > 1 && a.Writes[1].Size == mebibyte && a.acknowledged().End == forever
		})
	})
	w.expect(backlog, "an append is acknowledged after it was sent as backlog")
	w.expect(large, "a batch with the largest value is given up")
}

// pileUp leaves 20,000 linearizable reads at a replica that is cut off. Until it has let them all go, no
// stale read may be refused, not even on their stream.
func pileUp(w *world) {
	n := w.shuffled()
	lone := n[0]
	w.partition(n[1:])
	time.Sleep(500 * time.Millisecond)
	crowd := w.service(w.app.name, w.app.dir)
	defer crowd.hangUp()
	var over atomic.Bool
	var readers sync.WaitGroup
	for _, s := range []*service{crowd, crowd, w.app} {
		readers.Go(func() {
			for me := w.caller(s); !over.Load(); time.Sleep(100 * time.Millisecond) {
				v := oneOf(View{Kind: "get", Prefix: someKey()}, View{Kind: "list", Prefix: "cas/"}, View{Kind: "range", Prefix: "k/10", From: max(me.seen, 100) - 99})
				v.Via = "stale"
				w.want("D14", fmt.Sprint("a stale ", v.Kind, " at ", name(lone)), true, me.read(lone, v, func() int { return lone }) != nil)
			}
		})
	}
	answers := map[string]int{}
	together(make([]int, 20_000), func(int) {
		r := crowd.at(lone).ask(w.bound, callGet, out{}.text(1, "w/progress"), piped)
		w.locked(func() { answers[r.code]++ })
	})
	over.Store(true)
	readers.Wait()
	w.want("D14", fmt.Sprint("those that waited are let go ", answers), true, answers["UNAVAILABLE"] > 0 && answers["UNAVAILABLE"]+answers["BUSY"] == 20_000)
	c := w.root.at(lone)
	w.want("D62", "the status of "+name(lone)+" names an obstacle", true, w.eventually(func() bool {
		status := c.fullStatus()
		return status.Name == name(lone) && status.Obstacle != ""
	}))
	w.want("D62", "/readyz at "+name(lone), "503", c.fetch("GET", "/readyz")[:3])
	w.want("D62", "/livez at "+name(lone), "200", c.fetch("GET", "/livez")[:3])
}
