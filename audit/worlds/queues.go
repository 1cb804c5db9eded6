package main

// Waiters for locks, who queue as append.proto says, and the rules for their order.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

const queuedLocks, placeTTL, queuedTTL = "lease/queue/", 5 * time.Second, 5 * time.Second

// Wait is one client's attempt to get a lock.
type Wait struct {
	Key, Value string
	Start      Time
	Queued     Time   // When it first had a ticket, or 0.
	Until      Time   // It surely kept that place until then, unless it got the lock.
	Token      uint64 // If it got the lock.
	Got        Time
}

func (o out) fixed(field int, v uint64) out {
	return binary.LittleEndian.AppendUint64(append(o, byte(field<<3|1)), v)
}

func (w *world) startWaiters() {
	for site := range founders {
		for range 3 {
			w.repeat(100*time.Millisecond, func() {
				w.waitForLock(site, fmt.Sprint(queuedLocks, rand.N(3)), []string{"tries once", "tries once", "gives up", "dies", "waits"}[min(4, rand.N(25))])
			})
		}
	}
}

// sendOnce tries an append at one node after another, under one ID, until it has an outcome.
func (w *world) sendOnce(site int, fields out) (r reply, node int) {
	request := append(out{}.bytes(1, w.newID(1).encode()), fields...)
	for node = site; ; node = w.anyNode() {
		r = w.clients[site][node].call(w.briefly(2*time.Second), callAppend, request, false)
		if (Try{Code: r.code}).isOutcome() || !sleep(w.loading, 100*time.Millisecond) {
			return r, node
		}
	}
}

func (w *world) waitForLock(site int, key, manner string) (wait Wait) {
	id := rand.Uint64() | 1
	wait = Wait{Key: key, Value: fmt.Sprint("waiter ", id), Start: w.now()}
	defer w.locked(func() { w.record.Waits = append(w.record.Waits, wait) })
	terms := out{}.text(1, key).text(2, wait.Value).num(3, uint64(queuedTTL.Milliseconds()))
	claim := out{}.bytes(17, terms.fixed(4, id).num(5, uint64(placeTTL.Milliseconds())))
	if manner == "tries once" {
		claim = out{}.bytes(6, terms.flag(4, true))
	}
	var sent Time
	var fence string
	for wait.Token == 0 {
		sent = w.now()
		r, node := w.sendOnce(site, claim)
		ticket := r.body.num(12)
		if r.code != "OK" || w.loading.Err() != nil {
			return wait
		} else if ticket == 0 {
			wait.Token, fence = r.body.num(1), string(r.body.get(3).bytes)
			break
		}
		if wait.Queued == 0 {
			wait.Queued, wait.Until = w.now(), sent+placeTTL
		} else if w.now() < wait.Until {
			wait.Until = sent + placeTTL
		}
		if manner == "dies" {
			return wait
		} else if manner == "gives up" && oneIn(2) {
			wait.Until = min(wait.Until, w.now())
			w.sendOnce(site, out{}.bytes(18, out{}.text(1, key).fixed(2, id)))
			return wait
		}
		ctx := w.briefly(sent + placeTTL/3 - w.now())
		turn := w.clients[site][[]int{node, w.anyNode()}[rand.N(2)]].stream(ctx, "Log/AwaitTurn", bytes.NewReader(out{}.fixed(1, id).num(2, ticket).framed()), func(m in) bool {
			wait.Token, fence = m.num(1), string(m.get(2).bytes)
			return false
		})
		if turn.code != "OK" {
			<-ctx.Done()
		}
	}
	wait.Got = w.now()
	time.Sleep(rand.N(200 * time.Millisecond))
	h := Hold{Key: key, Fence: fence, Token: wait.Token, From: wait.Got, To: min(w.now(), sent+queuedTTL*9/10)}
	if oneIn(30) { // It works for as long as it may, and never unlocks.
		h.To = sent + queuedTTL*9/10
	} else {
		w.sendOnce(site, out{}.num(8, wait.Token).flag(10, true))
	}
	w.locked(func() { w.record.Holds = append(w.record.Holds, h) })
	return wait
}

// deadWaiters queues behind eight waiters that die. At worst the first is handed the lock, and it runs out.
func deadWaiters(w *world) {
	w.settle("D30")
	w.note("dead-waiters", "")
	const key = queuedLocks + "dead"
	var group sync.WaitGroup
	for range 9 {
		group.Go(func() { w.waitForLock(0, key, "dies") })
	}
	group.Wait()
	got := make(chan Wait, 1)
	w.calls.Go(func() { got <- w.waitForLock(0, key, "waits") })
	w.probe("A52", w.within(placeTTL+queuedTTL+3*time.Second, func() bool { return len(got) > 0 }), "eight dead waiters hold a queue up for no longer than one")
}

// isClaimed says whether an entry is that of a waiter who got its lock.
func (m *model) isClaimed(e Entry) bool {
	return strings.HasPrefix(e.Key, queuedLocks) && slices.ContainsFunc(m.Waits, func(w Wait) bool { return e == entryOf(e.Pos, w.Key, []byte(w.Value), false) })
}

// splitsHandover says whether a position ends a queued lock, and the next grants it.
func (m *model) splitsHandover(pos uint64) bool {
	return m.entry(pos).Del && m.entry(pos).Key == m.entry(pos+1).Key && m.isClaimed(m.entry(pos+1))
}

func init() {
	addRule(rule{"A52", "nobody gets a lock ahead of an earlier waiter who has kept its place", false, func(m *model, t *tally) {
		granted := map[Entry]uint64{} // The log also knows of the grants that nobody heard of.
		for _, e := range slices.Backward(m.log) {
			if strings.HasPrefix(e.Key, queuedLocks) {
				granted[e.at(0)] = e.Pos
			}
		}
		for _, late := range m.Waits {
			if late.Token == 0 {
				continue
			}
			t.require(m.entry(late.Token) == entryOf(late.Token, late.Key, []byte(late.Value), false), "%+v, and the log has %v", late, m.entry(late.Token))
			for _, early := range m.Waits {
				if early.Key == late.Key && 0 < early.Queued && early.Queued < late.Start && min(late.Got, m.seen.reached(late.Token)) < early.Until {
					at := granted[entryOf(0, early.Key, []byte(early.Value), false)]
					t.require(0 < at && at < late.Token, "%+v overtook %+v", late, early)
				}
			}
		}
	}}, func(f forger) bool {
		i := slices.IndexFunc(f.Waits, func(w Wait) bool { return w.Token != 0 })
		if i >= 0 {
			f.Waits = append(slices.Clone(f.Waits), Wait{Key: f.Waits[i].Key, Value: "passed over", Queued: 1, Until: forever})
		}
		return i >= 0
	})
}
