package tests

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

var releaseDirectory = flag.String("earlier-releases", "", "the `DIRECTORY` with the binaries cutline-RELEASE")

const (
	// previousRelease is the commit of release 0.5, the oldest that can share a cluster with this one.
	previousRelease = "4a555cb9"
	release04       = "a6f3282a"
	release03       = "14cca3b"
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

// upgradedCluster is a cluster whose nodes start from linkPath.
type upgradedCluster struct {
	*testCluster
	linkPath string
}

func startEarlierRelease(t *testing.T, release string, config devcluster.Config) upgradedCluster {
	config.Binary = filepath.Join(t.TempDir(), "cutline")
	installBinary(t, config.Binary, getReleasePath(t, release))
	return upgradedCluster{testCluster: startCluster(t, config), linkPath: config.Binary}
}

// replaceBinary is the procedure of docs/runbooks.md for one node.
func (c upgradedCluster) replaceBinary(name, path string) {
	c.runCommand("node", "safe-to-stop", name, "--wait", "60s").requireExitCode(c.t, 0)
	requireNoError(c.t, c.StopNode(name))
	installBinary(c.t, c.linkPath, path)
	c.restartNodes(name)
	c.waitUntilReplicated()
}

// requireUpgradeStatus requires that each node reports the same status. The first upgradedCount nodes run this release.
func (c *testCluster) requireUpgradeStatus(upgradedCount int, expectedStep string) {
	c.t.Helper()
	expectedReleases := map[string]string{}
	for index, name := range c.listNames() {
		expectedReleases[name] = cutlinev1.MinPeerRelease
		if index < upgradedCount {
			expectedReleases[name] = cutlinev1.Release
		}
	}
	for _, endpoint := range c.ListEndpoints() {
		waitUntil(c.t, "the upgrade status of "+endpoint+" is complete", func() error {
			var status struct {
				Finalized   bool
				PendingStep string `json:"pending_step"`
				Nodes       []struct{ Name, Release string }
			}
			output := c.runCommand("upgrade", "status", "--output", "json", "--endpoints", endpoint).requireExitCode(c.t, 0).stdout
			requireNoError(c.t, json.Unmarshal([]byte(output), &status))
			releases := map[string]string{}
			for _, node := range status.Nodes {
				releases[node.Name] = node.Release
			}
			if status.Finalized != (expectedStep == "") || !strings.Contains(status.PendingStep, expectedStep) || !maps.Equal(releases, expectedReleases) {
				return fmt.Errorf("it is %s; expected the releases %v and the step %q", output, expectedReleases, expectedStep)
			}
			return nil
		})
	}
}

// This history has 48 clients. The check of a complete rollback would take minutes with as many.
func TestEarlierReleaseIsUpgradedUnderLoad(t *testing.T) {
	t.Parallel()
	c := startEarlierRelease(t, previousRelease, devcluster.Config{RegionCount: 2, NoDelay: true, Plan: provision.Plan{CellCount: 4}})
	c.splitCount = 8
	names := c.listNames()
	c.recordAndVerify(1, func() {
		c.replaceBinary(names[0], binaryPath)
		c.replaceBinary(names[0], getReleasePath(t, previousRelease))
		for _, name := range names {
			c.replaceBinary(name, binaryPath)
			time.Sleep(2 * time.Second) // The load runs on each mixture of releases.
		}
		c.runCommand("upgrade", "finalize").requireExitCode(t, 0)
		c.requireUpgradeStatus(len(names), "")
		time.Sleep(2 * time.Second) // The load runs at the new level.
	})
	c.runCommand("verify").requireExitCode(t, 0)
}

func TestEarlierReleaseIsUpgradedAndRolledBackUnderLoad(t *testing.T) {
	t.Parallel()
	previousPath := getReleasePath(t, previousRelease)
	c := startEarlierRelease(t, previousRelease, devcluster.Config{RegionCount: 2, NoDelay: true, Plan: provision.Plan{CellCount: 4}})
	c.splitCount, c.accountCount, c.clientCount = 8, 3, 12
	names := c.listNames()
	upgradeAllNodes := func() {
		for index, name := range names {
			c.runCommand("upgrade", "finalize").requireMessage(t, 4, "cannot be finalized")
			c.replaceBinary(name, binaryPath)
			if index+1 < len(names) {
				c.requireUpgradeStatus(index+1, names[index+1])
			}
			time.Sleep(time.Second) // The load runs on each mixture of releases.
		}
		time.Sleep(5 * time.Second) // Release 0.5 has enabled its level within a second.
		c.requireUpgradeStatus(len(names), "cutline upgrade finalize")
	}
	c.recordAndVerify(1, func() {
		// The recorder interrupts some of its requests on purpose, so only this load can require that none fails.
		ctx, stopLoad := context.WithCancel(t.Context())
		defer stopLoad()
		var (
			load       errgroup.Group
			roundCount atomic.Int64
		)
		for _, region := range []string{"r00", "r01"} {
			store := c.newClient(region)
			for _, prefix := range c.listPrefixes("") {
				load.Go(func() error { return runRequests(ctx, store, prefix+"strict-"+region, &roundCount) })
			}
		}
		upgradeAllNodes()
		c.runFixtureCommands("rule set upgraded/ --quota 1GiB", "cell split upgraded/", "put upgraded/key 1 --ttl 1h")
		c.createFixturePin("upgraded")
		for _, name := range names {
			c.replaceBinary(name, previousPath)
		}
		c.requireUpgradeStatus(0, "")
		c.runRelease(previousPath, "verify").requireExitCode(t, 0)
		c.runRelease(previousPath, "get", "upgraded/key").requireExitCode(t, 0)

		upgradeAllNodes()
		for range 2 {
			c.runCommand("upgrade", "finalize").requireExitCode(t, 0)
		}
		c.requireUpgradeStatus(len(names), "")
		for _, name := range names {
			c.waitForLogRecord(name, fmt.Sprintf(`enabled a feature level" feature_level=%d`, directory.SupportedFeatureLevel))
		}
		time.Sleep(5 * time.Second) // The load runs at the new level.
		stopLoad()
		requireNoError(t, load.Wait())
		t.Logf("%d rounds of at least 3 requests without an error", roundCount.Load())
	})
	c.runCommand("verify").requireExitCode(t, 0)
	auditLog := c.runCommand("audit").requireExitCode(t, 0).stdout
	requireEqual(t, "the number of audited upgrades", strings.Count(auditLog, cutlinev1.AuditClusterUpgrade), 1)

	requireNoError(t, c.StopNode(names[0]))
	runBinaryAt(t, previousPath, c.getNode(names[0]).Command[1:]...).requireMessage(t, 1, "release")
}

func TestEarlierReleaseClients(t *testing.T) {
	t.Parallel()
	getReleasePath(t, previousRelease)
	c := startCluster(t, devcluster.Config{})
	c.runFixtureCommands("put expiring 1 --ttl 1h", "put leased 1 --lease "+c.grantFixtureLease())
	cutNumber := fmt.Sprint(c.waitForCompleteCut().GetCut())
	for release, isSafe := range map[string]bool{"33a7810": false, "7bd288b": false, "a30d092": true, release03: true, release04: true, previousRelease: true} {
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
	path := getReleasePath(t, release04)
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

// startOutdatedNodes starts uninitialized nodes with the binary at path.
func startOutdatedNodes(t *testing.T, path string) *outdatedCluster {
	c := &outdatedCluster{t: t, directory: t.TempDir(), firstPort: reservePorts(t)}
	for index := range replicaCount {
		t.Cleanup(func() { c.stopNode(index) })
		c.restartNode(index, path)
	}
	return c
}

func (c *outdatedCluster) listEndpoints() (endpoints []string) {
	for index := range replicaCount {
		endpoints = append(endpoints, c.getEndpoint(index))
	}
	return endpoints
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
	for _, release := range []string{"7bd288b", release03, release04} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			outdatedPath := getReleasePath(t, release)
			c := startOutdatedNodes(t, outdatedPath)
			runThrough := func(path string, index int, arguments ...string) commandResult {
				return runBinaryAt(t, path, append([]string{"--endpoints", c.getEndpoint(index)}, arguments...)...)
			}
			initArguments := []string{"init", "--endpoints", strings.Join(c.listEndpoints(), ",")}
			runBinary(t, initArguments...).requireMessage(t, 2, "precedes 0.5")
			runBinaryAt(t, outdatedPath, initArguments...).requireExitCode(t, 0)
			runThrough(outdatedPath, 0, "put", "key", "1").requireExitCode(t, 0)

			// Both sides log the reason, and the others keep serving. The node can go back.
			c.restartNode(0, binaryPath)
			c.waitForLogRecord(0, "first upgrade all nodes to 0.5")
			c.waitForLogRecord(1, "first upgrade all nodes to 0.5")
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

// Release 0.3 records the first lock of a lease in one table, and the second in another.
func TestEarlierReleaseLocksFenceTheirHoldersAfterUpgrade(t *testing.T) {
	t.Parallel()
	outdatedPath, ctx := getReleasePath(t, release03), t.Context()
	c := startOutdatedNodes(t, outdatedPath)
	endpoints := strings.Join(c.listEndpoints(), ",")
	runBinaryAt(t, outdatedPath, "init", "--endpoints", endpoints).requireExitCode(t, 0)
	store, err := client.New(client.Config{Endpoints: c.listEndpoints(), Timeout: waitTimeout})
	requireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	grantLease := func() client.LeaseID {
		granted, err := store.GrantLease(ctx, time.Hour)
		requireNoError(t, err)
		return granted.ID
	}
	acquireLock := func(key string, id client.LeaseID, previousRevision int64) client.FencingToken {
		revision, err := store.Put(ctx, key, nil, client.WithLease(id), client.IfRevision(previousRevision))
		requireNoError(t, err)
		return client.FencingToken{Lease: id, Key: key, Revision: revision}
	}
	writeFenced := func(token client.FencingToken) error {
		_, err := store.Put(ctx, "data", nil, client.WithFence(token))
		return err
	}
	var tokens []client.FencingToken
	// latestRevisions has the revision of the last write of each lock.
	latestRevisions := map[string]int64{}
	addToken := func(token client.FencingToken) {
		tokens, latestRevisions[token.Key] = append(tokens, token), token.Revision
		requireNoError(t, writeFenced(token))
	}
	updateLock := func(token client.FencingToken) {
		latestRevisions[token.Key] = acquireLock(token.Key, token.Lease, latestRevisions[token.Key]).Revision
		requireNoError(t, writeFenced(token))
	}
	for _, prefix := range []string{"lock/used/", "lock/idle/"} {
		holder := grantLease()
		for _, key := range []string{"first \"\n\xff", "second"} {
			addToken(acquireLock(prefix+key, holder, 0))
		}

		addToken(acquireLock(prefix+"updated", grantLease(), 0))
		updateLock(tokens[len(tokens)-1])

		deleted := acquireLock(prefix+"recreated", grantLease(), 0)
		_, err = store.Delete(ctx, deleted.Key)
		requireNoError(t, err)
		addToken(acquireLock(deleted.Key, deleted.Lease, 0))

		swappedRevision, err := store.Put(ctx, prefix+"swapped", nil, client.WithTTL(time.Hour))
		requireNoError(t, err)
		addToken(acquireLock(prefix+"swapped", grantLease(), swappedRevision))
	}
	for index := range replicaCount {
		c.stopNode(index)
	}
	for index := range replicaCount {
		c.restartNode(index, binaryPath)
	}
	for index := range replicaCount {
		c.waitForLogRecord(index, "the cluster has enabled a feature level")
	}
	for _, action := range []string{"split", "merge"} {
		runBinary(t, "cell", action, "lock/used/", "--endpoints", endpoints, "--timeout", "1m").requireExitCode(t, 0)
	}
	for _, former := range tokens {
		if strings.HasPrefix(former.Key, "lock/used/") {
			requireNoError(t, writeFenced(former))
			updateLock(former)
		}
		successor := acquireLock(former.Key, grantLease(), latestRevisions[former.Key])
		requireErrorClass(t, "a put of the former holder", writeFenced(former), client.ErrConditionFailed)
		requireNoError(t, writeFenced(successor))
	}
}
