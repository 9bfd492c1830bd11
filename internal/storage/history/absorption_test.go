package history

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// mergeScenario splits a history and merges it again, among writes, flushes, collection and restarts.
type mergeScenario struct {
	*harness
	random     *rand.Rand
	fileSystem filesystem.FS
	// right is the child of the last split, or nil after the merge.
	right  *History
	floor  int64
	pinned []int64
}

func (s *mergeScenario) chooseKey() []byte { return fmt.Appendf(nil, "key%02d", s.random.IntN(12)) }

func (s *mergeScenario) writeVersions() {
	s.revision += 1 + s.random.Int64N(20*second)
	for _, keyIndex := range slices.Sorted(slices.Values(s.random.Perm(12)[:1+s.random.IntN(4)])) {
		version := record.Record{Key: fmt.Appendf(nil, "key%02d", keyIndex), Revision: s.revision, CreateRevision: s.revision}
		if version.Deleted = s.random.IntN(3) == 0; !version.Deleted {
			version.Value = fmt.Appendf(nil, "%x", s.random.Uint64())
		}
		s.versions = append(s.versions, version)
		if s.history.GetOwnedRange().Contains(version.Key) {
			s.history.Append(&version)
		} else {
			s.right.Append(&version)
		}
	}
}

func (s *mergeScenario) splitOrMerge() {
	s.revision++
	if s.right == nil {
		var err error
		key := s.chooseKey()
		s.right, _, err = s.history.Branch(keyspace.Range{Start: key}, fmt.Sprint("/right", s.revision))
		requireSuccess(s, err)
		s.history.Narrow(key)
		return
	}
	var exported []*record.Record
	view, spans := s.right.NewView(), newRetention(s.floor, s.pinned...).ListSpans(s.right.GetOwnedRange())
	_, err := view.Export(spans, s.revision-1, func(version *record.Record) bool {
		copied := *version
		copied.Key, copied.Value = bytes.Clone(version.Key), bytes.Clone(version.Value)
		exported = append(exported, &copied)
		return true
	})
	requireSuccess(s, err)
	view.Release()
	s.history.Absorb(spans, s.revision, slices.Values(exported))
	s.right = nil
}

func (s *mergeScenario) runStep() {
	subject := s.history
	if s.right != nil && s.random.IntN(2) == 0 {
		subject = s.right
	}
	switch s.random.IntN(12) {
	case 0:
		s.splitOrMerge()
	case 1, 2:
		metadata := checkpoint.Metadata{Index: uint64(s.revision)}
		requireSuccess(s, subject.StartFlush(s.revision).Run(metadata, strings.NewReader(formatState(s.revision))))
		if s.right == nil && s.random.IntN(2) == 0 {
			s.reopenHistory(s.fileSystem)
		}
	case 3, 4:
		retention := newRetention(s.floor, s.pinned...)
		requireSuccess(s, subject.Maintain(retention))
		if subject.newPlanner(subject.layout.Load(), retention).planJob() != nil {
			s.Fatalf("maintenance at floor %d with pins %v did not converge", s.floor, s.pinned)
		}
	case 5:
		s.floor += s.random.Int64N(s.revision - s.floor)
	case 6:
		s.pinned = append(s.pinned[max(0, len(s.pinned)-2):], s.floor+s.random.Int64N(s.revision-s.floor))
	default:
		s.writeVersions()
	}
}

// checkHistory requires that each read is exact, and that only one of an unretained position fails.
func (s *mergeScenario) checkHistory() {
	view := s.history.NewView()
	defer view.Release()
	owned := s.history.GetOwnedRange()
	for _, position := range append([]int64{s.floor, s.revision, s.random.Int64N(s.revision)}, s.pinned...) {
		for _, keys := range []keyspace.Range{owned, owned.Intersect(keyspace.NewKeyRange(s.chooseKey()))} {
			err := s.checkRead(view, keys, position)
			if err != nil && (position >= s.floor || slices.Contains(s.pinned, position)) {
				s.Fatalf("read of %v at the retained position %d: %v", keys, position, err)
			}
		}
		if err := s.checkChanges(view, owned, position); err != nil && position >= s.floor {
			s.Fatalf("changes after the retained position %d: %v", position, err)
		}
		if position >= s.floor {
			s.checkExport(owned, position, (position+s.revision+1)/2)
		}
	}
}

