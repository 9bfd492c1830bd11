package tests

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// requireVoterRegions compares the regions of the voters of the cell of key with expected.
func (c *testCluster) requireVoterRegions(key, expected string) {
	c.t.Helper()
	cells := c.getStatus().Cells
	index := slices.IndexFunc(cells, func(cell *cutlinev1.CellStatus) bool {
		return client.Between(string(cell.Start), string(cell.End)).Contains(key)
	})
	requireEqual(c.t, "the voter regions of "+key, strings.Join(cells[index].VoterRegions, ","), expected)
}

// Region r00 leads the root and every cell.
func TestSpanningCellsSurviveDestroyedRegion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 3})
	c.splitCount = 4
	prefixes := []string{"", "r00/", "r01/", "r02/"}
	lostNames := c.listNames()[:3]
	c.recordAndVerify(1, func() {
		for index, prefix := range prefixes {
			replicas := fmt.Sprint(3 + index%2*2)
			c.runCommand("rule", "set", prefix, "--voters", "r00,r01,r02", "--replicas", replicas).requireExitCode(t, 0)
		}
		c.runCommand("rule", "set", "", "--voters", "r00,r01,r02", "--wait").requireExitCode(t, 0)
		c.requireVoterRegions("r00/", "r00,r00,r01,r01,r02")
		c.requireVoterRegions("r01/", "r00,r01,r02")
		for _, prefix := range prefixes {
			_, _, err := c.client.Increment(t.Context(), prefix+"counter", 1)
			requireNoError(t, err)
		}

		c.killNodes(lostNames...)
		for _, name := range lostNames {
			c.replaceDataDirectory(name, "")
		}
		for index, name := range c.listNames()[len(lostNames):] {
			store := c.newClient(name)
			for _, prefix := range prefixes {
				value, _, err := store.Increment(newContext(t, waitTimeout), prefix+"counter", 1)
				requireNoError(t, err)
				requireEqual(t, "the counter of "+prefix, value, int64(2+index))
			}
		}
		c.waitForCompleteCut()

		c.restartNodes(lostNames...)
		c.waitForStatus("region r00 leads again", func(status *cutlinev1.Status) bool {
			return isRecovered(status) && !slices.ContainsFunc(status.Cells, func(cell *cutlinev1.CellStatus) bool {
				return !strings.HasPrefix(cell.Leader, cell.Region)
			})
		})
		c.runCommand("rule", "set", "r02/", "--voters", "", "--replicas", "3", "--wait").requireExitCode(t, 0)
		c.requireVoterRegions("r02/", "r02,r02,r02")
	})
}

func TestRuleChangesReplicaCount(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	for flag, expected := range map[string]string{
		"--replicas=4":         "it must be 3 or 5",
		"--replicas=5":         "which has nodes in 3 zones",
		"--voters=r00,r00,r01": "no region may have a majority",
		"--voters=r00,r01,r02": "which has nodes in 0 zones",
	} {
		result := c.runCommand("rule", "set", "a/", flag).requireExitCode(t, 2)
		if !strings.Contains(result.stderr, expected) {
			t.Errorf("the refusal of %s lacks %q: %v", flag, expected, result)
		}
	}
	for _, zone := range []string{"z3", "z4"} {
		_, err := c.AddNode("", zone)
		requireNoError(t, err)
	}
	c.waitForStatus("five nodes have joined", func(status *cutlinev1.Status) bool { return len(status.Nodes) == 5 })
	writes := c.newWriteLog()
	stopWriters := writes.startWriters()
	defer stopWriters()
	c.runCommand("rule", "set", "", "--replicas", "5", "--wait").requireExitCode(t, 0)
	c.requireVoterRegions("", "r00,r00,r00,r00,r00")

	stoppedNames := c.listNames()[:2]
	c.killNodes(stoppedNames...)
	writes.putKeys(c.client, c.listPrefixes("")[:1], 10)
	c.restartNodes(stoppedNames...)
	c.waitForStatus("the nodes have returned", isRecovered)
	c.runCommand("rule", "set", "", "--replicas", "3", "--wait").requireExitCode(t, 0)
	c.requireVoterRegions("", "r00,r00,r00")
	stopWriters()
	writes.requireAllWritesOnReplicas()
}

func TestRestoreKeepsVoterRules(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{RegionCount: 3, NoDelay: true}
	backup := filepath.Join(t.TempDir(), "backup")
	source := startCluster(t, config)
	source.runCommand("put", "r01/key", "value").requireExitCode(t, 0)
	source.runCommand("rule", "set", "r01/", "--voters", "r01,r02,r00", "--replicas", "5").requireExitCode(t, 0)
	source.waitForCompleteCut()
	source.runCommand("backup", backup).requireExitCode(t, 0)
	requireNoError(t, source.Stop())

	target := startRestoreTarget(t, config)
	target.runCommand("restore", backup).requireExitCode(t, 0)
	rules, err := target.client.ListRules(t.Context())
	requireNoError(t, err)
	restored := rules[slices.IndexFunc(rules, func(rule client.Rule) bool { return rule.Prefix == "r01/" })]
	requireEqual(t, "the voter regions", strings.Join(restored.VoterRegions, ","), "r01,r01,r02,r02,r00")
	requireNoError(t, target.Stop())

	// This cluster has neither the regions nor five zones.
	small := startRestoreTarget(t, devcluster.Config{})
	small.runCommand("restore", backup).requireMessage(t, 1, "rules lack their voter regions and replica count")
	small.runCommand("get", "r01/key").requireExitCode(t, 0)
}
