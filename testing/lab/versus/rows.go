package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"
)

const (
	valueBytes = 1024
	// Within both systems' default limits.
	largeValueBytes = 1_000_000
	transactionPuts = 16
	// Puts choose among so many keys.
	writtenKeys = 100_000
	// The keys that are written once at the start, and then only read.
	readPrefix = "read/"
	largeKey   = "large/read"
	watchGap   = 50 * time.Millisecond
)

// A row is one workload.
type row struct {
	name string
	play func(context.Context, *cluster) (figures, error)
	// The workload fixes its rate, so only the waits can differ.
	isPaced bool
}

// rows has the reads first, so that they meet the same data in both systems.
func rows(o options) (all []row) {
	addLoops := func(via api, name string, makeCall caller, counts ...int) {
		for _, count := range counts {
			l := loop{via: via, callers: count, makeCall: makeCall, duration: o.duration}
			all = append(all, row{name: fmt.Sprintf("%s %s x%d", via, name, count), play: l.play})
		}
	}
	apis := []api{grpcAPI, httpAPI, v3Client, v3Gateway}
	some := min(64, max(2, o.crowd/4))
	for _, via := range apis {
		addLoops(via, "stale get", getter(o.keys, true), 1, some, o.crowd)
		addLoops(via, "linearizable get", getter(o.keys, false), 1, some, o.crowd)
		addLoops(via, "list of all keys", lister(o.keys), 1)
		addLoops(via, "replay of all keys by watch", replayer(o.keys), 1)
	}
	addLoops(v3Client, "page of 500 keys with their count", pager(o.keys), 1)
	for _, via := range apis {
		for _, count := range []int{1, o.crowd} {
			paced := fanOut{via: via, watchers: count, writers: 1, puts: 1 + int(o.duration/watchGap), gap: watchGap}
			all = append(all, row{fmt.Sprintf("%s watch of 20 puts a second x%d", via, count), paced.play, true})
		}
		burst := fanOut{via: via, watchers: o.crowd, writers: some, puts: 8}
		all = append(all, row{name: fmt.Sprintf("%s watch of a burst x%d", via, o.crowd), play: burst.play})
	}
	far := loop{via: grpcAPI, callers: 1, offset: 1, makeCall: putter, duration: o.duration}
	all = append(all, row{name: "gRPC put away from the leader x1", play: far.play})
	for _, via := range apis {
		addLoops(via, "put", putter, 1, some, o.crowd)
		addLoops(via, "compare-and-set", swapper, 1, some)
		addLoops(via, fmt.Sprint("transaction of ", transactionPuts, " puts"), transactor, 1, some)
	}
	addLoops(v3Client, "put and delete", deleter, 1, some)
	addLoops(v3Client, "grant and revoke", granter, 1, some)
	addLoops(v3Client, "keep-alive", renewer(), 1, o.crowd)
	farRenewer := loop{via: v3Client, callers: 1, offset: 1, makeCall: renewer(), duration: o.duration}
	all = append(all, row{name: "v3 client keep-alive away from the leader x1", play: farRenewer.play})
	addLoops(v3Client, "lock and unlock", locker, 1, 8)
	watched := loop{via: grpcAPI, callers: o.crowd, idleWatchers: o.crowd, makeCall: putter, duration: o.duration}
	all = append(all, row{name: fmt.Sprintf("gRPC put beside as many idle watchers x%d", o.crowd), play: watched.play})
	// These come late, since they leave gigabytes to write back.
	for _, via := range apis {
		addLoops(via, "get of 1 MB", largeGetter, 1, 8)
	}
	for _, via := range apis {
		addLoops(via, "put of 1 MB", largePutter, 1, 8)
	}
	small := loop{via: grpcAPI, callers: 1, makeCall: putter, beside: largePutter, duration: o.duration}
	all = append(all, row{name: "gRPC put beside a writer of 1 MB x1", play: small.play})
	if o.python != "" && !o.hasTLS {
		for _, operation := range []string{"put", "get"} {
			for _, count := range []int{1, some, o.crowd} {
				p := pythonLoop{o, operation, count}
				all = append(all, row{name: fmt.Sprintf("Python %s x%d", operation, count), play: p.play})
			}
		}
	}
	return all
}

var filler, largeValue = randomLetters(valueBytes), randomLetters(largeValueBytes)

