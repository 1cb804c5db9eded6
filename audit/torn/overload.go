package torn

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorumline/audit/pb"
	"quorumline/audit/relay"
	"quorumline/audit/torn/check"
)

// flood offers far more than narrow links carry, while one replica is killed, one paused and one loses power.
// The ordinary load, which is another service's, must go on committing.
func flood(c *cluster) {
	flooder := c.certify("flooder")
	c.grant(flooder.name, "write flood/")
	n := c.shuffled()
	doors := []*node{n[0], n[1], n[2], n[3], c.followers[0]}
	c.narrow(2 * mebibyte)
	fault("flood", doors)

	var over atomic.Bool
	var writers sync.WaitGroup
	for i := range 150 {
		me := c.client(flooder)
		writers.Go(func() {
			for !over.Load() {
				l, door := me.prepare(me.heavyBatch()), pick(me.random, doors...)
				// Most are never sent again, so that their refusal must be final.
				if l.send(door, me.random.IntN(2) == 0).Code != check.OK && i%5 == 0 {
					me.retryAsBacklog(l, doors)
				}
				time.Sleep(300 * time.Millisecond)
			}
		})
	}
	time.Sleep(4 * time.Second)
	n[0].kill()
	n[1].pause()
	c.powerOff(n[2])
	c.commits(n[3:])
	each(n[:3], (*node).start)
	time.Sleep(3 * time.Second)
	over.Store(true)
	c.mend()
	writers.Wait()
	c.commits(slices.Concat(n, c.followers))
}

// swarm is an overload of many small appends, whose writers give up as the client libraries do. Meanwhile packets are
// suddenly lost, one door dies, and another is cut off with what it holds.
func swarm(c *cluster) {
	swarmer := c.certify("swarmer")
	c.grant(swarmer.name, "write flood/")
	n := c.shuffled()
	doors := []*node{n[0], n[1], n[2], c.followers[0]}
	c.narrow(fiveMegabits)
	fault("flood", doors)

	var over atomic.Bool
	var writers sync.WaitGroup
	for i := range 1000 {
		me := c.client(swarmer)
		writers.Go(func() {
			for ; !over.Load(); time.Sleep(time.Duration(me.random.IntN(1000)) * time.Millisecond) {
				key, value := fmt.Sprint("flood/", me.random.IntN(4)), unique(8000)
				if i%100 == 0 {
					me.appendByCommand(key, value, pick(me.random, "2s", "5s"), pick(me.random, doors...), pick(me.random, doors...))
					continue
				}
				l := me.prepare(&pb.AppendRequest{Writes: []*pb.Write{{Key: key, Value: value}}})
				last := l.send(pick(me.random, doors...), true)
				for l.backlog = true; last.Code == "BUSY" && !over.Load() && me.random.IntN(3) > 0; {
					time.Sleep(last.RetryAfter)
					last = l.send(pick(me.random, doors...), true)
				}
			}
		})
	}
	time.Sleep(5 * time.Second)
	c.weather("loss", "30% on narrow links", around(n, relay.Link{Rate: fiveMegabits, Loss: 0.3}))
	time.Sleep(3 * time.Second)
	n[0].kill()
	c.weather("one-way cut", n[1], func(_, to string) relay.Link { return relay.Link{Rate: fiveMegabits, Cut: to == n[1].name} })
	c.commits(n[2:])
	c.mend()
	time.Sleep(2 * time.Second)
	over.Store(true)
	writers.Wait()
	c.commits(slices.Concat(n, c.followers))
}

// heavyBatch puts a large value, half the time the largest, between two small ones.
func (c *client) heavyBatch() *pb.AppendRequest {
	r := &pb.AppendRequest{}
	for _, size := range []int{20, pick(c.random, 2_000, 100_000, mebibyte, mebibyte), 20} {
		r.Writes = append(r.Writes, &pb.Write{Key: fmt.Sprint("flood/", c.random.IntN(4)), Value: unique(size)[:size]})
	}
	return r
}

// retryAsBacklog sends marked copies, often to two nodes at once, until one has an outcome.
func (c *client) retryAsBacklog(l letter, doors []*node) {
	l.backlog = true
	l.markInsisted()
	var settled atomic.Bool
	for deadline := now() + 3*patience; !settled.Load() && now() < deadline && !stalled.Load(); time.Sleep(300 * time.Millisecond) {
		together([]*node{pick(c.random, doors...), pick(c.random, doors...)}[c.random.IntN(2):], func(n *node) {
			if l.send(n, true).IsOutcome() {
				settled.Store(true)
			}
		})
	}
}

// pileUp leaves 20,000 linearizable reads at a replica that is cut off. Until it has let them all go, no
// stale read may be refused, not even on their stream.
func pileUp(c *cluster) {
	n := c.shuffled()
	c.partition(n[1:])
	time.Sleep(500 * time.Millisecond)
	crowd := newService(c.app.name, c.app.dir)
	defer crowd.hangUp()

	var over atomic.Bool
	var readers sync.WaitGroup
	for _, s := range []*service{crowd, crowd, c.app} {
		me := c.client(s)
		readers.Go(func() {
			for ; !over.Load(); time.Sleep(100 * time.Millisecond) {
				r := pick(me.random, check.Read{Kind: "get", Key: me.anyKey()}, check.Read{Kind: "list", Key: check.Registers},
					check.Read{Kind: "range", Key: "w/k/10", From: max(me.session, 100) - 99})
				r.Stale = true
				_, answered := me.readFrom(n[0], r)
				probe(check.CutOff, fmt.Sprint("a stale ", r.Kind, " at ", n[0]), true, answered)
			}
		})
	}
	var mu sync.Mutex
	answers := map[string]int{}
	together(make([]struct{}, 20_000), func(struct{}) {
		answer := crowd.at(n[0]).pipeline().ask(getCall("w/progress", false), patience)
		mu.Lock()
		defer mu.Unlock()
		answers[code(answer)]++
	})
	over.Store(true)
	readers.Wait()
	probe(check.CutOff, fmt.Sprint("those that waited were let go: ", answers), true,
		answers["UNAVAILABLE"] > 0 && answers["UNAVAILABLE"]+answers["BUSY"] == 20_000)
	probe(check.Health, fmt.Sprint("the status of ", n[0], " names an obstacle"), true, eventually(func() bool {
		status := n[0].status(c.root)
		return status.Name == n[0].name && status.Obstacle != ""
	}))
	probe(check.Health, fmt.Sprint("/readyz at ", n[0]), "503", fetch(c.root, n[0], "GET", "/readyz")[:3])
	probe(check.Health, fmt.Sprint("/livez at ", n[0]), "200", fetch(c.root, n[0], "GET", "/livez")[:3])
}
