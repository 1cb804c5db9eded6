package routing

import (
	"time"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// A standing is better the higher it is.
type standing int

const (
	disconnected standing = iota
	silent
	stranded // It answers, but says that it cannot commit.
	serving
)

// A message that no pulse has counted yet. With no calls it is a probe.
type unconfirmed struct {
	sentAt       time.Duration
	calls, bytes int
}

// health is what one pipeline tells about its replica. The replica owes us a pulse soon after each message,
// and steadily while it holds a call, so a pause, a crash and a spiking link all show as a pulse that is late.
type health struct {
	standing     standing
	roundTrip    time.Duration // Unsmoothed: a spike must count at once, and so must its end.
	distance     time.Duration // The least round trip ever measured.
	expectedWait time.Duration // 0 if it has no idea yet.
	heardAt      time.Duration
	busyUntil    time.Duration
	isOverloaded bool
	slack        time.Duration
	unconfirmed  []unconfirmed
	confirmed    uint64
	callsHeld    int
	probing      bool
}

func connected(now, roundTrip time.Duration) health {
	return health{standing: stranded, roundTrip: roundTrip, distance: roundTrip, heardAt: now, slack: limits.SlackMin}
}

func (h *health) handleSent(now time.Duration, calls, bytes int) {
	h.probing = h.probing || calls == 0
	h.unconfirmed = append(h.unconfirmed, unconfirmed{now, calls, bytes})
}

func (h *health) handlePulse(now time.Duration, pulse *pb.Pulse, answers int) {
	h.adaptSlack(now)
	h.isOverloaded = pulse.GetOverloaded()
	for ; h.confirmed < pulse.GetReceived() && len(h.unconfirmed) > 0; h.confirmed++ {
		message := h.unconfirmed[0]
		h.unconfirmed = h.unconfirmed[1:]
		h.callsHeld += message.calls
		took := now - message.sentAt
		if message.calls == 0 {
			h.probing, h.roundTrip = false, took
		} else {
			// The pulse may have waited for its turn, so this only brackets the round trip.
			h.roundTrip = min(max(h.roundTrip, took-limits.PulseInterval-h.slack), took)
		}
	}
	h.distance = min(h.distance, h.roundTrip)
	h.callsHeld -= answers
	h.heardAt = now
	h.expectedWait = time.Duration(pulse.GetExpectedWaitUs()) * time.Microsecond
	h.standing = stranded
	if pulse.GetServing() {
		h.standing = serving
	}
}

// A pulse that is only a little late was jitter, which we allow for from now on.
func (h *health) adaptSlack(now time.Duration) {
	if late := now - h.pulseDue(); late <= 0 {
		h.slack -= (h.slack - limits.SlackMin) * min(now-h.heardAt, limits.SlackMemory) / limits.SlackMemory
	} else if late < limits.SlackMax {
		h.slack = min(h.slack+min(late, h.slack), limits.SlackMax)
	}
}

// pulseDue is when the replica counts as silent unless we hear from it: Never if it owes us nothing.
func (h *health) pulseDue() time.Duration {
	earliest := Never
	if len(h.unconfirmed) > 0 {
		message := h.unconfirmed[0]
		transfer := time.Duration(message.bytes) * time.Second / limits.ThinLinkBytesPerSecond
		earliest = message.sentAt + h.roundTrip + transfer
	}
	if h.callsHeld > 0 {
		earliest = min(earliest, h.heardAt)
	}
	if h.isOverloaded {
		earliest = min(earliest, Never-limits.SlackOverloaded) + limits.SlackOverloaded
	}
	return min(earliest+limits.PulseInterval+h.slack+h.roundTrip/8, Never)
}

// hangUpDue is when to replace a silent connection, which TCP could keep dead long after an outage.
func (h *health) hangUpDue() time.Duration {
	return h.pulseDue() + max(limits.ConnectionPatience, h.roundTrip*8)
}

// One probe at a time is enough: it is answered the moment that the replica is back.
func (h *health) mayProbe() bool {
	return h.standing != disconnected && !h.probing
}
