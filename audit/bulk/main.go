// A bulk load under faults, and a check of every answer. It shares only proto/ with the product.
package main

import (
	"bytes"
	"context"
	crand "crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"quorumline/audit/pb"
)

var (
	bin      = flag.String("binary", "", "")
	out      = flag.String("out", "", "")
	rate     = flag.Int("rate", 50000, "")
	seconds  = flag.Int("seconds", 80, "")
	retained = flag.Int("retained", 2000000000, "")
	delay    = flag.Int("delay", 20, "ms each way between replicas")
	began    = time.Now()
	pool     = make([]byte, 64<<20)
	mu       sync.Mutex
	broken   = map[string]int{}
	counts   = map[string]int{}
	nodes    [7]*node
	over     atomic.Bool
)

const keys, writers = 2000000, 400

func now() int64 { return int64(time.Since(began)) + 1 }
func must(err error) {
	if err != nil {
		fmt.Println("NO VERDICT", err)
		os.Exit(2)
	}
}
func say(f string, a ...any) {
	fmt.Printf("%6.1f %.400s\n", time.Since(began).Seconds(), fmt.Sprintf(f, a...))
}
func bad(rule, f string, a ...any) {
	mu.Lock()
	defer mu.Unlock()
	if broken[rule]++; broken[rule] <= 3 {
		say("BROKEN "+rule+": "+f, a...)
	}
}
func count(what string, n int) { mu.Lock(); counts[what] += n; mu.Unlock() }
func sh(s string) {
	t, err := exec.Command("sh", "-c", s).CombinedOutput()
	if err != nil {
		must(fmt.Errorf("%s: %s", s, t))
	}
}

type node struct {
	i, boot  int
	cmd      *exec.Cmd
	done     chan struct{}
	expected *atomic.Bool
	pipes    []*pipe
	cut      *atomic.Bool
	slow     *atomic.Int64
	conn     *grpc.ClientConn
}

func (n *node) env() []string {
	return append(os.Environ(), "QUORUMLINE_ANCHOR_DIR="+*out+"/anchors", fmt.Sprint("QUORUMLINE_BOOT=r", n.i, n.boot))
}
func (n *node) config() string { return fmt.Sprint(*out, "/c/r", n.i, "/config.toml") }
func (n *node) start() {
	c := exec.Command(*bin, "serve", "--config", n.config())
	c.Env = n.env()
	c.Stderr, _ = os.OpenFile(fmt.Sprint(*out, "/r", n.i, ".log"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	must(c.Start())
	done, expected := make(chan struct{}), new(atomic.Bool)
	n.cmd, n.done, n.expected = c, done, expected
	go func() {
		if err := c.Wait(); !expected.Load() {
			bad("no replica exits by itself", "r%d %v", n.i, err)
		}
		close(done)
	}()
}
func (n *node) stop(s syscall.Signal) { n.expected.Store(true); n.cmd.Process.Signal(s); <-n.done }
func (n *node) ready(limit time.Duration) bool {
	web := http.Client{Timeout: 2 * time.Second}
	for end := time.Now().Add(limit); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if r, err := web.Get(fmt.Sprint("http://127.0.0.1:", 7400+n.i, "/readyz")); err == nil {
			if r.Body.Close(); r.StatusCode == 200 {
				return true
			}
		}
	}
	return false
}
func (n *node) dial() *grpc.ClientConn {
	c, err := grpc.NewClient(fmt.Sprint("passthrough:///127.0.0.1:", 7400+n.i), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithDisableRetry(),
		grpc.WithInitialWindowSize(8<<20), grpc.WithInitialConnWindowSize(16<<20), grpc.WithWriteBufferSize(256<<10), grpc.WithReadBufferSize(256<<10), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: 50 * time.Millisecond}, MinConnectTimeout: 3 * time.Second}))
	must(err)
	return c
}

// One append. Its value is made from its number, so every entry names its request.
type app struct {
	t0, t1, due atomic.Int64
	at          atomic.Uint64
	key         uint32
}
type read struct {
	t0, t1        int64
	key           uint32
	stale         bool
	least, at, of uint64
}

var (
	apps       []app
	reads      []read
	log        []atomic.Uint32 // The number of the append at each position.
	sent, seen atomic.Uint64
	identity   = rand.Uint64()
)

