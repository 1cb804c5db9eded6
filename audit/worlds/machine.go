package main

// Signs that the machine, and not the cluster, caused a stall. They are printed beside a world's breaches, and excuse none.

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// watchMachine notes the longest time for which the check itself did not run, and the largest share of the cores that a hypervisor took in 10 s.
func (w *world) watchMachine() {
	stolen := func() Time {
		stat := string(must(os.ReadFile("/proc/stat")))
		return Time(must(strconv.Atoi(strings.Fields(stat)[8]))) * 10 * time.Millisecond / Time(strings.Count(stat, "\ncpu"))
	}
	since, before := w.now(), stolen()
	for last := w.now(); sleep(w.loading, 100*time.Millisecond); last = w.now() {
		now := w.now()
		w.record.Frozen = max(w.record.Frozen, now-last)
		if now-since > 10*time.Second {
			w.record.StolenPercent = max(w.record.StolenPercent, int(100*(stolen()-before)/(now-since)))
			since, before = now, stolen()
		}
	}
}

// timeSyncs keeps syncing disks that no fault touches, to show when the machine itself has held the replicas up.
// The hosts share one, on which each vote syncs an anchor. The other is like the replicas' own.
func (w *world) timeSyncs() {
	if !w.machines && !w.fleeting {
		w.timeSyncsIn(hostsDir())
	}
	if w.ext4 {
		dir := filepath.Join(w.dir, "idle-disk")
		format(dir, 16)
		w.timeSyncsIn(dir)
	}
}

func (w *world) timeSyncsIn(dir string) {
	f := must(os.Create(filepath.Join(dir, "file")))
	w.calls.Go(func() {
		defer f.Close()
		for sleep(w.ctx, 200*time.Millisecond) {
			began := w.now()
			must(f.WriteString("."))
			ensure(f.Sync())
			w.locked(func() { w.record.SlowestSync = max(w.record.SlowestSync, w.now()-began) })
		}
	})
}

func (r *Record) printOverload() {
	if r.RelayLate > 50*time.Millisecond || max(r.Frozen, r.SlowestSync) > time.Second || r.StolenPercent > 20 {
		fmt.Printf("    the machine was overloaded (longest freeze %.1f s, slowest idle sync %.1f s, up to %d%% stolen): a stall may be its doing, and a wrong answer is not\n",
			r.Frozen.Seconds(), r.SlowestSync.Seconds(), r.StolenPercent)
	}
}
