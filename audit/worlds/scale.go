package main

// The brief's full rate, and a network far slower than any timer expects.

import (
	"slices"
	"sync"
	"time"
)

// p99 is that of the appends that began in a span at sites other than `but`, once all have been answered or have run out of patience.
func (w *world) p99(from, to Time, but int) (wait Time, count int) {
	w.prove()
	var waits []Time
	w.locked(func() {
		for _, a := range w.record.Appends {
			if a.Start < from || a.Start > to || a.Site == but {
				continue
			} else if a.Stays {
				waits = append(waits, a.End-a.Start)
			} else if w.waiting[a] {
				waits = append(waits, w.now()-a.Start)
			}
		}
	})
	if slices.Sort(waits); len(waits) == 0 {
		return forever, 0
	}
	return waits[len(waits)*99/100], len(waits)
}

// peak has all seven write at the full rate. Then one misses more than is retained, and catches up.
func peak(w *world) {
	began := w.now()
	w.hold(12, 12)
	wait, count := w.p99(began, w.now(), -1)
	w.say("%d appends, p99 %v", count, wait)
	w.expect(float64(count) > 0.7*12*w.rate, "the full rate is offered (%d in 12 s)", count)
	w.probe("B14", wait < 10*time.Second, "the p99 at the full rate is under 10 s (%v)", wait)
	one, rest := w.split(1, 1)
	w.note("isolate", "%v", one)
	w.net.Both(one, others(), cut)
	w.hold(22, 22)
	_, used := files(w.data(rest[0]))
	w.probe("D58", used < w.retained*3/2+2<<20+256<<20, "%s stays within its bound on disk beside a replica that is away (%d MB)", name(rest[0]), used/1e6)
	began = w.now()
	w.settle("B16")
	wait, count = w.p99(began, w.now(), one[0])
	w.say("%d appends, p99 %v", count, wait)
	w.probe("B17", wait < 1500*time.Millisecond, "the others' p99 during a catch-up is under 1.5 s (%v)", wait)
}

// slowEverything starts four replicas afresh, with round trips of 8 s.
func slowEverything(w *world) {
	_, rest := w.split(3, 3)
	w.note("slow", "every link takes 4 s more, and only %v restart", rest)
	w.kill(w.members()...)
	w.net.Set(w.members(), w.members(), delayed(4*time.Second))
	w.start(rest...)
	var group sync.WaitGroup
	for _, i := range rest {
		group.Go(func() { w.probe("B10", w.commitsAt(i, 4*time.Minute), "%s commits over round trips of 8 s", name(i)) })
	}
	group.Wait()
	w.settle("B10")
}
