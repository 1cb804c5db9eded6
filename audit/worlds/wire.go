package main

// The API as proto/ and docs/api.md define it: gRPC by hand, and a little HTTP.

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"google.golang.org/grpc"
)

// out is a protobuf message that is being written.
type out []byte

func (o out) num(field int, v uint64) out {
	if v == 0 {
		return o
	}
	return binary.AppendUvarint(append(o, byte(field<<3)), v)
}

func (o out) flag(field int, v bool) out {
	if v {
		return o.num(field, 1)
	}
	return o
}

func (o out) bytes(field int, v []byte) out {
	return append(binary.AppendUvarint(binary.AppendUvarint(o, uint64(field<<3|2)), uint64(len(v))), v...)
}

func (o out) text(field int, v string) out { return o.bytes(field, []byte(v)) }

func (o out) framed() []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(o))), o...)
}

// in is a protobuf message that was received.
type in []field

type field struct {
	id    int
	num   uint64
	bytes []byte
}

func parse(b []byte) (m in) {
	for len(b) > 0 {
		tag, n := binary.Uvarint(b)
		f := field{id: int(tag >> 3)}
		switch b = b[n:]; tag & 7 {
		case 0:
			f.num, n = binary.Uvarint(b)
		case 1:
			f.num, n = binary.LittleEndian.Uint64(b), 8
		case 2:
			size, k := binary.Uvarint(b)
			f.bytes, n = b[k:k+int(size)], k+int(size)
		default:
			n = 4
		}
		m, b = append(m, f), b[n:]
	}
	return m
}

func (m in) get(id int) field {
	for _, f := range m {
		if f.id == id {
			return f
		}
	}
	return field{}
}

func (m in) num(id int) uint64 { return m.get(id).num }
func (m in) has(id int) bool   { return m.get(id).id != 0 }
func (m in) sub(id int) in     { return parse(m.get(id).bytes) }

func (m in) all(id int) (subs []in) {
	for _, f := range m {
		if f.id == id {
			subs = append(subs, parse(f.bytes))
		}
	}
	return subs
}

func (m in) entries(id int) (entries []Entry) {
	for _, e := range m.all(id) {
		entries = append(entries, entryOf(e.num(1), string(e.get(2).bytes), e.get(3).bytes, e.num(4) != 0))
	}
	return entries
}

