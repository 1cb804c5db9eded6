package shortcut

import "time"

const allowanceAtFirst = lossesSavedMax / 2 * packetsPerLoss

// path is the congestion control, and the circuit breaker that returns to TCP.
type path struct {
	isOpen                      bool // A datagram has gone there and back since the breaker's pause ended.
	pausedUntil, pause          time.Duration
	allowance                   int // The losses that the breaker still allows, times packetsPerLoss.
	windowBytes                 int64
	recoveringUntil, pacedUntil time.Duration
	roundTrip, latestRoundTrip  time.Duration
	leastBefore, least          time.Duration // Round trips: of the period before, and of the present one.
	periodEndsAt                time.Duration
}

func newPath() path {
	return path{
		allowance: allowanceAtFirst, windowBytes: windowBytesAtFirst,
		roundTrip: roundTripMax, latestRoundTrip: roundTripMax, leastBefore: roundTripMax, least: roundTripMax,
	}
}

func (p *path) pingDelay() time.Duration { return p.roundTrip*5/4 + ackDelay }

func (p *path) hasQueue() bool {
	least := min(p.leastBefore, p.least)
	return min(p.roundTrip, p.latestRoundTrip) > least+max(queueDelayMin, least/4)
}

func (p *path) handleRoundTrip(now, sentAt, sample time.Duration) {
	if sample > roundTripMax {
		return
	}
	if p.latestRoundTrip = sample; p.isOpen {
		p.roundTrip = min((3*p.roundTrip+sample)/4, 2*sample)
	} else {
		p.roundTrip = sample
	}
	if now >= p.periodEndsAt {
		p.leastBefore, p.least, p.periodEndsAt = p.least, sample, now+leastRoundTripMemory
	}
	p.least, p.isOpen = min(p.least, sample), p.isOpen || sentAt >= p.pausedUntil
}

// timeFor paces two windows in a round trip.
func (p *path) timeFor(bytes int64) time.Duration {
	return p.roundTrip * time.Duration(bytes) / time.Duration(2*p.windowBytes)
}

func (p *path) nextSend() time.Duration { return p.pacedUntil - p.timeFor(burstBytes) }

func (p *path) handleSent(now time.Duration, bytes int64) {
	if now > p.pacedUntil+hurryTime {
		p.windowBytes = min(p.windowBytes, windowBytesAtFirst)
	}
	p.pacedUntil = max(p.pacedUntil, now) + p.timeFor(bytes)
	p.allowance = min(p.allowance+1, lossesSavedMax*packetsPerLoss)
}

func (p *path) handleAcknowledged(now time.Duration, bytes, inFlight int64) {
	if p.isOpen && now >= p.recoveringUntil && !p.hasQueue() {
		p.windowBytes = min(max(3*inFlight, p.windowBytes), windowBytesMax, p.windowBytes+bytes)
	}
}

// handleLoss is for a packet that parity did not repair.
func (p *path) handleLoss(now time.Duration, isRepeat bool) {
	if now >= p.recoveringUntil {
		if p.recoveringUntil = now + p.pingDelay(); p.hasQueue() {
			p.halve()
		}
	}
	cost := packetsPerLoss
	if isRepeat {
		cost *= repeatedLossWeight
	}
	if p.isOpen && cost <= p.allowance {
		p.allowance -= cost
	} else {
		p.trip(now)
	}
}

func (p *path) trip(now time.Duration) {
	if !p.isOpen {
		return
	}
	if now > p.pausedUntil+pauseMax {
		p.pause = 0
	}
	p.pause = min(max(2*p.pause, pauseMin), pauseMax)
	p.isOpen, p.pausedUntil, p.allowance = false, now+p.pause, allowanceAtFirst
	p.halve()
}

func (p *path) halve() { p.windowBytes = max(windowBytesMin, p.windowBytes/2) }
