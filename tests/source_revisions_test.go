package tests

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestResumedRestoreExpiresTimesOnceAfterWriteOfClient(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	revision, directory := fmt.Sprint(source.runWrite("put", "policy", "deny")), source.createBackup()
	target.runWrite("put", "heartbeat", "up")
	target.runCommand("restore", directory, "--resume").requireExitCode(t, 0)
	target.runCommand("get", "policy", "--as-of", revision).requireExitCode(t, 7)

	// A repetition keeps the history since the first row. Only with the flag does it succeed without every node.
	laterRevision, stopped := fmt.Sprint(target.runWrite("put", "heartbeat", "down")), target.listNames()[2]
	target.runCommand("restore", directory, "--resume").requireExitCode(t, 0)
	target.killNodes(stopped)
	target.runWrite("put", "heartbeat", "up")
	target.getStatus()
	target.runCommand("restore", directory, "--resume", "--timeout", "3s").requireMessage(t, 6, stopped)
	requireOmission(t, target.runCommand("restore", directory, "--resume", "--allow-source-revisions"), stopped)
	target.runCommand("get", "heartbeat", "--as-of", laterRevision).requireExitCode(t, 0)
}

func TestResumedRestoreKeepsHistoryAfterRestoredRowsChange(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	source.runWrite("put", "quota", "1")
	directory := source.createBackup()
	target.runCommand("restore", directory).requireExitCode(t, 0)
	revision := fmt.Sprint(target.runWrite("put", "quota", "2"))
	for range 2 {
		target.runCommand("restore", directory, "--resume").requireExitCode(t, 0)
		target.runCommand("get", "quota", "--as-of", revision).requireExitCode(t, 0)
		target.runWrite("delete", "quota")
	}

	// A new restore also expires what the source has written since the first one.
	laterRevision := fmt.Sprint(source.runWrite("put", "quota", "3"))
	target.runCommand("restore", directory).requireExitCode(t, 0)
	target.runCommand("get", "quota", "--as-of", laterRevision).requireExitCode(t, 7)
}

func TestResumedRestoreThroughIsolatedRegionKeepsHistory(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{RegionCount: 3, NoDelay: true}), startCluster(t, devcluster.Config{})
	source.runWrite("put", "r00/quota", "1")
	arguments := []string{"restore", source.createBackup(), "--resume", "--allow-source-revisions", "--skip-settings"}
	requireNoError(t, target.Partition("r02"))
	target.runCommandInRegion("r00", append(arguments, "--timeout", "60s")...).requireExitCode(t, 0)
	revision, err := target.newClient("r00").Put(newContext(t, waitTimeout), "r00/quota", []byte("2"))
	requireNoError(t, err)
	// The first endpoint has not learned of the expiry.
	endpoints := target.ListEndpoints("r02")[0] + "," + target.ListEndpoints("r00")[0]
	runBinary(t, append(arguments, "--timeout", "60s", "--endpoints", endpoints)...).requireExitCode(t, 0)
	target.runCommandInRegion("r00", "get", "r00/quota", "--as-of", fmt.Sprint(revision)).requireExitCode(t, 0)
}

func TestResumedRestoreNeedsEveryNodeAfterRestoreOfPrefix(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	source.writeValues(map[string]string{"dns": "record", "policy": "deny"})
	directory, stopped := source.createBackup(), target.listNames()[2]
	target.killNodes(stopped)
	// The node was lost while an attempt expired the times.
	waitUntil(t, "the root has expired the earlier times", func() error {
		_, err := target.client.BeginRestore(newContext(t, waitTimeout), new(cutlinev1.BeginRestoreRequest))
		return err
	})
	target.runCommand("restore", directory, "--prefix", "dns", "--timeout", "60s").requireExitCode(t, 0)
	target.runCommand("restore", directory, "--resume", "--timeout", "3s").requireMessage(t, 6, stopped)
	target.runCommand("get", "policy").requireExitCode(t, 3)
}

