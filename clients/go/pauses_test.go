package quorumline

import (
	"sync/atomic"
	"testing"
	"time"

	"quorumline.example/quorumline/internal/pb"
)

// How far the wall clock is taken to have been set forward.
var stepped atomic.Int64

func init() {
	trueClock := wallClock
	wallClock = func() time.Duration { return trueClock() + time.Duration(stepped.Load()) }
}

func TestEachStepForwardCountsOnceAndNoStepBackDoes(t *testing.T) {
	var counter steps
	for _, row := range [][3]time.Duration{{5, 1005, 5}, {6, 1066, 66}, {7, 1067, 67}, {8, 508, 68}, {9, 519, 79}} {
		boot := func() time.Duration { return row[0] * time.Second }
		wall := func() time.Duration { return row[1] * time.Second }
		if got := counter.read(boot, wall); got != row[2]*time.Second {
			t.Errorf("%v gives %v", row, got)
		}
	}
}

func TestASubscriptionsStalenessCountsAPauseThatOnlyTheWallClockShows(t *testing.T) {
	subscription, reported := (&Client{}).Subscribe(FromNow(), ""), uint64(5)
	subscription.handleResponse(&pb.SubscribeResponse{StalenessMs: &reported}, thisMoment())
	stepped.Add(int64(time.Hour))
	if staleness, _ := subscription.Staleness(); staleness < time.Hour {
		t.Errorf("the staleness is %v", staleness)
	}
}
