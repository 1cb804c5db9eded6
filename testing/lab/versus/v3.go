package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

// The callers in this file need etcd's own client.

const leaseSeconds = 3600

func clientOf(s store) *clientv3.Client { return s.(etcdOverGRPC).client }

// pager lists as Kubernetes does.
func pager(keys int) caller {
	const limit = 500
	return func(s store) func(context.Context) error {
		return func(ctx context.Context) error {
			page, err := clientOf(s).Get(ctx, readPrefix, clientv3.WithPrefix(), clientv3.WithLimit(limit))
			if err == nil && (len(page.Kvs) != min(keys, limit) || page.Count != int64(keys)) {
				return fmt.Errorf("a page has %d keys of %d", len(page.Kvs), page.Count)
			}
			return err
		}
	}
}

func deleter(s store) func(context.Context) error {
	key := fmt.Sprint("deleted/", rand.Uint64())
	return func(ctx context.Context) error {
		if _, err := s.put(ctx, key, filler); err != nil {
			return err
		}
		outcome, err := clientOf(s).Delete(ctx, key)
		if err == nil && outcome.Deleted != 1 {
			return fmt.Errorf("%d keys were deleted", outcome.Deleted)
		}
		return err
	}
}

func granter(s store) func(context.Context) error {
	return func(ctx context.Context) error {
		lease, err := clientOf(s).Grant(ctx, leaseSeconds)
		if err == nil {
			_, err = clientOf(s).Revoke(ctx, lease.ID)
		}
		return err
	}
}

// Each renewer has a lease and a stream of its own. They are made in the warm-up, and kept in idle between calls.
func renewer() caller {
	type session struct {
		request *etcdserverpb.LeaseKeepAliveRequest
		stream  etcdserverpb.Lease_LeaseKeepAliveClient
	}
	var pools sync.Map
	return func(s store) func(context.Context) error {
		pool, _ := pools.LoadOrStore(s, new(sync.Pool))
		idle := pool.(*sync.Pool)
		return func(ctx context.Context) error {
			own, isOpen := idle.Get().(*session)
			if !isOpen {
				lease, err := clientOf(s).Grant(ctx, leaseSeconds)
				if err != nil {
					return err
				}
				own = &session{request: &etcdserverpb.LeaseKeepAliveRequest{ID: int64(lease.ID)}}
				if own.stream, err = clientv3.RetryLeaseClient(clientOf(s)).LeaseKeepAlive(ctx); err != nil {
					return err
				}
			}
			defer idle.Put(own)
			if err := own.stream.Send(own.request); err != nil {
				return err
			}
			renewed, err := own.stream.Recv()
			if err == nil && renewed.TTL != leaseSeconds {
				return fmt.Errorf("a lease was renewed for %d s", renewed.TTL)
			}
			return err
		}
	}
}

// All lockers contend for one lock.
func locker(s store) func(context.Context) error {
	var mutex *concurrency.Mutex
	return func(ctx context.Context) error {
		if mutex == nil {
			session, err := concurrency.NewSession(clientOf(s), concurrency.WithTTL(leaseSeconds))
			if err != nil {
				return err
			}
			mutex = concurrency.NewMutex(session, "locked")
		}
		if err := mutex.Lock(ctx); err != nil {
			return err
		}
		return mutex.Unlock(ctx)
	}
}
