package tests

import (
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/devcluster"
	"github.com/muralto/cutline/internal/provision"
)

var newFixtureName = flag.String("write-fixture", "", "write testdata/fixtures/`NAME`.tar.gz with the current formats")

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
}

// fixtureQueries read everything that writeFixtureData stores.
var fixtureQueries = [][]string{
	{"list", ""},
	{"scan", "", "--pin", "before-split"},
	{"scan", "tenant/", "--pin", "tenants"},
	{"history", "tenant/1/cpus"},
	{"history", "tenant/1/deleted"},
	{"rule", "list"},
	{"grant", "list"},
}

func getFixtureConfig(t *testing.T) devcluster.Config {
	waitUntil(t, "no other test uses the ports of the fixtures", func() error {
		lock, err := net.Listen("tcp", formatAddress(fixtureLockPort))
		if err == nil {
			t.Cleanup(func() { _ = lock.Close() })
		}
		return err
	})
	return devcluster.Config{BasePort: fixtureLockPort + 1, UsesTLS: true, Plan: provision.Plan{CellCount: 1}}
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

			cluster := startCluster(t, config)
			for _, expected := range observations {
				cluster.requireObservation(expected)
			}
			cluster.runCommand("verify").requireExitCode(t, 0)
			cluster.runCommand("restore", filepath.Join(config.Directory, "backup"), "--check").requireExitCode(t, 0)
			// Cells refuse writes while the clock is behind their revisions.
			if cut := cluster.runCommand("cut", "latest").parseObject(t); getInteger(t, cut, "watermark") <= time.Now().UnixMicro() {
				cluster.runCommand("txn", "if-value", "tenant/1/cpus", "8", "put", "tenant/1/cpus", "0", "put", "tenant/1/vm", "").requireExitCode(t, 0)
			}
		})
	}
}

// requireObservation accepts fields that a later version has added.
func (c *testCluster) requireObservation(expected observation) {
	c.t.Helper()
	result := c.runCommand(expected.Arguments...)
	lines, expectedLines := result.parseLines(c.t), commandResult{stdout: expected.Output}.parseLines(c.t)
	requireEqual(c.t, fmt.Sprintf("the number of lines of %q", expected.Arguments), len(lines), len(expectedLines))
	for index, expectedLine := range expectedLines {
		for name, value := range expectedLine {
			if !reflect.DeepEqual(lines[index][name], value) {
				c.t.Fatalf("line %d has %s %v; expected %v: %v", index+1, name, lines[index][name], value, result)
			}
		}
	}
}

func TestWriteFixture(t *testing.T) {
	if *newFixtureName == "" {
		t.Skip("make fixture runs it")
	}
	cluster := startCluster(t, getFixtureConfig(t))
	cluster.writeFixtureData()
	var observations []observation
	firstCut := getInteger(t, cluster.runCommand("pin", "list").parseLines(t)[0], "cut")
	changes := []string{"changes", "tenant/", "--from-cut", fmt.Sprint(firstCut), "--to-cut", fmt.Sprint(cluster.waitForCompleteCut().GetCut())}
	for _, arguments := range append(fixtureQueries, changes) {
		output := cluster.runCommand(arguments...).requireExitCode(t, 0).stdout
		if output == "" {
			t.Fatalf("%q prints nothing", arguments)
		}
		observations = append(observations, observation{arguments, output})
	}
	// The last writes are only in the WAL.
	cluster.killNodes(cluster.listNames()...)
	content, err := json.MarshalIndent(observations, "", "  ")
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(cluster.directory, observationsName), content, 0o600))
	requireNoError(t, os.MkdirAll(fixtureDirectory, 0o755))
	// The certificates are left out; the launcher creates a new authority.
	runProgram(t, ".", nil, "tar", append([]string{
		"--sort=name", "--owner=0", "--group=0", "--numeric-owner", "-C", cluster.directory,
		"-czf", filepath.Join(fixtureDirectory, *newFixtureName+".tar.gz"), observationsName, "backup",
	}, cluster.listNames()...)...)
}

func (c *testCluster) writeFixtureData() {
	runCommands := func(commands ...string) {
		for _, command := range commands {
			c.runCommand(strings.Fields(command)...).requireExitCode(c.t, 0)
		}
	}
	createPin := func(arguments string) {
		runCommands(fmt.Sprintf("pin create %s --cut %d", arguments, c.waitForCompleteCut().GetCut()))
	}
	backupDirectory := filepath.Join(c.directory, "backup")
	runCommands("rule set tenant/ --group-depth 2 --retention 87600h", "grant set billing tenant/ read", "limit set billing 1000",
		"put policy/1 allow", "put \xff\x01 \xfe", "put tenant/1/deleted x", "txn if-absent tenant/1/vm increment tenant/1/cpus 4 put tenant/1/vm 4")
	createPin("before-split")
	runCommands("backup "+backupDirectory, "delete tenant/1/deleted", "delete policy/1", "cell split tenant/", "cell split tenant/2/", "put tenant/2/vm 2")
	createPin("tenants --prefix tenant/")
	waitUntil(c.t, "every replica has a history file", func() error {
		directories, err := filepath.Glob(filepath.Join(c.directory, "*", "data-*", "groups", "*"))
		for _, directory := range directories {
			if entries, err := os.ReadDir(directory); len(entries) < 2 {
				return fmt.Errorf("%s has only %v (error %w)", directory, entries, err)
			}
		}
		return err
	})
	runCommands("restore "+backupDirectory+" --prefix policy/", "cell split tenant/3/", "txn increment tenant/1/cpus 4 put tenant/1/vm 8", "put tenant/3/vm 1")
}
