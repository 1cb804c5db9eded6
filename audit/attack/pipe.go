package main

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quorumline/audit/pb"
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
	for {
		var response pb.PipelineResponse
		if stream.RecvMsg(&response) != nil {
			return
		}
		for _, answer := range response.Answers {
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
