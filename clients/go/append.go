package quorumline

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"quorumline.example/quorumline/internal/pb"
	"quorumline.example/quorumline/internal/routing"
)

// Batch is writes that take consecutive positions, all of them or none.
type Batch struct {
	Writes []Write
	// Conditions must all hold, or nothing is written and the error is [ErrConditionFailed].
	Conditions []Condition
	// Holding is the fence: if set, nothing is written unless the lease is held at the batch's own position.
	Holding Lease
	// ID is optional, and comes from [Client.RequestID] or [Error.ID]. However often the same batch is sent
	// under one ID, it is written once at most and gets the same outcome. The client cannot know what became of
	// earlier calls with it. So unless the cluster gives the ID's outcome, a failure is [ErrOutcomeUnknown].
	ID RequestID
}

// Write is one entry to be. An empty key is an error, unless Keyless says that it is meant.
type Write struct {
	Key    string
	Value  []byte
	Delete bool
	// At most one of these three. The end of the lease or of the time deletes the key, unless it has been written again.
	Lease   Lease
	LeaseID LeaseID
	TTL     time.Duration // From one second to 366 days.
	// Keyless makes an entry without a key, which lives only until the log is trimmed.
	Keyless bool
}

// Condition says that a key's latest entry is at a position, or for 0, that the key is absent.
type Condition struct {
	Key      string
	Position uint64
}

// request copies the values, since a hedge may still be waiting to leave after the call has returned.
func (b Batch) request() (*pb.AppendRequest, error) {
	request := &pb.AppendRequest{Holding: uint64(b.Holding)}
	for _, w := range b.Writes {
		if w.Keyless != (w.Key == "") {
			return nil, errorf(ErrInvalid, "a write needs either a key that is not empty, or Keyless")
		}
		if err := checkText(w.Key); err != nil {
			return nil, err
		}
		request.Writes = append(request.Writes, &pb.Write{
			Key: w.Key, Value: bytes.Clone(w.Value), Delete: w.Delete, Lease: uint64(w.Lease), LeaseId: int64(w.LeaseID), TtlMs: millisecondsOf(w.TTL),
		})
	}
	for _, c := range b.Conditions {
		request.Conditions = append(request.Conditions, &pb.Condition{Key: c.Key, Position: c.Position})
	}
	return request, nil
}

// Append returns the position of the first write, once the batch is on a majority of disks.
// Ending the context does not take back what was sent: the error is then [ErrOutcomeUnknown].
func (c *Client) Append(ctx context.Context, batch Batch) (uint64, error) {
	request, err := batch.request()
	if err != nil {
		return 0, err
	}
	response, err := c.submitAs(ctx, request, batch.ID)
	return response.GetPosition(), err
}

// submitAs takes the caller's own ID, if any, under which an earlier call may have written the request.
func (c *Client) submitAs(ctx context.Context, request *pb.AppendRequest, id RequestID) (*pb.AppendResponse, error) {
	if id == (RequestID{}) {
		return c.submit(ctx, request, id)
	}
	sent, err := c.startAppend(ctx, request, id, 0, c.deadline())
	if failure, _ := errors.AsType[*Error](err); failure != nil && failure.Kind == ErrUnavailable {
		return nil, unknown(id, failure)
	} else if err != nil {
		return nil, err
	}
	sent.isRetry = true
	return sent.response(ctx)
}

// checkText is for the calls whose keys are text on the wire.
func checkText(key string) error {
	if !utf8.ValidString(key) {
		return errorf(ErrInvalid, "%q is not UTF-8; only transactions, ranges and watches take such keys", key)
	}
	return nil
}

// Put appends one entry.
func (c *Client) Put(ctx context.Context, key string, value []byte) (uint64, error) {
	return c.Append(ctx, Batch{Writes: []Write{{Key: key, Value: value}}})
}

// Delete appends one entry that deletes a key.
func (c *Client) Delete(ctx context.Context, key string) (uint64, error) {
	return c.Append(ctx, Batch{Writes: []Write{{Key: key, Delete: true}}})
}

func (c *Client) append(ctx context.Context, request *pb.AppendRequest, id RequestID) (uint64, error) {
	response, err := c.submit(ctx, request, id)
	return response.GetPosition(), err
}

