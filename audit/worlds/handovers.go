package main

// Torn worlds with so little history that whoever falls behind must jump. Everything is written through one replica, the source.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	leastHistory = "history_bytes = 1048576"
	theSource    = 0
	handoverGap  = 32 * mebibyte
	handoverSize = 512
)

// A handover takes away the source of a catch-up while the others still fetch the older log, over links that make that slow.
type handover struct {
	*world
	jumped atomic.Bool // A replica was seen to fetch the keyed state, and not merely the slots that it had missed.
}

func handOver(name string, voters int, story func(*handover)) plan {
	return tornPlan(plan{name: name, voters: voters, thin: true, consensus: leastHistory, needs: basicNeeds}, func(w *world) {
		h := &handover{world: w}
		w.recovers()
		story(h)
		w.mendAll()
		w.recovers()
		w.expect(h.jumped.Load(), "a replica skips entries")
		w.finishTorn()
	})
}

// write overwrites a few keys, so that nearly every entry is one that a jump skips.
func (h *handover) write(count int) (acknowledged bool) {
	a := Append{Bare: true}
	for range count {
		a.Writes = append(a.Writes, put(fmt.Sprint("h/", rand.N(4)), handoverSize))
	}
	return h.caller(h.root).prepare(a).send(theSource, piped).Code == "OK"
}

func (h *handover) fill(bytes int) {
	const writers, batch = 32, 64
	var stuck atomic.Bool
	together(make([]int, writers), func(int) {
		for range bytes / writers / batch / handoverSize {
			if !h.eventually(func() bool { return h.write(batch) }) {
				stuck.Store(true)
			}
		}
	})
	h.want(commitPromise, "appends through the source are stuck", false, stuck.Load())
}

// trickle keeps small appends coming until it is stopped.
func (h *handover) trickle() (stop func()) {
	var over atomic.Bool
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			for ; !over.Load(); time.Sleep(20 * time.Millisecond) {
				h.write(1)
			}
		})
	}
	return func() { over.Store(true); writers.Wait() }
}

// catchUp returns as soon as these replicas vote and have got as far as the source is now.
func (h *handover) catchUp(set ...int) {
	goal := h.root.at(theSource).fullStatus().Position
	together(set, func(i int) {
		h.want(recoveryPromise, name(i)+" catches up", true, h.eventually(func() bool {
			status := h.root.at(i).fullStatus()
			h.jumped.CompareAndSwap(false, status.CatchUp != nil)
			return status.Position >= goal && status.Voting
		}))
	})
}

// leaveBehind lets a bare majority commit. All of those but the source then lose power, and with it the
// last entries of their stores. The rest catch up from the source, and go so far that the first must jump too.
func (h *handover) leaveBehind() (witnesses []int, stopWriting func()) {
	all := h.members()
	majority := len(all)/2 + 1
	h.partition(all[:majority])
	h.fill(handoverGap)
	stopWriting = h.trickle()
	h.tearPower(all[1:majority]...)
	h.narrow(mebibyte)
	h.catchUp(all[majority:]...)
	h.fill(2 * mebibyte)
	return all[1:majority], stopWriting
}

// loseDisks loses a minority of the disks, which is all but one of those that were there.
func loseDisks(h *handover) {
	witnesses, stopWriting := h.leaveBehind()
	h.putBack(theSource, nil)
	stopWriting()
	for _, i := range witnesses[1:] {
		h.putBack(i, nil)
	}
}

func removeSource(h *handover) {
	witnesses, stopWriting := h.leaveBehind()
	defer stopWriting()
	h.revive(witnesses[0])
	h.catchUp(witnesses...)
	h.retire()
}

// removeFounder leaves the log to two newcomers, which have none of it but what they have fetched.
func removeFounder(h *handover) {
	h.fill(handoverGap / 2)
	defer h.trickle()()
	h.narrow(mebibyte)
	for _, i := range []int{1, 2} {
		h.note("member add", "%d", i)
		ensure(h.operate([]int{theSource}, "member", "add", memberSpec(i), "--cluster", h.founded()))
		h.install(i)
	}
	h.revive(1, 2)
	h.catchUp(1, 2)
	h.retire()
}

// retire asks for the source's removal until it is granted, and destroys it once the change has had time to be synced.
func (h *handover) retire() {
	h.want("D43", "the source is removed in the end", true, h.eventually(func() bool {
		return h.operate(h.members()[1:], "member", "remove", name(theSource)) == nil
	}))
	h.note("member remove", "%d", theSource)
	time.Sleep(3 * time.Second)
	h.crash(theSource)
	h.change([]int{theSource}, func(n *node) { n.member = false })
}

// loseTrack has appends written while those who hold them hear nothing, and has their IDs forgotten meanwhile.
// One holder is a replica that must then jump. The other is a follower, whose source dies. Neither may claim that
// the attempt wrote nothing, as ID_TOO_OLD would.
func loseTrack(w *world) {
	deaf, holders := []int{3, 4}, []int{3, wholeFollower}
	newcomer := func() letter { return w.caller(w.root).prepare(putting("h/new")) }
	w.recovers()
	w.admitFollower(wholeFollower, "forward", deaf[1:])
	for _, i := range holders {
		w.eventually(func() bool { return newcomer().send(i, piped).Code == "OK" })
	}
	w.spoilLinks("one-way cut", deaf, func(_, to int) link { return link{Cut: slices.Contains(deaf, to)} })
	strays, answers := make([]letter, 40), make([]Try, 40)
	var open sync.WaitGroup
	for i := range strays {
		strays[i] = newcomer()
		open.Go(func() { answers[i] = strays[i].sendWithin(2*w.bound, holders[i%2], piped) })
	}
	time.Sleep(200 * time.Millisecond)
	w.pause(wholeFollower)
	w.crash(deaf[1])
	together(make([]int, 2000), func(int) { // More identities than the 50,000 that are remembered.
		for range 30 {
			w.eventually(func() bool { return newcomer().send(theSource, piped).Code == "OK" })
		}
	})
	w.mendAll()
	open.Wait()
	w.recovers()
	forgotten := make([]bool, len(strays))
	for i, l := range strays {
		forgotten[i] = l.send(theSource, piped).Code == "ID_TOO_OLD"
	}
	log, whole := w.wholeLog(theSource, "linearizable")
	w.want(recoveryPromise, "the source gives its log", true, whole)
	drawn := false
	for i, l := range strays {
		written := slices.ContainsFunc(log, func(e Entry) bool { return e.at(0) == l.Writes[0].Entry })
		w.probe("D4", written && answers[i].mayHaveWritten() || !written && answers[i].Code != "OK", "who loses track says so: %v got %v, and is written: %v", l.Append, answers[i], written)
		drawn = drawn || written && forgotten[i]
	}
	w.expect(drawn, "an open append is written and forgotten")
	w.finishTorn()
}
