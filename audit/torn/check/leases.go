package check

import "time"

// LeasedKeys is the prefix of leases and of the keys tied to them. Only there may the cluster delete by itself.
const LeasedKeys = "w/lease/"

var leaseRules = []rule{
	{"only a lease's holder writes", fenced, func(f *forger) bool {
		suits := func(c call) bool { return c.Holding != 0 && c.outcome.Code == "LEASE_GONE" }
		return f.call(suits, func(c call) {
			f.extendLog(c.Writes[0])
			c.Attempts = []Attempt{{Code: OK, Position: uint64(len(f.Log))}}
		})
	}},
	{"answers about leases are true", leaseAnswers, func(f *forger) bool {
		suits := func(c call) bool { return c.Renew != 0 && c.outcome.Code == "LEASE_GONE" && !f.honest.heldAtStart(c) }
		return f.call(suits, func(c call) { c.answer(OK) })
	}},
	{"leases run out, but not early", expiry, func(f *forger) bool {
		released := f.honest.released()
		suits := func(c call) bool { return c.TTL != 0 && c.position != 0 && !released[c.position] }
		return f.call(suits, func(c call) { c.TTL = time.Hour })
	}},
	{"tied keys end with their lease", tiedKeys, func(f *forger) bool {
		suits := func(c call) bool { return c.TiedTo != 0 && f.honest.at(f.honest.replaced(c.position)).Deleted }
		return f.call(suits, func(c call) { f.Log[f.honest.replaced(c.position)-1].Key += "?" })
	}},
}

func fenced(v *view, r *Result) {
	for _, c := range v.calls {
		if end := v.replaced(c.Holding); c.Holding != 0 {
			r.expect(c.position == 0 || c.Holding < c.position && c.position < end, "the lease ended at", end, c.Append)
		}
	}
}

func (c call) token() uint64 { return max(c.Holding, c.Renew, c.Release) }

func (v *view) heldAtStart(c call) bool { return v.replaced(c.token()) > v.seen.before(c.start) }

func leaseAnswers(v *view, r *Result) {
	for _, c := range v.calls {
		if c.token() == 0 {
			continue
		}
		end := v.replaced(c.token())
		_, high := v.during(c)
		if c.outcome.Code == "LEASE_GONE" || c.outcome.Code == OK && c.Release != 0 {
			r.expect(end <= high, "the lease lasted until", end, c.Append)
		}
		if c.outcome.Code == OK {
			r.expect(v.heldAtStart(c), "the lease had ended at", end, c.Append)
		}
	}
}

func (v *view) released() map[uint64]bool {
	released := map[uint64]bool{}
	for _, c := range v.calls {
		if c.Release != 0 && c.outcome.Code != "LEASE_GONE" {
			released[c.Release] = true
		}
	}
	return released
}

// An outage may take a quarter off a lease, and at most a second.
func expiry(v *view, r *Result) {
	released, renewed := v.released(), map[uint64]Time{}
	for _, c := range v.calls {
		if c.Renew != 0 && c.outcome.Code == OK {
			renewed[c.Renew] = max(renewed[c.Renew], c.start)
		}
	}
	for _, c := range v.calls {
		if c.TTL != 0 && c.position != 0 && !released[c.position] {
			end := v.replaced(c.position)
			lasted := v.seen.reached(end) - max(c.start, renewed[c.position])
			r.expect(end != never && lasted >= c.TTL-min(c.TTL/4, time.Second), "ended at", end, "within", lasted, c.Append)
		}
	}
}

// Nothing but deletions lies between the end of a lease and the deletion of a key that is tied to it.
func tiedKeys(v *view, r *Result) {
	for _, c := range v.calls {
		if c.TiedTo == 0 || c.position == 0 {
			continue
		}
		end, deleted := v.replaced(c.TiedTo), v.replaced(c.position)
		together := deleted != never && end != never
		for p := min(end, deleted); together && p <= max(end, deleted); p++ {
			together = v.at(p).Deleted
		}
		r.expect(together, "the lease ended at", end, "and the key at", deleted, c.Append)
	}
}
