package quorumline

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

var errNotOurTurn = errors.New("it is taken")

// waiter is one caller that wants a lock.
type waiter struct {
	client   *Client
	id       uint64
	key      string
	value    []byte
	ttl      time.Duration
	placeTTL time.Duration
	hasPlace bool // It may have one, or the lock.
	// The claim whose outcome we do not know yet, and when it was first sent. If we went on under a new ID, this
	// one might be applied after we have unlocked, and take the key again.
	unsettled RequestID
	sentAt    moment
	// What a caller that tries once has sent instead of a claim.
	acquisition *pb.AppendRequest
}

func newWaiter(c *Client, key string, value []byte, ttl time.Duration) *waiter {
	return &waiter{client: c, id: max(rand.Uint64(), 1), key: key, value: bytes.Clone(value), ttl: ttl, placeTTL: min(limits.PlaceTTL, ttl)}
}

// attempt claims the lock once, and then sleeps until it is handed to us. It returns nil if the next claim is due first.
func (w *waiter) attempt(ctx context.Context) (*Lock, error) {
	answer, err := w.claim(ctx)
	if err != nil {
		return nil, err
	}
	turn := &pb.TurnResponse{Token: answer.Position, Fence: answer.Fence}
	if answer.Ticket != 0 {
		if turn = w.awaitTurn(ctx, answer.Ticket); turn.GetToken() == 0 {
			return nil, nil
		}
		w.client.see(turn.Token)
	}
	return (&Lock{client: w.client, lease: Lease(turn.Token), fence: turn.Fence, ttl: w.ttl}).begin(ctx, w.sentAt)
}

func (w *waiter) claim(ctx context.Context) (answer *pb.AppendResponse, err error) {
	if w.unsettled == (RequestID{}) {
		if w.unsettled, err = w.client.RequestID(ctx); err != nil {
			return nil, err
		}
		w.sentAt = thisMoment()
	}
	began := time.Now()
	claim := &pb.Claim{Key: w.key, Value: w.value, TtlMs: uint64(w.ttl.Milliseconds()), Waiter: w.id, PlaceTtlMs: uint64(w.placeTTL.Milliseconds())}
	answer, err = w.client.submit(ctx, &pb.AppendRequest{Lease: &pb.AppendRequest_Claim{Claim: claim}}, w.unsettled)
	w.hasPlace = w.hasPlace || err == nil || errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrIDTooOld)
	if !errors.Is(err, ErrOutcomeUnknown) && !errors.Is(err, ErrUnavailable) {
		w.unsettled = RequestID{}
		w.placeTTL = min(max(limits.PlaceTTLCommits*time.Since(began), limits.PlaceTTL), w.ttl)
	}
	return answer, err
}

// awaitTurn asks the favourite. It is no call on the pipeline, where it would soon count as overdue.
func (w *waiter) awaitTurn(ctx context.Context, ticket uint64) *pb.TurnResponse {
	ctx, cancel := context.WithTimeout(ctx, min(limits.PlaceTTL, w.ttl)/limits.LockRenewalsPerTTL)
	defer cancel()
	request, turn := &pb.TurnRequest{Waiter: w.id, Ticket: ticket}, &pb.TurnResponse{}
	for failures := 0; ; failures++ {
		view, _ := w.client.driver.look()
		if c := view.connections[view.favourite]; c != nil && c.channel.Invoke(ctx, "/quorumline.v1.Log/AwaitTurn", request, turn) == nil {
			return turn
		}
		if !w.client.pause(ctx, limits.Backoff(failures)) {
			return nil
		}
	}
}

func (w *waiter) tryOnce(ctx context.Context) (_ *Lock, err error) {
	if w.unsettled, err = w.client.RequestID(ctx); err != nil {
		return nil, err
	}
	w.acquisition, w.sentAt = acquisition(w.key, w.value, w.ttl, true), thisMoment()
	acquired, err := w.client.submit(ctx, w.acquisition, w.unsettled)
	if w.hasPlace = err == nil || errors.Is(err, ErrOutcomeUnknown); err != nil {
		return nil, err
	}
	return (&Lock{client: w.client, lease: Lease(acquired.Position), fence: acquired.Fence, ttl: w.ttl}).begin(ctx, w.sentAt)
}
