package history

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

func formatOptionalRow(row *record.Record) string {
	if row == nil || row.Deleted {
		return "absent"
	}
	return formatRow(row)
}

// listDifferences returns a line for each of keys that differs between low and high, and the revisions between them.
func (m model) listDifferences(keys keyspace.Range, low, high int64) (lines []string, revisions map[string][]int64) {
	revisions = map[string][]int64{}
	for _, version := range slices.Backward(m) {
		if keys.Contains(version.Key) && low < version.Revision && version.Revision <= high {
			revisions[string(version.Key)] = slices.Compact(append(revisions[string(version.Key)], version.Revision))
		}
	}
	for _, key := range slices.Sorted(maps.Keys(revisions)) {
		before, after := formatOptionalRow(m.findVersion(key, low)), formatOptionalRow(m.findVersion(key, high))
		if before != after {
			lines = append(lines, before+" to "+after)
		}
	}
	return lines, revisions
}

// checkComparison reads the comparison in pages of pageKeyCount keys, and returns its first error.
func (h *harness) checkComparison(view *View, comparison Comparison, pageKeyCount int, visitsVersions bool) error {
	keys := comparison.Keys.Intersect(h.config.Range)
	expectedLines, expectedRevisions := h.versions.listDifferences(keys, comparison.Low, comparison.High)
	var lines []string
	var keyRevisions []int64
	revisions := map[string][]int64{}
	if visitsVersions {
		comparison.VisitVersion = func(version *record.Record) { keyRevisions = append(keyRevisions, version.Revision) }
	}
	for hasMore := true; hasMore; {
		hasMore = false
		keyCount := 0
		comparison.VisitKey = func(key []byte, low, high *record.Record) bool {
			defer func() { keyRevisions = nil }()
			if hasMore {
				h.Fatalf("key %q is visited after the end of the page", key)
			}
			if keyCount++; keyCount > pageKeyCount {
				comparison.Keys.Start = slices.Clone(key)
				hasMore = true
				return false
			}
			if before, after := formatOptionalRow(low), formatOptionalRow(high); before != after {
				lines = append(lines, before+" to "+after)
			}
			if keyRevisions != nil {
				revisions[string(key)] = keyRevisions
			}
			return true
		}
		if err := view.ComparePositions(comparison); err != nil {
			return err
		}
	}
	hasWrongVersions := visitsVersions && !maps.EqualFunc(revisions, expectedRevisions, slices.Equal)
	if hasWrongVersions || !slices.Equal(lines, expectedLines) {
		h.Fatalf("%v from %d to %d has the changes %q at %v; expected %q at %v",
			keys, comparison.Low, comparison.High, lines, revisions, expectedLines, expectedRevisions)
	}
	return nil
}

// checkRangeReads compares reverse reads and comparisons of owned with the model, at positions through revision.
func (h *harness) checkRangeReads(random *rand.Rand, owned keyspace.Range, retained retention, revision int64) {
	view := h.history.NewView()
	defer view.Release()
	chooseVersion := func() *record.Record { return &h.versions[random.IntN(len(h.versions))] }
	choosePosition := func() int64 {
		positions := []int64{0, retained.floor, revision, chooseVersion().Revision, revision - random.Int64N(20)}
		positions = append(positions, retained.pinned...)
		return min(max(positions[random.IntN(len(positions))], 0), revision)
	}
	keys := owned
	if random.IntN(2) == 0 {
		keys = owned.Intersect(keyspace.Range{Start: chooseVersion().Key, End: chooseVersion().Key})
	}
	first, second := choosePosition(), choosePosition()
	comparison := Comparison{Keys: keys, Low: min(first, second), High: max(first, second)}
	isReadable := true
	for _, position := range []int64{first, second} {
		var rows []string
		err := view.ReadReverse(keys, position, func(row *record.Record) bool {
			rows = slices.Insert(rows, 0, formatRow(row))
			return true
		})
		if errors.Is(err, ErrExpired) && position < retained.floor && !slices.Contains(retained.pinned, position) {
			isReadable = false
			continue
		}
		expected := h.versions.listRows(keys.Intersect(h.config.Range), position)
		if err != nil || !slices.Equal(rows, expected) {
			h.Fatalf("the reverse read of %v at %d gave %q, error %v; expected %q", keys, position, rows, err, expected)
		}
	}
	for _, visitsVersions := range []bool{false, true} {
		err := h.checkComparison(view, comparison, 1+random.IntN(40), visitsVersions)
		mayExpire := !isReadable || visitsVersions && comparison.Low < retained.floor
		if !mayExpire || !errors.Is(err, ErrExpired) {
			requireSuccess(h, err)
		}
	}
	h.checkWriteSearch(view, keys.Intersect(h.config.Range), first, retained.floor)
}