func size(s uint64) int {
	return [10]int{256, 256, 256, 256, 1024, 1024, 1024, 1024, 1024, 4096}[s*0x9e3779b97f4a7c15>>40%10]
}
func tail(s uint64) []byte { return pool[s*4099%(60<<20):][:size(s)-8] }
func name(k uint32) string { return fmt.Sprintf("k/%07d", k) }
func drawKey() uint32      { return uint32(math.Exp(rand.Float64()*math.Log(keys))) * 7919 % keys } // About Zipf with exponent 1.
func raise(a *atomic.Uint64, to uint64) {
	for old := a.Load(); old < to && !a.CompareAndSwap(old, to); old = a.Load() {
	}
}
func entry(e *pb.Entry, from int) {
	var s uint64
	if len(e.Value) >= 8 {
		s = binary.LittleEndian.Uint64(e.Value)
	}
	if s == 0 || s > sent.Load() || !bytes.Equal(e.Value[8:], tail(s)) || e.Key != name(apps[s].key) || e.Position >= uint64(len(log)) {
		bad("an entry is one that was sent, byte for byte", "r%d at %d", from, e.Position)
	} else if !log[e.Position].CompareAndSwap(0, uint32(s)) && log[e.Position].Load() != uint32(s) {
		bad("one entry at a position", "r%d at %d", from, e.Position)
	}
}

type pipe struct {
	calls chan *pb.Call
	heard atomic.Int64
}

func (p *pipe) run(n *node) {
	for conn := n.dial(); ; time.Sleep(50 * time.Millisecond) {
		ctx, cancel := context.WithCancel(context.Background())
		s, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, "/quorumline.v1.Log/Pipeline")
		if err == nil {
			go func() {
				for idle := 0; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
					r := &pb.PipelineRequest{}
					for len(p.calls) > 0 && len(r.Calls) < 500 {
						select {
						case c := <-p.calls:
							r.Calls = append(r.Calls, c)
						default:
						}
					}
					if idle++; len(r.Calls) > 0 || idle > 40 {
						if idle = 0; s.SendMsg(r) != nil {
							return
						}
					}
				}
			}()
		}
		for err == nil {
			r := &pb.PipelineResponse{}
			if err = s.RecvMsg(r); err != nil {
				break
			}
			t := now()
			if r.Pulse.GetServing() {
				p.heard.Store(t)
			} else {
				p.heard.Store(0)
			}
			for _, a := range r.Answers {
				answer(a, n.i, t)
			}
		}
		p.heard.Store(0)
		cancel()
	}
}
func answer(a *pb.Answer, from int, t int64) {
	i := a.Tag >> 1
	if e := a.GetError(); e != nil {
		count(fmt.Sprint([]string{"append ", "read "}[a.Tag&1], e.Code), 1)
		if a.Tag&1 == 0 {
			if c := e.Code; c != pb.Error_BUSY && c != pb.Error_UNAVAILABLE && c != pb.Error_OUTCOME_UNKNOWN && c != pb.Error_ID_TOO_OLD {
				bad("no other refusal", "%v", e)
			}
			apps[i].due.Store(t + int64(max(e.RetryAfterMs, 100))*1e6)
			if e.Code == pb.Error_ID_TOO_OLD {
				apps[i].due.Store(math.MaxInt64)
			}
		}
	} else if a.Tag&1 == 1 {
		g := a.GetGet()
		if g.Entry != nil {
			entry(g.Entry, from)
		}
		reads[i].at, reads[i].of, reads[i].t1 = g.Position, g.Entry.GetPosition(), t
		raise(&seen, g.Position)
	} else if at := a.GetAppend().Position; apps[i].at.CompareAndSwap(0, at) {
		apps[i].t1.Store(t)
	} else if count("second answers", 1); apps[i].at.Load() != at {
		bad("a retry gets the first outcome", "%d: %d and %d", i, at, apps[i].at.Load())
	}
}
func route(c *pb.Call, home int, any bool) bool {
	for k, t := 0, now(); k < 12; k, home = k+1, rand.IntN(7) {
		if p := nodes[home].pipes[rand.IntN(3)]; any || t-p.heard.Load() < 4e8 {
			select {
			case p.calls <- c:
				return true
			default:
			}
		}
	}
	return false
}
func send(s uint64, home int, late bool) {
	v := append(binary.LittleEndian.AppendUint64(make([]byte, 0, size(s)), s), tail(s)...)
	c := &pb.Call{Tag: s << 1, Backlog: late, Request: &pb.Call_Append{Append: &pb.AppendRequest{Id: &pb.RequestId{Client: identity + s%writers, Sequence: s/writers + 1}, Writes: []*pb.Write{{Key: name(apps[s].key), Value: v}}}}}
	if apps[s].due.Store(now() + 2e9); !route(c, home, false) {
		apps[s].due.Store(now() + 1e8)
	}
}

