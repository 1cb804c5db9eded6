package etcd

// etcd's validator wants the requests that were persisted, which it takes from etcd's WAL. Here they come from
// Quorumline's log, read by its own API, so they do not depend on the translation that is under test.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"
	"go.etcd.io/etcd/tests/v3/robustness/model"
	"go.etcd.io/etcd/tests/v3/robustness/report"
	"go.etcd.io/etcd/tests/v3/robustness/validate"

	"quorumline/testing/etcd/cluster"
)

type logEntry struct {
	Position, Revision int64
	Key, Value         string
	Deleted            bool
	LeaseID            int64  `json:"lease_id"`
	LeaseEnd           string `json:"lease_end"`
}

func readLog(t *testing.T, c *cluster.Cluster, node int) (log []logEntry) {
	for next := int64(1); ; next = log[len(log)-1].Position + 1 {
		var page struct{ Entries []logEntry }
		await(t, "the log can be read", func() error {
			answer, err := c.Call(node, "GET", fmt.Sprint("/v1/log?with_meta=true&from=", next), "")
			return cmp.Or(err, json.Unmarshal(answer, &page))
		})
		if len(page.Entries) == 0 {
			return log
		}
		log = append(log, page.Entries...)
	}
}

// requestsIn returns a grant for each lease that the log uses, and the request that made each revision from 2 on.
func requestsIn(log []logEntry) (grants, writes []model.EtcdRequest) {
	leaseOf, isGranted := map[string]int64{}, map[int64]bool{0: true}
	for i, entry := range log {
		if !isGranted[entry.LeaseID] {
			isGranted[entry.LeaseID] = true
			grants = append(grants, model.EtcdRequest{Type: model.LeaseGrant, LeaseGrant: &model.LeaseGrantRequest{LeaseID: entry.LeaseID}})
		}
		switch {
		case i > 0 && entry.Revision == log[i-1].Revision:
		case entry.LeaseEnd != "":
			writes = append(writes, model.EtcdRequest{Type: model.LeaseRevoke, LeaseRevoke: &model.LeaseRevokeRequest{LeaseID: leaseOf[entry.Key]}})
		default:
			writes = append(writes, model.EtcdRequest{Type: model.Txn, Txn: &model.TxnRequest{}})
		}
		leaseOf[entry.Key] = entry.LeaseID
		if txn := writes[len(writes)-1].Txn; txn != nil {
			txn.OperationsOnSuccess = append(txn.OperationsOnSuccess, entry.operation())
		}
	}
	return grants, writes
}

func (e logEntry) operation() model.EtcdOperation {
	if e.Deleted {
		return model.EtcdOperation{Type: model.DeleteOperation, Delete: model.DeleteOptions{Key: e.Key}}
	}
	put := model.PutOptions{Key: e.Key, Value: model.ToValueOrHash(e.Value), LeaseID: e.LeaseID}
	return model.EtcdOperation{Type: model.PutOperation, Put: put}
}

// settleFailedWrites finds the call that made each revision, and fails if there is none, as when a write took effect twice.
//
// The validator's search doubles with each call whose outcome is unknown. So a failed call that made a revision is
// marked with that revision, and the other failed writes are removed. That only takes choices from the validator.
func settleFailedWrites(reports []report.ClientReport, grants, writes []model.EtcdRequest) error {
	answeredAt, failed := map[int64][]*porcupine.Operation{}, []*porcupine.Operation{}
	for _, client := range reports {
		for i := range client.KeyValue {
			if call := &client.KeyValue[i]; isFailedWrite(*call) {
				failed = append(failed, call)
			} else if revision := call.Output.(model.MaybeEtcdResponse).Revision; isWrite(*call) {
				answeredAt[revision] = append(answeredAt[revision], call)
			}
		}
	}
	// Of equal calls that failed, the earliest can have made any revision that a later one can.
	slices.SortFunc(failed, func(a, b *porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	state := model.DeterministicModel(model.ModelKeys(allCalls(reports))).Init().(model.EtcdState)
	for _, grant := range grants {
		state, _ = state.Step(grant)
	}
	for _, write := range writes {
		next, _ := state.Step(write)
		explains := func(call *porcupine.Operation) bool {
			after, _ := state.Step(call.Input.(model.EtcdRequest))
			return after.Equal(next)
		}
		if !slices.ContainsFunc(answeredAt[next.Revision], explains) {
			i := slices.IndexFunc(failed, explains)
			if i < 0 {
				text, _ := json.Marshal(write)
				return fmt.Errorf("no call accounts for revision %d: %s", next.Revision, text)
			}
			failed[i].Output = model.MaybeEtcdResponse{Persisted: true, PersistedRevision: next.Revision}
			failed[i].Return = math.MaxInt64
			failed = slices.Delete(failed, i, i+1)
		}
		state = next
	}
	for i := range reports {
		reports[i].KeyValue = slices.DeleteFunc(reports[i].KeyValue, isFailedWrite)
	}
	return nil
}

func isWrite(call porcupine.Operation) bool {
	request := call.Input.(model.EtcdRequest)
	return !request.IsRead() && request.Type != model.Compact
}

func isFailedWrite(call porcupine.Operation) bool {
	return isWrite(call) && call.Output.(model.MaybeEtcdResponse).Error != ""
}

func allCalls(reports []report.ClientReport) (calls []porcupine.Operation) {
	for _, client := range reports {
		calls = append(calls, client.KeyValue...)
	}
	return calls
}

// whereLinearizationEnds lists the calls around the last one that could be put in order.
func whereLinearizationEnds(result validate.LinearizationResult, reports []report.ClientReport) (text string) {
	longest := slices.MaxFunc(result.Info.PartialLinearizationsOperations()[0], func(a, b []porcupine.Operation) int { return len(a) - len(b) })
	byCall := func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) }
	calls := slices.SortedFunc(slices.Values(allCalls(reports)), byCall)
	last, _ := slices.BinarySearchFunc(calls, slices.MaxFunc(longest, byCall), byCall)
	for _, call := range calls[max(0, last-30):min(len(calls), last+5)] {
		isOrdered := slices.ContainsFunc(longest, func(other porcupine.Operation) bool { return other.Call == call.Call })
		text += fmt.Sprintf("\n%d to %d µs, member %x, ordered %v: %s", call.Call/1000, call.Return/1000,
			call.Output.(model.MaybeEtcdResponse).MemberID, isOrdered, result.Model.DescribeOperation(call.Input, call.Output))
	}
	return text
}
