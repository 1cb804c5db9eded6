package main

// More episodes: disks, members and wires.

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"time"
)

// Disks that are empty, old, damaged or a copy's, within what the documents promise.

func badDisks(w *world) {
	w.settle("D30")
	w.spoilDisks(w.split(1, 3))
}

func (w *world) spoilDisks(some, rest []int) {
	old := w.snapshot("old", some...)
	w.hold(1, 4)
	w.kill(some...)
	for _, i := range some {
		way := []string{"wipe", "old-disk", "damage", "old-wal", "old-store"}[w.rng.IntN(5)]
		w.note(way, "%v", i)
		w.change([]int{i}, func(n *node) { n.unfit = true })
		switch way {
		case "wipe":
			w.swap(i, "")
		case "old-disk":
			w.swap(i, old(i))
		case "old-wal", "old-store":
			copyDir(filepath.Join(old(i), way[4:]), filepath.Join(w.data(i), way[4:]))
		case "damage":
			paths, _ := files(filepath.Join(w.data(i), []string{"wal", "store"}[w.rng.IntN(2)]))
			path := paths[w.rng.IntN(len(paths))]
			content := must(os.ReadFile(path))
			content[w.rng.IntN(len(content))] ^= 1 << w.rng.IntN(8)
			ensure(os.WriteFile(path, content, 0o600))
			w.say("in %s", filepath.Base(path))
		}
	}
	w.start(some...)
	if w.hold(1.5, 3); w.coin() { // The repair is interrupted.
		again := [][]int{some, rest, w.members()}[w.rng.IntN(3)]
		w.note("kill", "%v", again)
		w.kill(again...)
	}
	w.settle("D26")
}

// member repeats a change of members until it succeeds. If it never does, the world ends.
func (w *world) member(args ...string) bool {
	var text string
	ok := w.within(30*time.Second, func() bool {
		var err error
		text, err = w.cli(append(append([]string{"member"}, args...), w.endpoints())...)
		return err == nil
	})
	w.ruined = w.ruined || !ok
	return w.probe("D41", ok, "member %s succeeds (%.200s)", args[0], text)
}

// memberID reads a replica's ID from its configuration.
func (w *world) memberID(i int) string {
	config, err := os.ReadFile(filepath.Join(w.home(i), "config.toml"))
	ensure(err)
	return string(regexp.MustCompile(`(?m)^id = (\d+)\nname = "` + name(i) + `"`).FindSubmatch(config)[1])
}

func changeMembers(w *world) {
	w.settle("D30")
	some, _ := w.split(2, 2)
	i, stop := some[0], w.misbehave(some[1:])
	folder := "--cluster=" + filepath.Join(w.dir, "nodes")
	switch {
	case w.node(spare).member:
		w.note("remove-member", "%v", spare)
		if w.coin() {
			w.net.Both([]int{spare}, others(), cut)
		}
		if w.member("remove", name(spare)) {
			w.hold(2, 2)
			w.change([]int{spare}, func(n *node) { n.member = false })
			w.net.Both([]int{spare}, others(), mend)
			t, _ := w.attempt(w.briefly(3*time.Second), w.draft(Append{Site: spare, Writes: []Write{put("k/0", 30)}}), spare, false)
			read := w.read(newSession(spare), spare, View{Kind: "get", Via: "linearizable", Prefix: "k/0"})
			w.probe("D42", t.Code != "OK" && read == nil, "a removed member takes no append and no linearizable read")
		}
		stop()
		w.kill(spare)
		w.change([]int{spare}, func(n *node) { n.member = false })
	case w.coin():
		w.note("add-member", "%v", spare)
		ensure(os.RemoveAll(w.home(spare)))
		if w.member("add", memberSpec(spare), folder, "--open") {
			w.install(spare)
		}
		stop()
	default:
		w.note("replace-member", "%v", i)
		id := w.memberID(i)
		w.kill(i)
		ensure(os.RemoveAll(w.home(i)))
		if w.member("replace", name(i), memberSpec(i), "--id="+id, folder, "--open") {
			w.install(i)
			w.start(i)
		}
		w.hold(0, 3)
		stop()
	}
	if w.coin() && !w.ruined {
		w.note("kill-all", "")
		w.kill(w.members()...)
	}
	w.settle("D41")
}

// vouch is the operator's word that a copied folder is meant to run. It is given on the host that will run it.
func (w *world) vouch(label, config string) {
	text, err := w.cliOn(label, "vouch", "--source-lost", "--keep-leases", "--config", config)
	w.expect(err == nil, "the operator can vouch for a copy (%.200s)", text)
}

