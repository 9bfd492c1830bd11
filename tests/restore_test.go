package tests

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// createBackup backs up a cut that has all earlier writes, and returns the directory.
func (c *testCluster) createBackup(flags ...string) string {
	c.t.Helper()
	directory, cutNumber := filepath.Join(c.t.TempDir(), "backup"), fmt.Sprint(c.waitForCompleteCut().GetCut())
	c.runCommand(append([]string{"backup", directory, "--cut", cutNumber}, flags...)...).requireExitCode(c.t, 0)
	return directory
}

// getEffectiveRule returns the innermost rule that applies to key.
func (c *testCluster) getEffectiveRule(key string) client.Rule {
	c.t.Helper()
	rules, err := c.client.ListRules(c.t.Context())
	requireNoError(c.t, err)
	rules = slices.DeleteFunc(rules, func(rule client.Rule) bool { return !strings.HasPrefix(key, rule.Prefix) })
	return rules[len(rules)-1]
}

func TestRestoreSetsRulesOnlyForItsKeys(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{RegionCount: 2, NoDelay: true, Plan: provision.Plan{CellCount: 3}}
	source := startCluster(t, config)
	source.runCommand("rule", "set", "", "--retention", "7h", "--region", "r01").requireExitCode(t, 0)
	source.runCommand("rule", "set", "tenants/", "--group-depth", "2").requireExitCode(t, 0)
	tenantDirectory, fullDirectory := source.createBackup("--prefix", "tenants/acme/"), source.createBackup()

	target := startCluster(t, config)
	describeRule := func(c *testCluster, key string) string {
		rule := c.getEffectiveRule(key)
		return fmt.Sprintln(rule.Region, rule.Retention, rule.GroupDepth)
	}
	initialRule := describeRule(target, "tenants/other/1")
	target.runCommand("restore", tenantDirectory).requireExitCode(t, 0)
	requireEqual(t, "the rule of another tenant", describeRule(target, "tenants/other/1"), initialRule)
	requireEqual(t, "the restored rule", describeRule(target, "tenants/acme/1"), describeRule(source, "tenants/acme/1"))
	target = startRestoreTarget(t, config)
	target.runCommand("restore", fullDirectory).requireExitCode(t, 0)
	requireEqual(t, "the default rule", describeRule(target, "key"), describeRule(source, "key"))
}

func TestRestoreOfSettingsSurvivesNodeFailureAndIsResumable(t *testing.T) {
	t.Parallel()
	const tenantCount = 6
	source := startCluster(t, devcluster.Config{})
	for index := range tenantCount {
		source.runCommand("rule", "set", fmt.Sprintf("tenant%d/", index), "--group-depth", "1").requireExitCode(t, 0)
	}
	source.runCommand("pin", "schedule", "create", "billing", "--every", "month", "--ttl", "2160h").requireExitCode(t, 0)
	values := map[string]string{"tenant0/a": "1", "tenant1/a": "2"}
	source.writeValues(values)
	directory := source.createBackup("--prefix", "tenant")

	// Only a live cluster shows its rules during a restore, and it takes only the backup of a prefix.
	target := startCluster(t, devcluster.Config{})
	requireRestored := func() {
		t.Helper()
		target.requireValues(values)
		for index := range tenantCount {
			requireEqual(t, "the group depth", target.getEffectiveRule(fmt.Sprintf("tenant%d/", index)).GroupDepth, 1)
		}
		requireEqual(t, "the schedule count", len(target.runCommand("pin", "schedule", "list").parseLines(t)), 1)
	}
	results := make(chan commandResult, 1)
	go func() { results <- target.runCommand("restore", directory, "--timeout", "60s") }()
	waitUntil(t, "the first rule is restored", func() error {
		if rule := target.getEffectiveRule("tenant0/"); rule.GroupDepth == 0 {
			return fmt.Errorf("the rule is %+v", rule)
		}
		return nil
	})
	target.killNodes(target.listNames()...)
	target.restartNodes(target.listNames()...)
	(<-results).requireExitCode(t, 0)
	requireRestored()

	for _, line := range []string{"rule delete tenant5/", "pin schedule delete billing", "delete tenant1/a"} {
		target.runCommand(strings.Fields(line)...).requireExitCode(t, 0)
	}
	for range 2 {
		target.runCommand("restore", directory, "--resume").requireExitCode(t, 0)
		requireRestored()
	}
}

