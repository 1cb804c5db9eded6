package etcd

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"quorumline/testing/etcd/cluster"
)

const sequenceRequests = 1500

// TestDifferential sends one random sequence to etcd, and to the replicas, the follower and the proxy of a cluster in turn. Each
// response and each error must be the same.
func TestDifferential(t *testing.T) {
	t.Parallel()
	for stream, name := range []string{"gRPC", "gateway"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dial := []func(*testing.T, string) transport{overGRPC, overGateway}[stream]
			subject := startWith(t, cluster.Options{System: cluster.UnderTest(), Replicas: 3, Followers: 1, Proxies: 1})
			p := pair{t: t, dice: newDice(stream), errors: map[string]int{}}
			p.control = dial(t, start(t, cluster.Etcd, 1, 0).Address(0))
			for node := range subject.Endpoints() {
				p.nodes = append(p.nodes, dial(t, subject.Address(node)))
			}
			p.call(grantMethod, &pb.LeaseGrantRequest{ID: lastingLease, TTL: 86_400})
			for range sequenceRequests * *rounds {
				if p.oneIn(25) {
					p.openWatch()
				}
				m, request := p.request()
				if m == compactMethod {
					p.compact(request.(*pb.CompactionRequest))
				} else if m.gateway != "" || name == "gRPC" {
					p.call(m, request)
				}
			}
			p.finishWatches()
			t.Logf("%d revisions, %d events and %d kinds of error", p.current, p.events, len(p.errors))
		})
	}
}

type pair struct {
	*dice
	t       *testing.T
	control transport
	nodes   []transport
	watches []watchPair

	events, differences int
	errors              map[string]int
}

type watchPair struct {
	request          *pb.WatchCreateRequest
	control, subject func() object
	cancel           context.CancelFunc
}

func (p *pair) ask(via transport, m method, request proto.Message) (answers []object) {
	ctx, cancel := context.WithTimeout(p.t.Context(), cluster.Patience)
	defer cancel()
	next := via(ctx, m, request)
	for answer := next(); answer != nil; answer = next() {
		answers = append(answers, normalize(answer))
	}
	if m == rangeStreamMethod {
		return joinPieces(answers)
	}
	return answers
}

// joinPieces moves all of a streamed range's keys to its last piece, since servers cut it where they like.
func joinPieces(pieces []object) []object {
	var all []any
	for _, piece := range pieces {
		if response, ok := piece["range_response"].(object); ok {
			keys, _ := response["kvs"].([]any)
			all = append(all, keys...)
			response["kvs"] = all
		}
	}
	return pieces[len(pieces)-1:]
}

// node picks one, and checks that it has etcd's keys. After that linearizable read, its serializable ones are current too.
func (p *pair) node() transport {
	node, everything := pick(p.dice, p.nodes...), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}
	want := p.ask(p.control, rangeMethod, everything)
	require.Empty(p.t, cmp.Diff(want, p.ask(node, rangeMethod, everything)), "the keys differ")
	p.current = number(want[0], "header", "revision")
	return node
}

func (p *pair) call(m method, request proto.Message) {
	got, want := p.ask(p.node(), m, request), p.ask(p.control, m, request)
	p.expect(m, request, want, got)
	p.current = max(p.current, number(want[0], "header", "revision"))
	if message, ok := want[0]["message"].(string); ok {
		p.errors[message]++
	}
}

func (p *pair) expect(m method, request proto.Message, want, got any) bool {
	difference := cmp.Diff(want, got)
	if difference != "" {
		p.t.Errorf("at revision %d, %s {%.1500s}\n(-etcd +ours) %.3000s", p.current, m.grpc, prototext.MarshalOptions{}.Format(request), difference)
		if p.differences++; p.differences == 20 {
			p.t.FailNow()
		}
	}
	return difference == ""
}

// compact leaves no race: the watches end before it, and every node has heard of it before the next request.
func (p *pair) compact(request *pb.CompactionRequest) {
	p.finishWatches()
	p.call(compactMethod, request)
	before := &pb.RangeRequest{Key: []byte{0}, Revision: request.Revision - 1, Serializable: true}
	for _, node := range p.nodes {
		await(p.t, "a node has heard of a compaction", func() error {
			difference := cmp.Diff(p.ask(p.control, rangeMethod, before), p.ask(node, rangeMethod, before))
			return unless(difference == "", "%s", difference)
		})
	}
}

func (p *pair) openWatch() {
	node, create := p.node(), p.watch()
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
	ctx, cancel := context.WithTimeout(p.t.Context(), 3*cluster.Patience)
	w := watchPair{create, p.control(ctx, watchMethod, request), node(ctx, watchMethod, request), cancel}
	created := normalize(w.control())
	if p.expect(watchMethod, create, created, normalize(w.subject())) && unwrap(created)["canceled"] == nil {
		p.watches = append(p.watches, w)
	} else {
		cancel()
	}
}

// finishWatches writes to each watch's first key, and compares the events before that write.
func (p *pair) finishWatches() {
	for _, w := range p.watches {
		key := []byte(max(string(w.request.Key), "\x00"))
		end := max(p.current+1, w.request.StartRevision)
		for p.current < end {
			p.call(putMethod, &pb.PutRequest{Key: key})
		}
		p.call(deleteMethod, &pb.DeleteRangeRequest{Key: key})
		want := eventsBefore(p.t, end, w.control)
		p.expect(watchMethod, w.request, want, eventsBefore(p.t, end, w.subject))
		p.events += len(want)
		w.cancel()
	}
	p.watches = nil
}

// eventsBefore joins a watch's responses, since servers group revisions as they like. It includes one that ends the watch.
func eventsBefore(t *testing.T, end int64, next func() object) (all []object) {
	for delivered := int64(0); ; {
		response := unwrap(normalize(next()))
		events, _ := response["events"].([]any)
		if len(events) == 0 {
			delete(response, "header")
			return append(all, response)
		}
		require.Greater(t, number(events[0].(object), "kv", "mod_revision"), delivered, "a revision is split")
		for _, event := range events {
			if delivered = number(event.(object), "kv", "mod_revision"); delivered >= end {
				return all
			}
			all = append(all, event.(object))
		}
	}
}

// unwrap takes off the envelope in which the gateway streams a response.
func unwrap(answer object) object {
	if result, ok := answer["result"].(object); ok {
		return result
	}
	return answer
}

func number(answer object, part, field string) int64 {
	inner, _ := answer[part].(object)
	value, _ := strconv.ParseInt(fmt.Sprint(inner[field]), 10, 64)
	return value
}

// normalize hides what also differs between two clusters of etcd.
func normalize(answer object) object {
	for field, value := range answer {
		switch field {
		case "cluster_id", "member_id", "raft_term":
			answer[field] = "any"
		case "TTL":
			if answer["grantedTTL"] != nil {
				answer[field] = "any"
			}
		case "keys", "leases":
			slices.SortFunc(value.([]any), func(a, b any) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
		}
		parts, _ := value.([]any)
		for _, part := range append(parts, value) {
			if inner, ok := part.(object); ok {
				normalize(inner)
			}
		}
	}
	return answer
}
