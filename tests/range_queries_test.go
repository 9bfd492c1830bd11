package tests

import (
	"errors"
	"fmt"
	"iter"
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
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// rowModel is the naive state of a store.
type rowModel map[string]string

func (m rowModel) listRows(keys client.Range) (rows []string) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if keys.Contains(key) {
			rows = append(rows, key+"="+m[key])
		}
	}
	return rows
}

func (m rowModel) listDifferences(to rowModel, keys client.Range) (lines []string) {
	all := maps.Clone(m)
	maps.Copy(all, to)
	for _, key := range slices.Sorted(maps.Keys(all)) {
		if keys.Contains(key) && m[key] != to[key] {
			lines = append(lines, key+":"+m[key]+">"+to[key])
		}
	}
	return lines
}

func formatDifference(difference client.Difference) string {
	var previous, value []byte
	if difference.Previous != nil {
		previous = difference.Previous.Value
	}
	if difference.Row != nil {
		value = difference.Row.Value
	}
	return fmt.Sprintf("%s:%s>%s", difference.Key, previous, value)
}

func formatKeyValue(row client.Row) string { return row.Key + "=" + string(row.Value) }

func requireSequence[Element any](
	t *testing.T, description string, elements iter.Seq2[Element, error], format func(Element) string, expected []string,
) {
	t.Helper()
	var actual []string
	for element, err := range elements {
		requireNoError(t, err)
		actual = append(actual, format(element))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s has %.40q; expected %.40q", description, actual, expected)
	}
}

// modelledStore applies each write to a cluster and to rows.
type modelledStore struct {
	*testCluster
	random *rand.Rand
	rows   rowModel
	// writtenKeys holds the keys of the last writeKeys.
	writtenKeys map[string]bool
}

// chooseKey returns keys that are prefixes of each other, and lie on both sides of the records of leases.
func (s *modelledStore) chooseKey() string {
	key := []string{"a", "m", "~cutline/leases/x", "\xff"}[s.random.IntN(4)]
	for range s.random.IntN(4) {
		key += []string{"\x00", "a", "b", "\xff"}[s.random.IntN(4)]
	}
	return key
}

func (s *modelledStore) chooseRange() client.Range {
	ranges := []client.Range{
		{}, {Start: s.chooseKey()}, {End: s.chooseKey()}, client.Between(s.chooseKey(), s.chooseKey()),
	}
	return ranges[s.random.IntN(4)]
}

// writeKeys returns a snapshot with exactly s.rows. A few values are large enough to end a page.
func (s *modelledStore) writeKeys(writeCount int) client.Snapshot {
	s.writtenKeys = map[string]bool{}
	for range writeCount {
		key := s.chooseKey()
		s.writtenKeys[key] = true
		if s.rows[key] != "" && s.random.IntN(3) == 0 {
			_, err := s.client.Delete(s.t.Context(), key)
			requireNoError(s.t, err)
			delete(s.rows, key)
			continue
		}
		s.rows[key] = strings.Repeat(fmt.Sprint(s.random.IntN(3)), 1+s.random.IntN(16)/15*200_000)
		_, err := s.client.Put(s.t.Context(), key, []byte(s.rows[key]))
		requireNoError(s.t, err)
	}
	return client.AsOf(s.client.GetHighestRevision())
}

