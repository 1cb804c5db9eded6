package etcd

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorumline/testing/etcd/cluster"
)

// These fail on a busy machine whatever the server is, so `-short` leaves them out.
var timedStoreTests = []string{
	"^TestCompact$", // It allows a transaction and a compaction 100 ms.
	"^TestWatch$/RangeStream/^WatchSemantics(WithConcurrentDecode)?$", // They allow each event 150 ms.
	"^TestWatch$/^WatchDispatchBookmarkEvents$",                       // It allows a write 3 s.
	"^Test(Get|CreateWithTTL|GuaranteedUpdateWithTTL)$",               // They must be done with a lease within its 2 s.
}

// These count the client's reads, to which a feature adds one after exactly a second. So it is turned off for them, as
// Kubernetes does for the one such test that always takes that long.
var countingStoreTests = regexp.MustCompile("^Test(ListContinuation|GetListStream|WatchChanSync)")

// TestStore runs the tests of k8s.io/apiserver/pkg/storage/etcd3. They share feature gates, so they can only run side by
// side in processes of their own.
func TestStore(t *testing.T) {
	t.Parallel()
	names, err := output(exec.Command(cluster.Tool("store.test"), "-test.list", "^Test"))
	require.NoError(t, err)
	require.NotEmpty(t, names)
	var running errgroup.Group
	var passed atomic.Int64
	running.SetLimit(3)
	// The longest, which are of watches, come last in the list.
	for _, name := range slices.Backward(strings.Fields(names)) {
		running.Go(func() error {
			t.Run(name, func(t *testing.T) {
				command := exec.Command(cluster.Tool("store.test"), "-test.v", "-test.timeout=20m", "-test.run", "^"+name+"$")
				if testing.Short() {
					command.Args = append(command.Args, "-test.skip", strings.Join(timedStoreTests, "|"))
				}
				if countingStoreTests.MatchString(name) {
					command.Env = append(command.Environ(), "SUITES_FEATURE_GATES=ListFromCacheSnapshot=false")
				}
				text, err := command.CombinedOutput()
				require.NoError(t, err, "%s", text)
				passed.Add(int64(strings.Count(string(text), "--- PASS")))
				for _, skipped := range regexp.MustCompile(`--- SKIP.*`).FindAll(text, -1) {
					t.Logf("%s", skipped)
				}
			})
			return nil
		})
	}
	require.NoError(t, running.Wait())
	t.Logf("%d tests and subtests have passed", passed.Load())
}
