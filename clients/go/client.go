// Package quorumline is the Go client for Quorumline, a strongly consistent shared log.
//
// A [Client] connects to every address and uses the one that answers soonest. When that replica
// falls silent, which shows within about 50 ms, open calls are sent to the next best under the same request
// IDs, so each append is written once.
package quorumline

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
	"quorumline.example/quorumline/internal/routing"
)

// Client is one session with a cluster. It is safe for concurrent use.
type Client struct {
	driver   *driver
	security *security
	patience time.Duration
	room     *semaphore.Weighted
	stop     context.CancelCauseFunc
	running  sync.WaitGroup
	signals  signals
	seen     atomic.Uint64 // The highest position that a caller has been shown.

	closing      context.Context // Ends, under mu, when Close is called.
	beginClosing context.CancelFunc
	waiters      sync.WaitGroup // The callers that want a lock, or are withdrawing.

	mu          sync.Mutex
	lastID      drawn
	strayClaims []strayClaim
}

// New returns at once and connects in the background.
func New(config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, errorf(ErrInvalid, "give the address of at least one replica")
	}
	addresses := make([]string, len(config.Addresses))
	for i, address := range config.Addresses {
		// People write lists as "a, b, c".
		if addresses[i] = strings.TrimSpace(address); !isHostAndPort(addresses[i]) {
			return nil, errorf(ErrInvalid, "the address %q is not of the form host:port", address)
		}
	}
	security, watchFiles := newSecurity(config.TLS)
	ctx, stop := context.WithCancelCause(context.Background())
	c := &Client{
		driver:   newDriver(ctx, addresses, config.Session),
		security: security,
		patience: min(cmp.Or(config.Patience, limits.Patience), routing.Never),
		room:     semaphore.NewWeighted(limits.OpenBytesMax),
		stop:     stop,
	}
	c.closing, c.beginClosing = context.WithCancel(ctx)
	c.seen.Store(config.Session.Position)
	if c.patience < 0 {
		c.patience = routing.Never
	}
	c.running.Go(c.driver.run)
	c.running.Go(func() { watchFiles(ctx) })
	for _, replica := range diallingOrder(len(config.Addresses)) {
		c.running.Go(func() { (&link{c.driver, replica, security, limits.ConnectionPatience}).run(ctx) })
	}
	return c, nil
}

// Close ends every connection, open call and subscription. First it gives those that wait for a lock, or have given
// up, 5 s at most to leave its queue.
func (c *Client) Close() error {
	c.dismissWaiters()
	c.stop(ErrClosed)
	c.running.Wait()
	return nil
}

// Ready waits until some replica has said that it can commit. Calls need not wait for this.
func (c *Client) Ready(ctx context.Context) error {
	_, err := c.recentPosition(ctx, c.deadline())
	return err
}

// Session is for another client's [Config], which will then see at least what this one has.
func (c *Client) Session() Session {
	view, _ := c.driver.look()
	return Session{view.cluster, c.seen.Load(), c.driver.history.mark()}
}

// config has the addresses and the credentials that are in use now.
func (c *Client) config(session Session) Config {
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	return Config{Addresses: slices.Clone(c.driver.addresses), Patience: c.patience, TLS: c.security.Load().config, Session: session}
}

func (c *Client) deadline() time.Time {
	return time.Now().Add(c.patience)
}

// recentPosition waits for a serving replica: one that is far behind would give a position from before the
// identities that the cluster remembers.
func (c *Client) recentPosition(ctx context.Context, deadline time.Time) (uint64, error) {
	for {
		view, position := c.driver.look()
		if view.served {
			return position, nil
		}
		select {
		case <-view.outdated:
			continue
		case <-time.After(time.Until(deadline)):
		case <-ctx.Done():
		case <-c.driver.ctx.Done():
		}
		return 0, c.gaveUp(ctx, c.driver.trouble())
	}
}

func (c *Client) gaveUp(ctx context.Context, reason string) *Error {
	err := &Error{Kind: ErrUnavailable, Message: reason, cause: cmp.Or(ctx.Err(), context.Cause(c.driver.ctx))}
	if context.Cause(ctx) == errClosing {
		err.cause = ErrClosed
	}
	if err.cause != nil {
		err.Message = err.cause.Error() + "; " + reason
	}
	return err
}

// pending is a call that the router has.
type pending struct {
	id     routing.CallID
	writes int
	done   chan struct{}
	result routing.Result
}

// start hands a call to the router, once there is room for it.
func (c *Client) start(ctx context.Context, request *pb.Call, follows routing.CallID, deadline time.Time) (*pending, error) {
	// A request that cannot be encoded, such as one whose key is not UTF-8, would break the pipeline for all.
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, errorf(ErrInvalid, "%v", err)
	}
	if len(encoded) > limits.CallBytesMax {
		return nil, errorf(ErrInvalid, "the request has %d bytes; split it into %d or fewer", len(encoded), limits.CallBytesMax)
	}
	share := int64(len(encoded) + limits.CallOverheadBytes)
	neededBy := deadline
	if callers, ok := ctx.Deadline(); ok && callers.Before(deadline) {
		neededBy = callers
	}
	if !c.takeRoom(ctx, share, neededBy) {
		return nil, c.gaveUp(ctx, "the call was never sent")
	}
	p := &pending{writes: len(request.GetAppend().GetWrites()), done: make(chan struct{})}
	p.id = c.driver.handleOrder(routing.Order{
		Request:  request,
		Bytes:    len(encoded),
		Follows:  follows,
		GiveUpAt: deadline.Sub(c.driver.began),
		NeededBy: neededBy.Sub(c.driver.began),
		Finish: func(result routing.Result) {
			c.room.Release(share)
			p.result = result
			close(p.done)
		},
	})
	return p, nil
}

// finish waits for a call's answer, and cancels the call if the context ends first.
func (c *Client) finish(ctx context.Context, p *pending) (*pb.Answer, *Error) {
	ended := c.signals.borrow(ctx)
	defer c.signals.giveBack(ended)
	select {
	case <-p.done:
	case <-ended.done:
		c.driver.input(func(time.Duration) { c.driver.router.HandleCancel(p.id) })
		<-p.done
	}
	c.seeResult(p)
	switch result := p.result; {
	case result.Answer != nil:
		return result.Answer, nil
	case result.Refusal != nil:
		return nil, errorOf(result.Refusal)
	case result.LastRefusal != nil:
		return nil, c.gaveUp(ctx, result.LastRefusal.Message)
	default:
		return nil, c.gaveUp(ctx, c.driver.trouble())
	}
}

// takeRoom makes a context only if it must wait, since that takes a timer and a lock of the caller's context.
func (c *Client) takeRoom(ctx context.Context, share int64, deadline time.Time) bool {
	if ctx.Err() == nil && time.Now().Before(deadline) && c.room.TryAcquire(share) {
		return true
	}
	waiting, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return c.room.Acquire(waiting, share) == nil
}
