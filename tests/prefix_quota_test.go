package tests

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestQuotasApplyToPrefixAdministrator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	tenant := c.newPrincipal("tenant", c.ListEndpoints(), "a/", "admin")
	tenant.runCommand("rule", "set", "a/1/", "--mirror", "r00").requireExitCode(t, 1)
	tenant.runCommand("rule", "set", "a/", "--mirror", "r00").requireExitCode(t, 0)
	tenant.runCommand("rule", "set", "a/1/", "--mirror", "r00").requireExitCode(t, 0)
	tenant.runCommand("rule", "delete", "a/").requireExitCode(t, 1)
	for name, exitCode := range map[string]int{"~other/audit": 1, "~tenant/audit": 0} {
		tenant.runCommand("pin", "create", name, "--prefix", "a/", "--as-of", "9000-01-01T00:00:00Z").requireExitCode(t, exitCode)
		tenant.runCommand("pin", "schedule", "create", name, "--prefix", "a/", "--every", "day", "--ttl", "1h").requireExitCode(t, exitCode)
	}
	c.runCommand("rule", "delete", "a/").requireExitCode(t, 0)
}

func TestTenantRestoresRowsOfRuleThatNeedsSplit(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, devcluster.Config{UsesTLS: true}), startCluster(t, devcluster.Config{UsesTLS: true})
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	source.runCommand("put", "a/1/key", "value").requireExitCode(t, 0)
	source.runCommand("rule", "set", "a/1/", "--mirror", "r00", "--group-depth", "3").requireExitCode(t, 0)
	source.runCommand("backup", backupDirectory, "--cut", fmt.Sprint(source.waitForCompleteCut().GetCut()), "--prefix", "a/").requireExitCode(t, 0)

	writer := target.newPrincipal("writer", target.ListEndpoints(), "a/", "write", "", "read")
	writer.runCommand("restore", backupDirectory).requireMessage(t, 1, "set the rule of prefix")
	tenant := target.newPrincipal("tenant", target.ListEndpoints(), "a/", "admin", "", "read")
	tenant.runCommand("restore", backupDirectory).requireMessage(t, 1, "1 rules lack their region and mirrors")
	target.requireValues(map[string]string{"a/1/key": "value"})
	// The rule exists, because of its group depth.
	tenant.runCommand("rule", "delete", "a/1/").requireExitCode(t, 0)
}

func TestRestoredGrantOfTenantPermitsNoSplit(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, devcluster.Config{UsesTLS: true}), startRestoreTarget(t, devcluster.Config{UsesTLS: true})
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	tenant := source.newPrincipal("tenant", source.ListEndpoints(), "a/", "admin")
	tenant.runCommand("grant", "set", "tenant", "a/1/", "admin").requireExitCode(t, 0)
	tenant.runCommand("rule", "set", "a/1/", "--mirror", "r00").requireExitCode(t, 1)
	source.runCommand("backup", backupDirectory, "--cut", fmt.Sprint(source.waitForCompleteCut().GetCut())).requireExitCode(t, 0)
	target.runCommand("restore", backupDirectory).requireExitCode(t, 0)
	tenant = target.newPrincipal("tenant", target.ListEndpoints())
	tenant.runCommand("rule", "set", "a/1/", "--mirror", "r00").requireExitCode(t, 1)
	tenant.runCommand("rule", "set", "a/", "--mirror", "r00").requireExitCode(t, 0)
}

func TestTenantRestoresRulesWithoutGrantForAllKeys(t *testing.T) {
	t.Parallel()
	source := startCluster(t, devcluster.Config{UsesTLS: true, RegionCount: 2, NoDelay: true})
	target := startCluster(t, devcluster.Config{UsesTLS: true})
	tenant := target.newPrincipal("tenant", target.ListEndpoints(), "r00/", "admin", "r01/", "admin")
	createBackup := func(mirror string) string {
		prefix, backupDirectory := mirror+"/", filepath.Join(t.TempDir(), "backup")
		source.runCommand("put", prefix+"key", "value").requireExitCode(t, 0)
		source.runCommand("rule", "set", prefix, "--mirror", mirror).requireExitCode(t, 0)
		source.runCommand("backup", backupDirectory, "--cut", fmt.Sprint(source.waitForCompleteCut().GetCut()), "--prefix", prefix).requireExitCode(t, 0)
		return backupDirectory
	}
	tenant.runCommand("restore", createBackup("r00")).requireExitCode(t, 0)
	// The mirror is the only setting of the rule.
	tenant.runCommand("rule", "delete", "r00/").requireExitCode(t, 0)
	tenant.runCommand("restore", createBackup("r01")).requireMessage(t, 1, "1 rules lack their region and mirrors, which the cluster rejects")
	target.requireValues(map[string]string{"r00/key": "value", "r01/key": "value"})
}
