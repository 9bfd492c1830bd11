package client

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Package bulk backs up and restores TTLs and leases with the calls of this file.

// GetKeyLease returns the lease that key has in snapshot, a cut or a time. It needs only a read grant for key. It
// fails with ErrNotFound if key has no lease there, or if no retained state holds that lease.
func (c *Client) GetKeyLease(ctx context.Context, key string, snapshot Snapshot) (*cutlinev1.LeaseDefinition, error) {
	scan, err := buildScanRequest(Range{}, snapshot, nil)
	if err != nil {
		return nil, err
	}
	request := &cutlinev1.GetKeyLeaseRequest{Key: []byte(key), Snapshot: scan.Snapshot}
	return callUnary[cutlinev1.LeaseDefinition](ctx, c, cutlinev1.Bulk_GetKeyLease_FullMethodName, request)
}

// RestoreLease grants a lease of a backup again. It is never a valid fence, because its lock may have had another
// holder since the backup. The call fails with ErrConditionFailed if the ID is in use.
func (c *Client) RestoreLease(ctx context.Context, lease *cutlinev1.LeaseDefinition) error {
	request := &cutlinev1.RestoreLeaseRequest{Lease: lease, Options: new(cutlinev1.WriteOptions)}
	_, err := callWrite[cutlinev1.WriteResponse](ctx, c, cutlinev1.Bulk_RestoreLease_FullMethodName, request)
	return err
}

// GetClusterTime estimates the time with which deadlines are compared, in Unix microseconds.
func (c *Client) GetClusterTime(ctx context.Context) (int64, error) {
	state := rpc{client: c, timeout: c.getTimeout(ctx)}
	return state.awaitClusterTime(ctx)
}
