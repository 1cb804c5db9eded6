package main

// Episodes around a replica that returns empty or far behind, and two of the network and the followers.

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// stock appends so many bytes through some replicas: under keys of their own, or without a key.
func (w *world) stock(bytes int, keyed bool, through []int) {
	const size = 100e3
	var sent, taken atomic.Int64
	label, end := w.rng.Uint32(), w.now()+150*time.Second
	w.flood(60, func() *Append {
		if taken.Load()*size >= int64(bytes) || w.now() > end {
			return nil
		}
		n, key := sent.Add(1), ""
		if keyed {
			key = fmt.Sprintf("fill/%x/%d", label, n)
		}
		return w.draft(Append{Site: through[int(n)%len(through)], Writes: []Write{put(key, size)}})
	}, func(_ *Append, t Try) {
		if t.Code == "OK" {
			taken.Add(1)
		}
	})
	w.say("%d of %d MB were taken", taken.Load()*size/1e6, bytes/1e6)
	w.expect(w.tight.Load() || taken.Load()*size >= int64(bytes), "the cluster takes %d MB in 150 s", bytes/1e6)
}

// readsAfterRejoin asks a replica for stale reads from the moment that it starts on an empty or old disk, far from its peers.
func readsAfterRejoin(old bool) episode {
	return func(w *world) {
		w.settle("D30")
		one, rest := w.split(1, 1)
		i, folder := one[0], ""
		if old {
			folder = w.snapshot("old", i)(i)
		}
		w.hold(8, 10)
		w.kill(i)
		w.swap(i, folder)
		w.note(map[bool]string{true: "old-disk", false: "wipe"}[old], "%v, and it is read at once", i)
		renewal := Renewal{Node: i, At: w.now()}
		w.locked(func() { w.record.Renewals = append(w.record.Renewals, renewal) })
		w.net.Both(one, rest, delayed(seconds(w.between(0.1, 0.3))))
		w.start(i)
		for end := w.now() + 8*time.Second; w.now() < end; time.Sleep(10 * time.Millisecond) {
			v := []View{{Kind: "get", Prefix: someKey()}, {Kind: "list", Prefix: "k/29"}}[rand.N(2)]
			v.Via = "stale"
			w.calls.Go(func() { w.read(newSession(i), i, v) })
		}
		w.settle("D26")
	}
}

// wipeEachInTurn does as an operator who replaces all disks: each as soon as the last one's replica is ready.
// Once it has the keys its downlink is thin, unless the replica makes the operator wait for that.
func wipeEachInTurn(w *world) {
	w.stock(60e6, false, w.members())
	w.settle("D30")
	end := w.acked.Load()
	all, _ := w.split(founders, founders)
	for _, i := range all {
		w.note("wipe", "%v, since all are ready", i)
		w.kill(i)
		w.swap(i, "")
		w.start(i)
		c := w.clients[i][i]
		w.within(time.Minute, func() bool { return c.status().sub(11).has(1) || c.ready() })
		if w.net.CapDownlink(i, 1.1e6); !w.within(8*time.Second, c.ready) {
			w.net.CapDownlink(i, 0)
		}
		if !w.probe("D26", w.within(90*time.Second, c.ready), "%s is ready 90 s after its rejoin", name(i)) {
			break
		}
	}
	for _, i := range all {
		w.net.CapDownlink(i, 0)
	}
	if w.ruined = !w.census(end); !w.ruined {
		w.settle("D26")
	}
}

// rejoinsAndThenFailures leaves a majority of which three have lately replaced a disk that had run for longer.
func rejoinsAndThenFailures(w *world) {
	w.hold(90, 95)
	some, rest := w.split(3, 3)
	for _, i := range some {
		w.note("wipe", "%v", i)
		w.kill(i)
		w.swap(i, "")
		if w.settle("D26"); w.ruined {
			return
		}
	}
	w.note("kill", "%v", rest[1:])
	w.kill(rest[1:]...)
	w.stock(160e6, false, append(some, rest[0]))
	w.prove()
	w.heal()
}