// checkWriteSearch compares SearchWrites with the model. Only below floor may the history of a key have expired.
func (h *harness) checkWriteSearch(view *View, keys keyspace.Range, position, floor int64) {
	expected := map[string]WriteSearchResult{}
	for _, version := range h.versions {
		if key := string(version.Key); keys.Contains(version.Key) && version.Revision > position {
			expected[key] = KeyWritten
		} else if keys.Contains(version.Key) {
			expected[key] = max(expected[key], KeyUnwritten)
		}
	}
	var searched [][]byte
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		searched = append(searched, []byte(key))
	}
	results := make([]WriteSearchResult, len(searched))
	setResult := func(index int, result WriteSearchResult) { results[index] = result }
	requireSuccess(h, view.SearchWrites(searched, position, setResult))
	for index, key := range searched {
		isPermittedExpiry := results[index] == KeyHistoryExpired && position < max(floor, 1)
		if results[index] != expected[string(key)] && !isPermittedExpiry {
			h.Fatalf("the search for writes of %q above %d, with floor %d, gave %d; expected %d",
				key, position, floor, results[index], expected[string(key)])
		}
	}
}

func TestRangeReadsMatchModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s := &scenario{random: rand.New(rand.NewPCG(seed, 1)), memory: memoryfs.NewCrashable()}
		config := Config{MinBaseIntervalBytes: 1 << (3 * (seed % 8)), BlockBytes: 64 << (seed % 5)}
		s.harness = newHarness(t, s.wrapDisk(), config)
		s.writeBatch()
		for range 250 {
			s.runStep()
			s.failurePercent = 0
			s.checkRangeReads(s.random, keyspace.Range{}, s.retention, s.revision)
		}
	}
}

func TestRangeReadsMatchModelAcrossMerges(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		s := &mergeScenario{random: rand.New(rand.NewPCG(seed, 1)), fileSystem: memoryfs.New()}
		s.harness = newHarness(t, s.fileSystem, Config{MinBaseIntervalBytes: 200 << (seed % 8), BlockBytes: 128})
		s.writeVersions()
		for range 200 {
			s.runStep()
			s.checkRangeReads(s.random, s.history.GetOwnedRange(), retention{s.floor, s.pinned}, s.revision)
		}
	}
}

func TestRangeReadsMatchModelWithLateVersions(t *testing.T) {
	runIntentSeeds(t, 30, func(t *testing.T, s *intentScenario, config Config) {
		s.setHarness(newHarness(t, s.memory, config))
		s.runSteps(3)
		for range 80 {
			s.runSteps(1)
			s.checkRangeReads(s.random, s.keys, s.retention, s.getResolvedRevision(s.keys))
		}
	})
}

func TestComparisonVisitsOnlyChangedKeysWhileTheirHistoryIsRetained(t *testing.T) {
	h := newHarness(t, memoryfs.New(), Config{})
	for index := range 2000 {
		h.writeKey(fmt.Sprintf("k%04d", index), "1")
	}
	h.flushHistory()
	comparison := Comparison{Low: h.revision, High: h.revision + 2}
	h.writeKey("k0100", "2")
	h.flushHistory()
	h.writeKey("k1500", "")
	var visited []string
	comparison.VisitKey = func(key []byte, _, _ *record.Record) bool {
		visited = append(visited, string(key))
		return true
	}
	view := h.history.NewView()
	defer view.Release()
	requireSuccess(t, view.ComparePositions(comparison))
	if !slices.Equal(visited, []string{"k0100", "k1500"}) {
		t.Fatalf("the comparison has visited %d keys", len(visited))
	}
}