// stage runs copies of some replicas, and of the follower of the whole log, as a cluster of their own, and writes to it.
func (w *world) stage(folder func(int) string, set []int, writes int) (stop func()) {
	var running []*process
	var sources []string
	for _, i := range set {
		config := w.configure(i, "staging.toml", folder(i), stagingOffset, func(j int) int { return peerPort + stagingOffset + j })
		w.vouch("staging-"+name(i), config)
		running = append(running, w.spawn("staging-"+name(i), true, "serve", "--config", config))
		sources = append(sources, loopback(clientPort+stagingOffset+i).String())
	}
	listen := loopback(clientPort + stagingOffset + wholeFollower).String()
	running = append(running, w.spawn("staging-follower", true, w.followArgs(wholeFollower, folder(wholeFollower), listen, sources)...))
	c := direct(w.briefly(time.Minute), sources[0])
	for writes > 0 && c.ctx.Err() == nil {
		var batch out
		for range min(writes, 300) {
			batch = batch.bytes(2, out{}.text(1, someKey()).bytes(2, bytes.Repeat([]byte("staging "), 4)))
		}
		if c.call(c.ctx, callAppend, batch, false).code == "OK" {
			writes -= 300
		}
		time.Sleep(50 * time.Millisecond)
	}
	w.expect(writes <= 0, "the staging copy takes writes")
	time.Sleep(2500 * time.Millisecond) // For a checkpoint.
	return func() {
		for _, p := range running {
			p.Process.Kill()
			<-p.Done
		}
	}
}

func copysDisks(w *world) {
	w.settle("D30")
	some, rest := w.split(1, 3)
	folder := w.snapshot("staging", append(w.members(), wholeFollower)...)
	writes := []int{1, 300, 15000}[w.rng.IntN(3)]
	w.stage(folder, append(some, rest...)[:len(w.members())/2+1], writes)()
	w.note("copys-disk", "%v, after %d writes in the copy", some, writes)
	w.kill(some...)
	for _, i := range some {
		w.swap(i, folder(i))
	}
	w.launch(true, some)
	w.prove()
	for _, i := range some {
		code := w.node(i).process.Exits(10 * time.Second)
		w.probe("D34", code == 65, "%s exits with 65 on a copy's disk (%d)", name(i), code)
		w.kill(i)
		if code == 65 {
			w.launch(true, []int{i})
			code = w.node(i).process.Exits(10 * time.Second)
			w.probe("D32", code == 65, "%s stays stopped once it has exited with 65 (%d)", name(i), code)
			w.kill(i)
		}
		w.swap(i, "")
	}
	w.settle("D34")
}

// Thin wires.

// capSites gives each site an uplink and a downlink of two to three times what the load needs.
func capSites(w *world) {
	factor, total := w.between(2, 3), w.rate*float64(w.size)
	for i, share := range siteShare {
		w.net.CapUplink(i, factor*6*max(share, 1.0/founders)*total+250e3)
		w.net.CapDownlink(i, factor*total+250e3)
	}
	w.note("site-caps", "%.2f times the need, and 2 Mbit/s more", factor)
	w.hold(5, 5)
	up, down := w.net.Use(founders, 5*time.Second)
	w.say("without a fault, the uplinks are %v%% full, and the downlinks %v%%", up, down)
}

func busySiteIsCut(w *world) {
	w.note("isolate", "0, the busiest")
	w.net.Both([]int{0}, others(), cut)
	w.hold(8, 8)
	w.heal()
	w.prove()
	w.settle("D30")
}

func briefFaultThenCalm(w *world) {
	some, _ := w.split(1, 3)
	stop := w.misbehave(some)
	w.hold(3, 7)
	stop()
	w.prove()
	w.settle("D30")
}

func thinInbound(lo, hi float64) episode {
	return func(w *world) {
		w.settle("D30")
		one, rest := w.split(1, 1)
		mbits := w.between(lo, hi)
		w.note("thin-inbound", "%v gets %.2f Mbit/s on each link", one, mbits)
		w.change(one, func(n *node) { n.guest = true })
		w.net.Set(rest, one, func(l *link) { l.Rate = mbits * 125e3 })
		w.hold(5, 8)
		w.prove()
		w.settle("D30")
	}
}

// Small disks.

// fill stores keys until the disks refuse them, or `enough` says so. It returns all that may have been written.
func (w *world) fill(long bool, enough func() bool) (keys []string) {
	label := w.rng.Uint32()
	w.note("fill", "long keys: %v", long)
	w.tight.Store(true)
	var mu sync.Mutex
	var count, refusals atomic.Int64
	end := w.now() + 3*time.Minute
	w.flood(100, func() *Append {
		if refusals.Load() > 200 || w.now() > end || enough() {
			return nil
		}
		writes := []Write{put(fmt.Sprintf("fill/%x/%d", label, count.Add(1)), 30e3)}
		for i := 0; long && i < 30; i++ {
			writes[0].Size = 0
			writes = append(writes, put(fmt.Sprintf("fill/long/%x/%d", label, count.Add(1)), 0))
		}
		return w.draft(Append{Site: rand.N(founders), Writes: writes})
	}, func(a *Append, t Try) {
		if t.Code == "DISK_FULL" {
			refusals.Add(1)
		}
		mu.Lock()
		defer mu.Unlock()
		for i := 0; i < len(a.Writes) && t.mayHaveWritten(); i++ {
			keys = append(keys, a.Writes[i].Key)
		}
	})
	w.say("%d keys, %d refusals", len(keys), refusals.Load())
	return keys
}

