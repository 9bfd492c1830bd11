package tests

import (
	"fmt"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestRestartedRootRefusesChangesUntilSilentZoneIsConfirmed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	names := c.listNames()
	setRule := []string{"rule", "set", "a/", "--retention", "2h", "--timeout", "5s"}
	c.killNodes(names...)
	c.restartNodes(names[:2]...)
	c.runWrite("put", "key", "1", "--timeout", "1m")
	waitUntil(t, "the refusal names the silent node", func() error {
		result := c.runCommand(setRule...)
		if result.requireExitCode(t, 5); !strings.Contains(result.stderr, "`cutline recover --root --stopped "+names[2]+"`") {
			return fmt.Errorf("the error is %q", result.stderr)
		}
		return nil
	})
	confirmation := c.runCommand("recover", "--root", "--stopped", names[2]).requireExitCode(t, 0).parseLines(t)
	requireEqual(t, "confirmed", getField[bool](t, confirmation[0], "confirmed"), true)
	c.runCommand(setRule...).requireExitCode(t, 0)
	c.runCommand("recover", "--root").requireMessage(t, 4, "nothing to recover")
}
