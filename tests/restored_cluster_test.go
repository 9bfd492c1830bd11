package tests

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// resumeTimeout includes the wait for the requests of an interrupted attempt.
const resumeTimeout = 4 * time.Minute

// startRestoreTarget starts a cluster that waits for a restore.
func startRestoreTarget(t *testing.T, config devcluster.Config) *testCluster {
	t.Helper()
	config.Plan.IsForRestore = true
	return startCluster(t, config)
}

func (c *testCluster) requireUnstartedRestore() {
	c.t.Helper()
	restore, err := c.client.GetRestore(c.t.Context())
	requireNoError(c.t, err)
	requireEqual(c.t, "the state of the restore", restore.State, cutlinev1.RestoreState_RESTORE_STATE_INCOMPLETE)
	requireEqual(c.t, "the backup of the restore", restore.Backup, "")
}

// requireServesNoClient checks each kind of request, through the first node of region.
func (c *testCluster) requireServesNoClient(region string) {
	c.t.Helper()
	now := fmt.Sprint(time.Now().UnixMicro())
	for _, line := range []string{
		"get key", "put key value", "list key", "scan key --as-of " + now, "scan key --cut 1", "history key", "watch key",
		"changes key --from-cut 0", "cut latest", "lease grant --ttl 1h", "pin create audit --cut 1", "rule set key/ --retention 2h",
	} {
		// Every attempt must be refused. A node that has just started may not name the reason within the timeout.
		waitUntil(c.t, line+" names the restore", func() error {
			result := c.runCommandInRegion(region, append(strings.Fields(line), "--timeout", "1s")...)
			result.requireExitCode(c.t, 5)
			requireEqual(c.t, "the output of "+line, result.stdout, "")
			if !strings.Contains(result.stderr, "serves no client") {
				return fmt.Errorf("the message is %q", result.stderr)
			}
			return nil
		})
	}
	etcd := etcdpb.NewKVClient(c.openNodeChannel(region))
	_, err := etcd.Range(newContext(c.t, waitTimeout), &etcdpb.RangeRequest{Key: []byte("key")})
	requireEqual(c.t, "the code of an etcd Range", status.Code(err), codes.Unavailable)
	_, err = etcd.Put(newContext(c.t, waitTimeout), &etcdpb.PutRequest{Key: []byte("key")})
	requireEqual(c.t, "the code of an etcd Put", status.Code(err), codes.Unavailable)
	requireEqual(c.t, "whether the status has restoring", c.getStatus().Restoring, true)
}

// startRestoreProcess returns once `cutline restore` has begun its attempt and had time for some rows.
func (c *testCluster) startRestoreProcess(directory string) (process *exec.Cmd, stderr *bytes.Buffer) {
	c.t.Helper()
	arguments := slices.Concat(c.listClientArguments("r00"), []string{"restore", directory, "--rate", "50"})
	process, stderr = exec.CommandContext(c.t.Context(), binaryPath, arguments...), new(bytes.Buffer)
	process.Stderr = stderr
	requireNoError(c.t, process.Start())
	waitUntil(c.t, "the restore has stored a row", func() error {
		if !slices.ContainsFunc(c.getStatus().Cells, func(cell *cutlinev1.CellStatus) bool { return cell.WritesPerS > 0 }) {
			return errors.New("no cell has a write")
		}
		return nil
	})
	return process, stderr
}

func buildNumberedValues(rowCount int) map[string]string {
	values := map[string]string{}
	for index := range rowCount {
		values[fmt.Sprintf("vm/%04d", index)] = fmt.Sprint(index)
	}
	return values
}

