package torn

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quorumline/audit/pb"
	"quorumline/audit/torn/check"
)

// A pipe is one Pipeline stream, which is how the client libraries talk.
type pipe struct {
	calls   chan *pb.Call
	broken  <-chan struct{}
	tags    atomic.Uint64
	waiting sync.Map
}

func (l *line) pipeline() *pipe {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pipe == nil {
		ctx, cancel := context.WithCancel(context.Background())
		p := &pipe{calls: make(chan *pb.Call), broken: ctx.Done()}
		l.pipe = p
		go func() {
			p.run(ctx, l)
			l.mu.Lock()
			defer l.mu.Unlock()
			l.pipe = nil
			cancel()
		}()
	}
	return l.pipe
}

func (p *pipe) run(ctx context.Context, l *line) {
	stream, err := l.open(ctx, "Log/Pipeline", &pb.PipelineRequest{})
	if err != nil {
		return
	}
	go func() {
		for {
			select {
			case call := <-p.calls:
				stream.SendMsg(&pb.PipelineRequest{Calls: []*pb.Call{call}})
			case <-p.broken:
				return
			}
		}
	}()
	answered := map[uint64]bool{}
	for opening := true; ; opening = false {
		var response pb.PipelineResponse
		if stream.RecvMsg(&response) != nil {
			return
		}
		// Only the opening pulse and breaches are recorded: there are millions of the rest.
		if pulsed := response.Pulse != nil; opening || !pulsed {
			probe(check.Pipelines, "a response has a pulse", true, pulsed)
		}
		for _, answer := range response.Answers {
			if answered[answer.Tag] || answer.Tag > p.tags.Load() {
				probe(check.Pipelines, "an answer's tag", "open", "answered before, or never sent")
			}
			answered[answer.Tag] = true
			if waiter, found := p.waiting.LoadAndDelete(answer.Tag); found {
				waiter.(chan *pb.Answer) <- answer
			}
		}
	}
}

func (p *pipe) ask(call *pb.Call, within time.Duration) *pb.Answer {
	tagged, answer := &pb.Call{Tag: p.tags.Add(1), Request: call.Request, Backlog: call.Backlog}, make(chan *pb.Answer, 1)
	p.waiting.Store(tagged.Tag, answer)
	defer p.waiting.Delete(tagged.Tag)
	for calls, late := p.calls, time.After(within); ; calls = nil {
		select {
		case calls <- tagged:
		case a := <-answer:
			return a
		case <-p.broken:
			return nil
		case <-late:
			return nil
		}
	}
}