func randomLetters(count int) []byte {
	letters := make([]byte, count)
	for i := range letters {
		letters[i] = 'a' + rand.N[byte](26)
	}
	return letters
}

// valueOf begins with its label, so that a reader can tell whose value it has.
func valueOf(label string) []byte {
	return append(append(append(make([]byte, 0, valueBytes), label...), ' '), filler[len(label)+1:]...)
}

func labelOf(value []byte) string {
	label, _, _ := bytes.Cut(value, []byte(" "))
	if len(value) != valueBytes {
		return ""
	}
	return string(label)
}

// The keys have one length, so they sort as their numbers do.
func readKey(number int) string {
	return readPrefix + strconv.Itoa(100_000_000+number)
}

func writeKeys(ctx context.Context, c *cluster, count int) error {
	stores, err := c.stores(ctx, grpcAPI, 0, 1)
	if err != nil {
		return err
	}
	const writers = 200
	err = inParallel(writers, func(first int) (err error) {
		for number := first; number < count && err == nil; number += writers {
			_, err = stores[0].put(ctx, readKey(number), valueOf(readKey(number)))
		}
		return err
	})
	if err == nil {
		_, err = stores[0].put(ctx, largeKey, largeValue)
	}
	if err != nil {
		return err
	}
	// After a linearizable read, a replica's stale ones have every key too.
	if stores, err = c.stores(ctx, grpcAPI, 0, len(c.addresses)); err != nil {
		return err
	}
	return inParallel(len(stores), func(i int) error { return getter(count, false)(stores[i])(ctx) })
}

// A caller makes the function that one goroutine then calls over and over.
type caller func(store) func(context.Context) error

func putter(s store) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := s.put(ctx, "written/"+strconv.Itoa(rand.N(writtenKeys)), filler)
		return err
	}
}

// Each swapper has a key of its own, so every condition must hold.
func swapper(s store) func(context.Context) error {
	key, version := fmt.Sprint("swapped/", rand.Uint64()), uint64(0)
	return func(ctx context.Context) (err error) {
		version, err = s.putIf(ctx, key, filler, version)
		return err
	}
}

// etcd refuses a transaction that puts a key twice.
func transactor(s store) func(context.Context) error {
	return func(ctx context.Context) error {
		keys, first := make([]string, transactionPuts), rand.N(writtenKeys)
		for i := range keys {
			keys[i] = "written/" + strconv.Itoa((first+i)%writtenKeys)
		}
		return s.putAll(ctx, keys, filler)
	}
}

func checkCount(results int, keys []string) error {
	if results != len(keys) {
		return fmt.Errorf("a transaction of %d puts has %d results", len(keys), results)
	}
	return nil
}

func largePutter(s store) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := s.put(ctx, "large/"+strconv.Itoa(rand.N(100)), largeValue)
		return err
	}
}

func largeGetter(s store) func(context.Context) error {
	return func(ctx context.Context) error {
		value, err := s.get(ctx, largeKey, false)
		if err == nil && !bytes.Equal(value, largeValue) {
			return fmt.Errorf("a large value has %d bytes, or others than were written", len(value))
		}
		return err
	}
}

func getter(keys int, isStale bool) caller {
	return func(s store) func(context.Context) error {
		return func(ctx context.Context) error {
			key := readKey(rand.N(keys))
			value, err := s.get(ctx, key, isStale)
			if err == nil && labelOf(value) != key {
				return fmt.Errorf("%s has the value %.40q", key, value)
			}
			return err
		}
	}
}

func lister(keys int) caller {
	return func(s store) func(context.Context) error {
		return func(ctx context.Context) error {
			values, err := s.list(ctx, readPrefix)
			for number := 0; number < keys && err == nil; number++ {
				if len(values) != keys || labelOf(values[number]) != readKey(number) {
					err = fmt.Errorf("a listing has %d keys, or lacks %s", len(values), readKey(number))
				}
			}
			return err
		}
	}
}

func replayer(keys int) caller {
	return func(s store) func(context.Context) error {
		return func(ctx context.Context) error {
			seen, count := make(map[string]bool, keys), 0
			err := s.watch(ctx, readPrefix, 1, func(value []byte) bool {
				seen[labelOf(value)], count = true, count+1
				return count < keys
			})
			if err == nil && len(seen) != keys {
				return fmt.Errorf("a replay has only %d different keys", len(seen))
			}
			return err
		}
	}
}
