package main

// Operators' runbooks: a rolling upgrade, encrypted backups, and retiring the source of a move.

import (
	"bytes"
	cryptorand "crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"time"
)

// roll restarts nodes one at a time, on the newer binary or on the older.
func (w *world) roll(forward bool, set ...int) {
	for _, i := range set {
		w.note("roll", "%v; forward: %v", i, forward)
		p := w.node(i).process
		if p.Expected.Store(true); w.coin() {
			w.signal(syscall.SIGTERM, i)
			p.Exits(15 * time.Second)
		}
		w.kill(i)
		w.change([]int{i}, func(n *node) { n.onNext = forward })
		w.start(i)
		w.probe("A27", w.within(time.Minute, func() bool { return w.lacks(i, 0) == "" }), "%s is ready on the other release", name(i))
	}
}

// raiseVersion asks, from an upgraded node's host, for the newest cluster version that the newer binary names.
func (w *world) raiseVersion(at int) bool {
	text := must(exec.Command(w.newerBinary(), "--version").Output())
	newest := regexp.MustCompile(`(\d+)\)`).FindSubmatch(text)[1]
	_, err := w.cliOn(name(at), "raise-version", string(newest), w.endpoints())
	return err == nil
}

// rollingUpgrade goes half way, back, and all the way, with faults while the releases are mixed.
func rollingUpgrade(w *world) {
	some, rest := w.split(3, 4)
	raise := func() bool { return w.raiseVersion(some[0]) }
	w.roll(true, append(some, wholeFollower)...)
	w.probe("A27", !raise(), "the version cannot be raised while a member runs the old release")
	majorityShifts(w)
	w.settle("A27")
	w.roll(false, some[1], wholeFollower)
	minorityFails(w)
	w.settle("A27")
	w.roll(true, append(append(rest, some[1]), followers...)...)
	w.probe("A27", w.within(patience, raise), "the version is raised")

	w.settle("A27")
	w.hold(3, 3) // For a checkpoint.
	i := some[1]
	w.note("roll", "%v back, after the raise", i)
	w.kill(i)
	w.change([]int{i}, func(n *node) { n.onNext, n.unfit = false, true })
	w.launch(true, []int{i})
	code := w.node(i).process.Exits(patience)
	w.probe("A27", code > 0, "the old release refuses a folder from after the raise (%d)", code)
	w.roll(true, i)
	w.onPrevious.Store(false) // For the operator's commands.
	w.settle("A27")
}

// upAndReady also waits for the replicas, since a command gives up at once on a closed port.
func (s *side) upAndReady(set ...int) {
	s.up(set...)
	for _, i := range set {
		s.within(patience, direct(s.briefly(patience), s.addresses[i]).ready)
	}
}

// encryptedBackups backs up with two keys, and restores with each, with a third, with none, and from a damaged file.
func encryptedBackups(w *world) {
	s := w.aside("encrypted", false)
	secret, dir := cryptorand.Text(), must(os.MkdirTemp(w.dir, "keys"))
	file := func(name string, content []byte) string {
		ensure(os.WriteFile(filepath.Join(dir, name), content, 0o600))
		return filepath.Join(dir, name)
	}
	var keys [3][]byte
	for i := range keys {
		keys[i] = must(w.commandOn(w.ctx, "operator", []string{"backup-key"}).Output())
	}
	path := filepath.Join(dir, "backup")
	s.command("append", "--key", "secret", secret)
	s.send(syscall.SIGKILL, w.rng.IntN(3))
	code, text := s.command("backup", path)
	w.probe("A39", code != 0, "a cluster with TLS gives no plain backup unasked (%.200s)", text)
	code, text = s.command("backup", path, "--key", file("both", bytes.Join(keys[:2], nil)))
	if s.end(); !w.probe("A39", code == 0, "a backup is taken with two keys (%.200s)", text) {
		return
	}
	content := must(os.ReadFile(path))
	w.probe("A39", !bytes.Contains(content, []byte(secret)), "the backup shows no value")
	flipped := bytes.Clone(content)
	flipped[w.rng.IntN(len(flipped))] ^= 1
	for _, try := range []struct {
		what         string
		content, key []byte
		works        bool
	}{
		{"its first key", content, keys[0], true}, {"its second key", content, keys[1], true}, {"another key", content, keys[2], false}, {"no key", content, nil, false},
		{"a flipped bit", flipped, keys[0], false}, {"its last byte missing", content[:len(content)-1], keys[0], false},
	} {
		args := []string{"restore", file("try", try.content), "--open", "--out", s.home, "--member", fmt.Sprintf("s0=%s,%s", loopback(restorePort), s.addresses[0])}
		if try.key != nil {
			args = append(args, "--key", file("key", try.key))
		}
		text, err := w.cli(args...)
		if w.probe("A39", try.works == (err == nil), "a restore with %s works: %v (%.200s)", try.what, try.works, text) && try.works {
			s.upAndReady(0)
			text, _ = w.cli("get", "secret", "-e", s.addresses[0])
			w.probe("A39", text == secret, "the restored cluster has the value (%.200s)", text)
		}
		s.end()
	}
}

// retiredFolders moves a whole cluster twice: within its hosts, and with `retire` to others. The sources must not start again.
func retiredFolders(w *world) {
	s := w.aside("retired", true)
	defer s.end()
	for _, toOtherHosts := range []bool{false, true} {
		old := *s
		s.send(syscall.SIGKILL, 0, 1, 2)
		s.home = filepath.Join(w.dir, "moved", map[bool]string{false: "retired", true: "rehosted"}[toOtherHosts]) // The last part names the hosts.
		for i := 0; i < 3 && toOtherHosts; i++ {
			text, err := w.cliOn(fmt.Sprint("retired", i), "retire", "--config", old.file(i, "config.toml"))
			w.probe("A40", err == nil, "a stopped replica can be retired (%.200s)", text)
		}
		copyDir(old.home, s.home)
		for i := range 3 {
			text, err := w.cliOn(fmt.Sprint(filepath.Base(s.home), i), "vouch", "--config", s.file(i, "config.toml"))
			w.expect(err == nil, "the operator can vouch for a clean move without a flag (%.200s)", text)
		}
		s.upAndReady(0, 1, 2)
		value := cryptorand.Text()
		code, text := s.command("append", "--key", "moved", value)
		w.probe("A40", code == 0, "the moved cluster takes an append (%.200s)", text)
		s.send(syscall.SIGKILL, 0, 1, 2)
		old.up(0, 1, 2)
		for i, p := range old.running {
			code := p.Exits(patience / 2)
			w.probe("A40", code > 0, "the source of replica %d does not start again (%d; other hosts: %v)", i, code, toOtherHosts)
		}
		old.send(syscall.SIGKILL, 0, 1, 2)
		s.upAndReady(0, 1, 2)
		_, first := s.command("get", "first")
		_, text = s.command("get", "moved")
		w.probe("A40", first == "v" && text == value, "the moved cluster has the values from before and after (%.100s, %.100s)", first, text)
	}
}
