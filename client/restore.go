package client

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Package bulk restores a cluster with the calls of this file.

// GetRestore returns the state of the restore that creates the cluster, as far as the answering node knows it.
func (c *Client) GetRestore(ctx context.Context) (*cutlinev1.RestoreStatus, error) {
	return callUnary[cutlinev1.RestoreStatus](ctx, c, cutlinev1.Bulk_GetRestore_FullMethodName, new(cutlinev1.GetRestoreRequest))
}

// UpdateRestore runs a step of the restore that creates the cluster.
func (c *Client) UpdateRestore(ctx context.Context, request *cutlinev1.UpdateRestoreRequest) (*cutlinev1.RestoreStatus, error) {
	return callIdempotentChange[cutlinev1.RestoreStatus](ctx, c, cutlinev1.Bulk_UpdateRestore_FullMethodName, request)
}

// NewRestoreClient returns a Client for the cluster of c whose requests belong to attempt, that of an UpdateRestore.
// The caller must close it.
func (c *Client) NewRestoreClient(attempt string) (*Client, error) {
	config := c.config
	config.ClusterID = c.GetClusterID()
	config.restoreAttempt = attempt
	// Plain frames have no header.
	config.UseGRPCStream = true
	return New(config)
}

// restoreHeader adds its value to each gRPC call as cutlinev1.RestoreAttemptHeader.
type restoreHeader string

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (h restoreHeader) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{cutlinev1.RestoreAttemptHeader: string(h)}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (restoreHeader) RequireTransportSecurity() bool { return false }
