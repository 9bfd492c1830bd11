package tests

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const (
	fixtureDirectory = "testdata/fixtures"
	// A node keeps its addresses, so every fixture uses the ports from here, below those of reservePorts.
	fixtureLockPort  = 4064
	observationsName = "observations.json"
)

// observation is a command, and what it printed when the fixture was written.
type observation struct {
	Arguments []string
	Output    string
	// Principal runs the command; the default is the administrator.
	Principal string `json:",omitempty"`
	ExitCode  int    `json:",omitempty"`
	// DescribesBackup means that Output holds the rows of the backup in the fixture.
	DescribesBackup bool `json:",omitempty"`
}

// frozenFixtureChecksums holds the SHA-256 of every fixture. A fixture that a later version rewrote
// would hold that version's formats, and would open whether or not the stored data of users does.
var frozenFixtureChecksums = map[string]string{
	"before-33a7810.tar.gz": "37c5f2610b050cdb15a0a0e6be7a5779637ac36a37bfe8fa933620345cf1e73a",
	"33a7810.tar.gz":        "76ce41759ae5674d6b057c9009837043f447ed6fd1d24bcfc58f45c05c46326b",
	"7bd288b.tar.gz":        "f3bc8810db0e6c12fb04f706a94f54cf91643ed0aef3d57d5a4a2fc9927bbd07",
	"7437957.tar.gz":        "6973bd097f80ffea1c7206266a084ab18f46efeedcf48305abec8a266ed301ba",
	"a30d092.tar.gz":        "c7050bb1eb9178ef886c9aa8041e3cc637fee11031d23695f792f558f40700ba",
	"14cca3b.tar.gz":        "f3fcb89bb25c4ac2ff5af1f4030a00ec91cde3cc54023dc35de62c98af3b7a21",
	"v0.4.tar.gz":           "e0b2dd3d98923e6e7325a87b4f2592679296d2d17d6a2c0e20f7e737640cdd22",
	"a6f3282a.tar.gz":       "1a7b3a23c56a4b19f16a525edbce738392bc876d018abccbeb25a171a92cde7e",
	"4a555cb9.tar.gz":       "e7a62816be62ea4edafaf80271b352a8da3e1fe5f4682fbfcbff724bed3c53d5",
}

func getFixtureConfig(t *testing.T) devcluster.Config {
	waitUntil(t, "no other test uses the ports of the fixtures", func() error {
		lock, err := net.Listen("tcp", formatAddress(fixtureLockPort))
		if err == nil {
			t.Cleanup(func() { _ = lock.Close() })
		}
		return err
	})
	plan := provision.Plan{CellCount: 2}
	return devcluster.Config{BasePort: fixtureLockPort + 1, UsesTLS: true, NoDelay: true, Plan: plan}
}

// TestFixturesOpen starts the data directories, and restores the backups, of earlier versions.
func TestFixturesOpen(t *testing.T) {
	t.Parallel()
	archives, err := filepath.Glob(filepath.Join(fixtureDirectory, "*.tar.gz"))
	if err != nil || len(archives) == 0 {
		t.Fatalf("%s has no fixture (error %v)", fixtureDirectory, err)
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			config := getFixtureConfig(t)
			config.Directory = t.TempDir()
			runProgram(t, ".", nil, "tar", "-C", config.Directory, "-xzf", archive)
			var observations []observation
			content, err := os.ReadFile(filepath.Join(config.Directory, observationsName))
			requireNoError(t, err)
			requireNoError(t, json.Unmarshal(content, &observations))

			firstNodes, err := filepath.Glob(filepath.Join(config.Directory, "r*-n0"))
			requireNoError(t, err)
			config.RegionCount = len(firstNodes)
			identityPaths, err := filepath.Glob(filepath.Join(config.Directory, "r*-n*", "identity"))
			requireNoError(t, err)
			for _, identityPath := range identityPaths {
				confirmCopy(t, filepath.Dir(identityPath))
			}

			cluster := startCluster(t, config)
			for _, expected := range observations {
				cluster.requireObservation(expected)
				if expected.DescribesBackup {
					requireBackupRestores(t, filepath.Join(config.Directory, "backup"), expected)
				}
			}
			cluster.runCommand("verify").requireExitCode(t, 0)
			cluster.runCommand("restore", filepath.Join(config.Directory, "backup"), "--check").requireExitCode(t, 0)

			// The second start reads whatever the first one migrated.
			cluster.killNodes(cluster.listNames()...)
			requireNoError(t, cluster.Stop())
			cluster = startCluster(t, config)
			for _, expected := range observations {
				cluster.requireObservation(expected)
			}
			// Cells refuse writes while the clock is behind their revisions.
			if cut := cluster.runCommand("cut", "latest").parseObject(t); getInteger(t, cut, "watermark") <= time.Now().UnixMicro() {
				cluster.runCommand("txn", "if-value", "tenant/1/cpus", "8", "put", "tenant/1/cpus", "0", "put", "tenant/1/vm", "").requireExitCode(t, 0)
				if state := readClientState(t, config.Directory); state != nil {
					cluster.requireClientState(state)
				}
			}
		})
	}
}

