package main

// Episodes that replace a store or a part of one: refills, repairs of one file, and a follower that gains a prefix.
// The node is read all the while and read back afterwards, and the usual rules judge those answers.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const smallKeys = 200000

func smallKey(prefix string, n int) string { return fmt.Sprintf("%s%06d/%040d", prefix, n, n) }

// writeKeys puts so many keys, in no order.
func (w *world) writeKeys(prefix string, count, size int) {
	const batch = 250
	var batches atomic.Int64
	order := rand.Perm(count)
	done := make(chan bool)
	for site := range 3 * founders {
		go func() {
			ok := true
			for n := int(batches.Add(1)); n*batch <= count && ok; n = int(batches.Add(1)) {
				var writes []Write
				for _, key := range order[(n-1)*batch : n*batch] {
					writes = append(writes, put(smallKey(prefix, key), size))
				}
				ok = w.roam(w.draft(Append{Site: site % founders, Writes: writes}), 3*patience).Code == "OK"
			}
			done <- ok
		}()
	}
	for range 3 * founders {
		w.expect(<-done, "the cluster takes %d keys", count)
	}
}

// churn overwrites and deletes those keys for as long as the load lasts. No key is deleted twice, so each delete is known by its key.
func (w *world) churn(prefix string, count int) {
	deleted := 0
	w.repeat(50*time.Millisecond, func() {
		writes := []Write{put(smallKey(prefix, rand.N(count)), 30), put(smallKey(prefix, rand.N(count)), 30)}
		if deleted++; deleted < count {
			writes = append(writes, remove(smallKey(prefix, deleted*7919%count)))
		}
		a := w.draft(Append{Site: rand.N(founders), Writes: writes})
		w.calls.Go(func() { w.roam(a, patience) })
	})
}

// manyKeys writes enough keys for the index to have files.
func manyKeys(w *world) {
	w.writeKeys("fill/s/", smallKeys, 30)
	w.churn("fill/s/", smallKeys)
}

// evenKeys keeps putting and deleting keys that are all equally likely, so that every trim meets live entries and deletes.
func evenKeys(w *world) {
	key := func() string { return fmt.Sprint("k/even/", rand.N(40_000)) }
	for site := range founders {
		w.repeat(50*time.Millisecond, func() {
			writes := []Write{put(key(), 250)}
			for range 199 {
				writes = append(writes, oneOf(put(key(), 250), put(key(), 250), remove(key())))
			}
			w.roam(w.draft(Append{Site: site, Writes: writes}), patience/2)
		})
	}
	w.expect(w.within(3*time.Minute, func() bool { return w.clients[0][0].status().num(7) > 1 }), "the log is trimmed")
}

// keepReading lists ten of those keys at a node, again and again, until the function that it returns is called.
func (w *world) keepReading(i int, prefix string, count int) (stop func()) {
	var stopped atomic.Bool
	w.calls.Go(func() {
		for s := newSession(i); !stopped.Load() && sleep(w.loading, 20*time.Millisecond); {
			v := View{Kind: "list", Via: []string{"stale", "stale", "linearizable"}[rand.N(3)], Prefix: fmt.Sprintf("%s%05d", prefix, rand.N(count/10)), Node: i, Session: s.n}
			if oneIn(4) {
				v.Kind, v.Prefix, v.From = "range", prefix, 1+rand.N(1+w.acked.Load())
			}
			w.look(w.briefly(time.Second), v, 20, w.clients[i][i], func() *client { return w.clients[i][i] })
		}
	})
	return func() { stopped.Store(true) }
}

// listAll reads every key under a prefix from one node.
func (w *world) listAll(promise string, i int, prefix string) {
	var code string
	w.within(time.Minute, func() bool {
		_, code = w.look(w.briefly(time.Minute), View{Kind: "list", Via: "stale", Node: i, Prefix: prefix, Seen: w.acked.Load()}, 0, w.clients[i][i], func() *client { return w.clients[i][i] })
		return code == "OK"
	})
	w.probe(promise, code == "OK", "%s lists all of %q (%s)", name(i), prefix, code)
}

func (w *world) storeFiles(i int, kind string) []string {
	paths, _ := files(filepath.Join(w.data(i), "store"))
	return slices.DeleteFunc(paths, func(path string) bool { return !strings.HasPrefix(filepath.Base(path), kind) })
}