// copierIsNeeded has three fail while a fourth, whose disk is intact and 200 MB behind, takes most of a minute to copy the state.
func copierIsNeeded(w *world) {
	gone, rest := w.split(3, 3)
	copier := rest[0]
	w.note("kill", "%v", copier)
	w.kill(copier)
	w.stock(140e6, false, without(w.members(), copier))
	w.stock(60e6, true, without(w.members(), copier))
	w.hold(3, 3)
	w.note("far-behind", "%v returns, with a downlink of 10 Mbit/s", copier)
	w.net.CapDownlink(copier, 1.25e6)
	w.start(copier)
	w.expect(w.within(patience, func() bool { return w.clients[copier][copier].status().has(11) }), "%s copies the state", name(copier))
	w.note("kill", "%v", gone)
	w.kill(gone...)
	w.hold(12, 12)
	w.prove()
	w.net.CapDownlink(copier, 0)
	w.settle("B16")
}

// jitter delays each packet between replicas by a draw of its own, so that they overtake each other. None is lost.
func jitter(lo, hi float64) episode {
	return func(w *world) {
		most := seconds(w.between(lo, hi))
		w.note("jitter", "of up to %v", most.Round(time.Millisecond))
		w.locked(func() { w.record.Faults[len(w.record.Faults)-1].End = w.now() + 25*time.Second })
		w.net.Set(w.members(), w.members(), func(l *link) { l.Jitter = most })
		w.hold(25, 25)
		w.prove()
		w.settle("D30")
	}
}

// drift lets the delay of one follower's links wander by up to 30 ms. They have no limit and lose nothing, so it must keep up.
func drift(w *world) {
	f := wholeFollower
	keepsUp := func() bool { return w.within(5*time.Second, func() bool { return w.lacks(f, 0) == "" }) }
	if w.hold(12, 12); !w.expect(keepsUp(), "%s keeps up before its links drift", name(f)) {
		return
	}
	w.note("drift", "of %v", f)
	for end, ms, goal := w.now()+40*time.Second, 0, 0; w.now() < end; time.Sleep(4 * time.Millisecond) {
		if ms += cmp.Compare(goal, ms); ms == goal {
			goal = rand.N(31)
		}
		w.net.Both([]int{f}, w.sources[f], delayed(Time(ms)*time.Millisecond))
	}
	v := w.read(newSession(f), f, View{Kind: "get", Via: "stale", Prefix: "k/0"})
	if w.probe("D49", v != nil && v.Staleness != nil, "%s answers a stale read", name(f)) {
		w.probe("B12", *v.Staleness < 10*time.Second, "%s is under 10 s stale on an idle link whose delay drifts (%v)", name(f), *v.Staleness)
	}
	w.settle("D49")
}

// largeBatches rewrites many keys at a time, and reads them at the followers, which are cut off and restarted meanwhile.
func largeBatches(w *world) {
	ctx, stop := context.WithCancel(w.ctx)
	var group sync.WaitGroup
	often := func(gap Time, f func()) {
		group.Go(func() {
			for sleep(ctx, rand.N(2*gap)) {
				f()
			}
		})
	}
	often(300*time.Millisecond, func() {
		writes := make([]Write, 50+rand.N(400))
		for i := range writes {
			writes[i] = put(fmt.Sprintf("k/batch/%02d", i%40), 200+rand.N(1500))
		}
		w.roam(w.draft(Append{Site: rand.N(founders), Writes: writes}), patience)
	})
	for _, node := range append(w.members()[:2], followers...) {
		for _, via := range []string{"stale", "linearizable"} {
			c := w.clients[node][node]
			often(30*time.Millisecond, func() {
				w.look(w.briefly(2*time.Second), View{Kind: "list", Via: via, Node: node, Prefix: "k/batch/"}, 0, c, func() *client { return c })
			})
		}
	}
	w.note("large-batches", "")
	for range 4 {
		w.hold(4, 6)
		f := followers[w.rng.IntN(2)]
		w.note("follower-fault", "%v is cut off, and restarts", f)
		w.net.Both([]int{f}, w.sources[f], cut)
		w.hold(1.5, 2)
		w.kill(f)
		w.start(f)
		w.hold(1, 2)
		w.heal()
	}
	stop()
	group.Wait()
}
