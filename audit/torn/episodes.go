package torn

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"quorumline/audit/relay"
	"quorumline/audit/torn/check"
	"quorumline/audit/torn/disk"
)

// After each episode every fault is lifted, and every member must recover.
// Those that end in fetching the whole log come early, while it is short. The last restarts every node,
// so that no append abandoned in a flood can land while the logs are compared.
var episodes = []struct {
	name string
	play func(*cluster)
}{
	{"kill three", func(c *cluster) { n := c.shuffled(); each(n[:3], (*node).kill); c.commits(n[3:]) }},
	{"empty, old and damaged disks at once", threeBadDisks},
	{"a full disk, a failed sync, a damaged store", failingDisks},
	{"a majority of full disks", func(c *cluster) { fullMajority(c, refusing, 4+c.random.IntN(4)) }},
	{"no disk has free space", func(c *cluster) { fullMajority(c, crowded, 7) }},
	{"change members", changeMembers},
	{"an empty disk joins those who missed appends", func(c *cluster) { amnesia(c, func(n *node, _ *disk.Tree) { n.wipe() }) }},
	{"an old disk joins those who missed appends", func(c *cluster) { amnesia(c, (*node).rollBack) }},
	{"a follower loses its source, whose copy is damaged", orphanFollower},
	{"pause three", func(c *cluster) { n := c.shuffled(); each(n[:3], (*node).pause); c.commits(n[3:]) }},
	{"split four from three, then leave no majority", split},
	{"a star, then a chain", starAndChain},
	{"one-way cuts", oneWay},
	{"long delays and heavy loss", badWeather},
	{"sudden loss", squalls},
	{"thin links", thinLinks},
	{"cut off in mid-sentence", midSentence},
	{"power off all seven", blackout},
	{"a storm of overlapping faults", storm},
	{"power off all seven again", blackout},
	{"restart gently", restartGently},
	{"a flood of large values, while replicas fail", flood},
	{"a swarm of small appends, on thin links that lose packets", swarm},
	{"reads pile up at a replica that is cut off", pileUp},
	{"move to a new authority", newAuthority},
}

func together[T any](items []T, do func(T)) {
	var all sync.WaitGroup
	for _, item := range items {
		all.Go(func() { do(item) })
	}
	all.Wait()
}

// commits holds the faults in force until each of these nodes has completed two appends and a linearizable read.
func (c *cluster) commits(nodes []*node) {
	together(nodes, func(n *node) {
		me := c.client(c.app)
		for range 2 {
			time.Sleep(time.Second)
			probe(check.Progress, fmt.Sprint("an append through ", n, " of ", nodes), check.OK, me.through(n, put("w/progress")).Code)
		}
		probe(check.Progress, fmt.Sprint("a read through ", n, " of ", nodes), true, eventually(func() bool {
			_, answered := me.read(n, check.Read{Kind: "get", Key: "w/progress"})
			return answered
		}))
	})
}

// stranded gives nodes that have no majority five seconds to wrongly answer an append or a linearizable read.
// What they answer after that is left to the other rules.
func (c *cluster) stranded(rule string, nodes []*node) {
	together(nodes, func(n *node) {
		var all sync.WaitGroup
		refuses := func(what string, try func(*client) bool) {
			deadline := time.After(5 * time.Second)
			for wrong := false; ; time.Sleep(200 * time.Millisecond) {
				answered := make(chan bool, 1)
				go func() { answered <- try(c.client(c.app)) }()
				select {
				case wrong = <-answered:
					if !wrong {
						continue
					}
				case <-deadline:
				}
				probe(rule, fmt.Sprint(n, " answered ", what), false, wrong)
				return
			}
		}
		all.Go(func() {
			refuses("an append", func(me *client) bool { return me.prepare(put("w/stranded")).send(n, false).Code == check.OK })
		})
		refuses("a linearizable read", func(me *client) bool {
			_, answered := me.read(n, check.Read{Kind: "get", Key: "w/progress"})
			return answered
		})
		all.Wait()
	})
}

