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

func TestLaterRecoveryOfRootSupersedesOneThatItHasMissed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	names := c.listNames()
	recoverFrom := func(name, value string) {
		c.recoverGroups("--root")
		c.recoverGroups("--prefix", "")
		added := c.addNode("z-" + name)
		c.runWrite("put", "key", value, "--timeout", "1m")
		names = append(names, added)
	}
	c.runWrite("put", "key", "initial")
	c.waitUntilReplicated()
	c.killNodes(names[1:]...)
	recoverFrom(names[0], "earlier")
	c.killNodes(names[0], names[3])
	c.restartNodes(names[1])
	recoverFrom(names[1], "later")

	c.restartNodes(names[0], names[3])
	for _, returned := range []string{names[0], names[3]} {
		c.waitForLogRecord(returned, "the root was recovered again")
		waitUntil(t, "the node has joined again", func() error {
			row, err := c.newClient(returned).Get(t.Context(), "key")
			if err == nil {
				requireEqual(t, "value", string(row.Value), "later")
			}
			return err
		})
	}
}
