package provision

import (
	"context"
	"fmt"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// WaitUntilReady returns once every endpoint serves a cut with a non-zero
// watermark, and the root and every cell have a leader. A cluster that waits for a restore serves no cut.
func WaitUntilReady(ctx context.Context, endpoints []string, files certificates.Files) error {
	nodes, err := connectNodes(endpoints, files, 0)
	if err != nil {
		return err
	}
	defer closeNodes(nodes)
	// The empty header accepts any cluster. The caller has just created it, or added the endpoints to it.
	ctx = metadata.AppendToOutgoingContext(ctx, cutlinev1.ClusterIDHeader, "")
	err = callNodes(ctx, nodes, func(ctx context.Context, checked *node) error {
		return checked.retryCall(ctx, "wait for a cut", checked.checkLatestCut)
	})
	if err != nil {
		return err
	}
	return nodes[0].retryCall(ctx, "wait for leaders", nodes[0].checkLeaders)
}

func (n *node) checkLatestCut(ctx context.Context) error {
	cut, err := cutlinev1.NewStoreClient(n.connection).GetCut(ctx, &cutlinev1.GetCutRequest{})
	if err != nil {
		restore, _ := cutlinev1.NewBulkClient(n.connection).GetRestore(ctx, new(cutlinev1.GetRestoreRequest)) // err is reported.
		if restore.GetState() == cutlinev1.RestoreState_RESTORE_STATE_INCOMPLETE {
			return nil
		}
	}
	if err == nil && cut.GetWatermark() == 0 {
		return fmt.Errorf("cut %d has watermark 0: some cell has not reported a position", cut.GetNumber())
	}
	return err
}

func (n *node) checkLeaders(ctx context.Context) error {
	status, err := n.cluster.GetStatus(ctx, &cutlinev1.GetStatusRequest{})
	if err != nil {
		return err
	}
	if status.GetRoot().GetLeader() == "" {
		return fmt.Errorf("the root on nodes %v has no leader", status.GetRoot().GetVoters())
	}
	for _, cell := range status.GetCells() {
		if cell.GetLeader() == "" {
			return fmt.Errorf("cell %d on nodes %v has no leader", cell.GetId(), cell.GetReplicas())
		}
	}
	return nil
}
