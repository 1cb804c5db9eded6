package torn

import (
	"fmt"
	"hash/crc32"
	"sync"
	"time"

	"quorumline/audit/pb"
	"quorumline/audit/torn/check"
)

var history struct {
	sync.Mutex
	check.Record
}

var began = time.Now()

func now() check.Time { return time.Since(began) }

func note[T any](list *[]T, item T) (index int) {
	history.Lock()
	defer history.Unlock()
	*list = append(*list, item)
	return len(*list) - 1
}

func fault(kind string, what any) {
	note(&history.Faults, check.Fault{At: now(), Kind: kind, What: fmt.Sprint(what)})
}

func probe(rule, what string, want, got any) bool {
	p := check.Probe{At: now(), Rule: rule, What: what, Want: fmt.Sprint(want), Got: fmt.Sprint(got)}
	note(&history.Probes, p)
	if p.Got != p.Want {
		say("BREACH of", rule+":", what+": wanted", p.Want, "and got", p.Got)
		stalled.CompareAndSwap(false, rule == check.Progress || rule == check.Recovery)
	}
	return p.Got == p.Want
}

func digest(value []byte) string {
	if len(value) <= 24 {
		return string(value)
	}
	return fmt.Sprintf("%s#%x", value[:16], crc32.ChecksumIEEE(value))
}

func entries(from ...*pb.Entry) (to []check.Entry) {
	for _, e := range from {
		if e != nil {
			to = append(to, check.Entry{Position: e.Position, Key: e.Key, Value: digest(e.Value), Deleted: e.Deleted})
		}
	}
	return to
}

func conditions(from []*pb.Condition) (to []check.Condition) {
	for _, c := range from {
		to = append(to, check.Condition{Key: c.Key, Position: c.Position})
	}
	return to
}

func describe(service string, r *pb.AppendRequest) check.Append {
	id := func(sequence uint64) string {
		return fmt.Sprintf("%s:%x-%d-%d", service, r.Id.Client, r.Id.Born, sequence)
	}
	a := check.Append{
		ID: id(r.Id.Sequence), Service: service, Conditions: conditions(r.Conditions),
		Holding: r.Holding, Renew: r.GetRenew(), Release: r.GetRelease(),
	}
	if r.After != 0 {
		a.After = id(r.After)
	}
	for _, w := range r.Writes {
		a.Writes = append(a.Writes, check.Entry{Key: w.Key, Value: digest(w.Value), Deleted: w.Delete})
		a.Bytes += len(w.Value)
		a.TiedTo = max(a.TiedTo, w.Lease)
	}
	if lease := r.GetAcquire(); lease != nil {
		a.Writes = []check.Entry{{Key: lease.Key, Value: digest(lease.Value)}}
		a.Conditions = []check.Condition{{Key: lease.Key}}
		a.TTL = time.Duration(lease.TtlMs) * time.Millisecond
	}
	return a
}
