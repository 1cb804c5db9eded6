package main

// The clients of the world bulk. They keep their pace whatever the answers are.

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"quorumline/audit/pb"
	"quorumline/audit/rig"
)

const (
	bulkKeys, bulkWriters = 2_000_000, 400
	appendsPerGet         = 20
	bulkRetry             = 2 * time.Second
	logService            = "/quorumline.v1.Log/"
)

// bulkValues is random bytes, of which each value is a part behind its append's number.
type bulkValues []byte

func newBulkValues(seed uint64) bulkValues {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	values := make(bulkValues, 64<<20)
	rand.NewChaCha8(key).Read(values)
	return values
}

func bulkSize(n uint64) int {
	return [10]int{256, 256, 256, 256, 1024, 1024, 1024, 1024, 1024, 4096}[n*0x9e3779b97f4a7c15>>40%10]
}

func (v bulkValues) tail(n uint64) []byte { return v[n*4099%(60<<20):][:bulkSize(n)-8] }

func (v bulkValues) of(n uint64) []byte {
	return append(binary.LittleEndian.AppendUint64(make([]byte, 0, bulkSize(n)), n), v.tail(n)...)
}

// identify finds which of the appends an entry is.
func (v bulkValues) identify(e *pb.Entry, appends []BulkAppend) Sighting {
	s := Sighting{Pos: uint32(min(e.Position, math.MaxUint32))}
	if len(e.Value) >= 8 && !e.Deleted {
		n := binary.LittleEndian.Uint64(e.Value)
		if n < uint64(len(appends)) && bytes.Equal(e.Value[8:], v.tail(n)) && e.Key == bulkKey(appends[n].Key) {
			s.N = uint32(n)
		}
	}
	return s
}

func bulkKey(k uint32) string { return fmt.Sprintf("k/%07d", k) }

// drawBulkKey is close to Zipf's law with exponent 1.
func drawBulkKey() uint32 {
	return uint32(math.Exp(rand.Float64()*math.Log(bulkKeys))) * 7919 % bulkKeys
}

type bulkPipe struct {
	calls chan *pb.Call
	heard atomic.Int64 // When its replica last said that it serves.
}

type bulkLoad struct {
	*Bulk
	w       *world
	running sync.WaitGroup
	values  bulkValues
	client  uint64
	conns   [founders]*grpc.ClientConn
	pipes   [founders][3]*bulkPipe
	due     []atomic.Int64 // When each append is to be sent again.
	sent    atomic.Uint64
	oldest  atomic.Uint64 // All appends before this one are acknowledged or given up.
	session atomic.Uint64
	answers sync.Mutex
}

const givenUp = math.MaxInt64

func (w *world) connectBulk() *bulkLoad {
	total := *bulkRate * int(bulkSpan.Seconds())
	b := &Bulk{Seed: rand.Uint64(), Rate: *bulkRate, Retained: w.retained, Refusals: map[string]int{},
		Appends: make([]BulkAppend, total+1), Gets: make([]BulkGet, total/appendsPerGet+1)}
	l := &bulkLoad{Bulk: b, w: w, values: newBulkValues(b.Seed), client: rand.Uint64(), due: make([]atomic.Int64, total+1)}
	dial := func(i int) *grpc.ClientConn {
		conn := rig.Dial(address(i), nil, 3*time.Second, grpc.WithInitialWindowSize(8<<20), grpc.WithInitialConnWindowSize(16<<20),
			grpc.WithWriteBufferSize(256<<10), grpc.WithReadBufferSize(256<<10))
		context.AfterFunc(w.ctx, func() { conn.Close() })
		return conn
	}
	for i := range founders {
		l.conns[i] = dial(i)
		for k := range l.pipes[i] {
			p, conn := &bulkPipe{calls: make(chan *pb.Call, 8192)}, dial(i)
			l.pipes[i][k] = p
			l.running.Go(func() {
				for l.pipeline(p, conn); sleep(w.loading, 50*time.Millisecond); {
					l.pipeline(p, conn)
				}
			})
		}
	}
	time.Sleep(time.Second)
	for k := range b.Feeds {
		l.running.Go(func() { l.subscribe(&b.Feeds[k]) })
	}
	l.oldest.Store(1)
	l.running.Go(l.retry)
	return l
}

