package main

// Episodes that tempt a replica to give up log that it must keep, and a restore that tempts it to reuse positions.

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

// census asks every replica for entries from all over the log up to `end`, and from just before where each says that its
// log begins. It asks for half a minute for one that nobody has and somebody may be fetching. It says whether none was missing.
func (w *world) census(end uint64) (whole bool) {
	var positions []uint64
	for i := range uint64(32) {
		positions = append(positions, 1+i*end/32)
	}
	for _, i := range w.members() {
		if first := w.clients[i][i].status().num(7); first > 1 {
			positions = append(positions, first-1)
		}
	}
	slices.Sort(positions)
	var group sync.WaitGroup
	whole = true
	for _, pos := range slices.Compact(positions) {
		group.Go(func() {
			c := Census{Pos: pos}
			found := w.within(30*time.Second, func() bool {
				c.Codes = map[int]string{}
				for _, i := range w.members() {
					_, c.Codes[i] = w.look(w.briefly(5*time.Second), View{Kind: "range", Via: "stale", Node: i, From: pos, Seen: pos}, 1, w.clients[i][i], nil)
				}
				return c.count("OK") > 0 || c.count("TRIMMED") == len(c.Codes)
			})
			c.At = w.now()
			w.locked(func() { w.record.Census, whole = append(w.record.Census, c), whole && found })
		})
	}
	group.Wait()
	return whole
}

// borrow has another program take all but 40 MiB of some disks, for 20 s.
func (w *world) borrow(set ...int) {
	w.note("borrow", "%v", set)
	w.tight.Store(len(set) > 3)
	w.change(set, func(n *node) { n.unfit = true })
	for _, i := range set {
		var fs syscall.Statfs_t
		ensure(syscall.Statfs(w.disk(i), &fs))
		f := must(os.Create(filepath.Join(w.disk(i), "other")))
		w.expect(syscall.Fallocate(int(f.Fd()), 0, 0, int64(fs.Bavail)*fs.Bsize-40<<20) == nil, "the space of %s can be borrowed", name(i))
		f.Close()
	}
	w.hold(20, 20)
	for _, i := range set {
		ensure(os.Remove(filepath.Join(w.disk(i), "other")))
	}
}

func allDisksAreBorrowed(w *world) {
	w.stock(50e6, false, w.members())
	w.settle("D30")
	w.borrow(w.members()...)
	w.settle("D37")
	w.tight.Store(false)
	w.census(w.acked.Load())
}

// oneDiskWasBorrowed has two replicas return from an absence, and find nearest the one whose disk was low meanwhile.
func oneDiskWasBorrowed(w *world) {
	w.stock(15e6, false, w.members())
	w.settle("D30")
	away, rest := w.split(2, 2)
	w.note("kill", "%v", away)
	w.kill(away...)
	w.stock(40e6, false, rest)
	w.borrow(rest[0])
	w.within(patience, func() bool { return w.lacks(rest[0], w.acked.Load()-100) == "" })
	w.note("slow", "%v to %v", away, rest[1:])
	w.net.Both(away, rest[1:], delayed(400*time.Millisecond))
	w.start(away...)
	w.hold(10, 10)
	w.settle("D38")
	w.census(w.acked.Load())
}

// slowBackup reads a backup at a trickle, while all the log that it holds is trimmed.
func slowBackup(w *world) {
	w.stock(w.retained*11/10, false, w.members())
	w.settle("D30")
	some, _ := w.split(1, 3)
	w.note("slow-backup", "at %v", some)
	w.change(some, func(n *node) { n.unfit = true }) // Their disks may become low.
	ctx, stop := context.WithCancel(w.ctx)
	defer stop()
	for _, i := range some {
		began := make(chan struct{})
		once := sync.OnceFunc(func() { close(began) })
		w.calls.Go(func() {
			direct(ctx, address(i)).stream(ctx, "Cluster/Backup", bytes.NewReader(out{}.framed()), func(m in) bool {
				once()
				return sleep(ctx, seconds(float64(len(m.get(1).bytes))/100e3))
			})
		})
		select {
		case <-began:
		case <-time.After(patience):
			w.expect(false, "%s begins a backup", name(i))
		}
	}
	w.stock(w.retained*11/10, false, without(w.members(), some...))
	w.hold(5, 5)
	w.census(w.acked.Load())
	stop()
	w.settle("D30")
}

