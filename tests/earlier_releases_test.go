package tests

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

var releaseDirectory = flag.String("earlier-releases", "", "the `DIRECTORY` with the binaries cutline-RELEASE")

const (
	// previousRelease is the oldest release that can share a cluster with this one.
	previousRelease = "14cca3b"
	// latestRelease is the commit of release 0.4.
	latestRelease = "a6f3282a"
)

func getReleasePath(t *testing.T, release string) string {
	if *releaseDirectory == "" {
		t.Skip("make test-upgrade runs it")
	}
	return filepath.Join(*releaseDirectory, "cutline-"+release)
}

// installBinary makes the nodes that start from linkPath run the binary at targetPath.
func installBinary(t *testing.T, linkPath, targetPath string) {
	requireNoError(t, os.RemoveAll(linkPath))
	requireNoError(t, os.Symlink(targetPath, linkPath))
}

func (c *testCluster) waitForLogRecord(name, expected string) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("node %s has logged %q", name, expected), func() error {
		if log, err := os.ReadFile(c.getNode(name).LogFile); !bytes.Contains(log, []byte(expected)) {
			return fmt.Errorf("the log lacks it (error %w)", err)
		}
		return nil
	})
}

// runRelease is runCommand with the binary at path.
func (c *testCluster) runRelease(path string, arguments ...string) commandResult {
	c.t.Helper()
	arguments = append(listTLSArguments(c.GetAdminFiles()), arguments...)
	return runBinaryAt(c.t, path, append([]string{"--endpoints", strings.Join(c.ListEndpoints(), ",")}, arguments...)...)
}

func TestEarlierReleaseIsUpgradedUnderLoad(t *testing.T) {
	t.Parallel()
	// In previousRelease, transactions across cells need the end of the upgrade.
	for release, accountCount := range map[string]int{previousRelease: 0, latestRelease: 3} {
		t.Run(release, func(t *testing.T) { upgradeUnderLoad(t, release, accountCount) })
	}
}

func upgradeUnderLoad(t *testing.T, release string, accountCount int) {
	t.Parallel()
	previousPath, linkPath := getReleasePath(t, release), filepath.Join(t.TempDir(), "cutline")
	installBinary(t, linkPath, previousPath)
	c := startCluster(t, devcluster.Config{Binary: linkPath, RegionCount: 2, NoDelay: true, Plan: provision.Plan{CellCount: 4}})
	c.splitCount = 8
	replaceBinary := func(name, path string) {
		c.runCommand("node", "safe-to-stop", name, "--wait", "60s").requireExitCode(t, 0)
		requireNoError(t, c.StopNode(name))
		installBinary(t, linkPath, path)
		c.restartNodes(name)
		c.waitUntilReplicated()
	}
	names := c.listNames()
	c.accountCount = accountCount
	c.recordAndVerify(1, func() {
		// The first node goes back once, as an operator may until all nodes are upgraded.
		replaceBinary(names[0], binaryPath)
		replaceBinary(names[0], previousPath)
		for _, name := range names {
			replaceBinary(name, binaryPath)
			time.Sleep(2 * time.Second) // The load runs on each mixture of releases.
		}
		for _, name := range names {
			c.waitForLogRecord(name, fmt.Sprintf(`enabled a feature level" feature_level=%d`, directory.MaxAutomaticFeatureLevel))
		}
	})
	c.runCommand("verify").requireExitCode(t, 0)

	requireNoError(t, c.StopNode(names[0]))
	runBinaryAt(t, previousPath, c.getNode(names[0]).Command[1:]...).requireMessage(t, 1, "release")
}

