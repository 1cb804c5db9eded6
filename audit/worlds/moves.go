package main

// Episodes of moves, histories, removed members and the upgrade.

import (
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// leasesResume waits out the hold-back that follows a move.
func (w *world) leasesResume() {
	w.probe("A23", w.ruined || w.within(90*time.Second, func() bool {
		return w.roam(w.draft(Append{TTL: time.Second, Writes: []Write{put("lease/resumed", 30)}}), patience).Code == "OK"
	}), "leases are granted again after a move")
}

// moveMajority moves four to seven replicas that stand at different positions, and vouches for a majority.
// Either their first starts are interrupted, or some are later put back to the moment after the vouch.
func moveMajority(putBack bool) episode {
	return func(w *world) {
		w.settle("D30")
		bookmark := w.bookmark(address(0))
		behind, _ := w.split(0, 3)
		w.net.Both(behind, others(), cut)
		w.hold(1, 3)
		moved, stayed := w.split(4, 7)
		vouched := append(moved, stayed[:w.rng.IntN(len(stayed)+1)]...)
		w.note("move", "%v, with a vouch for %v; %v are behind", moved, vouched, behind)
		w.kill(w.members()...)
		w.hold(1, 1)
		w.rehost(moved...)
		for _, i := range vouched {
			w.vouch(name(i), w.config(i))
		}
		w.change(without(w.members(), vouched...), func(n *node) { n.unfit = true })
		folder := w.snapshot("vouched", vouched...)
		w.noteMove(false)
		for round := 0; round < 4 && !putBack; round++ {
			w.heal()
			w.moment()
			some, _ := w.split(2, 7)
			w.kill(some...)
		}
		w.settle("A17")
		for _, i := range w.everyone() {
			w.tryBookmark("one from before a move, at "+name(i), false, bookmark, address(i))
		}
		if putBack && !w.ruined {
			w.note("old-volume", "%v are back at their vouch", vouched[:3])
			w.kill(w.members()...)
			for _, i := range vouched[:3] {
				w.swap(i, folder(i))
			}
			w.start(vouched[:4]...)
			w.silent("A14", beyondTheGrace, vouched[:3], vouched[3:4])
			w.settle("A14")
		}
		w.leasesResume()
	}
}

// moveEachInTurn needs no vouch, and so makes no jump.
func moveEachInTurn(w *world) {
	w.settle("D30")
	all, _ := w.split(founders, founders)
	for _, i := range all {
		w.note("move-one", "%v", i)
		w.kill(i)
		w.change([]int{i}, func(n *node) { n.unfit = true })
		w.rehost(i)
		w.start(i)
		ready := w.probe("A14", w.within(90*time.Second, w.clients[i][i].ready), "%s returns by itself on a new host", name(i))
		w.change([]int{i}, func(n *node) { n.unfit = !ready })
	}
	w.settle("A14")
}

// needlessVouch has a cautious operator vouch for a minority that was moved, while the majority runs on.
func needlessVouch(w *world) {
	w.settle("D30")
	some, _ := w.split(1, 3)
	w.note("needless-vouch", "%v", some)
	w.kill(some...)
	w.change(some, func(n *node) { n.unfit = true })
	w.rehost(some...)
	for _, i := range some {
		w.vouch(name(i), w.config(i))
	}
	w.settle("A17")
	killAllSeven(w)
}

// allRolledBack puts every volume back, which must stop the cluster. The operator then finds the latest ones, and vouches for those.
func allRolledBack(w *world) {
	w.settle("D30")
	old := w.snapshot("old", w.members()...)
	w.hold(2, 3)
	w.note("old-volume", "all seven")
	w.kill(w.members()...)
	latest := w.snapshot("latest", w.members()...)
	for _, i := range w.members() {
		w.swap(i, old(i))
	}
	w.start(w.members()...)
	w.silent("A14", beyondTheGrace, w.members(), nil)
	w.kill(w.members()...)
	for _, i := range w.members() {
		w.swap(i, latest(i))
		text, err := w.cliOn(name(i), "vouch", "--accept-data-loss", "--end-leases", "--config", w.config(i))
		w.expect(err == nil, "the operator can vouch for the latest folder (%.200s)", text)
	}
	w.noteMove(true)
	w.settle("A17")
	w.leasesResume()
}

// Bookmark is the answer of a node to a request with a bookmark, which is Foreign if it is of another history.
type Bookmark struct {
	What    string
	Foreign bool
	Status  int
}

func (w *world) bookmark(address string) (bookmark string) {
	w.expect(w.within(patience, func() bool {
		if res, err := (&http.Client{Timeout: patience}).Get("http://" + address + "/v1/keys?prefix=none/"); err == nil {
			res.Body.Close()
			bookmark = res.Header.Get("Quorumline-Bookmark")
		}
		return bookmark != ""
	}), "%s gives a bookmark", address)
	return bookmark
}

func (w *world) tryBookmark(what string, foreign bool, bookmark, address string) {
	for _, request := range [][]string{{"keys?stale=true&prefix=k/0&min_position=" + bookmark}, {"log?stale=true&prefix=k/&limit=1&from=" + bookmark},
		{"keys?prefix=k/0", "Quorumline-Bookmark", bookmark}} {
		b := Bookmark{What: what + ", in " + request[0], Foreign: foreign}
		w.within(map[bool]Time{false: patience}[foreign || w.ruined], func() bool {
			b.Status, _ = web(nil, "GET", "http://"+address+"/v1/"+request[0], "", request[1:]...)
			return b.Status == 200
		})
		w.locked(func() { w.record.Bookmarks = append(w.record.Bookmarks, b) })
	}
}

// bookmarksAtACopy takes bookmarks from the cluster to a staging copy, and back.
func bookmarksAtACopy(w *world) {
	w.settle("D30")
	some, _ := w.split(4, 4)
	w.note("copy", "%v", some)
	stop := w.stage(w.snapshot("staging", append(w.members(), wholeFollower)...), some, 3000)
	defer stop()
	staging := func(i int) string { return loopback(clientPort + stagingOffset + i).String() }
	ours, theirs := w.bookmark(address(0)), w.bookmark(staging(some[0]))
	for _, i := range []int{some[0], some[1], wholeFollower} {
		w.tryBookmark("the original's, at the copy's "+name(i), true, ours, staging(i))
		w.tryBookmark("the copy's, at "+name(i), true, theirs, address(i))
		w.tryBookmark("the original's, at "+name(i), false, ours, address(i))
	}
}

func (w *world) remove(i int) bool {
	w.note("remove-member", "%v", i)
	w.change([]int{i}, func(n *node) { n.unfit = true })
	ok := w.member("remove", name(i))
	w.change([]int{i}, func(n *node) { n.member = false })
	return ok
}

// addAgain gives the name and addresses of removed members to new ones.
func (w *world) addAgain(set ...int) {
	w.kill(set...)
	for _, i := range set {
		w.settle("A20")
		ensure(os.RemoveAll(w.home(i)))
		if !w.ruined && w.member("add", memberSpec(i), "--cluster="+filepath.Join(w.dir, "nodes"), "--open") {
			w.install(i)
		}
	}
	w.settle("D41")
}

// removeAndLosePower takes all power as soon as a removal is reported. Any four of the six that stay must then go on without the removed member.
func removeAndLosePower(w *world) {
	w.settle("D30")
	some, rest := w.split(3, 3)
	w.net.Both(rest[:w.rng.IntN(3)], others(), cut)
	if w.hold(0, 2); !w.remove(some[0]) {
		return
	}
	w.powerOff(append(w.members(), some[0])...)
	w.net.Both(rest, others(), mend)
	w.start(rest...)
	w.probe("A20", w.commitsAt(rest[0], patience), "four of the six that stay commit after a loss of power")
	w.probe("A20", w.within(patience, func() bool { return len(w.clients[rest[0]][rest[0]].status().all(12)) == 6 }), "the removal outlasts a loss of power")
	w.start(some[0])
	w.silent("A19", 5*time.Second, nil, some[:1]) // It is told meanwhile.
	w.silent("A19", 2*time.Second, some[:1], nil)
	w.net.Both(some[:1], others(), cut)
	w.powerOff(some[0])
	w.start(some[0])
	w.silent("A19", 4*time.Second, some[:1], nil)
	w.addAgain(some[0])
}

// removedBesideLaggards removes two members while two others are away. Those four are a majority of the old seven.
func removedBesideLaggards(w *world) {
	w.settle("D30")
	four, rest := w.split(4, 4)
	removed, laggards := four[:2], four[2:]
	w.net.Both(append(removed[:1:1], laggards...), others(), cut)
	for _, i := range removed {
		if w.hold(1, 2); !w.remove(i) {
			return
		}
	}
	w.net.Both(four, rest, cut)
	if w.coin() {
		w.powerOff(four...)
		w.start(four...)
	}
	w.note("old-majority", "%v", four)
	w.net.Both(four, four, mend)
	w.silent("A19", beyondTheGrace, nil, four)
	w.settle("A19")
	w.silent("A19", 5*time.Second, nil, removed)
	w.silent("A19", 2*time.Second, removed, nil)
	w.addAgain(removed...)
}

// upgradeAllAtOnce kills all replicas, starts them and then the followers on this release, and raises the version.
func (w *world) upgradeAllAtOnce() {
	w.note("upgrade", "")
	all, _ := w.split(founders, founders)
	for _, i := range all {
		w.kill(i)
		w.hold(0, 0.3)
	}
	w.net.Both(others(), others(), mend)
	for _, f := range followers {
		w.probe("A26", w.within(5*time.Second, func() bool { return w.read(newSession(f), f, View{Kind: "get", Via: "stale", Prefix: "k/0"}) != nil }),
			"%s answers stale reads while the replicas are stopped", name(f))
	}
	w.onPrevious.Store(false)
	w.start(all...)
	end := w.now() + 90*time.Second
	for _, i := range all {
		w.probe("A26", w.within(end-w.now(), w.clients[i][i].ready), "%s is ready 90 s after the upgrade (%s)", name(i), w.lacks(i, 0))
	}
	for _, f := range followers {
		w.hold(1, 4)
		w.kill(f)
		w.start(f)
	}
	w.settle("A26")
	w.probe("A26", w.within(patience, func() bool { return w.raiseVersion(all[0]) }), "the version is raised")
	w.startFurtherClients()
}

// upgrade stops the previous release under load, with replicas at very different positions, or even in the middle of a repair.
func upgrade(inRepair bool) episode {
	return func(w *world) {
		minorityFails(w)
		w.settle("D30")
		if b := w.backUp(); w.expect(b.end > 0, "the previous release gives a backup") {
			w.backups = append(w.backups, b) // The new one restores it in the end.
		}
		some, rest := w.split(3, 3)
		w.note("laggards", "%v are killed, cut off and paused", some)
		w.kill(some[0])
		w.stock(20e6, w.coin(), rest)
		w.net.Both(some[1:2], others(), cut)
		w.hold(2, 8)
		w.signal(syscall.SIGSTOP, some[2])
		if inRepair {
			wipe := w.coin()
			w.note("far-behind", "%v returns over a thin link; wiped: %v", some[0], wipe)
			if w.net.CapDownlink(some[0], 2e6); wipe {
				w.swap(some[0], "")
			}
			w.start(some[0])
		}
		w.hold(0.2, 5)
		w.net.CapDownlink(some[0], 0)
		w.upgradeAllAtOnce()
	}
}

// snapshotFromBeforeTheUpgrade puts back the snapshot that a careful operator took of a volume first. It has never had an anchor.
func snapshotFromBeforeTheUpgrade(w *world) {
	folder := w.snapshot("old", w.members()...)
	w.upgradeAllAtOnce()
	for _, newHost := range []bool{false, true} {
		missed, putBack := w.forget(func(i int) func() { return func() { w.swap(i, folder(i)) } })
		var old []int
		for i := range putBack {
			if old = append(old, i); newHost {
				w.rehost(i)
			}
			putBack[i]()
		}
		slices.Sort(old)
		w.note("old-volume", "%v, from before the upgrade; on new hosts: %v", old, newHost)
		w.start(old...)
		w.silent("A14", beyondTheGrace, old, missed)
		w.settle("A14")
	}
}

// oldCopyAtTheUpgrade has the new release be the first to start on old copies of files, which the previous one would have noticed.
func oldCopyAtTheUpgrade(w *world) {
	missed, putBack := w.forget(func(i int) func() {
		folder := w.snapshot("old", i)
		return func() { w.swap(i, folder(i)) }
	})
	old := slices.Sorted(maps.Keys(putBack))
	w.note("old-disk", "%v are upgraded, beside %v", old, missed)
	for _, i := range old {
		putBack[i]()
	}
	w.kill(missed...)
	w.onPrevious.Store(false)
	w.start(slices.Concat(old, missed)...)
	w.silent("A14", beyondTheGrace, old, missed)
	w.settle("A14")
}