func (m in) staleness(id int) *Time {
	if !m.has(id) {
		return nil
	}
	t := Time(m.num(id)) * time.Millisecond
	return &t
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func entryOf(pos uint64, key string, value []byte, del bool) Entry {
	if strings.HasPrefix(key, secrets) {
		value, del = nil, true
	}
	sum := uint64(crc32.Checksum(value, castagnoli))<<32 | uint64(crc32.ChecksumIEEE(value))
	return Entry{pos, unique.Make(strings.TrimRight(key, "!")).Value(), sum, len(value), del}
}

// wireKey pads the keys under fill/long/ to the longest that is allowed. The record has them without, in the same order.
func wireKey(key string) string {
	if strings.HasPrefix(key, "fill/long/") {
		return key + strings.Repeat("!", 1024-len(key))
	}
	return key
}

var filler = func() []byte {
	b := make([]byte, 2<<20)
	for i := range b {
		b[i] = 'a' + byte(rand.N(26))
	}
	return b
}()

// value makes the bytes of an append's write, which name both.
func (a *Append) value(i int) []byte {
	w := a.Writes[i]
	if w.Text != "" {
		return []byte(w.Text)
	}
	v := fmt.Appendf(make([]byte, 0, w.Size), "%d.%d ", a.N, i)
	// Neighbours take distant parts of the filler, or a copy of the state would shrink to nothing.
	return append(v, filler[(a.N*648_055+i*104_729)%(1<<20):][:max(0, w.Size-len(v))]...)
}

func (id ID) encode() out {
	return out(binary.LittleEndian.AppendUint64([]byte{1<<3 | 1}, id.Client)).num(2, id.Born).num(3, id.Seq)
}

func (a *Append) encode() out {
	var o out
	if !a.Bare {
		o = o.bytes(1, a.ID.encode())
	}
	o = o.num(4, a.After).num(5, max(a.Holding, a.Lock.Holding)).num(7, a.Renew).num(8, a.Release).flag(10, a.Lock.Force)
	for i, w := range a.Writes {
		m := out{}.text(1, wireKey(w.Key))
		switch {
		case a.TTL > 0:
			o = o.bytes(6, m.bytes(2, a.value(i)).num(3, uint64(a.TTL.Milliseconds())))
		case a.Lock.TTL > 0:
			o = o.bytes(6, m.bytes(2, a.value(i)).num(3, uint64(a.Lock.TTL.Milliseconds())).flag(4, true))
		case w.Del:
			o = o.bytes(2, m.flag(3, true))
		default:
			o = o.bytes(2, m.bytes(2, a.value(i)).num(4, max(w.Lease, a.Lock.Lease)))
		}
	}
	for _, c := range a.Conds {
		o = o.bytes(3, out{}.text(1, c.Key).num(2, c.Pos))
	}
	return o
}

var codes = strings.Fields(`OUTCOME_UNKNOWN INVALID BUSY UNAVAILABLE CONDITION_FAILED ID_REUSED ID_TOO_OLD OUT_OF_ORDER TRIMMED
	FUTURE_POSITION PAGE_EXPIRED WRONG_CLUSTER DENIED LEASE_GONE TABLE_FULL CIRCLE QUOTA_EXCEEDED DISK_FULL
	COMPACTED FUTURE_REVISION KEY_ABSENT LEASE_EXISTS TOO_MANY_KEYS`)

// The fields of a Call, and of its Answer.
const callAppend, callGet, callRange, callList = 2, 3, 4, 5

// reply has a response or an error. The code "UNSENT" means that there was no connection.
type reply struct {
	code string
	body in
}

func errorReply(e in) reply { return reply{codes[e.num(1)], e} }

// client is the way from one site to one node.
type client struct {
	ctx        context.Context
	url        string
	grpc, http *http.Transport
	once       sync.Once
	stock      *grpc.ClientConn           // If this is set, it carries all the gRPC.
	probe      func(ok bool, what string) // With stock: it is told how the pipeline behaves.
	breaks     atomic.Int64               // Of the pipeline.

	mu    sync.Mutex
	queue chan out // nil while there is no pipeline.
	open  map[uint64]chan reply
	tag   uint64
}

func newClient(ctx context.Context, address string, dial func() (net.Conn, error)) *client {
	dialer := func(context.Context, string, string) (net.Conn, error) { return dial() }
	grpcDialer := dialer
	if identities.Load() != nil {
		dialer, grpcDialer = secured(dial, "http/1.1"), secured(dial, "h2")
	}
	c := &client{ctx: ctx, url: "http://" + address, open: map[uint64]chan reply{},
		grpc: &http.Transport{DialContext: grpcDialer, Protocols: new(http.Protocols)},
		http: &http.Transport{DialContext: dialer, MaxIdleConnsPerHost: 32}}
	c.grpc.Protocols.SetUnencryptedHTTP2(true)
	context.AfterFunc(ctx, func() { c.grpc.CloseIdleConnections(); c.http.CloseIdleConnections() })
	return c
}

func direct(ctx context.Context, address string) *client {
	return newClient(ctx, address, func() (net.Conn, error) { return net.Dial("tcp", address) })
}

// stream makes one gRPC call, and hands each response to a function until that returns false.
func (c *client) stream(ctx context.Context, method string, body io.Reader, each func(in) bool) reply {
	if c.stock != nil {
		return c.streamStock(ctx, "/quorumline.v1."+method, body, each)
	}
	trailer, enough := c.exchange(ctx, "/quorumline.v1."+method, body, each)
	if enough {
		return reply{code: "OK"}
	}
	details, _ := base64.RawStdEncoding.DecodeString(strings.TrimRight(trailer.Get("Grpc-Status-Details-Bin"), "="))
	if status := parse(details); status.has(3) {
		return errorReply(status.sub(3).sub(2))
	}
	return reply{code: "LOST"}
}

// exchange is stream for any service. It returns the headers and trailers together, or that the function had had enough.
func (c *client) exchange(ctx context.Context, path string, body io.Reader, each func(in) bool) (trailer http.Header, enough bool) {
	req := must(http.NewRequestWithContext(ctx, "POST", c.url+path, body))
	req.Header = http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}}
	res, err := c.grpc.RoundTrip(req)
	if err != nil {
		return nil, false
	}
	defer res.Body.Close()
	defer context.AfterFunc(ctx, func() { res.Body.Close() })()
	if !frames(res.Body, func(message []byte) bool { return each(parse(message)) }) {
		return nil, true
	}
	if ctx.Err() == nil { // Otherwise the transport may still be writing them.
		maps.Copy(res.Header, res.Trailer)
	}
	return res.Header, false
}

// frames hands each of a stream's messages to a function, and says whether that took them all.
func frames(stream io.Reader, each func([]byte) bool) bool {
	for head := make([]byte, 5); ; {
		if _, err := io.ReadFull(stream, head); err != nil {
			return true
		}
		message := make([]byte, binary.BigEndian.Uint32(head[1:]))
		if _, err := io.ReadFull(stream, message); err != nil {
			return true
		} else if !each(message) {
			return false
		}
	}
}

