package tests

import (
	"testing"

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

// A snapshot would have all rows of an atomic import or restore, or none.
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
}
