package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

var errNotSwapped = errors.New("a compare-and-set has failed")

type etcd struct{ binary string }

func (etcd) name() string { return "etcd" }

// Its settings are the defaults, but for a quota that the puts would exceed.
func (e etcd) prepare(folder string, peers, clients []string) (replicas []*exec.Cmd, err error) {
	var founders []string
	for i, peer := range peers {
		founders = append(founders, fmt.Sprintf("replica%d=https://%s", i, peer))
	}
	for i, founder := range founders {
		name, peer, _ := strings.Cut(founder, "=")
		client := urlOf(clients[i])
		replicas = append(replicas, exec.Command(e.binary,
			"--name="+name, "--data-dir="+filepath.Join(folder, name), "--initial-cluster="+strings.Join(founders, ","),
			"--listen-peer-urls="+peer, "--initial-advertise-peer-urls="+peer, "--peer-auto-tls",
			"--listen-client-urls="+client, "--advertise-client-urls="+client,
			"--quota-backend-bytes=8589934592", "--log-level=error"))
		if certificates != "" {
			in := func(names ...string) string { return filepath.Join(certificates, filepath.Join(names...)) }
			replicas[i].Args = append(replicas[i].Args, "--client-cert-auth", "--trusted-ca-file="+in("root", "authority.pem"),
				"--cert-file="+in(name, "tls", "server.pem"), "--key-file="+in(name, "tls", "server.key"),
				// With these, its gateway calls its gRPC port.
				"--client-cert-file="+in("root", "service.pem"), "--client-key-file="+in("root", "service.key"))
		}
	}
	return replicas, nil
}

func (etcd) leader(ctx context.Context, addresses []string) (int, error) {
	for i, address := range addresses {
		var status struct {
			Leader string
			Header struct {
				Member string `json:"member_id"`
			}
		}
		if err := gatewayAt(address).post(ctx, "maintenance/status", fields{}, &status); err != nil || status.Leader == status.Header.Member {
			return i, err
		}
	}
	return 0, errors.New("it has no leader")
}

func (etcd) connect(ctx context.Context, via api, address string) (store, error) {
	if via == httpAPI || via == v3Gateway {
		return gatewayAt(address), nil
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, TLS: clientTLS(), Logger: zap.NewNop()})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { client.Close() })
	return etcdOverGRPC{client}, nil
}

type etcdOverGRPC struct{ client *clientv3.Client }

func (e etcdOverGRPC) put(ctx context.Context, key string, value []byte) (uint64, error) {
	written, err := e.client.Put(ctx, key, string(value))
	if err != nil {
		return 0, err
	}
	return uint64(written.Header.Revision), nil
}

func (e etcdOverGRPC) putIf(ctx context.Context, key string, value []byte, expected uint64) (uint64, error) {
	isUnchanged := clientv3.Compare(clientv3.ModRevision(key), "=", int64(expected))
	switch outcome, err := e.client.Txn(ctx).If(isUnchanged).Then(clientv3.OpPut(key, string(value))).Commit(); {
	case err != nil:
		return 0, err
	case !outcome.Succeeded:
		return 0, errNotSwapped
	default:
		return uint64(outcome.Header.Revision), nil
	}
}

func (e etcdOverGRPC) putAll(ctx context.Context, keys []string, value []byte) error {
	var puts []clientv3.Op
	for _, key := range keys {
		puts = append(puts, clientv3.OpPut(key, string(value)))
	}
	outcome, err := e.client.Txn(ctx).Then(puts...).Commit()
	if err != nil {
		return err
	}
	return checkCount(len(outcome.Responses), keys)
}

func (e etcdOverGRPC) values(ctx context.Context, key string, options ...clientv3.OpOption) ([][]byte, error) {
	found, err := e.client.Get(ctx, key, options...)
	if err != nil {
		return nil, err
	}
	values := make([][]byte, len(found.Kvs))
	for i := range values {
		values[i] = found.Kvs[i].Value
	}
	return values, nil
}

func (e etcdOverGRPC) get(ctx context.Context, key string, isStale bool) ([]byte, error) {
	if isStale {
		return first(e.values(ctx, key, clientv3.WithSerializable()))
	}
	return first(e.values(ctx, key))
}

