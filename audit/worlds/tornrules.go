package main

// Further rules for the torn worlds. They hold because those record every writer, keep the whole log, and have only plain leases.

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const denseLogs = "every replica gives the whole log, with no gap"

// everyTornRule stands for allNeeds, which is not complete until all rules have been added.
const everyTornRule = "*"

func (r *Record) needs(rule rule) bool {
	return slices.Contains(r.Needs, rule.title) || slices.Contains(r.Needs, everyTornRule) && slices.Contains(allNeeds, rule.title)
}

// A torn world gives no verdict unless the rules that it needs have objected to a forgery of its own record.
var (
	basicNeeds = []string{"acknowledged appends are in the log", "replicas agree on every position", denseLogs,
		"the log holds only what was sent", "an ID is in the log at most once"}
	allNeeds = append(slices.Clone(basicNeeds), "linearizable reads include what was acknowledged", "linearizable reads are true",
		"stale reads are true at their position", "listings are whole, as of one position", "sessions never go backward", "batches are whole",
		"the order respects real time", "refused attempts never land", "a retry gets the first outcome", "ordered streams land in order",
		"conditions held where an append landed", "subscriptions have no gap and no repeat", "followers are as fresh as they say",
		"a lease has one holder, who writes only while it lasts", "a tied key goes with its lease", "a backup is the log, with all that was acknowledged")
)

func addTornRule(promise, title string, check func(*model, *tally), forgery func(forger) bool) {
	allNeeds = append(allNeeds, title)
	addRule(rule{promise, title, title == denseLogs, func(m *model, t *tally) {
		if m.Torn {
			check(m, t)
		}
	}}, func(f forger) bool { return f.Torn && forgery(f) })
}

// outcome is the earliest, or empty.
func (a *Append) outcome() (first Try) {
	for _, try := range a.Tries {
		if try.isOutcome() && (first.Code == "" || try.End < first.End) {
			first = try
		}
	}
	return first
}

func (a *Append) had(fits func(Try) bool) bool { return slices.ContainsFunc(a.Tries, fits) }
func (a *Append) wasBacklog() bool             { return a.had(func(t Try) bool { return t.Backlog }) }
func (a *Append) wasOnlyRefused() bool {
	return len(a.Writes) > 0 && len(a.Tries) > 0 && !a.had(Try.mayHaveWritten)
}
func (a *Append) wasOnlyBusy() bool {
	return a.wasOnlyRefused() && !a.had(func(t Try) bool { return t.Code != "BUSY" })
}

// wanted has an append's conditions. An acquisition wants its key absent.
func (a *Append) wanted() []Cond {
	if a.TTL > 0 {
		return []Cond{{Key: a.Writes[0].Key}}
	}
	return a.Conds
}

