package main

// Clients of etcd's API, at replicas and followers. Like etcd's own, they never send a write twice.
// They write the keys under etcdKeys, as native transactions do too, and read and watch the contested keys as well.

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"strings"
	"syscall"
	"time"
)

const etcdKeys, etcdShared = modelled + "e/", modelled + "e/s/"

const etcdCompacted, etcdNoLease = "mvcc: required revision has been compacted", "requested lease not found"

// KV is etcd's KeyValue. A delete has only Key and Mod.
type KV struct {
	Key, Value                  string `json:",omitempty"`
	Create, Mod, Version, Lease uint64 `json:",omitempty"`
}

func kvOf(m in) KV {
	return KV{string(m.get(1).bytes), string(m.get(5).bytes), m.num(2), m.num(3), m.num(4), m.num(6)}
}

func (m in) kvs(id int) (all []KV) {
	for _, e := range m.all(id) {
		all = append(all, kvOf(e))
	}
	return all
}

// EtcdCall is one call and its answer. A "txn" compares its key's revision with Revision. If they are equal, it puts Value
// and deletes Other. Either way it then reads all the shared keys.
type EtcdCall struct {
	Kind            string // "put", "delete", "txn", "range", "compact", "grant", "keep-alive" or "revoke".
	Node            int
	Start, End      Time
	Keys            Span   `json:",omitzero"`
	Value, Other    string `json:",omitempty"`
	Lease, Revision uint64 `json:",omitempty"`
	Limit           uint64 `json:",omitempty"`
	Serializable    bool   `json:",omitempty"`

	Code       string // "OK", "LOST", or the error's text.
	Rev, Count uint64 `json:",omitempty"`
	Succeeded  bool   `json:",omitempty"`
	KVs        []KV   `json:",omitempty"` // What it read, or else what it replaced.
	TTL        Time   `json:",omitempty"`
}

// EtcdEvents is one response of a watch, which must have all the events of the revisions From to To.
type EtcdEvents struct {
	Node      int
	End       Time
	Keys      Span
	From, To  uint64
	Events    [][2]KV `json:",omitempty"` // Each with what it replaced.
	Compacted uint64  `json:",omitempty"` // The watch was cancelled, and told to go on from this revision.
}

func (s Span) forEtcd() out {
	o := out{}.text(1, s.Start)
	switch s.Kind {
	case byPrefix:
		end := []byte(s.Start)
		end[len(end)-1]++
		return o.bytes(2, end)
	case byRange:
		return o.text(2, s.End)
	}
	return o
}

var allShared = Span{Kind: byPrefix, Start: etcdShared}

func (c *EtcdCall) encode() (method string, request out) {
	put := c.Keys.forEtcd().text(2, c.Value).num(3, c.Lease).flag(4, true)
	switch c.Kind {
	case "put":
		return "KV/Put", put
	case "delete":
		return "KV/DeleteRange", c.Keys.forEtcd().flag(3, true)
	case "txn":
		read := out{}.bytes(1, allShared.forEtcd())
		return "KV/Txn", out{}.bytes(1, out{}.num(2, 2).text(3, c.Keys.Start).always(6, c.Revision)).
			bytes(2, out{}.bytes(2, put)).bytes(2, out{}.bytes(3, out{}.text(1, c.Other))).bytes(2, read).bytes(3, read)
	case "range":
		return "KV/Range", c.Keys.forEtcd().num(3, c.Limit).num(4, c.Revision).flag(7, c.Serializable)
	case "compact":
		return "KV/Compact", out{}.num(1, c.Revision)
	case "grant":
		return "Lease/LeaseGrant", out{}.num(1, uint64(c.TTL/time.Second)).num(2, c.Lease)
	case "keep-alive":
		return "Lease/LeaseKeepAlive", out{}.num(1, c.Lease)
	}
	return "Lease/LeaseRevoke", out{}.num(1, c.Lease)
}

