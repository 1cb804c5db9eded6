package shortcut

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A path takes 40 steps of a millisecond each way. TCP loses nothing, and takes as long.
const delay = 40

type world struct {
	ends     [2]*machine
	random   *rand.Rand
	step     int
	loss     float64
	jitter   int
	due      map[int][]func(now time.Duration)
	written  [2][]byte
	read     [2][]byte
	tcpBytes int
	passed   int // If not 0, a firewall drops all datagrams after so many.
	sent     int
}

func of(text string) (c crossed) {
	c.extend([]byte(text))
	return c
}

func newWorld(seed uint64) *world {
	ends := [2]*machine{newMachine(flagFromClient, 1, of("calls"), of("answers")), newMachine(0, 1, of("answers"), of("calls"))}
	return &world{ends: ends, random: rand.New(rand.NewPCG(seed, 0)), due: map[int][]func(time.Duration){}}
}

func (w *world) write(from, count int) {
	data := make([]byte, count)
	for i := range data {
		data[i] = byte(w.random.Uint32())
	}
	w.written[from] = append(w.written[from], data...)
	w.ends[from].hurry(time.Duration(w.step) * time.Millisecond)
	w.ends[from].write(data)
}

func (w *world) run(t *testing.T, steps int) {
	for range steps {
		now := time.Duration(w.step) * time.Millisecond
		for _, arrive := range w.due[w.step] {
			arrive(now)
		}
		for from, end := range w.ends {
			peer := w.ends[1-from]
			for datagram, ok := end.pollDatagram(now, nil); ok; datagram, ok = end.pollDatagram(now, nil) {
				if w.sent++; w.passed > 0 && w.sent > w.passed {
					continue
				}
				if at := w.step + delay + w.random.IntN(1+w.jitter); w.random.Float64() >= w.loss {
					w.due[at] = append(w.due[at], func(now time.Duration) { peer.handleDatagram(now, datagram) })
				}
			}
			for end.hasTCPOutput(now) {
				data := end.takeTCPOutput()
				w.tcpBytes += len(data)
				w.due[w.step+delay] = append(w.due[w.step+delay], func(now time.Duration) {
					for piece := range slices.Chunk(data, 1+w.random.IntN(2000)) {
						if err := peer.handleTCP(now, piece); err != nil {
							t.Fatal(err)
						}
					}
				})
			}
			into := make([]byte, len(end.receiver.readable()))
			w.read[1-from] = append(w.read[1-from], into[:end.read(now, into)]...)
			if end.nextTick(now) <= now {
				t.Fatal("work is left undone")
			}
		}
		w.step++
	}
}

func TestParityRepairsALossWithinMilliseconds(t *testing.T) {
	w, late := newWorld(1), 0
	w.run(t, 1000)
	w.loss = 0.005
	var ends []int
	for range 5000 {
		w.write(0, 1+w.random.IntN(2000))
		ends = append(ends, len(w.written[0]))
		if w.run(t, 1); len(ends) > delay+10 && len(w.read[0]) < ends[len(ends)-delay-10] {
			late++
		}
	}
	if late > 250 || w.tcpBytes > 0 || !bytes.HasPrefix(w.written[0], w.read[0]) {
		t.Fatalf("%d calls were late, and %d bytes went over TCP", late, w.tcpBytes)
	}
}

func TestEveryByteArrivesOnceAndInOrder(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed)
		for range 10 {
			w.loss, w.jitter = []float64{0, 0.02, 0.3, 1}[w.random.IntN(4)], []int{0, 0, 50}[w.random.IntN(3)]
			for range 40 {
				w.write(w.random.IntN(2), 1+w.random.IntN([]int{100, 3000, 30000}[w.random.IntN(3)]))
				w.run(t, w.random.IntN(30))
			}
		}
		w.loss = 0
		if w.run(t, 40000); !bytes.Equal(w.read[0], w.written[0]) || !bytes.Equal(w.read[1], w.written[1]) {
			t.Fatalf("seed %d: read %d of %d bytes", seed, len(w.read[0])+len(w.read[1]), len(w.written[0])+len(w.written[1]))
		}
	}
}

func (w *world) converse(t *testing.T) {
	for range 200 {
		w.write(0, 300)
		w.write(1, 80)
		w.run(t, 10)
	}
	if w.run(t, 1000); !bytes.Equal(w.read[0], w.written[0]) || !bytes.Equal(w.read[1], w.written[1]) {
		t.Fatalf("%d datagrams passed: read %d and %d bytes", w.passed, len(w.read[0]), len(w.read[1]))
	}
}

func TestTCPCarriesOnAfterAnyDatagramOfTheOpening(t *testing.T) {
	for passed := 1; passed < 40; passed++ {
		w := newWorld(1)
		w.passed = passed
		w.converse(t)
	}
}

func TestEndsWithDifferentStreamsStayOnTCP(t *testing.T) {
	for _, node := range [][2]string{{"ANSWERS", "calls"}, {"answers", "CALLS"}} {
		w := newWorld(1)
		w.ends[1] = newMachine(0, 1, of(node[0]), of(node[1]))
		if w.converse(t); w.tcpBytes != len(w.written[0])+len(w.written[1]) {
			t.Fatalf("TCP carried %d bytes", w.tcpBytes)
		}
	}
}

func TestANodeThatOpensItsEndAfterFurtherCallsIsBelieved(t *testing.T) {
	w := newWorld(1)
	w.ends[0].write([]byte(" and more"))
	if !w.ends[0].hasTCPOutput(0) {
		t.Fatal("TCP is given nothing")
	}
	w.ends[1] = newMachine(0, 1, of("answers"), of("calls"+string(w.ends[0].takeTCPOutput())))
	if w.converse(t); w.tcpBytes > len(w.written[0])/4 {
		t.Fatalf("TCP carried %d bytes", w.tcpBytes)
	}
}