// Each node takes the locks from the leases that have used them through the previous node.
func TestEarlierReleaseSharesLocksWithUpgradedNode(t *testing.T) {
	t.Parallel()
	previousPath, linkPath := getReleasePath(t, previousRelease), filepath.Join(t.TempDir(), "cutline")
	installBinary(t, linkPath, previousPath)
	c, ctx := startCluster(t, devcluster.Config{Binary: linkPath}), t.Context()
	upgraded := c.listNames()[0]
	requireNoError(t, c.StopNode(upgraded))
	// The put makes another node lead the cell of the locks.
	_, err := c.client.Put(ctx, "lock/leader", nil)
	requireNoError(t, err)
	installBinary(t, linkPath, binaryPath)
	c.restartNodes(upgraded)
	// v0.3 records the first lock of a lease in one table, and the second in another.
	keys := []string{"lock/first \"\n\xff", "lock/second"}
	tokens := map[string]client.FencingToken{}
	for _, endpoint := range slices.Repeat(c.ListEndpoints(), 3) {
		store, err := client.New(client.Config{Endpoints: []string{endpoint}})
		requireNoError(t, err)
		t.Cleanup(func() { _ = store.Close() })
		granted, err := store.GrantLease(ctx, time.Hour)
		requireNoError(t, err)
		for _, key := range keys {
			revision, err := store.Put(ctx, key, nil, client.WithLease(granted.ID), client.IfRevision(tokens[key].Revision))
			requireNoError(t, err)
			if former, exists := tokens[key]; exists {
				_, err = store.Put(ctx, "data", nil, client.WithFence(former))
				requireErrorClass(t, "a put of the former holder", err, client.ErrConditionFailed)
			}
			tokens[key] = client.FencingToken{Lease: granted.ID, Key: key, Revision: revision}
			_, err = store.Put(ctx, "data", nil, client.WithFence(tokens[key]))
			requireNoError(t, err)
		}
	}
}

func TestEarlierReleaseConfirmsNoIgnoredRuleSetting(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{Binary: getReleasePath(t, previousRelease)})
	c.runCommand("rule", "set", "a/", "--cross-cell").requireMessage(t, 2, "has ignored cross_cell")
	c.runCommand("rule", "set", "a/", "--quota", "1GiB").requireMessage(t, 2, "has ignored quota_bytes")
	c.runCommand("rule", "set", "a/", "--quota", "0").requireExitCode(t, 0)
}

func TestEarlierReleaseWithoutLockQueueServesWaiters(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{Binary: getReleasePath(t, previousRelease)})
	c.startLockWaiters("lock", c.listLockClients(6), 3)()
}

func TestEarlierReleaseServesGetsAtASnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{Binary: getReleasePath(t, previousRelease), UsesTLS: true})
	tenant := c.newPrincipal("tenant", c.ListEndpoints(), "s/", "read")
	revision, err := c.client.Put(t.Context(), formatSnapshotKey(0), []byte("value"))
	requireNoError(t, err)
	containing, err := c.client.FindCut(t.Context(), revision)
	requireNoError(t, err)
	for _, store := range []*client.Client{c.client, tenant.Client} {
		for _, snapshot := range []client.Snapshot{client.AsOf(revision), client.AtCut(containing.Number)} {
			requireEqual(t, "the row count", compareGetsWithScan(t, store, snapshot), 1)
		}
	}
}

func TestEarlierReleaseClients(t *testing.T) {
	t.Parallel()
	getReleasePath(t, previousRelease)
	c := startCluster(t, devcluster.Config{})
	c.runFixtureCommands("put expiring 1 --ttl 1h", "put leased 1 --lease "+c.grantFixtureLease())
	cutNumber := fmt.Sprint(c.waitForCompleteCut().GetCut())
	for release, isSafe := range map[string]bool{"33a7810": false, "7bd288b": false, "a30d092": true, previousRelease: true, latestRelease: true} {
		path, backupDirectory := getReleasePath(t, release), filepath.Join(t.TempDir(), "backup")
		c.runRelease(path, "put", "written/"+release, "1").requireExitCode(t, 0)
		result := c.runRelease(path, "backup", backupDirectory, "--cut", cutNumber)
		if isSafe {
			result.requireExitCode(t, 0)
			c.runCommand("restore", backupDirectory, "--check").requireExitCode(t, 0)
			continue
		}
		result.requireMessage(t, 2, "older than release 0.3")
		if entries, _ := os.ReadDir(backupDirectory); len(entries) > 0 {
			t.Errorf("the refused backup of %s has left the files %v", release, entries)
		}
	}
}

func TestEarlierReleaseCannotBackUpEmptiedNamespace(t *testing.T) {
	t.Parallel()
	path := getReleasePath(t, latestRelease)
	c := startCluster(t, devcluster.Config{RegionCount: 3, NoDelay: true, Plan: provision.Plan{CellCount: 3}})
	c.runNamespaceCommand("create", "acme", "--region", "r02")
	c.openAsAdministrator("acme").putValue("key", "1")
	c.runRelease(path, "backup", t.TempDir(), "--cut", fmt.Sprint(c.waitForCompleteCut().GetCut())).requireExitCode(t, 0)

	c.killRegion("r02")
	c.recoverGroups("--prefix", "", "--allow-empty", "--timeout", "1m")
	c.runWrite("put", "r02/marker", "1", "--timeout", "1m")
	cutNumber := fmt.Sprint(c.waitForCompleteCut().GetCut())
	c.runRelease(path, "backup", t.TempDir(), "--cut", cutNumber).requireMessage(t, 2, "which a recovery has emptied")
	c.runRelease(path, "backup", t.TempDir(), "--cut", cutNumber, "--prefix", "r02/").requireExitCode(t, 0)
	c.runCommand("backup", t.TempDir(), "--cut", cutNumber).requireExitCode(t, 0)
}

