package tests

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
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

// recoverRootTwice recovers all groups from the first node of c, runs continueEarlier, and recovers them again from the
// second node. Each recovery adds a node and puts "key". It returns the stopped nodes of the earlier one, the added one first.
func (c *testCluster) recoverRootTwice(continueEarlier func() (addedNames []string)) (earlierNames []string) {
	names := c.listNames()
	recoverFrom := func(name, value string) (addedName string) {
		c.recoverGroups("--root")
		c.recoverGroups("--prefix", "")
		addedName = c.addNode("z-" + name)
		c.runWrite("put", "key", value, "--timeout", "1m")
		return addedName
	}
	c.runWrite("put", "key", "initial")
	c.waitUntilReplicated()
	c.killNodes(names[1:]...)
	earlierNames = append([]string{recoverFrom(names[0], "earlier"), names[0]}, continueEarlier()...)
	c.killNodes(earlierNames...)
	c.restartNodes(names[1])
	recoverFrom(names[1], "later")
	return earlierNames
}

// waitForKeyValue requires that the first successful get of "key" through the node with name returns expected.
func (c *testCluster) waitForKeyValue(name, expected string) {
	c.t.Helper()
	waitUntil(c.t, "node "+name+" serves the key", func() error {
		row, err := c.newClient(name).Get(c.t.Context(), "key")
		if err == nil {
			requireEqual(c.t, "value", string(row.Value), expected)
		}
		return err
	})
}

// abandonSupersededNode waits until the node with name has stopped serving, and then lets it join the later recovery.
func (c *testCluster) abandonSupersededNode(name string) {
	c.t.Helper()
	c.waitForLogRecord(name, "had missed an earlier recovery")
	if err := os.WriteFile(filepath.Join(c.getNode(name).DataDirectory, node.AbandonFileName), nil, 0o600); err != nil {
		c.t.Fatal(err)
	}
}

func TestOperatorCanKeepEarlierRecoveryOfRoot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	earlierNames := c.recoverRootTwice(func() []string { return nil })
	laterNames := []string{c.listNames()[1], c.listNames()[len(c.listNames())-1]}
	c.restartNodes(earlierNames...)
	for _, returned := range earlierNames {
		c.waitForLogRecord(returned, "had missed an earlier recovery")
	}
	c.killNodes(slices.Concat(laterNames, earlierNames)...)
	for _, returned := range earlierNames {
		paths, err := filepath.Glob(filepath.Join(c.getNode(returned).DataDirectory, "data-*", node.SupersededFileName))
		if err != nil || len(paths) != 1 || os.Remove(paths[0]) != nil {
			t.Fatalf("node %s has the marks %q (error %v); expected to remove one", returned, paths, err)
		}
	}
	c.restartNodes(earlierNames...)
	c.waitForKeyValue(earlierNames[0], "earlier")
}

// Both added nodes have the same ID, so the certificate of the earlier one fails each handshake.
func TestLaterRecoveryOfRootSupersedesOneThatItHasMissed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	for _, returned := range c.recoverRootTwice(func() []string { return nil }) {
		c.restartNodes(returned)
		c.abandonSupersededNode(returned)
		c.waitForKeyValue(returned, "later")
	}
}

func TestNodesOfMissedRecoveryOfRootReturnTogether(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	earlierNames := c.recoverRootTwice(func() []string { return nil })
	c.restartNodes(earlierNames...)
	for _, returned := range earlierNames {
		c.abandonSupersededNode(returned)
		c.waitForKeyValue(returned, "later")
	}
}

// waitForSavedDirectory returns once the directory on the disk of the node with name contains text.
func (c *testCluster) waitForSavedDirectory(name, text string) {
	c.t.Helper()
	waitUntil(c.t, "node "+name+" has saved "+text, func() error {
		paths, err := filepath.Glob(filepath.Join(c.getNode(name).DataDirectory, "data-*", "directory"))
		if err != nil || len(paths) != 1 {
			return fmt.Errorf("the saved directories are %q (error %w); expected one", paths, err)
		}
		if saved, err := os.ReadFile(paths[0]); !bytes.Contains(saved, []byte(text)) {
			return fmt.Errorf("%s lacks it (error %w)", paths[0], err)
		}
		return nil
	})
}

