package main

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"time"
)

// Time counts from the start of a world.
type Time = time.Duration

// Record is all that one world's clients sent and got. The rules see nothing else.
type Record struct {
	World         string
	Seed          uint64
	Retained      int // The bytes of log that each replica must keep; 0 if its disk may be too small for that.
	Appends       []*Append
	Views         []*View
	Sound         []Sound
	Faults        []Fault
	Probes        []Probe
	Renewals      []Renewal
	Census        []Census
	Restored      []Restored
	Silences      []Silence
	Obstacles     []Obstacle
	Holds         []Hold
	Claims        []Claim
	Bookmarks     []Bookmark
	Moves         []Move
	Requests      []*Request
	Stretches     []*Stretch
	BeganMillis   uint64 // Since 1970.
	Revocations   []Revocation
	Purges        []Purge
	EtcdCalls     []EtcdCall
	EtcdEvents    []EtcdEvents
	Waits         []Wait
	Objects       []ObjectCall
	Usage         []Usage
	Versions      []Version
	Succession    *Succession // In a world that loses its majority, this has all the calls.
	Proxy         bool        // The last site has a proxy.
	Torn          bool        // The rules of tornrules.go apply.
	Needs         []string    // These rules must object to a forgery of this very record.
	Bulk          *Bulk       // In the world bulk, this has all the calls.
	StreamsSince  uint64      // The position from which the streams keep their entries.
	Gaps          []Gap       // What closeGaps took out of all the positions in this record.
	Unplayed      []string    // Steps of the episodes that did not come about, so that the world proves less than it should.
	Crowded       Time        // When the clients had used nearly as many identities as the cluster remembers; 0 if never.
	SlowestSync   Time        // Of the check's own, in a world on ext4.
	Frozen        Time        // The longest time for which the check did not run.
	StolenPercent int
	RelayLate     Time // The 99th percentile of how late the packets between replicas were.
	Late          Time // The 99th percentile of how late the harness's own timers fired.
}

// Entry stands for an entry of the log, with a checksum in place of its value.
type Entry struct {
	Pos  uint64 `json:",omitempty"`
	Key  string `json:",omitempty"`
	Sum  uint64 `json:",omitempty"`
	Size int    `json:",omitempty"`
	Del  bool   `json:",omitempty"`
}

func (e Entry) at(pos uint64) Entry { e.Pos = pos; return e }

type Write struct {
	Entry
	Lease uint64 `json:",omitempty"`
	Text  string `json:",omitempty"` // The value, if it is not filler.
}

type Cond struct {
	Key string
	Pos uint64
}

type ID struct{ Client, Born, Seq uint64 }

// An ownedID is an ID with the service that it belongs to.
type ownedID struct {
	service string
	id      ID
}

func (a *Append) ownedID() ownedID { return ownedID{a.Service, a.ID} }

// Append is one request. Each value that it writes is unique to it.
type Append struct {
	N        int
	Site     int
	ID       ID
	Service  string        `json:",omitempty"`
	Bare     bool          `json:",omitempty"` // It was sent without its ID.
	Insisted bool          `json:",omitempty"` // It was sent until it had an outcome.
	Writes   []Write       `json:",omitempty"`
	Conds    []Cond        `json:",omitempty"`
	After    uint64        `json:",omitempty"`
	Holding  uint64        `json:",omitempty"`
	TTL      Time          `json:",omitempty"` // It acquires its one write's key as a lease.
	Renew    uint64        `json:",omitempty"`
	Release  uint64        `json:",omitempty"`
	Lock     LockUse       `json:",omitzero"`
	Header   *Precondition `json:",omitempty"` // It was one HTTP PUT with this header, and is never sent again.
	Upload   string        `json:",omitempty"` // Its first attempt was sent by hand: in this form, and with this ending.
	Stays    bool          `json:",omitempty"` // It was kept at its site's replica from Start to End.
	Start    Time
	End      Time
	Tries    []Try
}

// Try is one attempt. Code is "OK", an error's name, or "LOST" if no answer came.
type Try struct {
	Node       int
	Start, End Time
	Code       string
	Pos, AsOf  uint64 `json:",omitempty"`
	Current    []Cond `json:",omitempty"`
	Fence      string `json:",omitempty"`
	Backlog    bool   `json:",omitempty"`
	RetryAfter Time   `json:",omitempty"`
}

// View is one answer that showed a part of the log.
type View struct {
	Kind       string // "get" of the key Prefix, "range" of the positions From to Next-1, or "list".
	Via        string // "linearizable", "stale", "subscription", "backup" or "final".
	Node       int
	Session    int    `json:",omitempty"`
	Service    string `json:",omitempty"`
	Start, End Time
	Prefix     string `json:",omitempty"`
	From, Next uint64 `json:",omitempty"`
	Pos        uint64
	Seen       uint64  `json:",omitempty"` // The highest position that its session had seen before.
	Staleness  *Time   `json:",omitempty"`
	Entries    []Entry `json:",omitempty"`
	Piece      bool    `json:",omitempty"` // The last entry that this paced call has had is marked `continued`.
}

// Sound says which replicas belong to a sound majority from then on, as sets of bits.
// It comes from the faults in force, and not from how the cluster behaves.
type Sound struct {
	At     Time
	Linked uint // The majority has all its links.
	Star   uint // One of the majority is linked to the rest of it.
	Guest  uint // It has thin inbound links, and there is a majority without it.
}

type Fault struct {
	At, End    Time
	Name, What string
}

// Probe is something that the harness tried and judged on the spot.
type Probe struct {
	At            Time
	Promise, What string
	OK            bool
}

// Renewal is the start of a replica on an empty or old disk, when all had been sound for long.
type Renewal struct {
	Node int
	At   Time
}

// Census has each replica's answer to a read of one position.
type Census struct {
	At    Time
	Pos   uint64
	Codes map[int]string
}

func (c Census) count(code string) (n int) {
	for _, got := range c.Codes {
		if got == code {
			n++
		}
	}
	return n
}

// Restored is an append to a cluster that was restored from a backup of the world's.
type Restored struct {
	*Append
	Old bool // It names a token or a position that the original gave out after the backup.
}

// isOutcome tells the answers that the cluster must remember from those that speak for one attempt.
func (t Try) isOutcome() bool {
	return t.Code == "OK" || t.Code == "CONDITION_FAILED" || t.Code == "LEASE_GONE" || t.Code == "QUOTA_EXCEEDED"
}

func (t Try) mayHaveWritten() bool {
	return t.Code == "OK" || t.Code == "LOST" || t.Code == "OUTCOME_UNKNOWN"
}

func (r *Record) save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer f.Close()
	z, _ := gzip.NewWriterLevel(f, gzip.BestSpeed)
	defer z.Close()
	return json.NewEncoder(z).Encode(r)
}

func loadRecord(path string) *Record {
	f := must(os.Open(path))
	defer f.Close()
	r := new(Record)
	ensure(json.NewDecoder(must(gzip.NewReader(f))).Decode(r))
	return r
}
