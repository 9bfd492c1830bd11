package tests

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// generateValues returns rowCount keys in all cells, with every kind of data that the formats escape.
func generateValues(rowCount int) map[string]string {
	pieces := []string{"a", "é", "😀", " ", ",", ";", "\"", "\\", "\n", "\r\n", "\t", "=", "-", "1", "\x00", "\xff", "\ufeff", "\ufffd", "\u2028", "key"}
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func() (text string) {
		for range random.IntN(4) {
			text += pieces[random.IntN(len(pieces))]
		}
		return text
	}
	values := map[string]string{"key": "value", strings.Repeat("k", cutlinev1.MaxKeyBytes): strings.Repeat("\x01", cutlinev1.MaxValueBytes)}
	for len(values) < rowCount {
		values[fmt.Sprintf("%s%c%s", []string{"", "r00/"}[random.IntN(2)], ' '+random.IntN(95), generateText())] = generateText()
	}
	return values
}

func (c *testCluster) writeValues(values map[string]string) {
	c.t.Helper()
	_, err := bulk.WriteRows(c.t.Context(), c.client, func(yield func(key, value []byte) bool) {
		for key, value := range values {
			if !yield([]byte(key), []byte(value)) {
				return
			}
		}
	}, bulk.WriteOptions{})
	requireNoError(c.t, err)
}

// waitForCompleteCut returns a cut that holds every write so far.
func (c *testCluster) waitForCompleteCut() client.Snapshot {
	c.t.Helper()
	cut, err := c.client.FindCut(newContext(c.t, waitTimeout), max(time.Now().UnixMicro(), c.client.GetHighestRevision()))
	requireNoError(c.t, err)
	return client.AtCut(cut.Number)
}

// requireValues requires that the cluster holds exactly expected, and returns its rows.
func (c *testCluster) requireValues(expected map[string]string) map[string]client.Row {
	c.t.Helper()
	rows := map[string]client.Row{}
	for row, err := range c.client.Scan(c.t.Context(), client.Range{}, c.waitForCompleteCut()) {
		requireNoError(c.t, err)
		if value, exists := expected[row.Key]; !exists || value != string(row.Value) {
			c.t.Fatalf("key %.100q has value %.100q; expected %.100q (exists: %v)", row.Key, row.Value, value, exists)
		}
		rows[row.Key] = row
	}
	requireEqual(c.t, "the number of rows", len(rows), len(expected))
	return rows
}

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "rows")
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (r commandResult) requireMessage(t *testing.T, exitCode int, expected string) {
	t.Helper()
	if !strings.Contains(r.requireExitCode(t, exitCode).stderr, expected) {
		t.Fatalf("expected the message %q: %v", expected, r)
	}
}

func TestDividedScanRoundTripsThroughImport(t *testing.T) {
	t.Parallel()
	cluster, values := startCluster(t, devcluster.Config{Plan: provision.Plan{CellCount: 5}}), generateValues(3000)
	cluster.writeValues(values)
	cluster.waitForCompleteCut()
	parts := cluster.runCommand("scan", "", "--divide", "3").parseLines(t)
	requireEqual(t, "the number of parts", len(parts), 3)
	blanks := maps.Clone(values)
	for key := range blanks {
		blanks[key] = "blank"
	}
	for _, format := range []string{"json", "csv"} {
		cluster.writeValues(blanks)
		var exported strings.Builder
		for _, part := range parts {
			exported.WriteString(cluster.runCommand("scan", "", "--output", format, "--cut", fmt.Sprint(getInteger(t, part, "cut")),
				"--start", getField[string](t, part, "start"), "--end", getField[string](t, part, "end")).requireExitCode(t, 0).stdout)
		}
		cluster.runCommand("import", writeTemporaryFile(t, exported.String()+"bad\n")).requireMessage(t, 2, fmt.Sprintf("line %d:", strings.Count(exported.String(), "\n")+1))
		cluster.requireValues(blanks)

		result := cluster.runCommand("import", writeTemporaryFile(t, exported.String())).parseObject(t)
		requireEqual(t, "row_count", getInteger(t, result, "row_count"), int64(len(values)))
		cluster.requireValues(values)
	}
}

