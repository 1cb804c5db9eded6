// Package rig has what every world needs to run the product's processes and to connect to them.
package rig

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"
)

// A Program is one run of a node or a command, with its output in a log.
type Program struct {
	*exec.Cmd
	Done     chan struct{}
	Expected atomic.Bool            // Its exit is no surprise.
	Failed   atomic.Pointer[string] // A write or sync of its own that was made to fail, so that it must stop.
	log      *os.File
}

// Prepare sends a command's output to the end of a log. The caller starts it, and then calls Reap.
func Prepare(command *exec.Cmd, logPath string, now time.Duration) *Program {
	log := Must(os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	fmt.Fprintf(log, "---- started at %.1f s\n", now.Seconds())
	command.Stdout, command.Stderr = log, log
	return &Program{Cmd: command, Done: make(chan struct{}), log: log}
}

// Reap waits for the exit, and hands it to a function before anybody else learns of it.
func (p *Program) Reap(exited func(lastLine string)) {
	p.Wait()
	p.log.Close()
	lines := strings.Split(strings.TrimSpace(string(Must(os.ReadFile(p.log.Name())))), "\n")
	exited(lines[len(lines)-1])
	close(p.Done)
}

func (p *Program) Running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.Done:
		return false
	default:
		return true
	}
}

// Exits waits for the program to end, and returns its exit code, or -2 if it does not.
func (p *Program) Exits(limit time.Duration) int {
	select {
	case <-p.Done:
		return p.ProcessState.ExitCode()
	case <-time.After(limit):
		return -2
	}
}

// Memory gives a size in the process's status, such as "VmHWM:", in bytes. It is 0 once the process has ended.
func (p *Program) Memory(field string) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Process.Pid))
	_, rest, _ := strings.Cut(string(status), field)
	var kibibytes int
	fmt.Sscan(rest, &kibibytes)
	return kibibytes << 10
}

// Ensure ends the world, with no verdict, if the check's own machinery has failed.
func Ensure(err error) {
	if err != nil {
		panic(err)
	}
}

func Must[T any](v T, err error) T { Ensure(err); return v }
