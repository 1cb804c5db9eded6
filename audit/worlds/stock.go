package main

// Services with certificates of their own, whose clients use stock gRPC.

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorumline/audit/pb"
	"quorumline/audit/rig"
)

// callTime is how long one attempt is given. Giving up on an attempt is never a breach.
const callTime = 10 * time.Second

// A service is a certificate, and its connections.
type service struct {
	w         *world
	name, dir string

	mu      sync.Mutex
	tls     *tls.Config
	ctx     context.Context
	hangUp  func()
	clients map[string]*client
}

func (w *world) service(name, dir string) *service {
	s := w.presenting(name, dir, rig.KeyPair(filepath.Join(dir, "service")))
	s.dir = dir
	return s
}

func (w *world) presenting(name, trusted string, certificate *tls.Certificate) *service {
	s := &service{w: w, name: name, tls: rig.Presenting(trusted, certificate), clients: map[string]*client{}}
	s.ctx, s.hangUp = context.WithCancel(w.ctx)
	return s
}

// renew reads credentials again, and makes new connections from now on. Calls on the old ones get their time.
func (s *service) renew(dir string) {
	fresh := s.w.service(s.name, dir)
	s.mu.Lock()
	defer s.mu.Unlock()
	time.AfterFunc(callTime, s.hangUp)
	s.dir, s.tls, s.ctx, s.hangUp, s.clients = dir, fresh.tls, fresh.ctx, fresh.hangUp, fresh.clients
}

func (s *service) at(node int) *client { return s.dial(address(node)) }

func (s *service) dial(address string) *client {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.clients[address] == nil {
		conn := rig.Dial(address, s.tls, s.w.bound)
		context.AfterFunc(s.ctx, func() { conn.Close() })
		s.clients[address] = &client{ctx: s.ctx, url: "https://" + address, open: map[uint64]chan reply{}, stock: conn,
			http:  &http.Transport{TLSClientConfig: s.tls, DisableKeepAlives: true},
			probe: func(ok bool, what string) { s.w.probe("A3", ok, "%s", what) }}
	}
	return s.clients[address]
}

// asIs lets stock gRPC carry messages that are encoded already.
type asIs struct{}

func (asIs) Name() string                  { return "proto" }
func (asIs) Marshal(m any) ([]byte, error) { return m.([]byte), nil }
func (asIs) Unmarshal(data []byte, m any) error {
	*m.(*in) = parse(slices.Clone(data))
	return nil
}

// failure finds the API's error in a gRPC status, if there is one.
func failure(err error) reply {
	if e := rig.Refusal(err); e != nil {
		return errorReply(parse(must(proto.Marshal(e))))
	}
	return reply{code: "LOST"}
}

func (c *client) streamStock(ctx context.Context, path string, body io.Reader, each func(in) bool) reply {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.stock.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, path, grpc.ForceCodec(asIs{}))
	if err != nil {
		return failure(err)
	}
	go func() {
		defer stream.CloseSend()
		frames(body, func(message []byte) bool { return stream.SendMsg(message) == nil })
	}()
	for {
		var m in
		if err := stream.RecvMsg(&m); err != nil {
			return failure(err)
		} else if !each(m) {
			return reply{code: "OK"}
		}
	}
}

// A way is how a call travels.
type way int

const (
	alone way = iota
	piped
	asBacklog // Piped, and marked as late.
)

func eitherWay() way { return way(rand.N(2)) }

var methods = map[int]string{callAppend: "Append", callGet: "Get", callRange: "Read", callList: "List"}

// ask makes one call. One that is piped waits for the pipeline's opening, and is not sent if that fails.
func (c *client) ask(limit Time, kind int, request out, how way) (r reply) {
	ctx, cancel := context.WithTimeout(c.ctx, limit)
	defer cancel()
	if how == alone {
		if err := c.stock.Invoke(ctx, "/quorumline.v1.Log/"+methods[kind], []byte(request), &r.body, grpc.ForceCodec(asIs{})); err != nil {
			return failure(err)
		}
		return reply{"OK", r.body}
	}
	for breaks := c.breaks.Load(); ; {
		if r = c.pipe(ctx, kind, request, how == asBacklog); r.code != "UNSENT" || c.breaks.Load() > breaks || !sleep(ctx, 10*time.Millisecond) {
			return r
		}
	}
}

// try makes a call that stays out of the record.
func (c *client) try(call *pb.Call, how way) reply {
	request := parse(must(proto.Marshal(call)))[0]
	return c.ask(callTime, request.id, request.bytes, how)
}

// answered repeats such a call for as long as the API says to.
func (w *world) answered(c *client, call *pb.Call) (r reply) {
	w.eventually(func() bool {
		r = c.try(call, alone)
		return !slices.Contains([]string{"LOST", "OUTCOME_UNKNOWN", "BUSY", "UNAVAILABLE"}, r.code)
	})
	return r
}

// begin starts a stream with its first request, and returns the way to its responses.
func (c *client) begin(ctx context.Context, method string, request proto.Message) (next func(proto.Message) error) {
	stream, err := c.stock.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: method == "Log/Pipeline"}, "/quorumline.v1."+method)
	if err != nil {
		return func(proto.Message) error { return err }
	}
	stream.SendMsg(request) // If this fails, the first response says why.
	return func(response proto.Message) error { return stream.RecvMsg(response) }
}

// firstOf returns the code of a stream's first response, or gRPC's own if it has none.
func (c *client) firstOf(method string, request, response proto.Message) string {
	ctx, cancel := context.WithTimeout(c.ctx, callTime)
	defer cancel()
	err := c.begin(ctx, method, request)(response)
	if rig.Refusal(err) != nil {
		return failure(err).code
	}
	return status.Code(err).String()
}

func (c *client) fullStatus() *pb.StatusResponse {
	status := &pb.StatusResponse{}
	if c.firstOf("Cluster/Status", &pb.StatusRequest{}, status) != "OK" {
		return &pb.StatusResponse{Obstacle: "no answer"}
	}
	return status
}

// fetch returns the status code, a space and the body.
func (c *client) fetch(method, path string) string {
	response, err := (&http.Client{Timeout: callTime, Transport: c.http}).Do(must(http.NewRequest(method, c.url+path, nil)))
	if err != nil {
		return "LOST"
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(body))
}

func appendCall(r *pb.AppendRequest) *pb.Call { return &pb.Call{Request: &pb.Call_Append{Append: r}} }
func readCall(r *pb.ReadRequest) *pb.Call     { return &pb.Call{Request: &pb.Call_Read{Read: r}} }

func getCall(key string, stale bool) *pb.Call {
	return &pb.Call{Request: &pb.Call_Get{Get: &pb.GetRequest{Key: key, Consistency: &pb.Consistency{Stale: stale}}}}
}

func listCall(prefix string, page []byte) *pb.Call {
	return &pb.Call{Request: &pb.Call_List{List: &pb.ListRequest{Prefix: prefix, Limit: 1, Page: page}}}
}

func (a *Append) asCall() *pb.Call {
	request := &pb.AppendRequest{}
	ensure(proto.Unmarshal(a.encode(), request))
	return appendCall(request)
}
