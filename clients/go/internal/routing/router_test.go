package routing

import (
	"slices"
	"testing"
	"time"

	"quorumline.example/quorumline/internal/pb"
)

// The weathers and bounds are those of the Rust router's tests. Times are simulated milliseconds, so exact.
const commitMs, neighbourMs, noticeMs = 150, 60, 55

type timed[T any] struct {
	at   int
	item T
}

func popDue[T any](queue *[]timed[T], now int) (due []T) {
	for ; len(*queue) > 0 && (*queue)[0].at <= now; *queue = (*queue)[1:] {
		due = append(due, (*queue)[0].item)
	}
	return due
}

type fakeReplica struct {
	oneWay, commit, room, sentAt  int
	paused, losesCalls, connected bool
	received                      uint64
	inbound                       []timed[*pb.PipelineRequest]
	outbound                      []timed[*pb.PipelineResponse]
	open                          []timed[uint64]
}

// world is a router among make-believe replicas.
type world struct {
	now, attempts, answered int
	replicas                []*fakeReplica
	router                  *Router
	nextTick, patience      time.Duration
	waits                   []int
	failures                []Result
}

func newWorld(roundTrips ...int) *world {
	w := &world{patience: Never}
	w.router = New(len(roundTrips), w)
	for _, roundTrip := range roundTrips {
		w.replicas = append(w.replicas, &fakeReplica{oneWay: roundTrip / 2, commit: commitMs, room: 1 << 30})
	}
	w.run(1_000, 0)
	return w
}

func calm() *world {
	w := newWorld(0, neighbourMs, 120, 200)
	w.run(5_000, 5)
	return w
}

func (w *world) Send(index int, message *pb.PipelineRequest) {
	r := w.replicas[index]
	w.attempts += len(message.Calls)
	r.inbound = append(r.inbound, timed[*pb.PipelineRequest]{w.now + r.oneWay, message})
}

func (w *world) HangUp(index int) {
	r := w.replicas[index]
	r.connected, r.received, r.inbound, r.outbound, r.open = false, 0, nil, nil, nil
}

// run lets time pass, with a call every gap unless that is 0. It returns a function for their worst wait.
func (w *world) run(duration, gap int) func() int {
	first := len(w.waits)
	for elapsed := range duration {
		w.now++
		now, woken := time.Duration(w.now)*time.Millisecond, gap > 0 && elapsed%gap == 0
		if woken {
			call, madeAt := len(w.waits), w.now
			w.waits = append(w.waits, 1<<30)
			finish := func(result Result) {
				if result.Answer == nil {
					w.failures = append(w.failures, result)
				} else {
					w.waits[call], w.answered = w.now-madeAt, w.answered+1
				}
			}
			end := now + w.patience
			w.router.HandleOrder(now, Order{Request: &pb.Call{}, GiveUpAt: end, NeededBy: end, Finish: finish})
		}
		for index, r := range w.replicas {
			if !r.paused && !r.connected {
				w.router.HandleConnected(now, index, time.Duration(2*r.oneWay)*time.Millisecond, r.pulse())
				r.connected, woken = true, true
			} else if !r.paused {
				r.serve(w.now)
			}
			for _, response := range popDue(&r.outbound, w.now) {
				w.router.HandleResponse(now, index, response)
				woken = true
			}
		}
		if woken || w.nextTick <= now {
			w.nextTick = w.router.Tick(now)
		}
	}
	last := len(w.waits)
	return func() int { return slices.Max(w.waits[first:last]) }
}

func (w *world) copies() int { return w.attempts - len(w.waits) }

func (r *fakeReplica) serve(now int) {
	var answers []*pb.Answer
	probed := false
	for _, message := range popDue(&r.inbound, now) {
		r.received++
		probed = probed || len(message.Calls) == 0
		for _, call := range message.Calls {
			if len(r.open) < r.room {
				r.open = append(r.open, timed[uint64]{now, call.Tag})
				continue
			}
			busy := &pb.Error{Code: pb.Error_BUSY, RetryAfterMs: 100}
			answers = append(answers, &pb.Answer{Tag: call.Tag, Response: &pb.Answer_Error{Error: busy}})
		}
	}
	if !r.losesCalls {
		for _, tag := range popDue(&r.open, now-r.commit) {
			answers = append(answers, &pb.Answer{Tag: tag, Response: &pb.Answer_Append{}})
		}
	}
	if probed || len(answers) > 0 || len(r.open) > 0 && now >= r.sentAt+20 {
		r.sentAt = now
		r.outbound = append(r.outbound, timed[*pb.PipelineResponse]{now + r.oneWay, &pb.PipelineResponse{Answers: answers, Pulse: r.pulse()}})
	}
}

