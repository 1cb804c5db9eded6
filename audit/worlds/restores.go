package main

// A large backup, and restores of it that go wrong.

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// largeRestore backs up 200 MB of keys under faults. A damaged backup must be refused, and an interrupted restore must serve all or nothing.
// Then three restored replicas are killed in their first start, one loses its disk, and each must have the backup's log, keys and IDs.
// The backup's lease must end, unless the operator keeps it.
func largeRestore(w *world) {
	w.stock(200e6, true, w.members())
	lease := w.roam(w.draft(Append{TTL: time.Hour, Writes: []Write{put("restore/lock", 30)}}), patience)
	early := w.draft(Append{Writes: []Write{put("restore/key", 30)}})
	written := w.roam(early, patience)
	some, _ := w.split(3, 3)
	stop := w.misbehave(some)
	var b backup
	ok := w.within(2*time.Minute, func() bool { b = w.backUp(); return b.end > 0 })
	if stop(); !w.probe("D45", ok, "a sound majority gives a backup") || !w.expect(lease.Code == "OK" && written.Code == "OK", "the original takes a lease and a write") {
		return
	}
	dir := filepath.Join(w.dir, "restored")
	listen := func(i int) string { return loopback(restorePort + 10 + i).String() }
	restoreWith := func(file string, members int, options ...string) []string {
		ensure(os.RemoveAll(dir))
		args := append([]string{"restore", file, "--open", "--out", dir}, options...)
		for i := range members {
			args = append(args, "--member", fmt.Sprintf("r%d=%s,%s", i, loopback(restorePort+i), listen(i)))
		}
		return args
	}
	restore := func(file string, members int) []string { return restoreWith(file, members, "--end-leases") }
	config := func(i int) string { return filepath.Join(dir, fmt.Sprint("r", i), "config.toml") }
	serve := func(i int) *process { return w.spawn(fmt.Sprint("restored", i), true, "serve", "--config", config(i)) }
	kill := func(p *process) { p.Process.Kill(); <-p.Done }
	readBack := func(i int, what string) {
		ctx, cancel := context.WithCancel(w.ctx)
		defer cancel()
		for _, prefix := range []string{"fill/", "k/"} {
			w.readBackup(direct(ctx, listen(i)), b, prefix, what)
		}
	}
	// nothingOrAll starts what a failed restore has left.
	nothingOrAll := func(what string) {
		p := serve(0)
		defer kill(p)
		c := direct(w.briefly(time.Minute), listen(0))
		if w.within(patience, func() bool { return !p.Running() || c.ready() }); c.ready() {
			readBack(0, what)
		} else {
			w.probe("D46", !p.Running(), "%s either serves or is refused", what)
		}
	}

	whole := must(os.ReadFile(b.path))
	for round := range 4 {
		at := w.rng.IntN(len(whole))
		content := whole[:[]int{len(whole), len(whole), at, len(whole) - 1}[round]]
		whole[at] ^= 4
		ensure(os.WriteFile(b.path+".bad", content, 0o600))
		whole[at] ^= 4
		w.note("bad-backup", "byte %d of %d is wrong or missing", min(at, len(content)), len(whole))
		text, err := w.cli(restore(b.path+".bad", 1)...)
		w.probe("D45", err != nil, "a damaged backup is refused (%.200s)", text)
		nothingOrAll("the restore of a damaged backup")
	}
	ensure(os.Remove(b.path + ".bad"))
	text, err := w.cli(restoreWith(b.path, 1)...)
	w.probe("A23", err != nil && strings.Contains(text, "--end-leases"), "a restore asks before it deletes the key of a long lease (%.200s)", text)
	nothingOrAll("a restore that was refused for its leases")
	began := w.now()
	w.mustCLI(restore(b.path, 1)...)
	for took, round := w.now()-began, 0; round < 5; round++ {
		p := w.spawn("restore", true, restore(b.path, 1)...)
		w.note("restore", "is killed; it takes %v", took)
		p.Exits(seconds(w.between(0.2, 1) * took.Seconds()))
		kill(p)
		nothingOrAll("an interrupted restore")
	}

	text, err = w.cli(restore(b.path, 3)...)
	if !w.probe("D46", err == nil, "the backup can be restored (%.200s)", text) {
		return
	}
	defer os.RemoveAll(dir)
	var running [3]*process
	for round := range 5 {
		for i := range running {
			if round > 0 {
				kill(running[i])
			}
			running[i] = serve(i)
		}
		w.hold(0, 0.1*float64(round+1))
	}
	ready := func(i int) bool {
		return w.probe("D46", w.within(90*time.Second, direct(w.briefly(2*time.Minute), listen(i)).ready), "restored replica %d becomes ready", i)
	}
	if ready(0) && ready(1) && ready(2) {
		kill(running[2])
		ensure(os.RemoveAll(filepath.Join(dir, "r2", "data")))
		w.mustCLI("rejoin", "--config", config(2))
		running[2] = serve(2)
		ready(2)
	}
	ask := func(i int, a *Append) (r reply) {
		c := direct(w.briefly(time.Minute), listen(i))
		w.within(patience, func() bool {
			r = c.call(w.briefly(patience), callAppend, a.encode(), false)
			return !slices.Contains([]string{"UNSENT", "LOST", "BUSY", "UNAVAILABLE"}, r.code)
		})
		return r
	}
	renew := func(i int) string {
		born := direct(w.briefly(time.Minute), listen(i)).status().num(6)
		return ask(i, &Append{ID: ID{w.rng.Uint64(), born, 1}, Renew: lease.Pos}).code
	}
	acquire := func(i int) string {
		born := direct(w.briefly(time.Minute), listen(i)).status().num(6)
		return ask(i, &Append{ID: ID{w.rng.Uint64(), born, 1}, TTL: time.Hour, Writes: []Write{put(fmt.Sprint("restore/lock", i), 30)}}).code
	}
	for i := range running {
		readBack(i, fmt.Sprint("restored replica ", i))
		r := ask(i, early)
		w.probe("D45", r.code == "OK" && r.body.num(1) == written.Pos, "a retry gets its first outcome at restored replica %d (%s)", i, r.code)
		code := renew(i)
		w.probe("A23", code == "LEASE_GONE", "the backup's lease has ended at restored replica %d (%s)", i, code)
		code = acquire(i)
		w.probe("A23", code == "CONDITION_FAILED", "a new lease is held back at restored replica %d (%s)", i, code)
	}
	text, err = w.cli("lease", "resume", "-e", listen(0))
	w.probe("A23", err == nil, "the operator can end the wait (%.200s)", text)
	for i, p := range running {
		code := renew(i)
		w.probe("A23", code == "LEASE_GONE", "the backup's lease stays ended at restored replica %d (%s)", i, code)
		code = acquire(i)
		w.probe("A23", code == "OK", "a new lease is granted at restored replica %d (%s)", i, code)
		w.measure(i, p)
	}
	for _, p := range running {
		kill(p)
	}
	w.mustCLI(restoreWith(b.path, 1, "--keep-leases")...)
	kept := serve(0)
	defer kill(kept)
	if ready(0) {
		code := renew(0)
		w.probe("D45", code == "OK", "the backup's lease is held after a restore with --keep-leases (%s)", code)
	}
}
