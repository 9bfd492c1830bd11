package tests

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// An atomic deletion that removes the later of two writes would remove the earlier one too.
func TestKnownBugDeleteRangeIsNotAtomic(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.runCommand("cell", "split", "vm/m").requireExitCode(t, 0)
	isFirstStep := true
	_, err := c.client.DeleteRange(t.Context(), client.Prefix("vm/"), func(int64) {
		if isFirstStep {
			isFirstStep = false
			c.runWrite("put", "vm/a", "earlier")
			c.runWrite("put", "vm/z", "later")
		}
	})
	requireNoError(t, err)
	c.requireValues(map[string]string{"vm/a": "earlier"})
}

// A snapshot would have all rows of an atomic import, restore or revert, or none.
func TestKnownBugImportAndRestoreAreNotAtomic(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.runCommand("cell", "split", "vm/m").requireExitCode(t, 0)
	requirePartialSnapshot := func(arguments ...string) {
		t.Helper()
		writeRows := func() (int64, int64) {
			_, err := c.client.DeleteRange(t.Context(), client.Prefix("vm/"), func(int64) {})
			requireNoError(t, err)
			c.runCommand(arguments...).requireExitCode(t, 0)
			rows := c.requireValues(map[string]string{"vm/a": "1", "vm/z": "1"})
			return rows["vm/a"].Revision, rows["vm/z"].Revision
		}
		// Two cells can take the same revision by chance, but not every time.
		leftRevision, rightRevision := writeRows()
		for attemptCount := 1; attemptCount < 5 && leftRevision == rightRevision; attemptCount++ {
			leftRevision, rightRevision = writeRows()
		}
		firstRevision, rowCount := min(leftRevision, rightRevision), 0
		for _, err := range c.client.Scan(t.Context(), client.Prefix("vm/"), client.AsOf(firstRevision)) {
			requireNoError(t, err)
			rowCount++
		}
		if rowCount != 1 {
			t.Fatalf("the first snapshot with a row of the %s has %d of its 2 rows; with both, the bug is fixed", arguments[0], rowCount)
		}
	}
	requirePartialSnapshot("import", writeTemporaryFile(t, "key,value\nvm/a,1\nvm/z,1\n"))
	directory := c.createBackup()
	requirePartialSnapshot("restore", directory, "--prefix", "vm/")
	c.pinAfterWrites("complete", "other")
	c.runCommand("delete", "other").requireExitCode(t, 0)
	requirePartialSnapshot("revert", "vm/", "--to-pin", "complete")
}

// A probe costs one unit for each cell. At 1 unit per second on each of three nodes, one of 12 cells exceeds
// MaxStaleness on any machine.
func TestKnownBugRateLimitAgesIdleCacheOfManyCells(t *testing.T) {
	t.Parallel()
	const cellCount = 12
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	for index := 1; index < cellCount; index++ {
		c.runCommand("cell", "split", fmt.Sprintf("policy/%02d", index)).requireExitCode(t, 0)
	}
	reader := c.newPrincipal("reader", c.ListEndpoints(), "policy/", "read")
	cache, err := reader.NewCache(t.Context(), "policy/", client.CacheOptions{MaxStaleness: 3 * time.Second})
	requireNoError(t, err)
	defer cache.Close()
	c.changeAccess("limit", "set", "reader", "1")
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if _, err := cache.Get(t.Context(), "policy/00"); errors.Is(err, client.ErrRefused) {
			return
		}
	}
	t.Fatal("the cache has stayed within its bound, so the bug is fixed")
}
