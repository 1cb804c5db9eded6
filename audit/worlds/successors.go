package main

// The loss of most disks, and the successor that the manual has an operator found.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Succession is the record of such a world. It has two logs, so the usual rules do not see its calls.
type Succession struct {
	Appends  []*Append // Each overwrites its writer's register, and then puts a key of its own.
	Views    []*View
	Needed   []Period // In these, every majority had a survivor.
	Reached  uint64   // By the furthest survivor, or by a single backup.
	Lost     Time
	Founded  Time
	Guesses  []string // The request IDs that `restore` listed.
	OpenKeys []string // Those that it named.
}

type Period struct{ From, To Time }

const registers = "k/register/"

// overwrite is one writer. It begins a write only when the last is acknowledged or given up, as most programs do.
func (w *world) overwrite(writer int) {
	var ids identity
	site, key := writer%w.voters, fmt.Sprint(registers, writer)
	for n := 0; sleep(w.loading, rand.N(40*time.Millisecond)); n++ {
		a := w.draft(Append{Site: site, ID: ids.next(w), Writes: []Write{put(key, 30+rand.N(2000)), put(fmt.Sprintf("k/own/%d.%d", writer, n), 20)}})
		switch writer % 4 {
		case 0: // It never retries.
			if t, pause := w.attempt(w.briefly(1500*time.Millisecond), a, rand.N(w.voters), false); t.Code != "OK" {
				sleep(w.loading, pause)
			}
		case 1:
			w.roam(a, 3*time.Second)
		case 2: // It hedges, as the libraries do.
			hedge := time.AfterFunc(rand.N(400*time.Millisecond), func() { w.attempt(w.briefly(3*time.Second), a, rand.N(w.voters), false) })
			w.roam(a, 3*time.Second)
			hedge.Stop()
		case 3:
			w.probe("A69", w.roam(a, 3*time.Minute).Code == "OK" || w.ruined, "a writer that insists carries on (%v)", a)
		}
	}
}

func loseMajority(w *world) {
	s := &Succession{}
	majority := w.voters/2 + 1
	survivors, lost := w.split(min(1, w.rng.IntN(8)), w.voters-majority)
	source := pick(w.rng, "archive", "archive", "file", map[bool]string{true: "none", false: "archive"}[len(survivors) > 0])
	w.note("succession", "%v will survive, and the backup is: %s", survivors, source)
	var options []string
	if source == "archive" {
		w.startArchiving("job")
		w.expect(w.within(patience, func() bool { paths, _ := files(w.archive()); return len(paths) > 0 }), "the archive is begun")
		options = []string{w.archive(), signedBy(filepath.Join(w.dir, "old-nodes"))}
	}
	w.addMirror("mirror", []int{pick(w.rng, followers...)}, registers)
	for writer := range 28 {
		w.calls.Go(func() { w.overwrite(writer) })
	}
	for _, i := range w.members() {
		w.calls.Go(func() { w.subscribe(w.loading, i, "", func() int { return i }) })
	}
	w.hold(1, 2)
	if source == "file" {
		var b backup
		w.expect(w.within(patience, func() bool { b = w.backUp(); return b.end > 0 }), "a backup is taken")
		options, s.Reached = []string{b.path}, b.end
	}

	// The survivors fall behind, perhaps beyond the history in memory. Then the majority needs one after the other.
	stop := w.misbehave(survivors)
	if w.hold(0, 3); w.coin() {
		w.stock(6e6, false, lost)
	}
	stop()
	for _, i := range survivors {
		if w.rng.IntN(5) > 0 {
			w.need(s, i, lost[:majority-1])
		}
	}
	w.note("lose-majority", "%v", lost)
	w.change(lost, func(n *node) { n.away = true })
	w.kill(lost...)
	if s.Lost = w.now(); len(s.Needed) > 0 {
		s.Needed[len(s.Needed)-1].To = s.Lost
	}
	for _, i := range survivors {
		if w.net.CapDownlink(i, 0); w.rng.IntN(3) == 0 {
			w.note("restart", "%v", i)
			w.kill(i)
		}
	}
	w.heal()
	w.hold(0.5, 4)
	if w.succeed(s, survivors, options) {
		w.settle("A69")
		w.hold(2, 3)
	}
	w.stopLoad()
	w.finish()
	w.record.Succession = s
}