func (s *modelledStore) checkPages(snapshot client.Snapshot) {
	ctx, keys, limit := s.t.Context(), s.chooseRange(), s.random.IntN(2)*s.random.IntN(40)
	expected := s.rows.listRows(keys)
	var listOptions []client.ReadOption
	if s.random.IntN(2) == 0 {
		listOptions = append(listOptions, client.MaxStaleness(time.Minute))
	}
	for _, options := range [][]client.ReadOption{listOptions, {client.AtSnapshot(snapshot)}} {
		rowCount, err := s.client.CountRows(ctx, keys, nil, options...)
		requireNoError(s.t, err)
		requireEqual(s.t, fmt.Sprintf("the count of %q", keys), int(rowCount), len(expected))
	}
	var options []client.ReadOption
	if s.random.IntN(4) > 0 {
		options = append(options, client.Reverse())
		slices.Reverse(expected)
	}
	if s.random.IntN(3) == 0 {
		options = append(options, client.KeysOnly())
		for index, row := range expected {
			expected[index] = strings.TrimRight(row, "012")
		}
	}
	if limit > 0 {
		expected = expected[:min(limit, len(expected))]
	}
	listed := s.client.List(ctx, keys, limit, append(listOptions, options...)...)
	requireSequence(s.t, fmt.Sprintf("the list of %q", keys), listed, formatKeyValue, expected)
	scanned := s.client.Scan(ctx, keys, snapshot, append(options, client.WithLimit(limit))...)
	requireSequence(s.t, fmt.Sprintf("the scan of %q", keys), scanned, formatKeyValue, expected)
}

// checkRevert runs job, whose snapshots have the rows from and to, and applies it to s.rows.
func (s *modelledStore) checkRevert(job client.Revert, from, to rowModel) {
	var actual []string
	expected := from.listDifferences(to, job.Keys)
	requireNoError(s.t, s.client.Revert(s.t.Context(), &job, func(entry client.RevertEntry) error {
		actual = append(actual, formatDifference(entry.Difference))
		outcome := cutlinev1.RevertOutcome_REVERT_OUTCOME_REVERTED
		switch key := entry.Key; {
		case s.rows[key] == to[key]:
			outcome = cutlinev1.RevertOutcome_REVERT_OUTCOME_UNCHANGED
		case s.writtenKeys[key]:
			outcome = cutlinev1.RevertOutcome_REVERT_OUTCOME_MODIFIED
		case !job.IsDryRun:
			s.rows[key] = to[key]
		}
		requireEqual(s.t, fmt.Sprintf("the outcome of key %q", entry.Key), entry.Outcome, outcome)
		return nil
	}))
	maps.DeleteFunc(s.rows, func(_, value string) bool { return value == "" })
	if !slices.Equal(actual, expected) {
		s.t.Fatalf("the revert has %.40q; expected %.40q", actual, expected)
	}
	listed := s.client.List(s.t.Context(), client.Range{}, 0)
	requireSequence(s.t, "the list after a revert", listed, formatKeyValue, s.rows.listRows(client.Range{}))
}

func TestRangeQueriesMatchModel(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{NodesPerRegion: 4})
	s := &modelledStore{testCluster: c, random: rand.New(rand.NewPCG(1, 1)), rows: rowModel{}}
	_, err := c.client.GrantLease(t.Context(), time.Hour)
	requireNoError(t, err)
	for round := range 4 {
		to, toRows := s.writeKeys(40), maps.Clone(s.rows)
		splitKey := s.chooseKey() + fmt.Sprint(round)
		c.runCommand("cell", "split", "m"+fmt.Sprint(round)).requireExitCode(t, 0)
		if !strings.HasPrefix(splitKey, "~") {
			_, err = c.client.SplitCell(t.Context(), splitKey)
			requireNoError(t, err)
		}
		_, err = c.client.GrantLease(t.Context(), time.Hour)
		requireNoError(t, err)
		from, fromRows := s.writeKeys(40), maps.Clone(s.rows)
		for range 6 {
			s.checkPages(from)
			keys := s.chooseRange()
			forward, backward := c.client.Diff(t.Context(), keys, to, from), c.client.Diff(t.Context(), keys, from, to)
			requireSequence(t, "the diff", forward, formatDifference, toRows.listDifferences(fromRows, keys))
			requireSequence(t, "the backward diff", backward, formatDifference, fromRows.listDifferences(toRows, keys))
		}
		s.writeKeys(20)
		job := client.Revert{From: from, To: to}
		if round%2 == 1 {
			job.Keys = s.chooseRange()
		}
		for _, job.IsDryRun = range []bool{true, false, false} {
			s.checkRevert(job, fromRows, toRows)
		}
	}
}

