// The adapter lets the conformance suite drive this client. The protocol, one JSON object a line each way, is
// described in crates/quorumline/tests/conformance/adapter.rs.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"quorumline.example/quorumline"
)

type object = map[string]any

// command has the fields of every operation.
type command struct {
	Op, Key, Value, Prefix, Credentials string
	File                                string
	Prefixes                            []string
	Addresses                           []string
	PatienceMs                          time.Duration `json:"patience_ms"`
	TTLMs                               time.Duration `json:"ttl_ms"`
	Session                             quorumline.Session
	Batches                             []batch
	Ordered, Stale, Snapshot, Progress  bool
	Close, Once                         bool
	ByClosing                           bool `json:"by_closing"`
	From                                uint64
	Limit                               uint32
	Lease, Holding                      quorumline.Lease
	Txn, Keys                           part
	Names                               []string
	ID                                  quorumline.RequestID
	Revision                            uint64
	LeaseID                             quorumline.LeaseID   `json:"lease_id"`
	LeaseIDs                            []quorumline.LeaseID `json:"lease_ids"`
	AtPosition                          *uint64              `json:"at_position"`
	FromRevision                        uint64               `json:"from_revision"`
	TimeMs                              int64                `json:"time_ms"`
	AgeMs                               time.Duration        `json:"age_ms"`
	Bytes, Seen                         uint64
	IfAt                                *uint64 `json:"if_at"`
	WithMeta                            bool    `json:"with_meta"`
	WithPrevious                        bool    `json:"with_previous"`
}

type batch struct {
	quorumline.Batch
	Writes []struct {
		quorumline.Write
		Value   string
		Granted quorumline.LeaseID `json:"lease_id"`
		TTLMs   time.Duration      `json:"ttl_ms"`
	}
}

var (
	ctx          = context.Background()
	config       quorumline.Config
	mirror       *quorumline.Mirror
	client       *quorumline.Client
	subscription *quorumline.Subscription
	lock         *quorumline.Lock
	observer     *quorumline.Observer
	ordered      *quorumline.OrderedStream
)

func main() {
	for in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout); in.More(); {
		var c command
		if err := in.Decode(&c); err != nil {
			log.Fatal(err)
		}
		if err := out.Encode(reply(obey(c))); err != nil {
			log.Fatal(err)
		}
	}
	client.Close()
}

