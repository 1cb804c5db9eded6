package quorumline

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorumline.example/quorumline/internal/limits"
)

// fragmentable is a response of a pipeline or of a subscription.
type fragmentable interface {
	proto.Message
	GetFragment() []byte
	GetIsLastFragment() bool
}

// takingFragments is the context for a call whose large responses may come in fragments.
func takingFragments(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "quorumline-fragments", "1")
}

// receiveWhole reads the next response, and calls handleFragment for each of its fragments.
func receiveWhole(call grpc.ClientStream, response fragmentable, handleFragment func()) error {
	var joined []byte
	for {
		if err := call.RecvMsg(response); err != nil || response.GetFragment() == nil {
			return err
		}
		handleFragment()
		if joined = append(joined, response.GetFragment()...); len(joined) > limits.MessageBytesMax {
			return status.Error(codes.Unavailable, "it sent a response that does not end")
		}
		if response.GetIsLastFragment() {
			return proto.Unmarshal(joined, response)
		}
	}
}