// requireOutput runs a command with text output, and requires exitCode and the lines of expected.
func (p principal) requireOutput(commandLine string, exitCode int, expected ...string) {
	p.cluster.t.Helper()
	result := p.runCommand(append([]string{"-o", "text"}, strings.Fields(commandLine)...)...)
	actual := strings.ReplaceAll(result.requireExitCode(p.cluster.t, exitCode).stdout, "\t", "|")
	requireEqual(p.cluster.t, "the output of "+commandLine, strings.TrimSpace(actual), strings.Join(expected, "\n"))
}

func (p principal) runCommandLines(commandLines ...string) {
	p.cluster.t.Helper()
	for _, commandLine := range commandLines {
		p.runCommand(strings.Fields(commandLine)...).requireExitCode(p.cluster.t, 0)
	}
}

// pinAfterWrites pins a time that follows all earlier writes to the cell of key, which is outside the tested prefix.
func (c *testCluster) pinAfterWrites(name, key string) {
	revision, err := c.client.Put(c.t.Context(), key, nil)
	requireNoError(c.t, err)
	_, err = c.client.CreatePin(c.t.Context(), name, client.AsOf(revision), 0)
	requireNoError(c.t, err)
}

func TestRangeCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	job := c.newPrincipal("job", c.ListEndpoints(), "p/", "write")
	owner := c.newPrincipal("owner", c.ListEndpoints(), "p/", "write")
	reader := c.newPrincipal("reader", c.ListEndpoints(), "p/", "read")
	owner.runCommandLines("put p/a 1", "put p/b 1", "put p/c 1", "put p/d 1", "put p/t 1 --ttl 1h")
	reader.requireOutput("list p/ --reverse --limit 2", 0, "p/t|1", "p/d|1")
	reader.requireOutput("list p/ --reverse --limit 2 --after p/d --keys-only", 0, "p/c", "p/b")
	reader.requireOutput("list p/ --count --start p/b --end p/d", 0, "2")
	c.pinAfterWrites("good", "p")
	reader.requireOutput("scan p/ --pin good --limit 1 --after p/a --keys-only -o csv", 0, "key,key_base64", "p/b,")
	reader.requireOutput("scan p/ --pin good --count -o json", 0, `{"row_count":5}`)
	expiring, err := owner.Get(t.Context(), "p/t")
	requireNoError(t, err)

	owner.runCommandLines("put p/c 2")
	for _, command := range []string{"list p/", "scan p/ --pin good"} {
		for _, bounds := range []string{"--start q", "--after q", "--start q --after r", "--reverse --after a"} {
			reader.requireOutput(command+" "+bounds, 0)
		}
		reader.requireOutput(command+" --start p0 --count", 0, "0")
	}
	reader.requireOutput("diff p/ --from-pin good --start q", 0)
	owner.requireOutput("revert p/ --to-pin good --start q", 0)
	job.runCommandLines("put p/a 9", "put p/b 9", "put p/c 9", "delete p/d", "put p/e 9", "put p/t 1")
	owner.runCommandLines("delete p/b", "put p/f 2")
	lease, err := job.GrantLease(t.Context(), time.Hour)
	requireNoError(t, err)
	job.runCommandLines("put p/l 9 --lease " + lease.ID.String())
	c.pinAfterWrites("bad", "p")
	reader.requireOutput("diff p/ --from-pin good --to-pin bad --end p/f", 0,
		"put|p/a|9|1", "delete|p/b||1", "put|p/c|9|1", "delete|p/d||1", "put|p/e|9|")
	for _, commandLine := range []string{
		"list p --count", "scan p --reverse", "scan p --count", "diff p --from-pin good",
		"revert p --to-pin good --dry-run", "revert p/ --to-pin good", "revert p/ --to-cut 1 --from-cut 1",
	} {
		reader.runCommand(strings.Fields(commandLine)...).requireMessage(t, 1, "grant")
	}
	for _, commandLine := range []string{
		"list p/ --count --limit 1", "scan p/ --limit -1", "scan p/ --divide 2 --reverse", "list p/ --start b --end a",
		"diff p/", "revert p/", "revert p/ --to-cut 1 --to-pin good", "revert p/ --to-cut 1 --principal=",
	} {
		owner.requireOutput(commandLine, 2)
	}
	c.runCommand("revert", "p/", "--to-pin", "good", "--principal", "unknown").requireExitCode(t, 3)
	for _, name := range []string{"unknown", "reader"} {
		owner.requireOutput("revert p/ --to-pin good --principal "+name, 0)
	}
	c.runCommand("revert", cutlinev1.NamespaceKeyPrefix, "--to-pin", "good").requireMessage(t, 2, "only the etcd API")

	outcomes := []string{
		"reverted|put|p/a|1|9", "conflict:other_writer|put|p/b|1|", "conflict:other_writer|put|p/c|1|9",
		"reverted|put|p/d|1|", "reverted|delete|p/e||9", "conflict:leased|delete|p/l||9", "reverted|put|p/t|1|1",
	}
	reader.requireOutput("revert p/ --to-pin good --principal job --dry-run", 4, outcomes...)
	owner.requireOutput("revert p/ --to-pin good --principal job", 4, outcomes...)
	reader.requireOutput("list p/", 0, "p/a|1", "p/c|9", "p/d|1", "p/f|2", "p/l|9", "p/t|1")
	restored, err := owner.Get(t.Context(), "p/t")
	requireNoError(t, err)
	if restored.ExpiresAt < expiring.ExpiresAt || restored.ExpiresAt >= restored.Revision+time.Hour.Microseconds() {
		t.Fatalf("the restored row is %+v; its original is %+v", restored, expiring)
	}

	// The condition of a write cannot tell this deletion from that of the job.
	owner.runCommandLines("delete p/d")
	owner.requireOutput("revert p/ --to-pin good --from-pin bad --start p/d --end p/f", 4,
		"conflict:modified|put|p/d|1|", "unchanged|delete|p/e||9")
}