// refill empties a replica, and disturbs it as soon as the first file of an index has begun to arrive.
func refill(how string) episode {
	return func(w *world) {
		w.settle("D30")
		one, rest := w.split(1, 1)
		i := one[0]
		w.expect(len(w.storeFiles(rest[0], "index-")) > 0, "a peer has files of an index")
		w.note("wipe", "%v; %s", i, how)
		w.kill(i)
		w.swap(i, "")
		w.start(i)
		defer w.keepReading(i, "fill/s/", smallKeys)()
		w.within(patience, func() bool { return len(w.storeFiles(i, "index-")) > 0 })
		switch w.moment(); how {
		case "restarted":
			for range 3 {
				w.kill(i)
				w.start(i)
				w.hold(0.5, 4)
			}
		case "peers-fail":
			for pair := range slices.Chunk(rest, 2) {
				stop := w.misbehave(pair)
				w.hold(1, 2)
				stop()
			}
		case "peers-restart":
			w.kill(rest...)
		}
		w.settle("A53")
		w.listAll("A53", i, "")
	}
}

func everyKindOfFile(w *world) {
	manyKeys(w)
	w.stock(120e6, false, w.members())
}

// damageOne flips a bit in one file of a store, cuts it short or removes it. The sound files must stay, unless it is the manifest.
func damageOne(kind string) episode {
	return func(w *world) {
		w.settle("D30")
		one, rest := w.split(1, 1)
		i := one[0]
		w.kill(i)
		paths := w.storeFiles(i, kind)
		if !w.expect(len(paths) > 0, "%s has a file %s", name(i), kind) {
			return
		}
		path, way := paths[w.rng.IntN(len(paths))], []string{"flip", "flip", "cut", "remove"}[w.rng.IntN(4)]
		w.note("damage", "%v: %s %s", i, way, filepath.Base(path))
		var sound []os.FileInfo
		for _, other := range w.storeFiles(i, "log-") {
			if other != path {
				sound = append(sound, must(os.Stat(other)))
			}
		}
		content := must(os.ReadFile(path))
		switch at := w.rng.IntN(len(content)); way {
		case "flip":
			content[at] ^= 1 << w.rng.IntN(8)
			ensure(os.WriteFile(path, content, 0o600))
		case "cut":
			ensure(os.Truncate(path, int64(at)))
		case "remove":
			ensure(os.Remove(path))
		}
		w.change(one, func(n *node) { n.unfit = true })
		w.start(i)
		defer w.keepReading(i, "fill/s/", smallKeys)()
		w.within(patience, func() bool { _, err := os.Stat(filepath.Join(w.data(i), "store.damaged")); return err == nil })
		interrupted := w.rng.IntN(3) == 0
		if interrupted {
			w.moment()
			w.note("kill", "%v and %v", i, rest[:2])
			w.kill(i, rest[0], rest[1])
		}
		w.settle("A54")
		w.listAll("A54", i, "")
		kept := slices.ContainsFunc(w.storeFiles(i, "log-"), func(path string) bool {
			now, err := os.Stat(path)
			return err == nil && slices.ContainsFunc(sound, func(old os.FileInfo) bool { return os.SameFile(old, now) })
		})
		if kind != "manifest" && !interrupted {
			w.probe("A54", kept, "%s keeps some of its %d sound segments when it repairs %s (%s)", name(i), len(sound), filepath.Base(path), way)
		}
	}
}

// gainPrefix restarts the follower of k/ with one more prefix over a thin link, and kills it while it takes the snapshot.
func gainPrefix(w *world) {
	const f, count = prefixFollower, 5000
	w.settle("D30")
	prefix := fmt.Sprint("fill/g", len(w.node(f).gained), "/")
	w.writeKeys(prefix, count, 1000)
	w.churn(prefix, count)
	defer w.keepReading(f, prefix, count)()
	w.note("gain-prefix", "%s", prefix)
	w.change([]int{f}, func(n *node) { n.gained = append(n.gained, prefix) })
	w.net.CapDownlink(f, 2e6)
	for range 1 + w.rng.IntN(4) {
		cutOff := w.rng.IntN(3) == 0
		w.note("restart", "%v; cut off: %v", f, cutOff)
		if w.kill(f); cutOff {
			w.net.Both([]int{f}, w.sources[f], cut)
		}
		w.start(f)
		w.probe("A55", w.within(patience/2, func() bool {
			return w.read(newSession(f), f, View{Kind: "get", Via: "stale", Prefix: someKey()}) != nil
		}),
			"a follower that gains a prefix answers stale reads of its old one")
		w.heal()
		w.hold(0.5, 6)
	}
	w.net.CapDownlink(f, 0)
	minorityFails(w)
	w.settle("A55")
	w.listAll("A55", f, prefix)
	w.listAll("A55", f, "k/")
}
