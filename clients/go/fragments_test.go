package quorumline

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// recordedCall gives each of its messages in frames of 100 bytes.
type recordedCall struct {
	grpc.ClientStream
	messages [][]byte
}

func (c *recordedCall) add(response *pb.SubscribeResponse) {
	encoded, _ := proto.Marshal(response)
	c.messages = append(c.messages, encoded)
}

func (c *recordedCall) RecvMsg(into any) error {
	if len(c.messages) == 0 {
		return io.EOF
	}
	var frames mem.BufferSlice
	for frame := range slices.Chunk(c.messages[0], 100) {
		frames = append(frames, mem.SliceBuffer(frame))
	}
	c.messages = c.messages[1:]
	return joiner{}.Unmarshal(frames, into)
}

func TestFragmentsJoinUpAndNoResponseSharesTheirBuffer(t *testing.T) {
	var call recordedCall
	var sent []*pb.SubscribeResponse
	fragments := 0
	for number, size := range []int{5000, 0, 10, 70_000, 3000} {
		response := &pb.SubscribeResponse{Entries: []*pb.Entry{{Key: "k", Value: bytes.Repeat([]byte{byte(number)}, size)}}}
		sent = append(sent, response)
		// An empty fragment only says that a large request is arriving.
		call.add(&pb.SubscribeResponse{Fragment: []byte{}})
		if fragments++; size < 100 {
			call.add(response)
			continue
		}
		encoded, _ := proto.Marshal(response)
		for start := 0; start < len(encoded); start, fragments = start+1024, fragments+1 {
			end := min(start+1024, len(encoded))
			call.add(&pb.SubscribeResponse{Fragment: encoded[start:end], IsLastFragment: end == len(encoded)})
		}
	}
	received := make([]*pb.SubscribeResponse, len(sent))
	for i := range received {
		received[i] = &pb.SubscribeResponse{}
		if err := receiveWhole(&call, received[i], func() { fragments-- }); err != nil {
			t.Fatal(err)
		}
	}
	if fragments != 0 || !slices.EqualFunc(sent, received, func(a, b *pb.SubscribeResponse) bool { return proto.Equal(a, b) }) {
		t.Fatalf("the responses differ, or %d fragments were not noted", fragments)
	}
}

func TestAResponseThatIsGarbledOrDoesNotEndFailsItsCall(t *testing.T) {
	var endless, garbled recordedCall
	for range 3 {
		endless.add(&pb.SubscribeResponse{Fragment: make([]byte, limits.MessageBytesMax/2)})
	}
	garbled.add(&pb.SubscribeResponse{Fragment: []byte("abc")})
	garbled.messages[0] = garbled.messages[0][:4]
	for _, call := range []*recordedCall{&endless, &garbled} {
		if err := receiveWhole(call, &pb.SubscribeResponse{}, func() {}); err == nil || err == io.EOF {
			t.Errorf("it gave %v", err)
		}
	}
}
