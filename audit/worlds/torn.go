package main

// The worlds of package torn. Their rules have names, and count towards the numbered promises here.

import (
	"fmt"
	"slices"
	"strings"

	"quorumline/audit/torn"
	"quorumline/audit/torn/check"
)

const tornShort = "torn-short"

var tornRules = map[string][]string{
	"B1":  {"acknowledged appends survive"},
	"B2":  {"replicas hold one dense log"},
	"B4":  {"linearizable reads are fresh", "Porcupine finds registers linearizable"},
	"B5":  {"a get is true at its position", "a range is true at its position", "a list is true at its position"},
	"B6":  {"sessions never go back"},
	"B7":  {check.Progress, "retries settle every append"},
	"B8":  {check.Minority, "batches are whole", "the largest values never half-apply"},
	"B9":  {"an ID is appended at most once", "a backlog lands at most once"},
	"D2":  {"nothing is invented"},
	"D3":  {"order follows real time"},
	"D4":  {"a refusal writes nothing", "a refused attempt never lands", "ID_TOO_OLD alone writes nothing", "who loses track says so", "BUSY writes nothing", "a shed backlog writes nothing", "a follower's BUSY writes nothing", check.Errors},
	"D5":  {"a retry gets the first outcome"},
	"D6":  {check.OwnIDs},
	"D7":  {"IDs are remembered"},
	"D8":  {"ordered streams keep their order"},
	"D9":  {"conditions hold where written", "failed conditions tell the truth"},
	"D11": {"BUSY says when to retry"},
	"D14": {check.CutOff},
	"D18": {"tails have no gap or repeat", "snapshots are exact"},
	"D20": {check.Bounds},
	"D21": {"only a lease's holder writes", "answers about leases are true"},
	"D22": {"tied keys end with their lease"},
	"D23": {"leases run out, but not early"},
	"D26": {check.Recovery, "entries outlive a catch-up's source"},
	"D28": {check.Exits},
	"D37": {check.FullDisks},
	"D43": {check.Members},
	"D45": {check.Backups},
	"D48": {"followers own up to staleness"},
	"D51": {check.ClientPort, check.PeerPort},
	"D52": {check.Rights, "no write follows a revocation", "no reader sees past a revocation"},
	"D55": {check.Renewal},
	"D57": {check.Memory},
	"D62": {check.Health},
	"A3":  {check.Pipelines},
}

func promiseOf(rule string) string {
	for promise, names := range tornRules {
		if slices.Contains(names, rule) {
			return promise
		}
	}
	panic("no promise has the rule: " + rule)
}

func playTorn(p plan, seed uint64, out string) *Record {
	calls, trouble := torn.Play(torn.Options{Binary: *binaryPath, Seed: seed, Out: out, Scratch: *scratch,
		Episodes: *episodes, Short: p.name == tornShort, LyingDisks: *lyingDisks, Verbose: *verbose})
	r := &Record{World: p.name, Seed: seed, Torn: calls}
	if trouble != nil {
		r.Unplayed = []string{fmt.Sprintf("it comes to its end (%v)", trouble)}
	}
	return r
}

// addTorn is add for a torn world. Each rule must have had something to check, but in the short world only some.
func (s *summary) addTorn(r *Record) (clean bool) {
	label, unsure := fmt.Sprintf("%s (seed %d)", r.World, r.Seed), len(s.Unsure)
	fmt.Printf("%s: %d appends, %d reads, %d entries, %d faults\n", label, len(r.Torn.Appends), len(r.Torn.Reads), len(r.Torn.Log), len(r.Torn.Faults))
	for _, what := range r.Unplayed {
		s.Unsure = append(s.Unsure, fmt.Sprintf("%s was not played as meant. Not true: %s", label, what))
	}
	clean = true
	for _, result := range check.Judge(r.Torn) {
		promise := promiseOf(result.Rule)
		s.Checks[promise] += result.Checks
		if s.Breaches[promise] += result.Breaches; result.Breaches > 0 {
			clean, s.Broken[promise] = false, slices.Compact(append(s.Broken[promise], label))
			fmt.Printf("    %s is broken, %d times (%s):\n        %s\n", promise, result.Breaches, result.Rule, strings.Join(result.Examples, "\n        "))
		} else if !result.Passed() && (r.World != tornShort || slices.Contains(torn.ShortRules, result.Rule)) {
			s.Unsure = append(s.Unsure, fmt.Sprintf("%s: the rule %q had nothing to check, or passed a forgery", label, result.Rule))
		}
	}
	s.Counts["appends"] += len(r.Torn.Appends)
	for _, a := range r.Torn.Appends {
		for _, attempt := range a.Attempts {
			s.Counts[attempt.Code]++
		}
	}
	for _, f := range r.Torn.Faults {
		s.Faults[f.Kind]++
	}
	return clean && len(s.Unsure) == unsure
}