func split(c *cluster) {
	n := c.shuffled()
	c.partition(n[:3], n[3:])
	c.commits(n[3:])
	c.partition(n[:3], n[3:6])
	time.Sleep(500 * time.Millisecond)
	c.stranded(check.Minority, n)
	c.partition(n[:4])
	c.commits(n[:4])
}

func starAndChain(c *cluster) {
	n := c.shuffled()
	var star, chain [][]*node
	for i := range 6 {
		star, chain = append(star, []*node{n[i], n[6]}), append(chain, n[i:i+2])
	}
	c.partition(star...)
	c.commits(n)
	c.partition(chain...)
	c.commits(n)
}

func oneWay(c *cluster) {
	n := c.shuffled()
	c.weather("one-way cut", n[:3], func(from, to string) relay.Link { return relay.Link{Cut: has(n[:2], to) || from == n[2].name} })
	c.commits(n[3:])
}

func badWeather(c *cluster) {
	n := c.shuffled()
	c.weather("delay", n[:3], func(from, to string) relay.Link {
		if has(n[:3], from) || has(n[:3], to) {
			return relay.Link{Delay: 1500 * time.Millisecond}
		}
		return relay.Link{}
	})
	c.commits(n)
	c.weather("loss", "20%", func(_, _ string) relay.Link { return relay.Link{Loss: 0.2} })
	c.commits(n)
}

// blackout lets four commit alone, and brings back only one of them: its disk must hold all that was acknowledged.
func blackout(c *cluster) {
	n := c.shuffled()
	c.partition(n[:4])
	c.commits(n[:4])
	c.powerOff(n...)
	c.net.set(nil)
	each(n[3:], (*node).start)
	c.commits(n[3:])
}

func storm(c *cluster) {
	n := c.shuffled()
	for end := now() + 25*time.Second; now() < end; time.Sleep(time.Duration(c.random.IntN(700)) * time.Millisecond) {
		victim := pick(c.random, n...)
		switch c.random.IntN(12) {
		case 0:
			victim.kill()
		case 1:
			victim.pause()
		case 2:
			c.powerOff(victim, pick(c.random, n...))
		case 3:
			pick(c.random, (*node).kill, (*node).pause)(pick(c.random, c.followers...))
		case 4, 5:
			links := map[[2]string]relay.Link{}
			for range 30 {
				link := pick(c.random, relay.Link{Cut: true}, relay.Link{Loss: 0.3}, relay.Link{Delay: 800 * time.Millisecond})
				links[[2]string{pick(c.random, n...).name, pick(c.random, n...).name}] = link
			}
			c.weather("mixed links", links, func(from, to string) relay.Link { return links[[2]string{from, to}] })
		case 6:
			sides := slices.Clone(n)
			c.random.Shuffle(7, func(i, j int) { sides[i], sides[j] = sides[j], sides[i] })
			c.partition(sides[:4], sides[3+c.random.IntN(2):])
		case 7:
			c.mend()
		default:
			each([]*node{victim, pick(c.random, n...), pick(c.random, n...), pick(c.random, c.followers...)}, (*node).start)
		}
	}
	c.mend()
	c.commits(n)
}

func threeBadDisks(c *cluster) {
	n := c.shuffled()
	old := n[0].disk.Copy()
	c.commits(n)
	n[0].rollBack(old)
	n[1].wipe()
	c.corrupt(n[2], "wal")
	c.mend()
	c.commits(n[3:])
}

// amnesia lets four commit alone. One of them then forgets it, and meets only the three that missed it.
// Those three heard of votes that the old disk lacks, so this is outside the window that the guarantees exempt.
func amnesia(c *cluster, forget func(*node, *disk.Tree)) {
	n := c.shuffled()
	old := n[3].disk.Copy()
	c.commits(n)
	c.partition(n[:4], n[4:])
	c.commits(n[:4])
	forget(n[3], old)
	c.partition(n[:3], n[3:])
	n[3].start()
	c.stranded(check.Minority, n[3:])
}

func restartGently(c *cluster) {
	for _, n := range c.shuffled()[:3] {
		fault("SIGTERM", n)
		n.signal(syscall.SIGTERM)
		n.expectExit("SIGTERM", 0)
		n.start()
		c.settle()
	}
}