func TestPinScheduleDoesNotRefuseRestore(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	target.runCommand("pin", "schedule", "create", "close", "--every", "month", "--ttl", "2160h").requireExitCode(t, 0)
	revision, directory := fmt.Sprint(source.runWrite("put", "policy", "deny")), source.createBackup()
	target.runCommand("restore", directory).requireExitCode(t, 0)
	target.runCommand("get", "policy", "--as-of", revision).requireExitCode(t, 7)
	target.runWrite("delete", "policy")
	target.runCommand("restore", directory, "--resume").requireExitCode(t, 0)
	target.runCommand("get", "policy").requireExitCode(t, 0)
}

func TestResumedRestoreWithRefusedKeyGroupKeepsHistory(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	source.runCommand("rule", "set", "vm/", "--group-depth", "1").requireExitCode(t, 0)
	source.runWrite("put", "vm/1/host", "a")
	directory := source.createBackup()
	target.runCommand("cell", "split", "vm/1/m").requireExitCode(t, 0)
	revision := fmt.Sprint(target.runWrite("put", "heartbeat", "up"))
	result := target.runCommand("restore", directory, "--resume")
	target.runCommand("get", "heartbeat", "--as-of", revision).requireExitCode(t, 0)
	result.requireMessage(t, 2, `rule of prefix "vm/"`)
}

func TestRestoreWritesNoRowUntilEveryNodeHasExpiredTimes(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	revision, directory := fmt.Sprint(source.runWrite("put", "policy", "deny")), source.createBackup()
	stopped := target.listNames()[2]
	target.killNodes(stopped)
	target.runWrite("put", "heartbeat", "up")
	target.getStatus()
	// The second attempt must not take the first for a confirmed one.
	for range 2 {
		target.runCommand("restore", directory, "--resume", "--timeout", "3s").requireMessage(t, 6, stopped)
	}
	target.runCommand("get", "policy").requireExitCode(t, 3)

	// An etcd watch from a revision of the source can have advanced this far on a node that was cut off.
	advancedRevision := target.runWrite("put", "heartbeat", "down")
	target.restartNodes(stopped)
	target.runCommand("restore", directory, "--resume", "--timeout", "60s").requireExitCode(t, 0)
	target.runCommandInRegion(stopped, "get", "policy", "--as-of", revision).requireExitCode(t, 7)
	response, err := startEtcdWatch(newContext(t, waitTimeout), t, target.openNodeChannel("r00"), "policy", advancedRevision+1).Recv()
	requireNoError(t, err)
	requireEqual(t, "whether the etcd watch is compacted", response.Canceled && response.CompactRevision > advancedRevision, true)
}

func TestRestoreThatCannotExpireTimesIsRefused(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{UsesTLS: true}), startCluster(t, devcluster.Config{})
	revision, directory := fmt.Sprint(source.runWrite("put", "policy", "deny")), source.createBackup()
	writer := target.newPrincipal("writer", target.ListEndpoints(), "", "write")
	writerArguments := append([]string{"restore", directory}, listTLSArguments(writer.files)...)
	target.runCommand(writerArguments...).requireMessage(t, 1, "--allow-source-revisions")

	target.runCommand("pin", "create", "audit", "--as-of", revision).requireExitCode(t, 0)
	target.runCommand("restore", directory).requireMessage(t, 4, `pin "audit"`)
	target.runCommand("pin", "delete", "audit").requireExitCode(t, 0)

	// The clock of the source was ahead.
	editManifest(t, directory, func(text string) string {
		field := fmt.Sprintf(`"complete_through": %d`, time.Now().Add(time.Hour).UnixMicro())
		return regexp.MustCompile(`"complete_through": *\d+`).ReplaceAllString(text, field)
	})
	target.runCommand("restore", directory, "--timeout", "2s").requireMessage(t, 6, "has not passed the time")
	target.runCommand("get", "policy").requireExitCode(t, 3)

	requireOmission(t, target.runCommand(append(writerArguments, "--allow-source-revisions")...), "still answers reads at the revisions of the source")
	target.runCommand("get", "policy").requireExitCode(t, 0)
}