// checkChanges compares each page of the changes after position with the model. Pages often end within a revision.
func (s *mergeScenario) checkChanges(view *View, keys keyspace.Range, position int64) error {
	query := ChangeQuery{Range: keys, After: position, MaxBytes: 1 + s.random.IntN(2000), MaxPartBytes: s.random.IntN(200)}
	for query.After < s.revision {
		page, err := view.ReadChanges(query, s.revision)
		if err != nil {
			return err
		}
		var actual, expected []string
		requireSuccess(s, page.VisitVersions(false, func(version, _ *record.Record) {
			actual = append(actual, formatRow(version))
		}))
		for index := range s.versions {
			version := &s.versions[index]
			isInPart := version.Revision == page.Position+1 && bytes.Compare(version.Key, page.NextKey) < 0
			if keys.Contains(version.Key) && version.Revision > query.After && (version.Revision <= page.Position || isInPart) {
				expected = append(expected, formatRow(version))
			}
		}
		if !slices.Equal(actual, expected) || page.Position == query.After && len(actual) == 0 {
			s.Fatalf("the page from %d through %d has %q, expected %q", query.After, page.Position, actual, expected)
		}
		if query.After == position {
			s.checkPreviousRecords(view, query)
		}
		query.After = max(page.Position, query.After+1)
	}
	return nil
}

// checkPreviousRecords compares the replaced records of the first page of query with the model.
func (s *mergeScenario) checkPreviousRecords(view *View, query ChangeQuery) {
	query.WithPrevious = true
	page, err := view.ReadChanges(query, s.revision)
	if errors.Is(err, ErrExpired) && query.After < s.floor {
		return
	}
	requireSuccess(s, err)
	requireSuccess(s, page.VisitVersions(true, func(version, previous *record.Record) {
		expected := omitTombstone(s.versions.findVersion(string(version.Key), version.Revision-1))
		if formatChange(version, previous) != formatChange(version, expected) {
			s.Fatalf("a page after %d has %s; expected %s", query.After, formatChange(version, previous), formatChange(version, expected))
		}
	}))
}

func TestMergedHistoryMatchesModel(t *testing.T) {
	for seed := range uint64(50) {
		s := &mergeScenario{random: rand.New(rand.NewPCG(seed, 0)), fileSystem: memoryfs.New()}
		config := Config{MinBaseIntervalBytes: 200 << (seed % 8), BlockBytes: 128}
		config.ReplayBuffer = []*ReplayBuffer{nil, newReplayBuffer(4 << 10), newReplayBuffer(1 << 20)}[seed%3]
		s.harness = newHarness(t, s.fileSystem, config)
		if seed >= 40 {
			s.config.GetDiskPressure = func() float64 { return 1 }
			s.reopenHistory(s.fileSystem)
		}
		s.writeVersions()
		for range 200 {
			s.runStep()
			s.checkHistory()
		}
	}
}

func TestCopyKeepsNoFilesFromBeforeMerge(t *testing.T) {
	s := &mergeScenario{random: rand.New(rand.NewPCG(1, 0)), harness: newHarness(t, memoryfs.New(), Config{})}
	s.writeVersions()
	s.flushHistory()
	unmerged := s.getManifest()
	s.splitOrMerge()
	s.splitOrMerge()
	s.writeVersions()
	s.flushHistory()
	merged := s.getManifest()
	if _, err := (CopyPlanner{}).PlanCopy(unmerged, merged, checkpoint.ScopeWhole); err == nil {
		t.Fatal("a copy from after the merge builds on the files from before it")
	}
	s.writeVersions()
	s.flushHistory()
	_, err := CopyPlanner{}.PlanCopy(merged, s.getManifest(), checkpoint.ScopeWhole)
	requireSuccess(t, err)
}
