package tests

import (
	"slices"
	"testing"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// The watch has no start, and its first update names the other regions as lagging.
func TestUnorderedWatchDeliversBothSidesOfPartition(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 3})
	reader, err := client.New(client.Config{Endpoints: slices.Concat(c.ListEndpoints("r02"), c.ListEndpoints("r00"))})
	requireNoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	requireNoError(t, c.Partition("r02"))

	remainingRegions := []string{"r00", "r02", "r01"}
	expectedKey := ""
	for update, err := range reader.Watch(newContext(t, waitTimeout), client.Range{}, client.WatchOptions{}) {
		requireNoError(t, err)
		for _, change := range update.Changes {
			requireEqual(t, "the key", change.Key, expectedKey)
			expectedKey = ""
		}
		if expectedKey != "" {
			continue
		}
		if len(remainingRegions) == 0 {
			return
		}
		if remainingRegions[0] == "r00" {
			requireEqual(t, "whether the first update has a lagging range", len(update.Lagging) > 0, true)
		}
		expectedKey = remainingRegions[0] + "/key"
		c.runCommandInRegion(remainingRegions[0], "put", expectedKey, "value").requireExitCode(t, 0)
		remainingRegions = remainingRegions[1:]
	}
}
