package tests

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// runDuringFaults repeats operation while each node in turn is killed or paused and cells
// split. It returns the number of runs, all of which must succeed.
func (c *testCluster) runDuringFaults(splitPrefix string, operation func(store *client.Client, runIndex int) error) (runCount int) {
	c.t.Helper()
	store, err := client.New(client.Config{Endpoints: c.ListEndpoints(), Timeout: 30 * time.Second, TLS: c.GetAdminFiles()})
	requireNoError(c.t, err)
	defer store.Close() //nolint:errcheck // It never fails.
	faultContext, endFaults := context.WithCancel(c.t.Context())
	defer endFaults()
	failures := make(chan error, 1)
	go func() {
		var err error
		for ; err == nil && faultContext.Err() == nil; runCount++ {
			err = operation(store, runCount)
		}
		failures <- err
	}()
	for index, name := range c.listNames() {
		c.runCommand("cell", "split", fmt.Sprintf("%s%d", splitPrefix, 3*index+1), "--timeout", "60s").requireExitCode(c.t, 0)
		if index == 1 {
			requireNoError(c.t, c.PauseNode(name))
			time.Sleep(time.Second)
			requireNoError(c.t, c.ResumeNode(name))
		} else {
			c.killNodes(name)
			time.Sleep(500 * time.Millisecond)
			c.restartNodes(name)
		}
		c.waitUntilReplicated()
	}
	endFaults()
	requireNoError(c.t, <-failures)
	return runCount
}

// TestImportAndRestoreSurviveFaults checks by the version counts that each batch takes effect exactly once.
func TestImportAndRestoreSurviveFaults(t *testing.T) {
	t.Parallel()
	const keyCount, repeatCount = 20_000, 3
	cluster := startCluster(t, devcluster.Config{})
	// Each repetition of the keys fills more than a chunk, so repeated keys are in different batches.
	text, values, padding := []byte("key,value,padding\n"), map[string]string{}, strings.Repeat("p", 220)
	order := rand.New(rand.NewPCG(1, 2)).Perm(keyCount)
	for repetition := range repeatCount {
		for _, index := range order {
			key := fmt.Sprintf("vm/%d", index)
			values[key] = fmt.Sprintf("%d of %d", repetition, index)
			text = fmt.Appendf(text, "%s,%s,%s\n", key, values[key], padding)
		}
	}
	directory := filepath.Join(t.TempDir(), "backup")
	var importCount, restoreCount int
	cluster.runDuringFaults("vm/", func(store *client.Client, runIndex int) error {
		if runIndex%2 == 0 {
			importCount++
			result, err := bulk.Import(t.Context(), store, strings.NewReader(string(text)), bulk.ImportOptions{WriteOptions: bulk.WriteOptions{RowsPerSecond: 100_000}})
			if err == nil && result != (bulk.WriteResult{RowCount: keyCount * repeatCount}) {
				return fmt.Errorf("the result of import %d is %+v", importCount, result)
			}
			return err
		}
		restoreCount++
		_, err := bulk.Backup(t.Context(), store, directory, bulk.BackupOptions{Snapshot: client.AsOf(store.GetHighestRevision())})
		if err != nil {
			return err
		}
		// The restore spreads any row that the import or the backup got wrong into the final state.
		result, err := bulk.Restore(t.Context(), store, directory, bulk.RestoreOptions{Prefix: new(""), Overwrite: true, RowsPerSecond: 100_000})
		if err == nil && result.WriteResult != (bulk.WriteResult{RowCount: keyCount}) {
			return fmt.Errorf("the result of restore %d is %+v", restoreCount, result)
		}
		for row, scanErr := range store.Scan(t.Context(), client.Range{}, client.AsOf(store.GetHighestRevision())) {
			if err == nil && (scanErr != nil || string(row.Value) != values[row.Key]) {
				err = fmt.Errorf("after restore %d, key %q has value %q; expected %q (error %w)", restoreCount, row.Key, row.Value, values[row.Key], scanErr)
			}
		}
		return errors.Join(err, os.RemoveAll(directory))
	})
	t.Logf("%d imports and %d restores", importCount, restoreCount)
	for key, row := range cluster.requireValues(values) {
		requireEqual(t, "the version of "+key, row.Version, uint64(importCount*repeatCount+restoreCount))
	}
	cluster.runCommand("verify").requireExitCode(t, 0)
}