// need leaves one survivor linked to just so many others that they are a majority.
func (w *world) need(s *Succession, survivor int, with []int) {
	majority := append(slices.Clone(with), survivor)
	rate := pick(w.rng, 0, 0, 2e6, 500e3)
	w.note("needed", "%v, whose downlink has %.0f bytes a second", survivor, rate)
	w.net.Both(without(w.members(), majority...), w.members(), cut)
	w.net.Both(majority, majority, mend)
	w.net.CapDownlink(survivor, rate)
	span, before := Period{From: w.now()}, w.acked.Load()
	w.within(patience, func() bool { return w.acked.Load() > before+100 })
	w.hold(0, 2)
	span.To = w.now()
	s.Needed = append(s.Needed, span)
}

// succeed follows the runbook, and adds the options for which `restore` asks. What it began with stays beside the record.
func (w *world) succeed(s *Succession, survivors []int, options []string) bool {
	home, old := filepath.Join(w.dir, "nodes"), filepath.Join(w.dir, "old-nodes")
	copyDir(home, old)
	named := "--no-survivors"
	if len(survivors) > 0 {
		named = strings.Replace(endpointsOf(survivors), "endpoints", "survivors", 1)
	}
	for _, i := range survivors {
		var status in
		w.expect(w.within(patience, func() bool { status = w.clients[i][i].status(); return status != nil }), "%s answers", name(i))
		s.Reached = max(s.Reached, status.num(6))
	}
	disks := w.snapshot("before", w.members()...)
	copyDir(filepath.Dir(disks(0)), filepath.Join(w.out, "old-disks"))
	copyDir(old, filepath.Join(w.out, "old-nodes"))
	if len(options) > 0 {
		w.within(patience, func() bool { return os.RemoveAll(w.out+"/backup") == nil && copyLive(options[0], w.out+"/backup") })
	}
	args := append([]string{"restore", "--open", "--succeed", "--old-cluster-stopped", "--keep-authority", old, named, "--out", home + ".new"}, options...)
	for _, i := range w.members() {
		args = append(args, "--member", memberSpec(i))
		w.node(i).process.Expected.Store(true)
	}
	var text, all string
	var err error
	for range 4 {
		text, err = w.cli(args...)
		all += fmt.Sprintln(args, "\n"+text)
		asked := regexp.MustCompile(`--unverified|--partial|--accept-doubts`).FindString(text)
		if err == nil || asked == "" || slices.Contains(args, asked) {
			break
		}
		w.note("restore", "asks for %s", asked)
		args = append(args, asked)
	}
	ensure(os.WriteFile(filepath.Join(w.out, "restore.log"), []byte(all), 0o600))
	if w.ruined = !w.probe("A69", err == nil, "a successor is founded (%.400s)", text); w.ruined {
		return false
	}
	s.Guesses = regexp.MustCompile(`[0-9a-f]{16}-\d+-\d+`).FindAllString(text, -1)
	for _, match := range regexp.MustCompile(`(?m)^  "(.*)": `).FindAllStringSubmatch(text, -1) {
		s.OpenKeys = append(s.OpenKeys, match[1])
	}
	for _, i := range survivors {
		w.probe("A69", w.node(i).process.Exits(patience) != -2, "the survivor %s stops", name(i))
	}
	w.kill(survivors...)
	s.Founded = w.now()
	ensure(os.RemoveAll(home))
	ensure(os.Rename(home+".new", home))
	w.change(w.members(), func(n *node) { n.away = false })
	for _, i := range w.members() {
		w.install(i)
	}
	return true
}