func (c *EtcdCall) decode(m in) {
	switch c.Code, c.Rev = "OK", m.sub(1).num(3); c.Kind {
	case "put":
		c.KVs = m.kvs(2)
	case "delete":
		c.Count, c.KVs = m.num(2), m.kvs(3)
	case "txn":
		responses := m.all(3)
		read := responses[len(responses)-1].sub(1)
		c.Succeeded, c.KVs, c.Count = m.num(2) != 0, read.kvs(2), read.num(4)
	case "range":
		c.KVs, c.Count = m.kvs(2), m.num(4)
	case "grant", "keep-alive":
		c.Lease, c.TTL = m.num(2), Time(m.num(3))*time.Second
	}
}

func (w *world) callEtcd(site int, c EtcdCall) EtcdCall {
	c.Start = w.now()
	method, request := c.encode()
	trailer, _ := w.clients[site][c.Node].exchange(w.briefly(8*time.Second), "/etcdserverpb."+method, bytes.NewReader(request.framed()),
		func(m in) bool { c.decode(m); return false })
	message, _ := url.PathUnescape(trailer.Get("Grpc-Message"))
	c.Code, c.End = cmp.Or(c.Code, strings.TrimPrefix(message, "etcdserver: "), "LOST"), w.now()
	w.locked(func() { w.record.EtcdCalls = append(w.record.EtcdCalls, c) })
	return c
}

// etcdNode is a follower more often than not, since those resend writes.
func (w *world) etcdNode() int {
	return []int{w.anyNode(), followers[rand.N(2)]}[rand.N(2)]
}

func sharedKey(n int) Span { return Span{Kind: oneKey, Start: fmt.Sprintf("%s%02d", etcdShared, n%24)} }

func etcdSpan() Span { return []Span{sharedKey(rand.N(24)), allShared, someSpan()}[rand.N(3)] }

// someRevision is recent, or any that there has been.
func (w *world) someRevision() uint64 {
	latest := max(1, w.hints.revision.Load())
	return []uint64{recent(latest, 500), 1 + rand.N(latest)}[rand.N(2)]
}

func (w *world) startEtcdClients() {
	for site := range founders {
		for range 3 {
			w.repeat(50*time.Millisecond, func() { w.writeByEtcd(site) })
		}
		w.repeat(50*time.Millisecond, func() {
			node := w.etcdNode()
			w.callEtcd(node, EtcdCall{Kind: "range", Node: node, Keys: etcdSpan(), Serializable: oneIn(2), Limit: rand.N[uint64](2) * rand.N[uint64](6), Revision: rand.N[uint64](2) * w.someRevision()})
		})
		w.repeat(500*time.Millisecond, func() {
			w.insist(site, w.request(Request{Kind: "txn", Txn: &Txn{Then: []Op{someRead(), w.uniquePut(sharedKey(rand.N(24)))}}}))
		})
		w.repeat(300*time.Millisecond, func() { w.watchByEtcd(site) })
		w.repeat(300*time.Millisecond, func() { w.leaseByEtcd(site) })
	}
	w.repeat(10*time.Second, func() { // Most of the history stays, so that it must outlast trimming and catch-ups.
		if c := w.callEtcd(0, EtcdCall{Kind: "compact", Node: w.etcdNode(), Revision: 2 + w.hints.revision.Load()/5}); c.Code == "OK" {
			w.rangeEverywhere(allShared, c.Revision-1)
		}
	})
}

// rangeEverywhere reads at every node at once, from that node's own site.
func (w *world) rangeEverywhere(keys Span, revision uint64) {
	for _, i := range w.everyone() {
		w.calls.Go(func() { w.callEtcd(i, EtcdCall{Kind: "range", Node: i, Keys: keys, Revision: revision}) })
	}
}

func (w *world) writeByEtcd(site int) {
	n := rand.N(24)
	c := EtcdCall{Kind: "put", Node: w.etcdNode(), Keys: sharedKey(n), Value: fmt.Sprint("e", w.hints.values.Add(1))}
	switch site = []int{site, c.Node}[rand.N(2)]; rand.N(6) {
	case 0:
		c.Kind, c.Value = "delete", ""
	case 1, 2:
		c.Kind, c.Other = "txn", sharedKey(n+1+rand.N(23)).Start
		for _, kv := range w.callEtcd(c.Node, EtcdCall{Kind: "range", Node: c.Node, Keys: c.Keys, Serializable: true}).KVs {
			c.Revision = kv.Mod
		}
	}
	if w.callEtcd(site, c).Code == "OK" && oneIn(8) {
		w.rangeEverywhere(c.Keys, 0)
	}
}

