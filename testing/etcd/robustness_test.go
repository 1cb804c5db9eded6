package etcd

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/tests/v3/robustness/client"
	"go.etcd.io/etcd/tests/v3/robustness/identity"
	"go.etcd.io/etcd/tests/v3/robustness/model"
	"go.etcd.io/etcd/tests/v3/robustness/report"
	"go.etcd.io/etcd/tests/v3/robustness/traffic"
	"go.etcd.io/etcd/tests/v3/robustness/validate"
	"go.uber.org/zap"
	"go.uber.org/zap/zaptest"
	"golang.org/x/time/rate"

	"quorumline/testing/etcd/cluster"
)

var (
	seed   = flag.Uint64("seed", 1, "draws the random sequences, and the replicas that fail")
	rounds = flag.Int("rounds", 1, "multiplies the length of the random sequences, and the number of faults under etcd's traffic")
)

// Each fault, and each calm after one, lasts until so many more revisions have been committed.
const phaseRevisions = 60

func init() {
	// With etcd's 200 ms, no request might succeed on a busy machine.
	traffic.RequestTimeout = time.Second
}

// TestRobustness plays etcd's own traffic while two of five replicas fail, and has etcd's validator judge the history.
func TestRobustness(t *testing.T) {
	t.Parallel()
	for name, mix := range map[string]traffic.Traffic{"etcd": restartingCompactor{traffic.EtcdPutDeleteLease}, "kubernetes": traffic.Kubernetes} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			logger := zaptest.NewLogger(t, zaptest.Level(zap.ErrorLevel))
			c := start(t, cluster.UnderTest(), 5, 1)
			reports := recordTraffic(t, logger, c, mix, func() { failReplicas(t, c) })
			operations := traffic.CalculateStats(reports, 0, time.Hour)
			watches := traffic.CalculateWatchStats(reports, 0, time.Hour)
			persisted, began := persistedRequests(t, logger, c, reports), time.Now()
			config := validate.Config{ExpectRevisionUnique: mix.ExpectUniqueRevision()}
			result := validate.ValidateAndReturnVisualize(logger, config, reports, persisted, 5*cluster.Patience)
			t.Logf("%d operations succeeded and %d failed; %d watches saw %d events; validated in %v",
				operations.Successes, operations.Failures, watches.Requests, watches.Events, time.Since(began))
			if result.Linearization.Status == validate.Failure {
				t.Log(whereLinearizationEnds(result.Linearization, reports))
			}
			require.NoError(t, result.Error())
			require.Equal(t, validate.Success, result.Watch.Status)
			require.Equal(t, validate.Success, result.Serializable.Status)
		})
	}
}

// etcd's compactor draws a revision between its last one and the first member's. It panics if that member is behind, as
// one that is cut off or wiped may be.
type restartingCompactor struct{ traffic.Traffic }

func (r restartingCompactor) RunCompactLoop(ctx context.Context, c *client.RecordingClient, param traffic.RunCompactLoopParam) {
	defer func() {
		if reason := recover(); reason == "invalid argument to Int63n" {
			r.RunCompactLoop(ctx, c, param)
		} else if reason != nil {
			panic(reason)
		}
	}()
	r.Traffic.RunCompactLoop(ctx, c, param)
}

func failReplicas(t *testing.T, c *cluster.Cluster) {
	random := rand.New(rand.NewPCG(*seed, 0))
	for _, fault := range slices.Repeat([]cluster.Fault{cluster.Killed, cluster.Paused, cluster.CutOff, cluster.Wiped}, *rounds) {
		order := random.Perm(c.Replicas)
		victims, survivor := order[:2], c.Endpoint(order[2])
		awaitRevisions(t, survivor)
		for _, victim := range victims {
			require.NoError(t, c.Fail(fault, victim))
		}
		// So that calls to the victims are abandoned, and may take effect after their callers have gone on.
		time.Sleep(traffic.RequestTimeout)
		awaitRevisions(t, survivor)
		for _, victim := range victims {
			require.NoError(t, c.Recover(fault, victim))
		}
	}
	awaitRevisions(t, c.Endpoint(0))
}

