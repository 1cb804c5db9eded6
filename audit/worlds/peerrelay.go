package main

// The packets between replicas pass through a process of their own. Beside the clients' thousands of goroutines they ran
// seconds late, and each stall then brought more retries, which made them later still.

import (
	"context"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"unsafe"

	"golang.org/x/sys/unix"
)

const relayArgument = "--relay"

// mapConditions maps the file through which the world and its relay share the state of the links.
func mapConditions(file *os.File) *conditions {
	const size = unsafe.Sizeof(conditions{})
	ensure(file.Truncate(int64(size)))
	memory := must(unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	return (*conditions)(unsafe.Pointer(&memory[0]))
}

// startPeerRelay returns once the relay has opened its ports.
func startPeerRelay() (shared *conditions, stop func()) {
	file := os.NewFile(uintptr(must(unix.MemfdCreate("links", unix.MFD_CLOEXEC))), "links")
	defer file.Close()
	shared = mapConditions(file)
	relay := exec.Command(must(os.Executable()), relayArgument)
	relay.ExtraFiles, relay.Stderr, relay.SysProcAttr = []*os.File{file}, os.Stderr, ownShare
	input, output := must(relay.StdinPipe()), must(relay.StdoutPipe())
	ensure(relay.Start())
	must(output.Read(make([]byte, 1)))
	return shared, func() { input.Close(); ensure(relay.Wait()) }
}

// relayPeers is that process. It ends when its input does.
func relayPeers() {
	shared := mapConditions(os.NewFile(3, "links"))
	n := newNetwork(context.Background(), shared, &shared.peersLate)
	for i := range spare + 1 {
		for j := range i {
			// Each of two replicas gets a port that stands for the other.
			a, b := n.socket(routePort(i, j)), n.socket(routePort(j, i))
			go receive(a, func(data []byte, _ netip.AddrPort) { n.send(i, j, data, b, loopback(peerPort+j)) })
			go receive(b, func(data []byte, _ netip.AddrPort) { n.send(j, i, data, a, loopback(peerPort+i)) })
		}
	}
	must(os.Stdout.WriteString("\n"))
	io.Copy(io.Discard, os.Stdin)
}