// pipeline holds one stream until it breaks.
func (l *bulkLoad) pipeline(p *bulkPipe, conn *grpc.ClientConn) {
	ctx, cancel := context.WithCancel(l.w.loading)
	defer cancel()
	defer p.heard.Store(0)
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, logService+"Pipeline")
	if err != nil {
		return
	}
	go func() {
		for idle := 0; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			request := &pb.PipelineRequest{}
			for len(p.calls) > 0 && len(request.Calls) < 500 {
				select {
				case call := <-p.calls:
					request.Calls = append(request.Calls, call)
				default: // The sender of the stream before has taken it.
				}
			}
			if idle++; len(request.Calls) > 0 || idle > 40 { // An empty request draws a pulse.
				if idle = 0; stream.SendMsg(request) != nil {
					return
				}
			}
		}
	}()
	for response := new(pb.PipelineResponse); stream.RecvMsg(response) == nil; {
		now := l.w.now()
		if response.Pulse.GetServing() {
			p.heard.Store(int64(now))
		} else {
			p.heard.Store(0)
		}
		l.answers.Lock()
		for _, a := range response.Answers {
			l.note(a, now)
		}
		l.answers.Unlock()
	}
}

// note records an answer. A call's tag is twice its number, and one more for a get.
func (l *bulkLoad) note(a *pb.Answer, now Time) {
	n, isGet, refusal := a.Tag>>1, a.Tag&1 == 1, a.GetError()
	switch {
	case isGet && refusal == nil:
		got, g := a.GetGet(), &l.Gets[n]
		if g.End, g.Pos = now, got.Position; got.Entry != nil {
			g.Entry = l.values.identify(got.Entry, l.Appends)
		}
		l.session.Store(max(l.session.Load(), got.Position))
	case isGet:
	case refusal != nil:
		if l.Refusals[refusal.Code.String()]++; refusal.Code == pb.Error_ID_TOO_OLD {
			l.due[n].Store(givenUp)
		} else if l.due[n].Load() != givenUp {
			l.due[n].Store(int64(now + Time(max(refusal.RetryAfterMs, 100))*time.Millisecond))
		}
	case l.Appends[n].End == 0:
		l.Appends[n].End = now
		atomic.StoreUint64(&l.Appends[n].Pos, a.GetAppend().Position)
		l.w.acked.Store(max(l.w.acked.Load(), a.GetAppend().Position))
	default:
		l.Repeats = append(l.Repeats, Sighting{uint32(a.GetAppend().Position), uint32(n)})
	}
}

// route queues a call at a replica, or at another if that one is silent and the caller cares.
func (l *bulkLoad) route(call *pb.Call, replica int, evenIfSilent bool) bool {
	for tries, now := 0, l.w.now(); tries < 12; tries, replica = tries+1, rand.IntN(founders) {
		if p := l.pipes[replica][rand.IntN(3)]; evenIfSilent || now-Time(p.heard.Load()) < 400*time.Millisecond {
			select {
			case p.calls <- call:
				return true
			default:
			}
		}
	}
	return false
}

func (l *bulkLoad) send(n uint64, replica int) {
	request := &pb.AppendRequest{Id: &pb.RequestId{Client: l.client + n%bulkWriters, Sequence: n/bulkWriters + 1},
		Writes: []*pb.Write{{Key: bulkKey(l.Appends[n].Key), Value: l.values.of(n)}}}
	if l.due[n].Store(int64(l.w.now() + bulkRetry)); !l.route(&pb.Call{Tag: n << 1, Request: &pb.Call_Append{Append: request}}, replica, false) {
		l.due[n].Store(int64(l.w.now() + 100*time.Millisecond))
	}
}

func (l *bulkLoad) get(n uint64) {
	g := &l.Gets[n]
	if g.Start, g.Key, g.Stale = l.w.now(), drawBulkKey(), rand.IntN(5) > 0; g.Stale {
		g.Seen = l.session.Load()
	}
	request := &pb.GetRequest{Key: bulkKey(g.Key), Consistency: &pb.Consistency{Stale: g.Stale, MinPosition: g.Seen}}
	l.route(&pb.Call{Tag: n<<1 | 1, Request: &pb.Call_Get{Get: request}}, rand.IntN(founders), rand.IntN(4) == 0)
}

