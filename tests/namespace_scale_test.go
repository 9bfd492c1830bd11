package tests

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestTwoThousandNamespacesAreCreatedAndListed(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	const namespaceCount = 2000
	c := startCluster(t, devcluster.Config{})
	var durations []time.Duration
	for index := range namespaceCount {
		startedAt := time.Now()
		_, err := c.client.CreateNamespace(t.Context(), fmt.Sprint("tenant-", index), client.NamespaceSettings{})
		requireNoError(t, err)
		durations = append(durations, time.Since(startedAt))
	}
	last := slices.Sorted(slices.Values(durations[namespaceCount-200:]))
	t.Logf("the last 200 creations took a median of %v; the slowest of all took %v", last[100], slices.Max(durations))
	startedAt := time.Now()
	listed, err := c.client.ListNamespaces(t.Context())
	requireNoError(t, err)
	t.Logf("the list took %v", time.Since(startedAt))
	requireEqual(t, "the number of namespaces", len(listed), namespaceCount+1)
	lacksUsage := func(namespace *client.Namespace) bool { return namespace.Usage == nil }
	requireEqual(t, "whether a namespace lacks its usage", slices.ContainsFunc(listed, lacksUsage), false)
}
