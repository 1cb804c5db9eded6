package cluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
)

// Node n adds n to each port. The relay from m to n adds nodesMax * m + n.
const (
	nodesMax   = 10
	claimPort  = 2999
	clientPort = 3000
	peerPort   = 3100
	relayPort  = 3200
	// FreePort and those above it are for the programs that a test runs beside the cluster.
	FreePort = 3400
)

// A Network is a loopback address of its own. A node that restarts finds its port free there, which a port from the
// kernel's ephemeral range would not promise.
type Network struct {
	Host     string
	sockets  []io.Closer
	isCutOff [nodesMax]atomic.Bool
}

func NewNetwork() (n *Network, err error) {
	for range 100 {
		// The lab and the audit use addresses from 127.64.0.0 on.
		n = &Network{Host: fmt.Sprintf("127.%d.%d.%d", 32+rand.N(32), rand.N(256), 1+rand.N(254))}
		var claim io.Closer
		if claim, err = net.ListenPacket("udp", n.At(claimPort)); err == nil {
			n.sockets = append(n.sockets, claim)
			return n, nil
		}
	}
	return nil, err
}

func (n *Network) At(port int) string { return fmt.Sprint(n.Host, ":", port) }

func (n *Network) Close() {
	for _, socket := range n.sockets {
		socket.Close()
	}
}

func (n *Network) joins(from, to int) bool { return !n.isCutOff[from].Load() && !n.isCutOff[to].Load() }

// relayDatagrams returns the address by which one replica reaches another's peer port. The answers come back the same way.
func (n *Network) relayDatagrams(from, to int) (string, error) {
	address := n.At(relayPort + nodesMax*from + to)
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	if err != nil {
		return "", err
	}
	n.sockets = append(n.sockets, socket)
	go func() {
		var caller netip.AddrPort
		target, buffer := netip.MustParseAddrPort(n.At(peerPort+to)), make([]byte, 1<<16)
		for {
			size, sender, err := socket.ReadFromUDPAddrPort(buffer)
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil || !n.joins(from, to):
			case sender == target:
				_, _ = socket.WriteToUDPAddrPort(buffer[:size], caller)
			default:
				caller = sender
				_, _ = socket.WriteToUDPAddrPort(buffer[:size], target)
			}
		}
	}()
	return address, socket.SetReadBuffer(4 << 20)
}

// relayStreams passes connections on to a replica's peer port. `caller` tells from the first bytes who has connected.
func (n *Network) relayStreams(to int, caller func(opening []byte) int) error {
	listener, err := net.Listen("tcp", n.At(relayPort+to))
	if err != nil {
		return err
	}
	n.sockets = append(n.sockets, listener)
	serve := func(near net.Conn) {
		defer near.Close()
		opening := make([]byte, 4096)
		size, _ := near.Read(opening)
		far, err := net.Dial("tcp", n.At(peerPort+to))
		if err != nil {
			return
		}
		defer far.Close()
		from := caller(opening[:size])
		isOpen := func() bool { return n.joins(from, to) }
		if _, err := (gate{far, isOpen}).Write(opening[:size]); err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(gate{far, isOpen}, near)
			far.Close()
		}()
		_, _ = io.Copy(gate{near, isOpen}, far)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go serve(near)
		}
	}()
	return nil
}

type gate struct {
	writer io.Writer
	isOpen func() bool
}

func (g gate) Write(data []byte) (int, error) {
	if !g.isOpen() {
		return 0, net.ErrClosed
	}
	return g.writer.Write(data)
}
