package tests

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestAscendingKeysWithTTLKeepBoundedCellCount(t *testing.T) {
	t.Parallel()
	// A cell is full after about 2 s, and can merge once its keys and their history have expired.
	const splitCount, maxCellCount = 7, 5
	c := startCluster(t, devcluster.Config{
		Plan:            provision.Plan{CellCount: 1, Retention: time.Second},
		ServerArguments: []string{"--split-size", "4MiB", "--merge-after", "1s"},
	})
	ctx := newContext(t, 4*waitTimeout)
	_, err := c.client.Put(ctx, "permanent", []byte("value"))
	requireNoError(t, err)
	seenIDs, value := make(map[uint64]bool), make([]byte, 128<<10)
	waitForCellCount := func(maxCount int) {
		waitUntil(t, fmt.Sprintf("there are at most %d cells", maxCount), func() error {
			cells := c.getStatus().Cells
			for _, cell := range cells {
				seenIDs[cell.Id] = true
			}
			if len(cells) > maxCount {
				return fmt.Errorf("%d of %d are left", len(cells), len(seenIDs))
			}
			return nil
		})
	}
	ticker := time.NewTicker(40 * time.Millisecond)
	defer ticker.Stop()
	for index := 0; len(seenIDs) <= splitCount; index++ {
		<-ticker.C
		_, err := c.client.Put(ctx, fmt.Sprintf("events/%08d", index), value, client.WithTTL(3*time.Second))
		requireNoError(t, err)
		if index%10 == 0 {
			waitForCellCount(maxCellCount)
		}
	}
	waitForCellCount(1)
	c.runCommand("get", "permanent").requireExitCode(t, 0)
	c.runCommand("verify").requireExitCode(t, 0)
}

func TestKeyGroupIsDeclaredAcrossMergedBoundary(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{Plan: provision.Plan{CellCount: 1}}), newContext(t, waitTimeout)
	for _, key := range []string{"t/a/m", "u"} {
		c.runCommand("cell", "split", key).requireExitCode(t, 0)
	}
	c.runWrite("put", "t/a/x", "old")
	for index := range 9 {
		_, err := c.client.Put(ctx, fmt.Sprint("u/", index), make([]byte, 1<<20))
		requireNoError(t, err)
	}
	c.runCommand("rule", "set", "t/", "--group-depth", "2").requireMessage(t, 2, "cutline cell merge")
	for range 2 {
		c.runCommand("cell", "merge", "t/a/m").requireExitCode(t, 0)
	}
	c.runCommand("rule", "set", "t/", "--group-depth", "2").requireExitCode(t, 0)
	c.runCommand("txn", "put", "t/a/b", "1", "put", "t/a/y", "2").requireExitCode(t, 0)
	c.runCommand("get", "t/a/x").requireExitCode(t, 0)

	if _, err := c.client.MergeCell(ctx, "u"); !errors.Is(err, client.ErrConditionFailed) {
		t.Fatalf("the merge of a cell with 9 MiB returns %v", err)
	}
	c.runCommand("cell", "split", "u/5").requireExitCode(t, 0)
	for _, key := range []string{"u", "u/5"} {
		c.runCommand("cell", "merge", key).requireExitCode(t, 0)
	}
	c.runCommand("rule", "set", "q/", "--quota", "1MiB", "--wait").requireExitCode(t, 0)
	waitUntil(t, "the boundary of the quota is refused", func() error {
		if _, err := c.client.MergeCell(ctx, "q/"); !errors.Is(err, client.ErrInvalid) {
			return errors.Join(errors.New("the merge has another result"), err)
		}
		return nil
	})
	c.runCommand("verify").requireExitCode(t, 0)
}
