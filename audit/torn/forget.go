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
	"quorumline/audit/torn/check"
)

// loseTrack has appends written while those who hold them hear nothing, and has their IDs forgotten meanwhile.
// One holder is a replica that must then jump. The other is a follower, whose source dies. Neither may claim that
// the attempt wrote nothing, as ID_TOO_OLD would.
func loseTrack() {
	s := &stage{cluster: &cluster{dir: filepath.Join(options.Scratch, "lost-track"), random: newRandom(1 << 33)}}
	defer s.shutDown()
	s.initialize("t", 5)
	each(s.members, shortenHistory)
	deaf := s.members[3:]
	s.source = s.members[0]
	s.mend()
	s.settle()
	follower := s.startFollower("t-follower", deaf[1].address)
	eventually(func() bool {
		rights := &pb.Write{Key: ".rights/" + follower.name, Value: []byte("forward")}
		return code(s.root.at(s.source).ask(appendCall(&pb.AppendRequest{Writes: []*pb.Write{rights}}), true)) == check.OK
	})
	holders := []*node{deaf[0], follower}
	for _, n := range holders {
		eventually(func() bool { return code(s.root.at(n).ask(appendCall(put("warm")), true)) == check.OK })
	}

	born := s.source.status(s.root).Position
	s.weather("one-way cut", deaf, deafen(deaf))
	requests, strays := make([]*pb.AppendRequest, 40), make([]check.Stray, 40)
	var open sync.WaitGroup
	for i := range requests {
		holder := holders[i%2]
		requests[i] = newcomer(born)
		open.Go(func() {
			strays[i].Node, strays[i].Code = holder.name, code(s.root.at(holder).pipeline().ask(appendCall(requests[i]), 2*patience))
		})
	}
	time.Sleep(200 * time.Millisecond)
	follower.pause()
	deaf[1].kill()
	s.forgetEveryone()
	s.mend()
	open.Wait()
	s.settle()

	for i, r := range requests {
		strays[i].Forgotten = code(s.root.at(s.source).ask(appendCall(r), true)) == "ID_TOO_OLD"
	}
	log := s.client(s.root).wholeLog(s.source)
	probe(check.Recovery, fmt.Sprint(s.source, " gives its log"), true, log != nil)
	seen := map[check.Stray]int{}
	for i, r := range requests {
		value := digest(r.Writes[0].Value)
		strays[i].Written = slices.ContainsFunc(log, func(e check.Entry) bool { return e.Value == value })
		note(&history.Strays, strays[i])
		seen[strays[i]]++
	}
	say(fmt.Sprintf("lost track of: %+v", seen))
}

// newcomer is the first append of a new identity.
func newcomer(born uint64) *pb.AppendRequest {
	r := put("h/new")
	r.Id = &pb.RequestId{Client: rand.Uint64(), Born: born, Sequence: 1}
	return r
}

// forgetEveryone brings in more identities than the 50,000 that are remembered.
func (s *stage) forgetEveryone() {
	var position atomic.Uint64
	position.Store(s.source.status(s.root).Position)
	together(make([]struct{}, 2000), func(struct{}) {
		for range 30 {
			eventually(func() bool {
				got := s.root.at(s.source).ask(appendCall(newcomer(position.Load())), true).GetAppend().GetPosition()
				position.Store(max(got, position.Load()))
				return got != 0
			})
		}
	})
}
