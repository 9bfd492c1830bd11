package tests

import (
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// The Go client needs both headers to continue a large feed on a replica.
func TestChangeFeedNamesItsClusterAndRelay(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 2})
	ctx := newContext(t, waitTimeout)
	request := &cutlinev1.ChangesRequest{Range: &cutlinev1.KeyRange{Prefix: []byte("r00/")}, FromCut: new(uint64)}
	for region, isRelayed := range map[string]bool{"r00": false, "r01": true} {
		channel := c.openNodeChannel(region)
		located, err := cutlinev1.NewBulkClient(channel).LocateCells(ctx, &cutlinev1.LocateCellsRequest{Range: request.Range})
		requireNoError(t, err)
		changes, err := cutlinev1.NewFeedClient(channel).Changes(ctx, request)
		requireNoError(t, err)
		header, err := changes.Header()
		requireNoError(t, err)
		hasClusterID := slices.Contains(header.Get(cutlinev1.ClusterIDHeader), located.ClusterId)
		requireEqual(t, "whether "+region+" names its cluster", hasClusterID, true)
		requireEqual(t, "whether "+region+" relays the feed", len(header.Get(cutlinev1.RelayHeader)) > 0, isRelayed)
	}
}
