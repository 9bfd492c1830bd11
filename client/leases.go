package client

import (
	"context"
	"iter"
	"strconv"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// LeaseID identifies a lease. It is never 0.
type LeaseID int64

// String returns 16 hexadecimal digits, as etcdctl prints them.
func (id LeaseID) String() string { return cutlinev1.FormatLeaseID(int64(id)) }

// ParseLeaseID is the inverse of LeaseID.String.
func ParseLeaseID(text string) (LeaseID, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || id == 0 {
		return 0, newInvalidError("lease ID %.100q must have up to 16 hexadecimal digits, and must not be 0", text)
	}
	return LeaseID(id), nil
}

// Lease describes a live lease. Its keys are deleted when it is revoked, or is not renewed for TTL.
type Lease struct {
	ID  LeaseID
	TTL time.Duration
	// ExpiresAt is the cluster time until which the lease lasts without a renewal, in Unix microseconds.
	ExpiresAt int64
	// Remaining is the time until ExpiresAt.
	Remaining time.Duration
	// IsRestored is set if a restore has granted the lease, which is then never a valid fence.
	IsRestored bool
}

func convertLease(message *cutlinev1.Lease) Lease {
	return Lease{
		ID:         LeaseID(message.GetId()),
		TTL:        time.Duration(message.GetTtlMs()) * time.Millisecond,
		ExpiresAt:  message.GetExpiresAt(),
		Remaining:  time.Duration(message.GetRemainingMs()) * time.Millisecond,
		IsRestored: message.GetRestored(),
	}
}

// convertBoundedTTL rounds ttl up to milliseconds.
func convertBoundedTTL(ttl, minimum time.Duration) (uint64, error) {
	if ttl < minimum || ttl > cutlinev1.MaxTTL {
		return 0, newInvalidError("the TTL is %v; it must be %v to %v", ttl, minimum, cutlinev1.MaxTTL)
	}
	return uint64((ttl + time.Millisecond - 1) / time.Millisecond), nil
}

// GrantLease creates a lease with a ttl of at least 1 s. OpenSession also keeps it alive.
func (c *Client) GrantLease(ctx context.Context, ttl time.Duration) (Lease, error) {
	return c.GrantLeaseWithID(ctx, 0, ttl)
}

// GrantLeaseWithID is GrantLease with a given ID. It fails with ErrConditionFailed if that is in use. An
// earlier lease may have had the ID, so this one is never a valid fence.
func (c *Client) GrantLeaseWithID(ctx context.Context, id LeaseID, ttl time.Duration) (Lease, error) {
	milliseconds, err := convertBoundedTTL(ttl, cutlinev1.MinLeaseTTL)
	if err != nil {
		return Lease{}, err
	}
	request := &cutlinev1.GrantLeaseRequest{Id: int64(id), TtlMs: milliseconds, Options: new(cutlinev1.WriteOptions)}
	granted, err := callWrite[cutlinev1.Lease](ctx, c, cutlinev1.Leases_GrantLease_FullMethodName, request)
	return convertLease(granted), err
}

// RevokeLease ends a lease. It returns once all its keys are deleted, with a revision that covers that.
// Config.Timeout limits only the time without progress.
func (c *Client) RevokeLease(ctx context.Context, id LeaseID) (revision int64, err error) {
	return c.sendRevocation(ctx, &cutlinev1.RevokeLeaseRequest{Id: int64(id), Options: new(cutlinev1.WriteOptions)})
}

func (c *Client) sendRevocation(ctx context.Context, request *cutlinev1.RevokeLeaseRequest) (revision int64, err error) {
	response, err := callWrite[cutlinev1.WriteResponse](ctx, c, cutlinev1.Leases_RevokeLease_FullMethodName, request)
	c.observeRevision(response.GetRevision())
	c.ownWrites.recordRevocation(LeaseID(request.Id), response.GetRevision())
	return response.GetRevision(), err
}

// GetLease returns a lease, or ErrNotFound if it has ended.
func (c *Client) GetLease(ctx context.Context, id LeaseID) (Lease, error) {
	request := &cutlinev1.GetLeaseRequest{Id: int64(id)}
	found, err := callUnary[cutlinev1.Lease](ctx, c, cutlinev1.Leases_GetLease_FullMethodName, request)
	return convertLease(found), err
}

// ListLeaseKeys returns the keys of a lease in ascending order. It fails with ErrInvalid above 3 MiB.
func (c *Client) ListLeaseKeys(ctx context.Context, id LeaseID) (keys []string, err error) {
	request := &cutlinev1.GetLeaseRequest{Id: int64(id), WithKeys: true}
	found, err := callUnary[cutlinev1.Lease](ctx, c, cutlinev1.Leases_GetLease_FullMethodName, request)
	for _, key := range found.GetKeys() {
		keys = append(keys, string(key))
	}
	return keys, err
}

// ListLeases yields the leases of all regions that the caller may renew. An error ends the iteration.
func (c *Client) ListLeases(ctx context.Context) iter.Seq2[Lease, error] {
	const method = cutlinev1.Leases_ListLeases_FullMethodName
	return func(yield func(Lease, error) bool) {
		for request := new(cutlinev1.ListLeasesRequest); ; {
			page, err := callUnary[cutlinev1.ListLeasesResponse](ctx, c, method, request)
			if err != nil {
				yield(Lease{}, err)
				return
			}
			for _, listed := range page.Leases {
				if !yield(convertLease(listed), nil) {
					return
				}
			}
			if len(page.NextPageToken) == 0 {
				return
			}
			request.PageToken = page.NextPageToken
		}
	}
}