// leaseByEtcd ties keys to a lease, keeps it alive, revokes it or lets it run out, and goes on using it regardless.
func (w *world) leaseByEtcd(site int) {
	got := w.callEtcd(site, EtcdCall{Kind: "grant", Node: w.etcdNode(), TTL: Time(2+rand.N(3)) * time.Second, Lease: rand.N[uint64](2) * rand.N[uint64](1<<62)})
	if got.Code != "OK" {
		return
	}
	use := func(kind string) {
		c := EtcdCall{Kind: kind, Node: w.etcdNode(), Lease: got.Lease}
		if kind == "put" {
			own := Span{Kind: oneKey, Start: fmt.Sprint(etcdKeys, "l/", got.Lease, "/", rand.N(3))}
			c.Keys, c.Value = []Span{own, own, sharedKey(rand.N(24))}[rand.N(3)], fmt.Sprint("e", w.hints.values.Add(1))
		}
		w.callEtcd(c.Node, c)
	}
	for range 1 + rand.N(4) {
		use("put")
		use("keep-alive")
	}
	if oneIn(2) {
		use("revoke")
	}
	for i := 0; i < 4 && sleep(w.loading, got.TTL/3); i++ {
		use([]string{"put", "put", "put", "keep-alive"}[rand.N(4)])
	}
}

// watchByEtcd begins a watch at some revision, and resumes it at other nodes as etcd's client does.
func (w *world) watchByEtcd(site int) {
	e := EtcdEvents{Keys: etcdSpan(), From: w.someRevision() + rand.N[uint64](100)}
	for i := 0; i < 4 && e.Compacted == 0 && w.loading.Err() == nil; i++ {
		e.Node = w.etcdNode()
		ctx := w.briefly(time.Second + rand.N(4*time.Second))
		body, requests := io.Pipe()
		context.AfterFunc(ctx, func() { body.Close() })
		create := out{}.bytes(1, e.Keys.forEtcd().num(3, e.From).flag(4, true).flag(6, true))
		go func() {
			for requests.Write(create.framed()); sleep(ctx, rand.N(time.Second)); {
				requests.Write(out{}.bytes(3, nil).framed()) // A progress request.
			}
		}()
		w.clients[site][e.Node].exchange(ctx, "/etcdserverpb.Watch/Watch", body, func(m in) bool {
			e.End, e.To, e.Compacted, e.Events = w.now(), m.sub(1).num(3), m.num(5), nil
			for _, event := range m.all(11) {
				e.Events = append(e.Events, [2]KV{kvOf(event.sub(2)), kvOf(event.sub(3))})
				e.To = event.sub(2).num(3)
			}
			created, cancelled := m.num(3) != 0, m.num(4) != 0
			if e.Compacted > 0 || len(e.Events) > 0 || !created && !cancelled && e.To >= e.From {
				w.locked(func() { w.record.EtcdEvents = append(w.record.EtcdEvents, e) })
				e.From = e.To + 1
			}
			return !cancelled && e.Compacted == 0
		})
	}
}

// sourcesFallSilent has the followers' sources take writes and not answer them, so that the followers send those again elsewhere.
func sourcesFallSilent(w *world) {
	for range 8 {
		one := []int{w.sources[wholeFollower][w.rng.IntN(3)], w.sources[prefixFollower][w.rng.IntN(2)]}[w.rng.IntN(2):][:1]
		way := []string{"mute", "pause", "kill"}[w.rng.IntN(3)]
		switch w.note(way, "%v, a source", one); way {
		case "mute":
			w.net.Set(one, followers, cut)
		case "pause":
			w.signal(syscall.SIGSTOP, one...)
		case "kill":
			w.kill(one...)
		}
		w.hold(0.5, 2.5)
		w.heal()
		w.hold(0.5, 1.5)
	}
}
