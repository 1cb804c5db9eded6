package main

import (
	"bytes"
	"cmp"
	"time"

	"quorumline.example/quorumline"
)

var consumer *quorumline.Consumer

func (c command) time() time.Time {
	if c.TimeMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(c.TimeMs)
}

func (c command) past() quorumline.Past {
	if c.AtPosition != nil {
		return quorumline.AtPosition(*c.AtPosition)
	} else if c.TimeMs != 0 {
		return quorumline.AtTime(c.time())
	}
	return nil
}

func summary(object *quorumline.Object, err error) (any, error) {
	if object == nil {
		return nil, err
	}
	return []any{object.Position, object.Meta.Author, string(object.Data)}, err
}

func obeyPast(c command) (_ any, err error) {
	switch c.Op {
	case "history":
		rows := [][]any{}
		for entry, err := range client.History(ctx, c.Key, quorumline.Linearizable) {
			if rows = append(rows, row(entry)); err != nil || len(rows) == int(c.Limit) {
				return rows, err
			}
		}
		return rows, nil
	case "roll_back":
		return client.RollBack(ctx, quorumline.RollBack{Keys: c.Keys.keys(), To: c.past(), Seen: c.Seen, ID: c.ID})
	case "purge":
		return client.Purge(ctx, c.Key)
	case "retain":
		return nil, client.Retain(ctx, c.Prefix, quorumline.Retention{Bytes: c.Bytes, Age: c.AgeMs * time.Millisecond})
	case "stop_retaining":
		return nil, client.StopRetaining(ctx, c.Prefix)
	case "streams":
		streams, err := client.Streams(ctx, c.Prefix)
		return each(streams, func(s quorumline.StreamInfo) []any {
			return []any{s.Prefix, s.Owner, s.Bytes, s.Age.Milliseconds(), s.Entries}
		}), err
	case "put_object":
		return client.PutObject(ctx, quorumline.Upload{Key: c.Key, Data: bytes.Repeat([]byte(c.Value), int(c.Limit)), IfAt: c.IfAt})
	case "get_object":
		return summary(client.GetObject(ctx, c.Key, cmp.Or[quorumline.View](c.past(), quorumline.Linearizable)))
	case "next_object":
		return summary(client.NextObject(ctx, c.Key, c.Seen))
	case "delete_object":
		return nil, client.DeleteObject(ctx, c.Key)
	case "consumer":
		consumer, err = client.Consumer(ctx, c.Prefix, c.Key)
		return nil, err
	case "consume":
		entries, err := consumer.Next(ctx)
		return each(entries, row), err
	case "commit":
		return nil, consumer.Commit(ctx, quorumline.Batch{Writes: []quorumline.Write{{Key: c.Key, Value: []byte(c.Value)}}})
	}
	panic("no such operation: " + c.Op)
}
