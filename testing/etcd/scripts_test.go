package etcd

// Fixed conversations with both systems, for what a random sequence of well-formed single requests does not reach.

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/prototext"

	"quorumline/testing/etcd/cluster"
)

// Each line is a path and a body. YQ== is "a".
const gatewayScript = `v3/kv/put {"key": "YQ==", "value": "_-8"}
v3/kv/put {"key": "YQ", "value": null, "prev_kv": true, "unknown": {"x": 1}}
v3beta/kv/range {"key": "YQ==", "limit": 1, "revision": "2", "sort_order": "DESCEND", "sortTarget": 3}
v3/kv/range {"key": "YQ==", "sort_order": "SIDEWAYS"}
v3/kv/range {"key": "YQ==", "limit": 1e1}
v3/kv/range {"key": "YQ==", "limit": 1.5}
v3/kv/range {"key": "YQ==", "keys_only": "true"}
v3/kv/range {"key": "not base64!"}
v3/kv/range {"key":
v3/kv/range []
v3/kv/range
v3/lease/grant {"ID": 5, "TTL": 3600}
v3/lease/grant {"ID": "6", "TTL": "3600"}
v3/lease/timetolive {"ID": 5}
v3/kv/lease/leases {}
v3/lease/keepalive {"ID": 5} {"ID": 99}{"ID": 6}
v3/lock/lock {"name": "YQ==", "lease": 5}
v3/lock/lock {"name": "Yg==", "lease": 99}
v3/lock/unlock {"key": "YS81"}
v3/lock/unlock {}
v3/election/leader {"name": "YQ=="}
v3/election/campaign {"name": "YQ==", "lease": 6, "value": "MQ=="}
v3/election/campaign {"name": "Yg==", "lease": 99}
v3/election/proclaim {"leader": {"name": "YQ==", "key": "YS82", "rev": 6, "lease": 6}, "value": "Mw=="}
v3/election/proclaim {"leader": {"name": "YQ==", "key": "YS82", "rev": 1, "lease": 6}}
v3/election/proclaim {}
v3/election/leader {"name": "YQ=="}
v3/election/resign {"leader": {"name": "YQ==", "key": "YS82", "rev": 1, "lease": 6}}
v3/election/resign {"leader": {"name": "YQ==", "key": "YS82", "rev": 6, "lease": 6}}
v3/election/resign {}
v3/kv/lease/revoke {"ID": 5}
v3/maintenance/alarm {}
v3/auth/status {}
v3/auth/authenticate {"name": "root", "password": "x"}
v3/kv/range {"key": "AA==", "range_end": "AA=="}
v3/lease/grant {"ID": 8, "TTL": -1}`

func TestDifferentialGatewayScript(t *testing.T) {
	t.Parallel()
	control, subject := start(t, cluster.Etcd, 1, 0), start(t, cluster.UnderTest(), 1, 0)
	for line := range strings.SplitSeq(gatewayScript, "\n") {
		path, body, _ := strings.Cut(line, " ")
		answers := func(c *cluster.Cluster) (all []object) {
			next := post(patiently(t), t, c.Endpoint(0)+"/"+path, []byte(body))
			for answer := next(); answer != nil; answer = next() {
				if answer["code"] == 3.0 && !strings.HasPrefix(answer["message"].(string), "etcdserver") {
					answer["message"] = "a complaint of the JSON parser"
				}
				all = append(all, normalize(answer))
			}
			return all
		}
		assert.Equal(t, answers(control), answers(subject), line)
	}
}

// Each line has the number of responses to wait for, and then a request for the stream, or a write.
const watchScript = `1 create_request {key: "a"}
1 create_request {key: "b" watch_id: 1}
1 create_request {key: "c"}
1 create_request {key: "d" watch_id: 1}
1 create_request {key: "d" range_end: "a"}
1 create_request {key: "d" start_revision: -1}
1 put b 1
1 progress_request {}
1 cancel_request {watch_id: 1}
0 cancel_request {watch_id: 1}
0 put b 1
1 put a 1
0
1 create_request {key: "e"}
1 create_request {key: "b" watch_id: 1 start_revision: 99}
1 cancel_request {watch_id: 1}
0 put f1 1000000
0 put f2 1000000
0 put f3 1000000
1 create_request {key: "f" range_end: "g" prev_kv: true fragment: true}
1 delete f g
1 progress_request {}`

func TestDifferentialWatchScript(t *testing.T) {
	t.Parallel()
	transcript := func(system cluster.System) (all []string) {
		connection, ctx := connect(t, start(t, system, 1, 0).Endpoint(0)).ActiveConnection(), patiently(t)
		keys, stream := pb.NewKVClient(connection), must(pb.NewWatchClient(connection).Watch(ctx))(t)
		for line := range strings.SplitSeq(watchScript, "\n") {
			var key, end []byte
			var size int
			if _, err := fmt.Sscanf(line[1:], " put %s %d", &key, &size); err == nil {
				must(keys.Put(ctx, &pb.PutRequest{Key: key, Value: make([]byte, size)}))(t)
			} else if _, err := fmt.Sscanf(line[1:], " delete %s %s", &key, &end); err == nil {
				must(keys.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: key, RangeEnd: end}))(t)
			} else {
				request := &pb.WatchRequest{}
				require.NoError(t, prototext.Unmarshal([]byte(line[1:]), request))
				require.NoError(t, stream.Send(request))
			}
			for range line[0] - '0' {
				r := must(stream.Recv())(t)
				for piece := r; piece.Fragment; r.Events = append(r.Events, piece.Events...) {
					piece = must(stream.Recv())(t)
				}
				all = append(all, fmt.Sprintf("%s: watch %d at %d, created %v, canceled %v %q, fragments %v, %d events",
					line, r.WatchId, r.Header.Revision, r.Created, r.Canceled, r.CancelReason, r.Fragment, len(r.Events)))
			}
		}
		return all
	}
	require.Equal(t, transcript(cluster.Etcd), transcript(cluster.UnderTest()))
}
