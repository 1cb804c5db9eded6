package routing

import (
	"math/bits"
	"slices"
	"time"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// A standing is better the higher it is.
type standing int

const (
	disconnected standing = iota
	silent
	stranded   // It answers, but says that it cannot commit.
	distrusted // It says that it can commit, but has let an append become overdue.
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
	position     uint64  // From its latest pulse.
	behindAt     *uint64 // The same.
	slack        time.Duration
	unconfirmed  []unconfirmed
	confirmed    uint64
	callsHeld    int
	probing      bool
	saysServing  bool

	readOnlyUntil    time.Duration // It is a follower that would not forward an append, so appends go elsewhere if they can.
	allowedRoundTrip time.Duration // The round trip that the timers allow for.
	grownAt          time.Duration // When that last grew.
	owed             uint64        // It is distrusted until it has answered the attempt with this tag, and for Overdue after that.
	distrustedUntil  time.Duration
	answeredUpTo     time.Duration // The newest call that it has answered was sent at this time.
	nextTrial        time.Duration // When it may next be sent an overdue call on credit.
	calmSince        time.Duration // When it connected, or last ended a silence of ConnectionPatience.
	// No pulse passes a large answer on a thin link. So each hang-up doubles the wait for the next, until a connection stays calm.
	hangUps int

	fragmentAt, feedFragmentAt time.Duration // When the pipeline's latest fragment came, and a subscription's.
	fragmentDue                time.Duration // When the next fragment is due. It is 0 once a whole response has followed.
	// The same, as of the last fragment that came while a pulse was late. It bridges the gap to the next large message.
	slowUntil time.Duration

	isClear            bool          // The latest message met no queue.
	clearFrom, clearTo time.Duration // When the first and the last were sent of such messages in a row.
}

func (h *health) connected(now, roundTrip time.Duration) health {
	return health{
		standing: stranded, roundTrip: roundTrip, distance: roundTrip, allowedRoundTrip: roundTrip,
		heardAt: now, calmSince: now, slack: limits.SlackMin, hangUps: h.hangUps,
	}
}

func (h *health) countHangUp() {
	h.hangUps = min(h.hangUps+1, limits.HangUpDoublingsMax)
}

func (h *health) handleSent(now time.Duration, calls, bytes int) {
	h.probing = h.probing || calls == 0
	h.unconfirmed = append(h.unconfirmed, unconfirmed{now, calls, bytes})
}

func (h *health) handlePulse(now time.Duration, pulse *pb.Pulse, answers []*pb.Answer) {
	if now-limits.ConnectionPatience >= h.pulseDue() {
		h.calmSince = now
	} else if now >= h.calmSince+limits.ConnectionPatience {
		h.hangUps = 0
	}
	h.adaptSlack(now)
	h.isOverloaded, h.position, h.behindAt = pulse.GetOverloaded(), pulse.GetPosition(), nil
	if pulse != nil {
		h.behindAt = pulse.BehindAt
	}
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
		h.adaptAllowedRoundTrip(now, message.sentAt)
		if !h.isClear {
			h.clearFrom = message.sentAt
		}
		h.isClear, h.clearTo = h.roundTrip <= h.distance+h.distance/8+limits.ClearJitter, message.sentAt
	}
	if h.owed != 0 {
		h.distrustedUntil = now + limits.Overdue
		if slices.ContainsFunc(answers, func(answer *pb.Answer) bool { return answer.Tag == h.owed }) {
			h.owed = 0
		}
	}
	h.distance = min(h.distance, h.roundTrip)
	h.callsHeld -= len(answers)
	h.heardAt, h.fragmentDue = now, 0
	h.expectedWait = time.Duration(pulse.GetExpectedWaitUs()) * time.Microsecond
	switch h.saysServing = pulse.GetServing(); {
	case !h.saysServing:
		h.standing = stranded
	case now < h.distrustedUntil:
		h.standing = distrusted
	default:
		h.standing = serving
	}
}

// uploadSentAt is when the oldest large message that is not confirmed was sent, or Never.
func (h *health) uploadSentAt() time.Duration {
	for _, message := range h.unconfirmed {
		if message.bytes > limits.UnfragmentedBytesMax {
			return message.sentAt
		}
	}
	return Never
}

