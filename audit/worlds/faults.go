package main

// The episodes: each makes a fault, holds it, and ends it.

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type episode func(*world)

// note enters a fault in the record.
func (w *world) note(name, format string, args ...any) {
	f := Fault{At: w.now(), Name: name, What: fmt.Sprintf(format, args...)}
	w.locked(func() { w.record.Faults = append(w.record.Faults, f) })
	w.say("%s %s", name, f.What)
}

func (w *world) between(lo, hi float64) float64 { return lo + (hi-lo)*w.rng.Float64() }
func (w *world) hold(lo, hi float64)            { time.Sleep(seconds(w.between(lo, hi))) }
func (w *world) coin() bool                     { return w.rng.IntN(2) == 0 }

func pick[T any](rng *rand.Rand, items ...T) T { return items[rng.IntN(len(items))] }

// split draws from lo to hi members, and returns them and the rest.
func (w *world) split(lo, hi int) (some, rest []int) {
	all := w.members()
	w.rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	k := lo + w.rng.IntN(hi-lo+1)
	return all[:k:k], all[k:]
}

// others lists all sites but these, the followers' too.
func others(set ...int) []int { return without(rand.Perm(sites), set...) }

// misbehave makes some replicas fail in one way each, until the function that it returns is called.
func (w *world) misbehave(set []int) (stop func()) {
	done := make(chan struct{})
	var group sync.WaitGroup
	for _, i := range set {
		one, rest := []int{i}, others(i)
		flap := func(off, on func()) {
			down, up := seconds(w.between(0.1, 2)), seconds(w.between(0.02, 0.4))
			group.Go(func() {
				for {
					off()
					select {
					case <-done:
						return
					case <-time.After(down):
					}
					on()
					time.Sleep(up)
				}
			})
		}
		ways := []string{"kill", "pause", "isolate", "deaf", "mute", "slow", "lossy", "crawl", "stutter", "flap", "crash-loop"}
		way := ways[w.rng.IntN(len(ways))]
		w.note(way, "%v", i)
		switch way {
		case "kill":
			w.kill(i)
		case "pause":
			w.signal(syscall.SIGSTOP, i)
		case "isolate":
			w.net.Both(one, rest, cut)
		case "deaf":
			w.net.Set(rest, one, cut)
		case "mute":
			w.net.Set(one, rest, cut)
		case "slow":
			w.net.Both(one, rest, delayed(1500*time.Millisecond))
		case "lossy":
			loss := w.between(0.2, 0.7)
			w.net.Both(one, rest, func(l *link) { l.Loss = loss })
		case "crawl":
			rate := w.between(10e3, 100e3)
			w.net.Both(one, rest, func(l *link) { l.Rate = rate })
		case "stutter":
			flap(func() { w.signal(syscall.SIGSTOP, i) }, func() { w.signal(syscall.SIGCONT, i) })
		case "flap":
			flap(func() { w.net.Both(one, rest, cut) }, func() { w.net.Both(one, rest, mend) })
		case "crash-loop":
			flap(func() { w.start(i) }, func() { w.kill(i) })
		}
	}
	return func() { close(done); group.Wait(); w.heal() }
}

// weather adds faults that leave every link sound.
func (w *world) weather() {
	some, _ := w.split(1, 7)
	loss, extra := w.between(0, 0.05), seconds(w.between(0, 0.2))
	w.note("weather", "%v: loss %.3f, %v more", some, loss, extra.Round(time.Millisecond))
	w.net.Set(some, others(), func(l *link) { l.Loss, l.Delay = loss, extra })
}

func minorityFails(w *world) {
	some, _ := w.split(1, 3)
	if w.coin() {
		some, _ = w.split(3, 3)
	}
	stop := w.misbehave(some)
	w.hold(2, 6)
	w.prove()
	stop()
	w.hold(0, 2)
}

func killAnySet(w *world) {
	some, _ := w.split(4, 7)
	w.note("kill", "%v", some)
	w.kill(some...)
	w.hold(0, 3)
	w.rng.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
	w.start(some[3:]...) // Just a majority, at first.
	w.prove()
	w.heal()
}

