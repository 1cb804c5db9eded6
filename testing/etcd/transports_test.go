package etcd

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

type method struct {
	grpc, gateway string
	response      proto.Message
}

var (
	rangeMethod       = method{"KV/Range", "kv/range", &pb.RangeResponse{}}
	rangeStreamMethod = method{"KV/RangeStream", "", &pb.RangeStreamResponse{}}
	putMethod         = method{"KV/Put", "kv/put", &pb.PutResponse{}}
	deleteMethod      = method{"KV/DeleteRange", "kv/deleterange", &pb.DeleteRangeResponse{}}
	txnMethod         = method{"KV/Txn", "kv/txn", &pb.TxnResponse{}}
	compactMethod     = method{"KV/Compact", "kv/compaction", &pb.CompactionResponse{}}
	grantMethod       = method{"Lease/LeaseGrant", "lease/grant", &pb.LeaseGrantResponse{}}
	revokeMethod      = method{"Lease/LeaseRevoke", "lease/revoke", &pb.LeaseRevokeResponse{}}
	timeToLiveMethod  = method{"Lease/LeaseTimeToLive", "kv/lease/timetolive", &pb.LeaseTimeToLiveResponse{}}
	keepAliveMethod   = method{"Lease/LeaseKeepAlive", "lease/keepalive", &pb.LeaseKeepAliveResponse{}}
	leasesMethod      = method{"Lease/LeaseLeases", "lease/leases", &pb.LeaseLeasesResponse{}}
	watchMethod       = method{"Watch/Watch", "watch", &pb.WatchResponse{}}
)

// An object is a response or an error, as JSON.
type object = map[string]any

// A transport sends one request. Each call of `next` waits for a response, and returns nil after the last.
type transport func(ctx context.Context, m method, request proto.Message) (next func() object)

func overGRPC(t *testing.T, address string) transport { return overGRPCWith(t, address) }

func overGRPCWith(t *testing.T, address string, options ...grpc.DialOption) transport {
	connection, err := grpc.NewClient(address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return func(ctx context.Context, m method, request proto.Message) func() object {
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/etcdserverpb."+m.grpc)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(request))
		return func() (answer object) {
			if err != nil {
				return nil
			}
			response := proto.Clone(m.response)
			if err = stream.RecvMsg(response); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return object{"code": float64(status.Code(err)), "message": status.Convert(err).Message()}
			}
			text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(response)
			require.NoError(t, errors.Join(err, json.Unmarshal(text, &answer)))
			return answer
		}
	}
}

func overGateway(t *testing.T, address string) transport {
	return func(ctx context.Context, m method, request proto.Message) func() object {
		// Clients spell their JSON in all of these ways.
		style := proto.Size(request)
		body, err := protojson.MarshalOptions{UseProtoNames: style%2 == 0, UseEnumNumbers: style%3 == 0, EmitUnpopulated: style%5 == 0}.Marshal(request)
		require.NoError(t, err)
		return post(ctx, t, "http://"+address+"/v3/"+m.gateway, body)
	}
}

func post(ctx context.Context, t *testing.T, url string, body []byte) (next func() object) {
	request, err := http.NewRequestWithContext(ctx, "POST", url, bytes.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	decoder := json.NewDecoder(response.Body)
	return func() (answer object) {
		err := decoder.Decode(&answer)
		if errors.Is(err, io.EOF) {
			response.Body.Close()
			return nil
		}
		require.NoError(t, err, "%s %.1000s", url, body)
		answer["http_status"] = response.StatusCode
		return answer
	}
}
