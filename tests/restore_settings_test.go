package tests

import (
	"fmt"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestPrefixRestoreKeepsHistoryAndAccessOfLiveCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{Plan: provision.Plan{Retention: 720 * time.Hour}})
	admin := principal{c.client, c, c.GetAdminFiles()}
	admin.runCommandLines("rule set t/ --retention 2h", "rule set t/1/short/ --retention 1h", "rule set t/1/long/ --retention 999h",
		"grant set operator t/ admin", "grant set owner t/1/ write", "put t/1/key 1")
	directory := c.createBackup("--prefix", "t/1/")
	admin.runCommandLines("rule delete t/", "rule delete t/1/short/", "rule delete t/1/long/", "grant delete owner t/1/", "delete t/1/key")

	result := c.runCommand("restore", directory)
	requireOmission(t, result, `prefix "t/1/short/" keeps its retention`)
	requireOmission(t, result, `added the write grant of owner on "t/1/"`)
	for key, expectedHours := range map[string]time.Duration{"t/1/key": 720, "t/1/short/key": 720, "t/1/long/key": 999} {
		requireEqual(t, "the retention of "+key, c.getEffectiveRule(key).Retention, expectedHours*time.Hour)
	}
	listed, err := c.client.ListAccess(t.Context(), "operator")
	requireNoError(t, err)
	requireEqual(t, "the number of grants of operator", len(listed.Grants), 1)
}

func TestRestoredClusterHasVotersOfSource(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{RegionCount: 3, NoDelay: true, Plan: provision.Plan{CellCount: 5}}
	source := startCluster(t, config)
	principal{source.client, source, source.GetAdminFiles()}.runCommandLines(
		"rule set p/cache/ --region r00 --replicas 3", "rule set p/ --voters r00,r01,r02 --replicas 5",
		"rule delete r01/", "rule set r02/ --region=", "put r01/key 1 --timeout 1m")
	directory, target := source.createBackup(), startRestoreTarget(t, config)
	target.runCommand("restore", directory).requireExitCode(t, 0)
	describeVoters := func(c *testCluster, key string) string {
		rule := c.getEffectiveRule(key)
		return fmt.Sprint(rule.Region, rule.VoterRegions, rule.ReplicaCount)
	}
	for _, key := range strings.Fields("p/key p/cache/key r00/key r01/key r02/key") {
		requireEqual(t, "the voters of "+key, describeVoters(target, key), describeVoters(source, key))
	}
	target.runCommand("restore", directory, "--resume").requireExitCode(t, 0)

	// One region cannot hold the voters of p/, and a repetition must not hide that.
	smaller := startRestoreTarget(t, devcluster.Config{})
	smaller.runCommand("restore", directory).requireMessage(t, 1, "replica count")
	smaller.runCommand("restore", directory, "--resume").requireMessage(t, 1, "differs from the backup")
}

func TestBackupThatWouldOmitSettingsIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	// startBackup makes the first calls of a backup of v0.3, or of v0.4 with listsNamespaces.
	startBackup := func(prefix string, listsNamespaces bool) cutlinev1.ErrorCode {
		ctx, channel := newContext(t, waitTimeout), c.openNodeChannel(c.listNames()[0])
		_, err := cutlinev1.NewBulkClient(channel).GetSettings(ctx, new(cutlinev1.GetSettingsRequest))
		requireNoError(t, err)
		if listsNamespaces {
			_, err = cutlinev1.NewNamespacesClient(channel).ListNamespaces(ctx, new(cutlinev1.ListNamespacesRequest))
			requireNoError(t, err)
		}
		_, err = cutlinev1.NewAccessClient(channel).ListAccess(ctx, new(cutlinev1.ListAccessRequest))
		requireNoError(t, err)
		request := &cutlinev1.ListBoundariesRequest{Range: &cutlinev1.KeyRange{Prefix: []byte(prefix)}}
		_, err = cutlinev1.NewBulkClient(channel).ListBoundaries(ctx, request)
		return cutlinev1.FindError(err).GetCode()
	}
	const accepted, refused = cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED, cutlinev1.ErrorCode_ERROR_CODE_INVALID
	requireEqual(t, "the result without later features", startBackup("", false), accepted)
	c.openAsAdministrator("default").putValue("key", "1")
	c.runCommand("rule", "set", "a/", "--quota", "1GiB", "--endpoints", c.ListEndpoints()[0]).requireExitCode(t, 0)
	for prefix, expected := range map[string]cutlinev1.ErrorCode{"a/": refused, "~": refused, "b/": accepted} {
		requireEqual(t, "the result of v0.3 for "+prefix, startBackup(prefix, false), expected)
		requireEqual(t, "the result of v0.4 for "+prefix, startBackup(prefix, true), accepted)
	}
}
