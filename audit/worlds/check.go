package main

// The rules. They hold every answer against the log and against real time.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

type rule struct {
	promise, title string
	basic          bool // It still means something when the log has forked, or is not known whole.
	check          func(*model, *tally)
}

var rules = []rule{
	{"B1", "acknowledged appends are in the log", true, func(m *model, t *tally) {
		m.tries("OK", func(a *Append, try Try) {
			there := true
			for i, w := range a.Writes { // Of an entry that no replica showed, nothing is known. The world then has no verdict.
				p := try.Pos + uint64(i)
				there = there && p <= m.end && (m.log[p].Pos == 0 || m.log[p] == w.at(p))
			}
			t.require(there, "%v was acknowledged at %d by node %d, and is not there", a, try.Pos, try.Node)
		})
	}},
	{"B2", "replicas agree on every position", true, func(m *model, t *tally) {
		for _, v := range m.Views {
			for i := 0; i < len(v.Entries) && v.ofReplica(); i++ {
				e := v.Entries[i]
				t.require(e == m.entry(e.Pos), "%v has %v, and another replica's view %v", v, e, m.entry(e.Pos))
			}
		}
	}},
	{"B3", "every entry shown to a client is the log's", true, func(m *model, t *tally) {
		for _, v := range m.Views {
			for _, e := range v.Entries {
				if e.Pos > m.end || m.log[e.Pos].Pos != 0 {
					t.require(e == m.entry(e.Pos), "%v has %v, and the log %v", v, e, m.entry(e.Pos))
				}
			}
		}
	}},
	{"B4", "linearizable reads include what was acknowledged", true, func(m *model, t *tally) {
		m.views("linearizable", func(v *View) {
			t.require(v.Pos >= m.acked.before(v.Start), "%v began after %d was acknowledged", v, m.acked.before(v.Start))
		})
	}},
	{"B4", "linearizable reads are true", false, func(m *model, t *tally) {
		m.views("linearizable", func(v *View) { t.require(m.isTrue(v), "%v is not what the log has", v) })
	}},
	{"B5", "stale reads are true at their position", false, func(m *model, t *tally) {
		m.views("stale", func(v *View) { t.require(m.isTrue(v), "%v is not what the log has", v) })
	}},
	{"B6", "sessions never go backward", true, func(m *model, t *tally) {
		m.views("stale", func(v *View) { t.require(v.Pos >= v.Seen, "%v came after its session had seen %d", v, v.Seen) })
	}},
	{"B7", "appends through a linked majority complete", false, progress(linked)},
	{"B8", "batches are whole", false, func(m *model, t *tally) {
		for _, e := range m.log[1:] {
			if s, ok := m.sources[e.at(0)]; ok && len(s.Writes) > 1 {
				t.require(m.holds(s.Append, e.Pos-uint64(s.index)), "only a part of %v is at %d", s.Append, e.Pos)
			}
		}
	}},
	{"B9", "an ID is in the log at most once", false, func(m *model, t *tally) {
		first := map[ownedID]uint64{}
		m.landings(func(a *Append, p uint64) {
			t.require(first[a.ownedID()] == 0, "the ID of %v is at %d and at %d", a, first[a.ownedID()], p)
			first[a.ownedID()] = p
		})
	}},
	{"B11", "appends through the last four complete", false, progress(lastFour)},
	{"B13", "a sound majority never stalls for 10 s", false, func(m *model, t *tally) {
		for i := 1; i < len(m.acked); i++ {
			from, to, stall := m.acked[i-1].at, m.acked[i].at, Time(0)
			for site := 0; site < founders && to-from > 10*time.Second; site++ {
				if slices.ContainsFunc(m.Appends, func(a *Append) bool { return a.Stays && a.Site == site && a.Start <= from+time.Second && a.End >= to }) {
					stall = max(stall, m.soundFor(site, from, to, linked))
				}
			}
			t.require(stall <= 10*time.Second, "nothing new was acknowledged from %.1f to %.1f s", from.Seconds(), to.Seconds())
		}
	}},
	{"B15", "99% of appends take under 1.5 s beside a slow link and a pause", false, func(m *model, t *tally) {
		for _, f := range m.Faults {
			var waits []Time
			for _, a := range m.Appends {
				if f.Name == "spike-and-pause" && a.Stays && a.Start > f.At && a.End < f.End && m.soundFor(a.Site, a.Start, a.End, linked) == a.End-a.Start {
					waits = append(waits, a.End-a.Start)
				}
			}
			if slices.Sort(waits); len(waits) > 0 {
				t.require(waits[len(waits)*99/100] < 1500*time.Millisecond, "the p99 was %v", waits[len(waits)*99/100])
			}
		}
	}},
	{"D2", "the log holds only what was sent", false, func(m *model, t *tally) {
		sent := make([]bool, m.end+1001)
		m.landings(func(a *Append, p uint64) {
			for i := range a.Writes {
				sent[int(p)+i] = true
			}
		})
		for _, e := range m.log[1:] {
			t.require(sent[e.Pos] || m.isModelled(e) || m.isClaimed(e) || e.Key == revokedKeys || e.Del && (strings.HasPrefix(e.Key, "lease/") || strings.HasPrefix(e.Key, "tied/")), "nobody sent %v", e)
		}
	}},
	{"D3", "the order respects real time", false, func(m *model, t *tally) {
		m.landings(func(a *Append, p uint64) {
			t.require(p > m.seen.before(a.Start), "%v is at %d, but began after %d was seen", a, p, m.seen.before(a.Start))
		})
	}},
	{"D4", "refused attempts never land", false, func(m *model, t *tally) {
		for _, a := range m.Appends {
			if !slices.ContainsFunc(a.Tries, func(try Try) bool { return !try.mayHaveWritten() }) {
				continue
			}
			at := m.landed[a]
			t.require(len(at) == 0 || slices.ContainsFunc(a.Tries, func(try Try) bool { return try.mayHaveWritten() && try.Start < m.seen.reached(at[0]) }),
				"%v is at %v, though every attempt until then was refused: %v", a, at, a.Tries)
		}
	}},
	{"D5", "a retry gets the first outcome", false, func(m *model, t *tally) {
		for _, a := range m.Appends {
			outcomes := slices.DeleteFunc(slices.Clone(a.Tries), func(try Try) bool { return !try.isOutcome() })
			for i, try := range outcomes {
				if first := outcomes[0]; i > 0 {
					t.require(try.Code == first.Code && try.Pos == first.Pos && slices.Equal(try.Current, first.Current), "%v got %v and %v", a, first, try)
				} else if try.Code != "OK" {
					t.require(len(m.landed[a]) == 0, "%v got %s, and is at %v", a, try.Code, m.landed[a])
				}
			}
		}
	}},
	{"D6", "ID_REUSED is for other content, and only for that", false, func(m *model, t *tally) {
		first := map[ownedID]*Append{}
		for _, a := range m.Appends {
			if first[a.ownedID()] == nil {
				first[a.ownedID()] = a
			}
			for _, try := range a.Tries {
				if first[a.ownedID()] != a || try.Code == "ID_REUSED" {
					t.require(first[a.ownedID()] != a && !try.isOutcome(), "%v got %s, and the ID was first that of %v", a, try.Code, first[a.ownedID()])
				}
			}
		}
	}},
	{"D7", "no ID is forgotten among fewer than 50,000 identities", false, func(m *model, t *tally) {
		crowded := cmp.Or(m.Crowded, forever)
		for _, a := range m.Appends {
			for _, try := range a.Tries[min(1, len(a.Tries)):] {
				t.require(try.Code != "ID_TOO_OLD" || try.End > crowded, "%v was too old at %.1f s", a, try.End.Seconds())
			}
		}
	}},
	{"D8", "ordered streams land in order", false, func(m *model, t *tally) {
		at := map[ID]uint64{}
		m.landings(func(a *Append, p uint64) { at[a.ID] = p })
		refused := map[ID]bool{}
		for _, a := range m.Appends {
			refused[a.ID] = refused[a.ID] || m.mayHaveExceededQuota(a)
		}
		m.landings(func(a *Append, p uint64) {
			id := ID{a.ID.Client, a.ID.Born, a.After}
			if before := at[id]; a.After > 0 {
				t.require(0 < before && before < p || before == 0 && refused[id], "%v is at %d, and its predecessor at %d", a, p, before)
			}
		})
	}},
	{"D9", "conditions held where an append landed", false, func(m *model, t *tally) {
		m.landings(func(a *Append, p uint64) {
			for _, c := range a.Conds {
				t.require(m.latest(c.Key, p-1) == c.Pos, "%v is at %d, where %v was not so", a, p, c)
			}
		})
	}},
	{"D9", "a failed condition had failed, as it says", false, func(m *model, t *tally) {
		m.tries("CONDITION_FAILED", func(a *Append, try Try) {
			ok := len(try.Current) == 1
			if ok {
				c, from := try.Current[0], m.acked.before(a.Start)
				ok = !slices.Contains(a.Conds, c) && c.Pos <= try.AsOf && (m.latest(c.Key, from) == c.Pos || c.Pos > from && m.latest(c.Key, c.Pos) == c.Pos)
			}
			t.require(ok || m.wasHeldBack(a, try) || m.wasReserved(a, try), "%v with %v got %v", a, a.Conds, try)
		})
	}},
	{"D12", "appends through a star complete", false, progress(func(s Sound) uint { return s.Star &^ s.Linked })},
	{"D13", "appends through a replica with thin inbound links complete", false, progress(func(s Sound) uint { return s.Guest })},
	{"D16", "as_of includes what was done or shown", false, func(m *model, t *tally) {
		m.tries("OK", func(a *Append, try Try) {
			need := try.Pos + uint64(max(1, len(a.Writes))) - 1
			if a.Release > 0 {
				need = m.endOf(a.Release)
			}
			t.require(need <= try.AsOf && try.AsOf <= m.end, "%v got %v, which does not include %d", a, try, need)
		})
		m.tries("LEASE_GONE", func(a *Append, try Try) {
			end := min(m.endOf(a.token()), m.endOf(a.Lock.Holding), m.endOf(a.Lock.Lease))
			t.require(end <= try.AsOf, "%v got %v, but the lease ends at %d", a, try, end)
		})
	}},
	{"D17", "listings are whole, as of one position", false, func(m *model, t *tally) {
		for _, v := range m.Views {
			if v.Kind == "list" {
				t.require(m.isTrue(v), "%v is not what the log has", v)
			}
		}
	}},
	{"D18", "subscriptions have no gap and no repeat", false, func(m *model, t *tally) {
		m.views("subscription", func(v *View) {
			t.require(v.Pos >= v.Seen && m.isTrue(v), "%v, after %d, is not what the log has", v, v.Seen)
		})
	}},
	{"D20", "each replica keeps the retained log, and every key", false, func(m *model, t *tally) {
		first := map[int]uint64{}
		m.views("final", func(v *View) {
			if t.require(m.isTrue(v), "%v is not what the log has", v); v.Kind == "range" && first[v.Node] == 0 {
				first[v.Node] = v.From
			}
		})
		for node, from := range first {
			bytes := 0
			for _, e := range m.log[min(from, m.end):] {
				bytes += e.storedSize()
			}
			t.require(node > spare || from == 1 || bytes >= m.Retained*97/100, "node %d keeps %d bytes, from %d", node, bytes, from)
		}
	}},
	{"D21", "a lease has one holder, who writes only while it lasts", false, func(m *model, t *tally) {
		m.landings(func(a *Append, p uint64) {
			if a.TTL > 0 {
				t.require(m.latest(a.Writes[0].Key, p-1) == 0, "%v acquired a key that was taken, at %d", a, p)
			} else if token := a.token(); token > 0 {
				t.require(token < p && p < m.endOf(token), "%v is at %d, and its lease lasted from %d to %d", a, p, token, m.endOf(token))
			}
		})
	}},
	{"D22", "a tied key goes with its lease", false, func(m *model, t *tally) {
		m.landings(func(a *Append, p uint64) {
			if token := a.Writes[0].Lease; token > 0 {
				key, lease := m.endOf(p), m.endOf(token)
				t.require(max(key, lease)-min(key, lease) <= 1, "the key of %v ends at %d, and its lease at %d", a, key, lease)
			}
		})
	}},
	{"D23", "no lease runs out early", false, func(m *model, t *tally) {
		renewed, released := map[uint64]Time{}, map[uint64]bool{}
		for _, a := range m.Appends {
			released[a.Release] = true
		}
		m.tries("OK", func(a *Append, _ Try) { renewed[a.Renew] = max(renewed[a.Renew], a.Start) })
		m.landings(func(a *Append, p uint64) {
			if sent := max(a.Start, renewed[p]); a.TTL > 0 && !released[p] {
				ended := m.seen.reached(m.endOf(p))
				t.require(ended >= sent+a.TTL || m.isEndedByLoss(p, ended), "lease %d of %v was renewed at %v, and seen to have ended at %v", p, a.TTL, sent, ended)
			}
		})
	}},
	{"D39", "the cluster's quota refuses exactly what would exceed it", false, func(m *model, t *tally) {
		use, limit, set := make([]int, m.end+1), make([]int, m.end+1), false
		for _, e := range m.log[1:] {
			use[e.Pos], limit[e.Pos] = use[e.Pos-1]+weight(e)-weight(m.log[m.latest(e.Key, e.Pos-1)]), limit[e.Pos-1]
			if s, ok := m.sources[e.at(0)]; ok && e.Key == ".quotas/cluster" {
				fmt.Sscanf(s.Writes[0].Text, "live_bytes %d", &limit[e.Pos])
				set = true
			}
		}
		exceeds := func(a *Append, asOf uint64) bool {
			last, more := map[string]Entry{}, 0
			for _, w := range a.Writes {
				last[w.Key] = w.Entry
			}
			for key, e := range last {
				more += weight(e) - weight(m.log[m.latest(key, asOf)])
			}
			return limit[asOf] > 0 && more > 0 && use[asOf]+more > limit[asOf]
		}
		m.landings(func(a *Append, p uint64) {
			if set && a.Writes[0].Text == "" {
				t.require(!exceeds(a, p-1), "%v is at %d, beyond the quota", a, p)
			}
		})
		m.tries("QUOTA_EXCEEDED", func(a *Append, try Try) {
			p := m.acked.before(a.Start)
			for p <= m.end && !exceeds(a, p) {
				p++
			}
			t.require(p <= cmp.Or(try.AsOf, m.end), "%v got %v, and would have fitted", a, try)
		})
	}},
	{"D45", "a backup is the log, with all that was acknowledged", false, func(m *model, t *tally) {
		m.views("backup", func(v *View) {
			t.require(m.isTrue(v) && v.Pos >= m.acked.before(v.Start), "%v is not the log, or lacks %d", v, m.acked.before(v.Start))
		})
	}},
	{"D47", "followers' answers are true", false, func(m *model, t *tally) {
		for _, v := range m.Views {
			if v.Node > spare {
				t.require(m.isTrue(v), "%v is not what the log has", v)
			}
		}
	}},
	{"D48", "followers are as fresh as they say", false, func(m *model, t *tally) {
		for _, v := range m.Views {
			if v.Staleness != nil {
				need := m.acked.before(v.Start - *v.Staleness - map[bool]Time{false: time.Millisecond}[m.Torn])
				t.require(v.Pos >= need, "%v claims to be %v stale, and lacks %d", v, *v.Staleness, need)
			}
		}
	}},
	{"B8", "no part of a broken upload is written", false, func(m *model, t *tally) {
		for _, a := range m.Appends {
			if a.Upload != "" {
				whole := a.Writes[0]
				parts := slices.DeleteFunc(slices.Clone(m.history[whole.Key]), func(p uint64) bool { return m.log[p] == whole.at(p) })
				t.require(len(parts) == 0, "%v (%s) of %d bytes is in part at %v", a, a.Upload, whole.Size, parts)
			}
		}
	}},
	{"B8", "no read is as of the middle of a batch", false, func(m *model, t *tally) {
		for _, v := range m.Views {
			if v.Kind != "range" && v.Node >= 0 {
				a := m.splits(v.Pos, map[int]string{prefixFollower: "k/"}[v.Node])
				t.require(a == nil, "%v stands in the middle of %v", v, a)
			}
		}
	}},
	{"B8", "no event of a subscription ends in the middle of a batch", false, func(m *model, t *tally) {
		m.views("subscription", func(v *View) {
			if v.Kind == "range" && !v.Piece {
				a := m.splits(v.Pos, v.Prefix)
				t.require(a == nil, "%v ends in the middle of %v", v, a)
			}
		})
	}},
	{"B8", "a response that says that its request goes on is right", false, func(m *model, t *tally) {
		m.views("subscription", func(v *View) {
			if v.Piece {
				t.require(m.splits(v.Pos, v.Prefix) != nil || m.splitsLeaseEnd(v.Pos) || m.splitsHandover(v.Pos) || m.isModelled(m.entry(v.Pos)) && (m.ledger.entry(v.Pos).Continued || !m.ledger.whole), "%v is marked as a piece, and ends a request", v)
			}
		})
	}},
	{"B1", "some replica still has each entry within the retention", false, func(m *model, t *tally) {
		for _, c := range m.Census {
			t.require(c.count("OK") > 0 || !m.mustKeep(c.Pos, c.At), "at %.1f s no replica gives position %d: %v", c.At.Seconds(), c.Pos, c.Codes)
		}
	}},
	{"D20", "nothing within the retention is called trimmed", false, func(m *model, t *tally) {
		for _, c := range m.Census {
			t.require(c.count("TRIMMED") == 0 || !m.mustKeep(c.Pos, c.At), "at %.1f s position %d is within the retention: %v", c.At.Seconds(), c.Pos, c.Codes)
		}
	}},
	{"A1", "a replica on an empty or old disk answers no read before it has caught up", false, func(m *model, t *tally) {
		for _, r := range m.Renewals {
			need := m.acked.before(r.At - 5*time.Second)
			m.views("stale", func(v *View) {
				if v.Node == r.Node && v.Start > r.At {
					t.require(v.Pos >= need, "%v lacks %d, which was acknowledged 5 s before its disk was changed", v, need)
				}
			})
		}
	}},
	{"B3", "a restored cluster gives no position a second entry", false, func(m *model, t *tally) {
		for _, a := range m.Restored {
			if try := a.Tries[0]; try.Code == "OK" && len(a.Writes) > 0 {
				t.require(try.Pos > m.end, "the restored cluster wrote at %d, where the original showed %v", try.Pos, m.entry(try.Pos))
			}
		}
	}},
	{"D21", "a token that a restore lost is worth nothing, and later ones are higher", false, func(m *model, t *tally) {
		for _, a := range m.Restored {
			if try := a.Tries[0]; a.Old && a.token() > 0 {
				t.require(try.Code != "OK", "the restored cluster honoured the lost token %d", a.token())
			} else if a.TTL > 0 && try.Code == "OK" {
				old := m.latest(a.Writes[0].Key, m.end)
				t.require(try.Pos > old, "the restored cluster gave the token %d, and the original %d", try.Pos, old)
			}
		}
	}},
	{"D9", "a condition on an entry that a restore lost fails", false, func(m *model, t *tally) {
		for _, a := range m.Restored {
			if a.Old && len(a.Conds) > 0 {
				t.require(a.Tries[0].Code != "OK", "the restored cluster found %v to hold, of another entry", a.Conds)
			}
		}
	}},
	{"B12", "99% of appends take under 10 s while packets overtake each other", false, func(m *model, t *tally) {
		for _, f := range m.Faults {
			var waits []Time
			for _, a := range m.Appends {
				if f.Name == "jitter" && a.Stays && a.Start > f.At && a.Start < f.End {
					waits = append(waits, a.End-a.Start)
				}
			}
			if slices.Sort(waits); len(waits) > 0 {
				t.require(waits[len(waits)*99/100] < 10*time.Second, "with jitter %s the median was %v, and the p99 %v", f.What, waits[len(waits)/2], waits[len(waits)*99/100])
			}
		}
	}},
}