func TestRestoredClusterRefusesSnapshotsOfSource(t *testing.T) {
	t.Parallel()
	editions := map[string]func(*testCluster) string{
		"all keys":           func(source *testCluster) string { return source.createBackup() },
		"backup of a prefix": func(source *testCluster) string { return source.createBackup("--prefix", "vm/") },
		"backup without a cluster ID": func(source *testCluster) string {
			directory := source.createBackup()
			editManifest(source.t, directory, func(text string) string {
				return regexp.MustCompile(`"cluster_id": *"[^"]*",`).ReplaceAllString(text, "")
			})
			return directory
		},
	}
	for name, createBackup := range editions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The target exists before the source, so it has each of its times and cut numbers.
			target, source := startRestoreTarget(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
			source.runWrite("put", "vm/1", "host")
			requireSnapshotsRefused(t, source, target, createBackup(source))
		})
	}
}

func TestClusterRestoredFromRestoredClusterRefusesItsSnapshots(t *testing.T) {
	t.Parallel()
	first := startCluster(t, devcluster.Config{})
	second, third := startRestoreTarget(t, devcluster.Config{}), startRestoreTarget(t, devcluster.Config{})
	first.runWrite("put", "vm/1", "host")
	second.runCommand("restore", first.createBackup()).requireExitCode(t, 0)
	requireSnapshotsRefused(t, second, third, second.createBackup())
}

// requireSnapshotsRefused restores directory, a backup of source with the key vm/1, into target.
func requireSnapshotsRefused(t *testing.T, source, target *testCluster, directory string) {
	t.Helper()
	revision := source.runWrite("put", "vm/lost", "host")
	sourceCut := source.waitForCompleteCut().GetCut()
	ctx := newContext(t, waitTimeout)
	var watchToken, changesToken []byte
	for update, err := range source.client.Watch(ctx, client.Range{}, client.WatchOptions{}) {
		requireNoError(t, err)
		watchToken = update.ResumeToken
		break
	}
	for batch, err := range source.client.Changes(ctx, client.Range{}, client.ChangesOptions{}) {
		requireNoError(t, err)
		changesToken = batch.ResumeToken
		break
	}
	target.runCommand("restore", directory).requireExitCode(t, 0)

	for _, line := range []string{
		"get vm/1 --as-of REVISION", "scan vm/ --as-of REVISION", "watch vm/ --from-revision REVISION", "pin create audit --as-of REVISION",
		"get vm/1 --cut NUMBER", "get vm/1 --cut 1", "scan vm/ --cut NUMBER", "changes vm/ --from-cut NUMBER", "pin create audit --cut NUMBER",
	} {
		line = strings.NewReplacer("REVISION", fmt.Sprint(revision), "NUMBER", fmt.Sprint(sourceCut)).Replace(line)
		target.runCommand(strings.Fields(line)...).requireExitCode(t, 7)
	}
	for _, err := range target.client.Watch(ctx, client.Range{}, client.WatchOptions{ResumeToken: watchToken}) {
		requireErrorClass(t, "a watch with a token of the source", err, client.ErrInvalid)
		break
	}
	for _, err := range target.client.Changes(ctx, client.Range{}, client.ChangesOptions{ResumeToken: changesToken}) {
		requireErrorClass(t, "a change feed with a token of the source", err, client.ErrInvalid)
		break
	}

	// The first cut has every row, and the snapshots of the target work from then on.
	store := cutlinev1.NewStoreClient(target.openNodeChannel("r00"))
	_, err := store.GetCut(ctx, &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_SealedBy{SealedBy: revision}})
	requireEqual(t, "the code for a cut of an earlier time", cutlinev1.FindError(err).GetCode(), cutlinev1.ErrorCode_ERROR_CODE_EXPIRED)
	firstCut, err := store.GetCut(ctx, &cutlinev1.GetCutRequest{Selector: new(cutlinev1.GetCutRequest_CompleteThrough)})
	requireNoError(t, err)
	requireEqual(t, "whether the first cut is above that of the source", firstCut.Number > sourceCut, true)
	requireEqual(t, "whether the first cut is above any that the source can have", firstCut.Number > uint64(revision), true)
	requireEqual(t, "the oldest cut of the status", target.getStatus().Retention.GetOldestCut(), firstCut.Number)
	target.runCommand("get", "vm/1", "--cut", fmt.Sprint(firstCut.Number)).requireExitCode(t, 0)
	target.runCommand("get", "vm/1", "--as-of", fmt.Sprint(firstCut.Watermark)).requireExitCode(t, 0)
	target.runCommand("get", "vm/1", "--cut", fmt.Sprint(firstCut.Number-1)).requireExitCode(t, 7)
	target.runWrite("put", "vm/2", "host")
	lastCut := fmt.Sprint(target.waitForCompleteCut().GetCut())
	changes := target.runCommand("changes", "vm/", "--from-cut", fmt.Sprint(firstCut.Number), "--to-cut", lastCut)
	requireEqual(t, "the count of puts after the first cut", strings.Count(changes.requireExitCode(t, 0).stdout, `"type":"put"`), 1)
}