func (c *Client) submit(ctx context.Context, request *pb.AppendRequest, id RequestID) (_ *pb.AppendResponse, err error) {
	deadline := c.deadline()
	if id == (RequestID{}) {
		if id, err = c.requestID(ctx, deadline); err != nil {
			return nil, err
		}
	}
	sent, err := c.startAppend(ctx, request, id, 0, deadline)
	if err != nil {
		return nil, err
	}
	return sent.response(ctx)
}

func (c *Client) startAppend(ctx context.Context, request *pb.AppendRequest, id RequestID, follows routing.CallID, deadline time.Time) (*Sent, error) {
	request.Id = &pb.RequestId{Client: id.Client, Born: id.Born, Sequence: id.Sequence}
	p, err := c.start(ctx, &pb.Call{Request: &pb.Call_Append{Append: request}}, follows, deadline)
	if err != nil {
		return nil, err
	}
	return &Sent{client: c, call: p, id: id}, nil
}

// Sent is an append that is on its way.
type Sent struct {
	client  *Client
	call    *pending
	id      RequestID
	isRetry bool // An earlier call may have written it.
}

// These are recorded under the request's ID. Any other error speaks for one attempt only.
var settled = []error{
	ErrConditionFailed, ErrIDReused, ErrLeaseGone, ErrTableFull, ErrQuotaExceeded, ErrCompacted, ErrFutureRevision,
	ErrKeyAbsent, ErrLeaseExists, ErrTooManyKeys,
}

// Wait returns what [Client.Append] would.
func (s *Sent) Wait(ctx context.Context) (uint64, error) {
	response, err := s.response(ctx)
	return response.GetPosition(), err
}

func (s *Sent) response(ctx context.Context) (*pb.AppendResponse, error) {
	answer, err := s.client.finish(ctx, s.call)
	switch {
	case answer.GetAppend() != nil:
		return answer.GetAppend(), nil
	case err == nil:
		return nil, unknown(s.id, errMismatch())
	case err.Kind == ErrIDTooOld:
		s.client.forgetIdentity()
	// An invalid request was also invalid in any earlier call, so that call wrote nothing either.
	case (s.call.result.InDoubt || s.isRetry && err.Kind != ErrInvalid) && !slices.Contains(settled, err.Kind):
		return nil, unknown(s.id, err)
	}
	return nil, err
}

func unknown(id RequestID, err *Error) *Error {
	return &Error{Kind: ErrOutcomeUnknown, Message: fmt.Sprintf("append %v: %s", id, err.Message), ID: id, cause: err.cause}
}

// OrderedStream sends appends without waiting for each other's answers, and keeps their order through any
// failover. None is written unless the one before it has its outcome; a failed condition counts as one.
// After any other error, start a new stream. It is not safe for concurrent use.
type OrderedStream struct {
	client   *Client
	lastID   drawn
	lastCall *pending
}

// Ordered starts a stream.
func (c *Client) Ordered() *OrderedStream {
	return &OrderedStream{client: c}
}

// Send waits only for room.
func (o *OrderedStream) Send(ctx context.Context, batch Batch) (*Sent, error) {
	if batch.ID != (RequestID{}) {
		return nil, errorf(ErrInvalid, "an ordered stream makes its own request IDs")
	}
	request, err := batch.request()
	if err != nil {
		return nil, err
	}
	deadline := o.client.deadline()
	position, err := o.client.recentPosition(ctx, deadline)
	if err != nil {
		return nil, err
	}
	// Once the last append has its outcome, the next need not name it.
	var last drawn
	var follows routing.CallID
	if o.lastCall != nil && (!o.lastID.mayBeForgotten(position) || !o.lastCall.hasOutcome()) {
		last, follows = o.lastID, o.lastCall.id
	}
	next := last.next(position)
	request.After = next.id.Sequence - 1
	sent, err := o.client.startAppend(ctx, request, next.id, follows, deadline)
	if err == nil {
		o.lastID, o.lastCall = next, sent.call
	}
	return sent, err
}

func (p *pending) hasOutcome() bool {
	select {
	case <-p.done:
		return p.result.Answer.GetAppend() != nil || p.result.Refusal.GetCode() == pb.Error_CONDITION_FAILED
	default:
		return false
	}
}