func (r *fakeReplica) pulse() *pb.Pulse {
	return &pb.Pulse{Serving: true, ExpectedWaitUs: uint32(r.commit) * 1_000, Received: r.received}
}

func atMost(t *testing.T, what string, got, bound int) {
	t.Helper()
	t.Logf("%s: %d", what, got)
	if got > bound {
		t.Errorf("%s should be at most %d", what, bound)
	}
}

func TestCalmWeatherUsesTheNearestReplicaAndSendsNothingTwice(t *testing.T) {
	w := newWorld(200, 120, 0, 60)
	worst := w.run(10_000, 5)
	w.run(1_000, 0)
	atMost(t, "wait", worst(), commitMs+2)
	atMost(t, "copies", w.copies(), 0)
}

func TestAPauseIsNoticedLongBeforeAnAnswerIsLateAndHomeIsUsedAgainAfter(t *testing.T) {
	w := calm()
	before := w.run(200, 5)
	w.replicas[0].paused = true
	first, during := w.run(100, 5), w.run(30_000, 5)
	w.replicas[0].paused = false
	w.run(200, 5)
	after := w.run(1_000, 5)
	w.run(1_000, 0)
	atMost(t, "wait before", before(), commitMs+noticeMs+neighbourMs+commitMs)
	atMost(t, "wait at first", first(), noticeMs+neighbourMs+commitMs)
	atMost(t, "wait during", during(), neighbourMs+commitMs+2)
	atMost(t, "wait after", after(), commitMs+2)
	atMost(t, "copies", w.copies(), 50)
}

func TestAStallOfTheWholeClusterAddsNoLoad(t *testing.T) {
	w := calm()
	for _, r := range w.replicas {
		r.commit = 900
	}
	w.run(5_000, 5)
	atMost(t, "copies", w.copies(), 0)
}

func TestHedgesStayWithinTheirBudgetWhenNothingIsAnswered(t *testing.T) {
	w := calm()
	for _, r := range w.replicas {
		r.losesCalls = true
	}
	w.run(30_000, 5)
	atMost(t, "copies", w.copies(), 6_000/4)
	if w.copies() == 0 {
		t.Error("nothing was hedged")
	}
}

func TestRetriesDoNotMultiplyAnOverloadAndItsBacklogDrainsAfterwards(t *testing.T) {
	w := newWorld(10)
	w.replicas[0].room = 50
	worst := w.run(10_000, 1)
	atMost(t, "unanswered", len(w.waits)-w.answered, 7_000)
	atMost(t, "copies", w.copies(), w.answered*2/5)
	w.run(60_000, 0)
	atMost(t, "wait", worst(), 60_000)
}

func TestCallsThatAnOverloadShedsAreNeverLeftInDoubt(t *testing.T) {
	w := newWorld(10)
	w.patience, w.replicas[0].room, w.replicas[0].commit = 4*time.Second, 50, 500
	w.run(10_000, 2)
	w.run(5_000, 0)
	if len(w.failures) == 0 || slices.ContainsFunc(w.failures, func(r Result) bool { return r.InDoubt }) {
		t.Errorf("%d calls failed: some should, and none in doubt", len(w.failures))
	}
}

func TestACallRefusedAsAnOutageEndsDoesNotWaitBehindItsBacklog(t *testing.T) {
	w := newWorld(10)
	w.replicas[0].room = 0
	w.run(5_000, 2)
	last := w.run(20, 2)
	w.replicas[0].room = 20
	w.run(2_000, 0)
	atMost(t, "wait", last(), 2_000)
}

func TestCallsInDoubtAreSettledThoughTheOverloadLasts(t *testing.T) {
	w := newWorld(0, neighbourMs)
	w.replicas[0].paused, w.replicas[1].room = true, 0
	doubted := w.run(10, 2)
	w.run(6_000, 2)
	w.replicas[1].room = 20
	w.run(3_000, 20)
	atMost(t, "wait", doubted(), 9_000)
}

func TestAWholeBacklogAsksABusyReplicaNoMoreOftenThanOneCallMay(t *testing.T) {
	w := newWorld(0)
	w.replicas[0].room = 0
	w.run(5_000, 2)
	atMost(t, "copies", w.copies(), 5_000/100)
}