// ceilings returns a bound on the log's length at any time: it lacked every append that was first sent later.
func (m *model) ceilings() func(Time) uint64 {
	var sent stairs
	m.landings(func(a *Append, p uint64) { sent = append(sent, step{a.Start, p}) })
	slices.SortFunc(sent, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for i := len(sent) - 2; i >= 0; i-- {
		sent[i].pos = min(sent[i].pos, sent[i+1].pos)
	}
	return func(at Time) uint64 {
		if i := sort.Search(len(sent), func(i int) bool { return sent[i].at > at }); i < len(sent) {
			return sent[i].pos - 1
		}
		return m.end
	}
}

// revoked is the position at which a service lost its rights, which each does once at most.
func (m *model) revoked(service string) uint64 {
	for _, p := range m.history[".rights/"+service] {
		if m.log[p].Del {
			return p
		}
	}
	return math.MaxInt64
}

func (m *model) released() map[uint64]bool {
	released := map[uint64]bool{}
	for _, a := range m.Appends {
		released[a.Release] = released[a.Release] || a.outcome().Code != "LEASE_GONE"
	}
	return released
}

// extendLog puts an entry at the end of the log.
func (f forger) extendLog(e Entry) bool {
	f.Views = append(f.Views, &View{Kind: "get", Via: "final", Entries: []Entry{e.at(f.m.end + 1)}})
	return true
}

// land puts the first write of an append that fits at the end of the log.
func (f forger) land(fits func(*Append) bool) bool {
	i := slices.IndexFunc(f.Appends, func(a *Append) bool { return len(a.Writes) > 0 && len(f.m.landed[a]) == 0 && fits(a) })
	return i >= 0 && f.extendLog(f.Appends[i].Writes[0].Entry)
}

// addUnwritten counts one kind of refusal apart, so that a run cannot pass without having drawn it.
func addUnwritten(title string, fits func(*Append) bool) {
	addTornRule("D4", title, func(m *model, t *tally) {
		for _, a := range m.Appends {
			if fits(a) {
				t.require(len(m.landed[a]) == 0, "%v is at %v, after %v", a, m.landed[a], a.Tries)
			}
		}
	}, func(f forger) bool { return f.land(fits) })
}

func init() {
	addTornRule("B2", denseLogs, func(m *model, t *tally) {
		had := map[int]uint64{} // A node's listing ends the reading of its log.
		for _, v := range m.Views {
			if v.Node > spare || v.Via != "final" && v.Via != "backup" {
				continue
			} else if v.Kind == "list" {
				t.require(had[v.Node] == m.end, "node %d gave its log up to %d, of %d", v.Node, had[v.Node], m.end)
				had[v.Node] = 0
				continue
			}
			for _, e := range v.Entries {
				t.require(e.Pos == had[v.Node]+1, "%v has %d after %d", v, e.Pos, had[v.Node])
				had[v.Node] = e.Pos
			}
		}
	}, func(f forger) bool {
		return f.viewWhere("final", func(v *View) bool { return v.ofReplica() && v.Kind == "range" }, dropEntry)
	})

	addTornRule("D2", "the cluster deletes by itself only keys that are there", func(m *model, t *tally) {
		for _, e := range m.log[1:] {
			if e.Del && isUnder(e.Key, []string{"lease/", "tied/"}) {
				t.require(m.latest(e.Key, e.Pos-1) != 0, "%v deletes nothing", e)
			}
		}
	}, func(f forger) bool { return f.extendLog(Entry{Key: "tied/0", Del: true}) })

	addUnwritten("BUSY writes nothing", (*Append).wasOnlyBusy)
	addUnwritten("a follower's BUSY writes nothing", func(a *Append) bool { return a.wasOnlyBusy() && a.had(func(t Try) bool { return t.Node > spare }) })
	addUnwritten("a shed backlog writes nothing", func(a *Append) bool { return a.wasOnlyRefused() && a.wasBacklog() })
	addUnwritten("ID_TOO_OLD alone writes nothing", func(a *Append) bool {
		return a.wasOnlyRefused() && a.had(func(t Try) bool { return t.Code == "ID_TOO_OLD" })
	})

	addTornRule("D11", "BUSY says when to retry", func(m *model, t *tally) {
		m.tries("BUSY", func(a *Append, try Try) { t.require(try.RetryAfter > 0, "%v got %v", a, try) })
	}, func(f forger) bool { return f.written(anyAppend, func(a *Append) { a.Tries = []Try{{Code: "BUSY"}} }) })

	// A run has too few outcomes to reach the other limit.
	addTornRule("D7", "no attempt is too old until there have been 50,000 identities", func(m *model, t *tally) {
		firstUse, full := map[uint64]Time{}, forever
		for _, a := range m.Appends {
			firstUse[a.ID.Client] = min(a.Start, cmp.Or(firstUse[a.ID.Client], forever))
		}
		if uses := slices.Sorted(maps.Values(firstUse)); len(uses) > 50_000 {
			full = uses[50_000]
		}
		for _, a := range m.Appends {
			t.require(!a.had(func(try Try) bool { return try.Code == "ID_TOO_OLD" && try.End < full }), "%v got %v", a, a.Tries)
		}
	}, func(f forger) bool {
		return f.written(anyAppend, func(a *Append) { a.Tries = []Try{{Code: "ID_TOO_OLD"}} })
	})

	addTornRule("B7", "retries settle every append", func(m *model, t *tally) {
		for _, a := range m.Appends {
			if a.Insisted {
				t.require(a.outcome().Code != "", "%v got only %.500s", a, a.codes())
			}
		}
	}, func(f forger) bool {
		return f.written(func(a *Append) bool { return a.Insisted }, func(a *Append) { a.Tries = nil })
	})

	addTornRule("D9", "at some moment of a call the keys stood where its failure says", func(m *model, t *tally) {
		ceiling := m.ceilings()
		for _, a := range m.Appends {
			if try := a.outcome(); try.Code == "CONDITION_FAILED" {
				truthful := false
				for p, high := m.seen.before(a.Start), ceiling(try.End); p <= high && !truthful; p++ {
					truthful = !slices.ContainsFunc(try.Current, func(c Cond) bool { return m.latest(c.Key, p) != c.Pos })
				}
				differs := slices.ContainsFunc(try.Current, func(c Cond) bool { return !slices.Contains(a.wanted(), c) })
				t.require(truthful && differs, "%v with %v got %v", a, a.wanted(), try)
			}
		}
	}, func(f forger) bool {
		return f.appendWhere(func(a *Append) bool { return len(a.outcome().Current) > 0 }, func(a *Append) {
			a.Tries = []Try{{End: a.outcome().End, Code: "CONDITION_FAILED", Current: []Cond{{a.wanted()[0].Key, 1}}}}
		})
	})

	addTornRule("B4", "linearizable reads include what earlier ones showed", func(m *model, t *tally) {
		var shown stairs
		m.views("linearizable", func(v *View) { shown = append(shown, step{v.End, v.Pos}) })
		shown = shown.rising()
		m.views("linearizable", func(v *View) {
			t.require(v.Pos >= shown.before(v.Start), "%v began after one as of %d", v, shown.before(v.Start))
		})
	}, func(f forger) bool {
		return f.viewWhere("linearizable", anyView, func(v *View) { v.Pos, v.Start = 0, forever })
	})

	addTornRule("D21", "answers about leases are true", func(m *model, t *tally) {
		ceiling := m.ceilings()
		for _, a := range m.Appends {
			try, end := a.outcome(), m.endOf(a.token())
			if a.token() > 0 && (try.Code == "LEASE_GONE" || try.Code == "OK" && a.Release > 0) {
				t.require(end <= ceiling(try.End), "%v got %v, and the lease lasted until %d", a, try, end)
			}
			if a.token() > 0 && try.Code == "OK" {
				t.require(end > m.seen.before(a.Start), "%v got %v, and the lease had ended at %d", a, try, end)
			}
		}
	}, func(f forger) bool {
		late := func(a *Append) bool {
			return a.Renew > 0 && a.outcome().Code == "LEASE_GONE" && f.m.endOf(a.Renew) <= f.m.seen.before(a.Start)
		}
		return f.appendWhere(late, func(a *Append) { a.Tries = []Try{{End: a.outcome().End, Code: "OK"}} })
	})

	// The usual rule excuses any lease that somebody has tried to release. An outage may take a quarter off one, and at most a second.
	addTornRule("D23", "a lease that is not released runs out, and not early", func(m *model, t *tally) {
		released, renewed := m.released(), map[uint64]Time{}
		m.tries("OK", func(a *Append, _ Try) { renewed[a.Renew] = max(renewed[a.Renew], a.Start) })
		m.landings(func(a *Append, p uint64) {
			if lasted := m.seen.reached(m.endOf(p)) - max(a.Start, renewed[p]); a.TTL > 0 && !released[p] {
				t.require(m.endOf(p) <= m.end && lasted >= a.TTL-min(a.TTL/4, time.Second), "lease %d of %v ends at %d, within %v", p, a.TTL, m.endOf(p), lasted)
			}
		})
	}, func(f forger) bool {
		released := f.m.released()
		return f.written(func(a *Append) bool { return a.TTL > 0 && !released[a.Tries[0].Pos] }, func(a *Append) { a.TTL = time.Hour })
	})

	addTornRule("D52", "no write follows a revocation", func(m *model, t *tally) {
		m.landings(func(a *Append, p uint64) {
			if m.revoked(a.Service) <= m.end {
				t.require(m.latest(".rights/"+a.Service, p) != 0, "%v of %s is at %d", a, a.Service, p)
			}
		})
	}, func(f forger) bool { return f.land(func(a *Append) bool { return f.m.revoked(a.Service) <= f.m.end }) })

	addTornRule("D52", "no reader sees past a revocation", func(m *model, t *tally) {
		for _, v := range m.Views {
			if end := m.revoked(v.Service); end <= m.end {
				t.require(!slices.ContainsFunc(v.Entries, func(e Entry) bool { return e.Pos > end }), "%v is of %s, which was revoked at %d", v, v.Service, end)
			}
		}
	}, func(f forger) bool {
		return f.viewWhere("stale", func(v *View) bool { return f.m.revoked(v.Service) <= f.m.end }, func(v *View) { v.Entries[0].Pos = f.m.revoked(v.Service) + 1 })
	})

	// This is a second opinion: Porcupine sees only calls and answers, and never the final log.
	addTornRule("B4", "Porcupine finds the registers linearizable", registersAreLinearizable, func(f forger) bool {
		return f.viewWhere("linearizable", func(v *View) bool { return v.readsRegister() && v.Entries[0].Pos < v.Pos-100 }, dropEntry)
	})
}

func (a *Append) codes() (all string) {
	for _, try := range a.Tries {
		all += try.Code + " "
	}
	return all
}

func (v *View) readsRegister() bool { return v.Kind == "get" && strings.HasPrefix(v.Prefix, "cas/") }

func registersAreLinearizable(m *model, t *tally) {
	type turn struct{ found, left uint64 } // It finds a register at one position, and leaves it at another or the same.
	histories := map[string][]porcupine.Operation{}
	add := func(key string, start, end Time, found, left uint64) {
		histories[key] = append(histories[key], porcupine.Operation{Input: turn{found, left}, Call: int64(start), Return: int64(end)})
	}
	m.views("linearizable", func(v *View) {
		if v.readsRegister() {
			found := append(slices.Clone(v.Entries), Entry{})[0].Pos
			add(v.Prefix, v.Start, v.End, found, found)
		}
	})
	for _, a := range m.Appends {
		if len(a.Conds) == 0 {
			continue
		}
		try := a.outcome()
		if try.Code == "OK" {
			add(a.Conds[0].Key, a.Start, try.End, a.Conds[0].Pos, try.Pos)
		}
		for _, c := range try.Current {
			add(c.Key, a.Start, try.End, c.Pos, c.Pos)
		}
	}
	register := porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(state, input, _ any) (bool, any) { return state == input.(turn).found, input.(turn).left },
	}
	for key, history := range histories {
		verdict := porcupine.CheckOperationsTimeout(register, history, time.Minute)
		t.require(verdict == porcupine.Ok, "%s is %v", key, verdict)
	}
}