func collect(first int) {
	for next, i := uint64(1), first; !over.Load(); i = rand.IntN(7) {
		ctx, cancel := context.WithTimeout(context.Background(), 12*time.Second)
		silent := time.AfterFunc(1500*time.Millisecond, cancel)
		s, err := nodes[i].conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/quorumline.v1.Log/Subscribe")
		if err == nil {
			s.SendMsg(&pb.SubscribeRequest{From: next})
			s.CloseSend()
		}
		for err == nil {
			r := &pb.SubscribeResponse{}
			if err = s.RecvMsg(r); err == nil {
				silent.Reset(1500 * time.Millisecond)
				for _, e := range r.Entries {
					if e.Position != next {
						bad("a subscription has no gap or repeat", "r%d %d for %d", i, e.Position, next)
					}
					entry(e, i)
					next = e.Position + 1
				}
				count("entries by subscription", len(r.Entries))
			}
		}
		cancel()
		time.Sleep(20 * time.Millisecond)
	}
}

func faults() {
	o := rand.Perm(7)
	var all sync.WaitGroup
	at := func(from, to float64, i int, kind string) {
		all.Go(func() {
			n, unit := nodes[o[i]], float64(*seconds)/80*1e9
			time.Sleep(time.Duration(from * unit))
			say("%s r%d", kind, n.i)
			nap := func() { time.Sleep(time.Duration((to - from) * unit)) }
			switch kind {
			case "kill", "reboot":
				n.stop(syscall.SIGKILL)
				if kind == "reboot" {
					n.boot++
				}
				nap()
				n.start()
			case "term":
				n.stop(syscall.SIGTERM)
				nap()
				n.start()
			case "pause":
				n.cmd.Process.Signal(syscall.SIGSTOP)
				nap()
				n.cmd.Process.Signal(syscall.SIGCONT)
			case "cut":
				n.cut.Store(true)
				nap()
				n.cut.Store(false)
			case "slow":
				n.slow.Store(1e9)
				nap()
				n.slow.Store(0)
			case "wipe":
				n.stop(syscall.SIGKILL)
				os.RemoveAll(fmt.Sprint(*out, "/c/r", n.i, "/data"))
				c := exec.Command(*bin, "rejoin", "--config", n.config())
				c.Env = n.env()
				must(c.Run())
				n.start()
			}
			say("back r%d", n.i)
		})
	}
	at(6, 10, 0, "kill")
	at(15, 25, 1, "pause")
	at(20, 26, 2, "cut")
	at(34, 39, 3, "reboot")
	at(35, 38, 4, "kill")
	at(36, 40, 5, "pause")
	at(45, 48, 2, "slow")
	at(50, 52, 6, "term")
	at(58, 58, 0, "wipe")
	at(66, 70, 1, "cut")
	all.Wait()
}

