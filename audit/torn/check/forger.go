package check

import (
	"maps"
	"slices"
)

// A forger doctors a copy of a record. The copy is shallow, so inner slices must be cloned before they change.
type forger struct {
	Record
	honest *view
}

func newForger(v *view) *forger {
	return &forger{Record{
		Appends: slices.Clone(v.Appends), Reads: slices.Clone(v.Reads), Feeds: slices.Clone(v.Feeds),
		Probes: slices.Clone(v.Probes), Log: slices.Clone(v.Log), Copies: maps.Clone(v.Copies),
		Handovers: slices.Clone(v.Handovers), Strays: slices.Clone(v.Strays),
	}, v}
}

// alter changes the last item that suits.
func alter[T any](items []T, suits func(T) bool, change func(*T)) bool {
	for i := len(items) - 1; i >= 0; i-- {
		if suits(items[i]) {
			change(&items[i])
			return true
		}
	}
	return false
}

// call changes the last append that suits.
func (f *forger) call(suits func(call) bool, change func(call)) bool {
	for i, c := range slices.Backward(f.honest.calls) {
		if suits(c) {
			c.Append = &f.Appends[i]
			c.Attempts, c.Conditions = slices.Clone(c.Attempts), slices.Clone(c.Conditions)
			change(c)
			return true
		}
	}
	return false
}

func (f *forger) extendLog(e Entry) {
	e.Position = uint64(len(f.Log) + 1)
	f.Log = append(f.Log, e)
}

// answer makes a call's only attempt one with this code.
func (c call) answer(code string, current ...Condition) {
	c.Attempts = []Attempt{{Start: c.start, End: c.outcome.End, Code: code, Current: current}}
}

func plainPut(c call) bool { return c.acknowledged() && len(c.Writes) == 1 && !c.Writes[0].Deleted }
