package quorumline

import (
	"sync"
	"time"
)

// Anything less may be the clocks' rounding.
const stepMin = time.Millisecond

// steps counts how far the wall clock has been set forward against the boot clock. Some hypervisors stop the guest's boot
// clock during a pause, and its wall clock is then set forward. A step for another reason only overstates an age, which is safe.
type steps struct {
	mu       sync.Mutex
	hasRead  bool
	bootedAt time.Duration // The latest that the machine can have booted, by the wall clock as it last stood.
	total    time.Duration
}

var wallSteps steps

// Tests replace it.
var wallClock = func() time.Duration { return time.Duration(time.Now().UnixNano()) }

// clockWithPauses is the machine's uptime, plus the wall clock's steps forward since the first call.
func clockWithPauses() time.Duration {
	return wallSteps.read(bootClock, wallClock)
}

func (s *steps) read(boot, wall func() time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Reading two clocks takes time, so it gives only bounds for when the machine booted.
	before, now, after := boot(), wall(), boot()
	earliest, latest := now-after, now-before
	if s.hasRead && earliest > s.bootedAt+stepMin {
		s.total += latest - s.bootedAt
		s.bootedAt = latest
	} else if !s.hasRead || latest < s.bootedAt {
		s.bootedAt, s.hasRead = latest, true
	}
	return after + s.total
}

func (s *steps) counted() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.total
}
