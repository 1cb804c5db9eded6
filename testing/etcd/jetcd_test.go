package etcd

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorumline/testing/etcd/cluster"
)

// TestJetcd gives etcd's Java client only a proxy's address. Each replica in turn stays paused until a round of calls has
// ended, so a call that waited for that replica would fail the test.
func TestJetcd(t *testing.T) {
	t.Parallel()
	if cluster.UnderTest() == cluster.Etcd {
		t.Skip("etcd has no such proxy")
	}
	c := startWith(t, cluster.Options{System: cluster.Quorumline, Replicas: 3, Proxies: 1})
	jars := filepath.Join(os.Getenv("SUITES_TOOLS"), "jetcd", "*")
	java := exec.CommandContext(t.Context(), "java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", jars, "jetcd/Rounds.java", c.Endpoint(3))
	var complaints strings.Builder
	java.Stderr = &complaints
	rounds, err := java.StdinPipe()
	require.NoError(t, err)
	done, err := java.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, java.Start())
	lines := bufio.NewScanner(done)
	round := func(name string) {
		fmt.Fprintln(rounds, name)
		if !lines.Scan() {
			t.Fatalf("jetcd failed with %s: %v\n%s", name, java.Wait(), complaints.String())
		}
	}
	round("no fault")
	for node := range c.Replicas {
		require.NoError(t, c.Fail(cluster.Paused, node))
		round(fmt.Sprintf("replica %d paused", node))
		require.NoError(t, c.Recover(cluster.Paused, node))
	}
	require.NoError(t, rounds.Close())
	require.NoError(t, java.Wait(), "%s", complaints.String())
}
