package main

// One world's processes and disks, and the harness's account of which replicas are sound.

import (
	"context"
	"fmt"
	"io/fs"
	"math/bits"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"quorumline/audit/disk"
	"quorumline/audit/relay"
	"quorumline/audit/rig"
)

// Sites 0 to 6 have the founders, and 7 a member that comes and goes.
// Site 8 follows the whole log, and 9 follows k/, from 8 or from a replica.
const (
	founders, spare, wholeFollower, prefixFollower, sites = 7, 7, 8, 9, relay.Sites

	peerPort, clientPort, stagingOffset, restorePort = 21000, 21020, 400, 21500
)

func routePort(from, to int) int { return 21100 + 10*from + to }
func name(i int) string          { return fmt.Sprintf("n%d", i) }
func address(i int) string       { return loopback(clientPort + i).String() }
func memberSpec(i int) string {
	return fmt.Sprintf("%s=%s,%s", name(i), loopback(peerPort+i), address(i))
}

type process = rig.Program

type node struct {
	process *process
	member  bool
	paused  bool
	unfit   bool // Its disk was lost, replaced or filled, and it has not been ready since.
	guest   bool
	asked   bool     // It was removed, and a torn world's load goes on asking it.
	veteran bool     // A kill only pauses it, and a start wakes it.
	away    bool     // No healing starts it.
	onNext  bool     // Its new processes run the newer binary.
	gained  []string // The follower of k/ keeps these prefixes too.
	foreign bool     // As a source of followers, its address leads to the staging copy.
}

type world struct {
	plan
	tornState
	ctx        context.Context // Ends with the world.
	loading    context.Context // Ends when no more calls are to be made.
	stopLoad   func()
	calls      sync.WaitGroup
	rng        *rand.Rand // For the faults alone.
	net        *relay.Network
	dir, out   string
	began      time.Time
	clients    [sites][sites]*client
	sources    [sites][]int
	acked      atomic.Uint64
	identities atomic.Int64
	hints      hints
	tight      atomic.Bool // The disks have been filled, so DISK_FULL is a fair answer.
	forked     atomic.Bool // A replica has exited with 65, and should not have.
	onPrevious atomic.Bool // New processes run the previous release.
	ailments   [sites]atomic.Pointer[ailment]
	backups    []backup
	mirrors    []*mirror
	lasting    bool // The nodes take their anchors to be lasting.
	ruined     bool

	surveying sync.Mutex

	mu      sync.Mutex
	nodes   [sites]node
	hosts   map[string]host
	record  Record
	waiting map[*Append]bool
}

func (w *world) now() Time { return time.Since(w.began) }

func (w *world) locked(f func()) { w.mu.Lock(); defer w.mu.Unlock(); f() }

