package check

import "slices"

// A refusal speaks for its own attempt: that wrote nothing and never will, whatever became of the others.
var refusalRules = []rule{
	{"a refused attempt never lands", refusedAttempts, func(f *forger) bool {
		return f.call(plainPut, func(c call) {
			c.Attempts = []Attempt{{Start: c.start, Code: "BUSY"}, {Start: never - 1, End: never, Code: OK, Position: c.position}}
		})
	}},
	unwritten("a shed backlog writes nothing", func(c call) bool { return backlogged(c) && onlyRefused(c) }),
	unwritten("ID_TOO_OLD alone writes nothing", func(c call) bool {
		return onlyRefused(c) && slices.ContainsFunc(c.Attempts, func(a Attempt) bool { return a.Code == "ID_TOO_OLD" })
	}),
	unwritten("a follower's BUSY writes nothing", func(c call) bool {
		return onlyBusy(c) && slices.ContainsFunc(c.Attempts, func(a Attempt) bool { return a.Forwarded })
	}),
	{"who loses track says so", lostTrack, func(f *forger) bool {
		return alter(f.Strays, func(s Stray) bool { return s.Written && s.Forgotten && !refusal(s.Code) }, func(s *Stray) { s.Code = "ID_TOO_OLD" })
	}},
}

// ID_TOO_OLD is among them, since it leaves only earlier attempts in doubt.
func refusal(code string) bool { return code != OK && code != NoAnswer && code != "OUTCOME_UNKNOWN" }

func onlyRefused(c call) bool {
	return len(c.Writes) > 0 && len(c.Attempts) > 0 && !slices.ContainsFunc(c.Attempts, func(a Attempt) bool { return !refusal(a.Code) })
}

// An append that is in the log came after all that was seen before the first attempt that was not refused.
func refusedAttempts(v *view, r *Result) {
	for _, c := range v.calls {
		start, refused := Time(never), false
		for _, a := range c.Attempts {
			if refusal(a.Code) {
				refused = true
			} else {
				start = min(start, a.Start)
			}
		}
		if refused {
			r.expect(c.position == 0 || start != never && c.position > v.seen.before(start), "written at", c.position, c.Append)
		}
	}
}

// unwritten counts one kind of refusal apart, so that a run cannot pass without having drawn it.
func unwritten(name string, suits func(call) bool) rule {
	check := func(v *view, r *Result) {
		for _, c := range v.calls {
			if suits(c) {
				r.expect(c.position == 0, "written at", c.position, c.Append)
			}
		}
	}
	return rule{name, check, func(f *forger) bool { return f.call(suits, func(c call) { f.extendLog(c.Writes[0]) }) }}
}

func lostTrack(v *view, r *Result) {
	for _, s := range v.Strays {
		r.expect(s.Written && !refusal(s.Code) || !s.Written && s.Code != OK, s)
	}
}
