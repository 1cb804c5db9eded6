package quorumline

import (
	"bytes"
	"slices"

	"quorumline.example/quorumline/internal/pb"
)

// Keys is one key, or all those in a range. A key may hold any bytes, and keys are ordered by their bytes.
// A range leaves out rights and quotas, unless it lies within ".rights/" or ".quotas/".
type Keys struct {
	kind       keysKind
	start, end string
	list       *[]string // Behind a pointer, so that Keys can be compared.
}

type keysKind int

const (
	oneKey keysKind = iota
	withPrefix
	between
	fromKey
	allKeys
	severalPrefixes
)

// Key is exactly this key.
func Key(key string) Keys { return Keys{kind: oneKey, start: key} }

// Prefix is the keys that begin with this.
func Prefix(prefix string) Keys { return Keys{kind: withPrefix, start: prefix} }

// Prefixes is for [Client.Watch], which then has the entries of all of them in one order. More than one takes nodes of
// release 0.4.0.
func Prefixes(prefixes ...string) Keys {
	list := slices.Compact(slices.Sorted(slices.Values(prefixes)))
	if len(list) == 1 {
		return Prefix(list[0])
	}
	return Keys{kind: severalPrefixes, list: &list}
}

// Between is the keys from start on and before end, which cannot be empty.
func Between(start, end string) Keys { return Keys{kind: between, start: start, end: end} }

// FromKey is the keys from start on.
func FromKey(start string) Keys { return Keys{kind: fromKey, start: start} }

// AllKeys is the only way to delete every key: an empty prefix may be a variable that was never set.
func AllKeys() Keys { return Keys{kind: allKeys} }

// Rest is those of the keys from an [OpResult.NextKey] on.
func (k Keys) Rest(nextKey string) Keys {
	switch k.kind {
	case oneKey, severalPrefixes:
		return k
	case between:
		return Between(nextKey, k.end)
	case withPrefix:
		end := []byte(k.start)
		for bytes.HasSuffix(end, []byte{0xff}) {
			end = end[:len(end)-1]
		}
		if len(end) > 0 {
			end[len(end)-1]++
			return Between(nextKey, string(end))
		}
	}
	return FromKey(nextKey)
}

func (k Keys) message() (*pb.Keys, error) {
	switch {
	case k.kind == oneKey && k.start == "":
		return nil, errorf(ErrInvalid, "a key cannot be empty")
	case k.kind == between && k.end == "":
		return nil, errorf(ErrInvalid, "the end of a range cannot be empty; FromKey has no end")
	case k.kind == oneKey:
		return &pb.Keys{Kind: &pb.Keys_Key{Key: []byte(k.start)}}, nil
	case k.kind == severalPrefixes:
		for _, prefix := range *k.list {
			if err := checkText(prefix); err != nil {
				return nil, err
			}
		}
		return &pb.Keys{Kind: &pb.Keys_Prefixes{Prefixes: &pb.PrefixList{Prefixes: *k.list}}}, nil
	case k.kind == withPrefix:
		return &pb.Keys{Kind: &pb.Keys_Prefix{Prefix: []byte(k.start)}}, nil
	}
	return &pb.Keys{Kind: &pb.Keys_Range{Range: &pb.KeyRange{Start: []byte(k.start), End: []byte(k.end)}}}, nil
}

// changed is the message of keys that are to be deleted or rolled back.
func (k Keys) changed() (*pb.Keys, error) {
	if k == Prefix("") || k == FromKey("") {
		return nil, errorf(ErrInvalid, "to change every key, give AllKeys in place of an empty prefix or start")
	}
	return k.message()
}

// Relation is how a key's side of a [Compare] must stand to the operand.
type Relation int

// The relations. Values are compared as bytes.
const (
	Equal    = Relation(pb.Compare_EQUAL)
	NotEqual = Relation(pb.Compare_NOT_EQUAL)
	Less     = Relation(pb.Compare_LESS)
	Greater  = Relation(pb.Compare_GREATER)
)

// Compare is a condition of a [Txn]. It holds if it does for each of the keys that exist. If none does, a
// comparison of values fails, and any other sees 0.
type Compare struct {
	keys     Keys
	relation Relation
	operand  *pb.Compare
}

// Exists holds if any of the keys does.
func (k Keys) Exists() Compare { return k.Version(Greater, 0) }

// Absent holds if none of the keys exists.
func (k Keys) Absent() Compare { return k.Version(Equal, 0) }

// Value compares [Entry.Value].
func (k Keys) Value(is Relation, value []byte) Compare {
	return Compare{k, is, &pb.Compare{Operand: &pb.Compare_Value{Value: bytes.Clone(value)}}}
}

// Position compares [Entry.Position].
func (k Keys) Position(is Relation, position uint64) Compare {
	return Compare{k, is, &pb.Compare{Operand: &pb.Compare_Position{Position: signed(position)}}}
}

// Revision compares [Meta.Revision].
func (k Keys) Revision(is Relation, revision uint64) Compare {
	return Compare{k, is, &pb.Compare{Operand: &pb.Compare_Revision{Revision: signed(revision)}}}
}

// CreateRevision compares [Meta.CreateRevision].
func (k Keys) CreateRevision(is Relation, revision uint64) Compare {
	return Compare{k, is, &pb.Compare{Operand: &pb.Compare_CreateRevision{CreateRevision: signed(revision)}}}
}

// Version compares [Meta.Version].
func (k Keys) Version(is Relation, version uint64) Compare {
	return Compare{k, is, &pb.Compare{Operand: &pb.Compare_Version{Version: signed(version)}}}
}

// LeaseID compares [Meta.LeaseID].
func (k Keys) LeaseID(is Relation, id LeaseID) Compare {
	return Compare{k, is, &pb.Compare{Operand: &pb.Compare_LeaseId{LeaseId: int64(id)}}}
}

// signed keeps a huge number greater than any that a key has.
func signed(number uint64) int64 { return int64(min(number, 1<<63-1)) }

func (c Compare) message() (*pb.Compare, error) {
	keys, err := c.keys.message()
	return &pb.Compare{Keys: keys, Relation: pb.Compare_Relation(c.relation), Operand: c.operand.GetOperand()}, err
}
