package torn

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"quorumline/audit/rig"
	"quorumline/audit/torn/check"
	"quorumline/audit/torn/disk"
)

// fullTime is how long a disk stays full at least. An earlier build deleted its store after five seconds.
const fullTime = 8 * time.Second

// The two ways in which docs/operations.md has a replica learn that its disk is full.
var (
	refusing = disk.Health{WriteError: syscall.ENOSPC}
	crowded  = disk.Health{Crowded: true}
)

// A fullDisk is a replica whose disk is full, with its process and its log from just before.
type fullDisk struct {
	*node
	before *rig.Program
	log    []check.Entry
	since  check.Time
}

func (c *cluster) fill(how disk.Health, nodes ...*node) (full []*fullDisk) {
	each(nodes, func(n *node) { full = append(full, &fullDisk{node: n, before: n.process}) })
	together(full, func(f *fullDisk) {
		f.log = c.client(c.root).wholeLog(f.node)
		probe(check.Recovery, fmt.Sprint(f, " gives its log"), true, f.log != nil)
	})
	for _, f := range full {
		fault("full disk", fmt.Sprintf("%v %+v", f, how))
		f.disk.SetHealth(how)
		f.since = now()
	}
	return full
}

// endures holds a replica to docs/operations.md. It says that it is full, refuses values, and keeps its store and serves it.
// Its process has been given no cause to stop, so any exit is a breach.
func (c *cluster) endures(f *fullDisk, refusals ...string) {
	probe(check.FullDisks, fmt.Sprint(f, " says that it is out of disk space"), true, eventually(func() bool {
		return strings.Contains(f.status(c.root).Obstacle, "out of disk space")
	}))
	me := c.client(c.app)
	probe(check.FullDisks, fmt.Sprint(f, " refuses a value with one of ", refusals), true, eventually(func() bool {
		got := me.prepare(put("w/full")).send(f.node, false).Code
		probe(check.FullDisks, fmt.Sprint(f, " takes a value"), false, got == check.OK)
		return slices.Contains(refusals, got)
	}))
	time.Sleep(f.since + fullTime - now())
	log := c.client(c.root).readLog(f.node, true)
	probe(check.FullDisks, fmt.Sprint(f, " still has its ", len(f.log), " entries"), true, len(log) >= len(f.log) && slices.Equal(log[:len(f.log)], f.log))
	probe(check.FullDisks, fmt.Sprint(f, " answers a stale read"), true, eventually(func() bool {
		_, answered := c.client(c.app).read(f.node, check.Read{Kind: "get", Key: "w/progress", Stale: true})
		return answered
	}))
}

// relieve gives the room back. The same processes must then commit.
func (c *cluster) relieve(full []*fullDisk) {
	var nodes []*node
	for _, f := range full {
		f.disk.SetHealth(healthy)
		nodes = append(nodes, f.node)
	}
	c.commits(nodes)
	for _, f := range full {
		probe(check.FullDisks, fmt.Sprint(f, " returns without a restart"), true, f.running() && f.process == f.before)
	}
}

func failingDisks(c *cluster) {
	n := c.shuffled()
	full := c.fill(refusing, n[0])
	fault("failed sync", n[1])
	n[1].process.Expected.Store(true)
	n[1].disk.SetHealth(disk.Health{SyncError: syscall.EIO})
	c.corrupt(n[2], "store")
	n[2].start()
	n[1].expectExit("a failed sync", 1)
	n[1].disk.LosePower(c.random, true)
	c.commits(n[3:])
	probe(check.Recovery, "the log can be read from a damaged store", true, c.client(c.root).wholeLog(n[2]) != nil)
	c.endures(full[0], "UNAVAILABLE", "BUSY", "DISK_FULL")
	c.relieve(full)
}

func fullMajority(c *cluster, how disk.Health, count int) {
	full := c.fill(how, c.shuffled()[:count]...)
	together(full, func(f *fullDisk) { c.endures(f, "DISK_FULL") })
	c.relieve(full)
}
