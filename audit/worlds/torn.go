package main

// The torn worlds. Their disks are served by FUSE, so that a power loss can tear single sectors. They have TLS and rights.
// No latency is asserted in them: whatever must happen eventually gets the plan's bound.

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"quorumline/audit/disk"
	"quorumline/audit/relay"
)

// The promises towards which most of their probes count. A breach of the first two ends the world.
const commitPromise, recoveryPromise, minorityPromise = "B7", "D26", "B8"

const mebibyte = 1 << 20

// tornState is what only a torn world has.
type tornState struct {
	fuse      [spare + 1]*disk.Disk
	root, app *service
	issuer    atomic.Pointer[string] // The folder of a new authority, once there is one.
	hello     []string               // The protocols with which peers greet each other.
	stalled   atomic.Bool            // The bound has run out. The world has failed, and only waits to be judged.
}

// tornPlan makes a plan a torn world's. Its story begins with the founders running, and with no follower.
func tornPlan(p plan, story episode) plan {
	p.torn, p.tls, p.fleeting, p.unborn = true, true, true, slices.Concat(p.unborn, followers)
	orElse(&p.bound, time.Minute)
	p.story = func(w *world) {
		defer w.endTorn()
		w.root = w.service("root", filepath.Join(w.founded(), "root"))
		story(w)
	}
	return p
}

func (w *world) endTorn() {
	if trouble := recover(); trouble != nil {
		w.expect(false, "it comes to its end (%v)", trouble)
	}
	w.stopLoad()
	w.kill(others()...)
	for i, d := range w.fuse {
		d.Unmount()
		w.fuse[i] = nil
	}
}

// inRoughWeather has 10 to 60 ms each way, with constant jitter, loss and repeats.
func inRoughWeather(rng *rand.Rand) *relay.Conditions {
	c := &relay.Conditions{Climate: relay.Climate{Buffer: 200 * time.Millisecond, Jitter: 5 * time.Millisecond, Loss: 0.005, Repeats: 0.005}}
	for from := range sites {
		for to := range sites {
			c.Distance[from][to] = Time(10+rng.IntN(50)) * time.Millisecond
		}
	}
	return c
}

// tearDisks plays those of its episodes that match, under one in so many of its workers.
func tearDisks(chosen *string, share int, andThen episode) episode {
	return func(w *world) {
		w.intrudeAsPeer(0, founders-1)
		w.change([]int{founders - 1}, func(n *node) { n.away = false })
		if w.mendAll(); !w.recovers() {
			panic("the cluster did not start")
		}
		w.app = w.certify("app")
		w.grant("app", "write")
		w.admitFollower(wholeFollower, "forward", w.members())
		w.change([]int{prefixFollower}, func(n *node) { n.gained = []string{"cas/", "lease/", "tied/", "fenced", "w/"} })
		w.admitFollower(prefixFollower, "read .rights/\nforward k/\nforward cas/\nforward lease/\nforward tied/\nforward fenced\nforward w/", []int{wholeFollower})
		stop := w.startTornLoad(share)
		for _, e := range tornEpisodes {
			if regexp.MustCompile(*chosen).MatchString(e.name) && !w.stalled.Load() {
				w.say("%s", e.name)
				e.play(w)
				w.mendAll()
				w.recovers()
			}
		}
		if stop(); w.stalled.Load() {
			w.finishTorn()
		} else {
			andThen(w)
		}
	}
}

func intrudeAndRestore(w *world) {
	w.expectOverloads()
	w.intrude()
	if last := w.readEverythingBack(); !w.stalled.Load() {
		w.restoreAndTrim(last)
	}
}

// readEverythingBack makes a last append, and waits for the last leases to end. It then takes the log and the keys from every node.
func (w *world) readEverythingBack() *Append {
	me := w.caller(w.root)
	last := me.prepare(putting("w/last"))
	me.deliver(last)
	w.eventually(func() bool {
		leases := me.read(w.anyAsked(), View{Kind: "list", Via: "linearizable", Prefix: "lease/"}, w.anyAsked)
		return leases != nil && len(leases.Entries) == 0
	})
	together(w.everyone(), func(i int) {
		for _, prefix := range []string{"k/", "cas/", "lease/", "tied/", "fenced", "w/"} {
			w.want(recoveryPromise, name(i)+" lists its keys", true, w.eventually(func() bool {
				return w.caller(w.root).read(i, View{Kind: "list", Via: "linearizable", Prefix: prefix}, func() int { return i }) != nil
			}))
		}
	})
	w.finishTorn()
	return last.Append
}