func obey(c command) (any, error) {
	consistency := quorumline.Linearizable
	if c.Stale {
		consistency = quorumline.Stale
	}
	switch c.Op {
	case "connect":
		return nil, connect(c)
	case "session":
		s := client.Session()
		mark := object{"first": s.Mark.First, "position": s.Mark.Position, "epoch": s.Mark.Epoch}
		return object{"cluster": s.Cluster, "position": s.Position, "mark": mark}, nil
	case "request_id":
		return client.RequestID(ctx)
	case "append":
		return appendAll(c), nil
	case "get":
		found, err := client.Get(ctx, c.Key, consistency)
		if found.Entry == nil {
			return answer(nil, found.AsOf), err
		}
		return answer([]quorumline.Entry{*found.Entry}, found.AsOf), err
	case "read":
		found, err := client.Read(ctx, quorumline.Range{From: c.From, Limit: c.Limit, Prefix: c.Prefix, WithMeta: c.WithMeta, Since: c.time()}, consistency)
		page := answer(found.Entries, found.AsOf)
		page["next"] = found.Next
		return page, err
	case "list":
		found, err := client.List(ctx, c.Prefix, consistency)
		return answer(found.Entries, found.AsOf), err
	case "acquire":
		return client.Acquire(ctx, c.Key, []byte(c.Value), c.TTLMs*time.Millisecond)
	case "renew":
		return nil, client.Renew(ctx, c.Lease)
	case "release":
		return nil, client.Release(ctx, c.Lease)
	case "campaign":
		return hold(client.Election(c.Key).Campaign(ctx, []byte(c.Value), c.TTLMs*time.Millisecond))
	case "send":
		if ordered == nil {
			ordered = client.Ordered()
		}
		sent, err := ordered.Send(ctx, quorumline.Batch{Writes: []quorumline.Write{{Key: c.Key}}})
		if err != nil {
			return nil, err
		}
		return sent.Wait(ctx)
	case "give_up_upload":
		waiting, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, _ = client.PutObject(waiting, quorumline.Upload{Key: c.Key})
		return nil, nil
	case "give_up":
		take := client.Lock
		if c.Once {
			take = client.TryLock
		}
		if c.ByClosing {
			go func() { _, _ = take(context.Background(), c.Key, nil, c.TTLMs*time.Millisecond) }()
			time.Sleep(c.PatienceMs * time.Millisecond)
			return nil, client.Close()
		}
		waiting, cancel := context.WithTimeout(ctx, c.PatienceMs*time.Millisecond)
		defer cancel()
		_, _ = take(waiting, c.Key, nil, c.TTLMs*time.Millisecond)
		if c.Close {
			return nil, client.Close()
		}
		return nil, nil
	case "try_lock":
		return hold(client.TryLock(ctx, c.Key, []byte(c.Value), c.TTLMs*time.Millisecond))
	case "fences":
		leader, err := client.Election(c.Key).Leader(ctx)
		return []string{lock.Fence(), leader.Fence}, err
	case "valid_ms":
		until, err := lock.ValidUntil()
		return max(time.Until(until).Milliseconds(), 0), err
	case "work_and_leave":
		defer func() { _ = lock.Unlock(ctx) }()
		fallthrough
	case "work":
		<-lock.Context().Done()
		return nil, context.Cause(lock.Context())
	case "unlock", "leave":
		return nil, lock.Unlock(ctx)
	case "leader":
		return leader(client.Election(c.Key).Leader(ctx))
	case "observe":
		if observer == nil {
			observer = client.Election(c.Key).Observe()
		}
		return leader(observer.Next(ctx))
	case "subscribe", "watch":
		start := quorumline.FromNow()
		if c.Snapshot {
			start = quorumline.FromSnapshot()
		} else if c.From > 0 {
			start = quorumline.FromPosition(c.From)
		} else if c.TimeMs > 0 {
			start = quorumline.FromTime(c.time())
		} else if c.FromRevision > 0 {
			start = quorumline.FromRevision(c.FromRevision)
		}
		if subscription = client.Subscribe(start, c.Prefix); c.Op == "watch" {
			subscription = client.Watch(start, quorumline.Watch{Keys: c.Keys.keys(), WithPrevious: c.WithPrevious})
		}
		if c.Progress {
			subscription = subscription.WithProgress()
		}
		return nil, nil
	case "progress":
		return object{"position": subscription.Position(), "lag": subscription.Lag(), "silence_ms": subscription.Silence().Milliseconds()}, nil
	case "next":
		return next()
	case "mirror":
		if mirror != nil {
			_ = mirror.Close()
		}
		var err error
		mirror, err = quorumline.OpenMirror(config, c.Prefixes, c.File)
		return nil, err
	case "mirror_next":
		changes, err := mirror.Next(ctx)
		return each(changes, func(it quorumline.Change) any {
			return row(quorumline.Entry{Key: it.Key, Value: it.Value, Deleted: it.Deleted})
		}), err
	case "mirrored":
		return mirrored(), nil
	}
	return obeyModel(c, consistency)
}

func mirrored() object {
	shown, values := object{"ready": mirror.IsReady(), "position": mirror.Position()}, object{}
	mirror.Read(func(all map[string][]byte, _ uint64) {
		for key, value := range all {
			values[key] = string(value)
		}
	})
	if staleness, known := mirror.Staleness(); known {
		shown["staleness_ms"] = staleness.Milliseconds()
	}
	shown["values"] = values
	return shown
}

func hold(taken *quorumline.Lock, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	lock = taken
	return lock.Lease(), nil
}

