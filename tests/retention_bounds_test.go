package tests

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestPrefixAdministratorCannotEraseAuditTrail(t *testing.T) {
	t.Parallel()
	const prefix = "policy/acme/"
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	tenant := c.newPrincipal("tenant", c.ListEndpoints(), prefix, "admin")
	tenant.runCommand("put", prefix+"role", "owner").requireExitCode(t, 0)
	tenant.runCommand("rule", "set", prefix+"old/", "--retention", "2h").requireExitCode(t, 0)
	tenant.runCommand("rule", "set", prefix+"restored/", "--retention", "2h").requireExitCode(t, 0)
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	c.runCommand("backup", backupDirectory, "--cut", fmt.Sprint(c.waitForCompleteCut().GetCut()), "--prefix", prefix).requireExitCode(t, 0)
	tenant.runCommand("rule", "delete", prefix+"restored/").requireExitCode(t, 0)
	c.runCommand("rule", "set", "policy/", "--retention", "720h").requireExitCode(t, 0)
	c.runCommand("rule", "set", prefix+"legal/", "--retention", "1000h").requireExitCode(t, 0)
	c.runCommand("pin", "create", "audit", "--as-of", "9000-01-01T00:00:00Z", "--prefix", prefix).requireExitCode(t, 0)
	c.runCommand("pin", "schedule", "create", "close", "--prefix", prefix, "--every", "day", "--ttl", "1h").requireExitCode(t, 0)

	for _, arguments := range [][]string{
		{"rule", "set", prefix, "--retention", "2s"},
		{"rule", "set", prefix + "legal/", "--retention", "720h"},
		{"rule", "delete", prefix + "legal/"},
		{"pin", "delete", "audit"},
		{"pin", "schedule", "delete", "close"},
	} {
		tenant.runCommand(arguments...).requireMessage(t, 1, "wider")
	}
	tenant.runCommand("delete", prefix+"role").requireExitCode(t, 0)
	requireOmission(t, tenant.runCommand("restore", backupDirectory), `restored/" keeps its retention`)
	c.requireValues(map[string]string{prefix + "role": "owner"})
	for suffix, expectedHours := range map[string]time.Duration{"role": 720, "old/key": 720, "restored/key": 720, "legal/key": 1000} {
		requireEqual(t, "the retention of "+suffix, c.getEffectiveRule(prefix+suffix).Retention, expectedHours*time.Hour)
	}
	tenant.runCommand("rule", "set", prefix, "--retention", "800h").requireExitCode(t, 0)
	tenant.runCommand("rule", "delete", prefix).requireExitCode(t, 0)
}

func TestPrefixAdministratorCannotDeletePinByGrantingItsCreator(t *testing.T) {
	t.Parallel()
	const prefix = "policy/acme/"
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	tenant := c.newPrincipal("tenant", c.ListEndpoints(), prefix, "admin")
	operator := c.newPrincipal("operator", c.ListEndpoints(), "policy/", "admin")
	operator.runCommand("pin", "create", "audit", "--as-of", "9000-01-01T00:00:00Z", "--prefix", prefix).requireExitCode(t, 0)
	c.runCommand("grant", "delete", "operator", "policy/").requireExitCode(t, 0)
	tenant.runCommand("grant", "set", "operator", prefix, "admin").requireExitCode(t, 0)
	tenant.runCommand("pin", "delete", "audit").requireMessage(t, 1, "wider")
}