func TestRestoredClusterRestartsAndCollectsCuts(t *testing.T) {
	t.Parallel()
	source := startCluster(t, devcluster.Config{})
	target := startRestoreTarget(t, devcluster.Config{Plan: provision.Plan{Retention: 5 * time.Second}})
	source.runWrite("put", "vm/1", "host")
	target.runCommand("restore", source.createBackup(), "--skip-rules").requireExitCode(t, 0)
	cutNumber := target.waitForCompleteCut().GetCut()
	for _, name := range target.listNames() {
		requireNoError(t, target.StopNode(name))
	}
	target.restartNodes(target.listNames()...)
	target.requireValues(map[string]string{"vm/1": "host"})
	waitUntil(t, "the cut has expired", func() error {
		if oldestCut := target.getStatus().Retention.GetOldestCut(); oldestCut <= cutNumber {
			return fmt.Errorf("the oldest cut is %d; expected one above %d", oldestCut, cutNumber)
		}
		return nil
	})
}

func TestLiveClusterImportsBackupAndExpiresNothing(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	revision := fmt.Sprint(target.runWrite("put", "own", "value"))
	target.runWrite("delete", "own")
	source.runWrite("put", "vm/1", "host")
	directory, prefixDirectory := source.createBackup(), source.createBackup("--prefix", "vm/")
	target.runCommand("restore", directory).requireMessage(t, 4, "init --for-restore")
	target.runCommand("restore", directory, "--resume").requireMessage(t, 4, "init --for-restore")
	target.requireValues(nil)
	target.runCommand("restore", directory, "--prefix", "").requireExitCode(t, 0)
	target.runCommand("restore", prefixDirectory).requireMessage(t, 4, "is not empty")
	target.runCommand("restore", prefixDirectory, "--resume").requireExitCode(t, 0)
	target.requireValues(map[string]string{"vm/1": "host"})
	target.runCommand("get", "own", "--as-of", revision).requireExitCode(t, 0)
}

func TestClusterServesNoClientUntilInterruptedRestoreIsComplete(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, devcluster.Config{}), startRestoreTarget(t, devcluster.Config{UsesTLS: true})
	values := buildNumberedValues(2000)
	source.writeValues(values)
	directory, otherDirectory := source.createBackup(), source.createBackup("--prefix", "vm/")
	target.requireServesNoClient("r00")
	target.runCommand("restore", directory, "--prefix", "vm/").requireMessage(t, 4, "omit the prefix")

	process, _ := target.startRestoreProcess(directory)
	requireNoError(t, process.Process.Kill())
	_ = process.Wait() // It reports the signal.
	target.killNodes(target.listNames()...)
	target.restartNodes(target.listNames()...)
	target.requireServesNoClient("r00")
	target.runCommand("restore", otherDirectory, "--resume").requireMessage(t, 4, "create another cluster")

	// The restore needs no more than majorities, and expires what the source writes until its last row.
	stopped := target.listNames()[2]
	target.killNodes(stopped)
	revision := fmt.Sprint(source.runWrite("put", "vm/lost", "host"))
	result, err := bulk.Restore(newContext(t, resumeTimeout), target.client, directory, bulk.RestoreOptions{Resume: true})
	requireNoError(t, err)
	requireEqual(t, "whether the first attempt has stored some of the rows", 0 < result.SkippedCount && result.SkippedCount < 2000, true)
	target.requireValues(values)
	target.restartNodes(stopped)
	target.runCommandInRegion(stopped, "get", "vm/lost", "--as-of", revision).requireExitCode(t, 7)

	// A repetition changes no row, and keeps the history.
	writeRevision := fmt.Sprint(target.runWrite("put", "vm/0000", "changed"))
	target.runWrite("delete", "vm/0001")
	requireOmission(t, target.runCommand("restore", directory, "--resume"), "already complete")
	target.runCommand("get", "vm/0001").requireExitCode(t, 3)
	target.runCommand("get", "vm/0001", "--as-of", writeRevision).requireExitCode(t, 0)
}