func killAllSeven(w *world) {
	gone, rest := w.split(3, 3)
	w.note("kill-all", "and only %v return at first", rest)
	w.kill(w.everyone()...)
	w.hold(0, 2)
	w.start(rest...)
	w.prove()
	w.start(gone...)
	w.heal()
}

func soundFourRestart(w *world) {
	bad, good := w.split(3, 3)
	stop := w.misbehave(bad)
	w.hold(1, 4)
	w.note("restart-the-sound", "%v", good)
	w.kill(good...)
	w.start(good...)
	w.prove()
	stop()
}

// majorityShifts makes those that missed appends the majority, with only one of those that have them.
func majorityShifts(w *world) {
	first, rest := w.split(3, 3)
	stop := w.misbehave(first)
	w.hold(3, 8)
	w.kill(rest...)
	stop()
	w.note("shift", "%v return, and only %v of the others", first, rest[0])
	w.kill(rest[1:]...)
	w.prove()
	w.heal()
}

// laggardsAreNeeded has three return from beyond the history in memory, just as three others begin to misbehave.
func laggardsAreNeeded(w *world) {
	w.settle("D30")
	away, rest := w.split(3, 3)
	w.note("laggards", "%v are cut off", away)
	w.net.Both(away, others(), cut)
	w.hold(8, 12)
	w.heal()
	stop := w.misbehave(rest[1:])
	w.hold(2, 4)
	w.prove()
	stop()
}

// deafWhileCatchingUp has a replica that is far behind hear nothing for three seconds. After that all its links are sound.
func deafWhileCatchingUp(w *world) {
	one, rest := w.split(1, 1)
	w.note("kill", "%v", one)
	w.kill(one...)
	var sent atomic.Int64
	w.flood(60, func() *Append {
		if n := sent.Add(1); n <= 2000 {
			return w.draft(Append{Site: rest[int(n)%len(rest)], Writes: []Write{put(fmt.Sprint("fill/", n), 30e3)}})
		}
		return nil
	}, func(*Append, Try) {})
	w.note("far-behind", "%v returns, with a downlink of 16 Mbit/s", one)
	w.net.CapDownlink(one[0], 2e6)
	w.start(one...)
	w.hold(5, 5)
	w.prove()
	w.note("deaf", "%v, for 3 s", one)
	w.net.Set(rest, one, cut)
	w.hold(3, 3)
	w.heal()
	w.prove()
	w.net.CapDownlink(one[0], 0)
	w.settle("B16")
}

func partialLinks(w *world) {
	some, rest := w.split(4, 4)
	if w.coin() {
		w.note("star", "%v, around the first", some)
		w.net.Both(rest, w.members(), cut)
		w.net.Both(some[1:], some[1:], cut)
	} else {
		w.note("one-way-cuts", "on a third of the links")
		for range 14 {
			pair, _ := w.split(2, 2)
			w.net.Set(pair[:1], pair[1:], cut)
			w.say("%d no longer reaches %d", pair[0], pair[1])
		}
	}
	w.hold(2, 5)
	w.prove()
	w.heal()
}

// chaos piles up faults in quick succession, with up to three disks lost at a time, and then leaves only four replicas sound.
func chaos(w *world) {
	w.note("chaos", "")
	for end := w.now() + seconds(w.between(8, 20)); w.now() < end; w.hold(0.05, 1.2) {
		var lost []int
		for _, i := range w.members() {
			if n := w.node(i); n.unfit && !n.paused && w.lacks(i, 0) == "" {
				w.change([]int{i}, func(n *node) { n.unfit = false })
			} else if n.unfit {
				lost = append(lost, i)
			}
		}
		some, rest := w.split(1, 4)
		switch dice := w.rng.IntN(12); {
		case dice < 2:
			w.note("kill", "%v", some)
			w.kill(some...)
		case dice < 3:
			w.note("restart", "%v", rest)
			w.kill(rest...)
			w.start(rest...)
		case dice < 4:
			w.note("pause", "%v", some[0])
			w.signal(syscall.SIGSTOP, some[0])
		case dice < 6:
			w.note("one-way-cuts", "%v to %v", some, rest)
			w.net.Set(some, rest, cut)
		case dice < 7:
			w.note("slow", "%v to %v", some, rest)
			w.net.Set(some, rest, delayed(seconds(w.between(0.3, 3))))
		case dice < 9 && len(without(lost, some[0])) < 3:
			w.note("wipe", "%v", some[0])
			w.kill(some[0])
			w.swap(some[0], "")
			w.start(some[0])
		case dice < 10:
			w.say("%v are mended", rest)
			w.net.Both(rest, rest, mend)
			w.signal(syscall.SIGCONT, rest...)
			w.start(rest...)
		default:
			w.say("all are mended")
			w.heal()
		}
	}
	all, _ := w.split(len(w.members()), len(w.members()))
	fit := slices.DeleteFunc(all, func(i int) bool { return w.node(i).unfit })[:4]
	w.note("only-four", "%v are mended", fit)
	stop := w.misbehave(without(w.members(), fit...))
	w.net.Both(fit, fit, mend)
	w.signal(syscall.SIGCONT, fit...)
	w.start(fit...)
	w.prove()
	stop()
	w.settle("D26")
}

