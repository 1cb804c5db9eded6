package quorumline

import (
	"context"
	"testing"
)

func TestASignalEndsWithItsOwnContextAndWithNoEarlierOne(t *testing.T) {
	var all signals
	hasEnded := func(s *signal) bool {
		select {
		case <-s.done:
			return true
		default:
			return false
		}
	}
	for earlierWaits := range 4 {
		ctx, cancel := context.WithCancel(context.Background())
		for range earlierWaits {
			all.giveBack(all.borrow(ctx))
		}
		s := all.borrow(ctx)
		if hasEnded(s) {
			t.Error("it has ended before its context")
		}
		if cancel(); !hasEnded(s) {
			t.Error("it has outlasted its context")
		}
		all.giveBack(s)
	}
	if hasEnded(all.borrow(context.Background())) {
		t.Error("it has ended, although its context cannot")
	}
}