// empty deletes keys through some replicas, and then waits for a value to be taken again.
func (w *world) empty(promise string, keys []string, through []int) {
	w.note("delete", "%d keys through %v", len(keys), through)
	ctx, giveUp := context.WithCancel(w.briefly(10 * time.Minute))
	stalled := time.AfterFunc(2*patience, giveUp)
	var group sync.WaitGroup
	var left atomic.Int64
	left.Store(int64(len(keys)))
	const writers, batch = 32, 50
	for first := range writers {
		group.Go(func() {
			for at := first * batch; at < len(keys) && ctx.Err() == nil; at += writers * batch {
				var writes []Write
				for _, key := range keys[at:min(at+batch, len(keys))] {
					writes = append(writes, remove(key))
				}
				for a := w.draft(Append{Site: through[first%len(through)], Writes: writes}); ; {
					if t, pause := w.attempt(ctx, a, a.Site, false); t.Code == "OK" {
						left.Add(-int64(len(writes)))
						stalled.Reset(2 * patience)
						break
					} else if !sleep(ctx, pause) {
						break
					}
				}
			}
		})
	}
	group.Wait()
	if w.probe(promise, left.Load() == 0, "deletes never stall for 40 s (%d of %d are left)", left.Load(), len(keys)) {
		w.probe(promise, w.within(time.Minute, func() bool {
			t, _ := w.attempt(w.briefly(patience), w.draft(Append{Site: through[0], Writes: []Write{put("k/0", 1000)}}), through[0], false)
			return t.Code == "OK"
		}), "values are taken again within a minute of the deletes")
	}
}

func never() bool { return false }

func fillAndDelete(w *world) {
	w.settle("D30")
	keys := w.fill(w.coin(), never)
	some, rest := w.split(0, 3)
	if w.coin() {
		w.note("kill-all", "on full disks")
		w.kill(w.members()...)
		w.start(w.members()...)
	}
	stop := w.misbehave(some)
	w.empty("D37", keys, rest)
	stop()
	w.settle("D37")
	w.tight.Store(false)
}

// squeeze has another program take all the space, or all the inodes, of some disks. A greedy one takes the inodes,
// and any that are freed.
func squeeze(lo, hi int, greedy bool, promise string) episode {
	return func(w *world) {
		w.settle("D30")
		some, _ := w.split(lo, hi)
		inodes := greedy || w.coin()
		w.note("squeeze", "%v, of inodes: %v; greedy: %v", some, inodes, greedy)
		ctx, relent := context.WithCancel(w.ctx)
		var hogs sync.WaitGroup
		w.change(some, func(n *node) { n.unfit = true })
		w.tight.Store(len(some) > 3)
		for _, i := range some {
			other := filepath.Join(w.disk(i), "other")
			ensure(os.Mkdir(other, 0o700))
			if inodes {
				w.remount(i, "nr_inodes=1000")
			}
			hogs.Go(func() {
				content := map[bool][]byte{false: filler}[inodes]
				for n, again := 0, true; again; again = greedy && sleep(ctx, time.Millisecond) {
					for err := error(nil); err == nil; n++ {
						err = os.WriteFile(fmt.Sprint(other, "/", n), content, 0o600)
					}
				}
			})
		}
		if w.hold(14, 18); !greedy && w.coin() {
			w.note("kill", "%v", some)
			w.kill(some...)
			w.start(some...)
			w.hold(2, 4)
		}
		w.prove()
		for _, i := range some {
			if len(some) <= 3 {
				w.probe("D38", w.within(5*time.Second, func() bool {
					return w.read(newSession(i), i, View{Kind: "get", Via: "stale", Prefix: "k/0"}) != nil
				}), "%s answers stale reads on a full disk", name(i))
			}
			w.probe("D36", w.within(5*time.Second, func() bool { return w.clients[i][i].status() != nil }), "%s runs on a full disk, and tells its status", name(i))
		}
		relent()
		hogs.Wait()
		for _, i := range some {
			ensure(os.RemoveAll(filepath.Join(w.disk(i), "other")))
			w.remount(i, "nr_inodes=1m")
		}
		w.settle(promise)
		w.tight.Store(false)
	}
}
