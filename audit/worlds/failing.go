package main

// Episodes of disks that lose power, fail or stall.

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

func mustRun(args ...string) {
	if text, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
		panic(fmt.Sprint(args, ": ", string(text)))
	}
}

// format mounts a new ext4 at a folder, beside which its image lies.
func format(dir string, megabytes int) {
	ensure(os.MkdirAll(dir, 0o700))
	mustRun("mkfs.ext4", "-q", "-m0", "-b4096", "-I256", dir+".img", fmt.Sprint(megabytes, "M"))
	attach(dir)
}

func attach(dir string) {
	mustRun("mount", "-n", "-o", "loop,commit=60,errors=remount-ro,rw", dir+".img", dir)
}

// unplug stops a file system at once, with no flush of its data or its journal.
func unplug(dir string) {
	const shutDown = 0x8004587d
	f, noFlush := must(os.Open(dir)), uint32(2)
	defer f.Close()
	if errno := ioctl(f.Fd(), shutDown, unsafe.Pointer(&noFlush)); errno != 0 {
		panic(errno)
	}
}

func (w *world) detach(dir string) {
	// A child that is being started may hold one of our descriptors for a moment.
	if !w.within(patience, func() bool { return syscall.Unmount(dir, 0) == nil }) {
		panic("cannot unmount " + dir)
	}
}

func (w *world) reattach(dir string) { w.detach(dir); attach(dir) }

func (w *world) powerOff(set ...int) {
	w.kill(set...)
	for _, i := range set {
		unplug(w.disk(i))
	}
	for _, i := range set {
		w.reattach(w.disk(i))
	}
}

// blackout lets four commit alone, and then only one of them returns, with the three that missed it.
func blackout(w *world) {
	w.settle("D30")
	missed, rest := w.split(3, 3)
	w.net.Both(missed, others(), cut)
	w.hold(1, 4)
	w.note("blackout", "%v were cut off, and return with only %v", missed, rest[0])
	w.powerOff(w.members()...)
	w.net.Both(missed, others(), mend)
	w.start(append(missed, rest[0])...)
	w.prove()
	w.heal()
}

// moveAndLosePower moves all folders as operations.md says: stop, copy, delete the source, vouch, start. It asks for no sync.
func moveAndLosePower(w *world) {
	w.hold(5, 8)
	w.note("move", "all seven, by copying")
	w.kill(w.members()...)
	for _, i := range w.members() {
		copyDir(w.data(i), w.data(i)+".moved")
		ensure(os.RemoveAll(w.data(i)))
		ensure(os.Rename(w.data(i)+".moved", w.data(i)))
		w.vouch(name(i), w.config(i))
	}
	w.noteMove(false)
	blackout(w)
}

// powerFlickers takes the power from any set again and again, often in the middle of a start. No operator may be needed.
func powerFlickers(w *world) {
	w.note("power-flickers", "")
	for range 14 {
		some, _ := w.split(3, 7)
		w.powerOff(some...)
		w.start(some...)
		time.Sleep(seconds(0.005 * math.Pow(500, w.rng.Float64())))
	}
	gone, rest := w.split(3, 3)
	w.powerOff(w.members()...)
	w.note("blackout", "%v stay down", gone)
	w.start(rest...)
	w.prove()
	w.settle("B1")
}

