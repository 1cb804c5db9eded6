package torn

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"

	"quorumline/audit/rig"
	"quorumline/audit/torn/check"
)

func changeMembers(c *cluster) {
	n := c.shuffled()
	each(n[:3], (*node).kill)
	c.commits(n[3:])
	var exit *exec.ExitError
	err := c.operate(n[3:], "member", "remove", n[3].name)
	const outcomeUnknown = 6
	probe(check.Members, fmt.Sprint("removing the fourth is refused: ", err), true, errors.As(err, &exit) && exit.ExitCode() != outcomeUnknown)
	c.commits(n[3:])
	c.mend()
	c.settle()

	// The replaced member is cut off, so it does not hear of it. The load goes on asking it.
	c.partition(n[1:])
	eighth := c.newReplica("r8")
	c.change(n[1:], n[0], eighth, "replace", n[0].name, eighth.member(), "--cluster", c.dir)
	c.partition(c.members)
	c.settle()
	c.net.set(nil)
	c.stranded(check.Members, n[:1])

	// The newcomer loses power as it catches up, and later is needed for a majority.
	ninth := c.newReplica("r9")
	c.change(n[1:], nil, ninth, "add", ninth.member(), "--cluster", c.dir)
	c.powerOff(ninth, n[2])
	c.mend()
	c.settle()
	c.change(n[2:], n[1], nil, "remove", n[1].name)
	c.commits(c.members)
	c.settle()
	each(n[2:5], (*node).kill)
	c.commits([]*node{n[5], n[6], eighth, ninth})
	each(n[:2], (*node).stop)
	c.targets.Store(new(slices.Concat(c.members, c.followers)))
}

func (c *cluster) change(through []*node, removed, added *node, args ...string) {
	fault("member "+args[0], args[1])
	err := c.operate(through, append([]string{"member"}, args...)...)
	probe(check.Members, fmt.Sprint(args[:2]), nil, err)
	rig.Ensure(err)
	c.members = slices.DeleteFunc(slices.Clone(c.members), func(n *node) bool { return n == removed })
	if added != nil {
		added.install(c.dir)
		added.start()
		c.members = append(c.members, added)
		c.openToLoad()
	}
}
