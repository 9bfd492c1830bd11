package tests

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestResumedRestoreExpiresTimesOnceAfterWriteOfClient(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	revision, directory := fmt.Sprint(source.runWrite("put", "policy", "deny")), source.createBackup()
	target.runWrite("put", "heartbeat", "up")
	target.runCommand("restore", directory, "--resume").requireExitCode(t, 0)
	target.runCommand("get", "policy", "--as-of", revision).requireExitCode(t, 7)

	// A repetition keeps the history since the first row, and does not need every node.
	laterRevision := fmt.Sprint(target.runWrite("put", "heartbeat", "down"))
	target.killNodes(target.listNames()[2])
	target.runCommand("restore", directory, "--resume").requireExitCode(t, 0)
	target.runCommand("get", "heartbeat", "--as-of", laterRevision).requireExitCode(t, 0)
}

func TestRestoreWritesNoRowUntilEveryNodeHasExpiredTimes(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	revision, directory := fmt.Sprint(source.runWrite("put", "policy", "deny")), source.createBackup()
	stopped := target.listNames()[2]
	target.killNodes(stopped)
	target.runWrite("put", "heartbeat", "up")
	target.getStatus()
	// The second attempt finds the expiry of the first, which the node has not confirmed.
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
