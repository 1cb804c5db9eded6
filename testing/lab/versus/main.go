// Versus compares Quorumline with etcd in one room. It starts a cluster of each on loopback, plays every row against both in
// turn, checks the answers, and prints one table. `cargo xtask versus` builds both servers and runs it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"regexp"
	"runtime/debug"
	"slices"
	"syscall"
	"time"
)

type options struct {
	quorumline, etcd, python, folder, only string
	replicas, rounds, keys, crowd          int
	duration                               time.Duration
	hasTLS                                 bool
}

func main() {
	var o options
	flag.StringVar(&o.quorumline, "quorumline", "", "the Quorumline binary")
	flag.StringVar(&o.etcd, "etcd", "", "the etcd binary")
	flag.StringVar(&o.python, "python", "", "a Python that has `quorumline` and aetcd; without it those rows are left out")
	flag.StringVar(&o.folder, "folder", os.TempDir(), "where the replicas keep their data")
	flag.StringVar(&o.only, "only", "", "a regular expression that picks rows")
	flag.IntVar(&o.replicas, "replicas", 3, "in each cluster")
	flag.IntVar(&o.rounds, "rounds", 3, "each on new clusters; the table has the medians")
	flag.IntVar(&o.keys, "keys", 10_000, "how many keys the reads choose from, and a listing has")
	flag.IntVar(&o.crowd, "crowd", 1000, "callers or watchers in the largest rows")
	flag.DurationVar(&o.duration, "duration", 2*time.Second, "of each measurement")
	flag.BoolVar(&o.hasTLS, "tls", false, "clients use mutual TLS; the Python rows are left out, since aetcd has none")
	flag.Parse()
	// The clients share the cores with the servers, so their garbage collection would count against both.
	debug.SetGCPercent(800)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := compare(ctx, o); err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		os.Exit(1)
	}
}

// A line of the table has a row's figures in each round, for Quorumline and for etcd.
type line struct {
	row
	rounds [2][]figures
}

func compare(ctx context.Context, o options) error {
	if o.quorumline == "" || o.etcd == "" || flag.NArg() > 0 {
		return errors.New("name both binaries with -quorumline and -etcd; -help lists the options")
	}
	if min(o.replicas, o.rounds, o.keys, o.crowd) < 1 || o.duration <= 0 {
		return errors.New("-replicas, -rounds, -keys, -crowd and -duration must be above zero")
	}
	only, err := regexp.Compile(o.only)
	if err != nil {
		return fmt.Errorf("-only: %w", err)
	}
	var lines []*line
	for _, row := range rows(o) {
		if only.MatchString(row.name) {
			lines = append(lines, &line{row: row})
		}
	}
	if len(lines) == 0 {
		return fmt.Errorf("no row matches %q", o.only)
	}
	for round := range o.rounds {
		if err := playRound(ctx, o, round, lines); err != nil {
			return err
		}
	}
	report(os.Stdout, lines)
	return nil
}

func playRound(ctx context.Context, o options, round int, lines []*line) error {
	var clusters []*cluster
	for _, system := range []system{ours{o.quorumline, o.hasTLS}, etcd{o.etcd}} {
		c, err := startCluster(ctx, system, o)
		if err != nil {
			return fmt.Errorf("cannot start %s: %w", system.name(), err)
		}
		defer c.stop()
		clusters = append(clusters, c)
	}
	for _, l := range lines {
		// Whoever goes second meets the other's late writes, so they take turns at that.
		for _, side := range []int{round % 2, 1 - round%2} {
			limited, cancel := context.WithTimeout(ctx, o.duration+2*time.Minute)
			f, err := l.play(limited, clusters[side])
			cancel()
			if err != nil {
				return fmt.Errorf("%s, %s: %w", clusters[side].name(), l.name, err)
			}
			fmt.Fprintf(os.Stderr, "%-48s %-10s %9.0f/s, p50 %.2f ms\n", l.name, clusters[side].name(), f.rate, f.p50)
			l.rounds[side] = append(l.rounds[side], f)
		}
	}
	return nil
}

// ratio is above 1 if Quorumline did better in this round.
func (l *line) ratio(round int) float64 {
	ours, theirs := l.rounds[0][round], l.rounds[1][round]
	if l.isPaced {
		return theirs.p50 / ours.p50
	}
	return ours.rate / theirs.rate
}

func (l *line) pair(format string, figure func(figures) float64) string {
	var medians []any
	for _, rounds := range l.rounds {
		var values []float64
		for _, f := range rounds {
			values = append(values, figure(f))
		}
		medians = append(medians, quantile(values, 0.5))
	}
	return fmt.Sprintf(format+" / "+format, medians...)
}

func report(out io.Writer, lines []*line) {
	fmt.Fprintln(out, "Each pair is Quorumline / etcd. A ratio above 1 favours Quorumline. It is of the rates, or of the median waits where the rate is given.")
	fmt.Fprintln(out, "\n| row | ratio | its range | a second | p50, ms | p99, ms | servers' CPU, µs each |\n|---|--:|--:|--:|--:|--:|--:|")
	var logs float64
	for _, l := range lines {
		var ratios []float64
		for round := range l.rounds[0] {
			ratios = append(ratios, l.ratio(round))
		}
		ratio := quantile(ratios, 0.5)
		logs += math.Log(ratio)
		fmt.Fprintf(out, "| %s | %.2f | %.2f to %.2f | %s | %s | %s | %s |\n", l.name, ratio, slices.Min(ratios), slices.Max(ratios),
			l.pair("%.0f", func(f figures) float64 { return f.rate }), l.pair("%.2f", func(f figures) float64 { return f.p50 }),
			l.pair("%.1f", func(f figures) float64 { return f.p99 }), l.pair("%.1f", func(f figures) float64 { return f.cpu }))
	}
	fmt.Fprintf(out, "\ngeometric mean of the ratios: %.2f\n", math.Exp(logs/float64(len(lines))))
}

// quantile is by nearest rank, so the median of two ratios is the worse one.
func quantile(values []float64, share float64) float64 {
	slices.Sort(values)
	return values[int(math.Ceil(share*float64(len(values))))-1]
}