// outdatedCluster is three processes whose cluster an outdated release has created.
type outdatedCluster struct {
	t         *testing.T
	directory string
	firstPort int
	processes [replicaCount]*exec.Cmd
}

func (c *outdatedCluster) getEndpoint(index int) string { return formatAddress(c.firstPort + 2*index) }

func (c *outdatedCluster) getLogPath(index int) string {
	return filepath.Join(c.directory, fmt.Sprint(index, ".log"))
}

func (c *outdatedCluster) stopNode(index int) {
	if process := c.processes[index]; process != nil {
		_ = process.Process.Kill() // The node may have exited.
		_ = process.Wait()
		c.processes[index] = nil
	}
}

// restartNode starts the binary at path, with an empty log.
func (c *outdatedCluster) restartNode(index int, path string) {
	c.stopNode(index)
	log, err := os.Create(c.getLogPath(index))
	requireNoError(c.t, err)
	name := fmt.Sprint("n", index)
	process := exec.Command(path, "server", "--name", name, "--region", "r", "--zone", name, "--data-dir", filepath.Join(c.directory, name),
		"--listen", c.getEndpoint(index), "--peer-listen", formatAddress(c.firstPort+2*index+1))
	process.Stderr = log
	requireNoError(c.t, process.Start())
	requireNoError(c.t, log.Close())
	c.processes[index] = process
}

func (c *outdatedCluster) waitForLogRecord(index int, expected string) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("node %d has logged %q", index, expected), func() error {
		if log, err := os.ReadFile(c.getLogPath(index)); !bytes.Contains(log, []byte(expected)) {
			return fmt.Errorf("the log is %q (error %w)", log, err)
		}
		return nil
	})
}

func TestEarlierReleaseBelowMinimumIsRefusedAsPeer(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"7bd288b", "a30d092"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			outdatedPath := getReleasePath(t, release)
			c := &outdatedCluster{t: t, directory: t.TempDir(), firstPort: reservePorts(t)}
			runThrough := func(path string, index int, arguments ...string) commandResult {
				return runBinaryAt(t, path, append([]string{"--endpoints", c.getEndpoint(index)}, arguments...)...)
			}
			var endpoints []string
			for index := range replicaCount {
				t.Cleanup(func() { c.stopNode(index) })
				c.restartNode(index, outdatedPath)
				endpoints = append(endpoints, c.getEndpoint(index))
			}
			initArguments := []string{"init", "--endpoints", strings.Join(endpoints, ",")}
			runBinary(t, initArguments...).requireMessage(t, 2, "precedes 0.3")
			runBinaryAt(t, outdatedPath, initArguments...).requireExitCode(t, 0)
			runThrough(outdatedPath, 0, "put", "key", "1").requireExitCode(t, 0)

			// Both sides log the reason, and the others keep serving. The node can go back.
			c.restartNode(0, binaryPath)
			c.waitForLogRecord(0, "first upgrade all nodes to 0.3")
			c.waitForLogRecord(1, "first upgrade all nodes to 0.3")
			runThrough(binaryPath, 0, "get", "key", "--timeout", "2s").requireExitCode(t, 5)
			runThrough(outdatedPath, 1, "put", "key", "2").requireExitCode(t, 0)
			c.restartNode(0, outdatedPath)
			c.stopNode(2)
			runThrough(outdatedPath, 0, "put", "key", "3").requireExitCode(t, 0)

			// An upgrade of the stopped cluster needs no node that is down, and refuses it until it is upgraded.
			c.stopNode(1)
			c.restartNode(0, binaryPath)
			c.restartNode(1, binaryPath)
			c.waitForLogRecord(0, "the cluster has enabled a feature level")
			c.waitForLogRecord(1, "the cluster has enabled a feature level")
			c.restartNode(2, outdatedPath)
			c.waitForLogRecord(2, "upgrade the node")
			c.restartNode(2, binaryPath)
			c.waitForLogRecord(2, "the cluster has enabled a feature level")
			requireEqual(t, "the value", runThrough(binaryPath, 2, "get", "key").requireExitCode(t, 0).stdout, "3\n")
		})
	}
}
