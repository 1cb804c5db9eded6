package quorumline

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// Object is one version of a value of up to 256 MiB, which is published and read whole.
type Object struct {
	Position uint64
	Meta     *Meta
	Data     []byte
}

// Upload says what [Client.PutObject] is to publish.
type Upload struct {
	Key     string
	Data    []byte
	IfAt    *uint64 // If set, the key's latest entry must be at this position, or for 0, the key must be absent.
	Holding Lease   // As in a [Batch].
}

// PutObject returns the new version's position. If a replica fails, the upload begins again at another.
// [ErrConditionFailed] can also mean that another upload of the key has begun since.
func (c *Client) PutObject(ctx context.Context, upload Upload) (position uint64, err error) {
	if len(upload.Data) > limits.ObjectBytesMax {
		return 0, errorf(ErrInvalid, "an object may have up to %d bytes", limits.ObjectBytesMax)
	}
	if err := c.stopStrayClaims(ctx, upload.Key); err != nil {
		return 0, err
	}
	id, err := c.RequestID(ctx)
	if err != nil {
		return 0, err
	}
	first := &pb.Upload{Key: upload.Key, IfAt: upload.IfAt, Holding: uint64(upload.Holding), Id: id.String()}
	if err := c.claim(ctx, first); err != nil {
		if errors.Is(err, ErrUnavailable) {
			c.mu.Lock()
			c.strayClaims = append(c.strayClaims[max(len(c.strayClaims)+1-limits.StrayClaimsMax, 0):], strayClaim{upload.Key, id})
			c.mu.Unlock()
		}
		return 0, err
	}
	failure, inDoubt := c.transfer(ctx, upload.Key, "Put", func(call grpc.ClientStream, _ func() bool, progress func()) *pb.Error {
		for start, message := 0, (&pb.PutObjectRequest{Upload: first}); ; message = (&pb.PutObjectRequest{}) {
			end := min(start+limits.ObjectMessageBytes, len(upload.Data))
			message.Data, message.Last, start = upload.Data[start:end], end == len(upload.Data), end
			// Receiving tells why, if sending fails.
			if progress(); call.SendMsg(message) != nil || message.Last {
				break
			}
		}
		_ = call.CloseSend()
		info := &pb.ObjectInfo{}
		if err := call.RecvMsg(info); err != nil {
			return refusalIn(status.Convert(err))
		}
		position = info.Position
		c.see(info.AsOf)
		return nil
	})
	if failure == nil {
		return position, nil
	} else if inDoubt {
		return 0, unknown(id, failure)
	}
	return 0, failure
}

// strayClaim is of an upload that ended while its claim was unanswered.
type strayClaim struct {
	key string
	id  RequestID
}

// stopStrayClaims takes their IDs for other requests, since a claim that arrived late would end a later upload.
func (c *Client) stopStrayClaims(ctx context.Context, key string) error {
	c.mu.Lock()
	strays := slices.DeleteFunc(slices.Clone(c.strayClaims), func(stray strayClaim) bool { return stray.key != key })
	c.mu.Unlock()
	for _, stray := range strays {
		_, err := c.submit(ctx, &pb.AppendRequest{Operation: &pb.AppendRequest_Txn{Txn: &pb.Txn{}}}, stray.id)
		if errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrUnavailable) {
			return c.gaveUp(ctx, c.driver.trouble())
		}
		c.mu.Lock()
		c.strayClaims = slices.DeleteFunc(c.strayClaims, func(other strayClaim) bool { return other == stray })
		c.mu.Unlock()
	}
	return nil
}

// claim comes before any data is sent. So whatever we write to the key later ends every attempt of this upload.
func (c *Client) claim(ctx context.Context, upload *pb.Upload) error {
	claim := proto.CloneOf(upload)
	claim.ClaimOnly = true
	failure, _ := c.transfer(ctx, upload.Key, "Put", func(call grpc.ClientStream, _ func() bool, _ func()) *pb.Error {
		_ = call.SendMsg(&pb.PutObjectRequest{Upload: claim})
		_ = call.CloseSend()
		info := &pb.ObjectInfo{}
		if err := call.RecvMsg(info); err != nil {
			return refusalIn(status.Convert(err))
		}
		c.see(info.AsOf)
		return nil
	})
	if failure == nil {
		return nil
	}
	return failure
}

// GetObject returns nil if the key is absent.
func (c *Client) GetObject(ctx context.Context, key string, view View) (*Object, error) {
	return c.download(ctx, key, view, nil)
}

// NextObject waits until the object is no longer the version at a position, or for 0, no longer absent.
// It returns the latest version then, or nil if the object has been deleted.
// After a restore it returns [ErrWrongCluster].
func (c *Client) NextObject(ctx context.Context, key string, position uint64) (object *Object, err error) {
	err = c.driver.unlessRefused(ctx, func(ctx context.Context) (err error) {
		object, err = c.download(ctx, key, Stale, &position)
		return err
	})
	return object, err
}

// DeleteObject deletes the key and the object's chunks.
func (c *Client) DeleteObject(ctx context.Context, key string) error {
	_, err := c.Txn(ctx, Txn{Then: []Op{DeleteOp{Keys: Key(key)}, DeleteOp{Keys: Prefix(key + "/.object/")}}})
	return err
}

func (c *Client) download(ctx context.Context, key string, view View, unlessAt *uint64) (*Object, error) {
	for {
		if object, hasMoved, err := c.downloadFromFavourite(ctx, key, view, unlessAt); !hasMoved {
			return object, err
		}
	}
}

