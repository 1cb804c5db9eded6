package check

import (
	"slices"
	"strings"
)

var readRules = []rule{
	truthful("get"), truthful("range"), truthful("list"),
	{"linearizable reads are fresh", fresh, func(f *forger) bool {
		suits := func(r Read) bool { return !r.Stale && f.honest.acknowledged.before(r.Start) > 0 }
		return alter(f.Reads, suits, func(r *Read) { r.Position = f.honest.acknowledged.before(r.Start) - 1 })
	}},
	{"sessions never go back", sessions, func(f *forger) bool {
		return alter(f.Reads, func(r Read) bool { return r.Stale && r.Session > 0 }, func(r *Read) { r.Position = r.Session - 1 })
	}},
	{"followers own up to staleness", staleness, func(f *forger) bool {
		suits := func(r Read) bool { return r.Staleness != nil && r.Position < f.honest.acknowledged.before(r.Start) }
		return alter(f.Reads, suits, func(r *Read) { r.Staleness = new(Time) })
	}},
	{"tails have no gap or repeat", tails, func(f *forger) bool { return f.dropDelivery(false) }},
	{"snapshots are exact", snapshots, func(f *forger) bool { return f.dropDelivery(true) }},
}

// truthful holds each answer against the final log, as of the position that the answer claims.
func truthful(kind string) rule {
	check := func(v *view, r *Result) {
		for _, read := range v.Reads {
			if read.Kind == kind {
				want := v.truth(read)
				inLog := read.Position <= uint64(len(v.Log)) && read.Next <= max(read.From, read.Position+1)
				r.expect(inLog && slices.Equal(read.Entries, want), read, "should be", want)
			}
		}
	}
	forge := func(f *forger) bool {
		suits := func(r Read) bool { return r.Kind == kind && len(r.Entries) > 0 }
		return alter(f.Reads, suits, func(r *Read) { r.Entries = r.Entries[1:] })
	}
	return rule{"a " + kind + " is true at its position", check, forge}
}

func (v *view) truth(read Read) []Entry {
	switch read.Kind {
	case "range":
		return v.between(read.Key, read.From, read.Next-1)
	case "list":
		return v.listing(read.Key, read.Position)
	}
	if e := v.latest(read.Key, read.Position); e.Position != 0 {
		return []Entry{e}
	}
	return nil
}

func fresh(v *view, r *Result) {
	for _, read := range v.Reads {
		if due := v.linearized.before(read.Start); !read.Stale {
			r.expect(read.Position >= due, "should include", due, read)
		}
	}
}

func sessions(v *view, r *Result) {
	for _, read := range v.Reads {
		if read.Stale && read.Session > 0 {
			r.expect(read.Position >= read.Session, read)
		}
	}
}

func staleness(v *view, r *Result) {
	for _, read := range v.Reads {
		if read.Staleness != nil {
			due := v.acknowledged.before(read.Start - *read.Staleness)
			r.expect(read.Position >= due, "should include", due, "with staleness", *read.Staleness, read)
		}
	}
}

func tails(v *view, r *Result) {
	for _, feed := range v.Feeds {
		next := feed.From
		for i, part := range feed.Parts {
			if part.Snapshot {
				next = part.Position + 1
				continue
			}
			want := v.between(feed.Prefix, next, part.Position)
			r.expect(slices.Equal(part.Entries, want), feed.Node, feed.Prefix, "part", i, "from", next, part, "should be", want)
			next = max(next, part.Position+1)
		}
	}
}

func snapshots(v *view, r *Result) {
	for _, feed := range v.Feeds {
		end := slices.IndexFunc(feed.Parts, func(p Part) bool { return !p.Snapshot })
		if !feed.Snapshot || end < 0 {
			continue
		}
		asOf, steady := feed.Parts[0].Position, true
		var got []Entry
		for _, part := range feed.Parts[:end] {
			got, steady = append(got, part.Entries...), steady && part.Position == asOf
		}
		slices.SortFunc(got, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
		r.expect(steady && asOf+1 >= feed.From && slices.Equal(got, v.listing(feed.Prefix, asOf)), feed)
	}
}

func (f *forger) dropDelivery(ofSnapshot bool) bool {
	suits := func(p Part) bool { return p.Snapshot == ofSnapshot && len(p.Entries) > 0 }
	return alter(f.Feeds,
		func(feed Feed) bool {
			return slices.ContainsFunc(feed.Parts, suits) && !feed.Parts[len(feed.Parts)-1].Snapshot
		},
		func(feed *Feed) {
			feed.Parts = slices.Clone(feed.Parts)
			alter(feed.Parts, suits, func(p *Part) { p.Entries = p.Entries[1:] })
		})
}