// status returns the replica's StatusResponse, or nil.
func (c *client) status() (status in) {
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	c.stream(ctx, "Cluster/Status", bytes.NewReader(out{}.framed()), func(m in) bool { status = m; return false })
	return status
}

// pipeline holds one Pipeline stream until it breaks.
func (c *client) pipeline() {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	queue := make(chan out, 1<<14)
	body, writer := io.Pipe()
	context.AfterFunc(ctx, func() { body.Close() })
	go func() {
		for {
			select {
			case calls := <-queue:
				for len(queue) > 0 && len(calls) < 64<<10 {
					calls = append(calls, <-queue...)
				}
				writer.Write(calls.framed())
			case <-ctx.Done():
				return
			}
		}
	}()
	c.stream(ctx, "Log/Pipeline", body, func(m in) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.probe != nil && (c.queue == nil || !m.has(2)) { // There are millions of the rest.
			c.probe(m.has(2), "a pipeline's response has a pulse")
		}
		c.queue = queue
		for _, a := range m.all(1) {
			if c.probe != nil && c.open[a.num(1)] == nil {
				c.probe(false, "an answer is for a call that is open")
			}
			if waiter := c.open[a.num(1)]; waiter != nil && a.has(15) {
				waiter <- errorReply(a.sub(15))
			} else if waiter != nil {
				waiter <- reply{"OK", parse(a[len(a)-1].bytes)}
			}
			delete(c.open, a.num(1))
		}
		return true
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, waiter := range c.open {
		waiter <- reply{code: "LOST"}
	}
	c.queue, c.open = nil, map[uint64]chan reply{}
	c.breaks.Add(1)
}

func (c *client) connected() bool {
	c.once.Do(func() {
		go func() {
			for c.pipeline(); sleep(c.ctx, 200*time.Millisecond); {
				c.pipeline()
			}
		}()
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.queue != nil
}

func (c *client) call(ctx context.Context, kind int, request out, backlog bool) reply {
	if c.stock != nil {
		return c.ask(callTime, kind, request, eitherWay())
	}
	return c.pipe(ctx, kind, request, backlog)
}

func (c *client) pipe(ctx context.Context, kind int, request out, backlog bool) reply {
	c.connected()
	c.mu.Lock()
	c.tag++
	tag, waiter := c.tag, make(chan reply, 1)
	select {
	case c.queue <- out{}.bytes(1, out{}.num(1, tag).bytes(kind, request).flag(6, backlog)):
		c.open[tag] = waiter
	default:
		waiter <- reply{code: "UNSENT"}
	}
	c.mu.Unlock()
	select {
	case r := <-waiter:
		return r
	case <-ctx.Done():
		return reply{code: "LOST"}
	}
}

// post sends an append of plain writes over HTTP, and gives the answer in the form that gRPC has.
func (c *client) post(ctx context.Context, a *Append) reply {
	var writes []map[string]any
	for i, w := range a.Writes {
		m := map[string]any{"value": string(a.value(i))}
		if w.Del {
			m = map[string]any{"delete": true}
		}
		if w.Key != "" {
			m["key"] = w.Key
		}
		writes = append(writes, m)
	}
	url := fmt.Sprintf("%s/v1/log?id=%016x-%d-%d", c.url, a.ID.Client, a.ID.Born, a.ID.Seq)
	body := must(json.Marshal(map[string]any{"writes": writes}))
	res, err := c.http.RoundTrip(must(http.NewRequestWithContext(ctx, "POST", url, bytes.NewReader(body))))
	if err != nil {
		return reply{code: "LOST"}
	}
	defer res.Body.Close()
	var answer struct {
		Position uint64
		Code     string
	}
	if text, err := io.ReadAll(res.Body); err != nil || json.Unmarshal(text, &answer) != nil {
		return reply{code: "LOST"}
	}
	if res.StatusCode != 200 {
		return reply{code: answer.Code}
	}
	var asOf uint64
	fmt.Sscan(res.Header.Get("Quorumline-As-Of"), &asOf)
	return reply{"OK", parse(out{}.num(1, answer.Position).num(2, asOf))}
}

// ready asks /readyz.
func (c *client) ready() bool {
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	res, err := c.http.RoundTrip(must(http.NewRequestWithContext(ctx, "GET", c.url+"/readyz", nil)))
	if err != nil {
		return false
	}
	defer res.Body.Close()
	io.Copy(io.Discard, res.Body)
	return res.StatusCode == 200
}
