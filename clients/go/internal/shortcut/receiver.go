package shortcut

import (
	"errors"
	"slices"
	"sort"
)

var errSkipped = errors.New("the peer skipped bytes that have not arrived")

// receiver puts the node's bytes in order, from datagrams, their parity and TCP.
type receiver struct {
	buffer      buffer // From a parity's span before read, to the last byte that has arrived.
	read        int64
	received    int64  // All before this offset has arrived,
	held        []span // and so have these ranges, which are in order and do not touch.
	switchAt    int64  // Where the node means to switch its TCP stream to frames.
	marker      []byte // What TCP has there if it has done so. Nil once that has come.
	tcpOffset   int64  // Of the next byte of the stream on TCP.
	frameEnd    int64
	frameHeader []byte // Or what has come of the marker.
}

func newReceiver(token uint64, read int64) receiver {
	return receiver{marker: markerOf(token), buffer: buffer{start: read}, read: read, received: read, switchAt: nowhere, tcpOffset: read, frameEnd: nowhere}
}

func (r *receiver) readable() []byte { return r.buffer.get(span{r.read, r.received}) }

// consume reports whether the sender may have been waiting for this room.
func (r *receiver) consume(count int) bool {
	wasFull := r.received > r.read+unreadBytesMax
	if r.read += int64(count); r.read <= r.tcpOffset {
		r.buffer.discardBefore(r.read) // Parity never covers what came before a byte that went by TCP.
	} else {
		r.buffer.discardBefore(r.read - paritySpanBytes)
	}
	return wasFull
}

func (r *receiver) ack() ack {
	a := ack{received: min(r.received, r.read+unreadBytesMax)}
	if a.received < r.received {
		a.held = []span{{a.received, r.received}}
	}
	a.held = append(a.held, r.held[:min(len(r.held), heldRangesSent-len(a.held))]...)
	return a
}

// handleSwitch takes a later offset to say that the node has given up the earlier.
func (r *receiver) handleSwitch(offset int64) {
	if r.marker != nil && offset >= r.tcpOffset+int64(len(r.frameHeader)) && (r.switchAt == nowhere || r.switchAt < offset) {
		r.callOffSwitch()
		r.switchAt, r.frameEnd = offset, offset
	}
}

// callOffSwitch takes what looked like the marker's beginning for the stream's own.
func (r *receiver) callOffSwitch() {
	r.insert(r.tcpOffset, r.frameHeader)
	r.tcpOffset += int64(len(r.frameHeader))
	r.switchAt, r.frameEnd, r.frameHeader = nowhere, nowhere, nil
}

func (r *receiver) handleTCP(data []byte) error {
	for len(data) > 0 {
		if count := min(r.frameEnd-r.tcpOffset, int64(len(data))); count > 0 {
			r.insert(r.tcpOffset, data[:count])
			r.tcpOffset, data = r.tcpOffset+count, data[count:]
			continue
		}
		if r.marker != nil {
			if data[0] != r.marker[len(r.frameHeader)] {
				r.callOffSwitch()
			} else if r.frameHeader, data = append(r.frameHeader, data[0]), data[1:]; len(r.frameHeader) == len(r.marker) {
				r.marker, r.frameHeader = nil, nil
			}
			continue
		}
		count := min(len(data), frameHeaderBytes-len(r.frameHeader))
		r.frameHeader, data = append(r.frameHeader, data[:count]...), data[count:]
		if len(r.frameHeader) == frameHeaderBytes {
			frame, ok := decodeSpan(r.frameHeader)
			if !ok || frame.start > r.received {
				return errSkipped
			}
			r.tcpOffset, r.frameEnd, r.frameHeader = frame.start, frame.end, r.frameHeader[:0]
		}
	}
	return nil
}

func (r *receiver) handlePayload(s span, payload []byte) {
	if s.end > r.read+unreadBytesMax+2*windowBytesMax || s.start < r.switchAt {
		return
	}
	if s.length() == int64(len(payload)) {
		r.insert(s.start, payload)
		return
	}
	if gap, ok := r.onlyGap(s); ok && s.start >= r.buffer.start {
		r.buffer.fold(s.start, span{s.start, gap.start}, payload)
		r.buffer.fold(s.start, span{gap.end, s.end}, payload)
		at := (gap.start - s.start) % payloadBytes
		r.insert(gap.start, slices.Concat(payload[at:], payload[:at])[:gap.length()])
	}
}

// onlyGap gives what is missing of a span, if that is one run of bytes that parity can repair.
func (r *receiver) onlyGap(s span) (gap span, ok bool) {
	gaps, start := 0, r.received
	for _, held := range append(slices.Clip(r.held), span{nowhere, nowhere}) {
		if missing := (span{max(start, s.start), min(held.start, s.end)}); missing.length() > 0 {
			gap, gaps = missing, gaps+1
		}
		start = held.end
	}
	return gap, gaps == 1 && gap.length() <= payloadBytes
}

func (r *receiver) insert(offset int64, data []byte) {
	s := span{max(offset, r.received), offset + int64(len(data))}
	first := sort.Search(len(r.held), func(i int) bool { return r.held[i].end >= s.start })
	last := sort.Search(len(r.held), func(i int) bool { return r.held[i].start > s.end })
	if s.length() <= 0 || first == last && s.start > r.received && len(r.held) == heldRangesMax {
		return
	}
	r.buffer.put(s.start, data[s.start-offset:])
	for _, held := range r.held[first:last] {
		s = span{min(s.start, held.start), max(s.end, held.end)}
	}
	if s.start == r.received {
		r.received, r.held = s.end, slices.Delete(r.held, first, last)
	} else {
		r.held = slices.Replace(r.held, first, last, s)
	}
}
