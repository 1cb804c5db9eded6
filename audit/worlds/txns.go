package main

// The data model on the wire and in the record: transactions, their results, and entries with their metadata.

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"
)

// The data model's clients write only under modelled, which the follower of k/ keeps too. They fight over the keys under contested.
const modelled, contested = "k/m/", "k/m/s/"

const callQuery, callLeases = 7, 8

// Fact is an entry with its metadata. Outside modelled, Value is a checksum.
type Fact struct {
	Pos, Rev, Create, Version, Time uint64 `json:",omitempty"`
	LeaseID, Token, LeaseEnd        uint64 `json:",omitempty"`
	Key, Value, Author              string `json:",omitempty"`
	Del                             bool   `json:",omitempty"`
}

const expired, released = 1, 2 // Values of LeaseEnd.

func factOf(e in) Fact {
	meta := e.sub(9)
	f := Fact{Pos: e.num(1), Key: string(e.get(2).bytes), Value: string(e.get(3).bytes), Del: e.num(4) != 0, Rev: meta.num(1), Create: meta.num(2),
		Version: meta.num(3), Author: string(meta.get(4).bytes), Time: meta.num(5), LeaseID: meta.num(6), Token: meta.num(7), LeaseEnd: meta.num(8)}
	if !strings.HasPrefix(f.Key, modelled) {
		f.Value = fmt.Sprintf("%x", crc32.ChecksumIEEE(e.get(3).bytes))
	}
	if strings.HasPrefix(f.Key, secrets) {
		f.Value, f.Del, f.Create, f.Version = "", true, 0, 0
	}
	return f
}

// Span is the message Keys. Kind is the number of its field.
type Span struct {
	Kind       int
	Start, End string `json:",omitempty"`
}

const oneKey, byPrefix, byRange = 1, 2, 3

func (s Span) covers(key string) bool {
	switch s.Kind {
	case oneKey:
		return key == s.Start
	case byPrefix:
		return strings.HasPrefix(key, s.Start)
	}
	return s.Start <= key && key < s.End
}

func (s Span) encode() out {
	if s.Kind == byRange {
		return out{}.bytes(3, out{}.text(1, s.Start).text(2, s.End))
	}
	return out{}.text(s.Kind, s.Start)
}

// Compare has the numbers of its relation and of its operand's field.
type Compare struct {
	Keys              Span
	Relation, Operand int
	Number            uint64 `json:",omitempty"`
	Value             string `json:",omitempty"`
}

const ofValue, ofVersion, ofCreation, ofRevision, ofPosition, ofLease = 3, 4, 5, 6, 7, 8

type Op struct {
	Kind                           string // "read", "put", "delete" or "txn".
	Keys                           Span   `json:",omitzero"`
	Limit, AtRevision, LeaseID     uint64 `json:",omitempty"`
	KeysOnly, Count, CountOnly     bool   `json:",omitempty"`
	Previous, KeepValue, KeepLease bool   `json:",omitempty"`
	Value                          string `json:",omitempty"`
	TTL                            Time   `json:",omitempty"`
	Txn                            *Txn   `json:",omitempty"`
}

type Txn struct {
	If         []Compare `json:",omitempty"`
	Then, Else []Op      `json:",omitempty"`
}

// always writes a number even if it is 0, as an optional field needs.
func (o out) always(field int, v uint64) out {
	return binary.AppendUvarint(append(o, byte(field<<3)), v)
}

func (t *Txn) encode() (o out) {
	for _, c := range t.If {
		m := out{}.bytes(1, c.Keys.encode()).num(2, uint64(c.Relation))
		if c.Operand == ofValue {
			o = o.bytes(1, m.text(ofValue, c.Value))
		} else {
			o = o.bytes(1, m.always(c.Operand, c.Number))
		}
	}
	for branch, ops := range [][]Op{t.Then, t.Else} {
		for _, op := range ops {
			o = o.bytes(2+branch, op.encode())
		}
	}
	return o
}

