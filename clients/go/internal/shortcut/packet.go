// Package shortcut carries the bytes of a TCP connection over UDP, with parity, while the client makes calls to a distant
// node. It lies below TLS, and returns to TCP when UDP fails.
//
// It is the client's end of crates/net/shortcut, file for file. That crate has the wire format and the reasons for each rule.
package shortcut

import (
	"crypto/subtle"
	"encoding/binary"
	"math"
	"time"
)

const (
	payloadBytes     = 1150
	datagramBytesMax = 1232
	paritySpanBytes  = 8 * payloadBytes
	parityDelay      = 8 * time.Millisecond
	lossDelay        = 12 * time.Millisecond
	ackDelay         = 25 * time.Millisecond
	ackPackets       = 16
	heldRangesSent   = 4
	heldRangesMax    = 256
	provenBytesMax   = 512

	windowBytesAtFirst = 128 << 10
	windowBytesMin     = 16 << 10
	windowBytesMax     = 4 << 20
	packetsInFlightMax = 8192
	unreadBytesMax     = 256 << 10
	unsentBytesMax     = 64 << 10
	burstBytes         = 32 << 10
	frameBytesMax      = 16 << 10

	queueDelayMin        = 20 * time.Millisecond
	leastRoundTripMemory = 10 * time.Second
	roundTripMax         = 2 * time.Second

	packetsPerLoss     = 16
	lossesSavedMax     = 32
	repeatedLossWeight = 8
	pauseMin           = 250 * time.Millisecond
	pauseMax           = 32 * time.Second
	firstPings         = 4
	hurryTime          = 2 * time.Second
	socketBufferBytes  = 4 << 20

	mark             = 0x1c
	headerBytes      = 31
	frameHeaderBytes = 10
	offsetMax        = 1 << 62

	// never stands for a time that is not set, and nowhere for such an offset.
	never   = time.Duration(math.MaxInt64)
	nowhere = int64(math.MaxInt64)
)

const (
	flagFromClient = 1 << iota
	flagHurried
	flagPing
	flagHasEcho
	flagHasSwitch
	flagKnowsSwitch
	flagHasProof
)

var be = binary.BigEndian

// span is a range of offsets in the stream.
type span struct{ start, end int64 }

func (s span) length() int64 { return s.end - s.start }

type ack struct {
	received int64  // All before this offset has arrived.
	held     []span // The first ranges beyond it that have. If the list is full there may be more.
}

type header struct {
	token                  uint64
	flags                  byte
	stamp, echo, echoDelay uint32 // In microseconds.
	proof                  proof
	switchAt               int64
	ack
}

func (h *header) appendTo(out []byte) []byte {
	out = append(be.AppendUint64(append(out, mark), h.token), h.flags)
	out = be.AppendUint32(be.AppendUint32(be.AppendUint32(out, h.stamp), h.echo), h.echoDelay)
	out = append(be.AppendUint64(out, uint64(h.received)), byte(len(h.held)))
	if h.flags&flagHasProof != 0 {
		out = be.AppendUint32(be.AppendUint16(out, h.proof.length), h.proof.checksum)
	}
	if h.flags&flagHasSwitch != 0 {
		out = be.AppendUint64(out, uint64(h.switchAt))
	}
	for _, held := range h.held {
		out = be.AppendUint32(be.AppendUint32(out, uint32(held.start-h.received)), uint32(held.end-h.received))
	}
	return out
}

// markerOf gives what precedes the first frame.
func markerOf(token uint64) []byte { return be.AppendUint64([]byte{0xff}, token) }

func appendSpan(out []byte, s span) []byte {
	return be.AppendUint16(be.AppendUint64(out, uint64(s.start)), uint16(s.length()))
}

func decodeOffset(data []byte) (offset int64, ok bool) {
	return int64(be.Uint64(data)), be.Uint64(data) < offsetMax
}

func decodeSpan(data []byte) (span, bool) {
	start, ok := decodeOffset(data)
	return span{start, start + int64(be.Uint16(data[8:]))}, ok
}

// decode gives an empty payload for a packet that has none.
func decode(data []byte) (h header, s span, payload []byte, ok bool) {
	if len(data) < headerBytes || data[0] != mark {
		return
	}
	h = header{token: be.Uint64(data[1:]), flags: data[9], stamp: be.Uint32(data[10:]), echo: be.Uint32(data[14:]), echoDelay: be.Uint32(data[18:])}
	h.received, ok = decodeOffset(data[22:])
	count, data := int(data[30]), data[headerBytes:]
	if h.flags&flagHasProof != 0 {
		if ok = ok && len(data) >= 6; ok {
			h.proof, data = proof{be.Uint16(data), be.Uint32(data[2:])}, data[6:]
		}
	}
	if h.flags&flagHasSwitch != 0 {
		if ok = ok && len(data) >= 8; ok {
			h.switchAt, ok = decodeOffset(data)
			data = data[8:]
		}
	}
	if ok = ok && count <= heldRangesSent && len(data) >= 8*count; !ok {
		return
	}
	for range count {
		h.held = append(h.held, span{h.received + int64(be.Uint32(data)), h.received + int64(be.Uint32(data[4:]))})
		data = data[8:]
	}
	if len(data) <= frameHeaderBytes {
		return h, s, nil, len(data) == 0
	}
	s, ok = decodeSpan(data)
	payload = data[frameHeaderBytes:]
	return h, s, payload, ok && s.length() <= paritySpanBytes && int64(len(payload)) == min(s.length(), payloadBytes)
}

// buffer is a stretch of the stream.
type buffer struct {
	start int64
	bytes []byte
}

func (b *buffer) end() int64 { return b.start + int64(len(b.bytes)) }

func (b *buffer) get(s span) []byte { return b.bytes[s.start-b.start : s.end-b.start] }

// put writes at any offset from start on. A gap before it is filled with zeros.
func (b *buffer) put(offset int64, data []byte) {
	b.bytes = append(b.bytes, make([]byte, max(0, offset-b.end()))...)
	b.bytes = append(b.bytes, data[copy(b.bytes[offset-b.start:], data):]...)
}

func (b *buffer) discardBefore(offset int64) {
	if offset == b.end() {
		b.start, b.bytes = offset, nil
	} else if offset > b.start {
		b.start, b.bytes = offset, b.bytes[offset-b.start:]
	}
}

// fold XORs each byte of a span into parity, at its distance from origin modulo payloadBytes.
func (b *buffer) fold(origin int64, s span, parity []byte) {
	for offset := s.start; offset < s.end; {
		row := parity[(offset-origin)%payloadBytes:]
		offset += int64(subtle.XORBytes(row, row, b.get(span{offset, s.end})))
	}
}
