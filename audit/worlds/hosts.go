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
	"time"
)

type host struct {
	machine int // Changes when the node moves to another host.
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

// mountHosts prefers a file system of their own, since a node in a container does not expect the root's to last either.
func (w *world) mountHosts() (unmount func()) {
	source := filepath.Join(*scratch, "hosts")
	ensure(os.MkdirAll(source, 0o700))
	w.lasting = exec.Command("sh", "-c", `mkfs.ext4 -q "$0" 512M && mount -n -o loop "$0" "$1"`, filepath.Join(source, "image"), hostsDir()).Run() == nil
	if !w.lasting {
		ensure(syscall.Mount(source, hostsDir(), "", syscall.MS_BIND, ""))
	}
	return func() {
		ensure(syscall.Unmount(hostsDir(), syscall.MNT_DETACH))
		ensure(os.RemoveAll(source))
	}
}

func (w *world) host(label string) host { w.mu.Lock(); defer w.mu.Unlock(); return w.hosts[label] }

func (w *world) anchors(label string) string {
	return filepath.Join(hostsDir(), label, fmt.Sprint("anchors-", w.host(label).machine))
}

// newerBinary is the one to which this world upgrades.
func (w *world) newerBinary() string {
	if w.previous {
		return *binaryPath
	}
	return *next
}

func (w *world) commandOn(ctx context.Context, label string, args []string) *exec.Cmd {
	binary := map[bool]string{false: *binaryPath, true: *previous}[w.onPrevious.Load()]
	for i := range sites {
		if name(i) == label && w.node(i).onNext {
			binary = w.newerBinary()
		}
	}
	command := exec.CommandContext(ctx, binary, args...)
	h := w.host(label)
	command.Env = append(os.Environ(), "QUORUMLINE_ANCHOR_DIR="+w.anchors(label), fmt.Sprint("QUORUMLINE_BOOT=", label, "-", h.machine, "-", h.boot))
	return command
}

func hostDisk(i int) string { return filepath.Join(hostsDir(), name(i)) }

func (w *world) changeHost(i int, change func(*host)) {
	h := w.host(name(i))
	change(&h)
	w.locked(func() { w.hosts[name(i)] = h })
}

// rehost attaches the volumes of stopped nodes to hosts that have never seen them.
func (w *world) rehost(set ...int) {
	w.expect(w.lasting, "the hosts have a file system of their own")
	for _, i := range set {
		w.changeHost(i, func(h *host) { h.machine = int(w.now()) })
	}
}

// reboot restarts whole machines. Unless it is orderly, both the volume and the host's own disk lose what was not synced.
func (w *world) reboot(orderly bool, set ...int) {
	w.kill(set...)
	for _, i := range set {
		for _, dir := range []string{hostDisk(i), w.disk(i)} {
			if !orderly {
				unplug(dir)
			}
			w.reattach(dir)
		}
		w.changeHost(i, func(h *host) { h.boot++ })
	}
}

// image takes a snapshot of a node's file systems, block by block. The function that it returns puts them back.
func (w *world) image(i int, dirs ...string) (putBack func()) {
	w.signal(syscall.SIGSTOP, i)
	time.Sleep(100 * time.Millisecond)
	for _, dir := range dirs {
		mustRun("sync", "--file-system", dir)
		mustRun("cp", "--sparse=always", dir+".img", dir+".old")
	}
	w.signal(syscall.SIGCONT, i)
	return func() {
		w.kill(i)
		w.change([]int{i}, func(n *node) { n.unfit = true })
		for _, dir := range dirs {
			w.detach(dir)
			mustRun("cp", "--sparse=always", "--remove-destination", dir+".old", dir+".img")
			attach(dir)
		}
		w.followRename(i)
	}
}

// rename gives a stopped replica's folder another name with `mv`. The harness goes on reaching it through a link.
func (w *world) rename(i int) {
	to := fmt.Sprint(w.data(i), "-", int(w.now()))
	ensure(os.Rename(must(filepath.EvalSymlinks(w.data(i))), to))
	os.Remove(w.data(i))
	ensure(os.Symlink(to, w.data(i)))
	mustRun("sync", w.disk(i))
	w.followRename(i)
}

func (w *world) followRename(i int) {
	w.configure(i, "config.toml", must(filepath.EvalSymlinks(w.data(i))), 0, func(j int) int { return routePort(i, j) })
}
