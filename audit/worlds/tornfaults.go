package main

// The episodes of `torn-disks`.

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"quorumline/audit/disk"
)

// The test command plays these, so that the check keeps up with the system. Only a breach may fail it, never a busy machine
// or a draw that did not come up.
var shortEpisodes = "^(empty, old and damaged disks at once|no disk has free space|power off all seven)$"

// After each episode every fault is lifted, and every member must recover.
// Those that end in fetching the whole log come early, while it is short. The last restarts every node,
// so that no append abandoned in a flood can land while the logs are compared.
var tornEpisodes = []struct {
	name string
	play episode
}{
	{"kill three", func(w *world) { n := w.shuffled(); w.crash(n[:3]...); w.commits(n[3:]) }},
	{"empty, old and damaged disks at once", threeBadDisks},
	{"a full disk, a failed sync, a damaged store", failingDisks},
	{"a majority of full disks", func(w *world) { fullMajority(w, refusing, 4+w.rng.IntN(4)) }},
	{"no disk has free space", func(w *world) { fullMajority(w, crowded, 7) }},
	{"change members", replaceAddAndRemove},
	{"an empty disk joins those who missed appends", amnesia(false)},
	{"an old disk joins those who missed appends", amnesia(true)},
	{"a follower loses its source, whose copy is damaged", orphanFollower},
	{"pause three", func(w *world) { n := w.shuffled(); w.pause(n[:3]...); w.commits(n[3:]) }},
	{"split four from three, then leave no majority", splitTwice},
	{"a star, then a chain", starAndChain},
	{"one-way cuts", oneWay},
	{"long delays and heavy loss", badWeather},
	{"sudden loss", squalls},
	{"thin links", thinLinks},
	{"cut off in mid-sentence", midSentence},
	{"power off all seven", tearAllSeven},
	{"a storm of overlapping faults", storm},
	{"power off all seven again", tearAllSeven},
	{"restart gently", restartGently},
	{"a flood of large values, while replicas fail", floodAndFail},
	{"a swarm of small appends, on thin links that lose packets", swarm},
	{"reads pile up at a replica that is cut off", pileUp},
	{"move to a new authority", rotateWithALaggard},
}

func splitTwice(w *world) {
	n := w.shuffled()
	w.partition(n[:3], n[3:])
	w.commits(n[3:])
	w.partition(n[:3], n[3:6])
	time.Sleep(500 * time.Millisecond)
	w.stranded(minorityPromise, n)
	w.partition(n[:4])
	w.commits(n[:4])
}

func starAndChain(w *world) {
	n := w.shuffled()
	var star, chain [][]int
	for i := range 6 {
		star, chain = append(star, []int{n[i], n[6]}), append(chain, n[i:i+2])
	}
	w.partition(star...)
	w.commits(n)
	w.partition(chain...)
	w.commits(n)
}

func oneWay(w *world) {
	n := w.shuffled()
	w.spoilLinks("one-way cut", n[:3], func(from, to int) link { return link{Cut: slices.Contains(n[:2], to) || from == n[2]} })
	w.commits(n[3:])
}

func badWeather(w *world) {
	n := w.shuffled()
	w.spoilLinks("delay", n[:3], around(n[:3], link{Delay: 1500 * time.Millisecond}))
	w.commits(n)
	w.spoilLinks("loss", "20%", around(n, link{Loss: 0.2}))
	w.commits(n)
}

// squalls drop 20 to 50% of the packets from one moment to the next, before error correction has adapted.
func squalls(w *world) {
	n := w.shuffled()
	for range 6 {
		hit, loss := n[:pick(w.rng, 1, 3, 7)], w.between(0.2, 0.5)
		w.spoilLinks("loss", fmt.Sprint(loss, hit), around(hit, link{Loss: loss}))
		w.hold(0.3, 1.5)
		w.setLinks(calm)
		time.Sleep(time.Second)
	}
	w.spoilLinks("loss", "50%", around(n, link{Loss: 0.5}))
	w.commits(n)
	w.crash(n[:3]...)
	w.commits(n[3:])
}

const fiveMegabits = 625_000

// thinLinks first leaves three replicas less than the load needs.
func thinLinks(w *world) {
	n := w.shuffled()
	w.spoilLinks("narrow links", n[:3], around(n[:3], link{Rate: fiveMegabits / 20}))
	time.Sleep(3 * time.Second)
	w.commits(n[3:])
	w.spoilLinks("narrow links", "and 20% loss", around(n, link{Rate: fiveMegabits, Loss: 0.2}))
	w.commits(n)
	w.spoilLinks("small packets", 1228, around(n, link{LargestPacket: 1228}))
	w.commits(n)
}

