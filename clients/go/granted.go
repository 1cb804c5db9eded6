package quorumline

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

// LeaseID names a lease that was granted without a key. Its end deletes the keys that are tied to it. Only the
// service that asked for it, or one that may write every key, can use it. It excludes nobody: for that, see [Lock].
type LeaseID int64

// LeaseInfo describes a granted lease, a lock, or a key's own time to live.
type LeaseInfo struct {
	ID        LeaseID // Of a granted lease.
	Token     Lease   // Of the other two kinds, which have a Key.
	Key       string
	TTL, Left time.Duration
	Owner     string
	Keys      []string // From [Client.LeaseInfo]: the keys that are tied to it.
}

// Grant starts a lease of one second to 285 years.
func (c *Client) Grant(ctx context.Context, ttl time.Duration) (LeaseID, error) {
	return c.GrantAs(ctx, 0, ttl)
}

// GrantAs is like [Client.Grant] with an ID of the caller's, or fails with [ErrLeaseExists].
func (c *Client) GrantAs(ctx context.Context, id LeaseID, ttl time.Duration) (LeaseID, error) {
	grant := &pb.Grant{Id: int64(id), TtlMs: millisecondsOf(ttl)}
	response, err := c.submit(ctx, &pb.AppendRequest{Operation: &pb.AppendRequest_Grant{Grant: grant}}, RequestID{})
	return LeaseID(response.GetLeaseId()), err
}

// KeepAliveOnce starts the time of up to 1,000 leases again. It returns each one's time to live, or 0 if it has ended or
// this service may not use it. [Client.KeepEachAlive] tells those apart. A call that names only the latter is denied.
func (c *Client) KeepAliveOnce(ctx context.Context, ids ...LeaseID) ([]time.Duration, error) {
	renewals, err := c.KeepEachAlive(ctx, ids...)
	var ttls []time.Duration
	for _, renewal := range renewals {
		ttls = append(ttls, renewal.TTL)
	}
	return ttls, err
}

// Renewal is what a keep-alive did to one lease.
type Renewal struct {
	TTL time.Duration
	Err error // Nil, [ErrLeaseGone] or [ErrDenied].
}

// KeepEachAlive is like [Client.KeepAliveOnce], but says why a lease was not renewed.
func (c *Client) KeepEachAlive(ctx context.Context, ids ...LeaseID) ([]Renewal, error) {
	keepAlive := &pb.KeepAlive{}
	for _, id := range ids {
		keepAlive.Ids = append(keepAlive.Ids, int64(id))
	}
	response, err := c.submit(ctx, &pb.AppendRequest{Operation: &pb.AppendRequest_KeepAlive{KeepAlive: keepAlive}}, RequestID{})
	if err != nil {
		return nil, err
	}
	if len(response.TtlsMs) != len(ids) {
		return nil, errMismatch()
	}
	renewals := make([]Renewal, len(ids))
	for i, ttlMs := range response.TtlsMs {
		renewals[i].TTL = durationOf(ttlMs)
		if i < len(response.Denied) && response.Denied[i] {
			renewals[i].Err = ErrDenied
		} else if ttlMs == 0 {
			renewals[i].Err = ErrLeaseGone
		}
	}
	return renewals, nil
}

// KeepAlive renews a lease three times in each time to live, through any outage, so run it in a goroutine.
// It returns [ErrLeaseGone] once the lease has ended, or else the context's error, [ErrClosed], [ErrDenied] or
// [ErrWrongCluster]. While the cluster is out of reach the lease may end without its saying so. A [Lock] does warn in time.
func (c *Client) KeepAlive(ctx context.Context, id LeaseID) error {
	return c.driver.unlessRefused(ctx, func(ctx context.Context) error { return c.keepAlive(ctx, id) })
}

func (c *Client) keepAlive(ctx context.Context, id LeaseID) error {
	var endsAt time.Time
	for failures := 0; ; failures++ {
		sentAt := time.Now()
		renewing, stop := context.WithCancel(ctx)
		go c.hurry(renewing, endsAt)
		ttls, err := c.KeepAliveOnce(ctx, id)
		stop()
		rest := limits.Backoff(failures)
		switch {
		case err == nil && ttls[0] == 0:
			return errorf(ErrLeaseGone, "lease %d has ended, or is not this service's", id)
		case err == nil:
			endsAt = sentAt.Add(ttls[0])
			failures, rest = 0, ttls[0]/limits.LockRenewalsPerTTL-time.Since(sentAt)
		case errors.Is(err, ErrConditionFailed): // A renewal that is held back after a move at cluster version 3 still counts.
		case !isTransient(err):
			return err
		}
		if !c.pause(ctx, rest) {
			return cmp.Or(ctx.Err(), ErrClosed)
		}
	}
}

