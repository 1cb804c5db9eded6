package torn

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quorumline/audit/pb"
	"quorumline/audit/torn/check"
)

type load struct {
	stopping atomic.Bool
	workers  sync.WaitGroup
	c        *cluster

	mu   sync.Mutex
	kept []letter // To be sent again much later.
}

func startLoad(c *cluster) *load {
	l := &load{c: c}
	repeat := func(workers int, every time.Duration, work func(*client)) {
		if options.Short {
			workers = (workers + shortShare - 1) / shortShare
		}
		for range workers {
			me := c.client(c.app)
			l.workers.Go(func() {
				for !l.stopping.Load() {
					next := time.After(time.Duration(me.random.Int64N(int64(2 * every))))
					work(me)
					<-next
				}
			})
		}
	}
	repeat(130, 150*time.Millisecond, l.write)
	repeat(4, 100*time.Millisecond, l.resend)
	repeat(10, 300*time.Millisecond, writeOnce)
	repeat(2, 300*time.Millisecond, writeAsForgotten)
	repeat(4, 500*time.Millisecond, writeInOrder)
	repeat(2, 500*time.Millisecond, writeByCommand)
	repeat(18, 100*time.Millisecond, compareAndSet)
	repeat(10, 300*time.Millisecond, holdLease)
	repeat(40, 100*time.Millisecond, readSomething)
	repeat(6, 300*time.Millisecond, func(me *client) { subscribe(me, pick(me.random, "w/", "w/k/1", check.Registers)) })
	repeat(1, time.Second, loseRights)
	return l
}

// stop ends the load, and then retries appends from all through the run.
func (l *load) stop() {
	l.stopping.Store(true)
	l.workers.Wait()
	for range 100 {
		me := l.c.client(l.c.app)
		l.workers.Go(func() {
			for range 5 {
				l.resend(me)
			}
		})
	}
	l.workers.Wait()
}

func (c *client) anyKey() string { return fmt.Sprint("w/k/", c.random.IntN(300)) }

func (c *client) anyRegister() string { return fmt.Sprint(check.Registers, c.random.IntN(8)) }

// batch begins with a unique value, by which it can be found in the log even if it is never answered.
func (c *client) batch() *pb.AppendRequest {
	size := pick(c.random, 0, 100, 100, 1000)
	if c.random.IntN(2000) == 0 {
		size = 300_000
	}
	r := &pb.AppendRequest{Writes: []*pb.Write{{Key: c.anyKey(), Value: unique(size)}}}
	for range pick(c.random, 0, 0, 0, 0, 0, 0, 1, 4) {
		r.Writes = append(r.Writes, pick(c.random,
			&pb.Write{Key: c.anyKey(), Value: unique(0)}, &pb.Write{Key: c.anyKey(), Delete: true}, &pb.Write{Value: unique(0)}))
	}
	return r
}

// write takes a new identity each time, so that the cluster has to forget old ones before their last retries.
func (l *load) write(me *client) {
	me.identity, me.born = rand.Uint64(), recentPosition.Load()
	letter := me.prepare(me.batch())
	me.deliver(letter)
	if me.random.IntN(20) == 0 {
		l.keep(letter)
	}
}

func (l *load) keep(letter letter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.kept = append(l.kept, letter)
}

func (l *load) resend(me *client) {
	l.mu.Lock()
	kept := l.kept
	l.mu.Unlock()
	if len(kept) > 0 {
		me.deliver(pick(me.random, kept...))
	}
}

// writeOnce never retries, so a refusal must be final.
func writeOnce(me *client) { me.prepare(me.batch()).send(me.anyNode(), me.random.IntN(2) == 0) }

// writeAsForgotten takes an identity that is too old, once any has been forgotten.
func writeAsForgotten(me *client) {
	me.identity, me.born = rand.Uint64(), 1
	writeOnce(me)
}

// writeByCommand goes through the project's own client, with so little time that it often gives up.
func writeByCommand(me *client) {
	me.appendByCommand(me.anyKey(), unique(0), pick(me.random, "150ms", "2s"), me.anyNode(), me.anyNode())
}

func (c *client) appendByCommand(key string, value []byte, timeout string, through ...*node) {
	attempt := check.Attempt{Node: "command", Start: now(), Code: check.NoAnswer}
	output, err := exec.Command(options.Binary, "append", "--key", key, string(value), "--endpoints", addresses(through),
		"--credentials", c.service.dir, "--timeout", timeout).Output()
	const nothingWritten = 5
	if exit, failed := errors.AsType[*exec.ExitError](err); failed && exit.ExitCode() == nothingWritten {
		attempt.Code = "UNAVAILABLE"
	} else if err == nil {
		attempt.Code = check.OK
		attempt.Position, _ = strconv.ParseUint(strings.TrimSpace(string(output)), 10, 64)
	}
	attempt.End = now()
	note(&history.Appends, check.Append{
		ID: digest(value), Service: c.service.name, Writes: []check.Entry{{Key: key, Value: digest(value)}}, Attempts: []check.Attempt{attempt},
	})
}

// writeInOrder sends three appends at once, each naming the one before.
func writeInOrder(me *client) {
	var all sync.WaitGroup
	for i := range 3 {
		r := me.batch()
		if i > 0 {
			r.After = me.sequence
		}
		letter, courier := me.prepare(r), me.client(me.service)
		all.Go(func() { courier.deliver(letter) })
	}
	all.Wait()
}

