// Package torn plays the worlds whose disks are served by FUSE, so that a power loss can tear single sectors.
// Their cluster has TLS and rights, and their clients use stock gRPC.
package torn

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"time"

	"quorumline/audit/rig"
	"quorumline/audit/torn/check"
)

type Options struct {
	Binary       string
	Seed         uint64
	Out, Scratch string // Empty folders for the logs, and for the cluster.
	Episodes     string // Only those whose names match this are played.
	Short        bool   // A few episodes under a light load.
	LyingDisks   bool   // Syncs do nothing, so the first power loss must break a promise.
	Verbose      bool
}

var options Options

// patience bounds everything that is promised to happen eventually. No latency is asserted.
var patience = 60 * time.Second

// stalled is set once patience has run out with the cluster. The run has then failed, and only waits to be judged.
var stalled atomic.Bool

// Play returns the record, and what stopped the world early if anything did. A process can call it only once.
func Play(o Options) (record *check.Record, trouble any) {
	if options = o; o.Short {
		patience, options.Episodes = shortPatience, shortEpisodes
	}
	rig.Ensure(os.Setenv("QUORUMLINE_ANCHOR_DIR", filepath.Join(o.Scratch, "anchors"))) // So that no run leaves anchors on this host.
	c := &cluster{dir: filepath.Join(o.Scratch, "cluster"), random: newRandom(0)}
	trouble = play(c)
	c.shutDown()
	history.Lock() // For good, so that no straggler changes the record.
	return &history.Record, trouble
}

// play returns what stopped it early, if anything did.
func play(c *cluster) (trouble any) {
	defer func() { trouble = recover() }()
	c.found()
	load := startLoad(c)
	for _, e := range episodes {
		if regexp.MustCompile(options.Episodes).MatchString(e.name) && !stalled.Load() {
			say(e.name)
			e.play(c)
			c.mend()
			c.settle()
		}
	}
	say("stopping the load")
	load.stop()
	if stalled.Load() {
		salvageLog(c)
		return nil
	}
	if !options.Short {
		say("intruding")
		intrude(c)
	}
	say("reading back")
	operator := c.client(c.root)
	last := operator.prepare(put("w/last"))
	position := operator.deliver(last).Position
	readBack(c)
	if options.Short {
		return nil
	}
	say("restoring a backup, and trimming it; handing over after a catch-up; losing track of appends")
	asides := []func(){loseTrack}
	for i, h := range handovers {
		asides = append(asides, func() { h.run(uint64(i)) })
	}
	troubles := make(chan any, len(asides))
	for _, aside := range asides {
		go func() {
			defer func() { troubles <- recover() }()
			aside()
		}()
	}
	restore(c, last, position)
	for range asides {
		if trouble := <-troubles; trouble != nil {
			panic(trouble)
		}
	}
	return nil
}

func newRandom(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(options.Seed, stream)) }

func pick[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func say(words ...any) {
	if options.Verbose {
		fmt.Printf("%6.1f s  %s", now().Seconds(), fmt.Sprintln(words...))
	}
}

// eventually tries until it succeeds or patience runs out.
func eventually(try func() bool) bool {
	for deadline := now() + patience; now() < deadline; time.Sleep(100 * time.Millisecond) {
		if try() {
			return true
		}
		if stalled.Load() {
			break
		}
	}
	return false
}
