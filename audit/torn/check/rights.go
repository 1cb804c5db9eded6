package check

import "slices"

// Each service that loses its rights is granted them once, and revoked once.
var rightsRules = []rule{
	{"no write follows a revocation", writesWithRights, func(f *forger) bool {
		suits := func(c call) bool { return c.position == 0 && f.honest.revoked(c.Service) != never }
		return f.call(suits, func(c call) { f.extendLog(c.Writes[0]) })
	}},
	{"no reader sees past a revocation", readsWithRights, func(f *forger) bool {
		suits := func(r Read) bool { return f.honest.revoked(r.Service) != never }
		return alter(f.Reads, suits, func(r *Read) { r.Entries = []Entry{{Position: f.honest.revoked(r.Service) + 1}} })
	}},
}

func (v *view) revoked(service string) uint64 {
	for _, p := range v.byKey[".rights/"+service] {
		if v.at(p).Deleted {
			return p
		}
	}
	return never
}

func writesWithRights(v *view, r *Result) {
	for _, c := range v.calls {
		if v.revoked(c.Service) != never {
			r.expect(c.position == 0 || v.latest(".rights/"+c.Service, c.position).Position != 0, "written at", c.position, c.Append)
		}
	}
}

func readsWithRights(v *view, r *Result) {
	check := func(service, node string, entries []Entry) {
		if end := v.revoked(service); end != never {
			beyond := slices.ContainsFunc(entries, func(e Entry) bool { return e.Position > end })
			r.expect(!beyond, service, "at", node, "was revoked at", end, entries)
		}
	}
	for _, read := range v.Reads {
		check(read.Service, read.Node, read.Entries)
	}
	for _, feed := range v.Feeds {
		for _, part := range feed.Parts {
			check(feed.Service, feed.Node, part.Entries)
		}
	}
}