func main() {
	flag.Parse()
	debug.SetGCPercent(300)
	isRelay := os.Getenv("RELAY") != ""
	if !isRelay {
		must(os.Mkdir(*out, 0o700))
		must(os.WriteFile(*out+"/flags", make([]byte, 4096), 0o600))
	}
	file, _ := os.OpenFile(*out+"/flags", os.O_RDWR, 0)
	flags, err := syscall.Mmap(int(file.Fd()), 0, 4096, 3, syscall.MAP_SHARED)
	must(err)
	for i := range nodes {
		nodes[i] = &node{i: i, cut: (*atomic.Bool)(unsafe.Pointer(&flags[i*16])), slow: (*atomic.Int64)(unsafe.Pointer(&flags[i*16+8]))}
	}
	if isRelay { // One process for each replica's outgoing routes.
		me := nodes[os.Getenv("RELAY")[0]-'0']
		for _, m := range nodes {
			if m != me {
				relay(me, m)
			}
		}
		select {}
	}
	for i := range nodes {
		r := exec.Command(os.Args[0], os.Args[1:]...)
		r.Env, r.Stdout = append(os.Environ(), fmt.Sprint("RELAY=", i), "GOMAXPROCS=3"), os.Stdout
		must(r.Start())
	}
	crand.Read(pool)
	total := *rate * *seconds
	apps, log, reads = make([]app, total+1), make([]atomic.Uint32, 2*total+2), make([]read, total/20+1)
	w := []string{"init", "--open", "--out", *out + "/c"}
	for i := range nodes {
		w = append(w, fmt.Sprintf("--member=r%d=127.0.0.1:%d,127.0.0.1:%d", i, 7600+i, 7400+i))
	}
	c := exec.Command(*bin, w...)
	c.Env = nodes[0].env()
	must(c.Run())
	for _, n := range nodes {
		t, _ := os.ReadFile(n.config())
		routes := "[routes]\n"
		for _, m := range nodes {
			if m != n && *delay > 0 {
				routes += fmt.Sprintf("r%d = \"127.0.0.1:%d\"\n", m.i, 8000+10*n.i+m.i)
			}
		}
		t = []byte(strings.Replace(string(t), "[routes]\n", routes, 1))
		must(os.WriteFile(n.config(), []byte(strings.Replace(string(t), "retained_bytes = 2000000000", fmt.Sprint("retained_bytes = ", *retained), 1)), 0o600))
		n.start()
		n.conn = n.dial()
		for range 3 {
			p := &pipe{calls: make(chan *pb.Call, 8192)}
			n.pipes = append(n.pipes, p)
			go p.run(n)
		}
	}
	for _, n := range nodes {
		if !n.ready(time.Minute) {
			must(fmt.Errorf("r%d did not start", n.i))
		}
	}
	time.Sleep(time.Second)
	go collect(0)
	go collect(3)
	var low atomic.Uint64
	go func() { // Sends again what is refused, or unanswered for 2 s.
		for low.Store(1); !over.Load(); time.Sleep(50 * time.Millisecond) {
			for s, budget, t, settled := low.Load(), *rate/20, now(), true; s <= sent.Load() && budget > 0; s++ {
				due := apps[s].due.Load()
				if apps[s].at.Load() != 0 || due == math.MaxInt64 {
					if settled {
						low.Store(s + 1)
					}
				} else if settled = false; due != 0 && due < t {
					budget--
					send(s, rand.IntN(7), false)
					count("retries", 1)
				}
			}
		}
	}()
	var f sync.WaitGroup
	f.Go(faults)
	start := now()
	say("load")
	for s := uint64(1); s <= uint64(total); time.Sleep(time.Millisecond) {
		for t := now(); s <= uint64(total) && s <= uint64(float64(t-start)*float64(*rate)/1e9); s++ {
			apps[s].key = drawKey()
			apps[s].t0.Store(now())
			sent.Store(s)
			if send(s, int(s%writers%7), false); rand.IntN(100) == 0 {
				send(s, rand.IntN(7), false)
			}
			if s%20 == 0 {
				r := &reads[s/20]
				if r.t0, r.key, r.stale = now(), drawKey(), rand.IntN(5) > 0; r.stale {
					r.least = seen.Load()
				}
				route(&pb.Call{Tag: s/20<<1 | 1, Request: &pb.Call_Get{Get: &pb.GetRequest{Key: name(r.key), Consistency: &pb.Consistency{Stale: r.stale, MinPosition: r.least}}}}, rand.IntN(7), rand.IntN(4) == 0)
			}
		}
	}
	stop := now()
	f.Wait()
	say("the load has ended; killing all") // With appends still open.
	for _, n := range nodes {
		n.expected.Store(true)
		n.cmd.Process.Kill()
	}
	for _, n := range nodes {
		<-n.done
		n.start()
	}
	for end := now() + 60e9; low.Load() <= uint64(total) && now() < end; {
		time.Sleep(100 * time.Millisecond)
	}
	say("settled")
	time.Sleep(3 * time.Second)
	over.Store(true)
	var ends [7]uint64
	var listed [7][]uint64
	for _, n := range nodes {
		f.Go(func() {
			if !n.ready(60 * time.Second) {
				bad("every replica comes back", "r%d", n.i)
				return
			}
			call := func(m string, q, r any) bool {
				for range 30 {
					ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
					err := n.conn.Invoke(ctx, "/quorumline.v1.Log/"+m, q, r)
					if cancel(); err == nil {
						return true
					}
					if q, is := q.(*pb.ReadRequest); is && strings.Contains(err.Error(), "trimmed") && q.From != 0 {
						say("r%d from %d: %v", n.i, q.From, err)
						q.From = 0
						continue
					}
					count("read back again: "+fmt.Sprintf("%.90s", err), 1)
					time.Sleep(500 * time.Millisecond)
				}
				bad("every replica can be read", "r%d %s", n.i, m)
				return false
			}
			kept, first := 0, uint64(0)
			for from := uint64(0); ; {
				r := &pb.ReadResponse{}
				q := &pb.ReadRequest{From: from, Consistency: &pb.Consistency{Stale: from != 0}}
				if !call("Read", q, r) {
					return
				}
				if q.From == 0 {
					from, kept, first = 0, 0, 0
				} // The oldest entries were trimmed meanwhile. What is left must still be the retention.
				for _, e := range r.Entries {
					if from != 0 && e.Position != from {
						bad("the log has no gap", "r%d %d", n.i, from)
					}
					if first == 0 {
						first = e.Position
					}
					entry(e, n.i)
					from, kept = e.Position+1, kept+len(e.Key)+len(e.Value)
				}
				count("entries read back", len(r.Entries))
				if from = r.Next; from > r.Position {
					ends[n.i] = r.Position
					break
				}
			}
			if first > 1 && kept+48*int(ends[n.i]-first+1) < *retained {
				bad("the retention is kept", "r%d has %d bytes", n.i, kept)
			}
			listed[n.i] = make([]uint64, keys)
			for q := (&pb.ListRequest{Consistency: &pb.Consistency{Stale: true, MinPosition: ends[n.i]}}); ; {
				r := &pb.ListResponse{}
				if !call("List", q, r) {
					listed[n.i] = nil
					return
				}
				for _, e := range r.Entries {
					entry(e, n.i)
					listed[n.i][apps[log[e.Position].Load()].key] = e.Position
				}
				count("keys listed", len(r.Entries))
				if q.Page = r.NextPage; len(q.Page) == 0 {
					break
				}
			}
			say("r%d has %d to %d, %d bytes", n.i, first, ends[n.i], kept)
		})
	}
	f.Wait()
	for _, n := range nodes {
		n.stop(syscall.SIGKILL)
	}

	end := slices.Max(ends[:])
	judge := func() {
		where, versions, unseen := make([]uint64, total+1), make([][]uint32, keys), 0
		for p := uint64(1); p <= end; p++ {
			s := log[p].Load()
			if s == 0 {
				unseen++
				continue
			}
			if where[s] != 0 {
				bad("an ID is in the log once", "%d", s)
			}
			where[s], versions[apps[s].key] = p, append(versions[apps[s].key], uint32(p))
		}
		if unseen > 0 {
			bad("every position was seen", "%d were not", unseen)
		}
		type ack struct {
			t  int64
			at uint64
		}
		var acks []ack
		for s := 1; s <= total; s++ {
			if at := apps[s].at.Load(); at != 0 {
				if where[s] != at {
					bad("an acknowledged append is at its position", "%d at %d, not %d", s, where[s], at)
				}
				acks = append(acks, ack{apps[s].t1.Load(), at})
			}
		}
		slices.SortFunc(acks, func(a, b ack) int { return int(a.t - b.t) })
		for i := 1; i < len(acks); i++ {
			acks[i].at = max(acks[i].at, acks[i-1].at)
		}
		before := func(t int64) uint64 {
			if i := sort.Search(len(acks), func(i int) bool { return acks[i].t >= t }); i > 0 {
				return acks[i-1].at
			}
			return 0
		}
		for s := 1; s <= total; s++ {
			if where[s] != 0 && where[s] <= before(apps[s].t0.Load()) {
				bad("an append follows those acknowledged before it", "%d", s)
			}
		}
		latest := func(k uint32, at uint64) uint64 {
			if i, _ := slices.BinarySearch(versions[k], uint32(at+1)); i > 0 {
				return uint64(versions[k][i-1])
			}
			return 0
		}
		for _, r := range reads {
			if r.t1 == 0 {
				continue
			}
			count(fmt.Sprint("reads checked, stale ", r.stale), 1)
			if r.of != latest(r.key, r.at) || r.at > end {
				bad("a read is true at its position", "%v", r)
			}
			if r.at < r.least {
				bad("a session never goes back", "%v", r)
			}
			if !r.stale && r.at < before(r.t0) {
				bad("a linearizable read has every acknowledged append", "%v", r)
			}
		}
		for i, l := range listed {
			for k := range l {
				if l[k] != latest(uint32(k), end) {
					bad("every replica has every key's latest entry", "r%d key %d", i, k)
				}
			}
		}
	}
	judge()
	var waits []int64
	perSecond, inTime, open := make([]int, *seconds+1), 0, 0
	for s := 1; s <= total; s++ {
		if t := apps[s].t1.Load(); t == 0 {
			open++
		} else if t < stop {
			inTime++
			perSecond[min(*seconds, int((t-start)/1e9))]++
			waits = append(waits, t-apps[s].t0.Load())
		}
	}
	slices.Sort(waits)
	fmt.Println("acknowledged in each second:", perSecond)
	fmt.Printf("sent %d in %.1f s; acknowledged meanwhile %d = %.0f a second; never answered %d; the log ends at %d; p50 %d ms p99 %d ms max %d ms\n%v\n", total, float64(stop-start)/1e9, inTime, float64(inTime)*1e9/float64(stop-start), open, end, waits[len(waits)/2]/1e6, waits[len(waits)*99/100]/1e6, waits[len(waits)-1]/1e6, counts)
	verdict := fmt.Sprint(map[bool]string{true: "PASS", false: "FAIL"}[len(broken) == 0], broken)
	// Lies, all at once: each rule must object.
	clear(broken)
	fmt.Println("planting lies")
	x, y := log[end/3].Load(), log[end/2].Load()
	log[end/3].Store(y)
	log[end/2].Store(x)
	log[end/4].Store(x)
	for i := range reads {
		if r := &reads[i]; r.t1 != 0 && i > len(reads)/2 && i%100 == 0 {
			r.at /= 2
		}
	}
	for k := range listed[0] {
		if listed[0][k] != 0 {
			listed[0][k] = 0
			break
		}
	}
	judge()
	fmt.Println("rules that objected:", len(broken), "of 7")
	fmt.Println(verdict)
}

