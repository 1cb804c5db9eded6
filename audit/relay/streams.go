package relay

// TCP.

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"
)

// Splice joins a connection at one site to a new one, to an address at another.
func (n *Network) Splice(near net.Conn, from, to int, address netip.AddrPort) error {
	far, err := net.Dial("tcp", address.String())
	if err != nil {
		near.Close()
		return err
	}
	context.AfterFunc(n.ctx, func() { near.Close(); far.Close() })
	go n.pump(near, far, from, to)
	go n.pump(far, near, to, from)
	return nil
}

// pump carries one direction of a connection. A cut holds it up, and a loss costs a round trip.
func (n *Network) pump(source, sink net.Conn, from, to int) {
	type chunk struct {
		due  time.Time
		data []byte
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer sink.Close()
		for c := range chunks {
			time.Sleep(time.Until(c.due))
			sink.Write(c.data)
		}
	}()
	defer close(chunks)
	for b := make([]byte, 8<<10); ; {
		size, err := source.Read(b)
		n.mu.Lock()
		l := &n.links[from][to]
		for l.Cut && n.ctx.Err() == nil {
			n.mu.Unlock()
			time.Sleep(50 * time.Millisecond)
			n.mu.Lock()
		}
		t := time.Now()
		pass := func(q *queue, rate float64) {
			if passed, _ := q.take(time.Now(), size, rate, math.MaxInt64); passed.After(t) {
				t = passed
			}
		}
		pass(&n.up[from].queue, n.up[from].rate)
		pass(&n.queues[from][to], l.Rate)
		pass(&n.down[to].queue, n.down[to].rate)
		due := t.Add(n.Distance[from][to] + l.Delay)
		if rand.Float64() < l.Loss {
			due = due.Add(2 * n.Distance[from][to])
		}
		n.mu.Unlock()
		if err != nil {
			return
		}
		chunks <- chunk{due, slices.Clone(b[:size])}
		time.Sleep(time.Until(t) - n.Buffer/10)
	}
}