func TestDiffAndRevertBetweenPinsOutliveRetention(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true, Plan: provision.Plan{CellCount: 1}})
	admin := principal{c.client, c, c.GetAdminFiles()}
	admin.runCommandLines("put p/a 1", "put p/b 1", "put p/z 1")
	c.pinAfterWrites("first", "p")
	admin.runCommandLines("put p/a 2", "delete p/b")
	unpinned, err := c.client.Put(t.Context(), "p/c", []byte("2"))
	requireNoError(t, err)
	admin.runCommandLines("put p/a 3", "put p/z 3")
	c.pinAfterWrites("second", "p")
	admin.runCommandLines("cell split p/y", "rule set p/z --retention 2s")
	waitUntil(t, "the history of p/z expires", func() error {
		for _, name := range c.listNames() {
			_, err := c.client.Digest(t.Context(), client.Prefix("p/z"), client.AsOf(unpinned), client.FromReplica(name))
			if !errors.Is(err, client.ErrExpired) {
				return fmt.Errorf("the digest on %s has the error %w", name, err)
			}
		}
		return nil
	})
	admin.requireOutput("diff p/ --from-pin first --to-pin second", 0,
		"put|p/a|3|1", "delete|p/b||1", "put|p/c|2|", "put|p/z|3|1")
	// The first cell still has this history, and must stay unchanged too.
	admin.requireOutput(fmt.Sprint("revert p/ --to-as-of ", unpinned), 7)
	admin.requireOutput("revert p/ --to-pin first --principal admin", 7)
	admin.requireOutput("list p/", 0, "p/a|3", "p/c|2", "p/z|3")
	admin.runCommandLines("revert p/ --to-pin first --from-pin second")
	admin.requireOutput("list p/", 0, "p/a|1", "p/b|1", "p/z|1")
}