func (w *world) say(format string, args ...any) {
	if *verbose {
		fmt.Printf("  %6.1f  %s\n", w.now().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) probe(promise string, ok bool, format string, args ...any) bool {
	p := Probe{w.now(), promise, fmt.Sprintf(format, args...), ok}
	w.locked(func() { w.record.Probes = append(w.record.Probes, p) })
	if !ok {
		w.say("NOT TRUE (%s): %s", promise, p.What)
	}
	return ok
}

// expect notes a step that an episode needs and did not get. The run then cannot pass.
func (w *world) expect(ok bool, format string, args ...any) bool {
	if !ok {
		w.locked(func() { w.record.Unplayed = append(w.record.Unplayed, fmt.Sprintf(format, args...)) })
		w.say("NOT PLAYED: "+format, args...)
	}
	return ok
}

func (w *world) home(i int) string { return filepath.Join(w.dir, "nodes", name(i)) }
func (w *world) disk(i int) string { return filepath.Join(w.dir, "disks", name(i)) }
func (w *world) data(i int) string { return filepath.Join(w.disk(i), "data") }

// founding is a copy of a member's data folder from before its first start.
func (w *world) founding(i int) string { return filepath.Join(w.dir, "founding", name(i)) }

func (w *world) config(i int) string { return filepath.Join(w.home(i), "config.toml") }

func (w *world) cli(args ...string) (string, error) { return w.cliOn("operator", args...) }

// cliOn runs a command on the host of the process with this label.
func (w *world) cliOn(label string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	text, err := w.commandOn(ctx, label, args).CombinedOutput()
	return strings.TrimSpace(string(text)), err
}

func (w *world) mustCLI(args ...string) {
	if text, err := w.cli(args...); err != nil {
		panic(fmt.Sprint(args, text))
	}
}

func (w *world) endpoints() string { return endpointsOf(w.members()) }

func endpointsOf(set []int) string {
	var all []string
	for _, i := range set {
		all = append(all, address(i))
	}
	return "--endpoints=" + strings.Join(all, ",")
}

func (w *world) found() {
	args := []string{"init", "--out", filepath.Join(w.dir, "nodes")}
	if !w.tls {
		args = append(args, "--open")
	}
	for i := range w.voters {
		args = append(args, "--member", memberSpec(i))
	}
	w.mustCLI(args...)
	if identities.Store(nil); w.tls {
		identities.Store(credentials(filepath.Join(w.dir, "nodes", "root")))
	}
	for i := range sites {
		ensure(os.MkdirAll(w.disk(i), 0o700))
		if w.torn && i <= spare {
			w.fuse[i] = must(disk.Mount(w.disk(i), *lyingDisks))
			w.fuse[i].SetHealth(healthy)
		} else if w.ext4 && (i <= spare || !w.thin) {
			format(w.disk(i), w.diskMB)
		} else {
			ensure(syscall.Mount("disk", w.disk(i), "tmpfs", 0, fmt.Sprintf("size=%dm,nr_inodes=1m", w.diskMB)))
		}
		if w.machines && i <= spare {
			format(hostDisk(i), 16)
		} else if w.fleeting {
			ensure(os.Mkdir(hostDisk(i), 0o700))
			ensure(syscall.Mount("host", hostDisk(i), "tmpfs", 0, ""))
		}
		for j := range sites {
			w.clients[i][j] = newClient(w.ctx, address(j), func() (net.Conn, error) { return w.dial(i, j) })
		}
		w.clients[i][i] = direct(w.ctx, address(i))
	}
	for i := range w.voters {
		w.install(i)
	}
	p := w.rng.Perm(w.voters)
	w.sources[wholeFollower], w.sources[prefixFollower] = p[:min(3, len(p))], []int{wholeFollower, p[3%len(p)]}
	for _, f := range followers {
		udp := w.rng.IntN(4) > 0 || w.quic
		for _, s := range w.sources[f] {
			w.joinFollower(f, s, udp, func() int {
				if w.node(s).foreign {
					return clientPort + stagingOffset + s
				}
				return clientPort + s
			})
		}
	}
	w.start(w.everyone()...)
}

var followers = []int{wholeFollower, prefixFollower}

// install moves a new member's data to its disk, and routes its peers through the relay.
func (w *world) install(i int) {
	copyDir(filepath.Join(w.home(i), "data"), w.founding(i))
	if w.torn {
		w.fuse[i].Replace(must(disk.Load(w.founding(i))))
	} else {
		copyDir(w.founding(i), w.data(i))
	}
	if w.ext4 && !w.unsynced {
		mustRun("sync", "--file-system", w.data(i))
	}
	ensure(os.RemoveAll(filepath.Join(w.home(i), "data")))
	ensure(os.Rename(filepath.Join(w.home(i), "config.toml"), filepath.Join(w.home(i), "original.toml")))
	w.configure(i, "config.toml", w.data(i), 0, func(j int) int { return routePort(i, j) })
	w.change([]int{i}, func(n *node) { n.member, n.unfit = true, true })
}

func (w *world) configure(i int, file, data string, offset int, route func(int) int) string {
	routes := "[routes]"
	for j := range spare + 1 {
		if j != i {
			routes += fmt.Sprintf("\n%s = %q", name(j), loopback(route(j)))
		}
	}
	text := string(must(os.ReadFile(filepath.Join(w.home(i), "original.toml"))))
	for old, with := range map[string]string{
		`data_dir = .*`:       fmt.Sprintf("data_dir = %q", data),
		`retained_bytes = .*`: fmt.Sprintf("retained_bytes = %d", w.retained),
		`\[routes\]`:          routes,
		`\[listen\]`:          fmt.Sprintf("[listen]\npeer = %q\nclient = %q", loopback(peerPort+offset+i), loopback(clientPort+offset+i)),
		`\[consensus\]`:       "[consensus]\n" + w.consensus,
	} {
		text = regexp.MustCompile("(?m)^"+old).ReplaceAllLiteralString(text, with)
	}
	path := filepath.Join(w.home(i), file)
	ensure(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func copyDir(from, to string) {
	ensure(os.MkdirAll(filepath.Dir(to), 0o700))
	ensure(os.RemoveAll(to))
	ensure(exec.Command("cp", "-a", from, to).Run())
}

// copyLive says whether it could copy a folder in which files come and go.
func copyLive(from, to string) bool { return exec.Command("cp", "-a", from, to).Run() == nil }

// spawn starts a process. Any exit that was not expected breaks D30.
func (w *world) spawn(label string, expected bool, args ...string) *process {
	p := rig.Prepare(w.commandOn(w.ctx, label, args), filepath.Join(w.out, label+".log"), w.now())
	p.SysProcAttr = ownShare
	p.Expected.Store(expected)
	if i := slices.IndexFunc(w.everyone(), func(i int) bool { return name(i) == label }); w.meddled && i >= 0 {
		w.startMeddled(p, w.everyone()[i])
	} else {
		ensure(p.Start())
	}
	w.calls.Go(func() {
		p.Reap(func(lastLine string) {
			if !p.Expected.Load() && w.ctx.Err() == nil {
				w.forked.CompareAndSwap(false, p.ProcessState.ExitCode() == 65)
				w.probe("D30", false, "%s keeps running (%v: %.300s)", label, p.ProcessState, lastLine)
			}
		})
	})
	return p
}

func (w *world) followArgs(i int, data, listen string, sources []string) []string {
	args := []string{"follow", "--open", "--data", data, "--listen", listen,
		"--retained-bytes", fmt.Sprint(w.retained), "--sources", strings.Join(sources, ",")}
	if w.tls {
		args[1] = "--credentials=" + w.serviceDir(name(i))
	}
	if i == prefixFollower && w.proxy {
		args = []string{"proxy", "--open", "--listen", listen, "--sources", strings.Join(sources, ",")}
	}
	if i == prefixFollower {
		for _, prefix := range append([]string{"k/"}, w.node(i).gained...) {
			args = append(args, "--prefix", prefix)
		}
	}
	return args
}

func (w *world) start(set ...int) { w.launch(false, set) }

func (w *world) launch(mayExit bool, set []int) {
	for _, i := range set {
		if w.node(i).veteran {
			w.signal(syscall.SIGCONT, i)
		}
		if w.node(i).process.Running() || w.node(i).away {
			continue
		}
		args := []string{"serve", "--config", w.config(i)}
		if i > spare {
			var sources []string
			for _, s := range w.sources[i] {
				sources = append(sources, map[bool]string{false: loopback(routePort(i, s)).String(), true: address(s)}[w.torn])
			}
			args = w.followArgs(i, w.data(i), address(i), sources)
		}
		p := w.spawn(name(i), mayExit, args...)
		w.change([]int{i}, func(n *node) { n.process, n.paused = p, false })
	}
}

func (w *world) signal(sig syscall.Signal, set ...int) {
	w.change(set, func(n *node) {
		if n.process.Running() {
			n.paused = sig != syscall.SIGCONT
			n.process.Process.Signal(sig)
		}
	})
}

func (w *world) kill(all ...int) {
	set := slices.DeleteFunc(slices.Clone(all), func(i int) bool { return w.node(i).veteran })
	w.signal(syscall.SIGSTOP, without(all, set...)...)
	w.doom(syscall.SIGKILL, set...)
	for _, i := range set {
		if p := w.node(i).process; p != nil {
			<-p.Done
		}
	}
	w.survey() // A start may follow before the next look.
}

// doom sends a signal that ends processes, and does not wait for them.
func (w *world) doom(sig syscall.Signal, set ...int) {
	for _, i := range set {
		if p := w.node(i).process; p.Running() {
			w.measure(i, p)
			p.Expected.Store(true)
		}
	}
	w.signal(sig, set...)
}

func (w *world) measure(i int, p *process) {
	if peak := p.Memory("VmHWM:"); peak > 0 {
		w.probe("D57", peak < 1<<30, "%s stays under 1 GiB (peak %d MiB)", name(i), peak>>20)
	}
}

func files(dir string) (paths []string, bytes int) {
	filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil {
			return nil
		}
		if info, err := d.Info(); err == nil && !d.IsDir() && info.Size() > 0 {
			paths, bytes = append(paths, path), bytes+int(info.Size())
		}
		return nil
	})
	return paths, bytes
}

// swap gives a stopped node another data folder, or an empty one.
func (w *world) swap(i int, folder string) {
	w.change([]int{i}, func(n *node) { n.unfit = true })
	if folder != "" && w.volumes { // A volume that is rolled back keeps its folder's device and inode.
		for _, path := range must(filepath.Glob(filepath.Join(w.data(i), "*"))) {
			ensure(os.RemoveAll(path))
		}
		mustRun("cp", "-a", folder+"/.", w.data(i))
		return
	}
	ensure(os.RemoveAll(w.data(i)))
	if folder != "" {
		copyDir(folder, w.data(i))
	} else if i <= spare {
		w.rejoin(i)
	}
}

func (w *world) rejoin(i int) {
	if text, err := w.cliOn(name(i), "rejoin", "--config", w.config(i)); err != nil {
		panic(text)
	}
}

// snapshot copies the data folders of some nodes at one instant.
func (w *world) snapshot(label string, set ...int) (folder func(int) string) {
	folder = func(i int) string { return filepath.Join(w.dir, label, name(i)) }
	w.signal(syscall.SIGSTOP, set...)
	time.Sleep(100 * time.Millisecond)
	for _, i := range set {
		copyDir(w.data(i), folder(i))
	}
	w.signal(syscall.SIGCONT, set...)
	return folder
}

func (w *world) remount(i int, options string) {
	ensure(syscall.Mount("", w.disk(i), "", syscall.MS_REMOUNT, options))
}

func (w *world) node(i int) node { w.mu.Lock(); defer w.mu.Unlock(); return w.nodes[i] }

func (w *world) change(set []int, f func(*node)) {
	w.locked(func() {
		for _, i := range set {
			f(&w.nodes[i])
		}
	})
}

func (w *world) members() (set []int) {
	for i := range sites {
		if w.node(i).member {
			set = append(set, i)
		}
	}
	return set
}

func (w *world) everyone() []int {
	if w.thin {
		return w.members()
	}
	return append(w.members(), followers...)
}

func without(all []int, some ...int) []int {
	return slices.DeleteFunc(slices.Clone(all), func(i int) bool { return slices.Contains(some, i) })
}

// watch notes each change of who is in a sound majority.
func (w *world) watch() {
	for sleep(w.ctx, 50*time.Millisecond) {
		w.survey()
	}
}

func (w *world) survey() {
	w.surveying.Lock()
	defer w.surveying.Unlock()
	var fit, guests uint
	var linked [spare + 1]uint
	members := w.members()
	for _, i := range members {
		if n := w.node(i); n.process.Running() && !n.paused && !n.unfit && n.guest {
			guests |= 1 << i
		} else if n.process.Running() && !n.paused && !n.unfit {
			fit |= 1 << i
		}
	}
	good := func(l link) bool { return !l.Cut && l.Loss <= 0.1 && l.Delay < time.Second && l.Rate == 0 }
	links := w.net.Links()
	for _, i := range members {
		for _, j := range members {
			if fit>>i&1 == 1 && fit>>j&1 == 1 && good(links[i][j]) && good(links[j][i]) {
				linked[i] |= 1 << j
			}
		}
	}
	s := Sound{}
	for set := range uint(1 << (spare + 1)) {
		hubs := 0
		for i := range spare + 1 {
			if set>>i&1 == 1 && linked[i]&set == set {
				hubs++
			}
		}
		if size := bits.OnesCount(set); size > len(members)/2 && hubs == size {
			s.Linked, s.Star, s.Guest = s.Linked|set, s.Star|set, guests
		} else if size > len(members)/2 && hubs > 0 {
			s.Star |= set
		}
	}
	last := w.sound()
	if s.At = last.At; s != last {
		s.At = w.now()
		w.locked(func() { w.record.Sound = append(w.record.Sound, s) })
	}
}

func (w *world) sound() Sound {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.record.Sound[len(w.record.Sound)-1]
}

// within waits until something is true, and says whether it became so.
func (w *world) within(limit Time, f func() bool) bool {
	for end := w.now() + limit; !f(); time.Sleep(200 * time.Millisecond) {
		if w.now() > end {
			return false
		}
	}
	return true
}

// prove keeps the present faults until the open appends of the sound sites are answered, or have outlasted their patience.
func (w *world) prove() {
	time.Sleep(time.Second)
	began := w.now()
	w.within(patience+2*time.Second, func() bool {
		s := w.sound()
		w.mu.Lock()
		defer w.mu.Unlock()
		for a := range w.waiting {
			if a.Start < began && (s.Star|s.Guest)>>a.Site&1 == 1 {
				return false
			}
		}
		return true
	})
}

// heal ends all faults of links and processes.
func (w *world) heal() {
	all := rand.Perm(sites)
	w.net.Set(all, all, mend)
	w.change(all, func(n *node) { n.guest = false })
	w.signal(syscall.SIGCONT, all...)
	w.start(w.everyone()...)
}

// lacks says why a node is not ready, with the whole log up to a position, or "" if it is.
func (w *world) lacks(i int, goal uint64) string {
	c := w.clients[i][i]
	if !w.node(i).process.Running() {
		return "it has exited"
	} else if i > spare {
		if r := c.call(w.briefly(2*time.Second), callGet, out{}.text(1, "k/0"), false); r.code != "OK" {
			return "a linearizable read gets " + r.code
		}
	} else if ready, s := c.ready(), c.status(); !ready || s == nil || s.has(11) || s.num(6) < goal {
		return fmt.Sprintf("at %d of %d, fetching: %v, obstacle: %q", s.num(6), goal, s.has(11), s.get(4).bytes)
	}
	return ""
}

// settle heals, and waits for every node to be ready and to have the whole log. If that fails, the world ends.
func (w *world) settle(promise string) {
	w.heal()
	goal, end := w.acked.Load(), w.now()+90*time.Second
	for _, i := range w.everyone() {
		if w.ruined = w.ruined || w.forked.Load(); w.ruined {
			return
		} else if w.node(i).away {
			continue
		}
		var why string
		w.within(end-w.now(), func() bool {
			why = w.lacks(i, goal)
			return why == "" || !w.node(i).process.Running() || w.forked.Load()
		})
		if !w.probe(promise, why == "", "%s is whole and ready 90 s after all faults ended (%s)", name(i), why) {
			w.ruined = true
		}
		w.change([]int{i}, func(n *node) { n.unfit = why != "" })
	}
	w.prove()
}

func (w *world) briefly(limit Time) context.Context {
	ctx, cancel := context.WithCancel(w.ctx)
	time.AfterFunc(limit, cancel)
	return ctx
}
