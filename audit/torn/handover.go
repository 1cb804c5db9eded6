package torn

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorumline/audit/pb"
	"quorumline/audit/rig"
	"quorumline/audit/torn/check"
)

// A handover takes away the source of a catch-up while the others still fetch the older log. Each has a
// cluster of its own, with so little history that whoever falls behind must jump, and links that make backfill slow.
type handover struct {
	name string
	size int
	play func(*stage)
}

var handovers = []handover{
	{"one disk of three is lost", 3, loseDisks},
	{"three disks of seven are lost", 7, loseDisks},
	{"the source is removed", 3, removeSource},
	{"the founder is removed", 1, removeFounder},
}

const (
	shortHistory = mebibyte
	gap          = 32 * shortHistory
	entrySize    = 512
	thinLink     = mebibyte
)

// A stage is such a cluster. Everything is written through its source.
type stage struct {
	*cluster
	source *node
	jumped atomic.Bool

	mu           sync.Mutex
	acknowledged []check.Entry
}

func (h handover) run(index uint64) {
	prefix := fmt.Sprintf("%c", 'a'+index)
	s := &stage{cluster: &cluster{dir: filepath.Join(options.Scratch, "handover-"+prefix), random: newRandom(1<<32 + index)}}
	defer s.shutDown()
	s.initialize(prefix, h.size)
	each(s.members, shortenHistory)
	s.source = s.members[0]
	s.mend()
	s.settle()
	h.play(s)
	s.mend()
	s.settle()
	record := check.Handover{Name: h.name, Jumped: s.jumped.Load(), Acknowledged: s.acknowledged, Logs: map[string][]check.Entry{}}
	each(s.members, func(n *node) { record.Logs[n.name] = s.client(s.root).wholeLog(n) })
	note(&history.Handovers, record)
	say(h.name+":", len(record.Acknowledged), "entries")
}

func shortenHistory(n *node) {
	n.configure("[consensus]", fmt.Sprint("[consensus]\nhistory_bytes = ", shortHistory))
}

// write overwrites a few keys, so that nearly every entry is one that a jump skips.
func (s *stage) write(count int) (acknowledged bool) {
	r := &pb.AppendRequest{}
	for range count {
		r.Writes = append(r.Writes, &pb.Write{Key: fmt.Sprint("h/", rand.IntN(4)), Value: unique(entrySize)})
	}
	first := s.root.at(s.source).ask(appendCall(r), true).GetAppend().GetPosition()
	if first == 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, w := range r.Writes {
		s.acknowledged = append(s.acknowledged, check.Entry{Position: first + uint64(i), Key: w.Key, Value: digest(w.Value)})
	}
	return true
}

func (s *stage) fill(bytes int) {
	const writers, batch = 32, 64
	var stuck atomic.Bool
	together(make([]struct{}, writers), func(struct{}) {
		for range bytes / writers / batch / entrySize {
			if !eventually(func() bool { return s.write(batch) }) {
				stuck.Store(true)
			}
		}
	})
	probe(check.Progress, fmt.Sprint("appends through ", s.source), false, stuck.Load())
}

// trickle keeps small appends coming until it is stopped.
func (s *stage) trickle() (stop func()) {
	var over atomic.Bool
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			for ; !over.Load(); time.Sleep(20 * time.Millisecond) {
				s.write(1)
			}
		})
	}
	return func() { over.Store(true); writers.Wait() }
}

// catchUp returns as soon as these replicas vote and have got as far as the source is now.
func (s *stage) catchUp(nodes ...*node) {
	goal := s.source.status(s.root).Position
	together(nodes, func(n *node) {
		probe(check.Recovery, fmt.Sprint(n, " catches up"), true, eventually(func() bool {
			status := n.status(s.root)
			s.jumped.CompareAndSwap(false, status.CatchUp != nil)
			return status.Position >= goal && status.Voting
		}))
	})
}

// leaveBehind lets a bare majority commit. All of those but the source then lose power, and with it the
// last entries of their stores. The rest catch up from the source, and go so far that the first must jump too.
func (s *stage) leaveBehind() (witnesses []*node, stopWriting func()) {
	majority := len(s.members)/2 + 1
	s.partition(s.members[:majority])
	s.fill(gap)
	stopWriting = s.trickle()
	witnesses = s.members[1:majority]
	s.powerOff(witnesses...)
	s.narrow(thinLink)
	s.catchUp(s.members[majority:]...)
	s.fill(2 * shortHistory)
	return witnesses, stopWriting
}

// loseDisks loses a minority of the disks, which is all but one of those that were there.
func loseDisks(s *stage) {
	witnesses, stopWriting := s.leaveBehind()
	s.showBackfills()
	s.source.wipe()
	stopWriting()
	each(witnesses[1:], (*node).wipe)
}

func removeSource(s *stage) {
	witnesses, stopWriting := s.leaveBehind()
	witnesses[0].start()
	s.catchUp(witnesses...)
	s.retire()
	stopWriting()
}

// removeFounder leaves the log to two newcomers, which have none of it but what they have fetched.
func removeFounder(s *stage) {
	s.fill(gap / 2)
	stopWriting := s.trickle()
	s.narrow(thinLink)
	for _, name := range []string{"heir1", "heir2"} {
		n := s.newReplica(name)
		fault("member add", n)
		rig.Ensure(s.operate([]*node{s.source}, "member", "add", n.member(), "--cluster", s.dir))
		n.install(s.dir)
		shortenHistory(n)
		s.members = append(s.members, n)
	}
	each(s.members, (*node).start)
	s.catchUp(s.members[1:]...)
	s.retire()
	stopWriting()
}

// retire asks for the source's removal until it is granted, and destroys it once the change has had time to be synced.
func (s *stage) retire() {
	s.showBackfills()
	rest := slices.Clone(s.members[1:])
	probe(check.Members, fmt.Sprint(s.source, " is removed in the end"), true, eventually(func() bool {
		err := s.operate(rest, "member", "remove", s.source.name)
		if err != nil {
			say("the removal of", s.source, "is refused")
		}
		return err == nil
	}))
	fault("member remove", s.source)
	time.Sleep(3 * time.Second)
	s.source.kill()
	s.members = rest
}

func (s *stage) showBackfills() {
	each(s.members[1:], func(n *node) {
		if progress := n.status(s.root).CatchUp; progress != nil {
			say(n, "is still fetching:", progress)
		}
	})
}
