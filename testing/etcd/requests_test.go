package etcd

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// dice draw requests, valid and not, over so few keys and leases that they often meet. They leave out a few oddities of
// etcd, which README.md lists.
type dice struct {
	*rand.Rand
	// The store's revision, which the caller keeps up to date.
	current int64
	// Whether the request that is being drawn has a delete so far.
	hasDelete bool
}

// lastingLease is never revoked.
const lastingLease = 7

func newDice(stream int) *dice {
	return &dice{Rand: rand.New(rand.NewPCG(*seed, uint64(stream))), current: 1}
}

func pick[T any](d *dice, choices ...T) T { return choices[d.IntN(len(choices))] }
func (d *dice) oneIn(n int) bool          { return d.IntN(n) == 0 }

// sometimes returns the value once in n draws, and otherwise zero.
func sometimes[T any](d *dice, n int, value T) (zero T) {
	if d.oneIn(n) {
		return value
	}
	return zero
}

func (d *dice) request() (method, proto.Message) {
	d.hasDelete = false
	switch n := d.IntN(100); {
	case n < 18:
		return rangeMethod, d.read()
	case n < 22:
		read := d.read()
		if read.SortOrder == pb.RangeRequest_NONE {
			// etcd would sort each piece of the stream, and then skip or repeat keys.
			read.SortTarget = pb.RangeRequest_KEY
		}
		return rangeStreamMethod, read
	case n < 46:
		put := d.put()
		if d.oneIn(100) && len(put.Key) > 0 && !put.IgnoreValue && !put.IgnoreLease {
			// One fits, one is too large for etcd, and one for its gRPC server.
			put.Value = bytes.Repeat([]byte("v"), pick(d, 100_000, 1_700_000, 2_200_000))
		}
		return putMethod, put
	case n < 51:
		return deleteMethod, d.delete()
	case n < 83:
		return txnMethod, d.txn(2)
	case n < 85:
		return compactMethod, &pb.CompactionRequest{Revision: d.revision(), Physical: true}
	case n < 91:
		// None is short enough to expire during the test.
		return grantMethod, &pb.LeaseGrantRequest{ID: d.lease(), TTL: pick[int64](d, 36_000, 86_400, 900_000, 9_000_000_001)}
	case n < 93:
		return revokeMethod, &pb.LeaseRevokeRequest{ID: pick(d, d.lease(), d.lease(), 0)}
	case n < 97:
		return timeToLiveMethod, &pb.LeaseTimeToLiveRequest{ID: pick(d, d.lease(), d.lease(), d.lease(), 0), Keys: d.oneIn(2)}
	case n < 99:
		return keepAliveMethod, &pb.LeaseKeepAliveRequest{ID: pick(d, d.lease(), d.lease(), 0)}
	default:
		return leasesMethod, &pb.LeaseLeasesRequest{}
	}
}

// key draws from 12, because etcd sorts no more than that stably.
func (d *dice) key() []byte {
	if d.oneIn(80) {
		return nil
	}
	return []byte(pick(d, "a", "a\x00", "a/1", "a/2", "a/é", "b", "c", "/f", "\x00", "\xfe\x01", "\xff", "\xff\xff"))
}

func (d *dice) end() []byte   { return pick(d, nil, nil, []byte{0}, d.key()) }
func (d *dice) value() []byte { return []byte(pick(d, "", "1", "2", "10", "\x00\xff", "value")) }
func (d *dice) lease() int64  { return pick[int64](d, 1, 2, -3, math.MaxInt64) }

func (d *dice) revision() int64 {
	if d.oneIn(8) {
		return pick(d, -1, -5, 0, 1, d.current+1, math.MaxInt64)
	}
	return d.current - d.Int64N(min(d.current, pick[int64](d, 3, 10, 40)))
}

// enum is below `count`, or now and then a number that has no name.
func (d *dice) enum(count int32) int32 {
	if d.oneIn(60) {
		return 9
	}
	return d.Int32N(count)
}

