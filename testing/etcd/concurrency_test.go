package etcd

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/errgroup"

	"quorumline/testing/etcd/cluster"
)

const turns = 10

// TestConcurrency has two sessions at each replica and at the follower contend by the recipes of etcd's client, and by
// the Lock and Election services, which must exclude those.
func TestConcurrency(t *testing.T) {
	t.Parallel()
	var sessions []*concurrency.Session
	for _, endpoint := range start(t, cluster.UnderTest(), 3, 1).Endpoints() {
		for range 2 {
			session, err := concurrency.NewSession(connect(t, endpoint), concurrency.WithTTL(600))
			require.NoError(t, err)
			sessions = append(sessions, session)
		}
	}
	contend := func(t *testing.T, turn func(ctx context.Context, session *concurrency.Session, number int) error) {
		all, ctx := errgroup.WithContext(patiently(t))
		for i, session := range sessions {
			all.Go(func() (err error) {
				for n := 0; n < turns && err == nil; n++ {
					err = turn(ctx, session, i*turns+n)
				}
				return err
			})
		}
		require.NoError(t, all.Wait())
	}
	var holders atomic.Int32
	alone := func(work func() error) error {
		defer holders.Add(-1)
		return errors.Join(unless(holders.Add(1) == 1, "there are two holders"), work())
	}

	t.Run("mutex", func(t *testing.T) {
		contend(t, func(ctx context.Context, session *concurrency.Session, number int) error {
			unlock, err := lock(ctx, session, number%2 == 0)
			if err != nil {
				return err
			}
			return errors.Join(alone(func() error { return increment(ctx, session.Client(), "count") }), unlock())
		})
		count, err := readNumber(patiently(t), sessions[0].Client(), "count")
		require.NoError(t, err)
		require.Equal(t, len(sessions)*turns, count)

		holder, err := concurrency.NewSession(sessions[0].Client(), concurrency.WithTTL(600))
		require.NoError(t, err)
		require.NoError(t, concurrency.NewMutex(holder, "lock").Lock(patiently(t)))
		require.ErrorIs(t, concurrency.NewMutex(sessions[2], "lock").TryLock(patiently(t)), concurrency.ErrLocked)
		require.NoError(t, holder.Close())
		require.NoError(t, concurrency.NewMutex(sessions[2], "lock").TryLock(patiently(t)))
	})

	t.Run("election", func(t *testing.T) {
		contend(t, func(ctx context.Context, session *concurrency.Session, number int) error {
			election, service := concurrency.NewElection(session, "chair"), v3electionpb.NewElectionClient(session.Client().ActiveConnection())
			if number%2 == 0 {
				won, err := service.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("chair"), Lease: int64(session.Lease())})
				if err != nil {
					return err
				}
				election = concurrency.ResumeElection(session, "chair", string(won.Leader.Key), won.Leader.Rev)
			} else if err := election.Campaign(ctx, ""); err != nil {
				return err
			}
			return errors.Join(alone(func() error {
				proclaimed := election.Proclaim(ctx, fmt.Sprint(number))
				leader, err := service.Leader(ctx, &v3electionpb.LeaderRequest{Name: []byte("chair")})
				return errors.Join(proclaimed, err, unless(string(leader.GetKv().GetValue()) == fmt.Sprint(number), "the leader is %v", leader))
			}), election.Resign(ctx))
		})
		_, err := concurrency.NewElection(sessions[0], "chair").Leader(patiently(t))
		require.ErrorIs(t, err, concurrency.ErrElectionNoLeader)
	})

	for name, isolation := range map[string]concurrency.Isolation{
		"snapshot": concurrency.SerializableSnapshot, "serializable": concurrency.Serializable, "repeatable": concurrency.RepeatableReads,
	} {
		t.Run("STM "+name, func(t *testing.T) {
			const accounts = 4
			balance := func(stm concurrency.STM, account int) int {
				value, _ := strconv.Atoi(stm.Get(fmt.Sprint(name, account%accounts)))
				return value
			}
			contend(t, func(ctx context.Context, session *concurrency.Session, number int) error {
				transact := func(body func(concurrency.STM)) error {
					_, err := concurrency.NewSTM(session.Client(), func(stm concurrency.STM) error { body(stm); return nil },
						concurrency.WithIsolation(isolation), concurrency.WithAbortContext(ctx))
					return err
				}
				total := 0
				return errors.Join(transact(func(stm concurrency.STM) {
					stm.Put(fmt.Sprint(name, number%accounts), fmt.Sprint(balance(stm, number)-number))
					stm.Put(fmt.Sprint(name, (number+1)%accounts), fmt.Sprint(balance(stm, number+1)+number))
				}), transact(func(stm concurrency.STM) {
					total = balance(stm, 0) + balance(stm, 1) + balance(stm, 2) + balance(stm, 3)
				}), func() error { return unless(total == 0, "the accounts add up to %d", total) }())
			})
		})
	}
}

func lock(ctx context.Context, session *concurrency.Session, byService bool) (unlock func() error, err error) {
	if !byService {
		mutex := concurrency.NewMutex(session, "lock")
		return func() error { return mutex.Unlock(ctx) }, mutex.Lock(ctx)
	}
	service := v3lockpb.NewLockClient(session.Client().ActiveConnection())
	held, err := service.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("lock"), Lease: int64(session.Lease())})
	return func() error {
		_, err := service.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key})
		return err
	}, err
}

func readNumber(ctx context.Context, client *clientv3.Client, key string) (int, error) {
	response, err := client.Get(ctx, key)
	if err != nil || len(response.Kvs) == 0 {
		return 0, err
	}
	return strconv.Atoi(string(response.Kvs[0].Value))
}

func increment(ctx context.Context, client *clientv3.Client, key string) error {
	count, err := readNumber(ctx, client, key)
	if err == nil {
		_, err = client.Put(ctx, key, fmt.Sprint(count+1))
	}
	return err
}

// announcing tells when a watch has been created.
type announcing struct {
	clientv3.Watcher
	created chan<- struct{}
}

func (a announcing) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	events := a.Watcher.Watch(ctx, key, options...)
	a.created <- struct{}{}
	return events
}

// TestConcurrencyAcrossALoss has candidates wait at a replica and at a follower while a loss deletes all their keys. Campaign
// never checks its own key, so it must not see the one ahead of it go.
func TestConcurrencyAcrossALoss(t *testing.T) {
	t.Parallel()
	nodes, ctx := start(t, cluster.Quorumline, 1, 1), patiently(t)
	watching, results := make(chan struct{}, 10), make(chan error, 3)
	var sessions []*concurrency.Session
	for number, node := range []int{0, 0, 1} {
		client := connect(t, nodes.Endpoint(node))
		client.Watcher = announcing{client.Watcher, watching}
		session, err := concurrency.NewSession(client, concurrency.WithTTL(30))
		require.NoError(t, err)
		sessions = append(sessions, session)
		go func() { results <- concurrency.NewElection(session, "election").Campaign(ctx, "") }()
		if number == 0 {
			require.NoError(t, <-results)
		} else {
			<-watching
		}
	}
	require.NoError(t, nodes.MoveWithLoss())
	for range sessions[1:] {
		require.ErrorIs(t, <-results, rpctypes.ErrCompacted)
	}
	for _, session := range sessions {
		select {
		case <-session.Done():
		case <-ctx.Done():
			require.Fail(t, "a session has not heard that its lease has ended")
		}
	}
}
