package shortcut

import "time"

// longAgo stands for an event that has not happened.
const longAgo = -1000 * time.Hour

// machine is one end, without I/O.
type machine struct {
	side     byte // flagFromClient, or 0 for the node that tests play.
	token    uint64
	sender   sender
	receiver receiver
	path     path

	unproven     *crossed // What the peer's proof must be of. Nil once it has been.
	proof        proof
	switching    switching
	proposedAt   time.Duration
	hurriedUntil time.Duration

	newestStamp   uint32 // The peer's.
	newestStampAt time.Duration
	ackDue        time.Duration
	unacked       int

	askedAt, answeredUpTo time.Duration // When we last sent a packet that calls for an acknowledgement, and the newest that has had one.
	silentSince           time.Duration // Since when we have waited for one.
	unansweredPings       int
	sentBefore            time.Duration // No echo of a datagram that we have sent seems as late as this.
}

// switching is how far our TCP stream has come in its switch to frames.
type switching int

const (
	plain    switching = iota
	proposed           // It waits at the sender's start, which every datagram has named since proposedAt.
	confirmed
	marked // TCP has been given the marker.
)

func newMachine(side byte, token uint64, written, read crossed) *machine {
	return &machine{
		side: side, token: token, receiver: newReceiver(token, read.count), path: newPath(), unproven: &written, proof: read.proof(),
		sender:        sender{buffer: buffer{start: written.count}, sent: written.count, parityDue: never},
		newestStampAt: longAgo, ackDue: never, askedAt: longAgo, answeredUpTo: longAgo, silentSince: never,
	}
}

func stampOf(t time.Duration) uint32 { return uint32(t.Microseconds()) }

func (m *machine) hurry(now time.Duration) { m.hurriedUntil = now + hurryTime }

func (m *machine) write(data []byte) {
	// The peer opens its end at the first datagram that arrives, and may have read these bytes by then.
	if m.unproven != nil {
		m.unproven.extend(data)
	}
	m.sender.buffer.put(m.sender.buffer.end(), data)
}

func (m *machine) read(now time.Duration, into []byte) int {
	count := copy(into, m.receiver.readable())
	if m.receiver.consume(count) {
		m.ackDue = min(m.ackDue, now+parityDelay)
	}
	return count
}

func (m *machine) handleTCP(now time.Duration, data []byte) error {
	if len(m.receiver.held) > 0 {
		m.ackDue = min(m.ackDue, now+parityDelay)
	}
	return m.receiver.handleTCP(data)
}

// handleDatagram may overwrite the datagram.
func (m *machine) handleDatagram(now time.Duration, datagram []byte) {
	h, s, payload, ok := decode(datagram)
	if !ok || h.token != m.token || h.flags&flagFromClient == m.side {
		return
	}
	if m.unproven != nil && (h.flags&flagHasProof == 0 || !m.unproven.bearsOut(h.proof)) {
		return
	}
	m.unproven = nil
	if int32(h.stamp-m.newestStamp) >= 0 || now > m.newestStampAt+roundTripMax {
		m.newestStamp, m.newestStampAt = h.stamp, now
	}
	if h.flags&flagHasSwitch != 0 {
		m.receiver.handleSwitch(h.switchAt)
	}
	seenUpTo := m.handleEcho(now, &h)
	if m.switching == plain && m.path.isOpen {
		m.switching, m.proposedAt, m.askedAt, m.silentSince = proposed, max(now, m.sentBefore), longAgo, never
	} else if m.isSwitching() && h.flags&flagKnowsSwitch != 0 && seenUpTo >= m.proposedAt {
		// The answer to an earlier packet may speak of an offset that we have given up.
		m.switching = confirmed
	}
	if m.hasSwitched() {
		m.sender.handleAck(now, h.ack, seenUpTo, &m.path)
	}
	if len(payload) > 0 {
		m.receiver.handlePayload(s, payload)
		m.unacked, m.ackDue = m.unacked+1, min(m.ackDue, now+ackDelay)
		if len(m.receiver.held) > 0 {
			m.ackDue = min(m.ackDue, now+lossDelay)
		}
	}
	if h.flags&flagPing != 0 || m.unacked >= ackPackets {
		m.ackDue = now
	}
}