func TestInterruptedOperationsAreNeverTakenAsComplete(t *testing.T) {
	t.Parallel()
	source, values := startCluster(t, devcluster.Config{RegionCount: 2, NoDelay: true}), map[string]string{}
	for index := range 3000 {
		values[fmt.Sprintf("r0%d/%d", index%2, index)] = fmt.Sprint(index)
	}
	source.writeValues(values)
	source.waitForCompleteCut()
	complete, failed, killed := filepath.Join(t.TempDir(), "complete"), t.TempDir(), t.TempDir()
	source.runCommand("backup", complete).requireExitCode(t, 0)

	// A partition blocks only the traffic between nodes. A backup reads from replicas directly, and must be whole.
	arguments := []string{"backup", "--endpoints", source.ListEndpoints("r00")[0], "--as-of", fmt.Sprint(source.client.GetHighestRevision())}
	requireWholeBackup := func() {
		t.Helper()
		partitioned := t.TempDir()
		runBinary(t, append(arguments, partitioned, "--timeout", "60s")...).requireExitCode(t, 0)
		restored := startRestoreTarget(t, devcluster.Config{})
		restored.runCommand("restore", partitioned, "--timeout", "60s").requireExitCode(t, 0)
		restored.requireValues(values)
	}
	requireNoError(t, source.Partition("r01"))
	// This backup starts before the gateway has noticed the partition, and the next one afterwards.
	requireWholeBackup()
	observer, err := client.New(client.Config{Endpoints: source.ListEndpoints("r00")[:1], TLS: source.GetAdminFiles()})
	requireNoError(t, err)
	defer observer.Close() //nolint:errcheck // It never fails.
	waitUntil(t, "the gateway of the backup reaches no node of r01", func() error {
		status, err := observer.GetStatus(t.Context())
		for _, node := range status.GetNodes() {
			if node.Region == "r01" && node.Live {
				return fmt.Errorf("%s is live", node.Name)
			}
		}
		return err
	})
	requireWholeBackup()

	// Without region r01, a backup writes the files of r00 and then waits.
	source.killNodes("r01-n0", "r01-n1", "r01-n2")
	process := exec.CommandContext(t.Context(), binaryPath, append(arguments, killed, "--timeout", "60s")...)
	requireNoError(t, process.Start())
	waitUntil(t, "the backup has a file", func() error {
		if entries, err := os.ReadDir(killed); len(entries) == 0 {
			return fmt.Errorf("%s is empty (error %w)", killed, err)
		}
		return nil
	})
	requireNoError(t, process.Process.Kill())
	_ = process.Wait() // It reports the signal.
	runBinary(t, append(arguments, failed, "--timeout", "2s")...).requireExitCode(t, 5)
	if entries, err := os.ReadDir(failed); err != nil || len(entries) > 0 {
		t.Fatalf("the failed backup left %v (error %v)", entries, err)
	}

	target := startCluster(t, devcluster.Config{})
	target.runCommand("restore", killed).requireMessage(t, 2, "is not a complete backup")

	// A restore that loses its cluster midway is not reported as refused, and a second one completes it.
	results := make(chan commandResult, 1)
	go func() {
		results <- target.runCommand("restore", complete, "--prefix", "", "--rate", "300", "--timeout", "3s")
	}()
	waitUntil(t, "the restore has written a row", func() error {
		_, err := target.client.Get(t.Context(), "r00/0")
		return err
	})
	target.killNodes(target.listNames()...)
	(<-results).requireExitCode(t, 6)
	target.restartNodes(target.listNames()...)
	counts := target.runCommand("restore", complete, "--prefix", "", "--timeout", "60s").parseObject(t)
	if rowCount, skippedCount := getInteger(t, counts, "row_count"), getInteger(t, counts, "skipped_count"); rowCount == 0 || skippedCount == 0 || rowCount+skippedCount != 3000 {
		t.Fatalf("the counts are %v; expected two positive ones that add up to 3000", counts)
	}
	target.requireValues(values)
}

func TestLongScanPinsItsSnapshot(t *testing.T) {
	t.Parallel()
	cluster, values := startCluster(t, devcluster.Config{Plan: provision.Plan{Retention: 5 * time.Second}}), map[string]string{}
	// The rows exceed what the stream and the node buffer.
	for index := range 40 {
		values[fmt.Sprintf("vm/%02d", index)] = strings.Repeat("v", 512<<10)
	}
	cluster.writeValues(values)
	snapshot := cluster.waitForCompleteCut()
	laterSnapshot, rowCount := cluster.waitForCompleteCut(), 0
	for row, err := range cluster.client.Scan(t.Context(), client.Prefix("vm/"), snapshot) {
		requireNoError(t, err)
		requireEqual(t, "the size of "+row.Key, len(row.Value), len(values[row.Key]))
		if rowCount++; rowCount > 1 {
			continue
		}
		cluster.runCommand("delete", "vm/39").requireExitCode(t, 0)
		waitUntil(t, "a later cut has expired", func() error {
			if _, err := cluster.client.Get(t.Context(), "vm/39", client.AtSnapshot(laterSnapshot)); !errors.Is(err, client.ErrExpired) {
				return fmt.Errorf("the error is %w", err)
			}
			return nil
		})
		time.Sleep(2 * time.Second) // Every node learns the new floor.
	}
	requireEqual(t, "the number of rows", rowCount, len(values))
	requireNoError(t, cluster.client.Close())
	pins, err := cluster.newClient().ListPins(t.Context())
	if err != nil || len(pins) > 0 {
		t.Fatalf("after the scan, the pins are %v (error %v); expected none", pins, err)
	}
}
