package check

import (
	"maps"
	"slices"
	"strings"
)

var appendRules = []rule{
	{"acknowledged appends survive", survive, func(f *forger) bool {
		return f.call(plainPut, func(c call) { f.Log = f.Log[:min(int(c.position)-1, len(f.Log))] })
	}},
	{"replicas hold one dense log", oneLog, func(f *forger) bool {
		for name, log := range f.Copies {
			f.Copies[name] = slices.Clone(log)
			return alter(f.Copies[name], func(e Entry) bool { return !e.Deleted }, func(e *Entry) { e.Value += "?" })
		}
		return false
	}},
	{"nothing is invented", nothingInvented, func(f *forger) bool {
		f.extendLog(Entry{Key: "w/k/1", Deleted: true})
		return true
	}},
	{"a refusal writes nothing", refusals, func(f *forger) bool {
		return f.call(plainPut, func(c call) { c.answer("UNAVAILABLE") })
	}},
	{"batches are whole", wholeBatches, func(f *forger) bool {
		suits := func(c call) bool { return c.position != 0 && len(c.Writes) > 1 && f.honest.holds(c) }
		return f.call(suits, func(c call) { f.Log[c.position] = Entry{Position: c.position + 1} })
	}},
	{"order follows real time", realTime, func(f *forger) bool {
		return f.call(plainPut, func(c call) { c.Attempts = []Attempt{{Start: never - 1, End: never, Code: OK, Position: c.position}} })
	}},
	{"ordered streams keep their order", ordered, func(f *forger) bool {
		return f.call(func(c call) bool { return c.After != "" && c.position != 0 }, func(c call) { c.After = c.ID })
	}},
	{"an ID is appended at most once", atMostOnce, func(f *forger) bool {
		return f.call(plainPut, func(c call) { f.extendLog(c.Writes[0]) })
	}},
	{"a retry gets the first outcome", sameOutcome, func(f *forger) bool {
		return f.call(plainPut, func(c call) { c.Attempts = append(c.Attempts, Attempt{End: never, Code: OK, Position: c.position + 1}) })
	}},
	{"IDs are remembered", remembered, func(f *forger) bool {
		return f.call(plainPut, func(c call) { c.Attempts = append(c.Attempts, Attempt{Code: "ID_TOO_OLD"}) })
	}},
	{"retries settle every append", settled, func(f *forger) bool {
		return f.call(func(c call) bool { return c.Insisted && c.acknowledged() }, func(c call) { c.answer(NoAnswer) })
	}},
	{"conditions hold where written", conditionsHeld, func(f *forger) bool {
		return f.call(func(c call) bool { return c.position != 0 && len(c.Conditions) > 0 }, func(c call) { c.Conditions[0].Position++ })
	}},
	{"failed conditions tell the truth", conditionsFailed, func(f *forger) bool {
		suits := func(c call) bool { return c.outcome.Code == "CONDITION_FAILED" }
		return f.call(suits, func(c call) { c.answer("CONDITION_FAILED", Condition{c.Conditions[0].Key, 1}) })
	}},
}

func survive(v *view, r *Result) {
	for _, c := range v.calls {
		if c.acknowledged() {
			r.expect(v.holds(c), "the log has", v.at(c.position), c.Append)
		}
	}
}

func oneLog(v *view, r *Result) {
	for name, log := range v.Copies {
		r.expect(len(log) == len(v.Log), name, "has", len(log), "entries of", len(v.Log))
		for i, e := range log {
			r.expect(e.Position == uint64(i+1) && e == v.at(e.Position), name, e, v.at(uint64(i+1)))
		}
	}
}

func nothingInvented(v *view, r *Result) {
	authors := map[uint64]int{}
	for _, c := range v.calls {
		for i := range c.Writes {
			if c.position != 0 {
				authors[c.position+uint64(i)]++
			}
		}
	}
	for _, e := range v.Log {
		endsLease := e.Deleted && strings.HasPrefix(e.Key, LeasedKeys) && v.latest(e.Key, e.Position-1).Position != 0
		r.expect(authors[e.Position] == 1 || authors[e.Position] == 0 && endsLease, e, "has authors:", authors[e.Position])
	}
}