func TestRevertAndDeletePrefixSurviveKills(t *testing.T) {
	t.Parallel()
	const rowCount = 30_000
	c := startCluster(t, devcluster.Config{})
	ctx, keys := t.Context(), client.Prefix("p/")
	var input strings.Builder
	var expected []string
	for index := range rowCount {
		fmt.Fprintf(&input, `{"key":"p/%05d","value":"%d"}`+"\n", index, index)
		expected = append(expected, fmt.Sprintf("p/%05d=%d", index, index))
	}
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	requireNoError(t, os.WriteFile(path, []byte(input.String()), 0o600))
	principal{c.client, c, c.GetAdminFiles()}.runCommandLines("put p0 kept", "cell split p/2", "import "+path)
	complete := client.AsOf(c.readHighestRevision(keys))
	var killed string
	killLeader := func() {
		for _, cell := range c.getStatus().Cells {
			if string(cell.Start) == "p/2" {
				killed = cell.Leader
			}
		}
		c.killNodes(killed)
	}
	deletedCount, err := c.client.DeleteRange(ctx, keys, func(deletedCount int64) {
		if killed == "" && deletedCount > 2*rowCount/3 {
			killLeader()
		}
	})
	requireNoError(t, err)
	requireEqual(t, "the deleted count", deletedCount, rowCount)
	requireSequence(t, "the list", c.client.List(ctx, client.Range{}, 0), formatKeyValue, []string{"p0=kept"})
	c.restartNodes(killed)
	c.waitUntilReplicated()

	// The first node runs the revert until it is killed.
	var reported []string
	job := client.Revert{Keys: keys, To: complete}
	requireNoError(t, c.newClient().Revert(ctx, &job, func(entry client.RevertEntry) error {
		requireEqual(t, "the conflict of "+entry.Key, entry.Outcome.IsConflict(), false)
		reported = append(reported, formatKeyValue(*entry.Row))
		if len(reported) == rowCount/10 {
			c.killNodes(c.listNames()[0])
		}
		return nil
	}))
	requireEqual(t, "whether each key was reported once", slices.Equal(reported, expected), true)
	requireSequence(t, "the list after the revert", c.client.List(ctx, keys, 0), formatKeyValue, expected)
}

// readHighestRevision returns a revision at or above that of every acknowledged write to keys.
func (c *testCluster) readHighestRevision(keys client.Range) int64 {
	_, err := c.client.CountRows(c.t.Context(), keys, nil)
	requireNoError(c.t, err)
	return c.client.GetHighestRevision()
}

func TestRevertSkipsNamespaces(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	admin := principal{c.client, c, c.GetAdminFiles()}
	admin.runCommandLines("put a 1", "put ~z 1", "cell split ~a")
	c.pinAfterWrites("before", "~zz")
	admin.runCommandLines("put p/a 1", "namespace create first --from-prefix p/", "namespace create second")
	countNamespaceRows := func() int64 {
		rowCount, err := c.client.CountRows(t.Context(), client.Prefix(cutlinev1.NamespaceKeyPrefix), nil)
		requireNoError(t, err)
		return rowCount
	}
	rowCount := countNamespaceRows()
	requireEqual(t, "whether the namespaces have rows", rowCount > 0, true)
	admin.requireOutput("delete --prefix= --all-keys", 0, "deleted 4 keys")
	admin.requireOutput("revert ~ --to-pin before", 0, "reverted|put|~z|1|", `reverted|put|~zz|""|`)
	requireEqual(t, "the number of rows of namespaces", countNamespaceRows(), rowCount)
}
