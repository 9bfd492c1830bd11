package history

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

func formatChange(version, previous *record.Record) string {
	if previous == nil {
		return fmt.Sprint(formatRow(version), version.Deleted)
	}
	return fmt.Sprint(formatRow(version), version.Deleted, " after ", formatRow(previous))
}

// listChanges returns the versions of query through position, ordered by revision and key.
func (m model) listChanges(query ChangeQuery, position int64) (changes []string) {
	sorted := slices.Clone(m)
	slices.SortStableFunc(sorted, func(a, b record.Record) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), bytes.Compare(a.Key, b.Key))
	})
	live := map[string]*record.Record{}
	for index := range sorted {
		version := &sorted[index]
		if index+1 < len(sorted) && sorted[index+1].Revision == version.Revision && bytes.Equal(sorted[index+1].Key, version.Key) {
			continue
		}
		if version.Revision > query.After && version.Revision <= position && query.Range.Contains(version.Key) {
			changes = append(changes, formatChange(version, live[string(version.Key)]))
		}
		if delete(live, string(version.Key)); query.WithPrevious && !version.Deleted {
			live[string(version.Key)] = version
		}
	}
	return changes
}

// readAllChanges reads pages from query.After to the end, as a replica does.
func (h *harness) readAllChanges(query ChangeQuery) (changes []string, recentPageCount int, err error) {
	var nextKey []byte
	for hasMore := true; hasMore; {
		part := query
		if nextKey != nil {
			part.Range.Start = nextKey
			part.MaxBytes = 1
		}
		page, isRecent := h.history.ReadRecentChanges(&part, h.revision)
		if isRecent {
			recentPageCount++
		} else {
			view := h.history.NewView()
			page, err = view.ReadChanges(part, h.revision)
			view.Release()
			if err != nil {
				return changes, 0, err
			}
		}
		if len(page.Entries) > part.MaxBytes+maxRevisionPartBytes+2<<20 {
			h.Fatalf("the page after %d has %d bytes with MaxBytes %d", query.After, len(page.Entries), part.MaxBytes)
		}
		isProgress := page.Position > query.After || bytes.Compare(page.NextKey, nextKey) > 0
		if page.HasMore != (page.Position < h.revision) || page.HasMore && !isProgress {
			h.Fatalf("the page after %d has position %d and HasMore %v at revision %d", query.After, page.Position, page.HasMore, h.revision)
		}
		requireSuccess(h, page.VisitVersions(query.WithPrevious, func(version, previous *record.Record) {
			changes = append(changes, formatChange(version, previous))
		}))
		if nextKey != nil {
			page.Position = min(page.Position, query.After+1)
		}
		query.After = page.Position
		nextKey = page.NextKey
		hasMore = page.Position < h.revision
	}
	return changes, recentPageCount, nil
}

// checkChanges fails the test unless the read is exact, or expires below floor before any change.
func (h *harness) checkChanges(query ChangeQuery, floor int64) (recentPageCount int, isExpired bool) {
	h.Helper()
	changes, recentPageCount, err := h.readAllChanges(query)
	expected := h.versions.listChanges(query, h.revision)
	if isExpired = errors.Is(err, ErrExpired) && query.After < floor; isExpired {
		expected, err = expected[:min(len(changes), len(expected))], nil
	}
	if err != nil || !slices.Equal(changes, expected) {
		h.Fatalf("%+v at floor %d gave %d changes and error %v, expected %d:\n%v\n%v", query, floor, len(changes), err, len(expected), changes, expected)
	}
	return recentPageCount, isExpired
}

func TestChangesMatchModel(t *testing.T) {
	recentPageCount, expiredCount := 0, 0
	for seed := range uint64(30) {
		s := &scenario{random: rand.New(rand.NewPCG(seed, 0)), memory: memoryfs.New()}
		s.harness = newHarness(t, s.memory, Config{BlockBytes: 256, MinBaseIntervalBytes: 16 << 10, ReplayBuffer: newReplayBuffer(1 << (10 + seed%16))})
		for range 60 {
			s.writeBatch()
			switch s.random.IntN(12) {
			case 0, 1:
				s.flushHistory()
			case 2:
				s.startFlush() // It never runs, and leaves a sealed segment.
			case 3:
				s.floor = max(s.floor, min(s.choosePosition(), s.revision))
				s.runMaintenance(s.floor)
			}
			query := ChangeQuery{After: s.choosePosition(), MaxBytes: 1 << s.random.IntN(18), WithPrevious: s.random.IntN(4) == 0}
			query.Range = []keyspace.Range{{}, keyspace.NewKeyRange([]byte(s.generateKey())), keyspace.NewPrefixRange([]byte(s.generateKey()))}[s.random.IntN(3)]
			pageCount, isExpired := s.checkChanges(query, s.floor)
			if recentPageCount += pageCount; isExpired {
				expiredCount++
			}
		}
	}
	if recentPageCount == 0 || expiredCount == 0 {
		t.Fatalf("%d pages came from the active segment, and %d reads expired; both must be positive", recentPageCount, expiredCount)
	}
}

