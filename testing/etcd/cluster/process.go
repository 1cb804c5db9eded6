package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// Tool is the path of something that `cargo xtask etcd` has installed.
func Tool(path string) string { return filepath.Join(setting("SUITES_TOOLS"), path) }

// Binary is the path of the `quorumline` under test.
func Binary() string { return setting("SUITES_BINARY") }

func setting(variable string) string {
	value := os.Getenv(variable)
	if value == "" {
		panic(variable + " is not set: run these tests with `cargo xtask etcd`")
	}
	return value
}

// A Process runs in the background, and never outlives the test.
type Process struct {
	*os.Process
	ended chan struct{}
	err   error
}

// Spawn starts a command, and appends its output to the file `log`.
func Spawn(command *exec.Cmd, log string) (*Process, error) {
	output, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	command.Stdout, command.Stderr = output, output
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &Process{Process: command.Process, ended: make(chan struct{})}
	go func() {
		p.err = command.Wait()
		close(p.ended)
	}()
	return p, nil
}

func (p *Process) Wait() error {
	<-p.ended
	return p.err
}

func (p *Process) Kill() {
	_ = p.Process.Kill()
	<-p.ended
}

func (p *Process) HasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

// Tail is the end of a log file.
func Tail(path string) string {
	text, _ := os.ReadFile(path)
	return string(text[max(0, len(text)-4000):])
}

func run(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return nil
}
