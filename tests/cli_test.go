package tests

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func requireRow(t *testing.T, row jsonObject, key, value string, revision int64) {
	t.Helper()
	requireEqual(t, "key", getField[string](t, row, "key"), key)
	requireEqual(t, "value", getField[string](t, row, "value"), value)
	requireEqual(t, "revision", getInteger(t, row, "revision"), revision)
}

// runWrite returns the revision that a write command prints.
func (c *testCluster) runWrite(arguments ...string) int64 {
	c.t.Helper()
	return getInteger(c.t, c.runCommand(arguments...).parseObject(c.t), "revision")
}

func TestKeyCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.runCommand("get", "vm/1").requireExitCode(t, 3)
	c.runCommand("delete", "vm/1").requireExitCode(t, 3)
	first := c.runWrite("put", "vm/1", "host-a", "--if-absent")
	c.runCommand("put", "vm/1", "host-b", "--if-absent").requireExitCode(t, 4)
	c.runCommand("put", "vm/1", "host-b", "--if-revision", fmt.Sprint(first+1)).requireExitCode(t, 4)
	c.runCommand("delete", "vm/1", "--if-revision", fmt.Sprint(first+1)).requireExitCode(t, 4)
	requireRow(t, c.runCommand("get", "vm/1").parseObject(t), "vm/1", "host-a", first)
	second := c.runWrite("put", "vm/1", "host-b", "--if-revision", fmt.Sprint(first))
	afterRevision := time.Now().Add(50 * time.Millisecond).UnixMicro()
	third := c.runWrite("put", "vm/2", "host-c", "--after-revision", fmt.Sprint(afterRevision))
	if second <= first || third <= afterRevision {
		t.Fatalf("expected %d > %d and %d > %d", second, first, third, afterRevision)
	}

	rows := c.runCommand("list", "vm/").parseLines(t)
	requireEqual(t, "the row count", len(rows), 2)
	requireRow(t, rows[0], "vm/1", "host-b", second)
	requireRow(t, rows[1], "vm/2", "host-c", third)
	requireRow(t, c.runCommand("list", "vm/", "--limit", "1").parseObject(t), "vm/1", "host-b", second)
	requireEqual(t, "the row count of an unused prefix", len(c.runCommand("list", "none/").parseLines(t)), 0)
	c.runWrite("delete", "vm/1", "--if-revision", fmt.Sprint(second))
	c.runCommand("get", "vm/1").requireExitCode(t, 3)

	requireEqual(t, "the counter", getInteger(t, c.runCommand("increment", "quota", "--by", "5").parseObject(t), "value"), 5)
	c.runCommand("increment", "quota", "--max", "5").requireExitCode(t, 4)
	c.runCommand("increment", "quota", "--by", "-6", "--min", "0").requireExitCode(t, 4)
	revision := c.runWrite("increment", "quota")
	requireRow(t, c.runCommand("get", "quota").parseObject(t), "quota", "6", revision)

	valueFile := filepath.Join(t.TempDir(), "value")
	requireNoError(t, os.WriteFile(valueFile, []byte{0xff, 0}, 0o600))
	c.runWrite("put", "binary\xff", "--value-file", valueFile)
	row := c.runCommand("list", "binary").parseObject(t)
	requireEqual(t, "key_base64", getField[string](t, row, "key_base64"), "YmluYXJ5/w==")
	requireEqual(t, "value_base64", getField[string](t, row, "value_base64"), "/wA=")

	// The first endpoint does not answer, and is skipped.
	endpoints := formatAddress(reservePorts(t)) + "," + c.ListEndpoints()[0]
	runBinary(t, "get", "quota", "--endpoints", endpoints).requireExitCode(t, 0)
	runBinary(t, "put", "key", "value", "--timeout", "1s", "--endpoints", strings.Split(endpoints, ",")[0]).requireExitCode(t, 5)
}

func TestSnapshotCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	first := c.runWrite("put", "policy/1", "old")
	cutNumber := fmt.Sprint(getInteger(t, c.runCommand("cut", "wait", "policy/1", fmt.Sprint(first)).parseObject(t), "cut"))
	requireEqual(t, "name", getField[string](t, c.runCommand("pin", "create", "audit", "--cut", cutNumber).parseObject(t), "name"), "audit")
	second := c.runWrite("put", "policy/1", "new")
	secondTime := time.UnixMicro(second).UTC().Format(time.RFC3339Nano)

	for _, snapshot := range [][]string{{"--cut", cutNumber}, {"--as-of", fmt.Sprint(second - 1)}, {"--pin", "audit"}} {
		for _, replica := range c.listNames() {
			requireRow(t, c.runCommand("get", "policy/1", snapshot[0], snapshot[1], "--replica", replica).parseObject(t), "policy/1", "old", first)
			requireRow(t, c.runCommand("scan", "policy/", snapshot[0], snapshot[1], "--replica", replica).parseObject(t), "policy/1", "old", first)
		}
		result := c.runCommand("verify", snapshot[0], snapshot[1]).parseObject(t)
		requireEqual(t, "range_count", getInteger(t, result, "range_count"), int64(len(c.initialStatus.Cells)))
		requireEqual(t, "mismatch_count", getInteger(t, result, "mismatch_count"), 0)
	}
	requireRow(t, c.runCommand("get", "policy/1", "--as-of", secondTime).parseObject(t), "policy/1", "new", second)
	c.runCommand("get", "policy/1", "--as-of", fmt.Sprint(first-1)).requireExitCode(t, 3)
	requireEqual(t, "the row count of an unused prefix", len(c.runCommand("scan", "none/").parseLines(t)), 0)

	if cut := c.runCommand("cut", "find", secondTime).parseObject(t); getInteger(t, cut, "watermark") < second {
		t.Fatalf("cut %v is not complete through %d", cut, second)
	}
	latest := c.runCommand("cut", "latest").parseObject(t)
	for _, name := range []string{"cut", "watermark", "sealed_at"} {
		getInteger(t, latest, name)
	}
	getObjects(t, latest, "lagging")
	end := ""
	ranges := getObjects(t, c.runCommand("cut", "show", cutNumber).parseObject(t), "ranges")
	for _, keys := range ranges {
		requireEqual(t, "start", getField[string](t, keys, "start"), end)
		getInteger(t, keys, "position")
		end = getField[string](t, keys, "end")
	}
	requireEqual(t, "whether the ranges cover all keys", end == "" && len(ranges) > 0, true)

	c.runCommand("pin", "create", "audit", "--as-of", fmt.Sprint(second)).requireExitCode(t, 4)
	requireEqual(t, "name", getField[string](t, c.runCommand("pin", "list").parseObject(t), "name"), "audit")
	requireEqual(t, "name", getField[string](t, c.runCommand("pin", "delete", "audit").parseObject(t), "name"), "audit")
	c.runCommand("pin", "delete", "audit").requireExitCode(t, 3)
	c.runCommand("scan", "policy/", "--pin", "audit").requireExitCode(t, 3)
	c.runCommand("get", "policy/a", "--pin", "audit").requireMessage(t, 7, `pin "audit" does not exist`)
}

func TestStatusCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.waitUntilReplicated()
	status := c.runCommand("status").parseObject(t)
	nodes, cells := getObjects(t, status, "nodes"), getObjects(t, status, "cells")
	requireEqual(t, "the node count", len(nodes), 3)
	requireEqual(t, "the cell count", len(cells), 3)
	for _, node := range nodes {
		expected := c.getNode(getField[string](t, node, "name"))
		requireEqual(t, "region", getField[string](t, node, "region"), expected.Region)
		requireEqual(t, "zone", getField[string](t, node, "zone"), expected.Zone)
		requireEqual(t, "live", getField[bool](t, node, "live"), true)
	}
	for _, cell := range cells {
		getInteger(t, cell, "id")
		for _, name := range []string{"start", "end", "region", "leader"} {
			getField[string](t, cell, name)
		}
		requireEqual(t, "the replica count", len(getField[[]any](t, cell, "replicas")), replicaCount)
	}
	root := getField[map[string]any](t, status, "root")
	getField[string](t, root, "leader")
	requireEqual(t, "the replica count of the root", len(getField[[]any](t, root, "replicas")), replicaCount)
}

func TestCheckCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	historyFile := filepath.Join(c.directory, "history.jsonl")
	recorded := c.runCommand("check", "--duration", "5s", "--max-records", "50000", "--history-file", historyFile)
	requireEqual(t, "passed", getField[bool](t, recorded.parseObject(t), "passed"), true)
	requireEqual(t, "the report from the file", c.runCommand("check", "--verify", historyFile).requireExitCode(t, 0).stdout, recorded.stdout)

	content, err := os.ReadFile(historyFile)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(historyFile, []byte(strings.ReplaceAll(string(content), `"version":2`, `"version":3`)), 0o600))
	c.runCommand("check", "--verify", historyFile).requireExitCode(t, 1)
	requireNoError(t, os.WriteFile(historyFile, content[:len(content)/2], 0o600))
	c.runCommand("check", "--verify", historyFile).requireExitCode(t, 2)
}

func TestBenchCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	lines := c.runCommand("bench", "--workload", "../workloads/control-plane.json", "--regions", "1",
		"--keys", "5000", "--rate", "1000", "--warmup", "0", "--duration", "3").parseLines(t)
	if len(lines) == 0 {
		t.Fatal("bench printed no result")
	}
	result := lines[len(lines)-1]
	for _, name := range []string{"write_p99_ms", "read_p99_ms", "late_scan_count", "cut_lag_p99_ms", "max_write_outage_ms"} {
		getField[json.Number](t, result, name)
	}
	for _, name := range []string{"writes_per_s", "reads_per_s"} {
		if rate, err := getField[json.Number](t, result, name).Float64(); err != nil || rate <= 0 {
			t.Fatalf("%s is not positive in %v", name, result)
		}
	}
	requireEqual(t, "error_count", getInteger(t, result, "error_count"), 0)
	requireEqual(t, "wrong_answer_count", getInteger(t, result, "wrong_answer_count"), 0)
}
