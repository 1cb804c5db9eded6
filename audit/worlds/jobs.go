package main

// Worlds side by side. Each is played by a child in a network and mounts of its own, which hands back its summary.

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// ownShare starts a process as a daemon is started. Otherwise Linux may give the whole run one program's share of a busy machine.
// A run whose session was given a higher priority stays in that session, since a new one would lose the priority.
var ownShare = &syscall.SysProcAttr{Setsid: !sessionHasPriority(), Setpgid: sessionHasPriority()}

func sessionHasPriority() bool {
	group, _ := os.ReadFile("/proc/self/autogroup")
	return strings.Contains(string(group), "nice -")
}

func (s *summary) playApart(p plan, seed uint64, mu *sync.Mutex) {
	dir := must(os.MkdirTemp(*scratch, p.name))
	part, began := filepath.Join(dir, "summary.json"), time.Now()
	child := exec.Command("unshare", "--net", "--mount", "sh", "-c", `ip link set lo up && exec "$@"`, "sh", must(os.Executable()),
		"--binary", *binaryPath, "--previous", *previous, "--scratch", dir, "--part", part, "--worlds", "^"+p.name+"$", "--seed", fmt.Sprint(seed), "--out", *outDir,
		"--next", *next, "--episodes", *episodes, "--soak", fmt.Sprint(*soakMinutes), "--bulk", fmt.Sprint(*bulkRate),
		fmt.Sprint("--lying-disks=", *lyingDisks), fmt.Sprint("--keep=", *keepAll), fmt.Sprint("--verbose=", *verbose))
	child.SysProcAttr = ownShare
	text, err := child.CombinedOutput()
	mu.Lock()
	defer mu.Unlock()
	fmt.Printf("%s    (it took %.0f s)\n", text, time.Since(began).Seconds())
	if err != nil {
		s.Unsure = append(s.Unsure, fmt.Sprintf("%s (seed %d) did not end: %v", p.name, seed, err))
		return
	}
	var other summary
	ensure(json.Unmarshal(must(os.ReadFile(part)), &other))
	s.merge(&other)
}

func (s *summary) merge(other *summary) {
	for promise, n := range other.Checks {
		s.Checks[promise] += n
		s.Breaches[promise] += other.Breaches[promise]
	}
	for promise, worlds := range other.Broken {
		s.Broken[promise] = append(s.Broken[promise], worlds...)
	}
	for title, proved := range other.Proved {
		s.Proved[title] = s.Proved[title] || proved
	}
	for what, n := range other.Counts {
		s.Counts[what] += n
	}
	for what, n := range other.Faults {
		s.Faults[what] += n
	}
	s.Unsure = append(s.Unsure, other.Unsure...)
}
