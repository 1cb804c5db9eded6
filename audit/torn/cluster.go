package torn

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"quorumline/audit/pb"
	"quorumline/audit/relay"
	"quorumline/audit/rig"
	"quorumline/audit/torn/check"
	"quorumline/audit/torn/disk"
)

type cluster struct {
	dir    string
	random *rand.Rand
	net    network

	members, followers []*node
	all                []*node                 // Every node that ever ran.
	targets            atomic.Pointer[[]*node] // Where the load goes: removed members too.
	root, app          *service
	nextAuthority      atomic.Pointer[string] // Issues certificates in place of dir, once there is one.
	hello              *tls.ClientHelloInfo   // How peers greet each other.
}

func (c *cluster) newReplica(name string) *node {
	n := &node{name: name, address: freeAddress(), peerListen: freeAddress()}
	n.peerAdvertised = c.net.add(name, n.peerListen)
	c.all = append(c.all, n)
	return n
}

// initialize prepares replicas, and starts none.
func (c *cluster) initialize(prefix string, size int) {
	args := []string{"init", "--out", c.dir, "--name", "audit"}
	for i := range size {
		c.members = append(c.members, c.newReplica(fmt.Sprint(prefix, i+1)))
		args = append(args, "--member", c.members[i].member())
	}
	rig.Must(command(args...))
	for _, n := range c.members {
		n.install(c.dir)
	}
	c.root = newService("root", filepath.Join(c.dir, "root"))
}

func (c *cluster) found() {
	c.initialize("r", 7)
	each(c.members[:6], (*node).start)
	intrudeAsPeer(c, c.members[0], c.members[6])
	c.mend()
	c.openToLoad()
	if !c.settle() {
		panic("the cluster did not start")
	}

	c.app = c.certify("app")
	c.grant("app", "write")
	whole := c.follow("whole", "forward", addresses(c.members))
	c.follow("part", "read .rights/\nforward w/", whole.address, "--prefix", "w/")
	c.openToLoad()
}

func (c *cluster) openToLoad() {
	targets := slices.Clone(c.all)
	c.targets.Store(&targets)
}

func (c *cluster) certify(name string, more ...string) *service {
	dir := filepath.Join(options.Scratch, "service-"+name)
	issuer := cmp.Or(c.nextAuthority.Load(), &c.dir)
	rig.Must(command(append([]string{"certify", name, "--cluster", *issuer, "--out", dir}, more...)...))
	return newService(name, dir)
}

// grant revokes if there are no rules. It adds a harmless one that makes the value unique.
func (c *cluster) grant(name, rules string) {
	write := &pb.Write{Key: ".rights/" + name, Delete: rules == ""}
	if rules != "" {
		write.Value = fmt.Appendf(nil, "%s\nread own/%s\n", rules, name)
	}
	c.client(c.root).insist(&pb.AppendRequest{Writes: []*pb.Write{write}})
}

func (c *cluster) follow(name, rules, sources string, more ...string) *node {
	c.grant(name, rules)
	return c.startFollower(name, sources, more...)
}

func (c *cluster) startFollower(name, sources string, more ...string) *node {
	n := &node{name: name, address: freeAddress()}
	credentials := c.certify(name, "--host", host(n.address)).dir
	n.args = append([]string{"follow", "--data", n.copyDir(), "--listen", n.address,
		"--sources", sources, "--credentials", credentials}, more...)
	n.start()
	c.followers, c.all = append(c.followers, n), append(c.all, n)
	return n
}

// operate runs an operator's command against some replicas.
func (c *cluster) operate(through []*node, args ...string) error {
	_, err := command(append(args, "--credentials", c.root.dir, "--endpoints", addresses(through), "--timeout", patience.String())...)
	return err
}

func (c *cluster) mend() {
	c.net.set(nil)
	each(slices.Concat(c.members, c.followers), (*node).start)
}

// settle waits until every member serves, votes and has the whole log.
func (c *cluster) settle() bool {
	all := true
	for _, n := range c.members {
		var state string
		eventually(func() bool {
			s := n.status(c.root)
			if state = fmt.Sprintf("%q, voting %v, fetching %v", s.Obstacle, s.Voting, s.CatchUp); s.Obstacle == "" && s.Voting && s.CatchUp == nil {
				state = "ready"
			}
			return state == "ready" || !n.running()
		})
		all = probe(check.Recovery, n.name, "ready", state) && all
	}
	return all
}

// shuffled puts the replica that is first in the hedging order first, since its loss should hurt most.
func (c *cluster) shuffled() []*node {
	nodes := slices.Clone(c.members)
	c.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for _, view := range nodes[0].status(c.root).Replicas {
		if i := slices.IndexFunc(nodes, func(n *node) bool { return n.name == view.Member.GetName() }); view.Rank == 1 && i >= 0 {
			nodes[0], nodes[i] = nodes[i], nodes[0]
		}
	}
	return nodes
}

func (c *cluster) weather(kind string, what any, w weather) {
	fault(kind, what)
	c.net.set(w)
}

// partition leaves links only inside each side.
func (c *cluster) partition(sides ...[]*node) {
	c.weather("partition", sides, func(from, to string) relay.Link {
		return relay.Link{Cut: !slices.ContainsFunc(sides, func(side []*node) bool { return has(side, from) && has(side, to) })}
	})
}

// narrow limits every link to so many bytes a second.
func (c *cluster) narrow(rate int) {
	c.weather("narrow links", rate, func(_, _ string) relay.Link { return relay.Link{Rate: float64(rate)} })
}

// powerOff first slows the disks, so that an answer given ahead of its sync would be lost.
func (c *cluster) powerOff(nodes ...*node) {
	each(nodes, func(n *node) { n.disk.SetHealth(disk.Health{SyncTime: 300 * time.Millisecond}) })
	time.Sleep(time.Duration(600+c.random.IntN(900)) * time.Millisecond)
	each(nodes, func(n *node) {
		n.signal(syscall.SIGKILL)
		n.disk.SetHealth(disk.Health{SyncError: syscall.EIO})
	})
	each(nodes, func(n *node) {
		n.stop()
		fault("power loss", fmt.Sprint(n, " lost sectors: ", n.disk.LosePower(c.random, c.random.IntN(2) == 0)))
	})
}

func (c *cluster) corrupt(n *node, folder string) {
	n.stop()
	fault("corrupt", fmt.Sprint(n, " ", folder, " bits: ", n.disk.Corrupt(c.random, folder)))
}

func (c *cluster) shutDown() {
	each(c.all, func(n *node) {
		if n.stop(); n.disk != nil {
			n.disk.Unmount()
			n.disk = nil
		}
	})
}

func each(nodes []*node, do func(*node)) {
	for _, n := range nodes {
		do(n)
	}
}

func has(nodes []*node, name string) bool {
	return slices.ContainsFunc(nodes, func(n *node) bool { return n.name == name })
}

func addresses(nodes []*node) (list string) {
	each(nodes, func(n *node) { list += "," + n.address })
	return list[1:]
}
