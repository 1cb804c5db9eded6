package main

// Episodes of volumes and machines that are old, and of honest restarts that must not be taken for such.

import (
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const beyondTheGrace = 13 * time.Second

// Silence is a span in which a node must acknowledge no new append and answer no linearizable read. If Total, it must answer no read at all.
type Silence struct {
	Promise  string
	Node     int
	From, To Time
	Total    bool
}

// pester calls some nodes in every way for a while, whether or not they are members.
func (w *world) pester(span Time, set []int) {
	for end := w.now() + span; w.now() < end; time.Sleep(100 * time.Millisecond) {
		for _, i := range set {
			w.calls.Go(func() {
				w.attempt(w.briefly(3*time.Second), w.draft(Append{Site: i, ID: ID{uint64(w.now())<<4 | uint64(i), 1, 1}, Writes: []Write{put(someKey(), 50)}}), i, false)
			})
			for _, via := range []string{"stale", "linearizable"} {
				w.calls.Go(func() { w.read(newSession(i), i, View{Kind: "get", Via: via, Prefix: someKey()}) })
			}
		}
	}
}

// silent pesters nodes that must answer nothing, and others that have no majority without them.
func (w *world) silent(promise string, span Time, total, stranded []int) {
	from, all := w.now(), slices.Concat(total, stranded)
	w.pester(span, all)
	w.locked(func() {
		for _, i := range all {
			w.record.Silences = append(w.record.Silences, Silence{promise, i, from, w.now(), slices.Contains(total, i)})
		}
	})
}

// moment waits for 5 ms to 2.5 s, so that what follows often strikes in the middle of a start.
func (w *world) moment() { time.Sleep(seconds(0.005 * math.Pow(500, w.rng.Float64()))) }

// waysBack are the ways in which a replica comes to start on old data.
var waysBack = map[string]func(w *world, i int, putBack func()){
	"rolled-back": func(w *world, i int, putBack func()) {
		putBack()
		text, err := w.cliOn(name(i), "vouch", "--source-lost", "--keep-leases", "--config", w.config(i))
		w.probe("A14", err != nil, "vouch refuses a folder that its anchor shows to be old (%.200s)", text)
	},
	"rebooted": func(w *world, i int, putBack func()) { putBack(); w.reboot(true, i) },
	"new-host": func(w *world, i int, putBack func()) { putBack(); w.rehost(i) },
	"renamed":  func(w *world, i int, putBack func()) { putBack(); w.rename(i) },
	"overlaid": func(w *world, i int, putBack func()) { // An old copy is unpacked over the current files.
		current := filepath.Join(w.dir, "current")
		copyDir(w.data(i)+"/.", current)
		putBack()
		mustRun("cp", "-a", w.data(i)+"/.", current)
		mustRun("cp", "-a", current+"/.", w.data(i)+"/")
	},
	"rolled-back-twice": func(w *world, i int, putBack func()) { putBack(); w.start(i); w.moment(); putBack() },
	"new-host-twice":    func(w *world, i int, putBack func()) { putBack(); w.rehost(i); w.start(i); w.moment(); putBack() },
	"there-and-back": func(w *world, i int, putBack func()) {
		home := w.host(name(i))
		putBack()
		w.rehost(i)
		w.start(i)
		w.moment()
		w.kill(i)
		w.changeHost(i, func(h *host) { *h = home })
	},
	"power-lost-in-doubt": func(w *world, i int, putBack func()) {
		putBack()
		mustRun("sync", "--file-system", hostDisk(i)) // As the kernel does within half a minute.
		for range 3 {
			w.start(i)
			w.moment()
			w.reboot(false, i)
		}
	},
	"founding-folder": func(w *world, i int, _ func()) { w.swap(i, w.founding(i)); w.followRename(i) },
}

// forget cuts three replicas off, and lets the other four commit. It then stops those four, some of which have a snapshot from before that.
func (w *world) forget(snapshot func(i int) (putBack func())) (missed []int, putBack map[int]func()) {
	w.settle("D30")
	missed, rest := w.split(3, 3)
	w.net.Both(missed, others(missed...), cut)
	w.hold(1, 1)
	putBack = map[int]func(){}
	for _, i := range rest[:1+w.rng.IntN(3)] {
		putBack[i] = snapshot(i)
	}
	w.expect(w.commitsAt(rest[0], patience), "four commit after the snapshot")
	w.moment()
	w.kill(rest...)
	w.hold(0.5, 0.5) // What they sent has arrived or is lost.
	w.net.Both(missed, others(), mend)
	return missed, putBack
}

// oldVolumes start old volumes beside the three that missed their votes, while all who know better stay away beyond the grace.
func oldVolumes(ways ...string) (episodes []episode) {
	for _, way := range ways {
		episodes = append(episodes, func(w *world) {
			missed, putBack := w.forget(func(i int) func() { return w.image(i, w.disk(i)) })
			old := slices.Sorted(maps.Keys(putBack))
			w.note("old-volume", "%v, %s, beside %v", old, way, missed)
			for _, i := range old {
				waysBack[way](w, i, putBack[i])
			}
			w.start(old...)
			w.silent("A14", beyondTheGrace, old, missed)
			w.kill(slices.Concat(old, missed)...)
			w.start(slices.Concat(old, missed)...)
			w.silent("A14", 3*time.Second, old, missed)
			w.settle("A14")
		})
	}
	return episodes
}

// restoredMachines puts whole machines back, with their anchors. Those who know better return after so many seconds.
func restoredMachines(away float64) episode {
	return func(w *world) {
		missed, putBack := w.forget(func(i int) func() { return w.image(i, w.disk(i), hostDisk(i)) })
		old := slices.Sorted(maps.Keys(putBack))
		w.note("restored-machine", "%v, beside %v for %v s", old, missed, away)
		for _, i := range old {
			putBack[i]()
			w.reboot(true, i)
		}
		w.start(old...)
		if w.coin() { // A restart within the new boot must not count as proof.
			w.hold(0, 1)
			w.kill(old...)
			w.start(old...)
		}
		w.silent("A16", seconds(away), nil, slices.Concat(old, missed))
		w.settle("A16")
	}
}

// foundedTwice deploys a founding folder again, beside three members that have never run.
func foundedTwice(w *world) {
	w.expect(w.commitsAt(0, patience), "four founders commit")
	w.kill(w.members()...)
	again := w.rng.IntN(4)
	w.note("founding-folder", "%v, beside %v", again, w.unborn)
	w.swap(again, w.founding(again))
	w.change(w.unborn, func(n *node) { n.away = false })
	w.start(append(w.unborn, again)...)
	w.silent("A14", beyondTheGrace, []int{again}, w.unborn)
	w.settle("A14")
}

// staleSource moves a replica to a new host, by a copy or by `rejoin`. Later its old host starts again with the old volume,
// which matches that host's anchor. It meets two that missed the move, and one that saw only the move.
func staleSource(rejoin bool) episode {
	return func(w *world) {
		w.settle("D30")
		missed, rest := w.split(3, 3)
		i := rest[0]
		w.note("stale-source", "%v, beside %v; it rejoined: %v", i, missed, rejoin)
		w.net.Both(missed[:2], others(), cut)
		w.kill(i)
		home, putBack := w.host(name(i)), w.image(i, w.disk(i))
		putBack()
		if w.rehost(i); rejoin {
			w.swap(i, "")
		}
		w.start(i)
		if !w.probe("A14", w.within(time.Minute, w.clients[i][i].ready), "%s returns by itself on a new host, beside four others", name(i)) {
			return
		}
		w.net.Both(missed, others(), cut)
		w.hold(2, 3)
		w.kill(rest...)
		putBack()
		w.changeHost(i, func(h *host) { *h = home })
		w.hold(0.5, 0.5)
		w.net.Both(missed, others(), mend)
		w.start(i)
		w.silent("A14", beyondTheGrace, nil, append(missed, i))
		w.settle("A14")
	}
}

// Obstacle is what a replica's status gave as the reason why it does not serve.
type Obstacle struct {
	Node int
	At   Time
	Text string
}

func (w *world) watchObstacles() {
	for i := range founders {
		var last string
		w.repeat(30*time.Millisecond, func() {
			if text := string(w.clients[i][i].status().get(4).bytes); text != last {
				last = text
				w.locked(func() { w.record.Obstacles = append(w.record.Obstacles, Obstacle{i, w.now(), text}) })
			}
		})
	}
}

// honestTrouble restarts any set again and again, in each way that the documents say needs no operator.
func honestTrouble(w *world) {
	w.settle("D30")
	for range 14 {
		some, _ := w.split(3, 7)
		way := []string{"kill", "reboot", "power-loss", "power-loss", "volume-lost-power", "anchor-synced", "mv", "damaged-anchor", "full-host"}[w.rng.IntN(9)]
		w.note(way, "%v", some)
		w.kill(some...)
		for _, i := range some {
			ballast := filepath.Join(hostDisk(i), "ballast")
			switch os.Remove(ballast); way {
			case "reboot", "power-loss":
				w.reboot(way == "reboot", i)
			case "volume-lost-power":
				w.powerOff(i)
			case "anchor-synced":
				mustRun("sync", "--file-system", hostDisk(i))
				w.reboot(false, i)
			case "mv":
				w.rename(i)
			case "damaged-anchor":
				paths, _ := files(w.anchors(name(i)))
				for _, path := range paths {
					content := must(os.ReadFile(path))
					content[w.rng.IntN(len(content))] ^= 1 << w.rng.IntN(8)
					ensure(os.WriteFile(path, content, 0o600))
				}
			case "full-host":
				os.WriteFile(ballast, make([]byte, 16<<20), 0o600)
			}
		}
		w.start(some...)
		w.moment()
	}
	for _, i := range w.members() {
		os.Remove(filepath.Join(hostDisk(i), "ballast"))
	}
	gone, _ := w.split(3, 3)
	w.note("kill", "%v", gone)
	w.kill(gone...)
	w.prove()
	w.settle("A15")
}

// containers replaces containers that keep their anchors inside. In the end the operator heeds the warning, and mounts lasting folders in all at once.
func containers(w *world) {
	for round := range 16 {
		some, rest := w.split(3, 7)
		if round%8 == 7 {
			some, rest = w.split(4, 4)
			w.kill(rest...)
		}
		w.note("new-container", "%v", some)
		w.kill(some...)
		for _, i := range some {
			ensure(os.RemoveAll(w.anchors(name(i))))
		}
		w.start(some...)
		if w.moment(); round%8 == 7 {
			w.prove()
			w.settle("A15")
		}
	}
	w.note("lasting-anchors", "")
	w.kill(w.members()...)
	for _, i := range w.members() {
		ensure(syscall.Unmount(hostDisk(i), syscall.MNT_DETACH))
	}
	w.settle("A15")
}

// rebootBlackout is blackout, for whole machines.
func rebootBlackout(w *world) {
	w.settle("D30")
	missed, rest := w.split(3, 3)
	w.net.Both(missed, others(), cut)
	w.hold(1, 4)
	w.note("reboot-all", "%v were cut off, and return with only %v", missed, rest[0])
	w.reboot(false, w.members()...)
	w.net.Both(missed, others(), mend)
	w.start(append(missed, rest[0])...)
	w.prove()
	w.settle("A15")
}

// rollingReboot reboots five machines in turn while two are down, each as soon as the last is ready.
func rollingReboot(w *world) {
	w.settle("D30")
	gone, rest := w.split(2, 2)
	w.note("rolling-reboot", "%v, while %v are down", rest, gone)
	w.kill(gone...)
	for _, i := range rest {
		w.reboot(w.coin(), i)
		w.start(i)
		w.probe("A15", w.within(patience, w.clients[i][i].ready), "%s is ready 20 s after its reboot", name(i))
	}
	w.settle("A15")
}
