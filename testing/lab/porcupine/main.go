// Command porcupine gives a second opinion on a short run's history.jsonl: it asks Porcupine whether the
// appends, failed comparisons and linearizable reads of each key are linearizable. It shares no code with
// the lab's checker.
//
//	go run . path/to/history.jsonl
//
// It exits with 0 if they are, 1 if they are not, and 2 if it cannot tell.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

type call struct{ Sent, Done int64 }

type sending struct {
	Call    call
	Request uint64
	Entries []struct {
		Key    *uint64
		Digest uint64
	}
	Condition *struct{ Key, Position uint64 }
	Outcome   struct{ Written, Mismatch *uint64 }
}

// event holds the parts of a history's line that matter here.
type event struct {
	Run    *struct{ Version int }
	Append *sending
	Read   *struct {
		Call    call
		Session *uint64
		Answer  *struct{ Seen json.RawMessage }
	}
	ReadBack *struct {
		Log struct{ Runs [][2]json.RawMessage }
	} `json:"read_back"`
}

// entry is the state of one key. The zero value is a key that was never written.
type entry struct{ position, digest uint64 }

// A step changes or observes one key.
type step struct {
	key      uint64
	requires *uint64 // the position at which the key must be
	sees     *entry
	writes   *entry
	earlier  int // how many steps on this key are about lower positions
}

// position is that of the entry which the step writes or observes.
func (s *step) position() uint64 {
	switch {
	case s.writes != nil:
		return s.writes.position
	case s.sees != nil:
		return s.sees.position
	}
	return *s.requires
}

// countEarlier lets the model refuse a write at once while a step about a lower position is still to come.
// Positions only grow, so that order could never be completed; but after an outage hundreds of requests
// overlap, and the search would try every subset of them before it found that out.
func countEarlier(operations []porcupine.Operation) {
	positions := map[uint64][]uint64{}
	for _, operation := range operations {
		s := operation.Input.(*step)
		positions[s.key] = append(positions[s.key], s.position())
	}
	for _, ofKey := range positions {
		slices.Sort(ofKey)
	}
	for _, operation := range operations {
		s := operation.Input.(*step)
		s.earlier, _ = slices.BinarySearch(positions[s.key], s.position())
	}
}

// A state is a key's entry, and how many steps have been taken on that key.
type state struct {
	entry
	steps int
}

var model = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(before, input, _ any) (bool, any) {
		current, s := before.(state), input.(*step)
		if s.requires != nil && *s.requires != current.position || s.sees != nil && *s.sees != current.entry {
			return false, before
		}
		if s.writes == nil {
			return true, state{current.entry, current.steps + 1}
		}
		return s.writes.position > current.position && current.steps >= s.earlier, state{*s.writes, current.steps + 1}
	},
	Partition: func(history []porcupine.Operation) (parts [][]porcupine.Operation) {
		byKey := map[uint64][]porcupine.Operation{}
		for _, operation := range history {
			key := operation.Input.(*step).key
			byKey[key] = append(byKey[key], operation)
		}
		for _, part := range byKey {
			parts = append(parts, part)
		}
		return parts
	},
}

func main() {
	if len(os.Args) != 2 {
		check(errors.New("usage: porcupine HISTORY"))
	}
	events := load(os.Args[1])
	operations := append(appends(events), reads(events)...)
	countEarlier(operations)
	switch porcupine.CheckOperationsTimeout(model, operations, 2*time.Minute) {
	case porcupine.Ok:
		fmt.Printf("linearizable: %d operations\n", len(operations))
	case porcupine.Illegal:
		fmt.Println("not linearizable")
		os.Exit(1)
	default:
		check(errors.New("the search took too long: use a shorter run"))
	}
}

func load(path string) (events []event) {
	file, err := os.Open(path)
	check(err)
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var e event
		err := decoder.Decode(&e)
		if err == io.EOF {
			return events
		}
		check(err)
		if e.Run != nil && e.Run.Version != 1 {
			check(fmt.Errorf("the history has version %d, not 1", e.Run.Version))
		}
		events = append(events, e)
	}
}

// positions says where the read-back found each digest. So the log must be untrimmed, and values
// long enough to differ.
func positions(events []event) map[uint64]uint64 {
	found := map[uint64]uint64{}
	for _, e := range events {
		if e.ReadBack == nil {
			continue
		}
		for _, run := range e.ReadBack.Log.Runs {
			var first uint64
			var digests []uint64
			check(errors.Join(json.Unmarshal(run[0], &first), json.Unmarshal(run[1], &digests)))
			for i, digest := range digests {
				found[digest] = first + uint64(i)
			}
		}
	}
	return found
}

// requests merges each append with its copy, from the first sending to the first answer, if there is one.
func requests(events []event) map[uint64]sending {
	merged := map[uint64]sending{}
	for _, e := range events {
		if e.Append == nil {
			continue
		}
		this := *e.Append
		if this.Outcome.Written == nil && this.Outcome.Mismatch == nil {
			this.Call.Done = math.MaxInt64
		}
		if other, ok := merged[this.Request]; ok {
			sent := min(this.Call.Sent, other.Call.Sent)
			if other.Call.Done < this.Call.Done {
				this = other
			}
			this.Call.Sent = sent
		}
		merged[this.Request] = this
	}
	return merged
}

// appends makes an operation of each keyed entry. One without an answer counts only if the read-back has it.
func appends(events []event) (operations []porcupine.Operation) {
	found := positions(events)
	for _, request := range requests(events) {
		if current := request.Outcome.Mismatch; current != nil {
			operations = append(operations, during(request.Call, step{key: request.Condition.Key, requires: current}))
			continue
		}
		for i, e := range request.Entries {
			position, written := found[e.Digest]
			if first := request.Outcome.Written; first != nil {
				position, written = *first+uint64(i), true
			}
			if !written || e.Key == nil {
				continue
			}
			write := step{key: *e.Key, writes: &entry{position, e.Digest}}
			if condition := request.Condition; i == 0 && condition != nil && condition.Key == *e.Key {
				write.requires = &condition.Position
			}
			operations = append(operations, during(request.Call, write))
		}
	}
	return operations
}

func reads(events []event) (operations []porcupine.Operation) {
	for _, e := range events {
		read := e.Read
		if read == nil || read.Session != nil || read.Answer == nil || string(read.Answer.Seen) == `"trimmed"` {
			continue
		}
		var seen struct {
			Key *struct {
				Key    uint64
				Latest [2]uint64
			}
		}
		check(json.Unmarshal(read.Answer.Seen, &seen))
		if got := seen.Key; got != nil {
			operations = append(operations, during(read.Call, step{key: got.Key, sees: &entry{got.Latest[0], got.Latest[1]}}))
		}
	}
	return operations
}

func during(c call, s step) porcupine.Operation {
	return porcupine.Operation{Input: &s, Call: c.Sent, Return: c.Done}
}

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		os.Exit(2)
	}
}