// tightQuota sets the cluster's quota near what the usual load holds, so that some of it is refused.
func tightQuota(w *world) {
	for _, limit := range []int{w.size * 150, 16e9} {
		w.note("quota", "%d", limit)
		quota := put(".quotas/cluster", 0)
		quota.Text = fmt.Sprint("live_bytes ", limit)
		w.roam(w.draft(Append{Writes: []Write{quota}}), patience)
		minorityFails(w)
	}
}

// noMajority cuts everyone off. Stale reads must go on, and linearizable ones must not be answered.
func noMajority(w *world) {
	w.settle("D30")
	w.note("no-majority", "")
	some, rest := w.split(3, 3)
	w.net.Both(some, others(some...), cut)
	w.net.Both(rest[:2], others(rest[:2]...), cut)
	w.net.Both(followers, others(), cut)
	w.hold(2, 4)
	for _, i := range w.everyone() {
		promise := map[bool]string{true: "D14", false: "D49"}[i <= spare]
		w.probe(promise, w.read(newSession(i), i, View{Kind: "get", Via: "stale", Prefix: someKey()}) != nil, "%s answers a stale read while cut off", name(i))
	}
	r := w.clients[some[0]][some[0]].call(w.briefly(15*time.Second), callGet, out{}.text(1, "k/0"), false)
	w.probe("D15", r.code == "UNAVAILABLE", "a linearizable read without a majority is refused within 15 s (%s)", r.code)
	w.heal()
	w.prove()
}

// briefsFaults plays the brief's second failure, alone.
func briefsFaults(w *world) {
	w.settle("D30")
	pair, _ := w.split(2, 2)
	w.note("spike-and-pause", "the link %v takes 3 s, and then %v is paused for 30 s", pair, pair[0])
	w.locked(func() { w.record.Faults[len(w.record.Faults)-1].End = w.now() + 36*time.Second })
	w.net.Both(pair[:1], pair[1:], delayed(1500*time.Millisecond))
	w.hold(6, 6)
	w.signal(syscall.SIGSTOP, pair[0])
	w.hold(30, 30)
	w.settle("B16")
}

func rollingRestart(w *world) {
	some, _ := w.split(2, 2)
	for _, i := range some {
		w.note("terminate", "%v", i)
		w.within(patience, w.clients[i][i].ready)
		w.terminate(i)
		w.start(i)
	}
}

func (w *world) terminate(i int) {
	p := w.node(i).process
	p.Expected.Store(true)
	w.signal(syscall.SIGTERM, i)
	code := p.Exits(15 * time.Second)
	w.probe("D31", code == 0, "%s exits with 0 on SIGTERM (%d)", name(i), code)
	w.kill(i)
}

// followerFails leaves its fault in force during the next episode.
func followerFails(w *world) {
	f := followers[w.rng.IntN(2)]
	w.note("follower-fault", "%v", f)
	switch w.rng.IntN(3) {
	case 0:
		w.signal(syscall.SIGSTOP, f)
	case 1:
		w.kill(f)
	case 2:
		w.net.Both([]int{f}, w.sources[f], cut)
		w.kill(f)
		w.start(f)
	}
	minorityFails(w)
}