func (w *world) finishTorn() {
	w.ruined = w.stalled.Load()
	w.stopLoad()
	w.finish()
}

// want is a probe with one right answer.
func (w *world) want(promise, what string, want, got any) bool {
	ok := w.probe(promise, fmt.Sprint(want) == fmt.Sprint(got), "%s: %v, and was %v", what, want, got)
	w.stalled.CompareAndSwap(false, !ok && (promise == commitPromise || promise == recoveryPromise))
	return ok
}

func (w *world) eventually(try func() bool) bool {
	for end := w.now() + w.bound; w.now() < end; time.Sleep(100 * time.Millisecond) {
		if try() {
			return true
		} else if w.stalled.Load() || w.ctx.Err() != nil {
			break
		}
	}
	return false
}

func together[T any](items []T, do func(T)) {
	var all sync.WaitGroup
	for _, item := range items {
		all.Go(func() { do(item) })
	}
	all.Wait()
}

func (w *world) founded() string                  { return filepath.Join(w.dir, "nodes") }
func (w *world) serviceDir(service string) string { return filepath.Join(w.dir, "service-"+service) }

func (w *world) certify(service string, more ...string) *service {
	issuer := cmp.Or(w.issuer.Load(), new(w.founded()))
	w.mustCLI(append([]string{"certify", service, "--cluster", *issuer, "--out", w.serviceDir(service)}, more...)...)
	return w.service(service, w.serviceDir(service))
}

// grant revokes if there are no rules.
func (w *world) grant(service, rules string) {
	write := remove(".rights/" + service)
	if rules != "" {
		write.Del, write.Text = false, rules+"\n"
	}
	w.caller(w.root).insist(Append{Writes: []Write{write}})
}

func (w *world) admitFollower(i int, rules string, sources []int) {
	w.grant(name(i), rules)
	w.certify(name(i), "--host=127.0.0.1")
	w.sources[i] = sources
	w.change([]int{i}, func(n *node) { n.away = false })
	w.start(i)
}

// operate runs an operator's command against some replicas.
func (w *world) operate(through []int, args ...string) error {
	args = append(args, "--credentials", w.root.dir, endpointsOf(through), "--timeout", w.bound.String())
	if text, err := w.commandOn(w.ctx, "operator", args).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", args, err, text)
	}
	return nil
}

var healthy = disk.Health{SyncTime: time.Millisecond}

// revive starts or wakes some nodes, and mends their disks.
func (w *world) revive(set ...int) {
	for _, i := range set {
		if i <= spare {
			w.fuse[i].SetHealth(healthy)
		}
	}
	w.signal(syscall.SIGCONT, set...)
	w.start(set...)
}

func (w *world) mendAll() { w.setLinks(calm); w.revive(w.everyone()...) }

// recovers waits until every member serves, votes and has the whole log.
func (w *world) recovers() bool {
	all := true
	for _, i := range w.members() {
		all = w.isWhole(name(i), w.root.at(i), w.node(i).process) && all
	}
	return all
}

func (w *world) isWhole(who string, c *client, p *process) bool {
	var state string
	w.eventually(func() bool {
		s := c.fullStatus()
		if state = fmt.Sprintf("%q, voting %v, fetching %v", s.Obstacle, s.Voting, s.CatchUp); s.Obstacle == "" && s.Voting && s.CatchUp == nil {
			state = "ready"
		}
		return state == "ready" || !p.Running()
	})
	return w.want(recoveryPromise, who, "ready", state)
}

// shuffled puts the replica that is first in the hedging order first, since its loss should hurt most.
func (w *world) shuffled() []int {
	_, all := w.split(0, 0)
	for _, view := range w.root.at(all[0]).fullStatus().Replicas {
		if at := slices.IndexFunc(all, func(i int) bool { return name(i) == view.Member.GetName() }); view.Rank == 1 && at >= 0 {
			all[0], all[at] = all[at], all[0]
		}
	}
	return all
}

// links gives the faults of the link from one replica to another.
type links func(from, to int) link

