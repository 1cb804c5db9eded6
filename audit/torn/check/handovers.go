package check

import (
	"maps"
	"slices"
)

var handoverRule = rule{"entries outlive a catch-up's source", outlive, func(f *forger) bool {
	// Without a jump nothing was at risk. Refusing the forgery then keeps the run from passing.
	if slices.ContainsFunc(f.Handovers, func(h Handover) bool { return !h.Jumped }) {
		return false
	}
	return alter(f.Handovers, func(h Handover) bool { return len(h.Acknowledged) > 0 }, func(h *Handover) {
		h.Logs = maps.Clone(h.Logs)
		for name, log := range h.Logs {
			h.Logs[name] = slices.DeleteFunc(slices.Clone(log), func(e Entry) bool { return e == h.Acknowledged[0] })
		}
	})
}}

func outlive(v *view, r *Result) {
	for _, h := range v.Handovers {
		for name, log := range h.Logs {
			for _, e := range h.Acknowledged {
				r.expect(e.Position <= uint64(len(log)) && log[e.Position-1] == e, h.Name, name, "has", len(log), "entries, and not", e)
			}
		}
	}
}
