package torn

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"quorumline/audit/pb"
	"quorumline/audit/torn/check"
)

// A client is one identity and one session. It records all that it sends and gets.
type client struct {
	*cluster
	service        *service
	random         *rand.Rand
	identity, born uint64
	sequence       uint64
	session        uint64
}

var clients, values, recentPosition atomic.Uint64

func (c *cluster) client(s *service) *client {
	return &client{cluster: c, service: s, random: newRandom(clients.Add(1)), identity: rand.Uint64(), born: recentPosition.Load()}
}

func (c *client) anyNode() *node { return pick(c.random, *c.targets.Load()...) }

func unique(size int) []byte {
	tag := fmt.Sprintf("v%d.", values.Add(1))
	return []byte(strings.Repeat(tag, 1+size/len(tag)))
}

func put(key string) *pb.AppendRequest {
	return &pb.AppendRequest{Writes: []*pb.Write{{Key: key, Value: unique(0)}}}
}

func appendCall(r *pb.AppendRequest) *pb.Call { return &pb.Call{Request: &pb.Call_Append{Append: r}} }

// A letter is an append with its ID, which can be sent any number of times.
type letter struct {
	service *service
	request *pb.AppendRequest
	index   int
	backlog bool
}

func (c *client) prepare(r *pb.AppendRequest) letter {
	if r.Id == nil {
		c.sequence++
		r.Id = &pb.RequestId{Client: c.identity, Born: c.born, Sequence: c.sequence}
	}
	return letter{service: c.service, request: r, index: note(&history.Appends, describe(c.service.name, r))}
}

func (l letter) send(n *node, piped bool) check.Attempt {
	attempt := check.Attempt{Node: n.name, Start: now(), Code: check.NoAnswer, Backlog: l.backlog && piped, Forwarded: n.isFollower()}
	history.Lock()
	attempts := &history.Appends[l.index].Attempts
	i := len(*attempts)
	*attempts = append(*attempts, attempt)
	history.Unlock()

	call := appendCall(l.request)
	call.Backlog = l.backlog
	answer := l.service.at(n).ask(call, piped)
	attempt.End, attempt.Code = now(), code(answer)
	attempt.RetryAfter = time.Duration(answer.GetError().GetRetryAfterMs()) * time.Millisecond
	attempt.Position, attempt.Current = answer.GetAppend().GetPosition(), conditions(answer.GetError().GetCurrent())
	if attempt.Position > recentPosition.Load() {
		recentPosition.Store(attempt.Position)
	}
	history.Lock()
	defer history.Unlock()
	history.Appends[l.index].Attempts[i] = attempt
	return attempt
}

func (l letter) markInsisted() {
	history.Lock()
	defer history.Unlock()
	history.Appends[l.index].Insisted = true
}

func (c *client) insist(r *pb.AppendRequest) check.Attempt { return c.deliver(c.prepare(r)) }

// deliver sends to one node after another until there is an outcome, and leaves earlier attempts open.
// One time in five it starts at three nodes at once.
func (c *client) deliver(l letter) check.Attempt {
	l.markInsisted()
	answers, done := make(chan check.Attempt), make(chan struct{})
	defer close(done)
	copies := pick(c.random, 1, 1, 1, 1, 3)
	for deadline := now() + 3*patience; now() < deadline && !stalled.Load(); copies = 1 {
		for range copies {
			n, piped := c.anyNode(), c.random.IntN(2) == 0
			go func() {
				select {
				case answers <- l.send(n, piped):
				case <-done:
				}
			}()
		}
		select {
		case a := <-answers:
			if a.IsOutcome() || a.Code == "ID_TOO_OLD" {
				c.session = max(c.session, a.Position)
				return a
			}
			time.Sleep(100 * time.Millisecond)
		case <-time.After(time.Second):
		}
	}
	return check.Attempt{Code: check.NoAnswer}
}

// through appends by way of one node alone, and returns its last answer.
func (c *client) through(n *node, r *pb.AppendRequest) (last check.Attempt) {
	l := c.prepare(r)
	eventually(func() bool {
		last = l.send(n, false)
		return last.IsOutcome()
	})
	return last
}

// read makes a get, a range or a whole listing, and records it if it is answered.
// A listing fetches its later pages from any node.
func (c *client) read(n *node, r check.Read) (check.Read, bool) {
	r.Node, r.Service, r.Session, r.Start = n.name, c.service.name, c.session, now()
	consistency := &pb.Consistency{Stale: r.Stale}
	if r.Stale {
		consistency.MinPosition = c.session
	}
	var answer *pb.Answer
	var staleness *uint64
	ask := func(call *pb.Call) bool {
		answer = c.service.at(n).ask(call, c.random.IntN(2) == 0)
		return code(answer) == check.OK
	}
	switch r.Kind {
	case "get":
		if !ask(&pb.Call{Request: &pb.Call_Get{Get: &pb.GetRequest{Key: r.Key, Consistency: consistency}}}) {
			return r, false
		}
		got := answer.GetGet()
		r.Entries, r.Position, staleness = entries(got.Entry), got.Position, got.StalenessMs
	case "range":
		if !ask(&pb.Call{Request: &pb.Call_Read{Read: &pb.ReadRequest{From: r.From, Prefix: r.Key, Consistency: consistency}}}) {
			return r, false
		}
		got := answer.GetRead()
		r.Entries, r.Position, r.Next, staleness = entries(got.Entries...), got.Position, got.Next, got.StalenessMs
	case "list":
		for page := []byte(nil); page == nil || len(page) > 0; n = c.anyNode() {
			if !ask(&pb.Call{Request: &pb.Call_List{List: &pb.ListRequest{Prefix: r.Key, Limit: 40, Page: page, Consistency: consistency}}}) {
				return r, false
			}
			got := answer.GetList()
			if page == nil {
				r.Position, staleness = got.Position, got.StalenessMs
			}
			r.Entries, page = append(r.Entries, entries(got.Entries...)...), append([]byte{}, got.NextPage...)
		}
	}
	if staleness != nil {
		r.Staleness = new(time.Duration(*staleness) * time.Millisecond)
	}
	r.End, c.session = now(), max(c.session, r.Position)
	note(&history.Reads, r)
	return r, true
}