// midSentence lets a replica's last words reach one peer alone. The second time, that peer goes too.
func midSentence(w *world) {
	n := w.shuffled()
	for _, step := range []struct{ speaker, hearer, gone int }{{0, 1, 1}, {1, 2, 3}} {
		speaker, hearer := n[step.speaker], n[step.hearer]
		w.spoilLinks("one-way cut", []int{speaker, hearer}, func(from, to int) link {
			return link{Cut: slices.Contains(n[:step.speaker+1], from) && (from != speaker || to != hearer)}
		})
		w.hold(0.03, 0.23)
		w.partition(n[step.gone:])
		w.commits(n[step.gone:])
	}
	w.mendAll()
	w.commits(w.everyone())
}

// tearAllSeven lets four commit alone, and brings back only one of them: its disk must hold all that was acknowledged.
func tearAllSeven(w *world) {
	n := w.shuffled()
	w.partition(n[:4])
	w.commits(n[:4])
	w.tearPower(n...)
	w.setLinks(calm)
	w.revive(n[3:]...)
	w.commits(n[3:])
}

func storm(w *world) {
	n := w.shuffled()
	for end := w.now() + 25*time.Second; w.now() < end; w.hold(0, 0.7) {
		victim := pick(w.rng, n...)
		switch w.rng.IntN(12) {
		case 0:
			w.crash(victim)
		case 1:
			w.pause(victim)
		case 2:
			w.tearPower(victim, pick(w.rng, n...))
		case 3:
			pick(w.rng, w.crash, w.pause)(pick(w.rng, followers...))
		case 4, 5:
			mixed := map[[2]int]link{}
			for range 30 {
				mixed[[2]int{pick(w.rng, n...), pick(w.rng, n...)}] = pick(w.rng, link{Cut: true}, link{Loss: 0.3}, link{Delay: 800 * time.Millisecond})
			}
			w.spoilLinks("mixed links", mixed, func(from, to int) link { return mixed[[2]int{from, to}] })
		case 6:
			_, sides := w.split(0, 0)
			w.partition(sides[:4], sides[3+w.rng.IntN(2):])
		case 7:
			w.mendAll()
		default:
			w.revive(victim, pick(w.rng, n...), pick(w.rng, n...), pick(w.rng, followers...))
		}
	}
	w.mendAll()
	w.commits(n)
}

func threeBadDisks(w *world) {
	n := w.shuffled()
	old := w.fuse[n[0]].Copy()
	w.commits(n)
	w.putBack(n[0], old)
	w.putBack(n[1], nil)
	w.corrupt(n[2], "wal")
	w.mendAll()
	w.commits(n[3:])
}

// amnesia lets four commit alone. One of them then forgets it, and meets only the three that missed it.
// Those three heard of votes that the old disk lacks, so this is outside the window that the guarantees exempt.
func amnesia(hasOldDisk bool) episode {
	return func(w *world) {
		n := w.shuffled()
		var old *disk.Tree
		if hasOldDisk {
			old = w.fuse[n[3]].Copy()
		}
		w.commits(n)
		w.partition(n[:4], n[4:])
		w.commits(n[:4])
		w.putBack(n[3], old)
		w.partition(n[:3], n[3:])
		w.revive(n[3])
		w.stranded(minorityPromise, n[3:])
	}
}

func restartGently(w *world) {
	for _, i := range w.shuffled()[:3] {
		w.note("terminate", "%d", i)
		w.doom(syscall.SIGTERM, i)
		w.expectExit(i, "SIGTERM", 0)
		w.revive(i)
		w.recovers()
	}
}

func orphanFollower(w *world) {
	const source, orphan = wholeFollower, prefixFollower
	w.commits(followers)
	w.pause(source)
	time.Sleep(500 * time.Millisecond)
	w.crash(orphan)
	w.revive(orphan)
	w.stranded(minorityPromise, []int{orphan})
	w.want(recoveryPromise, "a cut-off follower serves after a restart, and says how stale it is", true, w.eventually(func() bool {
		v := w.caller(w.app).get(orphan, "stale", "w/progress")
		return v != nil && v.Staleness != nil
	}))
	w.kill(source)
	paths, _ := files(w.data(source))
	path := slices.MaxFunc(paths, func(a, b string) int { return int(must(os.Stat(a)).Size() - must(os.Stat(b)).Size()) })
	data := must(os.ReadFile(path))
	data[w.rng.IntN(len(data))] ^= 1
	ensure(os.WriteFile(path, data, 0o644))
	w.note("corrupt", "%s of %d", filepath.Base(path), source)
	w.revive(source)
	w.commits(followers)
}

// fullTime is how long a disk stays full at least. An earlier build deleted its store after five seconds.
const fullTime = 8 * time.Second

// The two ways in which docs/operations.md has a replica learn that its disk is full.
var (
	refusing = disk.Health{WriteError: syscall.ENOSPC}
	crowded  = disk.Health{Crowded: true}
)

// A fullDisk is a replica whose disk is full, with its process and its log from just before.
type fullDisk struct {
	node   int
	before *process
	log    []Entry
	since  Time
}