func (h *health) handleFragment(now time.Duration) {
	since := now
	if len(h.unconfirmed) > 0 {
		since = h.unconfirmed[0].sentAt
	}
	if h.callsHeld > 0 {
		since = min(since, h.heardAt)
	}
	h.fragmentAt, h.fragmentDue = now, now+fragmentPatience(h.allowedRoundTrip, now-since)
	if h.pulseDue() <= now {
		h.slowUntil = h.fragmentDue
	}
}

func (h *health) handleFeedFragment(now time.Duration) {
	bytes := 0
	for _, message := range h.unconfirmed {
		bytes += message.bytes
	}
	// Only hanging up bounds what waits to be sent.
	if bytes <= limits.OpenBytesMax {
		h.feedFragmentAt = now
	}
}

// inTransitUntil is until when an attempt that was sent at this time, or its answer, counts as being on its way.
func (h *health) inTransitUntil(sentAt time.Duration) time.Duration {
	if sentAt >= h.fragmentAt {
		return 0
	} else if h.standing == silent {
		return max(h.slowUntil, h.fragmentDue)
	}
	return h.slowUntil
}

// isClearOf says that the path to this replica has shown no queue beside the transfer of what was sent to holder at this time.
func (h *health) isClearOf(holder *health, sentAt time.Duration) bool {
	return (h.calmSince <= sentAt || h.distance <= holder.distance+limits.HiddenQueueMax) &&
		h.isClear && h.clearTo >= max(h.clearFrom, sentAt)+limits.ClearTime
}

// A message that sat out a cut took seconds, and says nothing about the next one. So, as with Karn's rule for TCP,
// a long round trip only doubles the allowance, and only a message sent after that can double it again.
func (h *health) adaptAllowedRoundTrip(now, sentAt time.Duration) {
	if h.roundTrip <= h.allowedRoundTrip {
		h.allowedRoundTrip = h.roundTrip
	} else if sentAt >= h.grownAt {
		h.allowedRoundTrip, h.grownAt = min(h.roundTrip, h.allowedRoundTrip*2+limits.SlackMin), now
	}
}

// distrust is for a replica that has let an append become overdue, by holding the attempt with this tag or, for 0,
// by refusing it as busy.
func (h *health) distrust(now time.Duration, held uint64) {
	if h.standing == serving {
		h.standing, h.owed, h.distrustedUntil = distrusted, held, now+limits.Overdue
	}
}

func (h *health) forgive() {
	h.owed, h.distrustedUntil = 0, 0
	if h.standing == distrusted {
		h.standing = serving
	}
}

// takesOverdueCall says whether it gets an overdue call on credit. It does if it has answered a
// later call, which shows that it does better. Otherwise it gets one in each Overdue, to find that out.
func (h *health) takesOverdueCall(now, madeAt time.Duration) bool {
	return h.answeredUpTo > madeAt || now >= h.nextTrial
}

// isSound says that by its own word it can commit and has room, and that it is not gone.
func (h *health) isSound(now time.Duration) bool {
	return h.saysServing && !h.isFull(now) && !h.isGone(now)
}

func (h *health) isFull(now time.Duration) bool {
	return h.isOverloaded || now < h.busyUntil
}

func (h *health) isGone(now time.Duration) bool {
	return h.standing == silent && now-limits.SlackMax >= h.pulseDue()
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
		roundTrips := time.Duration(bits.Len(uint(1 + message.bytes/limits.TCPFirstWindowBytes)))
		earliest = message.sentAt + h.allowedRoundTrip*roundTrips + transfer
	}
	if h.callsHeld > 0 {
		earliest = min(earliest, h.heardAt)
	}
	slack := h.slack
	if h.isOverloaded {
		slack = limits.SlackMax
	}
	return min(earliest+limits.PulseInterval+slack+h.allowedRoundTrip/8, Never)
}

// hangUpDue is when to replace a silent connection, which TCP could keep dead long after an outage.
func (h *health) hangUpDue() time.Duration {
	return max(h.pulseDue(), h.fragmentAt, h.feedFragmentAt) + max(limits.ConnectionPatience<<h.hangUps, h.allowedRoundTrip*8)
}

// One probe at a time is enough: it is answered the moment that the replica is back.
func (h *health) mayProbe() bool {
	return h.standing != disconnected && !h.probing
}
