package history

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

func listKeyVersions(view *View, query ChangeQuery, floor int64, pinned []int64, position int64) (versions []record.Record, _ error) {
	for hasMore := true; hasMore; {
		page, err := view.ReadKeyVersions(query, floor, pinned, position)
		if err == nil {
			err = page.VisitVersions(false, func(version, _ *record.Record) { versions = append(versions, *version) })
		}
		if err != nil {
			return nil, err
		}
		query.After, hasMore = page.Position, page.HasMore
	}
	return versions, nil
}

// checkKeyVersions requires that the versions of key give its state at each retained position, and that each
// stands for a write of its own. Only a read without the retention may be refused.
func (s *windowScenario) checkKeyVersions(view *View, key keyspace.Range) {
	span := s.current.ListSpans(key)[0]
	for _, floor := range []int64{span.Floor, 0} {
		versions, err := listKeyVersions(view, ChangeQuery{Range: key, MaxBytes: 1 << 20}, floor, span.Pinned, s.revision)
		if floor < span.Floor && errors.Is(err, ErrRetentionOutdated) {
			continue
		} else if err != nil {
			s.Fatalf("versions of %v: %v", key, err)
		}
		previousRevision := int64(0)
		for _, version := range versions {
			source := s.versions.findVersion(string(key.Start), version.Revision)
			if source == nil || source.Deleted != version.Deleted || source.Revision <= previousRevision {
				s.Fatalf("%v has the version %+v after revision %d; the model has %+v", key, version, previousRevision, source)
			}
			previousRevision = version.Revision
		}
		for _, position := range slices.Concat(span.Pinned, []int64{span.Floor, s.revision}) {
			var actual, expected int64
			for _, version := range versions {
				if version.Revision <= position {
					if actual = version.Revision; version.Deleted {
						actual = 0
					}
				}
			}
			live, err := view.readLiveRecord(key, position)
			if live != nil {
				expected = live.Revision
			}
			if err != nil || actual != expected {
				s.Fatalf("with floor %d, %v has revision %d at %d; expected %d (error %v)", floor, key, actual, position, expected, err)
			}
		}
	}
}

func TestKeyVersionsShowCollectedDeletes(t *testing.T) {
	h := newHarness(t, memoryfs.New(), Config{MinBaseIntervalBytes: 1})
	const interval = 100 * second
	for _, value := range []string{"1", "", "3", ""} {
		h.revision += interval
		h.appendVersion("key", value)
		h.writeKey("other", "value")
		h.flushHistory()
	}
	pinned := []int64{interval + 9, 2*interval + 9, 3*interval + 9}
	h.runMaintenance(h.revision, pinned...)
	view := h.history.NewView()
	defer view.Release()
	expected := []string{"1 false", " true", "3 false", " true"}
	for _, maxBytes := range []int{1, 1 << 20} {
		query := ChangeQuery{Range: keyspace.NewKeyRange([]byte("key")), MaxBytes: maxBytes}
		for start := range expected {
			versions, err := listKeyVersions(view, query, h.revision, pinned, h.revision)
			requireSuccess(t, err)
			var actual []string
			for _, version := range versions {
				actual = append(actual, fmt.Sprintf("%s %t", version.Value, version.Deleted))
			}
			if !slices.Equal(actual, expected[start:]) {
				t.Fatalf("the versions of %+v are %q, expected %q", query, actual, expected[start:])
			}
			query.After = versions[0].Revision
		}
	}
}

func TestOnlyProvenTombstoneHasCreateRevision(t *testing.T) {
	h := newHarness(t, memoryfs.New(), Config{MinBaseIntervalBytes: 1})
	const interval = 100 * second
	for _, value := range []string{"1", "", "", ""} {
		h.revision += interval
		if h.revision < 3*interval {
			h.appendVersion("key", value)
		}
		h.writeKey("other", "value")
		h.flushHistory()
	}
	pinned := []int64{interval + 9}
	h.runMaintenance(h.revision, pinned...)
	view := h.history.NewView()
	defer view.Release()
	for after, isProven := range map[int64]bool{interval: true, pinned[0]: true, 2*interval + 9: false} {
		query := ChangeQuery{Range: keyspace.NewKeyRange([]byte("key")), After: after, MaxBytes: 1 << 20}
		versions, err := listKeyVersions(view, query, h.revision, pinned, h.revision)
		requireSuccess(t, err)
		if len(versions) != 1 || !versions[0].Deleted || (versions[0].CreateRevision != 0) != isProven {
			t.Errorf("the versions after %d are %+v; expected one tombstone with isProven %t", after, versions, isProven)
		}
	}
}
