package quorumline

import (
	"slices"
	"sync"

	"google.golang.org/grpc/encoding"
	standard "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// responseCodec is gRPC's own, but for how it joins the frames of a message. For anything over 32 KiB, gRPC takes a
// buffer of 1 MiB and clears it, which costs a subscriber more than the decoding does.
type responseCodec struct{ encoding.CodecV2 }

var (
	subscriptionCodec = responseCodec{encoding.GetCodecV2(standard.Name)}
	scratches         = sync.Pool{New: func() any { return new([]byte) }}
)

func (responseCodec) Unmarshal(frames mem.BufferSlice, message any) error {
	scratch := scratches.Get().(*[]byte)
	defer scratches.Put(scratch)
	*scratch = slices.Grow((*scratch)[:0], frames.Len())[:frames.Len()]
	frames.CopyTo(*scratch)
	return proto.Unmarshal(*scratch, message.(proto.Message))
}
