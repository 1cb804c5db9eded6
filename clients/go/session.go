package quorumline

import (
	"slices"

	"quorumline.example/quorumline/internal/pb"
)

// A session's position is the highest that any answer, error or subscription has shown to the caller. Each of those
// passes through seeResult or seeReceived before the caller gets it.

func (c *Client) seeResult(p *pending) {
	answer := p.result.Answer
	c.see(answer.GetGet().GetPosition(), answer.GetRead().GetPosition(), answer.GetList().GetPosition())
	c.see(answer.GetQuery().GetPosition(), answer.GetLeases().GetPosition(), answer.GetHistory().GetPosition(), answer.GetStreams().GetPosition())
	if appended := answer.GetAppend(); appended != nil {
		// The count of writes matters only with a replica of a release that sends no AsOf.
		c.see(appended.AsOf, appended.Position+uint64(max(p.writes-1, 0)))
	}
	c.seeRefusal(p.result.Refusal)
	c.seeRefusal(p.result.LastRefusal)
}

func (c *Client) seeReceived(r received) {
	c.see(r.response.GetPosition(), r.response.GetHead())
	c.seeRefusal(r.refusal)
}

func (c *Client) seeRefusal(refusal *pb.Error) {
	if refusal == nil {
		return
	}
	// A log that keeps nothing has its first position one beyond its end.
	c.see(refusal.AsOf, max(refusal.FirstPosition, 1)-1)
	for _, key := range refusal.Current {
		c.see(key.Position)
	}
}

func (c *Client) see(positions ...uint64) {
	highest := slices.Max(positions)
	for seen := c.seen.Load(); seen < highest; seen = c.seen.Load() {
		if c.seen.CompareAndSwap(seen, highest) {
			c.driver.losses.handleMove(seen, highest)
		}
	}
}
