package main

// Uploads that break midway. HTTP/2 is spoken by hand, since a library would not let it end so rudely.

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"
)

const h2Data, h2Headers, h2Reset, h2Settings, h2GoAway = 0, 1, 3, 4, 7

func h2Frame(kind, flags byte, stream uint32, payload []byte) []byte {
	head := append(binary.BigEndian.AppendUint32(nil, uint32(len(payload)))[1:], kind, flags)
	return append(binary.BigEndian.AppendUint32(head, stream), payload...)
}

var h2Preface = append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), h2Frame(h2Settings, 0, 0, nil)...)

// h2Request opens a stream, and sends a body that fits the first window.
func h2Request(stream uint32, body []byte, whole bool, headers ...string) []byte {
	var block []byte
	for i, text := range headers { // Literal names and values, each under 127 bytes.
		if i%2 == 0 {
			block = append(block, 0)
		}
		block = append(append(block, byte(len(text))), text...)
	}
	b := h2Frame(h2Headers, 4, stream, block)
	for len(body) > 0 {
		n := min(len(body), 1+rand.N(4000))
		b, body = append(b, h2Frame(h2Data, 0, stream, body[:n])...), body[n:]
	}
	if whole {
		b = append(b, h2Frame(h2Data, 1, stream, nil)...)
	}
	return b
}

var uploadForms = []string{"http1-length", "http1-chunked", "http2-length", "http2", "grpc"}

// uploadBytes is what goes on the wire for an append of one write: all of it, or only a part of its value.
func uploadBytes(a *Append, form, host string, stream uint32, whole bool) []byte {
	body := a.value(0)
	if form == "grpc" {
		body = a.encode().framed()
	}
	size := len(body)
	if !whole {
		body = body[:1+rand.N(size-1)]
	}
	path := fmt.Sprintf("/v1/keys/%s?id=%016x-%d-%d", a.Writes[0].Key, a.ID.Client, a.ID.Born, a.ID.Seq)
	h2 := []string{":method", "PUT", ":scheme", "http", ":authority", host, ":path", path}
	switch form {
	case "http1-length":
		return fmt.Appendf(nil, "PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", path, host, size, body)
	case "http1-chunked":
		last := map[bool]string{true: "0\r\n\r\n"}[whole]
		return fmt.Appendf(nil, "PUT %s HTTP/1.1\r\nHost: %s\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n%s", path, host, len(body), body, last)
	case "http2-length":
		h2 = append(h2, "content-length", fmt.Sprint(size))
	case "grpc":
		h2[1], h2[7] = "POST", "/quorumline.v1.Log/Append"
		h2 = append(h2, "content-type", "application/grpc", "te", "trailers")
	}
	return h2Request(stream, body, whole, h2...)
}

// upload sends appends by hand on one connection, and ends it in some way. It says whether there was a connection.
func (w *world) upload(form, ending string, all ...*Append) bool {
	a := all[0]
	t := Try{Node: a.Site, Start: w.now(), Code: "LOST"}
	conn, err := net.Dial("tcp", address(a.Site))
	if err != nil {
		return false
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(3 * time.Second))
	var request []byte
	if !strings.HasPrefix(form, "http1") {
		request = append(request, h2Preface...)
	}
	for i, a := range all {
		request = append(request, uploadBytes(a, form, address(a.Site), uint32(2*i+1), ending == "whole")...)
	}
	conn.Write(request)
	time.Sleep(rand.N[Time](2) * rand.N(50*time.Millisecond))
	switch ending {
	case "reset":
		conn.(*net.TCPConn).SetLinger(0)
	case "half-close":
		conn.(*net.TCPConn).CloseWrite()
	case "cancel":
		conn.Write(h2Frame(h2Reset, 0, 1, []byte{0, 0, 0, 8}))
	case "cancel-without-error":
		conn.Write(h2Frame(h2Reset, 0, 1, make([]byte, 4)))
	case "go-away":
		conn.Write(h2Frame(h2GoAway, 0, 0, make([]byte, 8)))
		conn.(*net.TCPConn).CloseWrite()
	case "garbage":
		conn.Write(h2Frame(h2Data, 0, 0, []byte("no such stream")))
	}
	if ending != "reset" && ending != "close" {
		conn.SetDeadline(time.Now().Add(time.Second))
		io.Copy(io.Discard, conn)
	}
	t.End = w.now()
	w.locked(func() {
		for _, a := range all {
			a.Tries = append(a.Tries, t)
		}
	})
	return true
}

// brokenUploads breaks uploads at replicas and followers, in every form and way, and sends half of them again whole.
func brokenUploads(w *world) {
	draft := func(node int, how string, size int) *Append {
		return w.draft(Append{Site: node, Upload: how, Writes: []Write{put(fmt.Sprintf("k/up/%x", rand.Uint64()), size)}})
	}
	for _, form := range uploadForms { // Or a broken one would prove nothing.
		a := draft(0, form+", whole", 20000)
		w.upload(form, "whole", a)
		w.expect(w.within(patience, func() bool {
			v := w.read(newSession(0), 0, View{Kind: "get", Via: "linearizable", Prefix: a.Writes[0].Key})
			return v != nil && len(v.Entries) == 1
		}), "a whole upload by %s is written", form)
	}
	w.note("broken-uploads", "")
	some, _ := w.split(1, 2)
	stop := w.misbehave(some)
	var group sync.WaitGroup
	for _, form := range uploadForms {
		endings := []string{"close", "reset", "half-close"}
		if !strings.HasPrefix(form, "http1") {
			endings = append(endings, "cancel", "cancel-without-error", "go-away", "garbage")
		}
		for _, ending := range endings {
			group.Go(func() {
				for round := range 2 * len(w.everyone()) {
					a := draft(w.everyone()[round/2], form+", "+ending, 2000+rand.N(30000))
					if w.upload(form, ending, a) && round%2 == 0 {
						w.roam(a, 3*time.Second)
					}
					time.Sleep(200 * time.Millisecond)
				}
			})
		}
	}
	group.Wait()
	stop()
	w.note("broken-volleys", "") // The end of a connection may race with the requests that are open on it.
	for _, node := range w.everyone() {
		group.Go(func() {
			for round := range 100 {
				form, ending := uploadForms[2+round%3], []string{"close", "reset"}[round%2]
				volley := make([]*Append, 40)
				for i := range volley {
					volley[i] = draft(node, form+", "+ending, 1000)
				}
				w.upload(form, ending, volley...)
				time.Sleep(30 * time.Millisecond)
			}
		})
	}
	group.Wait()
	w.hold(3, 3)
}