func TestFixturesAreFrozen(t *testing.T) {
	t.Parallel()
	entries, err := os.ReadDir(fixtureDirectory)
	requireNoError(t, err)
	requireEqual(t, "the number of files in "+fixtureDirectory, len(entries), len(frozenFixtureChecksums))
	for name, expected := range frozenFixtureChecksums {
		content, err := os.ReadFile(filepath.Join(fixtureDirectory, name))
		requireNoError(t, err)
		requireEqual(t, "the SHA-256 of "+name, fmt.Sprintf("%x", sha256.Sum256(content)), expected)
	}
}

// parseStableLines omits what changes as time passes: the pins of schedules, the next time of a
// schedule, the disk space of a pin, and the deadline of a lease, which an outage moves.
func parseStableLines(t *testing.T, result commandResult) []jsonObject {
	t.Helper()
	lines := slices.DeleteFunc(result.parseLines(t), func(line jsonObject) bool { return line["schedule"] != nil })
	for _, line := range lines {
		delete(line, "next_time")
		delete(line, "disk_bytes")
		if line["remaining_ms"] != nil {
			delete(line, "remaining_ms")
			delete(line, "expires_at")
		}
	}
	return lines
}

func (c *testCluster) runObservedCommand(command observation) commandResult {
	c.t.Helper()
	if command.Principal == "" {
		return c.runCommand(command.Arguments...)
	}
	files := c.newPrincipal(command.Principal, c.ListEndpoints()).files
	arguments := append(listTLSArguments(files), "--endpoints", strings.Join(c.ListEndpoints(), ","), "--output", "json")
	return runBinary(c.t, append(arguments, command.Arguments...)...)
}

func (c *testCluster) requireObservation(expected observation) {
	c.t.Helper()
	result := c.runObservedCommand(expected).requireExitCode(c.t, expected.ExitCode)
	if expected.ExitCode != 0 {
		return
	}
	expectedLines := parseStableLines(c.t, commandResult{stdout: expected.Output})
	if command := expected.Arguments[0]; command == "get" || command == "list" {
		rows := result.parseLines(c.t)
		for index := range min(len(rows), len(expectedLines)) {
			c.acceptMovedDeadline(rows[index], expectedLines[index])
		}
	}
	requireFields(c.t, result, expectedLines)
}