// disksDie has three disks fail or turn read-only under their replicas, and come back read-only at first.
func disksDie(w *world) {
	w.settle("D30")
	some, _ := w.split(3, 3)
	w.change(some, func(n *node) { n.unfit = true; n.process.Expected.Store(true) })
	for _, i := range some {
		if w.coin() {
			w.note("dead-disk", "%v", i)
			unplug(w.disk(i))
		} else {
			w.note("read-only", "%v", i)
			ensure(syscall.Mount("", w.disk(i), "", syscall.MS_REMOUNT, "abort"))
		}
	}
	for _, i := range some {
		code := w.node(i).process.Exits(patience)
		w.probe("D28", code == 1, "%s exits with 1 when its disk fails (%d)", name(i), code)
		w.kill(i)
		w.reattach(w.disk(i))
		ensure(syscall.Mount("", w.disk(i), "", syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
		w.launch(true, []int{i})
		code = w.node(i).process.Exits(patience)
		w.probe("D28", code == 1, "%s exits with 1 on a read-only disk (%d)", name(i), code)
		w.kill(i)
		w.reattach(w.disk(i))
	}
	w.prove()
	w.settle("D30")
}

// The ways in which a call can fail.
func changes() *ailment {
	kinds := [][]string{{"write"}, {"sync"}, {"rename"}, {"remove"}, {"create"}, {"resize"}, {"rename", "remove", "create", "resize"}}[rand.N(7)]
	return &ailment{kinds: kinds, errno: []syscall.Errno{syscall.EIO, syscall.EROFS}[rand.N(2)]}
}

func lackOfRoom() *ailment {
	kinds := [][]string{{"write"}, {"write", "sync"}, {"rename", "create", "resize"}, {"write", "rename", "create", "resize", "remove"}}[rand.N(4)]
	return &ailment{kinds: kinds, errno: []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT}[rand.N(2)]}
}

func reads() *ailment {
	return &ailment{kinds: [][]string{{"read"}, {"read"}, {"open"}, {"list"}, {"stat"}, {"read", "open", "list", "stat"}}[rand.N(6)], errno: syscall.EIO}
}

// ioErrors fails a call now and then at some replicas, and starts each again when it exits, as systemd would. A failed call does
// nothing, so every disk survives. In the end all lose power, which takes whatever was believed to be synced and was not.
func ioErrors(count int, draw func() *ailment) episode {
	return func(w *world) {
		w.settle("D30")
		some, _ := w.split(count, count)
		w.note("io-errors", "%v: such as %q", some, draw().errno)
		w.tight.Store(count > 3)
		w.change(some, func(n *node) { n.unfit = true; n.process.Expected.Store(true) })
		ctx, end := context.WithTimeout(w.ctx, 12*time.Second)
		defer end()
		var group sync.WaitGroup
		for _, i := range some {
			group.Go(func() {
				for ctx.Err() == nil {
					a, p := draw(), w.node(i).process
					a.part, a.chance = []string{"", "wal", "store", "store"}[rand.N(4)], 0.01*math.Pow(100, rand.Float64())
					w.ailments[i].Store(a)
					if !p.Running() || rand.N(3) == 0 { // So that starts are struck too.
						w.kill(i)
						w.launch(true, []int{i})
						p = w.node(i).process
					}
					code := p.Exits(rand.N(2 * time.Second))
					if w.ailments[i].Store(nil); code == -2 && p.Failed.Load() != nil {
						code = p.Exits(patience)
						w.probe("D28", code != -2, "%s stops after a %s", name(i), *p.Failed.Load())
					}
					if code != -2 {
						w.probe("D28", code == 1, "%s exits with 1, if at all, when %v under %q get %q (%v)", name(i), a.kinds, a.part, a.errno, p.ProcessState)
						if w.launch(true, []int{i}); rand.N(2) == 0 {
							sleep(ctx, rand.N(time.Second))
						}
					}
				}
			})
		}
		group.Wait()
		w.hold(1, 3)
		w.note("blackout", "")
		w.powerOff(w.members()...)
		w.settle("D30")
		w.tight.Store(false)
		if !w.ruined {
			w.census(w.acked.Load())
		}
	}
}

// stall holds some replicas' calls under a part of their data folders, until the function that it returns is called.
func (w *world) stall(set []int, part string, kinds ...string) (resume func()) {
	w.note("stall", "%v: %q %v", set, part, kinds)
	w.change(set, func(n *node) { n.unfit = true })
	for _, i := range set {
		w.ailments[i].Store(&ailment{part: part, kinds: kinds, chance: 1})
	}
	return func() {
		for _, i := range set {
			w.expect(w.ailments[i].Swap(nil).struck.Load() > 0, "a call of %s is held", name(i))
		}
	}
}

// commitsAt says whether a fresh append through a node is acknowledged in time.
func (w *world) commitsAt(i int, limit Time) bool {
	ctx, a := w.briefly(limit), w.draft(Append{Site: i, Writes: []Write{put(someKey(), 50)}})
	for {
		if t, pause := w.attempt(ctx, a, i, false); t.Code == "OK" || !sleep(ctx, pause) {
			return t.Code == "OK"
		}
	}
}

// minorityStalls hangs three disks, among them the followers' first sources. The followers know other replicas.
func minorityStalls(part string) episode {
	return func(w *world) {
		w.settle("D30")
		spared := w.sources[wholeFollower][w.rng.IntN(3)]
		some := without(w.sources[wholeFollower], spared)
		some = append(some, without(w.members(), w.sources[wholeFollower]...)[w.rng.IntN(4)])
		resume := w.stall(some, part)
		w.hold(20, 22)
		w.prove()
		var group sync.WaitGroup
		group.Go(func() {
			w.probe("B13", w.within(patience, func() bool { return w.lacks(wholeFollower, 0) == "" }), "a follower with one sound source answers linearizable reads while %q hangs at the others", part)
		})
		for _, i := range some {
			group.Go(func() {
				c := w.clients[i][i]
				w.probe("D62", c.status() != nil, "%s tells its status while %q hangs", name(i), part)
				serves := w.commitsAt(i, 10*time.Second) && c.call(w.briefly(10*time.Second), callGet, out{}.text(1, "k/0"), false).code == "OK"
				w.probe("D62", serves || !c.ready(), "%s, whose %q has hung for 30 s, either serves or fails /readyz", name(i), part)
			})
		}
		if group.Wait(); w.coin() {
			w.note("kill", "%v", some)
			w.kill(some...)
		}
		resume()
		w.settle("D30")
	}
}

func majorityOfSyncsStalls(w *world) {
	w.settle("D30")
	some, _ := w.split(4, 7)
	resume := w.stall(some, "", "sync")
	w.hold(1, 1)
	var group sync.WaitGroup
	for _, i := range w.members() {
		group.Go(func() {
			w.probe("D1", !w.commitsAt(i, 12*time.Second), "%s acknowledges nothing while %d disks do not sync", name(i), len(some))
		})
	}
	group.Wait()
	resume()
	w.settle("D30")
}

// allStoresStall offers 400 MB meanwhile, or as much as is taken in 30 s.
func allStoresStall(w *world) {
	w.settle("D30")
	resume := w.stall(w.members(), "store")
	end, offered := w.now()+30*time.Second, make(chan struct{}, 400e6/int(200e3))
	w.flood(40, func() *Append {
		select {
		case offered <- struct{}{}:
			if w.now() < end {
				return w.draft(Append{Site: rand.N(founders), Writes: []Write{put("", 200e3)}})
			}
		default:
		}
		return nil
	}, func(*Append, Try) {})
	for _, i := range w.members() {
		w.measure(i, w.node(i).process)
	}
	resume()
	w.settle("D30")
}

// longAbsence keeps a replica and a follower away for seven minutes of other faults, which outlasts the epochs that are remembered.
func longAbsence(w *world) {
	away, rest := w.split(1, 1)
	w.note("long-absence", "%v and %v", away, prefixFollower)
	w.kill(away[0], prefixFollower)
	w.change(append(away, prefixFollower), func(n *node) { n.away = true })
	for end := w.now() + 7*time.Minute; w.now() < end; w.hold(15, 25) {
		w.rng.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
		stop := w.misbehave(rest[:1+w.rng.IntN(2)])
		w.hold(2, 6)
		w.prove()
		stop()
	}
	w.change(append(away, prefixFollower), func(n *node) { n.away = false })
	w.heal()
	w.note("kill", "%v", rest[:3])
	w.kill(rest[:3]...)
	w.prove()
	w.settle("B16")
}

// refusedWrites has three file systems refuse every write, even in place, as a full one that copies on write does.
func refusedWrites(restart bool) episode {
	return func(w *world) {
		w.settle("D30")
		some, _ := w.split(3, 3)
		w.note("refused-writes", "%v; they restart: %v", some, restart)
		w.change(some, func(n *node) { n.unfit = true })
		for _, i := range some {
			w.ailments[i].Store(&ailment{kinds: []string{"write"}, chance: 1, errno: syscall.ENOSPC})
		}
		if w.hold(8, 8); restart {
			w.kill(some...)
			w.start(some...)
		}
		w.prove()
		for _, i := range some {
			w.probe("D36", w.within(5*time.Second, func() bool { return w.clients[i][i].status() != nil }), "%s runs on a disk that refuses writes, and tells its status", name(i))
			w.probe("D38", w.within(5*time.Second, func() bool {
				return w.read(newSession(i), i, View{Kind: "get", Via: "stale", Prefix: "k/0"}) != nil
			}), "%s answers stale reads on a disk that refuses writes", name(i))
			w.ailments[i].Store(nil)
		}
		w.settle("D38")
	}
}

// followerDisksFail gives the followers every kind of error, and takes their power now and then. What they answer must stay true.
func followerDisksFail(w *world) {
	w.note("io-errors", "%v, with losses of power", followers)
	for range 30 {
		f, a := followers[w.rng.IntN(2)], []func() *ailment{changes, lackOfRoom, reads}[w.rng.IntN(3)]()
		a.chance = 0.01 * math.Pow(100, w.rng.Float64())
		w.node(f).process.Expected.Store(true)
		w.ailments[f].Store(a)
		if w.hold(0.5, 2); w.coin() {
			w.powerOff(f)
		}
		w.launch(true, []int{f})
		w.hold(0, 0.5)
		w.ailments[f].Store(nil)
		w.hold(0.2, 0.4)
		w.launch(true, []int{f})
	}
	w.kill(followers...)
	w.settle("D49")
}

// backUpAndLosePower takes the power from the spare disk as soon as each command has said that it is done.
func backUpAndLosePower(w *world) {
	w.hold(5, 5)
	losePower := func(after string) {
		w.note("power-loss", "after %s", after)
		unplug(w.disk(spare))
		w.reattach(w.disk(spare))
	}
	b := w.backUpTo(filepath.Join(w.disk(spare), "backup"))
	if !w.probe("D45", b.end > 0, "a sound cluster gives a backup") {
		return
	}
	losePower("backup")
	dir, listen := filepath.Join(w.disk(spare), "restored"), loopback(restorePort+1).String()
	text, err := w.cli("restore", b.path, "--open", "--out", dir, "--member", fmt.Sprintf("r=%s,%s", loopback(restorePort), listen))
	if !w.probe("D45", err == nil, "a backup outlasts a loss of power (%.200s)", text) {
		return
	}
	config := filepath.Join(dir, "r", "config.toml")
	p := w.spawn("restored", true, "serve", "--config", config)
	w.readBackup(direct(w.briefly(time.Minute), listen), b, "k/", "the restored cluster")
	p.Process.Kill()
	<-p.Done
	losePower("restore, and a start")
	p = w.spawn("restored", true, "serve", "--config", config)
	if w.probe("D46", p.Exits(3*time.Second) == -2, "a restored replica starts again after a loss of power") {
		w.readBackup(direct(w.briefly(time.Minute), listen), b, "k/", "the restored cluster, after a loss of power,")
	}
	p.Process.Kill()
	<-p.Done
}
