package tests

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/checker/recorder"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const replicaCount = 3

var usesTLS = flag.Bool("tls", false, "start every cluster with TLS, for tests that use only the Go client and the commands")

// splitInterval separates the splits of recordAndVerify.
const splitInterval = 1500 * time.Millisecond

// testCluster is a running cluster. Its methods fail the test on an error, so only
// the test's goroutine may call them.
type testCluster struct {
	// splitCount is the number of splits that recordAndVerify requests at most.
	splitCount int
	// moveCount is the number of moves to another region that it requests at most.
	moveCount int
	// accountCount is recorder.Config.AccountCount.
	accountCount int
	// clientCount, unless 0, replaces the default of recorder.Config.ClientCount.
	clientCount int
	*devcluster.Cluster
	t         *testing.T
	directory string
	retention time.Duration
	// client may use any node.
	client        *client.Client
	initialStatus *cutlinev1.Status
	// recoveries holds only the results of recoverGroups.
	recoveries checker.History
	// recorder is that of the last call of recordAndVerify.
	recorder *recorder.Recorder
}

// startCluster starts, by default, one region of three nodes with three cells. If
// the test fails, the directory with the logs and the data remains.
func startCluster(t *testing.T, config devcluster.Config) *testCluster {
	t.Helper()
	directory := config.Directory
	if directory == "" {
		var err error
		directory, err = os.MkdirTemp("", "cutline-"+strings.ReplaceAll(t.Name(), "/", "-")+"-")
		requireNoError(t, err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs and data directories are in %s", directory)
		} else {
			requireNoError(t, os.RemoveAll(directory))
		}
	})
	config.Binary = cmp.Or(config.Binary, binaryPath)
	config.Directory, config.UsesTLS = directory, config.UsesTLS || *usesTLS
	config.Plan.CellCount, config.Plan.Retention = cmp.Or(config.Plan.CellCount, 3), cmp.Or(config.Plan.Retention, time.Hour)
	if config.BasePort == 0 {
		config.BasePort = reservePorts(t)
	}
	cluster, err := devcluster.Start(newContext(t, waitTimeout), config)
	requireNoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(cluster.FormatLogTails())
		}
		requireNoError(t, cluster.Stop())
	})
	c := &testCluster{Cluster: cluster, t: t, directory: directory, retention: config.Plan.Retention, accountCount: 3}
	c.client = c.newClient()
	c.initialStatus = c.getStatus()
	return c
}

// newClient returns a client of the named nodes and regions, or of all nodes.
func (c *testCluster) newClient(names ...string) *client.Client {
	store, err := client.New(client.Config{Endpoints: c.ListEndpoints(names...), TLS: c.GetAdminFiles()})
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = store.Close() })
	return store
}

// runCommand runs a client command with JSON output.
func (c *testCluster) runCommand(arguments ...string) commandResult {
	c.t.Helper()
	arguments = append(listTLSArguments(c.GetAdminFiles()), arguments...)
	return runBinary(c.t, append([]string{"--endpoints", strings.Join(c.ListEndpoints(), ","), "--output", "json"}, arguments...)...)
}

// getStatus waits for a status in which the root and every cell have a live leader.
func (c *testCluster) getStatus() (status *cutlinev1.Status) {
	c.t.Helper()
	waitUntil(c.t, "every group has a running leader", func() (err error) {
		status, err = c.client.GetStatus(c.t.Context())
		if err == nil && (!c.IsRunning(status.Root.GetLeader()) ||
			slices.ContainsFunc(status.Cells, func(cell *cutlinev1.CellStatus) bool { return !c.IsRunning(cell.Leader) })) {
			err = fmt.Errorf("status %v", status)
		}
		return err
	})
	return status
}

func (c *testCluster) listNames() []string {
	var names []string
	for _, node := range c.ListNodes() {
		names = append(names, node.Name)
	}
	return names
}

func (c *testCluster) getNode(name string) devcluster.Node {
	return c.ListNodes()[slices.Index(c.listNames(), name)]
}

func (c *testCluster) killNodes(names ...string) {
	c.t.Helper()
	// Pausing first makes the nodes fail at about the same instant.
	for _, name := range names {
		requireNoError(c.t, c.PauseNode(name))
	}
	for _, name := range names {
		requireNoError(c.t, c.KillNode(name))
	}
}

func (c *testCluster) restartNodes(names ...string) {
	c.t.Helper()
	for _, name := range names {
		requireNoError(c.t, c.RestartNode(name))
	}
}

func (c *testCluster) requireAllRunning() {
	c.t.Helper()
	for _, node := range c.ListNodes() {
		if !c.IsRunning(node.Name) {
			c.t.Fatalf("node %s exited; see %s", node.Name, node.LogFile)
		}
	}
}

// waitUntilReplicated waits for a new complete cut that every replica serves, and
// until every node reports all groups at their initial size. The status alone could
// still describe a replica whose disk was just lost.
func (c *testCluster) waitUntilReplicated() {
	c.t.Helper()
	startTime := time.Now().UnixMicro()
	waitUntil(c.t, "the cluster is fully replicated", func() error {
		c.requireAllRunning()
		cut, err := c.client.GetLatestCut(newContext(c.t, 5*time.Second))
		if err != nil || cut.Watermark < startTime {
			return fmt.Errorf("the latest cut is %+v; expected a watermark of at least %d (error %w)", cut, startTime, err)
		}
		for _, name := range c.listNames() {
			if err := c.checkNodeReplicated(name, cut.Number); err != nil {
				return fmt.Errorf("node %s: %w", name, err)
			}
		}
		return nil
	})
}