func refusals(v *view, r *Result) {
	leavesOpen := func(a Attempt) bool {
		return a.Code == NoAnswer || a.Code == "OUTCOME_UNKNOWN" || a.Code == "ID_TOO_OLD"
	}
	for _, c := range v.calls {
		if c.outcome.Code != OK && (c.outcome.Code != "" || !slices.ContainsFunc(c.Attempts, leavesOpen)) {
			r.expect(c.position == 0, "written at", c.position, c.Append)
		}
	}
}

func wholeBatches(v *view, r *Result) {
	for _, c := range v.calls {
		if len(c.Writes) > 1 {
			r.expect(c.position == 0 || v.holds(c), "from", c.position, c.Append)
		}
	}
}

func realTime(v *view, r *Result) {
	for _, c := range v.calls {
		if seen := v.seen.before(c.start); c.position != 0 {
			r.expect(c.position > seen, "written at", c.position, "though sent after", seen, c.Append)
		}
	}
}

func ordered(v *view, r *Result) {
	positions := map[string]uint64{}
	for _, c := range v.calls {
		positions[c.ID] = c.position
	}
	for _, c := range v.calls {
		if before := positions[c.After]; c.After != "" && c.position != 0 {
			r.expect(before != 0 && before < c.position, "its predecessor is at", before, c.Append)
		}
	}
}

func atMostOnce(v *view, r *Result) {
	for value, positions := range v.byValue {
		r.expect(len(positions) == 1, value, positions)
	}
}

func sameOutcome(v *view, r *Result) {
	for _, c := range v.calls {
		for _, a := range c.Attempts {
			if a.Code == "ID_REUSED" || a.IsOutcome() && a.End != c.outcome.End {
				r.expect(a.Code == c.outcome.Code && a.Position == c.outcome.Position, a, c.Append)
			}
		}
	}
}

// No ID is too old until there have been 50,000 identities. A run has too few outcomes to reach the other limit.
func remembered(v *view, r *Result) {
	firstUse := map[string]Time{}
	for _, c := range v.calls {
		identity, _, _ := strings.Cut(c.ID, "-")
		if at, used := firstUse[identity]; !used || c.start < at {
			firstUse[identity] = c.start
		}
	}
	full := Time(never)
	if uses := slices.Sorted(maps.Values(firstUse)); len(uses) > 50_000 {
		full = uses[50_000]
	}
	for _, c := range v.calls {
		early := func(a Attempt) bool { return a.Code == "ID_TOO_OLD" && a.End < full }
		r.expect(!slices.ContainsFunc(c.Attempts, early), c.Append)
	}
}

func settled(v *view, r *Result) {
	for _, c := range v.calls {
		if c.Insisted {
			r.expect(c.outcome.Code != "", c.Append)
		}
	}
}

func conditionsHeld(v *view, r *Result) {
	for _, c := range v.calls {
		for _, condition := range c.Conditions {
			if c.position != 0 {
				was := v.latest(condition.Key, c.position-1)
				r.expect(was.Position == condition.Position, "the key stood at", was, c.Append)
			}
		}
	}
}

// At some moment of the call the keys stood where the error says, and that is not where the append wanted them.
func conditionsFailed(v *view, r *Result) {
	for _, c := range v.calls {
		if c.outcome.Code != "CONDITION_FAILED" {
			continue
		}
		low, high := v.during(c)
		truthful := false
		for p := low; p <= min(high, uint64(len(v.Log))) && !truthful; p++ {
			truthful = !slices.ContainsFunc(c.outcome.Current, func(k Condition) bool { return v.latest(k.Key, p).Position != k.Position })
		}
		differs := slices.ContainsFunc(c.outcome.Current, func(k Condition) bool { return !slices.Contains(c.Conditions, k) })
		r.expect(truthful && differs, "between", low, high, c.Append)
	}
}