func first(values [][]byte, err error) ([]byte, error) {
	if len(values) == 0 {
		return nil, err
	}
	return values[0], err
}

func (e etcdOverGRPC) list(ctx context.Context, prefix string) ([][]byte, error) {
	return e.values(ctx, prefix, clientv3.WithPrefix())
}

func (e etcdOverGRPC) watch(ctx context.Context, prefix string, from uint64, take func([]byte) bool) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	for response := range e.client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(int64(from))) {
		for _, event := range response.Events {
			if !take(event.Kv.Value) {
				return nil
			}
		}
	}
	return io.ErrUnexpectedEOF
}

// gateway is etcd's JSON API, in which bytes are base64.
type gateway struct{ base string }

func gatewayAt(address string) gateway { return gateway{urlOf(address) + "/v3/"} }

type fields map[string]any

func (f fields) encode() []byte {
	encoded, _ := json.Marshal(f) // It has only bytes, strings, numbers and more of its kind.
	return encoded
}

func withPrefix(prefix string) fields {
	return fields{"key": []byte(prefix), "range_end": []byte(clientv3.GetPrefixRangeEnd(prefix))}
}

type keyValue struct{ Key, Value []byte }

type written struct {
	Succeeded bool
	Header    struct {
		Revision uint64 `json:",string"`
	}
}

func (g gateway) post(ctx context.Context, path string, request fields, answer any) error {
	return fetch(ctx, "POST", g.base+path, request.encode(), answer)
}

func (g gateway) put(ctx context.Context, key string, value []byte) (uint64, error) {
	var outcome written
	err := g.post(ctx, "kv/put", fields{"key": []byte(key), "value": value}, &outcome)
	return outcome.Header.Revision, err
}

func (g gateway) putIf(ctx context.Context, key string, value []byte, expected uint64) (uint64, error) {
	isUnchanged := fields{"key": []byte(key), "target": "MOD", "mod_revision": expected}
	put := fields{"request_put": fields{"key": []byte(key), "value": value}}
	var outcome written
	err := g.post(ctx, "kv/txn", fields{"compare": []fields{isUnchanged}, "success": []fields{put}}, &outcome)
	if err == nil && !outcome.Succeeded {
		err = errNotSwapped
	}
	return outcome.Header.Revision, err
}

func (g gateway) putAll(ctx context.Context, keys []string, value []byte) error {
	var puts []fields
	for _, key := range keys {
		puts = append(puts, fields{"request_put": fields{"key": []byte(key), "value": value}})
	}
	var outcome struct{ Responses []struct{} }
	err := g.post(ctx, "kv/txn", fields{"success": puts}, &outcome)
	return cmp.Or(err, checkCount(len(outcome.Responses), keys))
}

func (g gateway) values(ctx context.Context, request fields) (values [][]byte, err error) {
	var found struct{ Kvs []keyValue }
	err = g.post(ctx, "kv/range", request, &found)
	for _, pair := range found.Kvs {
		values = append(values, pair.Value)
	}
	return values, err
}

func (g gateway) get(ctx context.Context, key string, isStale bool) ([]byte, error) {
	return first(g.values(ctx, fields{"key": []byte(key), "serializable": isStale}))
}

func (g gateway) list(ctx context.Context, prefix string) ([][]byte, error) {
	return g.values(ctx, withPrefix(prefix))
}

func (g gateway) watch(ctx context.Context, prefix string, from uint64, take func([]byte) bool) error {
	wanted := withPrefix(prefix)
	wanted["start_revision"] = from
	return stream(ctx, "POST", g.base+"watch", fields{"create_request": wanted}.encode(), func(body io.Reader) error {
		for decoder := json.NewDecoder(body); ; {
			var response struct {
				Result struct{ Events []struct{ Kv keyValue } }
			}
			if err := decoder.Decode(&response); err != nil {
				return err
			}
			for _, event := range response.Result.Events {
				if !take(event.Kv.Value) {
					return nil
				}
			}
		}
	})
}
