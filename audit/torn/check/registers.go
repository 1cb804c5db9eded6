package check

import (
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// Registers is the prefix of the keys that are only ever compared and set.
const Registers = "w/register/"

// This rule is a second opinion: Porcupine sees only calls and answers, and never the final log.
var registerRule = rule{"Porcupine finds registers linearizable", registers, func(f *forger) bool {
	suits := func(r Read) bool { return readsRegister(r) && len(r.Entries) > 0 }
	return alter(f.Reads, suits, func(r *Read) { r.Entries = nil })
}}

// A step finds a register at one position, and leaves it at another or the same.
type step struct{ found, left uint64 }

var register = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) { return state == input.(step).found, input.(step).left },
}

func readsRegister(r Read) bool {
	return r.Kind == "get" && !r.Stale && strings.HasPrefix(r.Key, Registers)
}

func registers(v *view, r *Result) {
	histories := map[string][]porcupine.Operation{}
	add := func(key string, start, end Time, s step) {
		histories[key] = append(histories[key], porcupine.Operation{Input: s, Call: int64(start), Return: int64(end)})
	}
	for _, read := range v.Reads {
		if readsRegister(read) {
			var found uint64
			for _, e := range read.Entries {
				found = e.Position
			}
			add(read.Key, read.Start, read.End, step{found, found})
		}
	}
	for _, c := range v.calls {
		if len(c.Conditions) != 1 || !strings.HasPrefix(c.Conditions[0].Key, Registers) {
			continue
		}
		if c.acknowledged() {
			add(c.Conditions[0].Key, c.start, c.outcome.End, step{c.Conditions[0].Position, c.position})
		}
		for _, current := range c.outcome.Current {
			add(current.Key, c.start, c.outcome.End, step{current.Position, current.Position})
		}
	}
	for key, history := range histories {
		verdict := porcupine.CheckOperationsTimeout(register, history, time.Minute)
		r.expect(verdict == porcupine.Ok, key, verdict)
		r.Checks += len(history) - 1
	}
}
