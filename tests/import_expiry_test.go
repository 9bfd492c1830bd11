package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestImportMakesNoExportedKeyPermanent(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{}), newContext(t, waitTimeout)
	leaseID := getField[string](t, c.runCommand("lease", "grant", "--ttl", "1h").requireExitCode(t, 0).parseObject(t), "lease")
	lease, err := client.ParseLeaseID(leaseID)
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "export")
	for key, option := range map[string]client.WriteOption{"ttl": client.WithTTL(time.Hour), "leased": client.WithLease(lease)} {
		revision, err := c.client.Put(ctx, key, []byte("value"), option)
		requireNoError(t, err)
		asOf := fmt.Sprint(revision)
		cut := fmt.Sprint(getInteger(t, c.runCommand("cut", "wait", key, asOf).requireExitCode(t, 0).parseObject(t), "cut"))
		for _, arguments := range [][]string{
			{"get", key}, {"list", key}, {"list", key, "--output", "csv"}, {"history", key},
			{"scan", key, "--as-of", asOf}, {"scan", key, "--as-of", asOf, "--output", "csv"},
			{"diff", key, "--from-as-of", fmt.Sprint(revision - 1), "--to-as-of", asOf},
			{"changes", key, "--from-cut", "0", "--to-cut", cut},
		} {
			lines := slices.Collect(strings.Lines(c.runCommand(arguments...).requireExitCode(t, 0).stdout))
			lines = slices.DeleteFunc(lines, func(line string) bool { return strings.Contains(line, "end_of_cut") })
			requireNoError(t, os.WriteFile(path, []byte(strings.Join(lines, "")), 0o600))
			if result := c.runCommand("import", path).requireExitCode(t, 2); !strings.Contains(result.stderr, fmt.Sprintf("key %q has the", key)) {
				t.Errorf("the import of %q does not name the row: %v", arguments, result)
			}
		}
		c.runCommand("import", path, "--drop-expiry").requireExitCode(t, 0)
		row, err := c.client.Get(ctx, key)
		requireNoError(t, err)
		requireEqual(t, "the key is permanent", row.ExpiresAt == 0 && row.Lease == 0, true)
	}
}