// overload offers far more than the links carry, in a few large values, beside the usual writers.
func overload(w *world) {
	hogs, _ := w.split(1, 3)
	w.note("overload", "from %v", hogs)
	end := w.now() + seconds(w.between(4, 7))
	var group sync.WaitGroup
	for _, site := range hogs {
		hog := direct(w.briefly(end-w.now()+patience), address(site)) // On an open port, a writer is a connection.
		group.Go(func() {
			var writers sync.WaitGroup
			for range 40 {
				writers.Go(func() {
					for w.now() < end {
						a := w.draft(Append{Site: site, Writes: []Write{put("", 50e3)}})
						if t, pause := w.attemptAt(w.briefly(patience), hog, a, site, false); t.Code != "OK" {
							time.Sleep(pause)
						}
					}
				})
			}
			writers.Wait()
		})
	}
	group.Wait()
	w.prove()
}

// forgetIDs brings more identities than the cluster remembers, so that late retries are too old.
func forgetIDs(w *world) {
	w.note("many-identities", "")
	var count atomic.Int64
	end := w.now() + patience
	w.flood(2000, func() *Append {
		if count.Load() > 52000 || w.now() > end {
			return nil
		}
		return w.draft(Append{Site: rand.N(founders), Writes: []Write{put("", 0)}})
	}, func(_ *Append, t Try) {
		if t.Code == "OK" {
			count.Add(1)
		}
	})
	w.prove()
}

type backup struct {
	path    string
	began   Time
	end     uint64
	options []string // For `restore`.
}

// backUp returns a backup whose end is 0 if it failed.
func (w *world) backUp() backup {
	return w.backUpTo(filepath.Join(w.dir, fmt.Sprint("backup", len(w.backups))))
}

func (w *world) backUpTo(path string) backup {
	b := backup{path: path, began: w.now()}
	text, err := w.cli("backup", b.path, w.endpoints())
	w.note("backup", "%s", text)
	if last := regexp.MustCompile(`positions \d+ to (\d+)`).FindStringSubmatch(text); err == nil && w.expect(last != nil, "a backup names its positions") {
		b.end = must(strconv.ParseUint(last[1], 10, 64))
	}
	return b
}

func takeBackup(w *world) {
	some, _ := w.split(1, 3)
	stop := w.misbehave(some)
	if b := w.backUp(); b.end > 0 && len(w.backups) < 2 {
		w.backups = append(w.backups, b)
	}
	stop()
}

// restore reads a backup back, through a cluster of one.
func (w *world) restore(b backup) {
	c, stop := w.serveRestored(b)
	if c == nil {
		return
	}
	defer stop()
	w.readBackup(c, b, "k/", "the restored cluster")
}

func (w *world) readBackup(c *client, b backup, prefix, what string) {
	var first int
	w.locked(func() { first = len(w.record.Views) })
	code := w.readBack(c, View{Via: "backup", Node: -1, Prefix: prefix}, b.end)
	w.probe("D46", code == "OK", "%s can be read (%s)", what, code)
	w.locked(func() {
		for _, v := range w.record.Views[first:] {
			if v.Via == "backup" { // It has gone on by itself, but only to end leases.
				v.Start, v.Pos, v.Next = b.began, min(v.Pos, b.end), min(v.Next, b.end+1)
			}
		}
	})
}

// chain leaves a majority linked only as a chain, with all the others cut off.
func chain(w *world) {
	w.settle("D30")
	some, _ := w.split(len(w.members())/2+1, len(w.members()))
	w.note("chain", "%v", some)
	w.net.Both(w.members(), w.members(), cut)
	for i := range some[1:] {
		w.net.Both(some[i:i+1], some[i+1:i+2], mend)
	}
	if w.coin() {
		w.note("restart", "%v", some)
		w.kill(some...)
		w.start(some...)
	}
	var group sync.WaitGroup
	for _, i := range some {
		group.Go(func() { w.probe("A41", w.commitsAt(i, patience), "%s commits in the chain %v", name(i), some) })
	}
	group.Wait()
	w.hold(2, 4)
	w.heal()
}
