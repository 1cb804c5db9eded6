package main

// Clients that rely on what an answer says: HTTP's conditions, and a subscription's lag.

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
)

// Precondition is an If-Match header, or with None an If-None-Match. Without tags it is `*`.
type Precondition struct {
	None bool
	Tags []uint64
}

// holds is RFC 9110's verdict for a key whose latest entry is at a position, or that is absent at 0.
func (p *Precondition) holds(at uint64) bool {
	return p.None != (at > 0 && (len(p.Tags) == 0 || slices.Contains(p.Tags, at)))
}

func (p *Precondition) header() http.Header {
	tags := []string{"*"}
	for i, tag := range p.Tags {
		tags = append(tags[:i], fmt.Sprintf(`"%d"`, tag))
	}
	return http.Header{map[bool]string{false: "If-Match", true: "If-None-Match"}[p.None]: {strings.Join(tags, ", ")}}
}

// conditionalPut races the other sites for a few keys, through replicas and followers. Its 412 is recorded as PRECONDITION_FAILED.
func (w *world) conditionalPut(site int) {
	key := fmt.Sprint("k/etag/", rand.N(3))
	if rand.N(5) == 0 {
		w.roam(w.draft(Append{Site: site, Writes: []Write{put("", 20), remove(key)}}), patience/2)
		return
	}
	p := &Precondition{None: rand.N(2) == 0}
	if v := w.read(newSession(site), site, View{Kind: "get", Via: "stale", Prefix: key}); v != nil && len(v.Entries) > 0 {
		p.Tags = []uint64{v.Entries[0].Pos, v.Entries[0].Pos + 1}[:rand.N(3)]
	}
	a := w.draft(Append{Site: site, Header: p, Writes: []Write{put(key, 40)}})
	t := Try{Node: w.anyNode(), Start: w.now(), Code: "LOST"}
	c := w.clients[site][t.Node]
	req := must(http.NewRequestWithContext(w.briefly(patience/4), "PUT", c.url+"/v1/keys/"+key, bytes.NewReader(a.value(0))))
	req.Header = p.header()
	if res, err := c.http.RoundTrip(req); err == nil {
		var answer struct {
			Position uint64
			Code     string
		}
		if json.NewDecoder(res.Body).Decode(&answer) == nil {
			switch t.Code, t.Pos = answer.Code, answer.Position; res.StatusCode {
			case 200:
				t.Code = "OK"
			case 412:
				t.Code = "PRECONDITION_FAILED"
			}
			fmt.Sscan(res.Header.Get("Quorumline-As-Of"), &t.AsOf)
		}
		res.Body.Close()
	}
	t.End = w.now()
	w.locked(func() { a.Tries = append(a.Tries, t) })
}

// Claim is a replica's word to a subscriber of a quiet prefix that its lag is 0, at a position.
// It was made no earlier than After, when the response before it arrived.
type Claim struct {
	Node  int
	After Time
	Pos   uint64
}

// watchLag holds one subscription at a replica's own site, by gRPC or as server-sent events.
func (w *world) watchLag(i int) {
	c, after := w.clients[i][i], w.now()
	heard := func(pos, head uint64) {
		if pos >= head {
			w.locked(func() { w.record.Claims = append(w.record.Claims, Claim{i, after, pos}) })
		}
		after = w.now()
	}
	if rand.N(2) == 0 {
		c.stream(w.loading, "Log/Subscribe", bytes.NewReader(out{}.text(2, "quiet/").framed()), func(m in) bool {
			heard(m.num(3), max(m.num(5), m.num(20)))
			return true
		})
	} else if res, err := c.http.RoundTrip(must(http.NewRequestWithContext(w.loading, "GET", c.url+"/v1/subscribe?prefix=quiet/", nil))); err == nil {
		defer res.Body.Close()
		for lines := bufio.NewScanner(res.Body); lines.Scan(); {
			var event struct{ Position, Head *uint64 }
			if data, ok := strings.CutPrefix(lines.Text(), "data:"); ok && json.Unmarshal([]byte(data), &event) == nil && event.Position != nil && event.Head != nil {
				heard(*event.Position, *event.Head)
			}
		}
	}
}
