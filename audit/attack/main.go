// Command attack runs a real cluster under load and faults, and judges what its clients saw. audit/run starts it.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"quorumline/audit/check"
)

var (
	binary     = flag.String("binary", "", "the quorumline to audit")
	seed       = flag.Uint64("seed", 1, "fixes the draws of faults, load and network, though not their timing")
	out        = flag.String("out", "out", "where to make a folder for the record and the logs")
	scratch    = flag.String("scratch", "", "an empty folder for the cluster")
	only       = flag.String("only", "", "play only the episodes whose names match this regular expression")
	short      = flag.Bool("short", false, "play a few episodes under a light load, as the test command does")
	lyingDisks = flag.Bool("lying-disks", false, "make syncs do nothing, to see the audit fail")
	judgeOnly  = flag.String("judge", "", "judge this record.json again, and run nothing")
)

// patience bounds everything that is promised to happen eventually. No latency is asserted.
var patience = 60 * time.Second

// stalled is set once patience has run out with the cluster. The run has then failed, and only waits to be judged.
var stalled atomic.Bool

func main() {
	flag.Parse()
	if *short {
		patience, *only = shortPatience, shortEpisodes
	}
	if *judgeOnly != "" {
		var record check.Record
		must(json.Unmarshal(get(os.ReadFile(*judgeOnly)), &record))
		os.Exit(report(&record, nil))
	}
	*out = filepath.Join(*out, fmt.Sprint("seed-", *seed))
	must(os.RemoveAll(*out))
	must(os.MkdirAll(*out, 0o755))
	copied := filepath.Join(*scratch, "quorumline")
	must(os.WriteFile(copied, get(os.ReadFile(*binary)), 0o755))
	*binary = copied

	c := &cluster{dir: filepath.Join(*scratch, "cluster"), random: newRandom(0)}
	stops := make(chan os.Signal, 1)
	signal.Notify(stops, syscall.SIGINT, syscall.SIGTERM)
	go func() {
		fmt.Println("NO VERDICT:", <-stops)
		os.Exit(2)
	}()
	trouble := play(c)
	c.shutDown()

	history.Lock()
	must(os.WriteFile(filepath.Join(*out, "record.json"), get(json.Marshal(&history.Record)), 0o644))
	fmt.Println("The record and the logs are in", *out)
	os.Exit(report(&history.Record, trouble))
}

// play returns what stopped it early, if anything did.
func play(c *cluster) (trouble any) {
	defer func() { trouble = recover() }()
	c.found()
	load := startLoad(c)
	for _, e := range episodes {
		if regexp.MustCompile(*only).MatchString(e.name) && !stalled.Load() {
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
	if !*short {
		say("intruding")
		intrude(c)
	}
	say("reading back")
	operator := c.client(c.root)
	last := operator.prepare(put("w/last"))
	position := operator.deliver(last).Position
	readBack(c)
	if *short {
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

func report(record *check.Record, trouble any) (exitCode int) {
	var breaches, unproven int
	fmt.Printf("\n%-42s %9s %9s  %s\n", "rule", "checks", "breaches", "doctored record")
	for _, r := range check.Judge(record) {
		fmt.Printf("%-42s %9d %9d  %s\n", r.Rule, r.Checks, r.Breaches, map[bool]string{true: "caught", false: "NOT CAUGHT"}[r.CaughtForgery])
		for _, example := range r.Examples {
			fmt.Println("    ", example)
		}
		breaches += r.Breaches
		if !r.Passed() && (!*short || slices.Contains(shortRules, r.Rule)) {
			unproven++
		}
	}
	faults, codes := map[string]int{}, map[string]int{}
	for _, fault := range record.Faults {
		faults[fault.Kind]++
	}
	for _, a := range record.Appends {
		for _, attempt := range a.Attempts {
			codes[attempt.Code]++
		}
	}
	fmt.Println("\nfaults:", faults, "\nanswers to appends:", codes)
	counts := fmt.Sprintf("%d appends, %d reads, %d subscriptions, %d probes, %d faults",
		len(record.Appends), len(record.Reads), len(record.Feeds), len(record.Probes), len(record.Faults))
	switch {
	case trouble != nil:
		fmt.Printf("NO VERDICT: stopped early, with %d breaches so far: %q\n", breaches, fmt.Sprint(trouble))
		return 2
	case breaches > 0:
		fmt.Printf("FAIL: %d breaches in %s\n", breaches, counts)
		return 1
	case unproven > 0:
		fmt.Printf("NO VERDICT: %d rules had nothing to check, or missed their doctored record\n", unproven)
		return 2
	}
	fmt.Println("PASS: no breach in", counts)
	return 0
}

func newRandom(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(*seed, stream)) }

func pick[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func say(words ...any) { fmt.Printf("%6.1f s  %s", now().Seconds(), fmt.Sprintln(words...)) }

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

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func get[T any](value T, err error) T {
	must(err)
	return value
}
