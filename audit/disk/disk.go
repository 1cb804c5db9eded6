// Package disk is a file system in memory that knows what has been synced, and so can lose power.
package disk

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const sector = 512

// A Tree is a file or a folder.
type Tree struct {
	id uint64

	data       []byte
	syncedSize int
	before     map[int][]byte // The synced contents of the sectors that have changed since.

	children, syncedChildren map[string]*Tree // Both nil for a file.
}

// Health says how a disk misbehaves.
type Health struct {
	SyncTime   time.Duration
	SyncError  syscall.Errno
	WriteError syscall.Errno
	Crowded    bool // It shows no free space.
}

type Disk struct {
	fuse.RawFileSystem
	server *fuse.Server
	lying  bool // Syncs do nothing.

	mu     sync.Mutex
	health Health
	nodes  map[uint64]*Tree
}

func Mount(at string, lying bool) (*Disk, error) {
	d := &Disk{RawFileSystem: fuse.NewDefaultRawFileSystem(), lying: lying, nodes: map[uint64]*Tree{}}
	d.add(folder())
	var err error
	d.server, err = fuse.NewServer(d, at, &fuse.MountOptions{Name: "audit", DirectMount: true, DisableReadDirPlus: true})
	if err != nil {
		return nil, err
	}
	keepFromChildren()
	go d.server.Serve()
	return d, d.server.WaitMount()
}

// keepFromChildren closes the connections on exec. A replica that held its own disk's open could not be killed once we had gone.
func keepFromChildren() {
	paths, _ := filepath.Glob("/proc/self/fd/*")
	for _, path := range paths {
		if target, _ := os.Readlink(path); target == "/dev/fuse" {
			fd, _ := strconv.Atoi(filepath.Base(path))
			syscall.CloseOnExec(fd)
		}
	}
}

// Unmount does not wait: any mount namespace that was made meanwhile, by any program, keeps the disk mounted.
func (d *Disk) Unmount() { go d.server.Unmount() }

func (d *Disk) SetHealth(h Health) {
	defer d.lock()()
	d.health = h
}

func (d *Disk) lock() (unlock func()) {
	d.mu.Lock()
	return d.mu.Unlock
}

func folder() *Tree { return &Tree{children: map[string]*Tree{}, syncedChildren: map[string]*Tree{}} }

func (d *Disk) add(t *Tree) *Tree {
	t.id = uint64(len(d.nodes) + fuse.FUSE_ROOT_ID)
	d.nodes[t.id] = t
	return t
}

func (d *Disk) root() *Tree { return d.nodes[fuse.FUSE_ROOT_ID] }

// remember keeps the synced contents of a range that is about to change.
func (t *Tree) remember(from, to int) {
	if t.before == nil {
		t.before = map[int][]byte{}
	}
	for s := from / sector; s*sector < to; s++ {
		if _, known := t.before[s]; !known {
			t.before[s] = bytes.Clone(t.data[min(s*sector, len(t.data)):min((s+1)*sector, len(t.data))])
		}
	}
}

func (t *Tree) resize(size int) {
	if size < len(t.data) {
		t.remember(size, len(t.data))
		t.data = t.data[:size]
	}
	t.data = append(t.data, make([]byte, size-len(t.data))...)
}

func (t *Tree) sync() {
	t.syncedSize, t.before, t.syncedChildren = len(t.data), nil, maps.Clone(t.children)
}

// LosePower forgets what was not synced, and returns how many sectors that undid. If torn, each
// unsynced sector, each file's new length and the folders' new names have an even chance to stay.
func (d *Disk) LosePower(random *rand.Rand, torn bool) (undone int) {
	defer d.lock()()
	stays := func() bool { return torn && random.IntN(2) == 0 }
	namesStay := stays()
	var visit func(*Tree)
	visit = func(t *Tree) {
		if !namesStay {
			t.children = t.syncedChildren
		}
		size := t.syncedSize
		if stays() {
			size = len(t.data)
		}
		t.resize(max(size, len(t.data)))
		for s, old := range t.before {
			if s*sector < len(t.data) && !stays() {
				place := t.data[s*sector : min((s+1)*sector, len(t.data))]
				clear(place)
				copy(place, old)
				undone++
			}
		}
		t.data = t.data[:size]
		t.sync()
		for _, child := range t.children {
			visit(child)
		}
	}
	visit(d.root())
	return undone
}

// Copy returns the disk's contents at this instant.
func (d *Disk) Copy() *Tree {
	defer d.lock()()
	return d.clone(d.root())
}

// Replace gives the disk these contents, all synced. Nil leaves an empty data folder.
func (d *Disk) Replace(contents *Tree) {
	defer d.lock()()
	if contents == nil {
		contents = &Tree{children: map[string]*Tree{"data": folder()}}
	}
	d.root().children = d.clone(contents).children
	d.root().sync()
}

func (d *Disk) clone(t *Tree) *Tree {
	c := d.add(&Tree{data: bytes.Clone(t.data), children: maps.Clone(t.children)})
	for name, child := range t.children {
		c.children[name] = d.clone(child)
	}
	c.sync()
	return c
}

// Load reads a real folder, as the data folder of a disk.
func Load(path string) (*Tree, error) {
	data, err := load(path)
	return &Tree{children: map[string]*Tree{"data": data}}, err
}

func load(path string) (*Tree, error) {
	names, err := os.ReadDir(path)
	if err != nil {
		data, err := os.ReadFile(path)
		return &Tree{data: data}, err
	}
	t := folder()
	for _, name := range names {
		if t.children[name.Name()], err = load(filepath.Join(path, name.Name())); err != nil {
			return nil, err
		}
	}
	return t, nil
}

// Corrupt flips a bit in most files of a folder inside the data folder, and always in the largest.
func (d *Disk) Corrupt(random *rand.Rand, name string) (flipped int) {
	defer d.lock()()
	files := slices.SortedFunc(maps.Values(d.root().children["data"].children[name].children),
		func(a, b *Tree) int { return len(b.data) - len(a.data) })
	for i, file := range files {
		used := len(bytes.TrimRight(file.data, "\x00"))
		if used > 0 && (i == 0 || random.IntN(3) > 0) {
			file.data[random.IntN(used)] ^= 1 << random.IntN(8)
			flipped++
		}
	}
	return flipped
}
