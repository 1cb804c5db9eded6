package quorumline

import (
	"errors"
	"sync"

	"quorumline.example/quorumline/internal/pb"
)

// markHeader carries an encoded mark when a pipeline opens.
const markHeader = "quorumline-mark-bin"

// seriesBits of an epoch's name say which series it is of. A replica merges the old epochs of a series into one, whose
// other bits are zero.
const seriesBits = 0xffff_ffff_0000_0000

var errOtherHistory = errors.New("it is of another history than this session has seen")

// Mark tells a cluster from a copy of its folders, which has the same ID. It says that the log has the positions
// from First to Position in the epoch with this name.
type Mark struct {
	First, Position, Epoch uint64
}

// contradicts says whether the two are known to be of different logs.
func (m Mark) contradicts(other Mark) bool {
	overlap := max(m.First, other.First) <= min(m.Position, other.Position)
	return overlap && !m.covers(other) && !other.covers(m)
}

// covers says whether m's epoch is the other's, or is merged from its series, or names no history at all.
func (m Mark) covers(other Mark) bool {
	return m.Epoch == other.Epoch || m.Epoch == other.Epoch&seriesBits || m.Epoch == 0
}

func markOf(message *pb.Mark) Mark {
	return Mark{message.GetFirst(), message.GetPosition(), message.GetEpoch()}
}

func (m Mark) message() *pb.Mark {
	if m.Position == 0 {
		return nil
	}
	return &pb.Mark{First: m.First, Position: m.Position, Epoch: m.Epoch}
}

// history is the highest mark that a session has been given.
type history struct {
	mu      sync.Mutex
	highest Mark
}

func (h *history) mark() Mark {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.highest
}

// admit takes a response's mark. The replica has checked ours, but only the one that we had when we asked.
func (h *history) admit(message *pb.Mark) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	theirs := markOf(message)
	if theirs.contradicts(h.highest) {
		return errOtherHistory
	}
	if theirs.Position > h.highest.Position {
		h.highest = theirs
	}
	return nil
}