// relay delays what two replicas send each other by 1 to 3 times -delay. It moves runs of datagrams whole.
func relay(a, b *node) int {
	port := 8000 + 10*a.i + b.i
	open := func(port int) *net.UDPConn {
		c, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
		must(err)
		raw, _ := c.SyscallConn()
		raw.Control(func(fd uintptr) {
			must(syscall.SetsockoptInt(int(fd), 17, 104, 1))
			must(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUFFORCE, 32<<20))
		})
		return c
	}
	front, back := open(port), open(port+1000)
	pump := func(in, to *net.UDPConn, src, dst *node) {
		type packet struct {
			at        int64
			data, oob []byte
		}
		target, queue := (&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1).To4(), Port: 7600 + dst.i}).AddrPort(), make(chan packet, 65536)
		go func() {
			for p := range queue {
				if wait := p.at - now(); wait > 0 {
					time.Sleep(time.Duration(wait))
				}
				if _, _, err := to.WriteMsgUDPAddrPort(p.data, p.oob, target); err != nil {
					count("relay errors", 1)
				}
			}
		}()
		for buffer, oob := make([]byte, 65536), make([]byte, 64); ; {
			n, o, _, _, err := in.ReadMsgUDPAddrPort(buffer, oob)
			if err != nil || src.cut.Load() || dst.cut.Load() {
				continue
			}
			p := packet{at: now() + int64(*delay*(1+(src.i+dst.i)%3))*1e6 + src.slow.Load() + dst.slow.Load(), data: bytes.Clone(buffer[:n])}
			if o >= 20 {
				p.oob = []byte{18, 0, 0, 0, 0, 0, 0, 0, 17, 0, 0, 0, 103, 0, 0, 0, oob[16], oob[17], 0, 0, 0, 0, 0, 0}
			}
			select {
			case queue <- p:
			default:
			}
		}
	}
	go pump(front, back, a, b)
	go pump(back, front, b, a)
	return port
}
