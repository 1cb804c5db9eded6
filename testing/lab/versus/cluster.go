package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// An api is a way to call a replica.
type api string

const (
	grpcAPI api = "gRPC"
	httpAPI api = "HTTP"
	// With these two, both systems are called through etcd's API.
	v3Client  api = "v3 client"
	v3Gateway api = "v3 gateway"
)

// A system is one of the two that are compared. Both encrypt between replicas, and for clients only with -tls.
type system interface {
	name() string
	// prepare returns the command that runs each replica.
	prepare(folder string, peers, clients []string) ([]*exec.Cmd, error)
	// leader is the index of etcd's leader, or of Quorumline's first proposer.
	leader(ctx context.Context, addresses []string) (int, error)
	// connect returns a client of one replica, which lasts as long as ctx.
	connect(ctx context.Context, via api, address string) (store, error)
}

// A store is what both systems offer. A version is Quorumline's position, or etcd's revision.
type store interface {
	put(ctx context.Context, key string, value []byte) (version uint64, err error)
	// putIf fails unless the key was last written at this version. 0 stands for an absent key.
	putIf(ctx context.Context, key string, value []byte, expected uint64) (version uint64, err error)
	// putAll is one transaction.
	putAll(ctx context.Context, keys []string, value []byte) error
	get(ctx context.Context, key string, isStale bool) ([]byte, error)
	// list is linearizable.
	list(ctx context.Context, prefix string) ([][]byte, error)
	// watch shows the values from a version on, for as long as take returns true.
	watch(ctx context.Context, prefix string, from uint64, take func(value []byte) bool) error
}

type cluster struct {
	system
	folder    string
	addresses []string
	replicas  []*exec.Cmd
}

// startCluster returns once the keys that the reads use are written.
func startCluster(ctx context.Context, s system, o options) (*cluster, error) {
	folder, err := os.MkdirTemp(o.folder, "versus-")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	c := &cluster{system: s, folder: folder}
	err = c.launch(ctx, o.replicas)
	if _, isOurs := s.(ours); isOurs && err == nil {
		// As much history as etcd may keep.
		err = fetch(ctx, "PUT", urlOf(c.addresses[0])+"/v1/keys/.quotas/cluster", []byte("uncompacted_bytes 8589934592"), nil)
	}
	if err == nil {
		err = writeKeys(ctx, c, o.keys)
	}
	if err != nil {
		output, _ := os.ReadFile(filepath.Join(folder, "output"))
		c.stop()
		return nil, fmt.Errorf("%w\n%s", err, output[max(0, len(output)-2000):])
	}
	return c, nil
}

func (c *cluster) launch(ctx context.Context, count int) error {
	addresses, err := freeAddresses(2 * count)
	if err != nil {
		return err
	}
	c.addresses = addresses[count:]
	commands, err := c.prepare(c.folder, addresses[:count], c.addresses)
	if err != nil {
		return err
	}
	output, err := os.Create(filepath.Join(c.folder, "output"))
	if err != nil {
		return err
	}
	defer output.Close()
	for _, command := range commands {
		command.Stdout, command.Stderr = output, output
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := command.Start(); err != nil {
			return err
		}
		c.replicas = append(c.replicas, command)
	}
	for _, address := range c.addresses {
		for fetch(ctx, "GET", urlOf(address)+"/readyz", nil, nil) != nil {
			if !pause(ctx, 50*time.Millisecond) {
				return fmt.Errorf("the replica at %s has not become ready", address)
			}
		}
	}
	return nil
}

// freeAddresses are free for TCP and UDP. They lie below the ports that the kernel gives to outgoing connections.
func freeAddresses(count int) (found []string, err error) {
	for port := 10_000 + os.Getpid()%1000*20; len(found) < count && port < 32_768; port++ {
		address := "127.0.0.1:" + strconv.Itoa(port)
		tcp, tcpErr := net.Listen("tcp", address)
		udp, udpErr := net.ListenPacket("udp", address)
		for _, socket := range []io.Closer{tcp, udp} {
			if socket != nil {
				socket.Close()
			}
		}
		if tcpErr == nil && udpErr == nil {
			found = append(found, address)
		}
	}
	if len(found) < count {
		return nil, errors.New("too few ports are free")
	}
	return found, nil
}

func (c *cluster) stop() {
	for _, replica := range c.replicas {
		_ = replica.Process.Kill()
		_ = replica.Wait()
	}
	web.CloseIdleConnections()
	_ = os.RemoveAll(c.folder)
}

// stores connects to the replicas in turn. The first is `offset` replicas after the leader.
func (c *cluster) stores(ctx context.Context, via api, offset, count int) (stores []store, err error) {
	leader, err := c.leader(ctx, c.addresses)
	connect := c.connect
	if via == v3Client || via == v3Gateway {
		connect = etcd{}.connect
	}
	for i := 0; i < count && err == nil; i++ {
		var s store
		s, err = connect(ctx, via, c.addresses[(leader+offset+i)%len(c.addresses)])
		stores = append(stores, s)
	}
	return stores, err
}

// processorTime is what all replicas have used so far.
func (c *cluster) processorTime() (total time.Duration) {
	const tick, userTime = 10 * time.Millisecond, 11
	for _, replica := range c.replicas {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", replica.Process.Pid))
		// The program's name, in parentheses, may have spaces.
		if fields := strings.Fields(string(stat)[strings.LastIndex(string(stat), ")")+1:]); len(fields) > userTime+1 {
			user, _ := strconv.Atoi(fields[userTime])
			kernel, _ := strconv.Atoi(fields[userTime+1])
			total += time.Duration(user+kernel) * tick
		}
	}
	return total
}

// pause returns false if ctx ends first.
func pause(ctx context.Context, length time.Duration) bool {
	select {
	case <-time.After(length):
		return true
	case <-ctx.Done():
		return false
	}
}
