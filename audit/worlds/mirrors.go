package main

// Mirrors in folders, and the rules for them and for a proxy.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// A Version is a mirror's folder as its command saw it. Without Shown, it is only what status.json claimed.
type Version struct {
	Mirror   string
	Prefixes []string
	At       Time
	Pos      uint64
	Shown    bool
	Entries  []Entry `json:",omitempty"` // Files have no positions.
	Fresh    Time    `json:",omitempty"` // All that was acknowledged before this is in it.
}

type mirror struct {
	label, dir string
	prefixes   []string
	through    []int
	process    *process
	latest     atomic.Pointer[Version]
}

// keepVersion is the mirror's command. A copy counts only if the mirror has outlived it, since its successor may change the folder.
const keepVersion = `to=%s/$(date +%%s%%N)-$QUORUMLINE_POSITION; cp -rL "$QUORUMLINE_MIRROR" $to.part && kill -0 $PPID && mv $to.part $to.whole`

func (w *world) addMirror(label string, through []int, prefixes ...string) *mirror {
	m := &mirror{label: label, dir: filepath.Join(w.dir, label), prefixes: prefixes, through: through}
	ensure(os.Mkdir(m.dir+".versions", 0o700))
	w.mirrors = append(w.mirrors, m)
	w.runMirror(m)
	w.calls.Go(func() {
		for sleep(w.ctx, 200*time.Millisecond) {
			w.collect(m)
		}
	})
	return m
}

func (w *world) runMirror(m *mirror) {
	args := []string{m.dir, "--interval=500ms", "--exec", fmt.Sprintf(keepVersion, m.dir+".versions"), endpointsOf(m.through)}
	m.process = w.spawn(m.label, false, slices.Concat([]string{"mirror"}, m.prefixes, args)...)
}

func (w *world) collect(m *mirror) {
	keep := func(v Version) {
		v.Mirror, v.Prefixes, v.At = m.label, m.prefixes, w.now()
		if w.locked(func() { w.record.Versions = append(w.record.Versions, v) }); v.Shown {
			m.latest.Store(&v)
		}
	}
	for _, folder := range must(filepath.Glob(m.dir + ".versions/*.whole")) {
		v := Version{Shown: true}
		must(fmt.Sscanf(filepath.Base(folder), "%d-%d.whole", new(int64), &v.Pos))
		paths, _ := files(folder)
		for _, path := range paths {
			v.Entries = append(v.Entries, entryOf(0, path[len(folder)+1:], must(os.ReadFile(path)), false))
		}
		slices.SortFunc(v.Entries, byKey)
		keep(v)
		ensure(os.RemoveAll(folder))
	}
	var status struct {
		Position uint64
		Fresh    int64 `json:"fresh_at_ms"`
	}
	if text, err := os.ReadFile(filepath.Join(m.dir, "status.json")); err == nil {
		if err := json.Unmarshal(text, &status); w.probe("A70", err == nil, "the status of %s is whole (%q)", m.label, text) && status.Fresh > 0 {
			keep(Version{Pos: status.Position, Fresh: time.UnixMilli(status.Fresh).Sub(w.began)})
		}
	}
}

func byKey(a, b Entry) int { return cmp.Compare(a.Key, b.Key) }

// asFiles gives the entries of a listing that a mirror of some prefixes has.
func asFiles(listing []Entry, prefixes []string) (entries []Entry) {
	for _, e := range listing {
		if isUnder(e.Key, prefixes) {
			entries = append(entries, e.at(0))
		}
	}
	return entries
}

// mirrorsArrive waits until each mirror shows the keys of a log that stands still.
func (w *world) mirrorsArrive(end uint64) {
	for _, m := range w.mirrors {
		c := w.clients[0][0]
		w.probe("A70", w.ruined || w.within(patience, func() bool {
			keys, _ := w.look(w.briefly(patience), View{Kind: "list", Via: "stale", Seen: end}, 0, c, func() *client { return c })
			shown := m.latest.Load()
			return keys != nil && shown != nil && slices.Equal(shown.Entries, asFiles(keys.Entries, m.prefixes))
		}), "%s has the last keys", m.label)
	}
}

