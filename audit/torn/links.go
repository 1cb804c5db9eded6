package torn

import (
	"fmt"
	"slices"
	"time"

	"quorumline/audit/relay"
)

const fiveMegabits = 625_000

// around gives these nodes' links one weather, both ways.
func around(nodes []*node, link relay.Link) weather {
	return func(from, to string) relay.Link {
		if has(nodes, from) || has(nodes, to) {
			return link
		}
		return relay.Link{}
	}
}

// squalls drop 20 to 50% of the packets from one moment to the next, before error correction has adapted.
func squalls(c *cluster) {
	n := c.shuffled()
	for range 6 {
		hit, loss := n[:pick(c.random, 1, 3, 7)], 0.2+0.3*c.random.Float64()
		c.weather("loss", fmt.Sprint(loss, hit), around(hit, relay.Link{Loss: loss}))
		time.Sleep(time.Duration(300+c.random.IntN(1200)) * time.Millisecond)
		c.net.set(nil)
		time.Sleep(time.Second)
	}
	c.weather("loss", "50%", around(n, relay.Link{Loss: 0.5}))
	c.commits(n)
	each(n[:3], (*node).kill)
	c.commits(n[3:])
}

// thinLinks first leaves three replicas less than the load needs.
func thinLinks(c *cluster) {
	n := c.shuffled()
	c.weather("narrow links", n[:3], around(n[:3], relay.Link{Rate: fiveMegabits / 20}))
	time.Sleep(3 * time.Second)
	c.commits(n[3:])
	c.weather("narrow links", "and 20% loss", around(n, relay.Link{Rate: fiveMegabits, Loss: 0.2}))
	c.commits(n)
	c.weather("small packets", 1228, around(n, relay.Link{LargestPacket: 1228}))
	c.commits(n)
}

// midSentence lets a replica's last words reach one peer alone. The second time, that peer goes too.
func midSentence(c *cluster) {
	n := c.shuffled()
	for _, step := range []struct{ speaker, hearer, gone int }{{0, 1, 1}, {1, 2, 3}} {
		speaker, hearer := n[step.speaker], n[step.hearer]
		c.weather("one-way cut", []*node{speaker, hearer}, func(from, to string) relay.Link {
			return relay.Link{Cut: has(n[:step.speaker+1], from) && (from != speaker.name || to != hearer.name)}
		})
		time.Sleep(time.Duration(30+c.random.IntN(200)) * time.Millisecond)
		c.partition(n[step.gone:])
		c.commits(n[step.gone:])
	}
	c.mend()
	c.commits(slices.Concat(n, c.followers))
}

// deafen lets nothing reach these nodes, though they are still heard.
func deafen(nodes []*node) weather {
	return func(_, to string) relay.Link { return relay.Link{Cut: has(nodes, to)} }
}
