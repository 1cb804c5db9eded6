// Package relay carries the replicas' UDP packets, and delays, drops, repeats, narrows and cuts them.
//
// A replica advertises its relay's address and listens on another. A packet for it is passed on from the
// sender's relay, so the replicas only ever see advertised addresses and have no way around.
package relay

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"
)

// A Link is the weather in one direction between two replicas.
type Link struct {
	Cut   bool
	Delay time.Duration
	Loss  float64
	Rate  int // Bytes a second, or 0 for no limit.

	LargestPacket int // In bytes with its headers, or 0 for no limit.
}

// A link with a rate drops what would wait longer than this.
const longestQueue = 200 * time.Millisecond

const headerBytes = 28 // IPv4 and UDP.

type Weather func(from, to string) Link

type host struct {
	name   string
	listen netip.AddrPort
	front  *net.UDPConn
}

type Network struct {
	Seed uint64

	mu      sync.RWMutex
	hosts   []*host
	weather Weather
}

// Add returns the address to advertise for a replica that listens at the given one.
func (n *Network) Add(name, listen string) (string, error) {
	address := netip.MustParseAddrPort(listen)
	front, err := net.ListenUDP("udp4", &net.UDPAddr{IP: address.Addr().AsSlice()})
	if err != nil {
		return "", err
	}
	front.SetReadBuffer(8 << 20)
	n.mu.Lock()
	defer n.mu.Unlock()
	h := &host{name, address, front}
	go n.carry(h, uint64(len(n.hosts)))
	n.hosts = append(n.hosts, h)
	return front.LocalAddr().String(), nil
}

// Set replaces the weather. Nil leaves only what is always there: 10 to 60 ms each way,
// 5 ms of jitter, and one packet in 200 lost and another repeated.
func (n *Network) Set(weather Weather) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.weather = weather
}

func (n *Network) carry(to *host, index uint64) {
	random := rand.New(rand.NewPCG(n.Seed, index))
	distance := map[*host]time.Duration{}
	busyUntil := map[*host]time.Time{}
	buffer := make([]byte, 1<<16)
	for {
		size, source, err := to.front.ReadFromUDPAddrPort(buffer)
		if err != nil {
			continue
		}
		from, link := n.route(source, to)
		tooLarge := link.LargestPacket > 0 && size+headerBytes > link.LargestPacket
		if from == nil || link.Cut || tooLarge || random.Float64() < link.Loss+0.005 {
			continue
		}
		if distance[from] == 0 {
			distance[from] = time.Duration(10+random.IntN(50)) * time.Millisecond
		}
		var queue time.Duration
		if link.Rate > 0 {
			if queue = max(0, time.Until(busyUntil[from])); queue > longestQueue {
				continue
			}
			busyUntil[from] = time.Now().Add(queue + time.Duration(size)*time.Second/time.Duration(link.Rate))
		}
		packet := bytes.Clone(buffer[:size])
		deliver := func() { from.front.WriteToUDPAddrPort(packet, to.listen) }
		delay := queue + distance[from] + link.Delay + time.Duration(random.IntN(5000))*time.Microsecond
		time.AfterFunc(delay, deliver)
		if random.IntN(200) == 0 {
			time.AfterFunc(3*delay, deliver)
		}
	}
}

func (n *Network) route(source netip.AddrPort, to *host) (from *host, link Link) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, h := range n.hosts {
		if h.listen == source {
			from = h
		}
	}
	if from != nil && n.weather != nil {
		link = n.weather(from.name, to.name)
	}
	return from, link
}
