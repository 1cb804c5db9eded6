package quorumline

import (
	"cmp"
	"slices"
	"time"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
	"quorumline.example/quorumline/internal/routing"
)

// none stands for no replica.
const none = -1

// placement decides which replica feeds a subscription, by the rules in clients/PORTING.md. It does no I/O.
//
// A light subscription follows the favourite. A heavy one would lose what is in flight and its open window, so it
// stays with a source that keeps up, and has connections over QUIC ready. Either avoids a replica that is behind.
type placement struct {
	source   int
	position uint64 // Everything wanted up to here has come.

	emptyAt       time.Time // Of a leaky bucket, which drains at HeavyBytesPerSecond.
	heavyUntil    time.Time
	trailingSince time.Time // Since when every response has left more at the source.
	wishDue       time.Time

	heardAt          time.Time // Or when it moved.
	settledUntil     time.Time // Until then it neither leaves a replica for being behind, nor goes to one that is.
	keptUpAt         time.Time // When the stream last reached the position that it was after.
	goal             uint64    // The next such position.
	trial            time.Duration
	trialUntil       time.Time
	doubtedPositions [2]uint64 // Our position at the last doubt but one, and at the last.
}

// routes is what placement needs to know about the replicas.
type routes struct {
	favourite int
	prospects []routing.Prospect
	mayFeed   func(replica int) bool // It is connected, and not known to lack what we need.
}

func (p *placement) isHeavy(now time.Time) bool { return now.Before(p.heavyUntil) }

// handleResponse is given the highest position that the session has seen.
func (p *placement) handleResponse(now time.Time, seen uint64, response *pb.SubscribeResponse) {
	if p.emptyAt.Sub(now) > limits.HeartbeatInterval {
		p.heavyUntil = now.Add(limits.HeavyMemory)
	}
	// One large value makes no subscription heavy.
	filled := min(time.Duration(float64(bytesOf(response.Entries))/limits.HeavyBytesPerSecond*1e9), limits.HeartbeatInterval/4)
	p.emptyAt = now.Add(min(max(p.emptyAt.Sub(now), 0)+filled, 2*limits.HeartbeatInterval))
	isTail := response.Part == pb.SubscribeResponse_TAIL
	if hasMore := !isTail || response.Position < response.Head; !hasMore || filled == 0 {
		p.trailingSince = time.Time{}
	} else if p.trailingSince.IsZero() {
		p.trailingSince = now
	}
	if p.heardAt = now; !isTail {
		return
	}
	p.position = max(p.position, response.Position)
	if response.Position >= response.Head || !p.keptUpAt.IsZero() && response.Position >= p.goal {
		p.trial, p.trialUntil = 0, time.Time{}
	}
	if p.isHeavy(now) && response.Position >= p.goal {
		p.keptUpAt, p.goal = now, max(seen, response.Position+1)
	}
}

func (p *placement) handleDoubt() {
	p.doubtedPositions = [2]uint64{p.doubtedPositions[1], p.position}
}

// handleOpened says where the stream now is.
func (p *placement) handleOpened(now time.Time, r routes, replica int) {
	left := p.source
	if p.source = replica; left == none || left == replica {
		return
	}
	p.heardAt = now
	if r.prospects[replica].IsBehind {
		p.settledUntil = now.Add(limits.HomeTimeMin)
	} else if r.prospects[left].IsBehind {
		p.settledUntil = now.Add(limits.AwayTimeMin)
	}
	// A light subscription's first move costs it nothing. More of them may be keeping one response from ever arriving.
	if p.isHeavy(now) || !p.trialUntil.IsZero() {
		p.trial = min(max(2*p.trial, limits.LagMax, limits.TrialRoundTrips*r.prospects[replica].Distance), limits.TrialMax)
	}
	p.trialUntil = now.Add(p.trial)
}

// stays says whether to keep our source, whichever replica is the favourite.
func (p *placement) stays(now time.Time, r routes) bool {
	isOnTrial := now.Before(p.trialUntil)
	if p.source == none || !isOnTrial && now.Sub(p.keptUpAt) >= limits.LagMax || p.avoids(now, r, p.source) {
		return false
	}
	ours, best := r.prospects[p.source], r.prospects[p.best(now, r)]
	// A replica that has just woken from a pause does not yet know that it is behind.
	isReady := !best.IsFailing && best.Position >= p.doubtedPositions[0]
	// A lost pulse makes a replica silent too, but its entries then keep coming.
	isQuiet := now.Sub(p.heardAt) >= limits.ProbeEager+ours.Distance
	// After several moves in vain it is probably our own link that is slow.
	isPatient := isOnTrial && p.trial > 8*limits.LagMax
	canGoHome := best.IsLocal() && isReady && !ours.IsLocal()
	return !canGoHome && (!ours.IsFailing || !isQuiet || isPatient)
}

// best is the favourite, unless that is behind. But the favourite is chosen for its appends, and a heavy subscription
// that must leave its site goes to the nearest replica, where its window opens soonest.
func (p *placement) best(now time.Time, r routes) int {
	wantsNearest := p.isHeavy(now) && !r.prospects[r.favourite].IsLocal()
	if !wantsNearest && !p.avoids(now, r, r.favourite) {
		return r.favourite
	}
	usable := p.usable(now, r)
	if len(usable) == 0 {
		return r.favourite
	} else if !wantsNearest && slices.Contains(usable, p.source) {
		return p.source
	}
	return slices.MinFunc(usable, func(a, b int) int { return cmp.Compare(r.prospects[a].RoundTrip, r.prospects[b].RoundTrip) })
}

// usable lists the replicas that could feed us at once.
func (p *placement) usable(now time.Time, r routes) (replicas []int) {
	for replica, prospect := range r.prospects {
		if !prospect.IsFailing && !p.avoids(now, r, replica) && r.mayFeed(replica) {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// avoids is for a replica that is behind its peers, which is still of use while it is ahead of us.
func (p *placement) avoids(now time.Time, r routes, replica int) bool {
	if now.Before(p.settledUntil) {
		return r.prospects[replica].IsBehind && replica != p.source
	}
	return r.prospects[replica].IsBehind && r.prospects[replica].BehindAt <= p.position
}

// pollWishes lists the replicas to which connections over QUIC should be kept for HeavyMemory from now.
func (p *placement) pollWishes(now time.Time, r routes) (wishes []int) {
	// Under heavy loss, TCP delivers too little for a subscription to show that it is heavy.
	isHeldBack := !p.trailingSince.IsZero() && now.Sub(p.trailingSince) >= limits.HeartbeatInterval
	if now.Before(p.wishDue) || p.source == none || !p.isHeavy(now) && !isHeldBack {
		return nil
	}
	p.wishDue = now.Add(limits.HeartbeatInterval)
	if p.isHeavy(now) {
		wishes = slices.DeleteFunc(p.usable(now, r), func(replica int) bool { return replica == p.source })
		slices.SortFunc(wishes, func(a, b int) int { return cmp.Compare(r.prospects[a].Distance, r.prospects[b].Distance) })
		wishes = wishes[:min(len(wishes), limits.Standbys)]
	}
	return slices.DeleteFunc(append(wishes, p.source), func(replica int) bool { return r.prospects[replica].IsLocal() })
}