func leader(leader *quorumline.Leader, err error) (any, error) {
	if leader == nil {
		return nil, err
	}
	return []any{leader.Token, string(leader.Value)}, err
}

func connect(c command) (err error) {
	config = quorumline.Config{Addresses: c.Addresses, Patience: c.PatienceMs * time.Millisecond, Session: c.Session}
	if c.Credentials != "" {
		if config.TLS, err = quorumline.LoadCredentials(c.Credentials); err != nil {
			return err
		}
	}
	client, err = quorumline.New(config)
	return err
}

func appendAll(c command) []object {
	var waits sync.WaitGroup
	replies, stream := make([]object, len(c.Batches)), client.Ordered()
	for i, b := range c.Batches {
		for _, w := range b.Writes {
			w.Write.Value, w.LeaseID, w.TTL = []byte(w.Value), w.Granted, w.TTLMs*time.Millisecond
			b.Batch.Writes = append(b.Batch.Writes, w.Write)
		}
		if !c.Ordered {
			waits.Go(func() { replies[i] = reply(client.Append(ctx, b.Batch)) })
		} else if sent, err := stream.Send(ctx, b.Batch); err != nil {
			replies[i] = reply(nil, err)
		} else {
			waits.Go(func() { replies[i] = reply(sent.Wait(ctx)) })
		}
	}
	waits.Wait()
	return replies
}

func next() (object, error) {
	event, err := subscription.Next(ctx)
	asOf := quorumline.AsOf{Position: event.Position}
	if staleness, known := subscription.Staleness(); known {
		asOf.Staleness = &staleness
	}
	shown := answer(event.Entries, asOf)
	shown["head"], shown["revision"] = subscription.Head(), event.Revision
	shown["event"] = [...]string{"tail", "snapshot_begin", "snapshot", "snapshot_end"}[event.Kind]
	return shown, err
}

func answer(entries []quorumline.Entry, asOf quorumline.AsOf) object {
	shown := object{"entries": each(entries, row), "position": asOf.Position}
	if asOf.Staleness != nil {
		shown["staleness_ms"] = asOf.Staleness.Milliseconds()
	}
	return shown
}

var names = map[error]string{
	quorumline.ErrOutcomeUnknown:  "OutcomeUnknown",
	quorumline.ErrUnavailable:     "Unavailable",
	quorumline.ErrConditionFailed: "ConditionFailed",
	quorumline.ErrTrimmed:         "Trimmed",
	quorumline.ErrIDReused:        "IdReused",
	quorumline.ErrOutOfOrder:      "OutOfOrder",
	quorumline.ErrLeaseGone:       "LeaseGone",
	quorumline.ErrLeaseInDoubt:    "LeaseInDoubt",
	quorumline.ErrFuturePosition:  "FuturePosition",
	quorumline.ErrDenied:          "Denied",
	quorumline.ErrQuotaExceeded:   "QuotaExceeded",
	quorumline.ErrDiskFull:        "DiskFull",
	quorumline.ErrInvalid:         "Invalid",
	quorumline.ErrWrongCluster:    "WrongCluster",
	quorumline.ErrCompacted:       "Compacted",
	quorumline.ErrFutureRevision:  "FutureRevision",
	quorumline.ErrKeyAbsent:       "KeyAbsent",
	quorumline.ErrLeaseExists:     "LeaseExists",
	quorumline.ErrTooManyKeys:     "TooManyKeys",
}

func reply(result any, err error) object {
	if err == nil {
		return object{"ok": result}
	}
	failure, known := errors.AsType[*quorumline.Error](err)
	if !known && strings.Contains(err.Error(), "cannot use") {
		return object{"error": "File", "message": err.Error()}
	} else if !known {
		log.Fatal(err)
	}
	current := object{}
	for _, condition := range failure.Current {
		current[condition.Key] = condition.Position
	}
	return object{"error": names[failure.Kind], "message": err.Error(), "id": failure.ID, "current": current, "first_position": failure.FirstPosition, "revision": failure.Revision}
}
