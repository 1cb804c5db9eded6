package main

// Holders of guarded locks, and other clients that write, delete and release those locks behind their backs.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// LockUse is what an append has to do with a guarded lock. The rules for plain leases take any write of the key for
// the lease's end, so they do not see these fields. Guarded locks are judged by their Holds.
type LockUse struct {
	TTL            Time   `json:",omitempty"`
	Holding, Lease uint64 `json:",omitempty"`
	Force          bool   `json:",omitempty"`
}

// Hold is a span in which a client acted as a lock's holder, as the documents allow.
type Hold struct {
	Key, Fence string
	Token      uint64 // As it was given out. It is not renumbered.
	From, To   Time
	Robbed     bool `json:",omitempty"` // It was told that the lease was gone before its time was up.
}

const lockKeys, calmLock = 4, "lease/guarded/0" // Nobody but its holder touches the calm one.

func lockKey(n int) string { return fmt.Sprint("lease/guarded/", n) }

func (w *world) startFurtherClients() {
	for site := range founders {
		for range 2 {
			w.repeat(100*time.Millisecond, func() { w.holdLock(site, lockKey(rand.N(lockKeys))) })
		}
		w.repeat(2*time.Second, func() { w.meddleWithLock(site, lockKey(1+rand.N(lockKeys-1))) })
		w.repeat(100*time.Millisecond, func() { w.conditionalPut(site) })
		w.repeat(200*time.Millisecond, func() { w.watchLag(site) })
	}
	if !w.thin {
		w.repeat(200*time.Millisecond, func() { w.watchLag(wholeFollower) })
	}
}

// tell sends a renewal or a release. It writes nothing of its own, and stays out of the record.
func (w *world) tell(a Append, limit Time) string {
	a.ID, a.Start = w.newID(1), w.now()
	return w.roam(&a, limit).Code
}

func (w *world) holdLock(site int, key string) {
	ttl := seconds(2 + 3*rand.Float64()).Truncate(time.Millisecond)
	sent := w.now()
	got := w.roam(w.draft(Append{Site: site, Lock: LockUse{TTL: ttl}, Writes: []Write{put(key, 30)}}), patience/2)
	if got.Code != "OK" {
		return
	}
	h := Hold{Key: key, Fence: got.Fence, Token: got.Pos, From: got.End}
	left := func() Time { return sent + ttl*9/10 - w.now() }
	code := "OK"
	for n := rand.N(4); n > 0 && code == "OK" && sleep(w.loading, ttl/3) && left() > 0; n-- {
		if use := []LockUse{{}, {Holding: h.Token}, {Lease: h.Token}}[rand.N(3)]; use != (LockUse{}) {
			code = w.roam(w.draft(Append{Site: site, Lock: use, Writes: []Write{put(key, 30)}}), left()).Code
		}
		if began := w.now(); code == "OK" {
			if code = w.tell(Append{Site: site, Renew: h.Token}, left()); code == "OK" && left() > 0 {
				sent = began
			}
		}
	}
	if h.Robbed = code == "LEASE_GONE" && w.now() < sent+ttl; code != "LEASE_GONE" && rand.N(2) == 0 {
		sleep(w.loading, left()) // It works for as long as it may.
	}
	h.To = w.now() + min(0, left())
	w.locked(func() { w.record.Holds = append(w.record.Holds, h) })
	for range rand.N(3) { // A second release comes late, and must not free a successor.
		w.tell(Append{Site: site, Release: h.Token, Lock: LockUse{Force: true}}, 3*time.Second)
		sleep(w.loading, rand.N(time.Second))
	}
}

