package main

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Callers share so many gRPC connections, which are spread over the replicas.
	connectionsMax = 12
	// How long watchers get to connect.
	watchersSettle = time.Second
)

// figures are operations a second, waits in milliseconds, and the replicas' processor time for one operation in microseconds.
type figures struct{ rate, p50, p99, cpu float64 }

func figuresOf(waits []float64, elapsed, processor time.Duration) (figures, error) {
	count := float64(len(waits))
	if count == 0 {
		return figures{}, errors.New("no operation was timed")
	}
	return figures{count / elapsed.Seconds(), quantile(waits, 0.5), quantile(waits, 0.99), 1e6 * processor.Seconds() / count}, nil
}

func millisecondsSince(start time.Time) float64 { return 1e3 * time.Since(start).Seconds() }

// inParallel returns the first error, once all have ended.
func inParallel(count int, work func(i int) error) error {
	var all sync.WaitGroup
	failures := make([]error, count)
	for i := range count {
		all.Go(func() { failures[i] = work(i) })
	}
	all.Wait()
	return cmp.Or(failures...)
}

// A loop has callers that each wait for an answer before the next call. The first calls the replica `offset` after the leader.
type loop struct {
	via                           api
	callers, offset, idleWatchers int
	makeCall                      caller
	duration                      time.Duration
	// One more caller, at the first one's replica and with a connection of its own. It is not timed.
	beside caller
}

func (l loop) play(ctx context.Context, c *cluster) (timed figures, err error) {
	if l.beside == nil {
		return l.time(ctx, c)
	}
	stores, err := c.stores(ctx, l.via, l.offset, 1)
	if err != nil {
		return figures{}, err
	}
	var isOver atomic.Bool
	err = inParallel(2, func(i int) (err error) {
		if i == 0 {
			defer isOver.Store(true)
			timed, err = l.time(ctx, c)
		}
		for call := l.beside(stores[0]); i == 1 && err == nil && !isOver.Load(); {
			err = call(ctx)
		}
		return err
	})
	return timed, err
}

func (l loop) time(ctx context.Context, c *cluster) (figures, error) {
	stores, err := c.stores(ctx, l.via, l.offset, min(l.callers, connectionsMax))
	if err != nil {
		return figures{}, err
	}
	if l.idleWatchers > 0 {
		version, err := stores[0].put(ctx, "written/0", filler)
		if err != nil {
			return figures{}, err
		}
		for i := range l.idleWatchers {
			go stores[i%len(stores)].watch(ctx, fmt.Sprintf("idle/%d/", i), version+1, func([]byte) bool { return true })
		}
		pause(ctx, watchersSettle)
	}
	waits := make([][]float64, l.callers)
	callFor := func(length time.Duration) error {
		end := time.Now().Add(length)
		return inParallel(l.callers, func(i int) (err error) {
			call := l.makeCall(stores[i%len(stores)])
			for waits[i] = waits[i][:0]; err == nil && (len(waits[i]) == 0 || time.Now().Before(end)); {
				start := time.Now()
				err = call(ctx)
				waits[i] = append(waits[i], millisecondsSince(start))
			}
			return err
		})
	}
	if err := callFor(l.duration / 10); err != nil {
		return figures{}, err
	}
	start, processor := time.Now(), c.processorTime()
	if err := callFor(l.duration); err != nil {
		return figures{}, err
	}
	elapsed := time.Since(start)
	return figuresOf(slices.Concat(waits...), elapsed, c.processorTime()-processor)
}

// A fanOut has writers that each make some puts, `gap` apart, and watchers that each get them all. An operation is
// one delivery, and its wait begins with the put.
type fanOut struct {
	via                     api
	watchers, writers, puts int
	gap                     time.Duration
}

func (f fanOut) play(ctx context.Context, c *cluster) (figures, error) {
	stores, err := c.stores(ctx, f.via, 0, 1+connectionsMax)
	if err != nil {
		return figures{}, err
	}
	writer, watching, key := stores[0], stores[1:], fmt.Sprintf("watched/%d/", rand.Uint64())
	version, err := writer.put(ctx, "written/0", filler)
	if err != nil {
		return figures{}, err
	}
	origin, waits, watched := time.Now(), make([][]float64, f.watchers), make(chan error, 1)
	go func() {
		watched <- inParallel(f.watchers, func(i int) error {
			var garbled error
			err := watching[i%len(watching)].watch(ctx, key, version+1, func(value []byte) bool {
				var sentAt int64
				sentAt, garbled = strconv.ParseInt(labelOf(value), 10, 64)
				waits[i] = append(waits[i], millisecondsSince(origin.Add(time.Duration(sentAt))))
				return garbled == nil && len(waits[i]) < f.writers*f.puts
			})
			return cmp.Or(err, garbled)
		})
	}()
	pause(ctx, watchersSettle)
	start, processor := time.Now(), c.processorTime()
	err = inParallel(f.writers, func(int) (err error) {
		for put := 0; put < f.puts && err == nil; put++ {
			time.Sleep(time.Until(start.Add(time.Duration(put) * f.gap)))
			_, err = writer.put(ctx, key, valueOf(strconv.FormatInt(int64(time.Since(origin)), 10)))
		}
		return err
	})
	if err == nil {
		err = <-watched
	}
	if err != nil {
		return figures{}, err
	}
	elapsed := time.Since(start)
	return figuresOf(slices.Concat(waits...), elapsed, c.processorTime()-processor)
}

//go:embed callers.py
var pythonCallers string

// A pythonLoop is a loop at the leader, in one Python process.
type pythonLoop struct {
	options
	operation string
	callers   int
}

func (p pythonLoop) play(ctx context.Context, c *cluster) (figures, error) {
	leader, err := c.leader(ctx, c.addresses)
	if err != nil {
		return figures{}, err
	}
	orders, _ := json.Marshal(map[string]any{ // It has only strings and numbers.
		"system": c.name(), "address": c.addresses[leader], "operation": p.operation,
		"callers": p.callers, "seconds": p.duration.Seconds(), "keys": p.keys,
	})
	python := exec.CommandContext(ctx, p.python, "-c", pythonCallers, string(orders))
	python.Stderr = os.Stderr
	processor := c.processorTime()
	output, err := python.Output()
	var timed struct {
		Seconds float64
		Waits   []float64
	}
	if err == nil {
		err = json.Unmarshal(output, &timed)
	}
	if err != nil {
		return figures{}, err
	}
	return figuresOf(timed.Waits, time.Duration(timed.Seconds*float64(time.Second)), c.processorTime()-processor)
}
