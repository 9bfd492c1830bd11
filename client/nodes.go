package client

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// DecommissionNode starts to move all replicas off the node with name, which may be down. The
// node then leaves the cluster, and GetStatus no longer lists it. The call fails with
// ErrConditionFailed if a rule would be left without enough zones, and may be repeated.
func (c *Client) DecommissionNode(ctx context.Context, name string) error {
	return c.updateNode(ctx, &cutlinev1.DecommissionNodeRequest{Name: name})
}

// CancelDecommission lets the node with name hold replicas again, unless it has left the cluster.
func (c *Client) CancelDecommission(ctx context.Context, name string) error {
	return c.updateNode(ctx, &cutlinev1.DecommissionNodeRequest{Name: name, Cancel: true})
}

// ConfirmNodeStopped states that the node with name, which was decommissioned while it was unreachable or
// replaced, no longer runs. Until then it may honor its old grants, so each revocation is ErrOutcomeUnknown.
// The call has no effect on a node that has taken the name, even if that leaves before a delayed attempt arrives.
// It may be repeated.
func (c *Client) ConfirmNodeStopped(ctx context.Context, name string) error {
	const method = cutlinev1.Access_ConfirmNodeStopped_FullMethodName
	request := &cutlinev1.ConfirmNodeStoppedRequest{Name: name, DirectoryVersion: new(uint64)}
	current, err := callChange[cutlinev1.ConfirmNodeStoppedResponse](ctx, c, method, request)
	if err != nil {
		return err
	}
	request = &cutlinev1.ConfirmNodeStoppedRequest{Name: name, DirectoryVersion: &current.DirectoryVersion}
	_, err = callChange[cutlinev1.ConfirmNodeStoppedResponse](ctx, c, method, request)
	return err
}

func (c *Client) updateNode(ctx context.Context, request *cutlinev1.DecommissionNodeRequest) error {
	response, err := callChange[cutlinev1.DecommissionNodeResponse](ctx, c, cutlinev1.Placement_DecommissionNode_FullMethodName, request)
	storeMaximum(&c.directoryVersion, int64(response.GetDirectoryVersion()))
	return err
}

// CheckStop tells whether every cell and the root would keep a majority that is up and caught
// up, if all nodes with names stopped now. It reserves nothing.
func (c *Client) CheckStop(ctx context.Context, names ...string) (*cutlinev1.CheckStopResponse, error) {
	return callUnary[cutlinev1.CheckStopResponse](ctx, c, cutlinev1.Placement_CheckStop_FullMethodName, &cutlinev1.CheckStopRequest{Names: names})
}

// FinalizeUpgrade enables the formats and protocols of the release that the nodes run. No node can go back to the previous
// release afterwards. The call fails with ErrConditionFailed unless every node answers with the new release; the Upgrade
// of GetStatus names the pending step. It may be repeated.
func (c *Client) FinalizeUpgrade(ctx context.Context) error {
	// A node of the previous release may lack the method.
	status, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.Upgrade == nil {
		return ConvertError(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"the upgrade cannot be finalized yet: node %s runs release %s", status.Observer, cutlinev1.MinPeerRelease))
	}
	const method = cutlinev1.Cluster_FinalizeUpgrade_FullMethodName
	_, err = callIdempotentChange[cutlinev1.UpgradeStatus](ctx, c, method, new(cutlinev1.FinalizeUpgradeRequest))
	return err
}

// GetStatus returns the nodes, the cells and the root, as one node sees them. That node knows of each SetRule,
// DecommissionNode and CancelDecommission of this client that has succeeded.
func (c *Client) GetStatus(ctx context.Context) (*cutlinev1.Status, error) {
	request := &cutlinev1.GetStatusRequest{MinDirectoryVersion: uint64(c.directoryVersion.Load())}
	return callUnary[cutlinev1.Status](ctx, c, cutlinev1.Cluster_GetStatus_FullMethodName, request)
}
