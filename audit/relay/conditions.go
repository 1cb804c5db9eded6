// Package relay is the wide area of every world. A packet queues at its site's uplink and at its link, travels,
// and queues at the other site's downlink.
package relay

import (
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorumline/audit/rig"
)

const (
	Sites       = 10
	headerBytes = 28 // IPv4 and UDP.
)

// Climate is what every link of a world has at all times.
type Climate struct {
	Buffer        time.Duration // A wire drops what would wait for longer.
	Jitter        time.Duration
	Loss, Repeats float64 // Shares of the packets.
	Segmented     bool    // A run of datagrams that was sent as one travels as one. The relay then carries ten times as much.
}

// A Link is the faults in one direction between two sites.
type Link struct {
	Cut           bool
	Delay         time.Duration
	Jitter        time.Duration // Each packet takes up to so much longer.
	Loss          float64
	Rate          float64 // Bytes a second, or 0 for no limit.
	LargestPacket int     // In bytes with its headers, or 0 for no limit.
}

// Conditions is the state of the links. Two processes may share it, so it holds no pointer.
type Conditions struct {
	Climate
	Distance [Sites][Sites]time.Duration
	Late     Lateness // Of the process that relays between replicas, if that is one of its own.
	links    [Sites][Sites]Link
	queues   [Sites][Sites]queue
	up, down [Sites]wire
}

// Share maps the file through which two processes have the same conditions.
func Share(file *os.File) *Conditions {
	const size = unsafe.Sizeof(Conditions{})
	rig.Ensure(file.Truncate(int64(size)))
	memory := rig.Must(unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	return (*Conditions)(unsafe.Pointer(&memory[0]))
}

// A wire is a site's uplink or downlink.
type wire struct {
	rate float64
	queue
}

// A queue is shared without a lock, so its counters are changed atomically.
type queue struct {
	free  int64 // When it will be empty, in nanoseconds since 1970.
	bytes int64
}

// take returns the time at which a packet that comes at t has passed, unless it would wait for longer than the buffer.
func (q *queue) take(t time.Time, size int, rate float64, buffer time.Duration) (time.Time, bool) {
	for rate > 0 {
		free := atomic.LoadInt64(&q.free)
		wait := max(0, time.Duration(free-t.UnixNano()))
		if wait > buffer {
			return t, false
		}
		passed := t.Add(wait + time.Duration(float64(size+headerBytes)/rate*float64(time.Second)))
		if atomic.CompareAndSwapInt64(&q.free, free, passed.UnixNano()) {
			t = passed
			break
		}
	}
	atomic.AddInt64(&q.bytes, int64(size+headerBytes))
	return t, true
}

// Lateness counts events by how many milliseconds they were late.
type Lateness [10000]atomic.Int64

func (l *Lateness) add(late time.Duration) { l[min(int(late.Milliseconds()), len(l)-1)].Add(1) }

func (l *Lateness) P99() time.Duration {
	var total, below int64
	for i := range l {
		total += l[i].Load()
	}
	ms := 0
	for ; below < total*99/100; ms++ {
		below += l[ms].Load()
	}
	return time.Duration(ms) * time.Millisecond
}

// Set changes the links from each of some sites to each of others.
func (n *Network) Set(from, to []int, change func(*Link)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, i := range from {
		for _, j := range to {
			if i == j {
				continue
			}
			if change(&n.links[i][j]); n.links[i][j].Rate == 0 {
				atomic.StoreInt64(&n.queues[i][j].free, 0)
			}
		}
	}
}

func (n *Network) Both(a, b []int, change func(*Link)) { n.Set(a, b, change); n.Set(b, a, change) }

// Links gives all the links as of one instant.
func (n *Network) Links() [Sites][Sites]Link {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.links
}

// CapUplink and CapDownlink limit all of a site's links together, to so many bytes a second. 0 lifts the limit.
func (n *Network) CapUplink(site int, rate float64)   { n.limit(&n.up[site], rate) }
func (n *Network) CapDownlink(site int, rate float64) { n.limit(&n.down[site], rate) }

func (n *Network) limit(w *wire, rate float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	w.rate = rate
}

// Use measures for a while how full the uplinks and downlinks of the first sites are, in percent.
func (n *Network) Use(sites int, span time.Duration) (up, down []int) {
	n.mu.Lock()
	oldUp, oldDown := n.up, n.down
	n.mu.Unlock()
	time.Sleep(span)
	n.mu.Lock()
	defer n.mu.Unlock()
	percent := func(now, old wire) int { return int(100 * float64(now.bytes-old.bytes) / now.rate / span.Seconds()) }
	for i := range sites {
		up, down = append(up, percent(n.up[i], oldUp[i])), append(down, percent(n.down[i], oldDown[i]))
	}
	return up, down
}