func awaitRevisions(t *testing.T, endpoint string) {
	observer, goal := connect(t, endpoint), int64(0)
	defer observer.Close()
	await(t, "the traffic makes progress", func() error {
		response, err := observer.Get(patiently(t), "any")
		if err != nil {
			return err
		}
		if goal == 0 {
			goal = response.Header.Revision + phaseRevisions
		}
		return unless(response.Header.Revision >= goal, "the revision is %d of %d", response.Header.Revision, goal)
	})
}

// recordTraffic returns what the clients saw while `faults` ran. It takes the place of etcd's SimulateTraffic, which needs
// etcd's own processes and demands a rate of requests.
func recordTraffic(t *testing.T, logger *zap.Logger, c *cluster.Cluster, mix traffic.Traffic, faults func()) []report.ClientReport {
	ctx, cancel := context.WithCancel(t.Context())
	endpoints, ids, began := c.Endpoints(), identity.NewIDProvider(), time.Now()
	clients, watchers := client.NewSet(ids, began), client.NewSet(ids, began)
	defer clients.Close()
	defer watchers.Close()
	defer cancel()
	require.NoError(t, traffic.CheckEmptyDatabaseAtStart(ctx, logger, endpoints, clients))

	lastRevision, watched := make(chan int64, 1), make(chan error, 1)
	go func() {
		watched <- client.CollectClusterWatchEvents(ctx, client.CollectClusterWatchEventsParam{
			Lg: logger, Endpoints: endpoints, MaxRevisionChan: lastRevision, ClientSet: watchers,
		})
	}()

	var running sync.WaitGroup
	profile, finish := traffic.KeyValueMedium, make(chan struct{})
	limiter := rate.NewLimiter(rate.Limit(profile.MaximalQPS), profile.BurstableQPS)
	keys, storage := traffic.NewKeyStore(10, "key"), traffic.NewKubernetesStorage()
	require.NoError(t, traffic.SimulateKeyValueTraffic(ctx, &running, &profile, endpoints, clients, mix, traffic.RunTrafficLoopParam{
		QPSLimiter: limiter, IDs: ids, LeaseIDStorage: identity.NewLeaseIDStorage(), KeyStore: keys, Storage: storage, Finish: finish,
		NonUniqueRequestConcurrencyLimiter: traffic.NewConcurrencyLimiter(profile.MaxNonUniqueRequestConcurrency),
	}))
	require.NoError(t, traffic.SimulateWatchTraffic(ctx, &running, &traffic.WatchDefault, endpoints, clients, mix, traffic.RunWatchLoopParam{
		Config: traffic.WatchDefault, QPSLimiter: limiter, KeyStore: keys, Storage: storage, Finish: finish, Logger: logger,
	}))
	require.NoError(t, traffic.SimulateCompactionTraffic(ctx, &running, &traffic.CompactionDefault, endpoints, clients, mix, traffic.RunCompactLoopParam{
		Period: traffic.CompactionDefault.Period, Finish: finish,
	}))
	faults()
	close(finish)
	defer time.AfterFunc(cluster.Patience, cancel).Stop()
	running.Wait()
	require.NoError(t, ctx.Err(), "a call without a deadline was never answered")

	// The validator needs a last write that succeeds, and the watchers stop at its revision.
	last, err := clients.NewClient(endpoints)
	require.NoError(t, err)
	await(t, "the last write succeeds", func() error {
		response, err := last.Put(ctx, "last", fmt.Sprint(ids.NewRequestID()))
		if err == nil {
			lastRevision <- response.Header.Revision
		}
		return err
	})
	select {
	case err := <-watched:
		require.NoError(t, err)
	case <-ctx.Done():
		t.Fatal("a watch has not delivered the last write")
	}
	return slices.Concat(clients.Reports(), watchers.Reports())
}

func persistedRequests(t *testing.T, logger *zap.Logger, c *cluster.Cluster, reports []report.ClientReport) []model.EtcdRequest {
	if c.System == cluster.Quorumline {
		log := readLog(t, c, 0)
		for node := 1; node < c.Replicas; node++ {
			require.Equal(t, log, readLog(t, c, node), "two replicas have different logs")
		}
		grants, writes := requestsIn(log)
		require.NoError(t, settleFailedWrites(reports, grants, writes))
		return slices.Concat(grants, writes)
	}
	var folders []string
	for node := range c.Replicas {
		c.Kill(node)
		folders = append(folders, c.Data(node))
	}
	requests, err := report.PersistedRequests(logger, folders)
	require.NoError(t, err)
	return requests
}