func (op Op) encode() out {
	switch op.Kind {
	case "read":
		return out{}.bytes(1, out{}.bytes(1, op.Keys.encode()).num(2, op.Limit).flag(3, op.KeysOnly).flag(4, op.Count).flag(5, op.CountOnly).num(6, op.AtRevision))
	case "put":
		return out{}.bytes(2, out{}.text(1, op.Keys.Start).text(2, op.Value).num(4, op.LeaseID).num(5, uint64(op.TTL.Milliseconds())).
			flag(6, op.Previous).flag(7, op.KeepValue).flag(8, op.KeepLease))
	case "delete":
		return out{}.bytes(3, out{}.bytes(1, op.Keys.encode()).num(2, op.Limit).flag(3, op.Previous))
	}
	return out{}.bytes(4, op.Txn.encode())
}

type Result struct {
	Succeeded bool
	Ops       []OpResult
}

type OpResult struct {
	Pos, Count    uint64  `json:",omitempty"`
	Entries       []Fact  `json:",omitempty"`
	Next          string  `json:",omitempty"`
	More, Expired bool    `json:",omitempty"`
	Txn           *Result `json:",omitempty"`
}

func resultOf(m in) *Result {
	r := &Result{Succeeded: m.num(1) != 0}
	for _, o := range m.all(2) {
		op := OpResult{Pos: o.num(1), Next: string(o.get(3).bytes), Count: o.num(4), More: o.num(5) != 0, Expired: o.num(6) != 0}
		for _, e := range o.all(2) {
			op.Entries = append(op.Entries, factOf(e))
		}
		if o.has(7) {
			op.Txn = resultOf(o.sub(7))
		}
		r.Ops = append(r.Ops, op)
	}
	return r
}

// Request is a call of the data model, with all its attempts.
type Request struct {
	N             int
	Kind          string  // "txn", "query", "grant", "keep-alive", "revoke", "lease", "compact", or one of streams.go.
	ID            ID      `json:",omitzero"`
	Txn           *Txn    `json:",omitempty"`
	TTL           Time    `json:",omitempty"`
	LeaseID       uint64  `json:",omitempty"`
	Revision      uint64  `json:",omitempty"`
	Stale         bool    `json:",omitempty"`
	Seen          uint64  `json:",omitempty"`
	AtPosition    *uint64 `json:",omitempty"`
	NextPage      *bool   `json:",omitempty"` // Left out, as by a client of 0.2.0, it means false.
	Keys          Span    `json:",omitzero"`
	Limit, AtTime uint64  `json:",omitempty"`
	Start         Time
	Answers       []Answer
}

type Answer struct {
	Node              int
	Start, End        Time
	Code              string
	Pos, Rev          uint64   `json:",omitempty"` // As of which it is true.
	Result            *Result  `json:",omitempty"`
	LeaseID           uint64   `json:",omitempty"`
	Alive             bool     `json:",omitempty"`
	StillKept         bool     `json:",omitempty"` // It has no revision, though the node gave the entry at Pos just before and just after.
	KeptFrom, Changed uint64   `json:",omitempty"`
	KeysOfALease      []string `json:",omitempty"`
}

func (a Answer) isOutcome() bool {
	return a.Code == "OK" || a.Code == "KEY_ABSENT" || a.Code == "LEASE_GONE" || a.Code == "LEASE_EXISTS" || a.Code == "CONDITION_FAILED"
}

func (q *Request) String() string {
	return fmt.Sprintf("%s %d (%.1f s)", q.Kind, q.N, q.Start.Seconds())
}

