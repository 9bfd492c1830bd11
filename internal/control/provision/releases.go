package provision

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
)

const releaseQueryTimeout = 2 * time.Second

// AddUpgradeStatus completes a status from an observer of cutlinev1.MinPeerRelease, which reports no releases. It asks
// each other live node directly.
func AddUpgradeStatus(ctx context.Context, status *cutlinev1.Status, files certificates.Files) {
	ctx, cancel := context.WithTimeout(ctx, releaseQueryTimeout)
	defer cancel()
	ctx = metadata.AppendToOutgoingContext(ctx, cutlinev1.ClusterIDHeader, status.ClusterId)
	var (
		queries    sync.WaitGroup
		mutex      sync.Mutex
		reports    = map[string]health.Report{status.Observer: {}}
		isComplete = true
	)
	for _, member := range status.Nodes {
		if !member.Live || member.Name == status.Observer {
			continue
		}
		queries.Go(func() {
			description := fetchDescription(ctx, member.Endpoint, files)
			mutex.Lock()
			defer mutex.Unlock()
			if description.GetIdentity().GetName() != member.Name {
				isComplete = false
				return
			}
			level := directory.FeatureLevel(description.Identity.FeatureLevel)
			reports[member.Name] = health.Report{Release: description.Release, SupportedLevel: level}
		})
	}
	queries.Wait()
	health.AddUpgradeStatus(status, reports, directory.FeatureLevelCorrectedApply, nil)
	if status.Upgrade.Finalized && !isComplete {
		status.Upgrade.Finalized = false
		status.Upgrade.PendingStep = fmt.Sprintf("unknown, because node %s runs release %s; ask an upgraded node",
			status.Observer, cutlinev1.MinPeerRelease)
	}
}

// fetchDescription returns nil if the node at endpoint is unreachable or denies the call.
func fetchDescription(ctx context.Context, endpoint string, files certificates.Files) *cutlinev1.DescribeNodeResponse {
	nodes, err := connectNodes([]string{endpoint}, files, releaseQueryTimeout)
	if err != nil {
		return nil
	}
	defer closeNodes(nodes)
	description, _ := cutlinev1.NewClusterClient(nodes[0].connection).DescribeNode(ctx, new(cutlinev1.DescribeNodeRequest))
	return description
}
