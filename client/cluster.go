package client

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// GetStatus returns the nodes, the cells and the root, as one node sees them.
func (c *Client) GetStatus(ctx context.Context) (*cutlinev1.Status, error) {
	response, err := callUnary[cutlinev1.Status](ctx, c, cutlinev1.Cluster_GetStatus_FullMethodName, &cutlinev1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	return response, nil
}
