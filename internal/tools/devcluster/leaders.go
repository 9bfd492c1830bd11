package devcluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const leaderPollInterval = 100 * time.Millisecond

// WaitForPreferredLeaders returns the status of a new cluster, once the leadership transfers that follow its
// first elections are over.
func WaitForPreferredLeaders(ctx context.Context, admin *client.Client) (*cutlinev1.Status, error) {
	for {
		status, err := admin.GetStatus(ctx)
		if err != nil {
			return nil, fmt.Errorf("wait until the first replica leads each cell: %w", err)
		}
		if !slices.ContainsFunc(status.Cells, func(cell *cutlinev1.CellStatus) bool { return cell.Leader != cell.Replicas[0] }) {
			return status, nil
		}
		time.Sleep(leaderPollInterval)
	}
}
