package main

// The world `soak`: random faults on one cluster for a long time, with each node's memory recorded.

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// Usage is what one node's process held at one time.
type Usage struct {
	At                  Time
	Node                int
	Veteran             bool `json:",omitempty"` // Its process is never restarted.
	Memory, Disk, Files int  // Resident bytes, bytes in its data folder, and open descriptors.
}

// flatSpan is the shortest soak in which memory must be flat. In a shorter one, the bounded caches and tables are still filling.
const flatSpan = 30 * time.Minute

func init() {
	addRule(rule{"A57", "memory does not grow with time", true, func(m *model, t *tally) {
		if len(m.Usage) == 0 || m.Usage[len(m.Usage)-1].At < flatSpan {
			return
		}
		for node := range sites {
			if slices.ContainsFunc(m.Usage, func(u Usage) bool { return u.Node == node && u.Veteran }) {
				quarters := m.medians(node, 4, func(u Usage) int { return u.Memory >> 20 })
				t.require(quarters[3] <= quarters[1]*11/10+16, "%s held %v MiB in the four quarters", name(node), quarters)
			}
		}
	}}, func(f forger) bool {
		f.Usage = slices.Clone(f.Usage)
		for i := range f.Usage {
			f.Usage[i].Memory += int(f.Usage[i].At.Minutes() * (5 << 20))
		}
		return len(f.Usage) > 0 && f.Usage[len(f.Usage)-1].At >= flatSpan
	})
}

// soak draws one episode after another. A restart would hide a leak, so three replicas and a follower are paused wherever others are killed.
func soak(w *world) {
	veterans, _ := w.split(3, 3)
	w.change(append(veterans, wholeFollower), func(n *node) { n.veteran = true })
	w.calls.Go(func() {
		for sleep(w.loading, 5*time.Second) {
			w.noteUsage()
		}
	})
	othersDisks := func(w *world) {
		w.settle("D30")
		all, _ := w.split(founders, founders)
		some := without(all, veterans...)[:1+w.rng.IntN(3)]
		w.spoilDisks(some, without(all, some...))
	}
	episodes := []episode{minorityFails, minorityFails, minorityFails, minorityFails, killAnySet, soundFourRestart, majorityShifts,
		laggardsAreNeeded, partialLinks, followerFails, noMajority, overload, othersDisks}
	for w.now().Minutes() < *soakMinutes && !w.ruined {
		if w.rng.IntN(4) == 0 {
			w.weather()
		}
		episodes[w.rng.IntN(len(episodes))](w)
	}
}

func (w *world) noteUsage() {
	for _, i := range w.everyone() {
		n := w.node(i)
		if memory := n.process.Memory("VmRSS:"); memory > 0 && n.process.Running() {
			_, disk := files(w.data(i))
			open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", n.process.Process.Pid))
			w.locked(func() { w.record.Usage = append(w.record.Usage, Usage{w.now(), i, n.veteran, memory, disk, len(open)}) })
		}
	}
}

// medians divides the soak into equal spans, and gives the median of a node's samples in each.
func (r *Record) medians(node, spans int, of func(Usage) int) []int {
	samples, medians := make([][]int, spans), make([]int, spans)
	for _, u := range r.Usage {
		if span := u.At * Time(spans) / (r.Usage[len(r.Usage)-1].At + 1); u.Node == node {
			samples[span] = append(samples[span], of(u))
		}
	}
	for span, values := range samples {
		if slices.Sort(values); len(values) > 0 {
			medians[span] = values[len(values)/2]
		}
	}
	return medians
}

func (r *Record) printUsage() {
	for node := range sites {
		own := slices.DeleteFunc(slices.Clone(r.Usage), func(u Usage) bool { return u.Node != node })
		if len(own) == 0 {
			continue
		}
		eighths := func(of func(Usage) int) string { return strings.Trim(fmt.Sprint(r.medians(node, 8, of)), "[]") }
		peak := slices.MaxFunc(own, func(a, b Usage) int { return cmp.Compare(a.Memory, b.Memory) })
		fmt.Printf("    %s (never restarted: %v), median of each eighth: memory %s MiB (peak %d); disk %s MiB; open files %s\n", name(node), peak.Veteran,
			eighths(func(u Usage) int { return u.Memory >> 20 }), peak.Memory>>20, eighths(func(u Usage) int { return u.Disk >> 20 }), eighths(func(u Usage) int { return u.Files }))
	}
}
