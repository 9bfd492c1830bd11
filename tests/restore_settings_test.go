package tests

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
}
