package quorumline

import (
	"slices"
	"sync"

	"quorumline.example/quorumline/internal/pb"
)

// leapMin is far less than a successor's jump, since its positions go on from the time in microseconds.
const leapMin = 1 << 10

// losses says whether a session has seen entries that its cluster's successor lacks, and has yet to be told.
//
// A successor refuses a read from such a session once. But an append or a subscription may move the session past the
// gap first. So the session remembers from where it last leapt, and the next read looks whether that was in a gap.
type losses struct {
	mu        sync.Mutex
	gaps      []*pb.Gap
	leaptFrom uint64
}

func errLost(position uint64) *Error {
	return errorf(ErrWrongCluster, "this session has seen position %d, which the cluster's successor lacks, so its reads may "+
		"now go back: read again what you have kept, and carry on", position)
}

// gapOf is the index of the gap that has lost this position, or -1. A gap's last stands for the state before the jump.
func (l *losses) gapOf(position uint64) int {
	return slices.IndexFunc(l.gaps, func(gap *pb.Gap) bool { return gap.First <= position && position+1 < gap.End })
}

func (l *losses) handleGaps(gaps []*pb.Gap) {
	if len(gaps) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.gaps) == 0 || l.gaps[len(l.gaps)-1].End <= gaps[len(gaps)-1].End {
		l.gaps = slices.Clone(gaps)
	}
}

func (l *losses) handleMove(from, to uint64) {
	if to-from < leapMin {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.gapOf(l.leaptFrom) < 0 {
		l.leaptFrom = from
	}
}

func (l *losses) isUntold() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.gapOf(l.leaptFrom) >= 0
}

// tell gives an error once. Call it before a read returns.
func (l *losses) tell() (err *Error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.gapOf(l.leaptFrom) >= 0 {
		err, l.leaptFrom = errLost(l.leaptFrom), 0
	}
	return err
}

// inheritedAfter gives, if that entry is lost, the positions from its gap's end to the log's last own beginning.
func (l *losses) inheritedAfter(position uint64) (first, end uint64, isLost bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if index := l.gapOf(position); index >= 0 {
		return l.gaps[index].End, l.gaps[len(l.gaps)-1].End, true
	}
	return 0, 0, false
}

// tellOfLoss treats a subscription's first snapshot as a read. Call it after each response.
func (s *Subscription) tellOfLoss() *Error {
	isRead := s.start.snapshot && !s.hasResponded && (s.watch == nil || !s.watch.isMirrors)
	if s.hasResponded = true; !isRead {
		return nil
	}
	return s.client.driver.losses.tell()
}
