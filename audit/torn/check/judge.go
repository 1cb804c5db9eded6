package check

import (
	"fmt"
	"slices"
	"sync"
)

// A rule is one check, with a forgery that it must catch. A forgery returns false if it finds nothing to alter.
type rule struct {
	name  string
	check func(*view, *Result)
	forge func(*forger) bool
}

var rules = slices.Concat(appendRules, overloadRules, refusalRules, readRules, leaseRules, rightsRules,
	[]rule{registerRule, handoverRule}, probeRules())

type Result struct {
	Rule             string
	Checks, Breaches int
	Examples         []string
	CaughtForgery    bool
}

// Passed is false also for a rule that had nothing to check, or that missed its forgery.
func (r Result) Passed() bool { return r.Checks > 0 && r.Breaches == 0 && r.CaughtForgery }

func (r *Result) expect(kept bool, evidence ...any) {
	r.Checks++
	if kept {
		return
	}
	r.Breaches++
	if len(r.Examples) < 5 {
		r.Examples = append(r.Examples, fmt.Sprintf("%.900s", fmt.Sprintf("%+v", evidence)))
	}
}

// Judge holds the record against every rule, and then every rule against a doctored copy of the record.
func Judge(record *Record) []Result {
	honest := newView(record)
	results := make([]Result, len(rules))
	var all sync.WaitGroup
	turns := make(chan struct{}, 4)
	for i, rule := range rules {
		all.Go(func() {
			turns <- struct{}{}
			defer func() { <-turns }()
			results[i].Rule = rule.name
			rule.check(honest, &results[i])
			if f := newForger(honest); rule.forge(f) {
				var doctored Result
				rule.check(newView(&f.Record), &doctored)
				results[i].CaughtForgery = doctored.Breaches > results[i].Breaches
			}
		})
	}
	all.Wait()
	return results
}

// The rules that probes answer for.
const (
	Progress   = "a connected majority commits"
	Minority   = "a minority commits nothing"
	Recovery   = "replicas recover"
	Exits      = "replicas stop only with cause"
	FullDisks  = "a full disk refuses, and loses nothing"
	Members    = "changes of members"
	ClientPort = "no entry without a certificate"
	PeerPort   = "no link without a peer's certificate"
	Rights     = "nothing beyond one's rights"
	OwnIDs     = "IDs belong to a service and a content"
	Errors     = "errors reach a stock gRPC client"
	Backups    = "backups restore"
	Bounds     = "trimming and limits"
	Memory     = "memory stays under 1 GiB"
	CutOff     = "stale reads pass those that wait"
	Health     = "a cut-off replica says so"
	Pipelines  = "a pipeline answers once, with a pulse"
	Renewal    = "certificates change without a restart"
)

func probeRules() (rules []rule) {
	for _, name := range []string{
		Progress, Minority, Recovery, Exits, Members, ClientPort, PeerPort, Rights, OwnIDs, Errors, Backups, Bounds, Memory, CutOff, Renewal,
		Health, Pipelines, FullDisks,
	} {
		check := func(v *view, r *Result) {
			for _, p := range v.Probes {
				if p.Rule == name {
					r.expect(p.Got == p.Want, p)
				}
			}
		}
		forge := func(f *forger) bool {
			return alter(f.Probes, func(p Probe) bool { return p.Rule == name && p.Got == p.Want }, func(p *Probe) { p.Got = "something else" })
		}
		rules = append(rules, rule{name, check, forge})
	}
	return rules
}