func (d *dice) read() *pb.RangeRequest {
	return &pb.RangeRequest{
		Key: d.key(), RangeEnd: pick(d, d.end(), []byte{0}),
		Limit:      sometimes(d, 2, pick[int64](d, -1, 1, 2, 3, 5, 1<<32)),
		Revision:   sometimes(d, 4, d.revision()),
		SortOrder:  sometimes(d, 3, pb.RangeRequest_SortOrder(d.enum(3))),
		SortTarget: sometimes(d, 3, pb.RangeRequest_SortTarget(d.enum(5))),
		KeysOnly:   d.oneIn(5), CountOnly: d.oneIn(8), Serializable: d.oneIn(5),
		MinModRevision: sometimes(d, 10, d.revision()), MaxModRevision: sometimes(d, 10, d.revision()),
		MinCreateRevision: sometimes(d, 10, d.revision()), MaxCreateRevision: sometimes(d, 10, d.revision()),
	}
}

func (d *dice) put() *pb.PutRequest {
	put := &pb.PutRequest{Key: d.key(), PrevKv: d.oneIn(2), IgnoreValue: d.oneIn(12), IgnoreLease: d.oneIn(12)}
	if !put.IgnoreValue || d.oneIn(5) {
		put.Value = d.value()
	}
	if put.Lease = sometimes(d, 4, d.lease()); put.Lease != 0 && put.IgnoreValue {
		// If both the key and the lease are absent, etcd names the lease and we name the key.
		put.Lease = lastingLease
	}
	if d.hasDelete {
		// etcd's check misses some deletes of the same key, and it then reads the first of no previous values.
		put.IgnoreValue, put.IgnoreLease = false, false
	}
	return put
}

func (d *dice) delete() *pb.DeleteRangeRequest {
	d.hasDelete = true
	return &pb.DeleteRangeRequest{Key: d.key(), RangeEnd: sometimes(d, 2, d.end()), PrevKv: d.oneIn(2)}
}

func (d *dice) compare() *pb.Compare {
	compare := &pb.Compare{
		Key: d.key(), RangeEnd: sometimes(d, 2, d.end()),
		Result: pb.Compare_CompareResult(d.enum(4)), Target: pb.Compare_CompareTarget(d.enum(5)),
	}
	operand := compare.Target
	if d.oneIn(10) {
		operand = pb.Compare_CompareTarget(d.IntN(6))
	}
	switch operand {
	case pb.Compare_VERSION:
		compare.TargetUnion = &pb.Compare_Version{Version: d.Int64N(5) - 1}
	case pb.Compare_CREATE:
		compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: sometimes(d, 2, d.revision())}
	case pb.Compare_MOD:
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: sometimes(d, 2, d.revision())}
	case pb.Compare_VALUE:
		compare.TargetUnion = &pb.Compare_Value{Value: d.value()}
	case pb.Compare_LEASE:
		compare.TargetUnion = &pb.Compare_Lease{Lease: sometimes(d, 2, d.lease())}
	}
	return compare
}

func (d *dice) txn(levels int) *pb.TxnRequest {
	txn := &pb.TxnRequest{Success: d.operations(levels), Failure: d.operations(levels)}
	for range d.IntN(3) {
		txn.Compare = append(txn.Compare, d.compare())
	}
	// Around etcd's limit of 128.
	switch count := 126 + d.IntN(4); d.IntN(80) {
	case 0:
		txn.Compare = slices.Repeat([]*pb.Compare{d.compare()}, count)
	case 1:
		for i := len(txn.Success); i < count; i++ {
			read := &pb.RangeRequest{Key: fmt.Append(nil, "a/", i)}
			txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: read}})
		}
	}
	return txn
}

func (d *dice) operations(levels int) (operations []*pb.RequestOp) {
	for range d.IntN(4) {
		operation := &pb.RequestOp{}
		switch n := d.IntN(200); {
		case n == 0:
		case n < 25 && levels > 0:
			operation.Request = &pb.RequestOp_RequestTxn{RequestTxn: d.txn(levels - 1)}
		case n < 90:
			read := d.read()
			// A negative revision means the latest, but inside a transaction etcd calls it compacted.
			read.Revision = max(read.Revision, 0)
			operation.Request = &pb.RequestOp_RequestRange{RequestRange: read}
		case n < 170:
			operation.Request = &pb.RequestOp_RequestPut{RequestPut: d.put()}
		default:
			operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: d.delete()}
		}
		operations = append(operations, operation)
	}
	return operations
}

func (d *dice) watch() *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{
		Key: d.key(), RangeEnd: pick(d, d.end(), []byte{0}), PrevKv: d.oneIn(2), WatchId: sometimes(d, 3, d.Int64N(9)),
		StartRevision: sometimes(d, 2, min(d.revision(), d.current+3)),
		Filters:       sometimes(d, 3, []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_FilterType(d.enum(2))}),
	}
}
