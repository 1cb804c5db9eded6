package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"quorumline.example/quorumline"
)

type ours struct {
	binary string
	hasTLS bool
}

func (ours) name() string { return "quorumline" }

func (o ours) prepare(folder string, peers, clients []string) (replicas []*exec.Cmd, err error) {
	root := filepath.Join(folder, "cluster")
	found := exec.Command(o.binary, "init", "--out", root)
	if !o.hasTLS {
		found.Args = append(found.Args, "--open")
	}
	for i := range peers {
		name := fmt.Sprint("replica", i)
		found.Args = append(found.Args, "--member", name+"="+peers[i]+","+clients[i])
		replica := exec.Command(o.binary, "serve", "--config", filepath.Join(root, name, "config.toml"))
		replica.Env = append(os.Environ(), "QUORUMLINE_ANCHOR_DIR="+filepath.Join(folder, "anchors"))
		replicas = append(replicas, replica)
	}
	if output, err := found.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, output)
	}
	if o.hasTLS {
		err = useCertificates(root)
	}
	return replicas, err
}

func (ours) leader(ctx context.Context, addresses []string) (int, error) {
	type replica struct{ Rank int }
	var status struct{ Replicas []replica }
	err := fetch(ctx, "GET", urlOf(addresses[0])+"/status.json", nil, &status)
	return max(0, slices.Index(status.Replicas, replica{Rank: 1})), err
}

func (ours) connect(ctx context.Context, via api, address string) (store, error) {
	if via == httpAPI {
		return oursOverHTTP{urlOf(address) + "/v1/"}, nil
	}
	client, err := quorumline.New(quorumline.Config{Addresses: []string{address}, TLS: clientTLS()})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { client.Close() })
	return oursOverGRPC{client}, client.Ready(ctx)
}

type oursOverGRPC struct{ client *quorumline.Client }

func (o oursOverGRPC) put(ctx context.Context, key string, value []byte) (uint64, error) {
	return o.client.Put(ctx, key, value)
}

func (o oursOverGRPC) putIf(ctx context.Context, key string, value []byte, expected uint64) (uint64, error) {
	write, condition := quorumline.Write{Key: key, Value: value}, quorumline.Condition{Key: key, Position: expected}
	return o.client.Append(ctx, quorumline.Batch{Writes: []quorumline.Write{write}, Conditions: []quorumline.Condition{condition}})
}

func (o oursOverGRPC) putAll(ctx context.Context, keys []string, value []byte) error {
	var txn quorumline.Txn
	for _, key := range keys {
		txn.Then = append(txn.Then, quorumline.PutOp{Key: key, Value: value})
	}
	committed, err := o.client.Txn(ctx, txn)
	return cmp.Or(err, checkCount(len(committed.Results), keys))
}

func (o oursOverGRPC) get(ctx context.Context, key string, isStale bool) (value []byte, err error) {
	consistency := quorumline.Linearizable
	if isStale {
		consistency = quorumline.Stale
	}
	result, err := o.client.Get(ctx, key, consistency)
	if result.Entry != nil {
		value = result.Entry.Value
	}
	return value, err
}

func (o oursOverGRPC) list(ctx context.Context, prefix string) ([][]byte, error) {
	result, err := o.client.List(ctx, prefix, quorumline.Linearizable)
	values := make([][]byte, len(result.Entries))
	for i := range values {
		values[i] = result.Entries[i].Value
	}
	return values, err
}

func (o oursOverGRPC) watch(ctx context.Context, prefix string, from uint64, take func([]byte) bool) error {
	for event, err := range o.client.Subscribe(quorumline.FromPosition(from), prefix).Events(ctx) {
		if err != nil || slices.ContainsFunc(event.Entries, func(entry quorumline.Entry) bool { return !take(entry.Value) }) {
			return err
		}
	}
	return io.ErrUnexpectedEOF
}

type oursOverHTTP struct{ base string }

type jsonEntry struct{ Key, Value string }

func (o oursOverHTTP) put(ctx context.Context, key string, value []byte) (uint64, error) {
	var written struct{ Position uint64 }
	err := fetch(ctx, "PUT", o.base+"keys/"+key, value, &written)
	return written.Position, err
}

func (o oursOverHTTP) putIf(ctx context.Context, key string, value []byte, expected uint64) (uint64, error) {
	return o.put(ctx, fmt.Sprint(key, "?if_at=", expected), value)
}

func (o oursOverHTTP) putAll(ctx context.Context, keys []string, value []byte) error {
	var puts []fields
	for _, key := range keys {
		puts = append(puts, fields{"put": fields{"key": key, "value": string(value)}})
	}
	var committed struct{ Results []struct{} }
	err := fetch(ctx, "POST", o.base+"txn", fields{"then": puts}.encode(), &committed)
	return cmp.Or(err, checkCount(len(committed.Results), keys))
}

func (o oursOverHTTP) get(ctx context.Context, key string, isStale bool) ([]byte, error) {
	var found struct{ Entry jsonEntry }
	err := fetch(ctx, "GET", fmt.Sprint(o.base, "keys/", key, "?stale=", isStale), nil, &found)
	return []byte(found.Entry.Value), err
}

func (o oursOverHTTP) list(ctx context.Context, prefix string) (values [][]byte, err error) {
	for query := (url.Values{"prefix": {prefix}}); ; {
		var page struct {
			Entries []jsonEntry
			Next    string `json:"next_page"`
		}
		err := fetch(ctx, "GET", o.base+"keys?"+query.Encode(), nil, &page)
		for _, entry := range page.Entries {
			values = append(values, []byte(entry.Value))
		}
		if err != nil || page.Next == "" {
			return values, err
		}
		query.Set("page", page.Next)
	}
}

func (o oursOverHTTP) watch(ctx context.Context, prefix string, from uint64, take func([]byte) bool) error {
	return stream(ctx, "GET", fmt.Sprint(o.base, "subscribe?prefix=", prefix, "&from=", from), nil, func(body io.Reader) error {
		events := bufio.NewScanner(body)
		for events.Buffer(nil, 32<<20); events.Scan(); {
			data, isData := bytes.CutPrefix(events.Bytes(), []byte("data:"))
			if !isData {
				continue
			}
			var event struct{ Entries []jsonEntry }
			err := json.Unmarshal(data, &event)
			if err != nil || slices.ContainsFunc(event.Entries, func(entry jsonEntry) bool { return !take([]byte(entry.Value)) }) {
				return err
			}
		}
		return cmp.Or(events.Err(), io.ErrUnexpectedEOF)
	})
}
