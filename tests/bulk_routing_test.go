package tests

import (
	"fmt"
	"testing"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestRowsGoToLeadersAmongConfiguredEndpoints(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Config{})
	names := cluster.listNames()
	// A batch counts as background work only on the node that received it from the client.
	const metric = "cutline_background_bytes_total"
	// listReceivers writes key, and returns the nodes to which store has sent it.
	listReceivers := func(store *client.Client, key string) (receivers []string) {
		initialBytes := map[string]float64{}
		for _, name := range names {
			initialBytes[name] = cluster.scrapeNode(name)[metric]
		}
		rows := func(yield func(key, value []byte) bool) { yield([]byte(key), []byte("value")) }
		_, err := bulk.WriteRows(t.Context(), store, rows, bulk.WriteOptions{})
		requireNoError(t, err)
		observedRevision := store.GetHighestRevision()
		row, err := store.Get(newContext(t, waitTimeout), key)
		requireNoError(t, err)
		requireEqual(t, "the revision that the client has observed", observedRevision, row.Revision)
		for _, name := range names {
			if cluster.scrapeNode(name)[metric] > initialBytes[name] {
				receivers = append(receivers, name)
			}
		}
		return receivers
	}
	singleNodeClient := cluster.newClient(names[0])
	// A leader can change between the status and a write.
	waitUntil(t, "each row goes to its leader", func() error {
		status, err := cluster.client.GetStatus(t.Context())
		if err != nil {
			return err
		}
		for _, cell := range status.Cells {
			key := string(cell.Start) + "\x01"
			requireEqual(t, "the receivers", fmt.Sprint(listReceivers(singleNodeClient, key)), fmt.Sprint(names[:1]))
			if receivers := listReceivers(cluster.client, key); len(receivers) != 1 || receivers[0] != cell.Leader {
				return fmt.Errorf("key %q went to %q; expected %q", key, receivers, cell.Leader)
			}
		}
		return nil
	})
}
