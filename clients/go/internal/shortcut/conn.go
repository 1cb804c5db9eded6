package shortcut

import (
	"cmp"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// Conn is a TCP connection that can take a shortcut. Until Open, reads and writes pass straight through.
type Conn struct {
	net.Conn
	writing sync.Mutex // Keeps the writes to the socket in order.

	mu                 sync.Mutex
	written, read      crossed // The bytes that have passed straight through.
	machine            *machine
	began              time.Time
	udp                *net.UDPConn
	datagram           []byte
	timer              *time.Timer
	timerAt            time.Duration
	isReadingTCP       bool
	readErr, writeErr  error
	canRead, canWrite  sync.Cond
	wantsTCP, feedsTCP sync.Cond
}

// Wrap takes a TCP connection over.
func Wrap(tcp net.Conn) *Conn {
	c := &Conn{Conn: tcp}
	c.canRead.L, c.canWrite.L, c.wantsTCP.L, c.feedsTCP.L = &c.mu, &c.mu, &c.mu, &c.mu
	return c
}

// Open begins to try UDP, with the token that the node has sent. Call it once. After an error the connection stays on TCP.
func (c *Conn) Open(token uint64) error {
	local, isLocalTCP := c.LocalAddr().(*net.TCPAddr)
	peer, isPeerTCP := c.RemoteAddr().(*net.TCPAddr)
	if !isLocalTCP || !isPeerTCP {
		return errors.ErrUnsupported
	}
	udp, err := net.DialUDP("udp", &net.UDPAddr{IP: local.IP, Zone: local.Zone}, (*net.UDPAddr)(peer))
	if err != nil {
		return err
	}
	_ = udp.SetReadBuffer(socketBufferBytes) // The default will do.
	c.mu.Lock()
	defer c.mu.Unlock()
	// The deadline ends a read that is under way, which would miss what comes over UDP.
	if err := c.Conn.SetReadDeadline(time.Unix(1, 0)); err != nil {
		return errors.Join(err, udp.Close())
	}
	c.machine, c.udp, c.began = newMachine(flagFromClient, token, c.written, c.read), udp, time.Now()
	c.timer = time.AfterFunc(0, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.timerAt = never
		c.pump()
	})
	go c.readUDP()
	go c.writeTCP()
	return nil
}

// Hurry says that a call is about to be written. Without calls a connection stays on TCP.
func (c *Conn) Hurry() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.machine != nil {
		c.machine.hurry(time.Since(c.began))
	}
}

func (c *Conn) Read(into []byte) (count int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.machine == nil {
		c.mu.Unlock()
		count, err = c.Conn.Read(into)
		if c.mu.Lock(); c.machine == nil {
			c.read.extend(into[:count])
			return count, err
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			err = nil
		}
		c.readErr = cmp.Or(c.readErr, c.machine.handleTCP(time.Since(c.began), into[:count]), err)
	}
	if !c.isReadingTCP {
		c.isReadingTCP, c.readErr = true, cmp.Or(c.readErr, c.Conn.SetReadDeadline(time.Time{}))
		go c.readTCP()
	}
	for len(c.machine.receiver.readable()) == 0 {
		if c.readErr != nil {
			return 0, c.readErr
		}
		c.canRead.Wait()
	}
	count = c.machine.read(time.Since(c.began), into)
	c.wantsTCP.Signal()
	c.pump()
	return count, nil
}

func (c *Conn) Write(data []byte) (count int, err error) {
	c.mu.Lock()
	if c.machine == nil {
		c.written.extend(data)
		c.writing.Lock()
		defer c.writing.Unlock()
		c.mu.Unlock()
		return c.Conn.Write(data)
	}
	defer c.mu.Unlock()
	for count < len(data) && c.writeErr == nil {
		if part := min(len(data)-count, c.machine.sender.room()); part > 0 {
			c.machine.write(data[count : count+part])
			count += part
			c.pump()
		} else {
			c.canWrite.Wait()
		}
	}
	return count, c.writeErr
}

// Close may drop bytes that have not been acknowledged.
func (c *Conn) Close() error {
	err := c.Conn.Close() // First, since that ends a write that holds the locks.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readErr, c.writeErr = net.ErrClosed, net.ErrClosed
	if c.machine != nil {
		c.timer.Stop()
		_ = c.udp.Close() // It fails only the second time.
	}
	for _, waiters := range []*sync.Cond{&c.canRead, &c.canWrite, &c.wantsTCP, &c.feedsTCP} {
		waiters.Broadcast()
	}
	return err
}

// pump sends what is due, sets the timer, and wakes whoever can go on.
func (c *Conn) pump() {
	now := time.Since(c.began)
	for more := c.writeErr == nil; more; {
		if c.datagram, more = c.machine.pollDatagram(now, c.datagram[:0]); more {
			_, _ = c.udp.Write(c.datagram) // One that the socket refuses is lost.
		}
	}
	// Ringing early costs less than moving the timer for every packet.
	if next := c.machine.nextTick(now); next < c.timerAt && c.writeErr == nil {
		c.timerAt = next
		c.timer.Reset(next - now)
	}
	if c.machine.hasTCPOutput(now) {
		c.feedsTCP.Signal()
	}
	if len(c.machine.receiver.readable()) > 0 || c.readErr != nil {
		c.canRead.Signal()
	}
	if c.machine.sender.room() > 0 || c.writeErr != nil {
		c.canWrite.Signal()
	}
}

func (c *Conn) readUDP() {
	for datagram := make([]byte, datagramBytesMax); ; {
		// Any other error comes from an ICMP message.
		count, err := c.udp.Read(datagram)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		c.mu.Lock()
		c.machine.handleDatagram(time.Since(c.began), datagram[:max(count, 0)])
		c.pump()
		c.mu.Unlock()
	}
}

func (c *Conn) readTCP() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for data := make([]byte, frameBytesMax); c.readErr == nil; {
		if len(c.machine.receiver.readable()) > 0 {
			c.wantsTCP.Wait()
			continue
		}
		c.mu.Unlock()
		count, err := c.Conn.Read(data)
		c.mu.Lock()
		c.readErr = cmp.Or(c.readErr, c.machine.handleTCP(time.Since(c.began), data[:count]), err)
		c.pump()
	}
}

func (c *Conn) writeTCP() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.writeErr == nil {
		if !c.machine.hasTCPOutput(time.Since(c.began)) {
			c.feedsTCP.Wait()
			continue
		}
		data := c.machine.takeTCPOutput()
		c.mu.Unlock()
		c.writing.Lock()
		_, err := c.Conn.Write(data)
		c.writing.Unlock()
		c.mu.Lock()
		c.writeErr = cmp.Or(c.writeErr, err)
		c.pump()
	}
}