func TestExpiredRowDoesNotOverwriteLiveKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	revision, directory := c.runWrite("put", "vm/1", "reserved", "--ttl", "1ms"), t.TempDir()
	c.runCommand("backup", directory, "--as-of", fmt.Sprint(revision)).requireExitCode(t, 0)
	c.waitUntilAbsent("vm/1")
	c.runWrite("put", "vm/1", "running")
	result := c.runCommand("restore", directory, "--prefix", "vm/", "--overwrite")
	c.requireValues(map[string]string{"vm/1": "running"})
	requireEqual(t, "expired_count", getInteger(t, result.parseObject(t), "expired_count"), 1)
}

func TestRestoredVersionCannotOverflow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	for _, version := range []uint64{1<<62 + 1, 1 << 63, 1<<64 - 1} {
		batch := cutlinev1.AppendRestoredRow(nil, &cutlinev1.Row{Key: []byte("key"), Version: version})
		_, err := c.client.WriteRowBatch(t.Context(), batch, client.RestoreRows())
		requireErrorClass(t, fmt.Sprint("a row of version ", version), err, client.ErrInvalid)
	}
}

func TestImportWritesNonconsecutiveRowsOfKeyGroupAtOneRevision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.runCommand("rule", "set", "vm/", "--group-depth", "2").requireExitCode(t, 0)
	// The rows between those of the group vm/a/ exceed a chunk of an import.
	text := []byte("key,value\nvm/a/first,1\n")
	for index := range 2500 {
		text = fmt.Appendf(text, "vm/%d/disk,%02000d\n", index, index)
	}
	c.runCommand("import", writeTemporaryFile(t, string(text)+"vm/a/last,1\n")).requireExitCode(t, 0)
	first, err := c.client.Get(t.Context(), "vm/a/first")
	requireNoError(t, err)
	last, err := c.client.Get(t.Context(), "vm/a/last")
	requireNoError(t, err)
	requireEqual(t, "whether the rows of the group share a revision", first.Revision == last.Revision, true)
}

func TestImportAndRestoreWriteEachKeyGroupAtOneRevision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.runCommand("rule", "set", "vm/", "--group-depth", "2").requireExitCode(t, 0)
	// The rows exceed a chunk of an import, a run of a restore and a file of a backup.
	const groupCount, rowsPerGroup = 47, 97
	text := []byte("key,value\n")
	for index := range groupCount * rowsPerGroup {
		text = fmt.Appendf(text, "vm/%02d/%02d,%02000d\n", index/rowsPerGroup, index%rowsPerGroup, index)
	}
	requireAtomicGroups := func() {
		t.Helper()
		revisions := map[string]int64{}
		for row, err := range c.client.List(t.Context(), client.Prefix("vm/"), 0) {
			requireNoError(t, err)
			group := row.Key[:len("vm/00/")]
			if revisions[group] == 0 {
				revisions[group] = row.Revision
			}
			requireEqual(t, "the revision of "+row.Key, row.Revision, revisions[group])
		}
		requireEqual(t, "the group count", len(revisions), groupCount)
	}
	c.runCommand("import", writeTemporaryFile(t, string(text))).requireExitCode(t, 0)
	requireAtomicGroups()
	counts := c.runCommand("restore", c.createBackup(), "--prefix", "vm/", "--overwrite").parseObject(t)
	requireEqual(t, "row_count", getInteger(t, counts, "row_count"), groupCount*rowsPerGroup)
	requireAtomicGroups()
}
