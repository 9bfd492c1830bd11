package tests

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestRevokedClientCertificateIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	service := c.newPrincipal("service", c.ListEndpoints(), "a/", "write")
	copyFile := func(path string) string { return writeTemporaryFile(t, string(readFile(t, path))) }
	leaked := client.TLSFiles{CAFile: copyFile(service.files.CAFile), CertFile: copyFile(service.files.CertFile), KeyFile: copyFile(service.files.KeyFile)}
	runLeakedPut := func(endpoint string) commandResult {
		return runBinary(t, append([]string{"put", "a/key", "value", "--endpoints", endpoint}, listTLSArguments(leaked)...)...)
	}
	runLeakedPut(c.ListEndpoints()[0]).requireExitCode(t, 0)
	// The nodes read ca.crt from the directory of the authority.
	runBinary(t, "certs", "client", "service", "--revoke-previous", "--dir", filepath.Dir(service.files.CAFile)).requireExitCode(t, 0)
	for _, endpoint := range c.ListEndpoints() {
		c.waitForStatus("the node refuses the certificate", func(*cutlinev1.Status) bool { return runLeakedPut(endpoint).exitCode != 0 })
		runLeakedPut(endpoint).requireMessage(t, 1, "certificate")
	}
	service.runCommand("put", "a/key", "value").requireExitCode(t, 0)
}

// walkFiles calls visitEntry for everything below directory.
func walkFiles(t *testing.T, directory string, visitEntry func(path string, info fs.FileInfo)) {
	requireNoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && path != directory {
			visitEntry(path, info)
		}
		return err
	}))
}

func TestOnlyTheOwnerCanReadDataAndBackups(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.runWrite("put", "a/key", "value")
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	requireNoError(t, os.Mkdir(backupDirectory, 0o755))
	c.runCommand("backup", backupDirectory, "--cut", fmt.Sprint(c.waitForCompleteCut().GetCut())).requireExitCode(t, 0)
	c.killNodes(c.listNames()...)
	for _, directory := range []string{backupDirectory, c.ListNodes()[0].DataDirectory} {
		walkFiles(t, directory, func(path string, info fs.FileInfo) {
			if info.Mode().Perm()&0o077 != 0 {
				t.Errorf("%s has the mode %v", path, info.Mode())
			}
		})
	}
}

// The WAL holds an entry, and the directory of a group a history file, in the form in which they travel to other nodes.
func TestEntriesAndHistoryAreCompressedOnlyWithoutTLS(t *testing.T) {
	t.Parallel()
	for _, usesTLS := range []bool{false, true} {
		c, value := startCluster(t, devcluster.Config{UsesTLS: usesTLS}), strings.Repeat("compressible", 1<<16)
		// The rows exceed the size at which a cell writes a history file.
		var rows strings.Builder
		for index := range 32 {
			fmt.Fprintf(&rows, `{"key":"a/%d","value":%q}`+"\n", index, value)
		}
		c.runCommand("import", writeTemporaryFile(t, rows.String())).requireExitCode(t, 0)
		c.waitForStatus("a cell has written history", func(status *cutlinev1.Status) bool {
			return slices.ContainsFunc(status.Nodes, func(node *cutlinev1.NodeStatus) bool { return node.HistoryBytes > 1000 })
		})
		c.killNodes(c.listNames()...)
		hasLiteral := map[bool]bool{}
		for _, node := range c.ListNodes() {
			walkFiles(t, node.DataDirectory, func(path string, info fs.FileInfo) {
				if isWAL := filepath.Base(filepath.Dir(path)) == "wal"; !hasLiteral[isWAL] && info.Mode().IsRegular() {
					hasLiteral[isWAL] = bytes.Contains(readFile(t, path), []byte(value[:200]))
				}
			})
		}
		requireEqual(t, "whether a WAL has the uncompressed value", hasLiteral[true], usesTLS)
		requireEqual(t, "whether a history file has the uncompressed value", hasLiteral[false], usesTLS)
	}
}

func TestPinWithoutReadableKeyAppearsAbsent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	tenant := c.newPrincipal("tenant", c.ListEndpoints(), "a/", "admin")
	c.runWrite("put", "a/key", "value")
	cutNumber := fmt.Sprint(c.waitForCompleteCut().GetCut())
	listOutcomes := func() (outcomes []string) {
		for _, arguments := range [][]string{
			{"get", "a/key", "--pin", "audit"}, {"scan", "a/", "--pin", "audit"}, {"pin", "delete", "audit"},
			{"pin", "create", "copy", "--prefix", "a/", "--pin", "audit"},
		} {
			result := tenant.runCommand(arguments...)
			outcomes = append(outcomes, fmt.Sprintln(arguments, result.exitCode, result.stderr))
		}
		return outcomes
	}
	expected := listOutcomes()
	c.runCommand("pin", "create", "audit", "--cut", cutNumber, "--prefix", "b/").requireExitCode(t, 0)
	requireEqual(t, "the outcomes with the pin", strings.Join(listOutcomes(), ""), strings.Join(expected, ""))
	c.runCommand("pin", "create", "shared", "--cut", cutNumber).requireExitCode(t, 0)
	tenant.runCommand("get", "a/key", "--pin", "shared").requireExitCode(t, 0)
}

func TestTenantSharesPinsAndSchedulesByPlainName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	tenant := c.newPrincipal("alice@example.com", c.ListEndpoints(), "a/", "admin")
	reader := c.newPrincipal("reader", c.ListEndpoints(), "a/", "read")
	c.runWrite("put", "a/key", "value")
	cutNumber, backupDirectory := fmt.Sprint(c.waitForCompleteCut().GetCut()), filepath.Join(t.TempDir(), "backup")
	tenant.runCommand("pin", "create", "audit", "--prefix", "a/", "--cut", cutNumber).requireExitCode(t, 0)
	reader.runCommand("get", "a/key", "--pin", "audit").requireExitCode(t, 0)
	tenant.runCommand("pin", "schedule", "create", "nightly", "--prefix", "a/", "--every", "day", "--ttl", "48h").requireExitCode(t, 0)
	tenant.runCommand("backup", backupDirectory, "--prefix", "a/", "--pin", "audit").requireExitCode(t, 0)
	tenant.runCommand("pin", "schedule", "delete", "nightly").requireExitCode(t, 0)
	tenant.runCommand("delete", "a/key").requireExitCode(t, 0)
	tenant.runCommand("restore", backupDirectory).requireExitCode(t, 0)
	tenant.runCommand("pin", "schedule", "delete", "nightly").requireExitCode(t, 0)
}
