package main

// Where the nodes are, and the ports that put the relay between them.

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"quorumline/audit/relay"
)

type link = relay.Link

func cut(l *link)  { l.Cut = true }
func mend(l *link) { *l = link{} }

func delayed(by Time) func(*link) { return func(l *link) { l.Delay = by } }

func loopback(port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(port))
}

var cities = [sites][2]float64{{39, -77}, {37, -122}, {51, 0}, {50, 9}, {1, 104}, {-34, 151}, {-23, -46}, {36, 140}, {19, 73}, {-26, 28}}

// inCities puts each site in a city.
func inCities(rng *rand.Rand) *relay.Conditions {
	c, place := &relay.Conditions{Climate: relay.Climate{Buffer: 100 * time.Millisecond, Jitter: time.Millisecond}}, rng.Perm(sites)
	for i := range sites {
		for j := range sites {
			a, b, rad := cities[place[i]], cities[place[j]], math.Pi/180
			cos := math.Sin(a[0]*rad)*math.Sin(b[0]*rad) + math.Cos(a[0]*rad)*math.Cos(b[0]*rad)*math.Cos((a[1]-b[1])*rad)
			c.Distance[i][j] = seconds(0.008 + 0.045*math.Acos(min(1, cos))) // Round trips of 20 to 300 ms.
		}
	}
	return c
}

const relayArgument = "--relay"

// startPeerRelay starts a process for the packets between replicas, and returns once that has opened its ports. Beside the clients'
// thousands of goroutines they ran seconds late, and each stall then brought more retries, which made them later still.
func startPeerRelay(initial *relay.Conditions) (shared *relay.Conditions, stop func()) {
	file := os.NewFile(uintptr(must(unix.MemfdCreate("links", unix.MFD_CLOEXEC))), "links")
	defer file.Close()
	shared = relay.Share(file)
	shared.Climate, shared.Distance = initial.Climate, initial.Distance
	child := exec.Command(must(os.Executable()), relayArgument)
	child.ExtraFiles, child.Stderr, child.SysProcAttr = []*os.File{file}, os.Stderr, ownShare
	input, output := must(child.StdinPipe()), must(child.StdoutPipe())
	ensure(child.Start())
	must(output.Read(make([]byte, 1)))
	return shared, func() { input.Close(); ensure(child.Wait()) }
}

// relayPeers is that process. It ends when its input does.
func relayPeers() {
	shared := relay.Share(os.NewFile(3, "links"))
	if shared.Segmented {
		collectRarely()
	}
	n := relay.New(context.Background(), shared, &shared.Late)
	for i := range spare + 1 {
		for j := range i {
			// Each of two replicas gets a port that stands for the other.
			a, b := n.Listen(loopback(routePort(i, j))), n.Listen(loopback(routePort(j, i)))
			go relay.Receive(a, func(d relay.Datagram) { n.Send(i, j, d, b, loopback(peerPort+j)) })
			go relay.Receive(b, func(d relay.Datagram) { n.Send(j, i, d, a, loopback(peerPort+i)) })
		}
	}
	must(os.Stdout.WriteString("\n"))
	io.Copy(io.Discard, os.Stdin)
}

// joinFollower gives a follower a port that stands for a source's client port, on TCP and perhaps on UDP.
func (w *world) joinFollower(from, to int, udp bool, target func() int) {
	listener := must(net.Listen("tcp", loopback(routePort(from, to)).String()))
	context.AfterFunc(w.ctx, func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			w.net.Splice(near, from, to, loopback(target()))
		}
	}()
	if !udp {
		return
	}
	front, backs := w.net.Listen(loopback(routePort(from, to))), map[netip.AddrPort]*net.UDPConn{}
	go relay.Receive(front, func(request relay.Datagram) {
		source := request.Source
		if backs[source] == nil {
			backs[source] = w.net.Listen(loopback(0))
			go relay.Receive(backs[source], func(d relay.Datagram) { w.net.Send(to, from, d, front, source) })
		}
		w.net.Send(from, to, request, backs[source], loopback(target()))
	})
}

// dial connects a client at one site to the node at another.
func (w *world) dial(from, to int) (net.Conn, error) {
	ours, theirs := net.Pipe()
	return ours, w.net.Splice(theirs, from, to, loopback(clientPort+to))
}
