package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestArchiveNeedsAdministratorAndReportsFailures(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	path := filepath.Join(c.directory, "archive")
	setArguments := []string{"archive", "set", "file://" + path, "--region", "r00"}
	tenant := c.newPrincipal("tenant", c.ListEndpoints(), "tenant/", "admin", "", "read")
	for _, arguments := range [][]string{setArguments, {"archive", "status"}, {"archive", "disable", "--region", "r00"}} {
		if result := tenant.runCommand(arguments...); result.exitCode == 0 || !strings.Contains(result.stderr, "permission denied") {
			t.Fatalf("%v of a tenant gives %v", arguments, result)
		}
	}
	c.runCommand("archive", "set", "file://"+c.directory, "--region", "r00").requireExitCode(t, 2)
	c.runCommand(append(setArguments, "--interval", "200ms", "--retention", "30d")...).requireExitCode(t, 0)
	kept := c.runCommand(setArguments...).parseObject(t)
	requireEqual(t, "the retention after a change without it", getInteger(t, kept, "retention_ms"), 30*24*3600*1000)

	waitForStatus := func(expectedError string) {
		cutNumber := int64(c.waitForCompleteCut().GetCut())
		waitUntil(t, fmt.Sprintf("the status has the error %q", expectedError), func() error {
			status := c.runCommand("archive", "status").parseObject(t)
			message := getField[string](t, status, "error")
			isCurrent := message == "" && getInteger(t, status, "archived_cut") >= cutNumber && len(getField[[]any](t, status, "gaps")) == 0
			if isCurrent != (expectedError == "") || !strings.Contains(message, expectedError) {
				return fmt.Errorf("the status is %v", status)
			}
			return nil
		})
	}
	waitForStatus("")
	// Without its identity, the directory looks like the mount point of an absent file system.
	identityPath := filepath.Join(path, "archive.json")
	requireNoError(t, os.Rename(identityPath, identityPath+".moved"))
	waitForStatus("all nodes of the region must share")
	name := c.listNames()[0]
	c.waitForSeries(name, `cutline_archive_failing{archive_region="r00"}`, isPositive)
	c.waitForSeries(name, `cutline_archive_lag_seconds{archive_region="r00"}`, func(lag float64) bool { return lag > 2 })
	requireNoError(t, os.Rename(identityPath+".moved", identityPath))
	waitForStatus("")

	c.runCommand("archive", "disable", "--region", "r00").requireExitCode(t, 0)
	c.runCommand("archive", "disable", "--region", "r00").requireExitCode(t, 3)
}