func (c *testCluster) checkNodeReplicated(name string, cutNumber uint64) (err error) {
	store, err := client.New(client.Config{Endpoints: c.ListEndpoints(name), Timeout: 5 * time.Second, TLS: c.GetAdminFiles()})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	status, err := store.GetStatus(c.t.Context())
	if err != nil {
		return err
	}
	if root, initial := status.Root, c.initialStatus.Root; len(root.GetVoters()) < len(initial.Voters) || len(root.GetReplicas()) < len(initial.Replicas) {
		return fmt.Errorf("the root is %v; it was %v", root, initial)
	}
	for _, cell := range status.Cells {
		if len(slices.Compact(slices.Sorted(slices.Values(cell.Replicas)))) != replicaCount || len(cell.Replicas) != replicaCount {
			return fmt.Errorf("expected %d replicas of cell %v", replicaCount, cell)
		}
		if slices.Contains(cell.Replicas, name) {
			keys := client.Between(string(cell.Start), string(cell.Start)+"\x01")
			if _, err := store.Digest(c.t.Context(), keys, client.AtCut(cutNumber), client.FromReplica(name)); err != nil {
				return fmt.Errorf("read cell %d at cut %d: %w", cell.Id, cutNumber, err)
			}
		}
	}
	return recorder.CheckRecovered(status)
}

// copyDataDirectory returns the path of a crash-consistent copy of the data
// directory of a running node.
func (c *testCluster) copyDataDirectory(name string) string {
	c.t.Helper()
	source := c.getNode(name).DataDirectory
	requireNoError(c.t, c.PauseNode(name))
	// A system call that was in progress at the signal can remove a file during cp.
	waitUntil(c.t, "the data directory is copied", func() error {
		requireNoError(c.t, os.RemoveAll(source+".copy"))
		if output, err := exec.Command("cp", "-a", source, source+".copy").CombinedOutput(); err != nil {
			return fmt.Errorf("cp: %w: %s", err, output)
		}
		return nil
	})
	requireNoError(c.t, c.ResumeNode(name))
	return source + ".copy"
}

// replaceDataDirectory moves source, or an empty directory if source is empty, to
// the data directory of a node that is not running.
func (c *testCluster) replaceDataDirectory(name, source string) {
	c.t.Helper()
	target := c.getNode(name).DataDirectory
	requireNoError(c.t, os.RemoveAll(target))
	if source == "" {
		requireNoError(c.t, os.Mkdir(target, 0o700))
	} else {
		requireNoError(c.t, os.Rename(source, target))
	}
}

// corruptFiles inverts, in place, the bytes at the offsets that chooseOffsets returns
// for each non-empty file of a node that is not running. It returns their count.
func (c *testCluster) corruptFiles(name string, chooseOffsets func(content []byte) []int) (byteCount int) {
	c.t.Helper()
	requireNoError(c.t, filepath.WalkDir(c.getNode(name).DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		offsets := chooseOffsets(content)
		if len(offsets) == 0 {
			return nil
		}
		for _, offset := range offsets {
			content[offset] ^= 0xff
		}
		byteCount += len(offsets)
		c.t.Logf("inverted %d bytes of %s, from offset %d", len(offsets), path, offsets[0])
		return os.WriteFile(path, content, 0o600)
	}))
	return byteCount
}

// recordAndVerify records a history while injectFaults runs, and verifies it. After a
// failure, the history is in the cluster's directory.
func (c *testCluster) recordAndVerify(seed uint64, injectFaults func()) *checker.History {
	c.t.Helper()
	run, err := recorder.Start(c.t.Context(), recorder.Config{
		Endpoints: c.ListEndpoints(), ClientCount: cmp.Or(c.clientCount, 48), Seed: seed, AccountCount: c.accountCount,
		Retention: c.retention, RecoveryTimeout: waitTimeout, TLS: c.GetAdminFiles(),
		SplitCount: c.splitCount, SplitInterval: splitInterval, MoveCount: c.moveCount, MoveInterval: 3 * splitInterval,
	})
	requireNoError(c.t, err)
	c.recorder = run
	var history *checker.History
	minimumCounts := recorder.NewMinimumCounts(10)
	if c.accountCount > 0 {
		checker.AddTransferMinimumCounts(minimumCounts, 10)
	}
	func() {
		// Deferred, so that the history is also verified if injectFaults fails the test.
		defer func() {
			history = run.Finish(c.t.Context())
			history.Recoveries = c.recoveries.Recoveries
			report := checker.Verify(history, checker.Options{MinimumCounts: minimumCounts})
			c.t.Logf("seed %d, %d splits:\n%v", seed, run.GetSplitCount(), report)
			if !report.IsPassed() || c.splitCount > 0 && run.GetSplitCount() == 0 || c.moveCount > 0 && run.GetMoveCount() == 0 {
				c.t.Fail()
			}
			if c.t.Failed() {
				c.saveHistory(history)
				c.t.FailNow()
			}
		}()
		injectFaults()
		run.WaitForCoverage(c.t.Context(), minimumCounts, c.recoveries.Recoveries...)
	}()
	return history
}

func (c *testCluster) saveHistory(history *checker.History) {
	file, err := os.Create(filepath.Join(c.directory, "history.jsonl"))
	requireNoError(c.t, err)
	requireNoError(c.t, errors.Join(history.Encode(file), file.Close()))
	c.t.Logf("the history is in %s", file.Name())
}

func listTLSArguments(files client.TLSFiles) []string {
	return []string{"--tls-ca", files.CAFile, "--tls-cert", files.CertFile, "--tls-key", files.KeyFile}
}
