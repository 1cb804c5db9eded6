package quorumline

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
	"quorumline.example/quorumline/internal/routing"
)

// stream is one SubscribePaced call on one connection. It ends with a refusal. Over QUIC it is a plain Subscribe,
// because QUIC's own window does the pacing there.
//
// The replica takes a late acknowledgement for a queue in the network, and slows down. So the stream reads ahead
// while its user is busy, and merges what arrives meanwhile into one response. It also puts together a request that
// comes in pieces, so that no event has part of one.
type stream struct {
	driver     *driver
	replica    int
	connection *connection
	isQUIC     bool
	responses  chan received
	cancel     context.CancelFunc
	pieceAt    atomic.Pointer[time.Time] // When the latest piece of an unfinished request came.

	mu      sync.Mutex
	transit routing.Transit
}

type received struct {
	response *pb.SubscribeResponse
	refusal  *pb.Error
	madeAt   moment
}

func (s *stream) run(ctx context.Context, request *pb.SubscribeRequest, failures int) {
	if failures > 0 {
		time.Sleep(limits.Backoff(failures))
	}
	arrivals := make(chan received)
	go s.receive(ctx, request, arrivals)
	var held received
	var heldBytes int
	var user chan<- received // Nil while nothing is held.
	for {
		select {
		case user <- held:
			held, heldBytes, user = received{}, 0, nil
		case next := <-arrivals:
			if user != nil && heldBytes < limits.ReadAheadBytes && next.refusal == nil && next.response.Part == held.response.Part {
				heldBytes += bytesOf(next.response.Entries)
				next.response.Entries = append(held.response.Entries, next.response.Entries...)
			} else if user != nil && !send(ctx, user, held) {
				return
			} else {
				heldBytes = bytesOf(next.response.Entries)
			}
			held, user = next, s.responses
		case <-ctx.Done():
			return
		}
	}
}

func (s *stream) open(ctx context.Context, request *pb.SubscribeRequest) (grpc.ClientStream, error) {
	method, first := "/quorumline.v1.Log/SubscribePaced", any(&pb.SubscribePacedRequest{Subscribe: request})
	if s.isQUIC {
		method, first = "/quorumline.v1.Log/Subscribe", request
	}
	call, err := openFragmented(ctx, s.connection.channel, method, !s.isQUIC)
	if err == nil {
		_ = call.SendMsg(first) // Receiving tells why, if sending fails.
	}
	return call, err
}

// receive reads the call, and acknowledges each response that asks for it once it has been taken.
func (s *stream) receive(ctx context.Context, request *pb.SubscribeRequest, arrivals chan<- received) {
	askedAt, stepsBefore := thisMoment(), wallSteps.counted()
	call, err := s.open(ctx, request)
	var pieces []*pb.Entry
	var piecesBytes int
	var hasBegun, beganLate bool
	for {
		r := received{response: &pb.SubscribeResponse{}}
		if err == nil {
			err = receiveWhole(call, r.response, s.handleFragment)
			s.note((*routing.Transit).HandleWhole)
		}
		if piecesBytes += bytesOf(r.response.Entries); err == nil && piecesBytes > limits.RequestBytesMax {
			err = status.Error(codes.Unavailable, "the replica sent a request that does not end")
			// Only previous values make a request this large, and they do so at every node.
			if entries := r.response.Entries; request.WithPrevious {
				r.refusal = &pb.Error{
					Code: pb.Error_TRIMMED, FirstPosition: entries[len(entries)-1].Position + 1,
					Message: "the previous values of one request are too large for an event",
				}
			}
		}
		if err != nil && r.refusal == nil {
			r.refusal = refusalIn(status.Convert(err))
		}
		wantsAck := r.response.WantsAck
		if pieces = append(pieces, r.response.Entries...); err == nil && len(pieces) > 0 && pieces[len(pieces)-1].Continued {
			now := time.Now()
			s.pieceAt.Store(&now)
		} else {
			s.pieceAt.Store(nil)
			if r.madeAt = date(r.response, askedAt); !hasBegun {
				hasBegun, beganLate = true, r.madeAt.age() > limits.HeartbeatInterval
			}
			// If the request was held up, or our wall clock was merely set forward, every response would look that much too old.
			hasStepped := wallSteps.counted() > stepsBefore+limits.HeartbeatInterval
			age := durationOf(r.response.ClockMs)
			mustReopen := (age > limits.DatingSpan || (beganLate || hasStepped) && age > limits.RedatingDelay) &&
				r.response.Part == pb.SubscribeResponse_TAIL && r.response.Position >= r.response.Head
			r.response.Entries, pieces, piecesBytes = pieces, nil, 0
			if !send(ctx, arrivals, r) || err != nil {
				return
			}
			if mustReopen {
				err = status.Error(codes.Unavailable, "the stream's age is in doubt")
			}
		}
		if wantsAck {
			_ = call.SendMsg(&pb.SubscribePacedRequest{})
		}
	}
}

func (s *stream) handleFragment() {
	if s.note((*routing.Transit).HandleFragment); !s.isQUIC {
		s.driver.mu.Lock()
		defer s.driver.mu.Unlock()
		s.driver.router.HandleFeedFragment(time.Since(s.driver.began), s.replica)
	}
}

func (s *stream) note(handle func(*routing.Transit, time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	handle(&s.transit, time.Since(s.driver.began))
}

// date is the earliest that a response can have been made. Its arrival does not tell, since it may have waited in buffers.
// The node's clock may be a thousandth faster than ours.
func date(response *pb.SubscribeResponse, askedAt moment) moment {
	now := thisMoment()
	return now.add(min(durationOf(response.ClockMs)/1000*999-askedAt.age(), 0))
}

// isInTransit says whether to stay for a large response that is arriving.
func (s *stream) isInTransit(view view) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	isOpen := s.connection == view.connections[s.replica] || s.connection == view.quics[s.replica]
	return isOpen && s.transit.IsAwaited(time.Since(s.driver.began), view.prospects[s.replica].Distance)
}

// isGettingPieces says whether a request is still arriving. On another stream it would start over.
func (s *stream) isGettingPieces() bool {
	at := s.pieceAt.Load()
	return at != nil && time.Since(*at) < limits.HeartbeatInterval
}

// send returns false if the context ends first.
func send(ctx context.Context, to chan<- received, r received) bool {
	select {
	case to <- r:
		return true
	case <-ctx.Done():
		return false
	}
}

func bytesOf(entries []*pb.Entry) (bytes int) {
	for _, entry := range entries {
		bytes += len(entry.Key) + len(entry.BinaryKey) + len(entry.Value) + len(entry.Previous.GetValue()) + limits.EntryOverheadBytes
	}
	return bytes
}

// A status without details comes from gRPC itself, and is worth another try.
func refusalIn(s *status.Status) *pb.Error {
	for _, detail := range s.Details() {
		if refusal, ok := detail.(*pb.Error); ok {
			return refusal
		}
	}
	if s.Code() == codes.Unauthenticated || s.Code() == codes.PermissionDenied {
		return &pb.Error{Code: pb.Error_DENIED, Message: s.Message()}
	}
	return &pb.Error{Code: pb.Error_OUTCOME_UNKNOWN, Message: s.Message()}
}