// acceptMovedDeadline lets row have a deadline that outages have moved. Its history must have the exact one of expected.
func (c *testCluster) acceptMovedDeadline(row, expected jsonObject) {
	c.t.Helper()
	if expected["expires_at"] == nil {
		return
	}
	original := getInteger(c.t, expected, "expires_at")
	// No argument can hold the binary key of a namespace's lease.
	if key, isText := expected["key"].(string); isText && !strings.Contains(key, "\x00") {
		versions := c.runCommand("history", key).parseLines(c.t)
		requireEqual(c.t, "the stored deadline", getInteger(c.t, versions[len(versions)-1], "expires_at"), original)
	}
	age := max(0, time.Now().UnixMicro()-getInteger(c.t, expected, "revision")) + time.Minute.Microseconds()
	if shift := getInteger(c.t, row, "expires_at") - original; shift < 0 || shift > age {
		c.t.Fatalf("the deadline of %v has moved by %d µs; expected 0 to %d", row, shift, age)
	}
	expected["expires_at"] = row["expires_at"]
}

// requireFields accepts fields that a later version has added.
func requireFields(t *testing.T, result commandResult, expectedLines []jsonObject) {
	t.Helper()
	lines := parseStableLines(t, result)
	requireEqual(t, fmt.Sprintf("the number of lines of %q", result.arguments), len(lines), len(expectedLines))
	for index, expectedLine := range expectedLines {
		for name, value := range expectedLine {
			if !reflect.DeepEqual(lines[index][name], value) {
				t.Fatalf("line %d has %s %v; expected %v: %v", index+1, name, lines[index][name], value, result)
			}
		}
	}
}

// requireBackupRestores restores backupDirectory into a new cluster, which must then hold the rows of source.
func requireBackupRestores(t *testing.T, backupDirectory string, source observation) {
	t.Helper()
	expectedRows := commandResult{stdout: source.Output}.parseLines(t)
	for _, row := range expectedRows {
		if row["source_revision"] == nil {
			row["source_revision"] = row["revision"]
		}
		delete(row, "revision")
		delete(row, "create_revision")
		delete(row, "version")
	}
	cluster := startRestoreTarget(t, devcluster.Config{RegionCount: 2, NoDelay: true})
	cluster.runCommand("restore", backupDirectory).requireExitCode(t, 0)
	result := cluster.runCommand("list", "")
	rows := result.parseLines(t)
	content, err := os.ReadFile(filepath.Join(backupDirectory, "manifest.json"))
	requireNoError(t, err)
	var manifest bulk.Manifest
	requireNoError(t, json.Unmarshal(content, &manifest))
	for index := range min(len(rows), len(expectedRows)) {
		acceptSuspendedLease(t, rows[index], expectedRows[index], manifest.CompleteThrough)
	}
	requireFields(t, result, expectedRows)
	rules := cluster.runCommand("rule", "list").parseLines(t)
	index := slices.IndexFunc(rules, func(rule jsonObject) bool { return rule["prefix"] == "tenant/" })
	if index < 0 || getInteger(t, rules[index], "group_depth") != 2 {
		t.Fatalf("the restored rules are %v; expected group_depth 2 for prefix tenant/", rules)
	}
}

// acceptSuspendedLease requires that row, if expected is a lease of an etcd namespace, has no deadline but the time that
// remained at snapshotTime.
func acceptSuspendedLease(t *testing.T, row, expected jsonObject, snapshotTime int64) {
	t.Helper()
	key := decodeBytes(t, expected, "key")
	if !namespace.IsLeaseKey(key) {
		return
	}
	deadline := getInteger(t, expected, "expires_at")
	original := namespace.SuspendLease(key, decodeBytes(t, expected, "value"), deadline, snapshotTime)
	restored := namespace.SuspendLease(key, decodeBytes(t, row, "value"), 0, 0)
	if row["expires_at"] != nil || restored != original {
		t.Fatalf("the restored row %v has the lease %+v; expected %+v without a deadline", row, restored, original)
	}
	delete(expected, "expires_at")
	delete(expected, "value_base64")
}

// decodeBytes returns the field name of row, which is text or, with the suffix _base64, binary.
func decodeBytes(t *testing.T, row jsonObject, name string) []byte {
	t.Helper()
	if text, isText := row[name].(string); isText {
		return []byte(text)
	}
	decoded, err := base64.StdEncoding.DecodeString(getField[string](t, row, name+"_base64"))
	requireNoError(t, err)
	return decoded
}
