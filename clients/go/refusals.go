package quorumline

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/grpc/status"

	"quorumline.example/quorumline/internal/limits"
)

var errOtherCluster = errors.New("it belongs to cluster")

// isRefusal says whether a connection has failed because the node is of another cluster, another history or an unknown
// authority. Only the text of TLS's error comes through gRPC.
func isRefusal(reason error) bool {
	return errors.Is(reason, errOtherCluster) || errors.Is(reason, errOtherHistory) ||
		refusalIn(status.Convert(reason)).OtherHistory || strings.Contains(reason.Error(), "certificate signed by unknown authority")
}

func (d *driver) noteFailure(replica int, reason error) {
	if !isRefusal(reason) {
		d.refusedAt[replica] = time.Time{}
	} else if d.refusedAt[replica].IsZero() {
		d.refusedAt[replica] = time.Now()
	}
}

// showRefusal tells an outage from a cluster that will never serve this session again, as after a restore. One address
// that refuses may be a clone's, beside a cluster that is only down. So most must refuse, and must have done so for a
// while, since one name can lead to several nodes, and new credentials may be on their way.
func (d *driver) showRefusal() {
	refusing := 0
	isUnserved := d.view.cluster != 0 && d.view.prospects[d.view.favourite].IsFailing
	for _, since := range d.refusedAt {
		if isUnserved && !since.IsZero() && time.Since(since) >= limits.RefusalPatience {
			refusing++
		}
	}
	d.view.isRefusedAnywhere = refusing > 0
	if isRefused := refusing > len(d.refusedAt)/2; isRefused != d.view.isRefused {
		d.view.isRefused = isRefused
		d.announce()
	}
}

func (d *driver) refusal() *Error {
	return errorf(ErrWrongCluster, "most addresses lead to another cluster or history than this session's, as after a restore: "+
		"start a new session, with new credentials if the authority has changed; %s", d.trouble())
}

// unlessRefused ends a wait that would outlast any outage, once the cluster is seen to refuse this session for good.
func (d *driver) unlessRefused(ctx context.Context, wait func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for view, _ := d.look(); !view.isRefused; view, _ = d.look() {
			select {
			case <-view.outdated:
			case <-ctx.Done():
				return
			}
		}
		cancel(d.refusal())
	}()
	err := wait(ctx)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrWrongCluster) {
		return cause
	}
	return err
}