// handleEcho gives the time at which we sent the packet that the header names.
func (m *machine) handleEcho(now time.Duration, h *header) time.Duration {
	age := time.Duration(stampOf(now)-h.echo) * time.Microsecond
	if h.flags&flagHasEcho == 0 || age > now {
		return longAgo
	}
	sentAt := now - age + time.Microsecond // Stamps are rounded down.
	if sentAt > m.answeredUpTo+time.Microsecond {
		m.path.handleRoundTrip(now, sentAt, max(0, age-time.Duration(h.echoDelay)*time.Microsecond))
		m.answeredUpTo, m.unansweredPings, m.silentSince = sentAt, 0, never
		if m.askedAt > sentAt {
			m.silentSince = now
		}
	}
	return sentAt
}

func (m *machine) isSwitching() bool { return m.switching == proposed }

func (m *machine) hasSwitched() bool { return m.switching >= confirmed }

func (m *machine) isOnUDP(now time.Duration) bool {
	return m.path.isOpen && (m.hasSwitched() && now < m.hurriedUntil || m.isSwitching())
}

func (m *machine) tripDue() time.Duration {
	silenceMax := 2*m.path.pingDelay() + lossDelay
	if m.isSwitching() {
		return m.proposedAt + silenceMax
	} else if m.silentSince == never || !m.path.isOpen || m.sender.unacknowledged() == 0 {
		return never
	}
	return m.silentSince + silenceMax
}

func (m *machine) pingDue(now time.Duration) time.Duration {
	backoff := func(first time.Duration) time.Duration { return min(pauseMax, first<<min(m.unansweredPings, 10)) }
	due := max(m.askedAt+backoff(pauseMin), m.path.pausedUntil)
	isNew := m.answeredUpTo == longAgo && m.unansweredPings < firstPings
	switch {
	case m.isSwitching():
		return m.askedAt + max(backoff(m.path.pingDelay()/16), ackDelay)
	case m.isOnUDP(now) && m.sender.unacknowledged() > 0:
		return m.askedAt + m.path.pingDelay()
	case !m.path.isOpen && (isNew || max(due, now) < m.hurriedUntil):
		return due
	}
	return never
}

// pollDatagram appends the next datagram to out, if there is one.
func (m *machine) pollDatagram(now time.Duration, out []byte) ([]byte, bool) {
	if m.tripDue() <= now {
		if m.path.trip(now); m.isSwitching() {
			m.switching = plain
		}
	}
	isWaiting, payload, hasPayload := m.sender.unacknowledged() > 0, span{}, false
	if m.isOnUDP(now) {
		payload, hasPayload = m.sender.pollSpan(now, &m.path)
	}
	isPing := !hasPayload && m.pingDue(now) <= now
	if hasPayload || isPing {
		if m.askedAt = now; !isWaiting || m.silentSince == never {
			m.silentSince = now
		}
	} else if m.ackDue > now {
		return out, false
	}
	m.ackDue, m.unacked, m.sentBefore = never, 0, now+3*time.Microsecond
	h := header{token: m.token, flags: m.side, stamp: stampOf(now), proof: m.proof, switchAt: m.sender.buffer.start, ack: m.receiver.ack()}
	if isPing {
		h.flags, m.unansweredPings = h.flags|flagPing, m.unansweredPings+1
	}
	if now < m.hurriedUntil {
		h.flags |= flagHurried
	}
	if now < m.newestStampAt+roundTripMax {
		h.flags, h.echo, h.echoDelay = h.flags|flagHasEcho, m.newestStamp, stampOf(now-m.newestStampAt)
	}
	if m.answeredUpTo == longAgo {
		h.flags |= flagHasProof
	}
	if m.isSwitching() {
		h.flags |= flagHasSwitch
	}
	if m.receiver.switchAt != nowhere {
		h.flags |= flagKnowsSwitch
	}
	if out = h.appendTo(out); hasPayload {
		out = m.sender.appendPayload(out, payload)
	}
	return out, true
}

func (m *machine) hasTCPOutput(now time.Duration) bool {
	return !m.sender.isEmpty() && !m.isOnUDP(now)
}

func (m *machine) takeTCPOutput() (out []byte) {
	if m.switching == confirmed {
		m.switching, out = marked, markerOf(m.token)
	}
	return m.sender.takeForTCP(m.hasSwitched(), out)
}

func (m *machine) nextTick(now time.Duration) time.Duration {
	next := min(m.ackDue, m.tripDue(), m.pingDue(now))
	if m.isOnUDP(now) && !m.sender.isEmpty() {
		if next = min(next, m.sender.nextSend(&m.path)); !m.isSwitching() {
			next = min(next, m.hurriedUntil)
		}
	}
	return next
}
