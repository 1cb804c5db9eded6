package main

// Hosts. Each process runs on a pretended machine of its own, which has a folder for anchors and a count of boots.

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
)

type host struct {
	machine int // Counts the times that the node has changed hosts.
	boot    int
}

// hostsDir is where the hosts' own disks are mounted, in this run's private mounts. It cannot be under /tmp,
// since a node does not expect an anchor there to last.
var hostsDir = sync.OnceValue(func() string {
	for _, dir := range []string{"/mnt", "/srv", "/media", "/opt"} {
		if entries, err := os.ReadDir(dir); err == nil && len(entries) == 0 {
			return dir
		}
	}
	return filepath.Join(*scratch, "hosts")
})

func mountHosts() (unmount func()) {
	source := filepath.Join(*scratch, "hosts")
	ensure(os.MkdirAll(source, 0o700))
	ensure(syscall.Mount(source, hostsDir(), "", syscall.MS_BIND, ""))
	return func() {
		ensure(syscall.Unmount(hostsDir(), syscall.MNT_DETACH))
		ensure(os.RemoveAll(source))
	}
}

func (w *world) host(label string) host { w.mu.Lock(); defer w.mu.Unlock(); return w.hosts[label] }

func (w *world) anchors(label string) string {
	return filepath.Join(hostsDir(), label, fmt.Sprint("anchors-", w.host(label).machine))
}

func (w *world) commandOn(ctx context.Context, label string, args []string) *exec.Cmd {
	command := exec.CommandContext(ctx, *binaryPath, args...)
	h := w.host(label)
	command.Env = append(os.Environ(), "QUORUMLINE_ANCHOR_DIR="+w.anchors(label), fmt.Sprint("QUORUMLINE_BOOT=", label, "-", h.machine, "-", h.boot))
	return command
}
