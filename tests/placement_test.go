package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/tools/checker/recorder"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func (c *testCluster) addNode(zone string) string {
	c.t.Helper()
	added, err := c.AddNode("", zone)
	requireNoError(c.t, err)
	c.waitForStatus(added.Name+" has joined", func(status *cutlinev1.Status) bool { return findNode(status, added.Name).GetLive() })
	return added.Name
}

func (c *testCluster) waitForStatus(description string, matches func(*cutlinev1.Status) bool) {
	c.t.Helper()
	waitUntil(c.t, description, func() error {
		status, err := c.client.GetStatus(c.t.Context())
		if err == nil && !matches(status) {
			err = fmt.Errorf("the status is %v", status)
		}
		return err
	})
}

// findNode returns nil if status has no node with name.
func findNode(status *cutlinev1.Status, name string) *cutlinev1.NodeStatus {
	if index := slices.IndexFunc(status.Nodes, func(node *cutlinev1.NodeStatus) bool { return node.Name == name }); index >= 0 {
		return status.Nodes[index]
	}
	return nil
}

func isRecovered(status *cutlinev1.Status) bool { return recorder.CheckRecovered(status) == nil }

func (c *testCluster) waitUntilReplicasAreDeleted(name string) {
	c.t.Helper()
	waitUntil(c.t, "the replicas of "+name+" are deleted", func() error {
		paths, err := filepath.Glob(filepath.Join(c.getNode(name).DataDirectory, "data-*", "groups", "*"))
		if err == nil && len(paths) > 0 {
			err = fmt.Errorf("%q remain", paths)
		}
		return err
	})
}

// pinRows writes and pins some rows. The result requires that every replica still has them.
func (c *testCluster) pinRows() (requirePinnedRows func()) {
	c.t.Helper()
	key, revision := c.newWriteLog().putKeys(c.client, c.listPrefixes(""), 5)
	cut, err := c.client.WaitForCut(c.t.Context(), key, revision)
	requireNoError(c.t, err)
	c.runCommand("pin", "create", "before", "--cut", fmt.Sprint(cut.Number)).requireExitCode(c.t, 0)
	expected, err := c.client.Digest(c.t.Context(), client.Range{}, client.AtPin("before"))
	requireNoError(c.t, err)
	return func() {
		c.t.Helper()
		summary := c.runCommand("verify", "--pin", "before").parseObject(c.t)
		requireEqual(c.t, "row_count", uint64(getInteger(c.t, summary, "row_count")), expected.RowCount)
		actual, err := c.client.Digest(c.t.Context(), client.Range{}, client.AtPin("before"))
		requireNoError(c.t, err)
		requireEqual(c.t, "the digest of the pin", actual, expected)
	}
}

func TestGrowDestroyAndDecommission(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{Plan: provision.Plan{CellCount: 6, Retention: 10 * time.Second}, ServerArguments: []string{"--replace-after", "2s"}})
	requirePinnedRows := c.pinRows()
	destroyed, decommissioned := "r00-n0", "r00-n1"
	c.runCommand("node", "decommission", decommissioned).requireExitCode(t, 4)
	c.runCommand("node", "decommission", "missing").requireExitCode(t, 3)
	c.recordAndVerify(1, func() {
		added := []string{c.addNode(""), c.addNode(""), c.addNode("")}
		c.waitForStatus("the added nodes have replicas", func(status *cutlinev1.Status) bool {
			return !slices.ContainsFunc(added, func(name string) bool { return findNode(status, name).ReplicaCount < 2 })
		})
		requirePinnedRows()

		c.killNodes(destroyed)
		requireNoError(t, os.RemoveAll(c.getNode(destroyed).DataDirectory))
		c.waitForStatus("the destroyed node is replaced", func(status *cutlinev1.Status) bool {
			return isRecovered(status) && findNode(status, destroyed).ReplicaCount == 0
		})
		requirePinnedRows()

		for _, name := range []string{destroyed, decommissioned} {
			requireEqual(t, "state", getField[string](t, c.runCommand("node", "decommission", name).parseObject(t), "state"), "decommissioned")
		}
	})
	requirePinnedRows()
	c.waitUntilReplicasAreDeleted(decommissioned)
	c.waitForStatus("both nodes have left", func(status *cutlinev1.Status) bool { return len(status.Nodes) == 4 && !c.IsRunning(decommissioned) })
	runBinary(t, c.getNode(decommissioned).Command[1:]...).requireExitCode(t, 2)
}