func TestPagesEndWithinLargeRevisions(t *testing.T) {
	const keyCount, valueBytes = 100, 128 << 10
	h := newHarness(t, memoryfs.New(), Config{ReplayBuffer: newReplayBuffer(1 << 30)})
	random := rand.New(rand.NewPCG(1, 0))
	// The deletes of the second revision are large only with their previous records.
	for _, value := range []string{strings.Repeat("v", valueBytes), ""} {
		h.writeKey("key-z", "before")
		h.revision += second
		for _, index := range random.Perm(keyCount) {
			h.appendVersion(fmt.Sprint("key-", index), "replaced within the revision")
			h.appendVersion(fmt.Sprint("key-", index), value)
		}
		h.writeKey("key-", "after")
	}
	for range 2 {
		h.checkChanges(ChangeQuery{MaxBytes: 1 << 20}, 0)
		h.checkChanges(ChangeQuery{MaxBytes: 1 << 20, WithPrevious: true}, 0)
		h.checkChanges(ChangeQuery{MaxBytes: 16 << 10, MaxPartBytes: 300 << 10}, 0)
		h.flushHistory()
	}
}

// Each put and each delete is the floor in turn. The history is then reopened.
func TestChangesAtEveryFloor(t *testing.T) {
	const writeCount = 12
	for floorIndex := range int64(writeCount) {
		memory := memoryfs.New()
		h := newHarness(t, memory, Config{MinBaseIntervalBytes: 1})
		floor := (floorIndex + 1) * 100 * second
		for index := range writeCount {
			h.revision += 100 * second
			h.appendVersion("key", strings.Repeat("v", index%3))
			h.flushHistory()
			h.runMaintenance(min(floor, h.revision))
		}
		h.reopenHistory(memory)
		for after := floor - 1; after <= floor+1; after++ {
			h.checkChanges(ChangeQuery{After: after, MaxBytes: 1}, floor)
		}
		if _, isExpired := h.checkChanges(ChangeQuery{MaxBytes: 1}, floor); !isExpired && floorIndex > 1 {
			t.Fatalf("the first change is readable at floor %d", floor)
		}
	}
}

// A split seals the active segment without a flush.
func TestChangesAcrossSplit(t *testing.T) {
	parent := newHarness(t, memoryfs.New(), Config{})
	parent.writeKey("a", "1")
	parent.writeKey("n", "2")
	child := *parent
	var err error
	child.history, _, err = parent.history.Branch(keyspace.Range{Start: []byte("m")}, "/child")
	requireSuccess(t, err)
	child.versions = slices.Clone(parent.versions)
	parent.writeKey("b", "3")
	child.writeKey("o", "4")
	parent.checkChanges(ChangeQuery{Range: keyspace.Range{End: []byte("m")}, MaxBytes: 1 << 10}, 0)
	child.checkChanges(ChangeQuery{Range: keyspace.Range{Start: []byte("m")}, MaxBytes: 1 << 10}, 0)
}

func TestKeyVersionsHavePinsFloorAndLaterWrites(t *testing.T) {
	h := newHarness(t, memoryfs.New(), Config{MinBaseIntervalBytes: 1})
	const interval = 100 * second
	for _, value := range []string{"1", "2", "3", "4", "5", "6", "", "8"} {
		h.revision += interval
		h.appendVersion("key", value)
		h.writeKey("other", "value")
		h.flushHistory()
	}
	pinned, floor := []int64{2*interval + 5, 2*interval + 6}, 5*interval+10
	h.runMaintenance(floor, pinned...)
	view := h.history.NewView()
	defer view.Release()
	for _, maxBytes := range []int{1, 1 << 20} {
		var values []string
		query := ChangeQuery{Range: keyspace.NewKeyRange([]byte("key")), MaxBytes: maxBytes}
		for hasMore := true; hasMore; {
			page, err := view.ReadKeyVersions(query, floor, pinned, h.revision)
			requireSuccess(t, err)
			requireSuccess(t, page.VisitVersions(false, func(version, _ *record.Record) { values = append(values, string(version.Value)) }))
			query.After, hasMore = page.Position, page.HasMore
		}
		if expected := []string{"2", "5", "6", "", "8"}; !slices.Equal(values, expected) {
			t.Fatalf("pages of %d bytes have the values %q, expected %q", maxBytes, values, expected)
		}
	}
}

func FuzzChangePage(f *testing.F) {
	f.Add(appendChangeEntry(nil, []byte("key"), (&record.Record{Revision: 1}).AppendBody(nil)), false)
	f.Fuzz(func(t *testing.T, entries []byte, withPrevious bool) {
		page, versionCount := ChangePage{Entries: entries}, 0
		_ = page.VisitVersions(withPrevious, func(_, _ *record.Record) { versionCount++ })
		if entryCount := page.CountEntries(); versionCount > entryCount || withPrevious && versionCount > entryCount/2 {
			t.Fatalf("%d entries have %d versions", entryCount, versionCount)
		}
		selected := ChangePage{Entries: slices.Clone(entries)}
		if selected.SelectEntries(withPrevious, func(_, _ []byte) bool { return true }); !slices.Equal(selected.Entries, entries) {
			t.Fatalf("the selection of all keys is %q; expected %q", selected.Entries, entries)
		}
	})
}

// BenchmarkLargeRevisionParts reads a revision of 70 MiB from a delta, one part after another.
func BenchmarkLargeRevisionParts(b *testing.B) {
	h := newHarness(b, memoryfs.New(), Config{})
	h.revision += second
	for index := range 70 {
		h.appendVersion(fmt.Sprint("key-", index), strings.Repeat("v", 1<<20))
	}
	h.flushHistory()
	view := h.history.NewView()
	defer view.Release()
	b.ReportAllocs()
	for b.Loop() {
		query := ChangeQuery{After: h.revision - 1, MaxBytes: 1}
		for isComplete := false; !isComplete; {
			page, err := view.ReadChanges(query, h.revision)
			requireSuccess(b, err)
			query.Range.Start = page.NextKey
			isComplete = page.NextKey == nil
		}
	}
}
