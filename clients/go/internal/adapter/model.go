package main

import (
	"cmp"
	"time"
	"unicode/utf8"

	"quorumline.example/quorumline"
)

// part has the fields of a transaction, and of each comparison and operation, in the JSON of the HTTP API.
type part struct {
	If                     []part
	Then, Else             []part
	Read, Put, Delete, Txn *part

	Key, Prefix, Start, End, Value *string
	KeyBase64                      []byte `json:"key_base64"`
	PrefixBase64                   []byte `json:"prefix_base64"`
	Prefixes                       []string
	Is                             string
	Version, Revision, Position    *uint64
	CreateRevision                 *uint64             `json:"create_revision"`
	LeaseID                        *quorumline.LeaseID `json:"lease_id"`
	TTLMs                          time.Duration       `json:"ttl_ms"`
	Limit                          uint32
	All, Count                     bool
	KeysOnly                       bool   `json:"keys_only"`
	CountOnly                      bool   `json:"count_only"`
	AtRevision                     uint64 `json:"at_revision"`
	WithPrevious                   bool   `json:"with_previous"`
	KeepValue                      bool   `json:"keep_value"`
	KeepLease                      bool   `json:"keep_lease"`
}

func orZero[T any](pointer *T) T { return *cmp.Or(pointer, new(T)) }

func (p part) key() string { return orZero(p.Key) + string(p.KeyBase64) }

func (p part) keys() quorumline.Keys {
	switch {
	case p.Prefixes != nil:
		return quorumline.Prefixes(p.Prefixes...)
	case p.All:
		return quorumline.AllKeys()
	case p.Prefix != nil || p.PrefixBase64 != nil:
		return quorumline.Prefix(orZero(p.Prefix) + string(p.PrefixBase64))
	case p.End != nil:
		return quorumline.Between(orZero(p.Start), *p.End)
	case p.Start != nil:
		return quorumline.FromKey(*p.Start)
	}
	return quorumline.Key(p.key())
}

func (p part) compare() quorumline.Compare {
	is := map[string]quorumline.Relation{"!=": quorumline.NotEqual, "<": quorumline.Less, ">": quorumline.Greater}[p.Is]
	switch keys := p.keys(); {
	case p.Value != nil:
		return keys.Value(is, []byte(*p.Value))
	case p.Version != nil:
		return keys.Version(is, *p.Version)
	case p.Revision != nil:
		return keys.Revision(is, *p.Revision)
	case p.CreateRevision != nil:
		return keys.CreateRevision(is, *p.CreateRevision)
	case p.Position != nil:
		return keys.Position(is, *p.Position)
	default:
		return keys.LeaseID(is, *p.LeaseID)
	}
}

func (p part) read() quorumline.ReadOp {
	return quorumline.ReadOp{Keys: p.keys(), Limit: p.Limit, KeysOnly: p.KeysOnly, Count: p.Count, CountOnly: p.CountOnly, AtRevision: p.AtRevision}
}

func (p part) op() quorumline.Op {
	switch {
	case p.Read != nil:
		return p.Read.read()
	case p.Delete != nil:
		return quorumline.DeleteOp{Keys: p.Delete.keys(), Limit: p.Delete.Limit, WithPrevious: p.Delete.WithPrevious}
	case p.Txn != nil:
		return p.Txn.txn()
	}
	p = *p.Put
	return quorumline.PutOp{
		Key: p.key(), Value: []byte(orZero(p.Value)), LeaseID: orZero(p.LeaseID), TTL: p.TTLMs * time.Millisecond,
		WithPrevious: p.WithPrevious, KeepValue: p.KeepValue, KeepLease: p.KeepLease,
	}
}

func (p part) txn() quorumline.Txn {
	return quorumline.Txn{If: each(p.If, part.compare), Then: each(p.Then, part.op), Else: each(p.Else, part.op)}
}

func each[T, U any](items []T, convert func(T) U) []U {
	converted := make([]U, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}

func obeyModel(c command, view quorumline.View) (any, error) {
	if past := c.past(); past != nil {
		view = past
	}
	switch c.Op {
	case "txn":
		txn := c.Txn.txn()
		txn.ID, txn.Holding = c.ID, c.Holding
		committed, err := client.Txn(ctx, txn)
		return results(committed.TxnResult, object{"revision": committed.Revision}), err
	case "query":
		found, err := client.Query(ctx, c.Txn.txn(), view)
		return results(found.TxnResult, object{"revision": found.Revision, "position": found.Position}), err
	case "range":
		found, err := client.Range(ctx, c.Keys.read(), view)
		return object{"entries": each(found.Entries, row), "count": found.Count, "next_key": keyOf(found.NextKey), "position": found.Position}, err
	case "get_many":
		found, err := client.GetMany(ctx, view, c.Names...)
		return each(found, optionalRow), err
	case "delete_all":
		return client.DeleteAll(ctx, c.Keys.keys())
	case "compact":
		return nil, client.Compact(ctx, c.Revision)
	case "grant":
		return client.GrantAs(ctx, c.LeaseID, c.TTLMs*time.Millisecond)
	case "keep_alive_once":
		ttls, err := client.KeepAliveOnce(ctx, c.LeaseIDs...)
		return each(ttls, time.Duration.Milliseconds), err
	case "keep_alive":
		return nil, client.KeepAlive(ctx, c.LeaseID)
	case "revoke":
		return nil, client.Revoke(ctx, c.LeaseID)
	case "lease_info":
		return optionalLease(client.LeaseInfo(ctx, c.LeaseID))
	case "lease_of":
		return optionalLease(client.LeaseOf(ctx, c.Key))
	case "leases":
		leases, err := client.Leases(ctx)
		return each(leases, lease), err
	}
	return obeyPast(c)
}

func results(txn quorumline.TxnResult, shown object) object {
	shown["succeeded"] = txn.Succeeded
	shown["results"] = each(txn.Results, func(r quorumline.OpResult) object {
		if r.Txn != nil {
			return results(*r.Txn, object{})
		}
		return object{"position": r.Position, "entries": each(r.Entries, row), "count": r.Count, "more": r.More, "incomplete": r.Incomplete}
	})
	return shown
}

func optionalLease(info *quorumline.LeaseInfo, err error) (any, error) {
	if info == nil {
		return nil, err
	}
	return lease(*info), err
}

func lease(l quorumline.LeaseInfo) object {
	return object{
		"id": l.ID, "token": l.Token, "key": keyOf(l.Key), "owner": l.Owner, "keys": each(l.Keys, keyOf),
		"ttl_ms": l.TTL.Milliseconds(), "left_ms": l.Left.Milliseconds(),
	}
}

func keyOf(key string) any {
	if utf8.ValidString(key) {
		return key
	}
	return each([]byte(key), func(b byte) int { return int(b) })
}

func optionalRow(e *quorumline.Entry) []any {
	if e == nil {
		return nil
	}
	return row(*e)
}

func row(e quorumline.Entry) []any {
	fields := []any{e.Position, keyOf(e.Key), string(e.Value)}
	if e.Deleted {
		fields[2] = nil
	}
	if m := e.Meta; m != nil {
		fields = append(fields, object{
			"revision": m.Revision, "create_revision": m.CreateRevision, "version": m.Version, "author": m.Author,
			"time_ms": max(m.Time.UnixMilli(), 0), "lease_id": m.LeaseID, "lease_end": m.LeaseEnd, "previous": optionalRow(e.Previous),
		})
	}
	if e.PurgedBy != 0 {
		fields[2] = object{"purged_by": e.PurgedBy}
	}
	return fields
}
