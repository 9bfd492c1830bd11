package tests

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// listRestoredFields describes the rows of the latest complete cut by the fields that a restore keeps.
func (c *testCluster) listRestoredFields() (rows []string) {
	c.t.Helper()
	access, err := c.client.ListAccess(c.t.Context(), "")
	requireNoError(c.t, err)
	addRow := func(row *cutlinev1.Row) bool {
		rows = append(rows, fmt.Sprintf("%s=%s version %d revision %d by %s", row.Key, row.Value, row.Version,
			cmp.Or(row.SourceRevision, row.Revision), access.Principals[row.Principal-1]))
		return true
	}
	requireNoError(c.t, c.client.ScanBorrowing(c.t.Context(), client.Range{}, c.waitForCompleteCut(), addRow))
	return rows
}

func TestRestoredChainServesTheSameClients(t *testing.T) {
	t.Parallel()
	source := startCluster(t, devcluster.Config{UsesTLS: true})
	former := source.newPrincipal("former", source.ListEndpoints(), "dns/", "write")
	writer := source.newPrincipal("writer", source.ListEndpoints(), "dns/", "write")
	for _, key := range []string{"dns/kept", "dns/kept", "dns/changed", "dns/deleted"} {
		former.runCommand("put", key, "first").requireExitCode(t, 0)
	}
	directory := t.TempDir()
	fullDirectory, incrementalDirectory := filepath.Join(directory, "full"), filepath.Join(directory, "incremental")
	source.runCommand("backup", fullDirectory, "--cut", fmt.Sprint(source.waitForCompleteCut().GetCut())).
		requireExitCode(t, 0)

	writer.runCommand("put", "dns/changed", "second").requireExitCode(t, 0)
	writer.runCommand("put", "dns/added", "second").requireExitCode(t, 0)
	writer.runCommand("delete", "dns/deleted").requireExitCode(t, 0)
	source.changeAccess("grant", "delete", "former", "dns/")
	source.changeAccess("limit", "set", "writer", "5000")
	source.runCommand("pin", "schedule", "create", "daily", "--prefix", "dns/", "--every", "day", "--ttl", "48h").
		requireExitCode(t, 0)
	summary := source.runCommand("backup", incrementalDirectory, "--incremental-from", fullDirectory,
		"--cut", fmt.Sprint(source.waitForCompleteCut().GetCut())).parseObject(t)
	requireEqual(t, "stored_row_count", getInteger(t, summary, "stored_row_count"), 3)

	// The restore writes nothing while the chain is broken.
	target := startRestoreTarget(t, devcluster.Config{UsesTLS: true})
	requireNoError(t, os.Rename(fullDirectory, fullDirectory+"-moved"))
	target.runCommand("restore", incrementalDirectory).requireMessage(t, 2, "read the parent")
	target.requireUnstartedRestore()
	requireNoError(t, os.Rename(fullDirectory+"-moved", fullDirectory))

	target.runCommand("restore", incrementalDirectory).requireExitCode(t, 0)
	if actual, expected := target.listRestoredFields(), source.listRestoredFields(); !slices.Equal(actual, expected) {
		t.Fatalf("the restored rows are %q; expected %q", actual, expected)
	}
	// The principals of a live cluster have other IDs.
	live := startCluster(t, devcluster.Config{UsesTLS: true})
	live.changeAccess("limit", "set", "other", "1")
	live.changeAccess("limit", "delete", "other")
	live.runCommand("restore", incrementalDirectory, "--prefix", "").requireExitCode(t, 0)
	if actual, expected := live.listRestoredFields(), source.listRestoredFields(); !slices.Equal(actual, expected) {
		t.Fatalf("the imported rows are %q; expected %q", actual, expected)
	}
	for _, line := range []string{"grant list", "limit list writer", "pin schedule list"} {
		list := func(c *testCluster) string {
			output := c.runCommand(strings.Fields(line)...).requireExitCode(t, 0).stdout
			return regexp.MustCompile(`"next_time":\d+`).ReplaceAllString(output, "")
		}
		requireEqual(t, line, list(target), list(source))
	}
}

func TestMirrorRegionTakesBackupWithoutRoot(t *testing.T) {
	t.Parallel()
	source := startCluster(t, devcluster.Config{RegionCount: 3, NoDelay: true, Plan: provision.Plan{CellCount: 5}})
	values := map[string]string{"r01/a": "mirrored", "r02/a": "local"}
	source.writeValues(values)
	source.runCommand("rule", "set", "r01/", "--mirror", "r03").requireMessage(t, 2, `region "r03"`)
	source.runCommand("rule", "set", "r01/", "--mirror", "r02", "--retention", "48h", "--wait").requireExitCode(t, 0)
	cutNumber := fmt.Sprint(source.waitForCompleteCut().GetCut())
	inRegion := "--endpoints=" + strings.Join(source.ListEndpoints("r02"), ",")
	waitUntil(t, "region r02 has the cut", func() error {
		for _, cell := range source.getStatus().Cells {
			for _, mirror := range cell.Mirrors {
				result := source.runCommand("get", "r01/a", "--cut", cutNumber, "--replica", mirror.Node, inRegion)
				if result.exitCode == 0 {
					return nil
				}
			}
		}
		return errors.New("no mirror answers")
	})
	for _, node := range source.ListNodes() {
		if node.Region != "r02" {
			source.killNodes(node.Name)
		}
	}

	target := startCluster(t, devcluster.Config{})
	for _, prefix := range []string{"r01/", "r02/"} {
		directory := filepath.Join(t.TempDir(), "backup")
		source.runCommand("backup", directory, "--prefix", prefix, "--cut", cutNumber, inRegion).
			requireMessage(t, 1, "the root had no majority")
		target.runCommand("restore", directory).requireExitCode(t, 0)
	}
	target.requireValues(values)
	rules, err := target.client.ListRules(t.Context())
	hasRetention := func(rule client.Rule) bool { return rule.Retention == 48*time.Hour }
	if err != nil || !slices.ContainsFunc(rules, hasRetention) {
		t.Fatalf("the rules are %+v, error %v; expected the retention of r01/", rules, err)
	}
}
