package main

// The world bulk: tens of thousands of appends a second under faults, with every answer checked. The usual record
// takes too much memory and time for that, so this world has a compact one, and rules to match.

import (
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"quorumline/audit/relay"
)

const bulkSpan = 80 * time.Second

// Bulk is what the world's clients sent and got. An append is known by its number, from 1, and its value is made from that.
type Bulk struct {
	Seed         uint64 // Of the values.
	Rate         int
	Began, Ended Time // The load.
	Retained     int
	Appends      []BulkAppend
	Repeats      []Sighting     // Acknowledgements after an append's first.
	Refusals     map[string]int // Of appends, by code.
	Gets         []BulkGet
	Feeds        [2][]Sighting // Two subscribers, which move among the replicas.
	Copies       [founders]BulkCopy
}

type BulkAppend struct {
	Key        uint32
	Pos        uint64
	Start, End Time // End is that of its first acknowledgement.
}

// A Sighting is an entry that a replica showed. N is 0 unless its key and value are an append's, byte for byte.
type Sighting struct{ Pos, N uint32 }

type BulkGet struct {
	Key        uint32
	Stale      bool
	Start, End Time   // End is 0 if it got no answer, or an error.
	Seen, Pos  uint64 // Seen is the highest position that its session had seen before.
	Entry      Sighting
}

// BulkCopy is what one replica had at the end.
type BulkCopy struct {
	Log, Keys     []Sighting
	LogAt, KeysAt uint64 // The positions of the two reads, or 0 if they failed.
}

// inOneRegion puts the replicas 20 to 60 ms apart each way, on links that keep their order.
func inOneRegion(*rand.Rand) *relay.Conditions {
	c := &relay.Conditions{Climate: relay.Climate{Segmented: true}}
	for i := range sites {
		for j := range sites {
			c.Distance[i][j] = Time(1+(i+j)%3) * 20 * time.Millisecond
		}
	}
	return c
}

// collectRarely trades memory for the cores that the replicas need.
func collectRarely() { debug.SetGCPercent(300) }

// bulkFaults has up to three at once. Which replica a victim is depends on the seed.
var bulkFaults = []struct {
	from, to float64 // Seconds of the load.
	victim   int
	kind     string
}{
	{6, 10, 0, "kill"}, {15, 25, 1, "pause"}, {20, 26, 2, "cut"}, {34, 39, 3, "reboot"}, {35, 38, 4, "kill"},
	{36, 40, 5, "pause"}, {45, 48, 2, "slow"}, {50, 52, 6, "terminate"}, {58, 58, 0, "wipe"}, {66, 70, 1, "cut"},
}

// strike makes a replica fail, and returns what ends that.
func (w *world) strike(kind string, i int) (end func()) {
	w.note(kind, "%v", i)
	one := []int{i}
	switch kind {
	case "pause":
		w.signal(syscall.SIGSTOP, i)
		return func() { w.signal(syscall.SIGCONT, i) }
	case "cut":
		w.net.Both(one, others(), cut)
		return func() { w.net.Both(one, others(), mend) }
	case "slow":
		w.net.Both(one, others(), delayed(time.Second))
		return func() { w.net.Both(one, others(), mend) }
	case "terminate":
		w.terminate(i)
	case "kill":
		w.kill(i)
	case "reboot":
		w.kill(i)
		w.changeHost(i, func(h *host) { h.boot++ })
	case "wipe":
		w.kill(i)
		w.swap(i, "")
	}
	return func() { w.start(i) }
}

func (w *world) playBulk() {
	collectRarely()
	load := w.connectBulk()
	w.record.Bulk = load.Bulk
	var group sync.WaitGroup
	victims := w.rng.Perm(founders)
	for _, f := range bulkFaults {
		group.Go(func() {
			time.Sleep(seconds(f.from))
			end := w.strike(f.kind, victims[f.victim])
			time.Sleep(seconds(f.to - f.from))
			end()
		})
	}
	load.offer()
	group.Wait()
	w.note("kill", "all seven, with appends open")
	w.kill(w.members()...)
	w.start(w.members()...)
	w.within(time.Minute, load.settled)
	time.Sleep(3 * time.Second) // For the subscribers.
	w.stopLoad()
	load.running.Wait()
	w.settle("D30")
	for _, i := range w.members() {
		group.Go(func() { load.readBack(i) })
	}
	group.Wait()
	w.kill(w.members()...)
}