func TestZoneOutageKeepsSpreadAndIsReported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{ServerArguments: []string{"--replace-after", "1s"}})
	const stopped, other = "r00-n2", "r00-n1"
	spare := c.addNode("z0")
	c.runCommand("node", "safe-to-stop", stopped, "--wait", "30s").requireExitCode(t, 0)
	c.runCommand("node", "safe-to-stop", stopped, other).requireExitCode(t, 4)
	c.runCommand("node", "safe-to-stop", "missing").requireExitCode(t, 3)

	c.killNodes(stopped)
	writes := c.newWriteLog()
	writes.putKeys(c.client, c.listPrefixes(""), 3)
	c.runCommand("node", "safe-to-stop", other).requireExitCode(t, 4)
	// Several times the replacement delay.
	time.Sleep(4 * time.Second)
	status := c.getStatus()
	for _, cell := range status.Cells {
		if cell.State != cutlinev1.CellState_CELL_STATE_DEGRADED || !slices.Contains(cell.Replicas, stopped) {
			t.Fatalf("cell %v is not degraded, or has given up zone z2 for %s", cell, spare)
		}
	}
	if len(status.Warnings) != 1 || !strings.Contains(status.Warnings[0], "zone z2") {
		t.Fatalf("the warnings are %q; expected one that names zone z2", status.Warnings)
	}

	c.addNode("z2")
	c.waitForStatus("the new node has replaced the stopped one", func(status *cutlinev1.Status) bool { return isRecovered(status) && len(status.Warnings) == 0 })
	c.restartNodes(stopped)
	c.waitUntilReplicasAreDeleted(stopped)
	writes.requireAllWrites(c.newClient(stopped))
}

func TestRuleMovesPrefixToAnotherRegion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 2, Plan: provision.Plan{CellCount: 3}})
	requirePinnedRows, prefix := c.pinRows(), c.listPrefixes("r00")[0]
	for _, invalid := range [][]string{{prefix}, {prefix, "--region", "missing"}, {"", "--region", ""}, {prefix, "--retention", "-1s"}} {
		c.runCommand(append([]string{"rule", "set"}, invalid...)...).requireExitCode(t, 2)
	}
	c.runCommand("rule", "delete", prefix).requireExitCode(t, 3)
	requireRegion := func(expected string) {
		t.Helper()
		c.waitForStatus("the prefix is a cell of "+expected, func(status *cutlinev1.Status) bool {
			return isRecovered(status) && slices.ContainsFunc(status.Cells, func(cell *cutlinev1.CellStatus) bool {
				return client.Between(string(cell.Start), string(cell.End)) == client.Prefix(prefix) && cell.Region == expected && strings.HasPrefix(cell.Leader, expected)
			})
		})
		requirePinnedRows()
	}
	c.recordAndVerify(1, func() {
		c.runCommand("rule", "set", prefix, "--retention", "2h").requireExitCode(t, 0)
		rule := c.runCommand("rule", "set", prefix, "--region", "r01", "--wait").parseObject(t)
		requireEqual(t, "retention_ms", getInteger(t, rule, "retention_ms"), 2*time.Hour.Milliseconds())
		requireRegion("r01")
		c.runCommand("rule", "delete", prefix).requireExitCode(t, 0)
		requireRegion("r00")
	})
	// The first lease that region r01 grants to the recorder adds a rule. The rules of transfers cannot be deleted.
	rules := slices.DeleteFunc(c.runCommand("rule", "list").parseLines(t), func(rule jsonObject) bool {
		rulePrefix := getField[string](t, rule, "prefix")
		return rulePrefix == string(lease.BuildRegionPrefix("r01")) || strings.HasSuffix(rulePrefix, "check-") && rule["cross_cell"] == true
	})
	requireEqual(t, "the number of rules", len(rules), 3)
}
