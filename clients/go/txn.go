package quorumline

import (
	"context"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// TxnResult is what a transaction did.
type TxnResult struct {
	Succeeded bool       // Whether every comparison held.
	Results   []OpResult // One for each operation of the branch that was taken.
}

// OpResult is what one operation did. The client has fetched every page of it.
type OpResult struct {
	// Position is that as of which Entries are true. The entries that a put or a delete made follow it.
	Position uint64
	Entries  []Entry // What a read found, or what a put or a delete replaced. Each has its Meta.
	Count    uint64  // How many keys a delete deleted, or a read counted.
	More     bool    // The limit has left out some keys.
	NextKey  string  // With More, where to go on: see [Keys.Rest] and [AtPosition].
	// Incomplete says that the transaction was committed, but Entries and a read's Count could not be had in full.
	// It happens if a retry comes after the store has dropped that position, or the cluster fails between two pages.
	Incomplete bool
	Txn        *TxnResult // Of a nested transaction.
}

// Committed is the outcome of [Client.Txn].
type Committed struct {
	TxnResult
	Revision uint64 // The log's, afterwards.
}

// QueryResult is the outcome of [Client.Query].
type QueryResult struct {
	TxnResult
	AsOf
	Revision          uint64 // The log's, at Position.
	CompactedRevision uint64 // The compaction point, or 0.
}

// RangeResult is the outcome of [Client.Range].
type RangeResult struct {
	Entries []Entry // In the order of their keys. Each has its Meta.
	Count   uint64  // If asked for.
	NextKey string  // The first key that the limit has left out, if any: see [Keys.Rest] and [AtPosition].
	AsOf
	Revision uint64 // The log's, at Position. To watch the keys from here, begin with the next one.
}

// View says which state of the keys a query sees: [Linearizable], [Stale], [AtPosition] or [AtTime].
type View interface {
	request(*Client) *pb.QueryRequest
}

func (consistency Consistency) request(c *Client) *pb.QueryRequest {
	return &pb.QueryRequest{Consistency: c.demand(consistency)}
}

// AtPosition sees the keys as of a position, or fails with [ErrTrimmed] or [ErrFuturePosition].
type AtPosition uint64

func (at AtPosition) request(c *Client) *pb.QueryRequest {
	// The past never changes, so only a position that we have not seen needs the word of a majority.
	seen := c.Session().Position
	return &pb.QueryRequest{AtPosition: new(uint64(at)), Consistency: &pb.Consistency{Stale: uint64(at) <= seen, MinPosition: seen}}
}

// Txn commits a transaction. A comparison that fails is no error. It is retried like an append, and takes effect once.
func (c *Client) Txn(ctx context.Context, txn Txn) (Committed, error) {
	op, err := Txn{If: txn.If, Then: txn.Then, Else: txn.Else}.message(0)
	if err != nil {
		return Committed{}, err
	}
	request := &pb.AppendRequest{Holding: uint64(txn.Holding), Operation: &pb.AppendRequest_Txn{Txn: op.GetTxn()}}
	response, err := c.submitAs(ctx, request, txn.ID)
	if err != nil {
		return Committed{}, err
	}
	// It has been committed, so a page that fails is no error: the result says Incomplete.
	result, _ := c.complete(ctx, txn, response.Txn)
	return Committed{result, response.Revision}, nil
}

// Do commits a transaction of one operation.
func (c *Client) Do(ctx context.Context, op Op) (OpResult, error) {
	committed, err := c.Txn(ctx, Txn{Then: []Op{op}})
	if err != nil {
		return OpResult{}, err
	}
	return committed.Results[0], nil
}

// DeleteAll deletes any number of keys, a thousand in each transaction, and says how many, even with an error.
// Readers can see it half done. For all or nothing, use a [DeleteOp]. A failure after the first transaction is
// [ErrOutcomeUnknown]: call it again.
func (c *Client) DeleteAll(ctx context.Context, keys Keys) (count uint64, err error) {
	for {
		deleted, err := c.Do(ctx, DeleteOp{Keys: keys, Limit: limits.DeletedKeys})
		if err != nil && count > 0 {
			unfinished := errorf(ErrOutcomeUnknown, "%d keys were deleted, but then: %v", count, err)
			unfinished.cause = ctx.Err()
			return count, unfinished
		}
		if count += deleted.Count; !deleted.More {
			return count, err
		}
		if deleted.NextKey != "" {
			keys = keys.Rest(deleted.NextKey)
		}
	}
}

// Compact gives up reading and watching from any revision before this one. It takes the right to write every key.
func (c *Client) Compact(ctx context.Context, revision uint64) error {
	_, err := c.append(ctx, &pb.AppendRequest{Operation: &pb.AppendRequest_Compact{Compact: revision}}, RequestID{})
	return err
}

// Query runs a transaction that only compares and reads. It costs what a read does, and needs only the right to read.
func (c *Client) Query(ctx context.Context, txn Txn, view View) (QueryResult, error) {
	response, err := c.query(ctx, txn, view, false)
	if err != nil {
		return QueryResult{}, err
	}
	result, err := c.complete(ctx, txn, response.Txn)
	if err != nil {
		return QueryResult{}, err
	}
	return QueryResult{result, asOf(response.Position, response.StalenessMs), response.Revision, response.CompactedRevision}, nil
}

// Range is a query of one read.
func (c *Client) Range(ctx context.Context, read ReadOp, view View) (RangeResult, error) {
	found, err := c.Query(ctx, Txn{Then: []Op{read}}, view)
	if err != nil {
		return RangeResult{}, err
	}
	only := found.Results[0]
	if found.Position = only.Position; read.AtRevision != 0 {
		found.Revision = read.AtRevision
	}
	return RangeResult{only.Entries, only.Count, only.NextKey, found.AsOf, found.Revision}, nil
}

// GetMany returns the latest entry of each of up to 1,000 keys, with its Meta, or nil. All are as of one position.
func (c *Client) GetMany(ctx context.Context, view View, keys ...string) ([]*Entry, error) {
	var txn Txn
	for _, key := range keys {
		txn.Then = append(txn.Then, ReadOp{Keys: Key(key)})
	}
	found, err := c.Query(ctx, txn, view)
	if err != nil {
		return nil, err
	}
	entries := make([]*Entry, len(keys))
	for i, result := range found.Results {
		if len(result.Entries) > 0 {
			entries[i] = &result.Entries[0]
		}
	}
	return entries, nil
}

func (c *Client) query(ctx context.Context, txn Txn, view View, isNextPage bool) (*pb.QueryResponse, error) {
	op, err := txn.message(0)
	if err != nil {
		return nil, err
	}
	request := view.request(c)
	request.Txn, request.IsNextPage = op.GetTxn(), &isNextPage
	return ask(ctx, c, &pb.Call{Request: &pb.Call_Query{Query: request}}, (*pb.Answer).GetQuery)
}

// complete fetches what the response's size has left out. Even with an error, it gives a result for each operation.
func (c *Client) complete(ctx context.Context, txn Txn, message *pb.TxnResult) (_ TxnResult, err error) {
	ops := txn.Else
	if message.GetSucceeded() {
		ops = txn.Then
	}
	results := make([]OpResult, len(ops))
	for i, op := range ops {
		if i >= len(message.GetResults()) {
			results[i].Incomplete, err = true, errMismatch()
			continue
		}
		m := message.Results[i]
		read, nested := op.shown(m)
		result := OpResult{Position: m.Position, Entries: entriesOf(m.Entries...), Count: m.Count, NextKey: string(m.NextKey)}
		if nested != nil {
			inner, failure := c.complete(ctx, *nested, m.Txn)
			if result.Txn = &inner; failure != nil {
				err = failure
			}
		}
		isShort := func() bool { return result.NextKey != "" && (read.Limit == 0 || len(result.Entries) < int(read.Limit)) }
		for err == nil && isShort() {
			err = c.addPage(ctx, read, &result)
		}
		result.Incomplete = m.Expired || isShort()
		if _, isDelete := op.(DeleteOp); isDelete {
			result.NextKey = string(m.LastKey)
		}
		result.More = m.More || result.NextKey != ""
		results[i] = result
	}
	return TxnResult{message.GetSucceeded(), results}, err
}

func (c *Client) addPage(ctx context.Context, read ReadOp, result *OpResult) error {
	rest := ReadOp{Keys: read.Keys.Rest(result.NextKey), KeysOnly: read.KeysOnly}
	if read.Limit > 0 {
		rest.Limit = read.Limit - uint32(len(result.Entries))
	}
	response, err := c.query(ctx, Txn{Then: []Op{rest}}, AtPosition(result.Position), true)
	if err != nil {
		return err
	}
	if len(response.Txn.GetResults()) != 1 {
		return errMismatch()
	}
	page := response.Txn.Results[0]
	result.Entries, result.NextKey = append(result.Entries, entriesOf(page.Entries...)...), string(page.NextKey)
	return nil
}
