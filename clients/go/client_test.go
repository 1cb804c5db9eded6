package quorumline

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"quorumline.example/quorumline/internal/pb"
)

// What only Go has, contexts and Close, against a replica that takes calls and never answers.
func TestAnAppendEndedByItsContextOrByCloseHasAnUnknownOutcome(t *testing.T) {
	taken := make(chan *pb.Call, 100)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, pipeline grpc.ServerStream) error {
		for received := uint64(0); ; received++ {
			message := &pb.PipelineRequest{}
			pulse := &pb.PipelineResponse{Pulse: &pb.Pulse{Cluster: 1, Serving: true, Received: received}}
			if err := errors.Join(pipeline.SendMsg(pulse), pipeline.RecvMsg(message)); err != nil {
				return err
			}
			for _, call := range message.Calls {
				taken <- call
			}
		}
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(listener)
	defer server.Stop()

	client, _ := New(Config{Addresses: []string{listener.Addr().String()}, Patience: -1})
	if _, err := client.Put(t.Context(), "\xff", nil); !errors.Is(err, ErrInvalid) {
		t.Errorf("a key that is not UTF-8: %v", err)
	}
	interrupt := func(ctx context.Context, key string, end func(), cause error) {
		go func() {
			for writes := []*pb.Write(nil); len(writes) == 0 || writes[0].Key != key; {
				writes = (<-taken).GetAppend().Writes
			}
			end()
		}()
		_, err := client.Put(ctx, key, nil)
		if details, _ := errors.AsType[*Error](err); !errors.Is(err, ErrOutcomeUnknown) || !errors.Is(err, cause) || details.ID.Sequence == 0 {
			t.Errorf("%s: %v", key, err)
		}
	}
	waiting, giveUp := context.WithCancel(t.Context())
	go func() {
		<-taken
		giveUp()
	}()
	if _, err := client.Lock(waiting, "job", nil, time.Hour); !errors.Is(err, ErrOutcomeUnknown) || !errors.Is(err, context.Canceled) {
		t.Errorf("a lock that may have been taken: %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	interrupt(ctx, "cancelled", cancel, context.Canceled)
	interrupt(t.Context(), "closed", func() { client.Close() }, ErrClosed)
	if _, err := client.Put(t.Context(), "late", nil); !errors.Is(err, ErrUnavailable) || !errors.Is(err, ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}

// The first attempt of a rollback may be written, and its history gone by the second.
func TestTrimmedHistoryDoesNotSpeakForAnAttemptThatIsInDoubt(t *testing.T) {
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, pipeline grpc.ServerStream) error {
		code, answers := pb.Error_OUTCOME_UNKNOWN, []*pb.Answer(nil)
		for received := uint64(0); ; received++ {
			message := &pb.PipelineRequest{}
			pulse := &pb.PipelineResponse{Pulse: &pb.Pulse{Cluster: 1, Serving: true, Received: received}, Answers: answers}
			if err := errors.Join(pipeline.SendMsg(pulse), pipeline.RecvMsg(message)); err != nil {
				return err
			}
			answers = nil
			for _, call := range message.Calls {
				answers = append(answers, &pb.Answer{Tag: call.Tag, Response: &pb.Answer_Error{Error: &pb.Error{Code: code}}})
				code = pb.Error_TRIMMED
			}
		}
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(listener)
	defer server.Stop()

	client, _ := New(Config{Addresses: []string{listener.Addr().String()}})
	defer client.Close()
	for _, expected := range []error{ErrOutcomeUnknown, ErrTrimmed} {
		if _, err := client.Put(t.Context(), "key", nil); !errors.Is(err, expected) {
			t.Errorf("got %v, not %v", err, expected)
		}
	}
}

// For how long the machine is taken to have been suspended.
var suspended atomic.Int64

func init() {
	clockWithSuspensions = func() time.Duration { return clockWithPauses() + time.Duration(suspended.Load()) }
}

func TestAHolderCountsTheTimeForWhichItsMachineWasSuspended(t *testing.T) {
	client, _ := New(Config{Addresses: []string{"127.0.0.1:1"}, Patience: -1})
	defer client.Close()
	hold := func() *Lock {
		l, sentAt := &Lock{client: client, lease: 1, ttl: time.Hour}, thisMoment()
		l.validUntil = l.trustedUntil(sentAt)
		l.ctx, l.end = context.WithCancelCause(t.Context())
		go l.keep(sentAt)
		return l
	}
	checked, working := hold(), hold()
	suspended.Add(int64(time.Hour))
	if _, err := checked.ValidUntil(); !errors.Is(err, ErrLeaseInDoubt) {
		t.Errorf("the lock is still valid: %v", err)
	}
	select {
	case <-working.Context().Done():
	case <-time.After(time.Minute):
		t.Error("the work goes on")
	}
}

func TestASubscriptionsStalenessCountsASuspension(t *testing.T) {
	subscription, reported := (&Client{}).Subscribe(FromNow(), ""), uint64(5)
	for range 2 {
		subscription.handleResponse(&pb.SubscribeResponse{StalenessMs: &reported}, thisMoment())
		before, _ := subscription.Staleness()
		suspended.Add(int64(time.Hour))
		if after, _ := subscription.Staleness(); before >= time.Hour || after <= time.Hour {
			t.Errorf("%v before, and %v after", before, after)
		}
	}
}

// An unset shell variable must not send a service to the development cluster.
func TestEmptyEndpointsInTheEnvironmentAreAnError(t *testing.T) {
	t.Setenv("QUORUMLINE_ENDPOINTS", "")
	if config, err := ConfigFromEnv(); !errors.Is(err, ErrInvalid) {
		t.Errorf("%v, %v", config.Addresses, err)
	}
}

// The outage ends once a second pipeline is opened beside one that waits.
func TestAHandshakeThatGetsNoAnswerDoesNotKeepTheClientAway(t *testing.T) {
	var waiting atomic.Int32
	var hasOutageEnded atomic.Bool
	used := make(chan struct{}, 1)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, pipeline grpc.ServerStream) error {
		time.Sleep(500 * time.Millisecond) // By then we have seen the end of one that the client gave up first.
		defer waiting.Add(-1)
		if waiting.Add(1) > 1 || hasOutageEnded.Load() {
			hasOutageEnded.Store(true)
			_ = pipeline.SendMsg(&pb.PipelineResponse{Pulse: &pb.Pulse{Cluster: 1, Serving: true}})
		}
		for pipeline.RecvMsg(&pb.PipelineRequest{}) == nil {
			wake(used)
		}
		return nil
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(listener)
	defer server.Stop()

	client, _ := New(Config{Addresses: []string{listener.Addr().String()}, Patience: -1})
	defer client.Close()
	go client.Put(t.Context(), "key", nil)
	select {
	case <-used:
	case <-time.After(time.Minute):
		t.Error("it only ever waits for one handshake")
	}
}

func TestAMalformedAddressIsRefused(t *testing.T) {
	for _, address := range []string{"", "a", "a:", ":1", "a:0", "a:65536", "a:x", "a b:1", "a,b:1", "u@a:1", "http://a:1"} {
		if _, err := New(Config{Addresses: []string{"127.0.0.1:1", address}}); !errors.Is(err, ErrInvalid) {
			t.Errorf("%q: %v", address, err)
		}
	}
	if !isHostAndPort("[::1]:7400") || !isHostAndPort("log_1.example.:7400") {
		t.Error("a good address is refused")
	}
}
