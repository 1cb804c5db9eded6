package torn

import (
	"context"
	"crypto/tls"
	"net"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorumline/audit/pb"
	"quorumline/audit/rig"
	"quorumline/audit/torn/check"
)

// callTime is how long one attempt is given. Giving up on an attempt is never a breach.
const callTime = 10 * time.Second

// A service is a certificate, and its connections.
type service struct {
	name, dir string
	tls       *tls.Config

	mu    sync.Mutex
	lines map[*node]*line
}

func newService(name, dir string) *service {
	s := presenting(name, dir, rig.KeyPair(filepath.Join(dir, "service")))
	s.dir = dir
	return s
}

// renew reads credentials again, and makes new connections from now on. Calls on the old ones go on.
func (s *service) renew(dir string) {
	fresh := newService(s.name, dir)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tls, s.lines = fresh.tls, fresh.lines
}

func presenting(name, trusted string, certificate *tls.Certificate) *service {
	return &service{name: name, lines: map[*node]*line{}, tls: rig.Presenting(trusted, certificate)}
}

func host(address string) string {
	h, _, _ := net.SplitHostPort(address)
	return h
}

func (s *service) at(n *node) *line {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lines[n] == nil {
		s.lines[n] = &line{conn: rig.Dial(n.address, s.tls, patience)}
	}
	return s.lines[n]
}

func (s *service) hangUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.lines {
		l.conn.Close()
	}
}

// A line is one service's connection to one node.
type line struct {
	conn *grpc.ClientConn

	mu   sync.Mutex
	pipe *pipe
}

func (l *line) invoke(method string, request, response proto.Message) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTime)
	defer cancel()
	var trailer metadata.MD
	err := l.conn.Invoke(ctx, "/quorumline.v1."+method, request, response, grpc.Trailer(&trailer))
	return salvage(err, trailer)
}

// salvage recovers an error that was sent bare, without the google.rpc.Status that gRPC libraries expect.
// That is a breach, which stockErrors reports; this keeps it from hiding what the other rules need to see.
func salvage(err error, trailer metadata.MD) error {
	var bare pb.Error
	raw := trailer.Get("grpc-status-details-bin")
	if err == nil || failure(err) != nil || len(raw) != 1 || proto.Unmarshal([]byte(raw[0]), &bare) != nil {
		return err
	}
	return rig.Must(status.Convert(err).WithDetails(&bare)).Err()
}

type salvaging struct{ grpc.ClientStream }

func (s salvaging) RecvMsg(m any) error {
	if err := s.ClientStream.RecvMsg(m); err != nil {
		return salvage(err, s.Trailer())
	}
	return nil
}

// open starts a stream with its first request.
func (l *line) open(ctx context.Context, method string, request proto.Message) (grpc.ClientStream, error) {
	kind := &grpc.StreamDesc{ServerStreams: true, ClientStreams: method == "Log/Pipeline"}
	stream, err := l.conn.NewStream(ctx, kind, "/quorumline.v1."+method)
	if err != nil {
		return nil, err
	}
	return salvaging{stream}, stream.SendMsg(request)
}

// ask makes a call, by itself or on the pipeline. With no answer it returns nil.
func (l *line) ask(call *pb.Call, piped bool) *pb.Answer {
	if piped {
		return l.pipeline().ask(call, callTime)
	}
	var answer pb.Answer
	var err error
	switch r := call.Request.(type) {
	case *pb.Call_Append:
		to := &pb.Answer_Append{Append: &pb.AppendResponse{}}
		answer.Response, err = to, l.invoke("Log/Append", r.Append, to.Append)
	case *pb.Call_Get:
		to := &pb.Answer_Get{Get: &pb.GetResponse{}}
		answer.Response, err = to, l.invoke("Log/Get", r.Get, to.Get)
	case *pb.Call_Read:
		to := &pb.Answer_Read{Read: &pb.ReadResponse{}}
		answer.Response, err = to, l.invoke("Log/Read", r.Read, to.Read)
	case *pb.Call_List:
		to := &pb.Answer_List{List: &pb.ListResponse{}}
		answer.Response, err = to, l.invoke("Log/List", r.List, to.List)
	}
	if err != nil {
		return failure(err)
	}
	return &answer
}

// failure finds the API's error in a gRPC status, if there is one.
func failure(err error) *pb.Answer {
	if e := rig.Refusal(err); e != nil {
		return &pb.Answer{Response: &pb.Answer_Error{Error: e}}
	}
	return nil
}

func code(answer *pb.Answer) string {
	switch {
	case answer == nil:
		return check.NoAnswer
	case answer.GetError() != nil:
		return answer.GetError().Code.String()
	}
	return check.OK
}

// firstOf opens a stream, and returns the code of its first response.
func (l *line) firstOf(method string, request, response proto.Message) string {
	ctx, cancel := context.WithTimeout(context.Background(), callTime)
	defer cancel()
	stream, err := l.open(ctx, method, request)
	if stream != nil {
		err = stream.RecvMsg(response)
	}
	if err == nil {
		return check.OK
	}
	if failure(err) == nil {
		return status.Code(err).String()
	}
	return code(failure(err))
}
