package etcd

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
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
	for name, mix := range map[string]traffic.Traffic{"etcd": tolerantCompactor{traffic.EtcdPutDeleteLease}, "kubernetes": traffic.Kubernetes} {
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

// etcd's compactor draws a revision between its last one and the first member's, and panics if that member has gone back.
// A status is as old as a serializable read, so a restart may take it back. This one draws alike, and allows for that.
// What a wiped member shows is for requireNoOlderAnswer.
type tolerantCompactor struct{ traffic.Traffic }

func (tolerantCompactor) RunCompactLoop(ctx context.Context, c *client.RecordingClient, param traffic.RunCompactLoopParam) {
	for last, ticks := int64(2), time.Tick(param.Period); ctx.Err() == nil; {
		select {
		case <-param.Finish:
			return
		case <-ticks:
		}
		brief, cancel := context.WithTimeout(ctx, traffic.RequestTimeout)
		status, err := c.Status(brief, c.Endpoints()[0])
		cancel()
		if err != nil {
			continue
		}
		// Some draws are compacted already, and some lie in the future.
		highest := status.Header.Revision + 4
		revision := highest - rand.Int64N(max(highest-last, 0)+1)
		if _, err := c.Compact(ctx, revision); err == nil {
			last = revision
		}
	}
}

// requireNoOlderAnswer asks a wiped replica for its status and a serializable read until it answers both. It must have caught up first.
func requireNoOlderAnswer(t *testing.T, endpoint string, revision int64) {
	for deadline := time.Now().Add(2 * cluster.Patience); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		answers := 0
		for path, request := range map[string]string{"maintenance/status": "{}", "kv/range": `{"key":"YW55","serializable":true}`} {
			if shown, ok := revisionShown(endpoint+"/v3/"+path, request); ok && shown < revision {
				t.Errorf("a replica that was wiped at revision %d answered %s at revision %d", revision, path, shown)
				return
			} else if ok {
				answers++
			}
		}
		if answers == 2 {
			return
		}
	}
	t.Error("a wiped replica never answered")
}

// revisionShown uses the gateway, since etcd's client would wait a second before it connected again.
func revisionShown(url, request string) (revision int64, ok bool) {
	response, err := (&http.Client{Timeout: traffic.RequestTimeout}).Post(url, "application/json", strings.NewReader(request))
	if err != nil {
		return 0, false
	}
	defer response.Body.Close()
	var answer struct {
		Header struct {
			Revision int64 `json:",string"`
		}
	}
	err = json.NewDecoder(response.Body).Decode(&answer)
	return answer.Header.Revision, err == nil && response.StatusCode == http.StatusOK
}

func failReplicas(t *testing.T, c *cluster.Cluster) {
	random := rand.New(rand.NewPCG(*seed, 0))
	var probes sync.WaitGroup
	defer probes.Wait()
	for _, fault := range slices.Repeat([]cluster.Fault{cluster.Killed, cluster.Paused, cluster.CutOff, cluster.Wiped}, *rounds) {
		order := random.Perm(c.Replicas)
		victims, survivor := order[:2], c.Endpoint(order[2])
		before := awaitRevisions(t, survivor)
		for _, victim := range victims {
			require.NoError(t, c.Fail(fault, victim))
		}
		// So that calls to the victims are abandoned, and may take effect after their callers have gone on.
		time.Sleep(traffic.RequestTimeout)
		awaitRevisions(t, survivor)
		for _, victim := range victims {
			if fault == cluster.Wiped {
				probes.Go(func() { requireNoOlderAnswer(t, c.Endpoint(victim), before) })
			}
			require.NoError(t, c.Recover(fault, victim))
			probes.Wait()
		}
	}
	awaitRevisions(t, c.Endpoint(0))
}

// awaitRevisions returns a revision that has been committed.
func awaitRevisions(t *testing.T, endpoint string) int64 {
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
	return goal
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
