package main

// Large objects, put and got by the command line while a cluster of three and its follower fail.

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

type ObjectCall struct {
	Put, Stale, OK bool
	Start, End     Time
	Size           int
	Sum            uint32
}

func objectsUnderFaults(w *world) {
	s := w.aside("objects", true)
	defer s.end()
	follower := s.follow()
	call := func(c ObjectCall) bool {
		args := []string{"object", "get", "table", "--timeout", "5s", "-e", []string{strings.Join(s.addresses, ","), s.addresses[rand.N(3)], sideFollower}[rand.N(3)]}
		var data []byte
		if c.Put {
			data = make([]byte, 16+rand.N(3<<20))
			cryptorand.Read(data)
			args[1] = "put"
		} else if c.Stale {
			args = append(args, "--stale")
		}
		command := w.commandOn(w.briefly(time.Minute), "operator", args)
		command.Stdin, c.Start = bytes.NewReader(data), w.now()
		printed, err := command.Output()
		if !c.Put {
			data = printed
		}
		c.OK, c.End, c.Size, c.Sum = err == nil, w.now(), len(data), crc32.ChecksumIEEE(data)
		w.locked(func() { w.record.Objects = append(w.record.Objects, c) })
		return c.OK
	}
	ctx, stop := context.WithCancel(w.ctx)
	var group sync.WaitGroup
	for _, c := range []ObjectCall{{Put: true}, {Put: true}, {}, {}, {Stale: true}} {
		group.Go(func() {
			for sleep(ctx, rand.N(map[bool]Time{true: 2 * time.Second, false: time.Second / 3}[c.Put])) {
				call(c)
			}
		})
	}
	for range 4 {
		s.shake(4, 4)
		follower.Process.Kill()
		<-follower.Done
		follower = s.follow()
	}
	defer follower.Process.Kill()
	stop()
	group.Wait()
	w.probe("A46", w.within(patience, func() bool { return call(ObjectCall{}) && call(ObjectCall{Put: true}) && call(ObjectCall{}) }), "an object can be got and put after the faults")
}

func init() {
	addRule(rule{"A46", "a reader gets one version of an object whole, and no outdated one, or nothing", true, func(m *model, t *tally) {
		for _, get := range m.Objects {
			if get.Put {
				continue
			}
			i := slices.IndexFunc(m.Objects, func(put ObjectCall) bool { return put.Put && put.Size == get.Size && put.Sum == get.Sum })
			if t.require(get.OK && i >= 0 || !get.OK && get.Size == 0, "%+v is no version that was put", get); i >= 0 && m.Objects[i].OK && !get.Stale {
				t.require(!slices.ContainsFunc(m.Objects, func(later ObjectCall) bool {
					return later.Put && later.OK && m.Objects[i].End < later.Start && later.End < get.Start
				}), "%+v got %+v, which had been replaced", get, m.Objects[i])
			}
		}
	}}, func(f forger) bool {
		return alter(&f.Objects, func(c ObjectCall) bool { return c.OK && !c.Put }, func(c *ObjectCall) { c.Size-- })
	})
}
