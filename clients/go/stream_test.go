package quorumline

import (
	"testing"
	"time"

	"quorumline.example/quorumline/internal/pb"
)

func TestAResponseOfAnOldStreamIsNotDatedLaterThanItWasMade(t *testing.T) {
	const onItsWay = 200 * time.Millisecond
	// The node's clock is right, or nearly a thousandth fast.
	for _, clockMs := range []uint64{250_000, 250_240} {
		if age := date(&pb.SubscribeResponse{ClockMs: clockMs}, thisMoment().add(-250*time.Second-onItsWay)).age(); age < onItsWay {
			t.Errorf("it seems %v old", age)
		}
	}
}