// Revoke ends a lease, and deletes the keys that are tied to it.
func (c *Client) Revoke(ctx context.Context, id LeaseID) error {
	_, err := c.append(ctx, &pb.AppendRequest{Operation: &pb.AppendRequest_Revoke{Revoke: int64(id)}}, RequestID{})
	return err
}

// LeaseInfo returns a lease with its time left and its keys, or nil if it has ended. Another service's is [ErrDenied].
func (c *Client) LeaseInfo(ctx context.Context, id LeaseID) (*LeaseInfo, error) {
	pages, err := c.leasePages(ctx, &pb.LeasesRequest{Lease: &pb.LeasesRequest_Id{Id: int64(id)}, WithKeys: true})
	if len(pages) == 0 {
		return nil, err
	}
	for _, page := range pages[1:] {
		pages[0].Keys = append(pages[0].Keys, page.Keys...)
	}
	return &pages[0], nil
}

// LeaseOf returns the lease of any kind whose end deletes a key, and so the key's time to live. It is nil if the key
// is absent or has no lease. Another service's lease is [ErrDenied], unless this one may read every key.
func (c *Client) LeaseOf(ctx context.Context, key string) (*LeaseInfo, error) {
	for tried := uint64(0); ; {
		found, err := c.GetMany(ctx, Linearizable, key)
		if err != nil || found[0] == nil {
			return nil, err
		}
		entry, request := found[0], &pb.LeasesRequest{}
		switch meta := entry.Meta; {
		case entry.Position == tried:
			// Had the lease ended, the key would have gone with it.
			return nil, errorf(ErrDenied, "the lease of %q is another service's", key)
		case meta.LeaseID != 0:
			request.Lease = &pb.LeasesRequest_Id{Id: int64(meta.LeaseID)}
		case meta.Lease != 0:
			request.Lease = &pb.LeasesRequest_Token{Token: uint64(meta.Lease)}
		case meta.Author == "":
			return c.searchLeases(ctx, key, entry.Position)
		default:
			return nil, nil
		}
		if leases, err := c.leasePages(ctx, request); err != nil {
			return nil, err
		} else if len(leases) > 0 {
			return &leases[0], nil
		}
		tried = entry.Position
	}
}

// searchLeases is for a key whose entry, at this position, is from release 0.1.0 and so names no lease.
func (c *Client) searchLeases(ctx context.Context, key string, position uint64) (*LeaseInfo, error) {
	leases, err := c.Leases(ctx)
	for _, lease := range leases {
		if lease.Token == 0 || uint64(lease.Token) > position {
			continue
		}
		pages, err := c.leasePages(ctx, &pb.LeasesRequest{Lease: &pb.LeasesRequest_Token{Token: uint64(lease.Token)}, WithKeys: true})
		if err != nil {
			return nil, err
		}
		for _, page := range pages {
			if page.Key == key || slices.Contains(page.Keys, key) {
				return &lease, nil
			}
		}
	}
	return nil, err
}

// Leases lists the leases of every kind that this service may use, without their keys.
func (c *Client) Leases(ctx context.Context) ([]LeaseInfo, error) {
	return c.leasePages(ctx, &pb.LeasesRequest{})
}

// leasePages reads pages that all show one moment.
func (c *Client) leasePages(ctx context.Context, request *pb.LeasesRequest) (leases []LeaseInfo, err error) {
	request.Snapshot = new(uint64)
	for range limits.ListRestartsMax {
		if leases, err = c.leasePagesOnce(ctx, request); !errors.Is(err, ErrPageExpired) {
			break
		}
	}
	return leases, err
}

func (c *Client) leasePagesOnce(ctx context.Context, request *pb.LeasesRequest) (leases []LeaseInfo, _ error) {
	for {
		response, err := ask(ctx, c, &pb.Call{Request: &pb.Call_Leases{Leases: request}}, (*pb.Answer).GetLeases)
		if err != nil {
			return nil, err
		}
		if request.Lease != nil && len(response.Leases) == 0 {
			return nil, nil // It may have ended between two pages of its keys.
		}
		for _, m := range response.Leases {
			lease := LeaseInfo{ID: LeaseID(m.Id), Token: Lease(m.Token), Key: string(m.Key), TTL: durationOf(m.TtlMs), Left: durationOf(m.LeftMs), Owner: m.Owner}
			for _, key := range m.Keys {
				lease.Keys = append(lease.Keys, string(key))
			}
			leases = append(leases, lease)
		}
		if len(response.NextPage) == 0 {
			return leases, nil
		}
		// A hedge of the last request may still be waiting to leave, so that one stays as it is.
		request = &pb.LeasesRequest{Lease: request.Lease, WithKeys: request.WithKeys, Page: response.NextPage, Snapshot: &response.Snapshot}
	}
}
