package disk

import (
	"maps"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel is allowed to cache no name or attribute, and drops a file's pages when it is opened.
// So a process that starts after a fault sees the disk as the fault left it.

type cancel = <-chan struct{}

func (t *Tree) describe(a *fuse.Attr) {
	*a = fuse.Attr{Ino: t.id, Size: uint64(len(t.data)), Blocks: uint64(len(t.data) / sector), Nlink: 1, Mode: fuse.S_IFREG | 0o666}
	if t.children != nil {
		a.Mode = fuse.S_IFDIR | 0o777
	}
}

func (t *Tree) entry(out *fuse.EntryOut) fuse.Status {
	if t == nil {
		return fuse.ENOENT
	}
	out.NodeId = t.id
	t.describe(&out.Attr)
	return fuse.OK
}

func (d *Disk) Lookup(_ cancel, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	defer d.lock()()
	return d.nodes[in.NodeId].children[name].entry(out)
}

func (d *Disk) GetAttr(_ cancel, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	defer d.lock()()
	d.nodes[in.NodeId].describe(&out.Attr)
	return fuse.OK
}

func (d *Disk) SetAttr(_ cancel, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	defer d.lock()()
	if size, given := in.GetSize(); given {
		d.nodes[in.NodeId].resize(int(size))
	}
	d.nodes[in.NodeId].describe(&out.Attr)
	return fuse.OK
}

func (d *Disk) Mkdir(_ cancel, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return d.create(in.NodeId, name, folder(), out)
}

func (d *Disk) Create(_ cancel, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return d.create(in.NodeId, name, &Tree{}, &out.EntryOut)
}

func (d *Disk) create(parent uint64, name string, t *Tree, out *fuse.EntryOut) fuse.Status {
	defer d.lock()()
	d.nodes[parent].children[name] = d.add(t)
	return t.entry(out)
}

func (d *Disk) Unlink(_ cancel, in *fuse.InHeader, name string) fuse.Status {
	defer d.lock()()
	delete(d.nodes[in.NodeId].children, name)
	return fuse.OK
}

func (d *Disk) Rmdir(c cancel, in *fuse.InHeader, name string) fuse.Status {
	return d.Unlink(c, in, name)
}

func (d *Disk) Rename(_ cancel, in *fuse.RenameIn, from, to string) fuse.Status {
	defer d.lock()()
	if in.Flags != 0 {
		return fuse.EINVAL
	}
	moved := d.nodes[in.NodeId].children[from]
	delete(d.nodes[in.NodeId].children, from)
	d.nodes[in.Newdir].children[to] = moved
	return fuse.OK
}

func (d *Disk) Open(cancel, *fuse.OpenIn, *fuse.OpenOut) fuse.Status    { return fuse.OK }
func (d *Disk) OpenDir(cancel, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.OK }

// ReadDir lists by inode number, so that removing names during a listing skips none.
func (d *Disk) ReadDir(_ cancel, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	defer d.lock()()
	children := d.nodes[in.NodeId].children
	byID := func(a, b string) int { return int(children[a].id) - int(children[b].id) }
	for _, name := range slices.SortedFunc(maps.Keys(children), byID) {
		var a fuse.Attr
		children[name].describe(&a)
		if a.Ino > in.Offset && !out.AddDirEntry(fuse.DirEntry{Name: name, Mode: a.Mode, Ino: a.Ino, Off: a.Ino}) {
			break
		}
	}
	return fuse.OK
}

func (d *Disk) Read(_ cancel, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	defer d.lock()()
	data := d.nodes[in.NodeId].data
	n := copy(buffer[:in.Size], data[min(int(in.Offset), len(data)):])
	return fuse.ReadResultData(buffer[:n]), fuse.OK
}

func (d *Disk) Write(_ cancel, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	defer d.lock()()
	if d.health.WriteError != 0 {
		return 0, fuse.Status(d.health.WriteError)
	}
	t, from := d.nodes[in.NodeId], int(in.Offset)
	t.remember(from, from+len(data))
	t.resize(max(len(t.data), from+len(data)))
	return uint32(copy(t.data[from:], data)), fuse.OK
}

func (d *Disk) Fsync(_ cancel, in *fuse.FsyncIn) fuse.Status {
	d.mu.Lock()
	wait := d.health.SyncTime
	d.mu.Unlock()
	time.Sleep(wait)
	defer d.lock()()
	if d.health.SyncError == 0 && !d.lying {
		d.nodes[in.NodeId].sync()
	}
	return fuse.Status(d.health.SyncError)
}

func (d *Disk) FsyncDir(c cancel, in *fuse.FsyncIn) fuse.Status { return d.Fsync(c, in) }

func (d *Disk) StatFs(_ cancel, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Bsize: 4096, Frsize: 4096, Blocks: 1 << 24, Bfree: 1 << 23, Bavail: 1 << 23, NameLen: 255}
	defer d.lock()()
	if d.health.Crowded {
		out.Bfree, out.Bavail = 0, 0
	}
	return fuse.OK
}
