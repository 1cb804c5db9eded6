package shortcut

import (
	"slices"
	"time"
)

// sender keeps our bytes until they are acknowledged or given to TCP, and says what to send of them next.
type sender struct {
	buffer      buffer
	sent        int64    // The first byte that has never been sent.
	inFlight    []packet // In the order in which they were sent.
	lost        []span
	unprotected int64 // The first byte that no parity covers, unless parityDue is never.
	parityDue   time.Duration
}

type packet struct {
	span
	sentAt   time.Duration
	isRepeat bool
}

func (s *sender) isEmpty() bool { return len(s.buffer.bytes) == 0 }

func (s *sender) unacknowledged() int64 { return s.sent - s.buffer.start }

func (s *sender) room() int { return max(0, unsentBytesMax-int(s.buffer.end()-s.sent)) }

// takeForTCP gives the first bytes that are not acknowledged, whether or not they are on their way over UDP.
func (s *sender) takeForTCP(isFramed bool, out []byte) []byte {
	taken := span{s.buffer.start, min(s.buffer.end(), s.buffer.start+frameBytesMax)}
	if isFramed {
		out = appendSpan(out, taken)
	}
	out = append(out, s.buffer.get(taken)...)
	s.buffer.discardBefore(taken.end)
	s.sent, s.parityDue, s.inFlight, s.lost = taken.end, never, nil, nil
	return out
}

// handleAck is told when we sent the newest packet that had arrived, or a negative time.
func (s *sender) handleAck(now time.Duration, a ack, seenUpTo time.Duration, p *path) {
	received := min(a.received, s.buffer.end())
	p.handleAcknowledged(now, max(0, received-s.buffer.start), s.unacknowledged())
	s.buffer.discardBefore(received)
	if s.sent = max(s.sent, received); received == s.sent {
		s.parityDue = never
	}
	listedUpTo := nowhere
	if len(a.held) == heldRangesSent {
		listedUpTo = a.held[heldRangesSent-1].end
	}
	for index := 0; index < len(s.inFlight) && index <= heldRangesMax; {
		it := s.inFlight[index]
		isHeld := slices.ContainsFunc(a.held, func(held span) bool { return held.start <= it.start && it.end <= held.end })
		if it.end > s.buffer.start && !isHeld {
			if seenUpTo < it.sentAt+lossDelay {
				break
			}
			if it.start >= listedUpTo {
				index++
				continue
			}
			p.handleLoss(now, it.isRepeat)
			s.lost = append(s.lost, it.span)
		}
		copy(s.inFlight[1:], s.inFlight[:index])
		s.inFlight = s.inFlight[1:]
	}
}

func (s *sender) nextData(p *path) (span, bool) {
	if len(s.lost) > 0 {
		return s.lost[0], true
	}
	end := min(s.buffer.end(), s.sent+payloadBytes)
	return span{s.sent, end}, s.sent < end && end-s.buffer.start <= p.windowBytes && len(s.inFlight) < packetsInFlightMax
}

func (s *sender) nextSend(p *path) time.Duration {
	if _, ok := s.nextData(p); ok {
		return min(p.nextSend(), s.parityDue)
	}
	return s.parityDue
}

// pollSpan gives the span of the packet that is due, if one is. It counts as sent.
func (s *sender) pollSpan(now time.Duration, p *path) (span, bool) {
	if s.parityDue <= now || s.parityDue != never && s.sent-s.unprotected > paritySpanBytes-payloadBytes {
		s.parityDue = never
		return span{max(s.unprotected, s.buffer.start), s.sent}, true
	}
	for len(s.lost) > 0 && s.lost[0].end <= s.buffer.start {
		s.lost = s.lost[1:]
	}
	next, ok := s.nextData(p)
	if !ok || p.nextSend() > now {
		return span{}, false
	}
	isRepeat := len(s.lost) > 0
	if next.start = max(next.start, s.buffer.start); isRepeat {
		s.lost = s.lost[1:]
	} else if s.parityDue == never && !p.hasQueue() {
		s.unprotected, s.parityDue = next.start, now+parityDelay
	}
	s.sent, s.inFlight = max(s.sent, next.end), append(s.inFlight, packet{next, now, isRepeat})
	p.handleSent(now, next.length())
	return next, true
}

func (s *sender) appendPayload(out []byte, payload span) []byte {
	out = appendSpan(out, payload)
	at := len(out)
	out = append(out, make([]byte, min(payload.length(), payloadBytes))...)
	s.buffer.fold(payload.start, payload, out[at:])
	return out
}
