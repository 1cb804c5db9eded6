package quorumline

import (
	"context"
	"errors"
	"sync"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// search finds a restore of a mirror's cluster among its addresses, and tells it from a new cluster, a clone and
// another's restore.
type search struct {
	over    context.Context // Ends once there is a session or an error.
	session Session
	err     error
}

// scouted is what a new session is shown at one address.
type scouted struct {
	session  Session
	ancestry *pb.Ancestry
	err      error
}

// startSearch runs one until the client is closed.
func (m *Mirror) startSearch(client *Client) *search {
	over, end := context.WithCancel(context.Background())
	s := &search{over: over}
	client.running.Go(func() {
		defer end()
		s.session, s.err = m.findRestore(client)
	})
	return s
}

// findRestore waits until no address serves the client's session and one serves a restore, and gives a session of that.
// It fails if most addresses serve something else.
func (m *Mirror) findRestore(client *Client) (Session, error) {
	var scouts sync.WaitGroup
	defer scouts.Wait()
	ctx, cancel := context.WithCancel(client.driver.ctx)
	defer cancel()
	for rest(ctx, limits.HeartbeatInterval/4) {
		if view, _ := client.driver.look(); !view.isRefusedAnywhere {
			continue
		}
		config := client.config(Session{})
		reports, strangers := make(chan scouted, len(config.Addresses)), 0
		for _, address := range config.Addresses {
			scouts.Go(func() { reports <- scout(ctx, Config{Addresses: []string{address}, TLS: config.TLS}, m.keys) })
		}
		for range config.Addresses {
			seen := <-reports
			if errors.Is(seen.err, context.DeadlineExceeded) || ctx.Err() != nil {
				continue
			}
			err := m.judge(client.Session(), seen)
			if view, _ := client.driver.look(); err == nil && view.isRefusedAnywhere {
				return seen.session, nil
			} else if err != nil && !seen.mayBe(client.Session()) {
				if strangers++; view.isRefused && strangers > len(config.Addresses)/2 {
					// The addresses may be about to lead to our own cluster again.
					if !rest(ctx, limits.RefusalPatience) {
						return Session{}, ErrClosed
					}
					if view, _ := client.driver.look(); view.isRefused {
						return Session{}, err
					}
				}
			}
		}
		rest(ctx, limits.RefusalPatience)
	}
	return Session{}, ErrClosed
}

func scout(ctx context.Context, config Config, keys Keys) scouted {
	client, err := New(config)
	if err != nil {
		return scouted{err: err}
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, limits.ScoutPatience)
	defer cancel()
	subscription := client.Watch(FromNow(), Watch{Keys: keys, isMirrors: true}).WithProgress()
	defer subscription.Close()
	_, err = subscription.Next(ctx)
	return scouted{client.Session(), subscription.ancestry, err}
}

func (m *Mirror) judge(ours Session, theirs scouted) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	// Without a copy there is nothing to lose.
	if theirs.err != nil || m.session == nil && theirs.session.Cluster != ours.Cluster || theirs.isRestoreOf(ours, m.origin) {
		return theirs.err
	}
	return errorf(ErrWrongCluster, "the addresses lead to another cluster, which was not restored from this copy's; "+
		"correct them, or begin a new copy")
}

// A scout can get through to our own cluster where the client's link does not.
func (s scouted) mayBe(ours Session) bool {
	return s.err == nil && s.session.Cluster == ours.Cluster && !ours.Mark.contradicts(s.session.Mark)
}

// A restore or a move jumps over every position that we have seen, and keeps the log's beginning.
func (s scouted) isRestoreOf(ours Session, origin Mark) bool {
	if s.ancestry == nil {
		// A node of release 0.4.0 does not say, but a jump leads to the time in microseconds.
		return s.session.Position > max(limits.JumpedPositionMin, ours.Position+limits.JumpMin)
	}
	theirs := markOf(s.ancestry.Origin)
	return s.ancestry.ResumedAt > max(ours.Position, 1) && !origin.contradicts(theirs) && !ours.Mark.contradicts(theirs)
}
