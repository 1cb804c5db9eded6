package main

// A client of the Rust library that has been idle, and then loses every replica that it is connected to.

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// connectedTo lists the replicas to which a process has a TCP connection.
func connectedTo(pid int) (set []int) {
	var open []string
	for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))) {
		target, _ := os.Readlink(path)
		open = append(open, target)
	}
	for line := range strings.Lines(string(must(os.ReadFile("/proc/self/net/tcp")))) {
		if fields := strings.Fields(line); slices.Contains(open, "socket:["+fields[9]+"]") {
			_, port, _ := strings.Cut(fields[2], ":")
			set = append(set, int(must(strconv.ParseUint(port, 16, 16)))-clientPort)
		}
	}
	slices.Sort(set)
	return slices.Compact(set)
}

func idleClient(signal syscall.Signal) episode {
	return func(w *world) {
		w.settle("D30")
		command := w.commandOn(w.ctx, "operator", []string{"append", "--lines", w.endpoints()})
		lines, positions := must(command.StdinPipe()), bufio.NewScanner(must(command.StdoutPipe()))
		ensure(command.Start())
		defer command.Wait()
		defer lines.Close()
		appendLine := func() bool {
			a := w.draft(Append{Writes: []Write{{Text: fmt.Sprint("idle ", w.rng.Uint64())}}})
			fmt.Fprintln(lines, a.Writes[0].Text)
			t := Try{Start: a.Start, Code: "LOST"}
			if positions.Scan() {
				t.Code, t.Pos = "OK", must(strconv.ParseUint(positions.Text(), 10, 64))
			}
			t.End, t.AsOf = w.now(), t.Pos
			w.calls.Go(func() { // Only the library knows the ID, so lateRetry must not find this attempt.
				<-w.ctx.Done()
				w.locked(func() { a.Tries = []Try{t} })
			})
			return t.Code == "OK"
		}
		w.expect(appendLine(), "a new client appends")
		var kept []int
		w.hold(3, 3)
		w.within(35*time.Second, func() bool { kept = connectedTo(command.Process.Pid); return len(kept) == 3 })
		if !w.probe("A56", len(kept) == 3, "an idle client keeps three connections (%v)", kept) {
			return
		}
		if w.note("idle-client", "its replicas %v get %v", kept, signal); signal == syscall.SIGKILL {
			w.kill(kept...)
		} else {
			w.signal(signal, kept...)
		}
		w.moment()
		began := w.now()
		ok := appendLine()
		w.probe("A56", ok && w.now()-began < 5*time.Second, "it appends within 5 s when all three have failed (%v, %v)", ok, w.now()-began)
	}
}
