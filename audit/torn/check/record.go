// Package check holds a record of what clients saw against the promises.
package check

import "time"

// Time counts from the start of the run, on one monotonic clock.
type Time = time.Duration

// An Entry's Value is a digest if it is long. No two writes of a run have the same value.
type Entry struct {
	Position uint64 `json:",omitempty"`
	Key      string `json:",omitempty"`
	Value    string `json:",omitempty"`
	Deleted  bool   `json:",omitempty"`
}

type Condition struct {
	Key      string
	Position uint64
}

// An Append is one request ID, with every attempt to send it.
type Append struct {
	ID, Service string
	Writes      []Entry     `json:",omitempty"` // An acquisition is a write, with a condition and a TTL.
	Conditions  []Condition `json:",omitempty"`
	After       string      `json:",omitempty"` // The predecessor's ID.
	TTL         Time        `json:",omitempty"`
	Holding     uint64      `json:",omitempty"`
	TiedTo      uint64      `json:",omitempty"`
	Renew       uint64      `json:",omitempty"`
	Release     uint64      `json:",omitempty"`
	Bytes       int         `json:",omitempty"` // Of its values.
	Insisted    bool        // It was sent until it had an outcome.
	Attempts    []Attempt
}

// An Attempt's Code is OK, the name of an API error, or NoAnswer.
type Attempt struct {
	Node       string
	Start, End Time
	Code       string
	Position   uint64      `json:",omitempty"`
	Current    []Condition `json:",omitempty"`
	Backlog    bool        `json:",omitempty"`
	Forwarded  bool        `json:",omitempty"` // The node is a follower.
	RetryAfter Time        `json:",omitempty"`
}

const (
	OK       = "OK"
	NoAnswer = "NO_ANSWER"
)

// IsOutcome says whether every retry must get this same answer.
func (a Attempt) IsOutcome() bool {
	return a.Code == OK || a.Code == "CONDITION_FAILED" || a.Code == "LEASE_GONE"
}

// A Read is an answered get, range or whole listing. Key is a prefix for the last two.
type Read struct {
	Kind, Node, Service, Key string
	Start, End               Time
	Stale                    bool
	Session                  uint64 // The highest position that its session had seen.
	From, Next, Position     uint64
	Staleness                *Time `json:",omitempty"`
	Entries                  []Entry
}

// A Feed is one call of Subscribe.
type Feed struct {
	Node, Service, Prefix string
	From                  uint64
	Snapshot              bool
	Parts                 []Part
}

type Part struct {
	At       Time
	Snapshot bool
	Position uint64
	Entries  []Entry
}

// A Probe is a direct question with one right answer, such as an attempt to get in.
type Probe struct {
	At                    Time
	Rule, What, Want, Got string
}

// A Handover is the story of a cluster of its own, which gave up a disk or a member just after a catch-up.
type Handover struct {
	Name         string
	Jumped       bool // A replica was seen to fetch the keyed state, and not merely the slots that it had missed.
	Acknowledged []Entry
	Logs         map[string][]Entry // At the end, from each member.
}

// A Stray is an append's only attempt, in a cluster of its own, whose holder was cut off until the ID was old.
type Stray struct {
	Node, Code         string
	Written, Forgotten bool
}

type Fault struct {
	At         Time
	Kind, What string
}

type Record struct {
	Appends   []Append
	Reads     []Read
	Feeds     []Feed
	Probes    []Probe
	Faults    []Fault
	Handovers []Handover
	Strays    []Stray
	Log       []Entry            // The whole log at the end, from one replica.
	Copies    map[string][]Entry // The same from each of the others.
}