// compareAndSet sends some of its appends twice, since a failure too must be repeated.
func compareAndSet(me *client) {
	key := me.anyRegister()
	read, answered := me.read(me.anyNode(), check.Read{Kind: "get", Key: key})
	if !answered {
		return
	}
	r := put(key)
	r.Conditions = []*pb.Condition{{Key: key}}
	for _, e := range read.Entries {
		r.Conditions[0].Position = e.Position
	}
	r.Writes = append(r.Writes, me.batch().Writes...)
	letter := me.prepare(r)
	for range pick(me.random, 1, 1, 2) {
		me.deliver(letter)
	}
}

// holdLease fights for a lease and writes under it. Then it releases it, or oversleeps, and writes on.
func holdLease(me *client) {
	acquire := &pb.Acquire{Key: fmt.Sprint(check.LeasedKeys, me.random.IntN(6)), Value: unique(0), TtlMs: pick[uint64](me.random, 1000, 2000, 4000)}
	won := me.insist(&pb.AppendRequest{Lease: &pb.AppendRequest_Acquire{Acquire: acquire}})
	if won.Code != check.OK {
		return
	}
	token := won.Position
	write := func(key string, tiedTo uint64) string {
		r := put(key)
		r.Holding, r.Writes[0].Lease = token, tiedTo
		return me.insist(r).Code
	}
	renew := func() { me.insist(&pb.AppendRequest{Lease: &pb.AppendRequest_Renew{Renew: token}}) }
	write(fmt.Sprint(check.LeasedKeys, "tied/", token), token)
	for range me.random.IntN(3) {
		renew()
		write("w/fenced", 0)
	}
	if me.random.IntN(2) == 0 {
		me.insist(&pb.AppendRequest{Lease: &pb.AppendRequest_Release{Release: token}})
	}
	eventually(func() bool { return write("w/fenced", 0) != check.OK })
	renew()
}

func readSomething(me *client) {
	r := pick(me.random,
		check.Read{Kind: "get", Key: me.anyKey()}, check.Read{Kind: "get", Key: me.anyKey()},
		check.Read{Kind: "get", Key: me.anyKey()}, check.Read{Kind: "get", Key: me.anyRegister()},
		check.Read{Kind: "list", Key: pick(me.random, "w/k/2", check.LeasedKeys, check.Registers)},
		check.Read{Kind: "range", Key: pick(me.random, "w/k/10", check.Registers), From: me.recently(300)})
	r.Stale = me.random.IntN(2) == 0
	if me.random.IntN(10) == 0 {
		me.session = 0 // A new session, which a replica that is far behind may answer.
	}
	me.read(me.anyNode(), r)
}

func (c *client) recently(within uint64) uint64 {
	position := recentPosition.Load()
	return position + 1 - c.random.Uint64N(min(position, within)+1)
}

// subscribe follows one node for a while, from a snapshot or from where the session left off.
func subscribe(me *client, prefix string) {
	n := me.anyNode()
	feed := check.Feed{Node: n.name, Service: me.service.name, Prefix: prefix, From: me.session + 1, Snapshot: me.random.IntN(3) == 0}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(1+me.random.IntN(5))*time.Second)
	defer cancel()
	stream, err := me.service.at(n).open(ctx, "Log/Subscribe", &pb.SubscribeRequest{From: feed.From, Prefix: prefix, Snapshot: feed.Snapshot})
	for err == nil {
		var r pb.SubscribeResponse
		if err = stream.RecvMsg(&r); err == nil {
			part := check.Part{At: now(), Snapshot: r.Part == pb.SubscribeResponse_SNAPSHOT, Position: r.Position, Entries: entries(r.Entries...)}
			feed.Parts, me.session = append(feed.Parts, part), max(me.session, r.Position)
		}
	}
	if len(feed.Parts) > 0 {
		note(&history.Feeds, feed)
	}
}

// loseRights revokes a new service while it writes, reads and subscribes everywhere.
func loseRights(me *client) {
	me.sequence++
	doomed := me.certify(fmt.Sprint("brief", me.sequence))
	defer doomed.hangUp()
	me.grant(doomed.name, "write w/k/")
	var over atomic.Bool
	defer over.Store(true)
	follow := func(c *client) { c.session = recentPosition.Load(); subscribe(c, "w/k/") }
	list := func(c *client) { c.read(c.anyNode(), check.Read{Kind: "list", Key: "w/k/10", Stale: true}) }
	scan := func(c *client) { c.read(c.anyNode(), check.Read{Kind: "range", Key: "w/k/", From: c.recently(20)}) }
	write := func(c *client) { c.prepare(put(c.anyKey())).send(c.anyNode(), c.random.IntN(2) == 0) }
	for _, work := range []func(*client){follow, follow, follow, list, scan, write, write, write, write} {
		c := me.client(doomed)
		go func() {
			for ; !over.Load(); time.Sleep(100 * time.Millisecond) {
				work(c)
			}
		}()
	}
	time.Sleep(2 * time.Second)
	me.grant(doomed.name, "")
	time.Sleep(2 * time.Second)
}