// downloadFromFavourite stops waiting for a version once another node has become the favourite.
func (c *Client) downloadFromFavourite(ctx context.Context, key string, view View, unlessAt *uint64) (object *Object, hasMoved bool, _ error) {
	failure, _ := c.transfer(ctx, key, "Get", func(call grpc.ClientStream, isBeaten func() bool, progress func()) *pb.Error {
		at := view.request(c)
		_ = call.SendMsg(&pb.GetObjectRequest{Key: key, Consistency: at.Consistency, UnlessAt: unlessAt, AtPosition: at.AtPosition, AtTimeMs: at.AtTimeMs})
		_ = call.CloseSend()
		var info *pb.ObjectInfo
		var data []byte
		for len(data) <= limits.ObjectBytesMax {
			response := &pb.GetObjectResponse{}
			if err := call.RecvMsg(response); err == io.EOF {
				break
			} else if err != nil {
				refusal := refusalIn(status.Convert(err))
				if _, isPast := view.(Past); refusal.Code == pb.Error_TRIMMED && !isPast {
					refusal.Code = pb.Error_UNAVAILABLE // The version was replaced and given up while we read it.
				}
				return refusal
			}
			if progress(); response.Info != nil {
				info, data = response.Info, slices.Grow(data, int(min(response.Info.Size, limits.ObjectBytesMax)))
			}
			if info == nil && isBeaten() {
				hasMoved = true
				return nil
			}
			data = append(data, response.Data...)
		}
		if info == nil || info.Size != uint64(len(data)) {
			return &pb.Error{Code: pb.Error_UNAVAILABLE, Message: "the object was cut short"}
		}
		if c.see(info.AsOf); info.Position > 0 {
			object = &Object{info.Position, metaOf(info.Meta), data}
		}
		return nil
	})
	if lost := c.driver.losses.tell(); lost != nil {
		return nil, false, lost
	}
	if failure != nil {
		return nil, false, failure
	}
	return object, hasMoved, nil
}

// sourceBut is the favourite, unless that lacks the key. Then it is the nearest other, if possible one that serves, or none.
func (v view) sourceBut(lacking []int) int {
	best := v.favourite
	if !slices.Contains(lacking, best) {
		return best
	}
	for other, prospect := range v.prospects {
		rival := v.prospects[best]
		isNearer := prospect.IsFailing == rival.IsFailing && prospect.Distance < rival.Distance
		isBetter := best == v.favourite || isNearer || rival.IsFailing && !prospect.IsFailing
		if isBetter && v.connections[other] != nil && !slices.Contains(lacking, other) {
			best = other
		}
	}
	if best == v.favourite {
		return none
	}
	return best
}

// transfer repeats an attempt until it succeeds, fails for good, or has been failing for all of the client's patience.
// With a failure comes whether an attempt may have taken effect.
func (c *Client) transfer(ctx context.Context, key, method string, attempt func(call grpc.ClientStream, isBeaten func() bool, progress func()) *pb.Error) (_ *Error, inDoubt bool) {
	stall, deadline := limits.ObjectStall, c.deadline()
	var lacking []int // The followers that do not keep the key.
	for failures := 1; ; failures++ {
		// A call on the pipeline is what moves the client to a replica that answers, and that has its history.
		_, err := c.Get(ctx, key, Stale)
		if failure, _ := errors.AsType[*Error](err); failure != nil && (failure.Kind == ErrUnavailable || failure.Kind == ErrWrongCluster || checkText(key) != nil) {
			return failure, inDoubt
		}
		refusal := &pb.Error{Code: pb.Error_UNAVAILABLE, Message: "the connection was lost"}
		view, _ := c.driver.look()
		source := view.sourceBut(lacking)
		// A follower that is cut off sends heartbeats too. Only the router's probes show that another node is better.
		isBeaten := func() bool {
			c.driver.input(func(now time.Duration) {
				c.driver.router.HandleDoubt(now)
				c.driver.router.HandleDoubtOf(now, source)
			})
			view, _ := c.driver.look()
			return view.sourceBut(lacking) != source
		}
		if source != none && view.connections[source] != nil {
			attempting, cancel := context.WithCancel(ctx)
			began, watchdog := time.Now(), time.AfterFunc(stall, cancel)
			description := &grpc.StreamDesc{ClientStreams: method == "Put", ServerStreams: method == "Get"}
			if call, err := view.connections[source].channel.NewStream(attempting, description, "/quorumline.v1.Objects/"+method); err == nil {
				refusal = attempt(call, isBeaten, func() {
					// A wait for the next version may have been well for days.
					if watchdog.Reset(stall); time.Since(began) > limits.ObjectStall {
						failures, deadline = 1, c.deadline()
					}
				})
			}
			if cancel(); !watchdog.Stop() {
				stall *= 2 // The network may merely be slow.
			}
		}
		if refusal == nil {
			return nil, false
		}
		if c.seeRefusal(refusal); refusal.Code == pb.Error_ID_TOO_OLD {
			c.forgetIdentity()
		}
		if refusal.NotKept && len(lacking)+1 < len(view.connections) {
			lacking = append(lacking, source)
			continue
		}
		inDoubt = inDoubt || refusal.Code == pb.Error_OUTCOME_UNKNOWN
		if failure := errorOf(refusal); failure.Kind != ErrUnavailable || time.Now().After(deadline) {
			return failure, inDoubt
		}
		if !c.pause(ctx, limits.Backoff(failures)) {
			return c.gaveUp(ctx, refusal.Message), inDoubt
		}
	}
}
