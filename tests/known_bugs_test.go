package tests

import (
	"slices"
	"testing"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// etcd deletes all keys of a lease at one revision, whereas each cell chooses its own.
func TestKnownBugKeysOfEtcdLeaseAreDeletedAtSeveralRevisions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	channel, ctx := dialNode(t, c.ListEndpoints()[0]), newContext(t, waitTimeout)
	lease, err := c.client.GrantLease(ctx, time.Hour)
	requireNoError(t, err)
	keys := []string{"host/1", "host/2", "host/3", "host/4", "host/5", "host/6"}
	var lastRevision int64
	for _, key := range keys {
		c.runCommand("cell", "split", key).requireExitCode(t, 0)
		lastRevision = max(lastRevision, c.runWrite("put", key, "up", "--lease", lease.ID.String()))
	}
	c.runCommand("lease", "revoke", lease.ID.String()).requireExitCode(t, 0)
	watch, err := etcdpb.NewWatchClient(channel).Watch(ctx)
	requireNoError(t, err)
	requireNoError(t, watch.Send(&etcdpb.WatchRequest{RequestUnion: &etcdpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdpb.WatchCreateRequest{Key: []byte("host/"), RangeEnd: []byte("host0"), StartRevision: lastRevision + 1},
	}}))
	var revisions []int64
	for len(revisions) < len(keys) {
		response, err := watch.Recv()
		requireNoError(t, err)
		for _, event := range response.Events {
			revisions = append(revisions, event.Kv.ModRevision)
		}
	}
	requireEqual(t, "whether the deletions share a revision", slices.Min(revisions) == slices.Max(revisions), false)
}

// An atomic deletion that removes the later of two writes would remove the earlier one too.
func TestKnownBugDeleteRangeIsNotAtomic(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.runCommand("cell", "split", "vm/m").requireExitCode(t, 0)
	isFirstStep := true
	_, err := c.client.DeleteRange(t.Context(), client.Prefix("vm/"), func(int64) {
		if isFirstStep {
			isFirstStep = false
			c.runWrite("put", "vm/a", "earlier")
			c.runWrite("put", "vm/z", "later")
		}
	})
	requireNoError(t, err)
	c.requireValues(map[string]string{"vm/a": "earlier"})
}

// A snapshot would have all rows of an atomic import or restore, or none.
func TestKnownBugImportAndRestoreAreNotAtomic(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.runCommand("cell", "split", "vm/m").requireExitCode(t, 0)
	requirePartialSnapshot := func(arguments ...string) {
		t.Helper()
		c.runCommand(arguments...).requireExitCode(t, 0)
		rows := c.requireValues(map[string]string{"vm/a": "1", "vm/z": "1"})
		firstRevision, rowCount := min(rows["vm/a"].Revision, rows["vm/z"].Revision), 0
		for _, err := range c.client.Scan(t.Context(), client.Prefix("vm/"), client.AsOf(firstRevision)) {
			requireNoError(t, err)
			rowCount++
		}
		if rowCount != 1 {
			t.Fatalf("the first snapshot with a row of the %s has %d of its 2 rows; with both, the bug is fixed", arguments[0], rowCount)
		}
	}
	requirePartialSnapshot("import", writeTemporaryFile(t, "key,value\nvm/a,1\nvm/z,1\n"))
	directory := c.createBackup()
	c.runWrite("delete", "vm/a")
	c.runWrite("delete", "vm/z")
	requirePartialSnapshot("restore", directory, "--prefix", "vm/")
}