// weight is what an entry counts for in a quota, while it is its key's latest.
func weight(e Entry) int {
	if e.Key == "" || e.Del {
		return 0
	}
	return len(wireKey(e.Key)) + e.Size + 64
}

// token is the lease that an append needs, or 0.
func (a *Append) token() uint64 {
	if len(a.Writes) > 0 {
		return max(a.Holding, a.Writes[0].Lease)
	}
	return max(a.Renew, a.Release)
}

func (r rule) apply(m *model) (t tally) { r.check(m, &t); return t }

// judge returns a tally for each promise. Once replicas disagree there is no one log, and only the basic rules are applied.
func judge(m *model) map[string]*tally {
	verdict := map[string]*tally{}
	of := func(promise string) *tally {
		if verdict[promise] == nil {
			verdict[promise] = new(tally)
		}
		return verdict[promise]
	}
	forked := rules[1].apply(m).breaches > 0
	for _, r := range rules {
		if r.basic || !forked && m.holes == 0 {
			of(r.promise).room = 2
			r.check(m, of(r.promise))
		}
	}
	for _, promise := range promises() {
		of(promise).room = 3
	}
	for _, p := range m.Probes {
		if !forked {
			of(p.Promise).require(p.OK, "not true at %.1f s: %s", p.At.Seconds(), p.What)
		}
	}
	return verdict
}