func TestRestoreIntoEmptyAndLiveCluster(t *testing.T) {
	t.Parallel()
	source, values := startCluster(t, devcluster.Config{RegionCount: 2, NoDelay: true, Plan: provision.Plan{CellCount: 5}}), generateValues(2000)
	values["vm/1"], values["vm/2"], values["vm/3"], values["vn"] = "1", "2", "3", "4"
	source.runCommand("rule", "set", "vm/", "--retention", "720h", "--group-depth", "2").requireExitCode(t, 0)
	source.writeValues(values)
	originals, directory := source.requireValues(values), filepath.Join(t.TempDir(), "backup")
	requireEqual(t, "row_count", getInteger(t, source.runCommand("backup", directory).parseObject(t), "row_count"), int64(len(values)))
	source.runCommand("backup", directory).requireMessage(t, 2, "is not empty")

	// The last file is damaged, and nothing is written.
	target := startRestoreTarget(t, devcluster.Config{Plan: provision.Plan{CellCount: 2}})
	paths, err := filepath.Glob(filepath.Join(directory, "*.rows"))
	requireNoError(t, err)
	lastPath := slices.Max(paths)
	content, err := os.ReadFile(lastPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(lastPath, append([]byte{^content[0]}, content[1:]...), 0o600))
	target.runCommand("restore", directory).requireMessage(t, 2, filepath.Base(lastPath))
	target.requireUnstartedRestore()
	requireNoError(t, os.WriteFile(lastPath, content, 0o600))

	result := target.runCommand("restore", directory)
	result.requireMessage(t, 0, `no node in the regions ["r01"]`)
	requireEqual(t, "row_count", getInteger(t, result.parseObject(t), "row_count"), int64(len(values)))
	for key, row := range target.requireValues(values) {
		if row.SourceRevision != originals[key].Revision || row.Revision <= row.SourceRevision {
			t.Fatalf("key %q has revision %d from %d; the original is %d", key, row.Revision, row.SourceRevision, originals[key].Revision)
		}
	}
	for _, arguments := range [][]string{{"get", "vm/1"}, {"list", "vm/1"}, {"scan", "vm/1"}, {"history", "vm/1"}} {
		requireEqual(t, "source_revision", getInteger(t, target.runCommand(arguments...).parseObject(t), "source_revision"), originals["vm/1"].Revision)
	}
	rules, err := target.client.ListRules(t.Context())
	if err != nil || !slices.ContainsFunc(rules, func(rule client.Rule) bool {
		return rule.Prefix == "vm/" && rule.Retention == 720*time.Hour && rule.GroupDepth == 2
	}) {
		t.Fatalf("the rules are %+v, error %v; expected that of vm/", rules, err)
	}
	target.runCommand("restore", directory).requireMessage(t, 4, "already complete")

	// A restore of a prefix undoes deletes within it, and keeps later writes.
	for _, arguments := range [][]string{{"delete", "vm/1"}, {"put", "vm/2", "newer"}, {"put", "vm/4", "new"}, {"delete", "vn"}} {
		source.runCommand(arguments...).requireExitCode(t, 0)
	}
	cutAfterDelete := source.waitForCompleteCut()
	counts := source.runCommand("restore", directory, "--prefix", "vm/").parseObject(t)
	requireEqual(t, "row_count and skipped_count", [2]int64{getInteger(t, counts, "row_count"), getInteger(t, counts, "skipped_count")}, [2]int64{1, 2})
	delete(values, "vn")
	values["vm/2"], values["vm/4"] = "newer", "new"
	source.requireValues(values)
	source.runCommand("get", "vm/1", "--cut", fmt.Sprint(cutAfterDelete.GetCut())).requireExitCode(t, 3)
	source.runCommand("restore", directory, "--prefix", "vm/", "--overwrite").requireExitCode(t, 0)
	values["vm/2"] = "2"
	source.requireValues(values)
}

func TestBulkCommandsNeedOnlyGrantsForTheirKeys(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Config{UsesTLS: true})
	authority, identity := devcluster.GetAuthority(cluster.directory), certificates.Identity{Role: certificates.RoleClient, Name: "loader"}
	_, err := authority.Issue(identity, nil, time.Hour)
	requireNoError(t, err)
	for _, prefix := range []string{"a/", "a1/", "z/"} {
		cluster.runCommand("grant", "set", "loader", prefix, "write").requireExitCode(t, 0)
	}
	runAsLoader := func(arguments ...string) commandResult {
		return cluster.runCommand(append(arguments, listTLSArguments(authority.GetFiles(identity))...)...)
	}
	// The denied key lies between two granted ones of the same batch.
	runAsLoader("import", writeTemporaryFile(t, "key,value\na/1,1\na0,1\na1/1,1\n")).requireMessage(t, 1, `"a0"`)
	cluster.requireValues(nil)
	// The loader does not see the boundary between these keys.
	runAsLoader("import", writeTemporaryFile(t, "key,value\na/1,1\na1/1,2\nz/1,3\n")).requireExitCode(t, 0)
	values := map[string]string{"a/1": "1", "a1/1": "2", "z/1": "3"}
	cluster.requireValues(values)
	requireEqual(t, "the principal", getField[string](t, cluster.runCommand("history", "z/1").parseObject(t), "principal"), "loader")

	directory := t.TempDir()
	runAsLoader("backup", directory).requireMessage(t, 1, "loader")
	runAsLoader("backup", directory, "--prefix", "z/").requireExitCode(t, 0)
	runAsLoader("delete", "z/1").requireExitCode(t, 0)
	runAsLoader("restore", directory, "--prefix", "z/").requireExitCode(t, 0)
	cluster.requireValues(values)
}

func TestImportOfHistoryDoesNotRecreateDeletedKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.runWrite("put", "a", "1")
	c.runWrite("delete", "a")
	history := c.runCommand("history", "a").requireExitCode(t, 0).stdout
	c.runCommand("import", writeTemporaryFile(t, history)).requireMessage(t, 2, `line 2: the row has the type "delete"`)
	c.requireValues(nil)
}
