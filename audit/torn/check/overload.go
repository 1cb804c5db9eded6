package check

import "slices"

// The rules for appends cover these too. Counted apart, they cannot pass without an overload to judge.
var overloadRules = []rule{
	{"BUSY writes nothing", busyWritesNothing, func(f *forger) bool {
		return f.call(onlyBusy, func(c call) { f.extendLog(c.Writes[0]) })
	}},
	{"BUSY says when to retry", busySaysWhen, func(f *forger) bool {
		return f.call(plainPut, func(c call) { c.answer("BUSY") })
	}},
	{"a backlog lands at most once", backlogOnce, func(f *forger) bool {
		return f.call(func(c call) bool { return backlogged(c) && c.acknowledged() }, func(c call) { f.extendLog(c.Writes[0]) })
	}},
	{"the largest values never half-apply", largeWhole, func(f *forger) bool {
		suits := func(c call) bool { return large(c) && c.position == 0 }
		return f.call(suits, func(c call) { f.extendLog(c.Writes[len(c.Writes)-1]) })
	}},
}

func onlyBusy(c call) bool {
	return len(c.Writes) > 0 && len(c.Attempts) > 0 && !slices.ContainsFunc(c.Attempts, func(a Attempt) bool { return a.Code != "BUSY" })
}

func backlogged(c call) bool {
	return slices.ContainsFunc(c.Attempts, func(a Attempt) bool { return a.Backlog })
}

func large(c call) bool { return c.Bytes >= 1<<20 && len(c.Writes) > 1 }

func busyWritesNothing(v *view, r *Result) {
	for _, c := range v.calls {
		if onlyBusy(c) {
			r.expect(c.position == 0, "written at", c.position, c.Append)
		}
	}
}

func busySaysWhen(v *view, r *Result) {
	for _, c := range v.calls {
		for _, a := range c.Attempts {
			if a.Code == "BUSY" {
				r.expect(a.RetryAfter > 0, a, c.ID)
			}
		}
	}
}

func backlogOnce(v *view, r *Result) {
	for _, c := range v.calls {
		if backlogged(c) {
			copies := v.byValue[c.Writes[0].Value]
			r.expect(c.position == 0 || slices.Equal(copies, []uint64{c.position}), "written at", copies, c.Append)
		}
	}
}

func largeWhole(v *view, r *Result) {
	for _, c := range v.calls {
		if large(c) {
			r.expect(c.position == 0 || v.holds(c), "from", c.position, c.Append)
		}
	}
}
