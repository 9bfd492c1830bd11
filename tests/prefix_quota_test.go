package tests

import (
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