// offer sends every append for the first time, and one in a hundred to a second replica too.
func (l *bulkLoad) offer() {
	l.Began = l.w.now()
	for n, total := uint64(1), uint64(len(l.Appends)-1); n <= total; time.Sleep(time.Millisecond) {
		for last := min(total, uint64((l.w.now()-l.Began).Seconds()*float64(l.Rate))); n <= last; n++ {
			l.Appends[n].Key, l.Appends[n].Start = drawBulkKey(), l.w.now()
			if l.send(n, int(n%bulkWriters%founders)); rand.IntN(100) == 0 {
				l.send(n, rand.IntN(founders))
			}
			if l.sent.Store(n); n%appendsPerGet == 0 {
				l.get(n / appendsPerGet)
			}
		}
	}
	l.Ended = l.w.now()
}

// retry sends again what was refused or is overdue, oldest first, at no more than the load's rate.
func (l *bulkLoad) retry() {
	for sleep(l.w.loading, 50*time.Millisecond) {
		for n, budget, now := l.oldest.Load(), l.Rate/20, int64(l.w.now()); n <= l.sent.Load() && budget > 0; n++ {
			if due := l.due[n].Load(); due == givenUp || atomic.LoadUint64(&l.Appends[n].Pos) != 0 {
				l.oldest.CompareAndSwap(n, n+1)
			} else if due < now {
				budget--
				l.send(n, rand.IntN(founders))
			}
		}
	}
}

func (l *bulkLoad) settled() bool { return l.oldest.Load() == uint64(len(l.Appends)) }

func (l *bulkLoad) sight(seen []Sighting, entries []*pb.Entry) []Sighting {
	for _, e := range entries {
		seen = append(seen, l.values.identify(e, l.Appends))
	}
	return seen
}

// subscribe collects the log. It moves to another replica every 12 s, and from one that is silent.
func (l *bulkLoad) subscribe(feed *[]Sighting) {
	const silence = 1500 * time.Millisecond
	for next := uint64(1); sleep(l.w.loading, 20*time.Millisecond); {
		ctx, cancel := context.WithTimeout(l.w.loading, 12*time.Second)
		silent := time.AfterFunc(silence, cancel)
		if stream, err := l.conns[rand.IntN(founders)].NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, logService+"Subscribe"); err == nil {
			stream.SendMsg(&pb.SubscribeRequest{From: next})
			for response := new(pb.SubscribeResponse); stream.RecvMsg(response) == nil; silent.Reset(silence) {
				if *feed = l.sight(*feed, response.Entries); len(*feed) > 0 {
					next = uint64((*feed)[len(*feed)-1].Pos) + 1
				}
			}
		}
		cancel()
	}
}

// insist makes a call for up to 30 tries. Only TRIMMED is not tried again.
func (l *bulkLoad) insist(i int, method string, request, response any) (err error) {
	for range 30 {
		err = l.conns[i].Invoke(l.w.briefly(10*time.Second), logService+method, request, response)
		if err == nil || rig.Refusal(err).GetCode() == pb.Error_TRIMMED {
			break
		}
		time.Sleep(500 * time.Millisecond)
	}
	return err
}

// readBack reads a replica's retained log and all its keys.
func (l *bulkLoad) readBack(i int) {
	c := &l.Copies[i]
	for from, restarts := uint64(0), 0; c.LogAt == 0; {
		var page pb.ReadResponse
		err := l.insist(i, "Read", &pb.ReadRequest{From: from, Consistency: &pb.Consistency{Stale: from != 0}}, &page)
		if rig.Refusal(err).GetCode() == pb.Error_TRIMMED && restarts < 30 { // Under the reader. What is left must still be the retention.
			from, c.Log, restarts = 0, nil, restarts+1
		} else if !l.w.probe("D30", err == nil, "the log of %s can be read back (%v)", name(i), err) {
			return
		} else if from, c.Log = page.Next, l.sight(c.Log, page.Entries); from > page.Position {
			c.LogAt = max(1, page.Position)
		}
	}
	for request := (&pb.ListRequest{Consistency: &pb.Consistency{Stale: true, MinPosition: c.LogAt}}); c.KeysAt == 0; {
		var page pb.ListResponse
		if err := l.insist(i, "List", request, &page); !l.w.probe("D30", err == nil, "the keys of %s can be listed (%v)", name(i), err) {
			return
		}
		if c.Keys, request.Page = l.sight(c.Keys, page.Entries), page.NextPage; len(page.NextPage) == 0 {
			c.KeysAt = max(1, page.Position)
		}
	}
}
