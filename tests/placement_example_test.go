package tests

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

// placementExample is the path of the binary of examples/placement.
type placementExample string

func (binary placementExample) runCommand(c *testCluster, arguments ...string) (string, error) {
	arguments = append([]string{"-endpoints", strings.Join(c.ListEndpoints(), ",")}, arguments...)
	output, err := exec.CommandContext(c.t.Context(), string(binary), arguments...).CombinedOutput()
	return string(output), err
}

// requireBill requires a bill for coreCount cores in total. It repeats only a bill whose reads were refused.
func (binary placementExample) requireBill(c *testCluster, coreCount int) {
	var bill string
	waitUntil(c.t, "a bill is printed", func() (err error) {
		bill, err = binary.runCommand(c, "bill")
		if err != nil && (strings.Contains(bill, "quota") && strings.Contains(bill, "cores") || strings.Contains(bill, "the index")) {
			c.t.Fatalf("a cut holds a part of a transaction: %s", bill)
		}
		return err
	})
	billedCount := 0
	for _, line := range strings.Split(strings.TrimSpace(bill), "\n")[1:] {
		var owner string
		var ownedCount int
		_, err := fmt.Sscanf(line, "%s %d cores", &owner, &ownedCount)
		requireNoError(c.t, err)
		billedCount += ownedCount
	}
	requireEqual(c.t, "the number of billed cores", billedCount, coreCount)
}

func TestPlacementExampleBillsWholeTransfers(t *testing.T) {
	t.Parallel()
	const vmCount, ownerCount, coreCount = 8, 4, 8 * 16
	example := placementExample(filepath.Join(t.TempDir(), "placement"))
	if output, err := exec.Command("go", "build", "-o", string(example), "../examples/placement").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	c := startCluster(t, devcluster.Config{})
	requireResult := func(succeeds bool, arguments ...string) {
		if output, err := example.runCommand(c, arguments...); (err == nil) != succeeds {
			t.Fatalf("%v ended with error %v: %s", arguments, err, output)
		}
	}
	requireResult(true, "init")
	// The first steps of the README leave this key.
	c.runCommand("put", "quota/a", "3").requireExitCode(t, 0)
	for index := range vmCount {
		requireResult(true, "create", fmt.Sprint("vm-", index), fmt.Sprint("owner-", index%ownerCount), "16")
	}
	requireResult(false, "create", "vm-0", "owner-1", "1")
	requireResult(false, "create", "vm-large", "owner-1", "33")
	c.waitForCompleteCut()

	var transferCount atomic.Int64
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isStopped.Store(true)
	for range 3 {
		workers.Go(func() {
			for !isStopped.Load() {
				name, owner := fmt.Sprint("vm-", rand.IntN(vmCount)), fmt.Sprint("owner-", rand.IntN(ownerCount))
				if _, err := example.runCommand(c, "transfer", name, owner); err == nil {
					transferCount.Add(1)
				}
			}
		})
	}
	for _, name := range c.listNames() {
		c.killNodes(name)
		expectedCount := transferCount.Load() + 50
		waitUntil(t, "further transfers have succeeded", func() error {
			example.requireBill(c, coreCount)
			if count := transferCount.Load(); count < expectedCount {
				return fmt.Errorf("%d of %d have", count, expectedCount)
			}
			return nil
		})
		c.restartNodes(name)
		c.waitUntilReplicated()
	}
	c.runCommand("verify").requireExitCode(t, 0)
	c.runCommand("verify", "--as-reported").requireExitCode(t, 0)
	c.runCommand("rule", "delete", "placement/vm/").requireExitCode(t, 2)

	backupDirectory := c.createBackup()
	isStopped.Store(true)
	restored := startRestoreTarget(t, devcluster.Config{})
	restored.runCommand("restore", backupDirectory).requireExitCode(t, 0)
	restored.waitForCompleteCut()
	example.requireBill(restored, coreCount)
	requireEqual(t, "the restored declaration", restored.getEffectiveRule("placement/vm/").CrossCell, true)
}
