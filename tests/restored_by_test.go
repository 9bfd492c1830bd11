package tests

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestHistoryNamesWhoRestoredRow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	alice := c.newPrincipal("alice", c.ListEndpoints(), "policy/", "write")
	operator := c.newPrincipal("operator", c.ListEndpoints(), "policy/", "write")
	lease := getField[string](t, alice.runCommand("lease", "grant", "--ttl", "1h").parseObject(t), "lease")
	alice.runCommand("put", "policy/plain", "owner").requireExitCode(t, 0)
	alice.runCommand("put", "policy/leased", "owner", "--lease", lease).requireExitCode(t, 0)
	directory := c.createBackup()

	c.runCommand("delete", "--prefix", "policy/").requireExitCode(t, 0)
	c.runCommand("restore", directory, "--prefix", "policy/").requireExitCode(t, 0)
	c.runCommand("restore", directory, "--prefix", "policy/", "--overwrite").requireExitCode(t, 0)
	operator.runCommand("restore", directory, "--prefix", "policy/plain", "--overwrite").requireExitCode(t, 0)
	alice.runCommand("put", "policy/leased", "viewer").requireExitCode(t, 0)

	requireAuthors := func() {
		t.Helper()
		for key, expected := range map[string][]string{
			// Only an administrator of all keys may name another writer.
			"policy/plain":  {"alice <nil>", "admin <nil>", "alice admin", "alice admin", "operator operator"},
			"policy/leased": {"alice <nil>", "admin <nil>", "alice admin", "alice admin", "alice <nil>"},
		} {
			var actual []string
			for _, change := range c.runCommand("history", key).parseLines(t) {
				actual = append(actual, fmt.Sprintf("%v %v", change["principal"], change["restored_by"]))
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("the principals and restorers of %s are %q; expected %q", key, actual, expected)
			}
		}
	}
	requireAuthors()
	text := c.runCommand("history", "policy/plain", "--output", "text").requireExitCode(t, 0).stdout
	requireEqual(t, "the count of restored rows in "+text, strings.Count(text, "\tput\talice (restored by admin)\tpolicy/plain\t"), 2)

	// The versions pass through the WAL, the history files and a split.
	c.runCommand("cell", "split", "policy/m").requireExitCode(t, 0)
	c.killNodes(c.listNames()...)
	c.restartNodes(c.listNames()...)
	requireAuthors()
}