// meddleWithLock does to another's lock whatever can be done without `force`.
func (w *world) meddleWithLock(site int, key string) {
	token := w.clients[site][site].call(w.briefly(time.Second), callGet, out{}.text(1, key), false).entryToken()
	if token == 0 {
		return
	}
	send := func(use LockUse, writes ...Write) Try {
		return w.roam(w.draft(Append{Site: site, Lock: use, Writes: writes}), 3*time.Second)
	}
	use := []LockUse{{}, {Holding: token}, {Lease: token}}[rand.N(3)]
	switch rand.N(6) {
	case 0:
		w.tell(Append{Site: site, Release: token}, 3*time.Second)
	case 1:
		send(LockUse{Holding: use.Holding}, remove(key))
	case 2:
		send(use, put(key, 30), remove(key))
	case 3:
		send(use, put(key, 30), remove(key), put(key, 30), remove(key))
	case 4:
		send(use, put(key, 30))
		for send(LockUse{}, remove(key)).Code != "OK" && w.loading.Err() == nil {
		}
	case 5: // It ties the key to a lock of its own, and unlocks that.
		if own := send(LockUse{TTL: time.Second}, put(fmt.Sprint("lease/own/", site), 30)); own.Code == "OK" {
			send(LockUse{Holding: use.Holding, Lease: own.Pos}, put(key, 30))
			w.tell(Append{Site: site, Release: own.Pos, Lock: LockUse{Force: true}}, 3*time.Second)
		}
	}
}

// entryToken is the token on the entry that a get has returned, or 0.
func (r reply) entryToken() uint64 {
	if r.code != "OK" {
		return 0
	}
	return r.body.sub(1).num(6)
}

// lockCommands has `quorumline lock` contend for a key that is deleted, overwritten and released, and then hold it across a restore.
func lockCommands(w *world) {
	s := w.aside("lock-commands", true)
	defer s.end()
	pulses := must(os.MkdirTemp(w.dir, "pulses"))
	lock := func(ttl string, beats int) *process {
		script := fmt.Sprintf(`trap '' TERM; for i in $(seq %d); do date +%%s%%N >> "%s/$QUORUMLINE_LOCK_TOKEN $QUORUMLINE_LOCK_FENCE"; sleep 0.1; done`, beats, pulses)
		return w.spawn("lock", true, append(append([]string{"lock", "job", "--ttl", ttl}, s.access...), "--", "sh", "-c", script)...)
	}
	holders := func() []os.DirEntry { return must(os.ReadDir(pulses)) }
	var group sync.WaitGroup
	end := w.now() + 25*time.Second
	for range 3 {
		group.Go(func() {
			for w.now() < end {
				lock("6s", 30).Exits(time.Minute)
			}
		})
	}
	for ; w.now() < end; w.hold(1, 3) {
		switch token := direct(w.briefly(time.Second), s.addresses[0]).tokenOf("job"); w.rng.IntN(3) {
		case 0:
			s.command("lease", "release", fmt.Sprint(token))
		case 1:
			s.command("append", "--key", "job", "mine")
			fallthrough
		default:
			s.command("delete", "job")
		}
	}
	group.Wait()

	file := filepath.Join(w.dir, "lock-commands.backup")
	code, _ := s.command("backup", file)
	before := len(holders())
	old := lock("20s", 600)
	w.expect(code == 0 && w.within(patience, func() bool { return len(holders()) > before }), "a lock is taken after a backup")
	s.send(syscall.SIGKILL, 0, 1, 2)
	ensure(os.RemoveAll(s.home))
	args := []string{"restore", file, "--open", "--out", s.home}
	for i, address := range s.addresses {
		args = append(args, "--member", fmt.Sprintf("s%d=%s,%s", i, loopback(restorePort+i), address))
	}
	w.mustCLI(args...)
	s.up(0, 1, 2)
	w.within(patience, direct(w.briefly(patience), s.addresses[0]).ready)
	code = lock("6s", 5).Exits(90 * time.Second)
	w.probe("A23", code == 0, "lock waits out the hold-back of a restored cluster (%d)", code)
	old.Exits(patience)

	for _, file := range holders() {
		h := Hold{Key: "job"}
		fmt.Sscan(file.Name(), &h.Token, &h.Fence)
		if beats := strings.Fields(string(must(os.ReadFile(filepath.Join(pulses, file.Name()))))); len(beats) > 0 {
			var first, last int64
			fmt.Sscan(beats[0]+" "+beats[len(beats)-1], &first, &last)
			h.From, h.To = time.Unix(0, first).Sub(w.began), time.Unix(0, last).Sub(w.began)
			w.locked(func() { w.record.Holds = append(w.record.Holds, h) })
		}
	}
}

func (c *client) tokenOf(key string) (token uint64) {
	c.stream(c.ctx, "Log/Get", strings.NewReader(string(out{}.text(1, key).framed())), func(m in) bool { token = m.sub(1).num(6); return false })
	return token
}
