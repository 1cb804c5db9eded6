package quorumline

import (
	"errors"
	"testing"

	"quorumline.example/quorumline/internal/pb"
	"quorumline.example/quorumline/internal/routing"
)

func TestOnlyARecordedRefusalSettlesAnAppendThatIsInDoubt(t *testing.T) {
	for code, expected := range map[pb.Error_Code]error{
		pb.Error_INVALID: ErrOutcomeUnknown, pb.Error_WRONG_CLUSTER: ErrOutcomeUnknown, pb.Error_LEASE_GONE: ErrLeaseGone,
	} {
		call := &pending{done: make(chan struct{}), result: routing.Result{Refusal: &pb.Error{Code: code}, InDoubt: true}}
		close(call.done)
		if _, err := (&Sent{client: &Client{}, call: call}).Wait(t.Context()); !errors.Is(err, expected) {
			t.Errorf("%v: %v", code, err)
		}
	}
}