func startMirrors(w *world) {
	w.addMirror("mirror-of-replicas", w.members(), "k/1", "k/25", "cas/")
	w.addMirror("mirror-of-a-follower", []int{wholeFollower}, "k/2", "cas/", "fenced")
	w.addMirror("mirror-of-the-proxy", []int{prefixFollower}, "k/1", "k/3")
}

func (w *world) killMirror(m *mirror) {
	m.process.Expected.Store(true)
	m.process.Process.Kill()
	<-m.process.Done
}

func mirrorFails(w *world) {
	for _, m := range w.mirrors {
		if w.hold(0, 1); w.coin() {
			w.note("kill", "%s", m.label)
			w.killMirror(m)
			defer w.runMirror(m)
		} else {
			w.note("pause", "%s", m.label)
			m.process.Process.Signal(syscall.SIGSTOP)
			defer m.process.Process.Signal(syscall.SIGCONT)
		}
	}
	minorityFails(w)
}

func mirrorIsTrimmedPast(w *world) {
	w.settle("D30")
	w.note("trim", "past one mirror that is killed, and two that are paused")
	w.killMirror(w.mirrors[0])
	defer w.runMirror(w.mirrors[0])
	for _, m := range w.mirrors[1:] {
		m.process.Process.Signal(syscall.SIGSTOP)
		defer m.process.Process.Signal(syscall.SIGCONT)
	}
	from := w.acked.Load()
	w.expect(w.within(2*time.Minute, func() bool {
		w.stock(2e6, false, w.members())
		return !slices.ContainsFunc(w.members(), func(i int) bool { return w.clients[i][i].status().num(7) <= from })
	}), "the log is trimmed past the mirrors")
}

func init() {
	shown := func(v Version) bool { return v.Shown && len(v.Entries) > 0 }
	addRule(rule{"A70", "a mirror's folder has the keys as of the end of one request", false, func(m *model, t *tally) {
		for _, v := range m.Versions {
			if !v.Shown {
				continue
			}
			var want []Entry
			for _, prefix := range slices.Sorted(slices.Values(v.Prefixes)) {
				want = append(want, asFiles(m.listing(prefix, v.Pos), v.Prefixes)...)
			}
			t.require(v.Pos <= m.end && slices.Equal(v.Entries, want) && m.splits(v.Pos, v.Prefixes...) == nil, "%s is wrong as of %d, at %.1f s", v.Mirror, v.Pos, v.At.Seconds())
		}
	}}, func(f forger) bool { return alter(&f.Versions, shown, func(v *Version) { v.Entries = v.Entries[1:] }) })
	addRule(rule{"A70", "a mirror never goes back", true, func(m *model, t *tally) {
		last := map[string]uint64{}
		for _, v := range m.Versions {
			if v.Shown {
				t.require(v.Pos >= last[v.Mirror], "%s went from %d to %d at %.1f s", v.Mirror, last[v.Mirror], v.Pos, v.At.Seconds())
				last[v.Mirror] = v.Pos
			}
		}
	}}, func(f forger) bool { return alter(&f.Versions, shown, func(v *Version) { v.Pos = f.m.end + 1 }) })
	addRule(rule{"A70", "a mirror is as fresh as it says", true, func(m *model, t *tally) {
		for _, v := range m.Versions {
			if need := m.acked.before(v.Fresh - time.Millisecond); !v.Shown {
				t.require(v.Pos >= need, "%s is at %d, and claims all that was acknowledged by %.3f s, which is %d", v.Mirror, v.Pos, v.Fresh.Seconds(), need)
			}
		}
	}}, func(f forger) bool {
		return alter(&f.Versions, func(v Version) bool { return !v.Shown }, func(v *Version) { v.Fresh = forever })
	})
	// The rules for appends do not care which way one took. This counts the proxy's apart.
	addRule(rule{"A74", "a proxy's answers are true", false, func(m *model, t *tally) {
		for _, v := range m.Views {
			if m.Proxy && v.Node == prefixFollower {
				t.require(m.isTrue(v), "%v is not what the log has", v)
			}
		}
	}}, func(f forger) bool {
		return f.Proxy && f.viewWhere("subscription", func(v *View) bool { return v.Node == prefixFollower }, dropEntry)
	})
}