// restoreAndGoOn takes a backup, and then a lease and a write that the backup lacks. In the restored cluster, others do
// the same, at the same positions if it lets them, and then the first clients return with what they remember.
func restoreAndGoOn(w *world) {
	var b backup
	if !w.probe("D45", w.within(patience, func() bool { b = w.backUp(); return b.end > 0 }), "a sound cluster gives a backup") {
		return
	}
	w.hold(2, 3)
	lock := func() Append { return Append{TTL: time.Hour, Writes: []Write{put("restore/lock", 30)}} }
	value := func() Append { return Append{Writes: []Write{put("restore/key", 30)}} }
	token, written := w.roam(w.draft(lock()), patience), w.roam(w.draft(value()), patience)
	if !w.expect(token.Code == "OK" && written.Code == "OK", "the original takes a lease and a write after its backup") {
		return
	}
	w.note("restore", "of position %d; the lost token is %d", b.end, token.Pos)
	c, stop := w.serveRestored(b)
	if c == nil {
		return
	}
	defer stop()
	var pos uint64
	send := func(a Append, old bool) {
		a.N, a.ID, a.Start = 1<<30+len(w.record.Restored), ID{w.rng.Uint64(), pos, 1}, w.now()
		for i, e := range a.Writes {
			a.Writes[i].Entry = entryOf(0, e.Key, a.value(i), false)
		}
		t := Try{Node: -1}
		w.within(patience, func() bool {
			r := c.call(w.briefly(patience), callAppend, a.encode(), false)
			if t.Code = r.code; r.code == "OK" {
				t.Pos, pos = r.body.num(1), r.body.num(2)
			}
			return w.isFinal(t) || t.Code == "FUTURE_POSITION"
		})
		a.Tries = []Try{t}
		w.probe("D46", old || t.Code == "OK", "the restored cluster takes an append (%s)", t.Code)
		w.locked(func() { w.record.Restored = append(w.record.Restored, Restored{&a, old}) })
	}
	padTo := func(next uint64) {
		for round := 0; pos+1 < next && round < 100; round++ {
			send(Append{Writes: slices.Repeat([]Write{put("", 20)}, int(min(500, next-pos-1)))}, false)
		}
	}
	w.within(patience, c.connected)
	w.hold(5, 5) // The load's leases run out.
	pos = c.status().num(6)
	padTo(token.Pos)
	send(lock(), false)
	padTo(written.Pos)
	send(value(), false)
	send(Append{Holding: token.Pos, Writes: []Write{put("fenced", 30)}}, true)
	send(Append{Renew: token.Pos}, true)
	send(Append{Conds: []Cond{{"restore/key", written.Pos}}, Writes: value().Writes}, true)
	w.backups = append(w.backups, b)
}

// serveRestored starts a cluster of one from a backup.
func (w *world) serveRestored(b backup) (c *client, stop func()) {
	dir, listen := b.path+".restored", loopback(restorePort+1).String()
	text, err := w.cli(append([]string{"restore", b.path, "--open", "--hold-leases", "0s", "--out", dir, "--member", fmt.Sprintf("r=%s,%s", loopback(restorePort), listen)}, b.options...)...)
	if b.options != nil {
		w.probe("A67", lastPosition(text) == b.end, "the archive restores position %d (%.400s)", b.end, text)
	}
	if !w.probe("D46", err == nil, "the backup can be restored (%.200s)", text) {
		return nil, nil
	}
	p := w.spawn("restored", true, "serve", "--config", filepath.Join(dir, "r", "config.toml"))
	ctx, cancel := context.WithCancel(w.ctx)
	return direct(ctx, listen), func() {
		cancel()
		p.Process.Kill()
		<-p.Done
		os.RemoveAll(dir)
	}
}
