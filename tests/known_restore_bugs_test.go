package tests

import (
	"fmt"
	"regexp"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// The cases of this file are described in journal/bugs/source-revision-is-valid-on-restored-cluster.md.

func TestKnownBugRestoredClusterAcceptsSnapshotsOfSource(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	revision := fmt.Sprint(source.runWrite("put", "vm/1", "host"))
	cutNumber, directory := source.waitForCompleteCut().GetCut(), source.createBackup()
	earlierFormatDirectory := source.createBackup()
	editManifest(t, earlierFormatDirectory, func(text string) string {
		return regexp.MustCompile(`"cluster_id": *"[^"]*",`).ReplaceAllString(text, "")
	})
	waitUntil(t, "the target has a cut with the number of that of the source", func() error {
		_, err := target.client.GetCut(t.Context(), cutNumber)
		return err
	})
	// The last case expires the times before its pin, so the order matters.
	for _, restore := range []struct {
		name      string
		arguments []string
		isPinned  bool
	}{
		{name: "restore of a prefix", arguments: []string{directory, "--prefix", "vm/"}},
		{name: "backup of a prefix", arguments: []string{source.createBackup("--prefix", "vm/")}},
		{name: "backup without a cluster ID", arguments: []string{earlierFormatDirectory}},
		{name: "allowed pin", arguments: []string{directory, "--allow-source-revisions"}, isPinned: true},
	} {
		if restore.isPinned {
			target.runCommand("pin", "create", "audit", "--as-of", revision).requireExitCode(t, 0)
		}
		target.runCommand(append([]string{"restore"}, restore.arguments...)...).requireExitCode(t, 0)
		t.Run(restore.name, func(t *testing.T) { target.runCommand("get", "vm/1", "--as-of", revision).requireExitCode(t, 3) })
		target.runWrite("delete", "vm/1")
	}

	target.runCommand("pin", "delete", "audit").requireExitCode(t, 0)
	target.runCommand("restore", directory).requireExitCode(t, 0)
	t.Run("cut of the source", func(t *testing.T) {
		source.runCommand("get", "vm/1", "--cut", fmt.Sprint(cutNumber)).requireExitCode(t, 0)
		target.runCommand("get", "vm/1", "--cut", fmt.Sprint(cutNumber)).requireExitCode(t, 3)
	})
}

func TestKnownBugResumedRestoreKeepsExpiryOfEarlierRestore(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	source.runWrite("put", "vm/1", "host")
	directory := source.createBackup()
	target.runCommand("restore", directory).requireExitCode(t, 0)
	target.runWrite("delete", "vm/1")
	revision := fmt.Sprint(source.runWrite("put", "vm/2", "host"))
	target.runCommand("restore", directory, "--resume").requireExitCode(t, 0)
	target.runCommand("get", "vm/2", "--as-of", revision).requireExitCode(t, 3)
}

// The single BeginRestore is that of a restore with --allow-source-revisions.
func TestKnownBugEtcdWatchOfIsolatedRegionResumesAfterRestore(t *testing.T) {
	t.Parallel()
	const key = "r02/key"
	c := startCluster(t, devcluster.Config{RegionCount: 3, NoDelay: true})
	ctx, earlierRevision := newContext(t, waitTimeout), c.runWrite("put", key, "earlier")
	watch := startEtcdWatch(ctx, t, c.openNodeChannel("r02"), key, earlierRevision)
	_, err := watch.Recv()
	requireNoError(t, err)
	requireNoError(t, c.Partition("r02"))
	connected := c.newClient("r00")
	var restore *cutlinev1.BeginRestoreResponse
	waitUntil(t, "the root has expired the earlier times", func() error {
		restore, err = connected.BeginRestore(ctx, new(cutlinev1.BeginRestoreRequest))
		return err
	})
	var advancedRevision int64
	for advancedRevision <= restore.Revision {
		_, err = c.newClient("r02").Put(ctx, key, []byte("isolated"))
		requireNoError(t, err)
		response, err := watch.Recv()
		requireNoError(t, err)
		requireEqual(t, "whether the watch has an event in the isolated region", len(response.Events) > 0, true)
		advancedRevision = response.Events[0].Kv.ModRevision
	}
	requireNoError(t, c.Heal())
	waitUntil(t, "the regions are connected", func() error {
		_, err := connected.Put(ctx, key, []byte("later"))
		return err
	})
	for startRevision, isCompacted := range map[int64]bool{earlierRevision: true, advancedRevision + 1: false} {
		response, err := startEtcdWatch(ctx, t, c.openNodeChannel("r00"), key, startRevision).Recv()
		requireNoError(t, err)
		requireEqual(t, fmt.Sprint("whether the watch is compacted at ", startRevision), response.Canceled, isCompacted)
	}
}
