// Package etcd checks Quorumline's etcd API with software that was written for etcd. README.md lists the suites.
package etcd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"quorumline/testing/etcd/cluster"
)

// start returns a cluster that lasts as long as the test.
func start(t *testing.T, system cluster.System, replicas, followers int) *cluster.Cluster {
	return startWith(t, cluster.Options{System: system, Replicas: replicas, Followers: followers})
}

func startWith(t *testing.T, options cluster.Options) *cluster.Cluster {
	c, err := cluster.Start(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() && options.System == cluster.UnderTest() {
			t.Log(c.Logs())
		}
		require.NoError(t, c.Stop())
	})
	return c
}

func connect(t *testing.T, endpoints ...string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// patiently is the context for a call that must succeed.
func patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Patience)
	t.Cleanup(cancel)
	return ctx
}

func await(t *testing.T, what string, attempt func() error) {
	t.Helper()
	require.NoError(t, cluster.Await(attempt), "while waiting until %s", what)
}

func unless(holds bool, format string, arguments ...any) error {
	if holds {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}

// spawn runs a program for as long as the test, and shows the end of its log if the test fails.
func spawn(t *testing.T, command *exec.Cmd, log string) *cluster.Process {
	process, err := cluster.Spawn(command, log)
	require.NoError(t, err)
	t.Cleanup(func() {
		process.Kill()
		if t.Failed() {
			t.Logf("--- %s\n%s", log, cluster.Tail(log))
		}
	})
	return process
}

// output runs a program to its end. An error includes what it wrote to stderr.
func output(command *exec.Cmd) (string, error) {
	var complaints strings.Builder
	command.Stderr = &complaints
	text, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", command, err, complaints.String())
	}
	return strings.TrimSpace(string(text)), err
}

func awaitInLog(t *testing.T, log, wanted string) {
	t.Helper()
	await(t, fmt.Sprintf("%q is printed", wanted), func() error {
		text, err := os.ReadFile(log)
		return errors.Join(err, unless(strings.Contains(string(text), wanted), "it is not in %s", log))
	})
}
