package torn

import (
	"fmt"
	"slices"

	"quorumline/audit/pb"
	"quorumline/audit/torn/check"
)

// wholeLog reads from position 1 to the end. It returns nil if the node will not give all of it.
func (c *client) wholeLog(n *node) []check.Entry { return c.readLog(n, stalled.Load()) }

func (c *client) readLog(n *node, stale bool) (log []check.Entry) {
	request := &pb.ReadRequest{From: 1, Consistency: &pb.Consistency{Stale: stale}}
	for {
		var answer *pb.Answer
		if !eventually(func() bool {
			answer = c.service.at(n).ask(&pb.Call{Request: &pb.Call_Read{Read: request}}, false)
			return code(answer) == check.OK
		}) {
			say(n, "will not read from", request.From, answer)
			return nil
		}
		page := answer.GetRead()
		log = append(log, entries(page.Entries...)...)
		if page.Next > page.Position {
			return log
		}
		request = &pb.ReadRequest{From: page.Next, Consistency: &pb.Consistency{Stale: true, MinPosition: page.Position}}
	}
}

// readBack waits for the last leases to end, and then takes the log and the keys from every node.
func readBack(c *cluster) {
	me := c.client(c.root)
	eventually(func() bool {
		leases, answered := me.read(me.anyNode(), check.Read{Kind: "list", Key: check.LeasedKeys})
		return answered && len(leases.Entries) == 0
	})
	log := me.wholeLog(c.members[0])
	history.Lock()
	history.Log, history.Copies = log, map[string][]check.Entry{}
	history.Unlock()
	together(c.members[1:], func(n *node) {
		log := c.client(c.root).wholeLog(n)
		history.Lock()
		defer history.Unlock()
		history.Copies[n.name] = log
	})
	together(slices.Concat(c.members, c.followers), func(n *node) {
		me := c.client(c.root)
		probe(check.Recovery, fmt.Sprint(n, " lists its keys"), true, eventually(func() bool {
			_, answered := me.readFrom(n, check.Read{Kind: "list", Key: "w/"})
			return answered
		}))
	})
}

// salvageLog takes the longest log that a stalled cluster will give.
func salvageLog(c *cluster) {
	together(c.members, func(n *node) {
		log := c.client(c.root).wholeLog(n)
		history.Lock()
		defer history.Unlock()
		if len(log) > len(history.Log) {
			history.Log = log
		}
	})
}

// readFrom takes every page from the same node.
func (c *client) readFrom(n *node, r check.Read) (check.Read, bool) {
	alone := *c
	alone.cluster = &cluster{}
	alone.targets.Store(&[]*node{n})
	read, answered := alone.read(n, r)
	c.session = alone.session
	return read, answered
}
