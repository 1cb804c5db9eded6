package quorumline

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	standard "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorumline.example/quorumline/internal/limits"
)

// The same in PipelineResponse and SubscribeResponse.
const fragmentField, isLastFragmentField = 60, 61

var (
	joiningCodec = grpc.ForceCodecV2(joiner{encoding.GetCodecV2(standard.Name)})
	scratches    = sync.Pool{New: func() any { return new([]byte) }}
)

// openFragmented opens a call whose large responses may come in fragments. Read it with receiveWhole.
func openFragmented(ctx context.Context, channel *grpc.ClientConn, method string, clientStreams bool) (grpc.ClientStream, error) {
	ctx = metadata.AppendToOutgoingContext(ctx, "quorumline-fragments", "1")
	return channel.NewStream(ctx, &grpc.StreamDesc{ClientStreams: clientStreams, ServerStreams: true}, method, joiningCodec)
}

// receiveWhole reads the next response, and calls handleFragment for each of its fragments.
func receiveWhole(call grpc.ClientStream, response proto.Message, handleFragment func()) error {
	whole := &joining{response: response}
	defer whole.release()
	for !whole.isDone {
		if err := call.RecvMsg(whole); err != nil {
			return err
		}
		if whole.isFragment {
			handleFragment()
		}
		if len(*whole.scratch) > limits.MessageBytesMax {
			return status.Error(codes.Unavailable, "it sent a response that does not end")
		}
	}
	return nil
}

// joiner is gRPC's own codec, but it decodes into a joining. Decoding each fragment as a message would allocate a response's
// bytes several times over, which costs a subscriber more than its entries do.
type joiner struct{ encoding.CodecV2 }

func (joiner) Unmarshal(frames mem.BufferSlice, whole any) error { return whole.(*joining).add(frames) }

// joining is a response that is arriving.
type joining struct {
	response proto.Message
	scratch  *[]byte // The fragments so far. It is nil until a message comes, so an idle call holds none.
	// Whether the latest message was a fragment, and whether it has completed the response.
	isFragment, isDone bool
}

func (j *joining) add(frames mem.BufferSlice) error {
	if j.scratch == nil {
		j.scratch = scratches.Get().(*[]byte)
	}
	joined := slices.Grow(*j.scratch, frames.Len())
	message := joined[len(joined):][:frames.Len()]
	frames.CopyTo(message)
	fragment, isLast := fragmentIn(message)
	*j.scratch, j.isFragment, j.isDone = append(joined, fragment...), fragment != nil, fragment == nil || isLast
	switch {
	case !j.isFragment:
		return proto.Unmarshal(message, j.response)
	case isLast:
		return proto.Unmarshal(*j.scratch, j.response)
	}
	return nil
}

func (j *joining) release() {
	if j.scratch != nil {
		*j.scratch = (*j.scratch)[:0]
		scratches.Put(j.scratch)
	}
}

// fragmentIn gives a slice of the message, or nil if that is no fragment or does not parse.
func fragmentIn(message []byte) (fragment []byte, isLast bool) {
	for len(message) > 0 {
		number, kind, length := protowire.ConsumeField(message)
		if length < 0 {
			return nil, false
		}
		_, _, tagLength := protowire.ConsumeTag(message)
		if value := message[tagLength:]; number == fragmentField && kind == protowire.BytesType {
			fragment, _ = protowire.ConsumeBytes(value)
		} else if number == isLastFragmentField && kind == protowire.VarintType {
			flag, _ := protowire.ConsumeVarint(value)
			isLast = flag != 0
		}
		message = message[length:]
	}
	return fragment, isLast
}