func calm(_, _ int) link { return link{} }

func around(set []int, l link) links {
	return func(from, to int) link {
		if slices.Contains(set, from) || slices.Contains(set, to) {
			return l
		}
		return link{}
	}
}

func (w *world) setLinks(all links) {
	for from := range spare + 1 {
		for to := range spare + 1 {
			w.net.Set([]int{from}, []int{to}, func(l *link) { *l = all(from, to) })
		}
	}
}

func (w *world) spoilLinks(kind string, what any, all links) {
	w.note(kind, "%v", what)
	w.setLinks(all)
}

// partition leaves links only inside each side.
func (w *world) partition(sides ...[]int) {
	w.spoilLinks("partition", sides, func(from, to int) link {
		return link{Cut: !slices.ContainsFunc(sides, func(side []int) bool { return slices.Contains(side, from) && slices.Contains(side, to) })}
	})
}

// narrow limits every link to so many bytes a second.
func (w *world) narrow(rate float64) {
	w.spoilLinks("narrow links", rate, func(_, _ int) link { return link{Rate: rate} })
}

func (w *world) crash(set ...int) { w.note("kill", "%v", set); w.kill(set...) }
func (w *world) pause(set ...int) { w.note("pause", "%v", set); w.signal(syscall.SIGSTOP, set...) }

// tearPower first slows the disks, so that an answer given ahead of its sync would be lost.
func (w *world) tearPower(set ...int) {
	for _, i := range set {
		w.fuse[i].SetHealth(disk.Health{SyncTime: 300 * time.Millisecond})
	}
	w.hold(0.6, 1.5)
	for _, i := range set {
		w.doom(syscall.SIGKILL, i)
		w.fuse[i].SetHealth(disk.Health{SyncError: syscall.EIO})
	}
	w.kill(set...)
	for _, i := range set {
		w.note("power loss", "%d lost %d sectors", i, w.fuse[i].LosePower(w.rng, w.coin()))
	}
}

func (w *world) corrupt(i int, folder string) {
	w.kill(i)
	w.note("corrupt", "%d bits in the %s of %d", w.fuse[i].Corrupt(w.rng, folder), folder, i)
}

// putBack gives a replica's disk older contents, or none.
func (w *world) putBack(i int, contents *disk.Tree) {
	w.note(map[bool]string{true: "wipe", false: "roll back"}[contents == nil], "%d", i)
	w.kill(i)
	w.fuse[i].SetHealth(healthy)
	if w.fuse[i].Replace(contents); contents == nil {
		w.rejoin(i)
	}
}

func (w *world) expectExit(i int, cause string, code int) {
	w.want("D28", fmt.Sprint("the exit code of ", name(i), " after ", cause), code, w.node(i).process.Exits(w.bound))
	w.kill(i)
}

// commits holds the faults in force until each of these nodes has completed two appends and a linearizable read.
func (w *world) commits(set []int) {
	together(set, func(i int) {
		me := w.caller(w.app)
		for range 2 {
			time.Sleep(time.Second)
			w.want(commitPromise, fmt.Sprint("an append through ", i, " of ", set), "OK", me.through(i, me.prepare(putting("w/progress"))).Code)
		}
		w.want(commitPromise, fmt.Sprint("a read through ", i, " of ", set), true, w.eventually(func() bool { return me.get(i, "linearizable", "w/progress") != nil }))
	})
}

// stranded gives nodes that have no majority five seconds to wrongly answer an append or a linearizable read.
// What they answer after that is left to the other rules.
func (w *world) stranded(promise string, set []int) {
	together(set, func(i int) {
		together([]string{"an append", "a linearizable read"}, func(what string) {
			try := func(me *caller) bool {
				if what == "an append" {
					return me.prepare(putting("w/stranded")).send(i, alone).Code == "OK"
				}
				return me.get(i, "linearizable", "w/progress") != nil
			}
			wrong := false
			for ctx := w.briefly(5 * time.Second); !wrong && ctx.Err() == nil; sleep(ctx, 200*time.Millisecond) {
				answered := make(chan bool, 1)
				w.calls.Go(func() { answered <- try(w.caller(w.app)) })
				select {
				case wrong = <-answered:
				case <-ctx.Done():
				}
			}
			w.want(promise, name(i)+" answers "+what, false, wrong)
		})
	})
}
