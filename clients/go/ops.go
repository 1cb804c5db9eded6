package quorumline

import (
	"bytes"
	"time"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// Op is a [ReadOp], a [PutOp], a [DeleteOp] or a nested [Txn]. Each sees the operations before it.
type Op interface {
	message(depth int) (*pb.Op, error)
	// shown is the keys whose entries the result has, and how many at most, or 0.
	shown(*pb.OpResult) (read ReadOp, nested *Txn)
}

// Txn carries out Then if every comparison holds, and otherwise Else, all under one revision. Every comparison,
// a nested one too, sees the keys as they were before. The caller needs the rights for both branches.
type Txn struct {
	If         []Compare
	Then, Else []Op
	// Holding and ID are as in a [Batch], and only for the outermost transaction of [Client.Txn].
	Holding Lease
	ID      RequestID
}

// ReadOp reads the latest entries of some keys, in order.
type ReadOp struct {
	Keys       Keys
	Limit      uint32 // 0 for all.
	KeysOnly   bool   // Leaves out the values, and with them each entry's author, time and fence.
	Count      bool   // Also counts all the keys, whatever the limit.
	CountOnly  bool   // Counts them, and returns no entries.
	AtRevision uint64 // If not 0, reads as of this revision, or fails with [ErrCompacted] or [ErrFutureRevision].
}

// PutOp writes one key.
type PutOp struct {
	Key   string
	Value []byte
	// At most one of these three, as in a [Write].
	Lease   Lease
	LeaseID LeaseID
	TTL     time.Duration

	WithPrevious bool // The result has the entry that it replaces, if any.
	// With either of these the key must exist, or the transaction fails with [ErrKeyAbsent].
	KeepValue, KeepLease bool
}

// DeleteOp deletes those of the keys that exist. More than about 50,000 fail with [ErrTooManyKeys]:
// see [Client.DeleteAll].
type DeleteOp struct {
	Keys         Keys
	Limit        uint32 // If not 0, deletes only the first so many.
	WithPrevious bool   // The result has the entries that it deletes.
}

func (t Txn) message(depth int) (*pb.Op, error) {
	if t.Holding != 0 || t.ID != (RequestID{}) {
		return nil, errorf(ErrInvalid, "a query or a nested transaction cannot have Holding or an ID")
	}
	// A replica could not even decode a much deeper one, which would break the pipeline for all calls.
	if depth >= limits.TxnLevelsMax {
		return nil, errorf(ErrInvalid, "a transaction can have %d levels", limits.TxnLevelsMax)
	}
	txn := &pb.Txn{}
	for _, compare := range t.If {
		message, err := compare.message()
		if err != nil {
			return nil, err
		}
		txn.Compares = append(txn.Compares, message)
	}
	var err error
	if txn.Then, err = messagesOf(t.Then, depth+1); err == nil {
		txn.Otherwise, err = messagesOf(t.Else, depth+1)
	}
	return &pb.Op{Kind: &pb.Op_Txn{Txn: txn}}, err
}

func messagesOf(ops []Op, depth int) (messages []*pb.Op, err error) {
	messages = make([]*pb.Op, len(ops))
	for i, op := range ops {
		if op == nil {
			return nil, errorf(ErrInvalid, "an operation is nil")
		}
		if messages[i], err = op.message(depth); err != nil {
			return nil, err
		}
	}
	return messages, nil
}

func (r ReadOp) message(int) (*pb.Op, error) {
	keys, err := r.Keys.message()
	read := &pb.ReadOp{Keys: keys, Limit: r.Limit, KeysOnly: r.KeysOnly, Count: r.Count, CountOnly: r.CountOnly, AtRevision: r.AtRevision}
	return &pb.Op{Kind: &pb.Op_Read{Read: read}}, err
}

func (p PutOp) message(int) (*pb.Op, error) {
	_, err := Key(p.Key).message()
	return &pb.Op{Kind: &pb.Op_Put{Put: &pb.PutOp{
		Key: []byte(p.Key), Value: bytes.Clone(p.Value), Lease: uint64(p.Lease), LeaseId: int64(p.LeaseID), TtlMs: millisecondsOf(p.TTL),
		WithPrevious: p.WithPrevious, KeepValue: p.KeepValue, KeepLease: p.KeepLease,
	}}}, err
}

func (d DeleteOp) message(int) (*pb.Op, error) {
	keys, err := d.Keys.changed()
	return &pb.Op{Kind: &pb.Op_Delete{Delete: &pb.DeleteOp{Keys: keys, Limit: d.Limit, WithPrevious: d.WithPrevious}}}, err
}

func (t Txn) shown(*pb.OpResult) (ReadOp, *Txn)    { return ReadOp{}, &t }
func (r ReadOp) shown(*pb.OpResult) (ReadOp, *Txn) { return r, nil }
func (p PutOp) shown(*pb.OpResult) (ReadOp, *Txn)  { return ReadOp{Keys: Key(p.Key)}, nil }

func (d DeleteOp) shown(result *pb.OpResult) (ReadOp, *Txn) {
	return ReadOp{Keys: d.Keys, Limit: uint32(result.Count)}, nil
}

// millisecondsOf keeps a time to live that is negative or tiny from meaning none. The cluster refuses it as too short.
func millisecondsOf(ttl time.Duration) uint64 {
	if ttl == 0 {
		return 0
	}
	return uint64(max(ttl.Milliseconds(), 1))
}