func (w *world) fillUp(how disk.Health, set ...int) (full []*fullDisk) {
	for _, i := range set {
		full = append(full, &fullDisk{node: i, before: w.node(i).process})
	}
	together(full, func(f *fullDisk) {
		log, whole := w.wholeLog(f.node, "linearizable")
		f.log = log
		w.want(recoveryPromise, name(f.node)+" gives its log", true, whole)
	})
	for _, f := range full {
		w.note("full disk", "%d %+v", f.node, how)
		w.fuse[f.node].SetHealth(how)
		f.since = w.now()
	}
	return full
}

// endures holds a replica to docs/operations.md. It says that it is full, refuses values, and keeps its store and serves it.
// Its process has been given no cause to stop, so any exit is a breach.
func (w *world) endures(f *fullDisk, refusals ...string) {
	who, me := name(f.node), w.caller(w.app)
	w.want("D37", who+" says that it is out of disk space", true, w.eventually(func() bool {
		return strings.Contains(w.root.at(f.node).fullStatus().Obstacle, "out of disk space")
	}))
	w.want("D37", fmt.Sprint(who, " refuses a value with one of ", refusals), true, w.eventually(func() bool {
		got := me.prepare(putting("w/full")).send(f.node, alone).Code
		w.want("D37", who+" takes a value", false, got == "OK")
		return slices.Contains(refusals, got)
	}))
	time.Sleep(f.since + fullTime - w.now())
	log, _ := w.wholeLog(f.node, "stale")
	w.want("D37", fmt.Sprint(who, " still has its ", len(f.log), " entries"), true, len(log) >= len(f.log) && slices.Equal(log[:len(f.log)], f.log))
	w.want("D37", who+" answers a stale read", true, w.eventually(func() bool { return w.caller(w.app).get(f.node, "stale", "w/progress") != nil }))
}

// relieve gives the room back. The same processes must then commit.
func (w *world) relieve(full []*fullDisk) {
	var set []int
	for _, f := range full {
		w.fuse[f.node].SetHealth(healthy)
		set = append(set, f.node)
	}
	w.commits(set)
	for _, f := range full {
		w.want("D37", name(f.node)+" returns without a restart", true, f.before.Running())
	}
}

func failingDisks(w *world) {
	n := w.shuffled()
	full := w.fillUp(refusing, n[0])
	w.note("failed sync", "%d", n[1])
	w.node(n[1]).process.Expected.Store(true)
	w.fuse[n[1]].SetHealth(disk.Health{SyncError: syscall.EIO})
	w.corrupt(n[2], "store")
	w.revive(n[2])
	w.expectExit(n[1], "a failed sync", 1)
	w.fuse[n[1]].LosePower(w.rng, true)
	w.commits(n[3:])
	_, whole := w.wholeLog(n[2], "linearizable")
	w.want(recoveryPromise, "the log can be read from a damaged store", true, whole)
	w.endures(full[0], "UNAVAILABLE", "BUSY", "DISK_FULL")
	w.relieve(full)
}

func fullMajority(w *world, how disk.Health, count int) {
	full := w.fillUp(how, w.shuffled()[:count]...)
	together(full, func(f *fullDisk) { w.endures(f, "DISK_FULL") })
	w.relieve(full)
}

func replaceAddAndRemove(w *world) {
	change := func(through []int, args ...string) {
		w.note("member "+args[0], "%s", args[1])
		err := w.operate(through, append([]string{"member"}, args...)...)
		w.want("D43", fmt.Sprint(args[:2]), nil, err)
		ensure(err)
	}
	leave := func(i int) { w.change([]int{i}, func(n *node) { n.member, n.asked = false, true }) }
	n := w.shuffled()
	w.crash(n[:3]...)
	w.commits(n[3:])
	const outcomeUnknown = 6
	err := w.operate(n[3:], "member", "remove", name(n[3]))
	exit, refused := errors.AsType[*exec.ExitError](err)
	w.want("D43", fmt.Sprint("removing the fourth is refused (", err, ")"), true, refused && exit.ExitCode() != outcomeUnknown)
	w.commits(n[3:])
	w.mendAll()
	w.recovers()

	// The replaced member is cut off, so it does not hear of it. The load goes on asking it.
	w.partition(n[1:])
	change(n[1:], "replace", name(n[0]), memberSpec(spare), "--cluster", w.founded())
	leave(n[0])
	w.install(spare)
	w.revive(spare)
	w.partition(w.members())
	w.recovers()
	w.setLinks(calm)
	w.stranded("D43", n[:1])

	// A newcomer takes its name and addresses, loses power as it catches up, and later is needed for a majority.
	w.kill(n[0])
	ensure(os.RemoveAll(w.home(n[0])))
	change(n[1:], "add", memberSpec(n[0]), "--cluster", w.founded())
	w.install(n[0])
	w.revive(n[0])
	w.tearPower(n[0], n[2])
	w.mendAll()
	w.recovers()
	change(n[2:], "remove", name(n[1]))
	leave(n[1])
	w.commits(w.members())
	w.recovers()
	w.crash(n[2:5]...)
	w.commits([]int{n[5], n[6], spare, n[0]})
	w.kill(n[1])
	w.change(n[:2], func(n *node) { n.asked = false })
}
