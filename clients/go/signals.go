package quorumline

import (
	"context"
	"runtime"
	"sync"
)

// A signal tells one waiting goroutine that its context has ended.
//
// A select locks each of its channels, so a thousand callers that share a context would spend most of their time on the lock of its
// Done channel. A signal that meets one context twice in a row derives a child of it, whose channel nobody else uses.
type signal struct {
	done   <-chan struct{}
	parent <-chan struct{}
	cancel context.CancelFunc // Of the child, if there is one.
}

// signals keeps the signals that nobody is waiting on.
type signals struct{ idle sync.Pool }

// borrow returns a signal for ctx. Give it back after the wait.
func (all *signals) borrow(ctx context.Context) *signal {
	s, found := all.idle.Get().(*signal)
	if !found {
		s = &signal{}
		// The pool drops what is idle, and a context that never ends would keep those children for good.
		runtime.SetFinalizer(s, (*signal).detach)
	}
	if parent := ctx.Done(); parent != s.parent {
		s.detach()
		s.parent, s.done = parent, parent
	} else if parent != nil && s.cancel == nil {
		child, cancel := context.WithCancel(ctx)
		s.done, s.cancel = child.Done(), cancel
	}
	return s
}

func (all *signals) giveBack(s *signal) { all.idle.Put(s) }

func (s *signal) detach() {
	if s.cancel != nil {
		s.cancel()
		s.cancel = nil
	}
}
