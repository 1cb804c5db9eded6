package relay

// UDP.

import (
	"container/heap"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"quorumline/audit/rig"
)

// A Datagram is one packet, or in a segmented climate a run of them.
type Datagram struct {
	Source  netip.AddrPort
	data    []byte
	segment uint16 // The size of each packet of a run.
}

type packet struct {
	Datagram
	due     time.Time
	down    *wire // The downlink that it has yet to pass.
	socket  *net.UDPConn
	address netip.AddrPort
}

type packets []*packet

func (p packets) Len() int           { return len(p) }
func (p packets) Less(i, j int) bool { return p[i].due.Before(p[j].due) }
func (p packets) Swap(i, j int)      { p[i], p[j] = p[j], p[i] }
func (p *packets) Push(x any)        { *p = append(*p, x.(*packet)) }
func (p *packets) Pop() any          { x := (*p)[len(*p)-1]; *p = (*p)[:len(*p)-1]; return x }

// arrivals has the packets that are on their way to one site.
type arrivals struct {
	mu     sync.Mutex
	flying packets
	due    chan []*packet
}

type Network struct {
	*Conditions
	ctx     context.Context
	mu      sync.Mutex // For changes of the conditions.
	inbound [Sites]arrivals
}

// New starts a network, which counts in `late` how late its ticks and its packets are.
func New(ctx context.Context, conditions *Conditions, late *Lateness) *Network {
	n := &Network{ctx: ctx, Conditions: conditions}
	for i := range n.inbound {
		n.inbound[i].due = make(chan []*packet, 1000)
		go func() {
			for due := range n.inbound[i].due {
				for _, p := range due {
					p.socket.WriteMsgUDPAddrPort(p.data, segmentation(p.segment), p.address)
					late.add(time.Since(p.due))
				}
			}
		}()
	}
	go n.deliver(late)
	return n
}

func (n *Network) deliver(late *Lateness) {
	for last := time.Now(); n.ctx.Err() == nil; time.Sleep(time.Millisecond) {
		late.add(time.Since(last))
		last = time.Now()
		for i := range n.inbound {
			if due := n.inbound[i].takeDue(last, n.Buffer); len(due) > 0 {
				n.inbound[i].due <- due
			}
		}
	}
	for i := range n.inbound {
		close(n.inbound[i].due)
	}
}

func (a *arrivals) takeDue(now time.Time, buffer time.Duration) (due []*packet) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.flying) > 0 && !a.flying[0].due.After(now) {
		p, passed := heap.Pop(&a.flying).(*packet), true
		if p.down != nil {
			p.due, passed = p.down.take(p.due, len(p.data), p.down.rate, buffer)
			p.down = nil
		}
		if passed && p.due.After(now) {
			heap.Push(&a.flying, p)
		} else if passed {
			due = append(due, p)
		}
	}
	return due
}

// Send carries a datagram from one site to another, where it leaves a socket for an address.
func (n *Network) Send(from, to int, d Datagram, socket *net.UDPConn, address netip.AddrPort) {
	l, size, inbound := n.links[from][to], len(d.data), &n.inbound[to]
	t, ok := n.up[from].take(time.Now(), size, n.up[from].rate, n.Buffer)
	if !ok || l.Cut || l.LargestPacket > 0 && size+headerBytes > l.LargestPacket || rand.Float64() < n.Loss+l.Loss {
		return
	}
	if t, ok = n.queues[from][to].take(t, size, l.Rate, n.Buffer); !ok {
		return
	}
	d.data = slices.Clone(d.data)
	due := t.Add(n.Distance[from][to] + l.Delay + rand.N(1+n.Jitter+l.Jitter))
	inbound.mu.Lock()
	defer inbound.mu.Unlock()
	heap.Push(&inbound.flying, &packet{d, due, &n.down[to], socket, address})
	if n.Repeats > 0 && rand.Float64() < n.Repeats {
		heap.Push(&inbound.flying, &packet{d, due.Add(2 * time.Until(due)), &n.down[to], socket, address})
	}
}

// Listen opens a socket until the network ends.
func (n *Network) Listen(address netip.AddrPort) *net.UDPConn {
	s := rig.Must(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address)))
	s.SetReadBuffer(8 << 20)
	if n.Segmented {
		rig.Must(s.SyscallConn()).Control(func(fd uintptr) {
			rig.Ensure(unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_GRO, 1))
			rig.Ensure(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 32<<20))
		})
	}
	context.AfterFunc(n.ctx, func() { s.Close() })
	return s
}

// Receive hands a socket's datagrams to a function, until the socket is closed.
func Receive(s *net.UDPConn, each func(Datagram)) {
	for data, control := make([]byte, 1<<16), make([]byte, 64); ; {
		size, controlSize, _, source, err := s.ReadMsgUDPAddrPort(data, control)
		if err != nil {
			return
		}
		d := Datagram{Source: source, data: data[:size]}
		if controlSize > 0 { // Only UDP_GRO was asked for.
			d.segment = uint16(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):]))
		}
		each(d)
	}
}

// segmentation is the control message that has the kernel split a run.
func segmentation(size uint16) []byte {
	if size == 0 {
		return nil
	}
	header := unix.Cmsghdr{Level: unix.IPPROTO_UDP, Type: unix.UDP_SEGMENT}
	header.SetLen(unix.CmsgLen(2))
	message := rig.Must(binary.Append(make([]byte, 0, unix.CmsgSpace(2)), binary.NativeEndian, &header))
	return binary.NativeEndian.AppendUint16(message, size)[:unix.CmsgSpace(2)]
}