// The earlier recovery has revoked the certificates of the later one, and so believes none of its messages.
func TestRecoveriesOfRootThatRefuseEachOthersCertificatesStayApart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	names := c.listNames()
	earlierNames := c.recoverRootTwice(func() []string {
		replacement := c.addNode("z1")
		c.runCommand("node", "decommission", names[1]).requireExitCode(t, 0)
		// A node that restarts without the revocation learns of the later recovery, and tells the others.
		for _, name := range slices.Concat(names[:1], c.listNames()[len(names):]) {
			c.waitForSavedDirectory(name, `"revoked_at"`)
		}
		return []string{replacement}
	})
	c.waitForKeyValue(names[1], "later")
	// The certificate of the node that the later recovery has added is not revoked.
	c.killNodes(c.listNames()[len(c.listNames())-1])
	c.restartNodes(earlierNames...)
	c.waitForLogRecord(names[0], "rejected peer handshake")
	c.waitForKeyValue(names[0], "earlier")
	c.restartNodes(c.listNames()[len(c.listNames())-1])
	c.waitForKeyValue(names[1], "later")
}

// The earlier nodes know no other node of the later recovery than its source.
func TestEarlierRecoveryOfRootEndsWhileSourceOfLaterOneIsDown(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]devcluster.Config{"plain": {}, "tls": {UsesTLS: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, config)
			names := c.listNames()
			earlierNames := c.recoverRootTwice(func() []string {
				added := c.addNode("z1")
				// Without TLS, it hears of the later recovery only from a node that knows it.
				c.waitForSavedDirectory(names[0], added)
				return []string{added}
			})
			laterName := c.listNames()[len(c.listNames())-1]
			c.killNodes(names[1], laterName)
			c.restartNodes(earlierNames...)
			// Under TLS, a node that has reached no peer since its start refuses all calls, also a join.
			for _, returned := range earlierNames {
				c.waitForKeyValue(returned, "earlier")
			}
			c.restartNodes(laterName)
			for _, returned := range earlierNames {
				c.waitForLogRecord(returned, "had missed an earlier recovery")
			}
		})
	}
}

func TestEarlierRecoveryOfRootReturnsWhileSourceOfLaterOneIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	names := c.listNames()
	earlierNames := c.recoverRootTwice(func() []string { return []string{c.addNode("z1")} })
	c.killNodes(names[1])
	c.restartNodes(earlierNames...)
	c.waitForLogRecord(names[0], "had missed an earlier recovery")
	for _, returned := range earlierNames {
		waitUntil(t, "node "+returned+" no longer serves the earlier value", func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if row, err := c.newClient(returned).Get(ctx, "key"); err == nil {
				return fmt.Errorf("the value is %q", row.Value)
			}
			return nil
		})
	}
}

// The only survivor has a replica of the later recovery, and its abandoned disk has one of the earlier.
func TestOperatorChoosesSourceAfterMissedRecoveryOfRoot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	survivor := c.recoverRootTwice(func() []string { return nil })[1]
	c.restartNodes(survivor)
	c.abandonSupersededNode(survivor)
	waitUntil(t, "the survivor votes in each group", func() error {
		status, err := c.newClient(survivor).GetStatus(t.Context())
		if err == nil && (len(status.Root.Voters) < 3 || slices.ContainsFunc(status.Cells, func(cell *cutlinev1.CellStatus) bool { return len(cell.Replicas) < 3 })) {
			return fmt.Errorf("the status is %v", status)
		}
		return err
	})
	c.killNodes(c.listNames()[1], c.listNames()[len(c.listNames())-1])
	c.recoverGroups("--root")
	var abandonedName string
	for _, planned := range c.runCommand("recover", "--prefix", "key").requireExitCode(t, 0).parseLines(t) {
		if getField[string](t, planned, "state") == "needs_source" {
			for _, choice := range getField[[]any](t, planned, "choices") {
				if fields := choice.(map[string]any); fields["has_unknown_recovery"] == true {
					abandonedName = fields["name"].(string)
				}
			}
		}
	}
	if !strings.HasPrefix(abandonedName, survivor+":") {
		t.Fatalf("the choice of the unknown recovery is %q; expected a checkpoint on node %s", abandonedName, survivor)
	}
	c.runCommand("recover", "--prefix", "key", "--source", "unknown").requireMessage(t, 2, "expected NODE or NODE:PATH")
	c.recoverGroups("--prefix", "key", "--source", abandonedName, "--replace-source")
	c.waitForKeyValue(survivor, "earlier")
}
