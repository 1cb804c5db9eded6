package routing

import (
	"time"

	"quorumline.example/quorumline/internal/limits"
)

// fragmentPatience is how long to wait for the next fragment of a large message. A transfer that has been slow gets
// longer, since a thin link is also slow to make up for a lost packet.
func fragmentPatience(roundTrip, lasted time.Duration) time.Duration {
	return limits.SlackMax + roundTrip + min(limits.FragmentGraceMax, 2*lasted)
}

// Transit is the response that is arriving on a subscription's stream.
type Transit struct {
	freeUntil         time.Duration // A while after the one before it became whole.
	isMidway          bool
	firstAt, latestAt time.Duration // When its first fragment came, and its latest.
}

func (t *Transit) HandleFragment(now time.Duration) {
	if t.latestAt = now; !t.isMidway {
		t.isMidway, t.firstAt = true, now
	}
}

func (t *Transit) HandleWhole(now time.Duration) {
	*t = Transit{freeUntil: now + limits.ProbeEager}
}

// IsAwaited says whether to stay for it. Just after a whole response that is never so, or a steady flow of large ones
// would hold a subscription for ever.
func (t *Transit) IsAwaited(now, roundTrip time.Duration) bool {
	return t.isMidway && now >= t.freeUntil && now < t.latestAt+fragmentPatience(roundTrip, t.latestAt-t.firstAt)
}