func (q *Request) encode() (call int, request out) {
	o := out{}.bytes(1, q.ID.encode())
	switch q.Kind {
	case "txn":
		return callAppend, o.bytes(11, q.Txn.encode())
	case "grant":
		return callAppend, o.bytes(12, out{}.num(1, uint64(q.TTL.Milliseconds())).num(2, q.LeaseID))
	case "keep-alive":
		return callAppend, o.bytes(13, out{}.bytes(1, binary.LittleEndian.AppendUint64(nil, q.LeaseID)))
	case "revoke":
		return callAppend, o.num(14, q.LeaseID)
	case "compact":
		return callAppend, o.num(15, q.Revision)
	case "roll-back":
		return callAppend, o.bytes(20, out{}.bytes(1, q.Keys.encode()).num(2, *q.AtPosition).num(4, q.Seen))
	case "retain":
		return callAppend, o.bytes(21, out{}.text(1, q.Keys.Start).num(2, q.Limit))
	case "purge":
		return callAppend, o.text(22, q.Keys.Start)
	case "history":
		if o = (out{}).text(1, q.Keys.Start).num(3, q.Limit).bytes(4, out{}.flag(1, q.Stale)); q.AtPosition != nil {
			o = o.always(2, *q.AtPosition)
		}
		return callHistory, o
	case "lease":
		return callLeases, out{}.num(1, q.LeaseID).flag(3, true)
	}
	o = out{}.bytes(1, q.Txn.encode()).bytes(2, out{}.flag(1, q.Stale).num(2, q.Seen)).num(4, q.AtTime)
	if q.AtPosition != nil {
		o = o.always(3, *q.AtPosition)
	}
	if q.NextPage != nil {
		o = o.always(6, map[bool]uint64{true: 1}[*q.NextPage])
	}
	return callQuery, o
}

func (a *Answer) decode(kind string, r reply) {
	switch a.Code = r.code; {
	case r.code != "OK":
		a.Pos = r.body.num(6)
	case kind == "query":
		a.Result, a.Pos, a.Rev = resultOf(r.body.sub(1)), r.body.num(2), r.body.num(3)
	case kind == "history":
		page := OpResult{Pos: r.body.num(3), More: r.body.has(3)}
		for _, e := range r.body.all(1) {
			page.Entries = append(page.Entries, factOf(e))
		}
		a.Result, a.Pos, a.KeptFrom = &Result{Ops: []OpResult{page}}, r.body.num(2), r.body.num(4)
	case kind == "lease":
		a.Pos, a.Rev, a.Alive = r.body.num(3), r.body.num(4), r.body.has(1)
		for _, f := range r.body.sub(1) {
			if f.id == 7 {
				a.KeysOfALease = append(a.KeysOfALease, string(f.bytes))
			}
		}
	default:
		a.Changed = r.body.num(20)
		ttl, _ := binary.Uvarint(r.body.get(7).bytes)
		if a.Pos, a.Rev, a.LeaseID, a.Alive = r.body.num(2), r.body.num(4), r.body.num(6), ttl > 0; kind == "txn" {
			a.Result = resultOf(r.body.sub(5))
		}
	}
}

// Stretch is a part of the log with its metadata, from a read or a watch: the entries of some keys, or of all, from From to Pos.
type Stretch struct {
	Node         int
	Final        bool `json:",omitempty"`
	End          Time
	Keys         Span   `json:",omitzero"`
	From, Pos    uint64 // From is 0 in the first response of a watch that begins at a revision.
	FromRevision uint64 `json:",omitempty"`
	Rev          uint64 `json:",omitempty"`
	WithPrevious bool   `json:",omitempty"`
	Entries      []Shown
}

type Shown struct {
	Fact
	Continued bool `json:",omitempty"`
	Previous  Fact `json:",omitzero"`
}

func shownIn(entries []in) (shown []Shown) {
	for _, e := range entries {
		s := Shown{Fact: factOf(e), Continued: e.num(5) != 0}
		if e.has(10) {
			s.Previous = factOf(e.sub(10))
		}
		shown = append(shown, s)
	}
	return shown
}

func (s *Stretch) String() string {
	return fmt.Sprintf("node %d's stretch of %v from %d to %d (%.1f s)", s.Node, s.Keys, s.From, s.Pos, s.End.Seconds())
}