func TestPausedRestoreCannotWriteAfterAnotherHasFinished(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, devcluster.Config{}), startRestoreTarget(t, devcluster.Config{})
	source.writeValues(buildNumberedValues(2000))
	directory := source.createBackup()
	process, stderr := target.startRestoreProcess(directory)
	requireNoError(t, process.Process.Signal(syscall.SIGSTOP))
	_, err := bulk.Restore(newContext(t, resumeTimeout), target.client, directory, bulk.RestoreOptions{Resume: true})
	requireNoError(t, err)
	revision := fmt.Sprint(target.runWrite("put", "vm/1999", "changed"))
	target.runCommand("delete", "--prefix", "vm/").requireExitCode(t, 0)

	requireNoError(t, process.Process.Signal(syscall.SIGCONT))
	if err := process.Wait(); err == nil {
		t.Fatalf("the replaced attempt has succeeded: %s", stderr)
	}
	target.requireValues(nil)
	target.runCommand("get", "vm/1999", "--as-of", revision).requireExitCode(t, 0)
}

func TestNodeThatMissedCompletionOfRestoreServesNoClient(t *testing.T) {
	t.Parallel()
	source := startCluster(t, devcluster.Config{})
	target := startRestoreTarget(t, devcluster.Config{})
	revision := fmt.Sprint(source.runWrite("put", "key", "value"))
	isolated := target.listNames()[2]
	requireNoError(t, target.Partition(isolated))
	target.runCommandInRegion(target.listNames()[0], "restore", source.createBackup(), "--timeout", "60s").requireExitCode(t, 0)
	target.runCommandInRegion(isolated, "get", "key", "--as-of", revision, "--timeout", "1s").requireMessage(t, 5, "serves no client")
	requireNoError(t, target.Heal())
	target.runCommandInRegion(isolated, "get", "key", "--as-of", revision, "--timeout", "60s").requireExitCode(t, 7)
}

func TestRestoreOfBackupFromFutureTimeStaysIncomplete(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, devcluster.Config{}), startRestoreTarget(t, devcluster.Config{})
	source.runWrite("put", "key", "value")
	directory := source.createBackup()
	editManifest(t, directory, func(text string) string {
		field := fmt.Sprintf(`"complete_through": %d`, time.Now().Add(time.Hour).UnixMicro())
		return regexp.MustCompile(`"complete_through": *\d+`).ReplaceAllString(text, field)
	})
	target.runCommand("restore", directory, "--timeout", "3s").requireMessage(t, 6, "has not passed that of the backup")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := target.client.Get(ctx, "key")
	requireErrorClass(t, "a get", err, client.ErrRefused)
}

func TestRestoreDeclaresCrossCellPrefixAfterKeyGroups(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, devcluster.Config{}), startRestoreTarget(t, devcluster.Config{})
	source.runCommand("rule", "set", "a/", "--group-depth", "2").requireExitCode(t, 0)
	source.runCommand("rule", "set", "b/", "--cross-cell").requireExitCode(t, 0)
	source.runWrite("put", "b/1", "value")
	target.runCommand("restore", source.createBackup()).requireExitCode(t, 0)
	target.runCommand("txn", "put", "b/1", "left", "put", "b/2", "right").requireExitCode(t, 0)
}
