package reader

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/platform/objectstore/memorystore"
)

func selectTime(revision int64) *cutlinev1.Snapshot {
	return &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: revision}}
}

func selectCut(number uint64, asReported bool) *cutlinev1.Snapshot {
	return &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: number}, AsReported: asReported}
}

func (m *model) scanRows(source *Reader, keys keyspace.Range, snapshot *cutlinev1.Snapshot, order keyspace.Order) (rows []string, _ error) {
	request := &cutlinev1.ScanRequest{Range: &cutlinev1.KeyRange{Start: keys.Start, End: keys.End}, Snapshot: snapshot}
	err := source.Scan(m.Context(), request, order, false, func(row *cutlinev1.Row) bool {
		rows = append(rows, formatRow(row.Key, row.Value, row.Revision))
		return true
	})
	return rows, err
}

func (m *model) readChanges(source *Reader, keys keyspace.Range, from, to uint64, asReported bool) (lines []string, _ error) {
	request := &cutlinev1.ChangesRequest{
		Range: &cutlinev1.KeyRange{Start: keys.Start, End: keys.End}, FromCut: new(from), ToCut: &to, AsReported: asReported,
	}
	completeCuts := func(number uint64) {
		for ; from < number; from++ {
			lines = append(lines, fmt.Sprint("end of ", from+1))
		}
	}
	err := source.Changes(m.Context(), request, func(response *cutlinev1.ChangesResponse) bool {
		for _, part := range response.Cuts {
			completeCuts(part.Cut - 1)
			for _, change := range part.Changes {
				lines = append(lines, fmt.Sprint(part.Cut, formatRow(change.Key, change.Value, change.Revision), change.Deleted))
			}
		}
		completeCuts(response.CompletedCut)
		return true
	})
	return lines, err
}

func (m *model) requireLines(description string, actual []string, err error, expected []string) {
	m.Helper()
	if err != nil || !slices.Equal(actual, expected) {
		m.Fatalf("%s has %d lines %.40q with error %v; expected %d lines %.40q", description, len(actual), actual, err, len(expected), expected)
	}
}

func (m *model) requireFailure(err error, code cutlinev1.ErrorCode, text string) {
	m.Helper()
	if err == nil {
		m.Fatalf("the read has succeeded; expected %v with %q", code, text)
	}
	if failure := new(Reader).ClassifyError(err); failure.Code != code || !strings.Contains(failure.Message, text) {
		m.Fatalf("the error is %v, %q; expected %v with %q", failure.Code, failure.Message, code, text)
	}
}

func (m *model) checkSnapshot(source *Reader, keys keyspace.Range, snapshot *cutlinev1.Snapshot) {
	m.Helper()
	getPosition := func(key []byte) int64 {
		if snapshot.GetCut() == 0 {
			return snapshot.GetAsOf()
		}
		return m.cuts[snapshot.GetCut()].GetSnapshotPosition(key, snapshot.AsReported)
	}
	for _, order := range []keyspace.Order{keyspace.Ascending, keyspace.Descending} {
		rows, err := m.scanRows(source, keys, snapshot, order)
		if order == keyspace.Descending {
			slices.Reverse(rows)
		}
		m.requireLines(fmt.Sprintf("the scan of %v at %v in order %v", keys, snapshot, order), rows, err, m.listExpectedRows(keys, getPosition))
	}
	key := m.chooseKey()
	found, err := source.Get(m.Context(), key, snapshot)
	var rows []string
	if row := found.GetRow(); row != nil {
		rows = append(rows, formatRow(row.Key, row.Value, row.Revision))
	}
	m.requireLines(fmt.Sprintf("the get of %q at %v", key, snapshot), rows, err, m.listExpectedRows(keyspace.NewKeyRange(key), getPosition))
}

func TestReadsMatchModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		m := newModel(t, seed, 4*rebaseRoundCount, 40)
		source := m.openReader()
		for range 20 {
			asReported, to := m.random.IntN(2) == 0, 1+m.random.Uint64N(uint64(len(m.cuts)-1))
			m.checkSnapshot(source, m.chooseRange(), selectCut(to, asReported))
			m.checkSnapshot(source, m.chooseRange(), selectTime(1+m.random.Int64N(m.revision)))
			// The smallest batches hold one change.
			source.maxBatchBytes = 1 << (8 + m.random.IntN(12))
			keys, from := m.chooseRange(), m.random.Uint64N(to+1)
			lines, err := m.readChanges(source, keys, from, to, asReported)
			m.requireLines(fmt.Sprintf("the feed of %v from cut %d to %d", keys, from, to), lines, err, m.listExpectedChanges(keys, from, to, asReported))
		}
	}
}

// The rows exceed a chunk, the queue of a piece, and reversedBytes.
func TestLargeRowsMatchModel(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1, 2*rebaseRoundCount, 1<<20)
	m.checkSnapshot(m.openReader(), keyspace.Range{}, selectTime(m.cuts[10*rebaseRoundCount-1].SealedAt))
}

func TestDamageNeverGivesWrongAnswer(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1, 2*rebaseRoundCount, 40)
	const number = 55
	expectedRows := m.listExpectedRows(keyspace.Range{}, func(key []byte) int64 { return m.cuts[number].GetSnapshotPosition(key, false) })
	expectedChanges := m.listExpectedChanges(keyspace.Range{}, 0, number, false)
	failureCount := 0
	checkPrefix := func(name string, lines []string, err error, expected []string) {
		if err != nil {
			failureCount++
			expected = expected[:min(len(lines), len(expected))]
		}
		m.requireLines("a read without an intact "+name, lines, nil, expected)
	}
	for region, store := range m.stores {
		for _, object := range m.listObjects(region)[1:] {
			content, err := store.Get(t.Context(), object.Name, 0, math.MaxInt32)
			requireNoError(t, err)
			changed := bytes.Clone(content)
			changed[m.random.IntN(len(changed))] ^= 4
			for _, damaged := range [][]byte{nil, content[:len(content)-1], changed} {
				if requireNoError(t, store.Put(t.Context(), object.Name, damaged)); damaged == nil {
					requireNoError(t, store.Delete(t.Context(), object.Name))
				}
				rows, err := m.scanRows(m.openReader(), keyspace.Range{}, selectCut(number, false), keyspace.Ascending)
				if err != nil && len(rows) > 0 && len(damaged) < len(content) {
					t.Errorf("the scan has %d rows before the error %v", len(rows), err)
				}
				checkPrefix(object.Name, rows, err, expectedRows)
				lines, err := m.readChanges(m.openReader(), keyspace.Range{}, 0, number, false)
				checkPrefix(object.Name, lines, err, expectedChanges)
			}
			requireNoError(t, store.Put(t.Context(), object.Name, content))
		}
	}
	if failureCount < 50 {
		t.Errorf("only %d reads have failed", failureCount)
	}
}

func TestFailuresNameTheirCause(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1, 2*rebaseRoundCount, 40)
	scanAll := func(source *Reader, snapshot *cutlinev1.Snapshot) error {
		_, err := m.scanRows(source, keyspace.Range{}, snapshot, keyspace.Ascending)
		return err
	}
	m.requireFailure(scanAll(m.openReader(), selectTime(m.revision+1)), codeUnavailable, " yet")
	m.requireFailure(scanAll(m.openReader(), selectCut(1000, false)), codeUnavailable, "does not have cut 1000 yet")
	oneRegion, err := Open(t.Context(), m.stores[0])
	requireNoError(t, err)
	m.requireFailure(scanAll(oneRegion, selectTime(m.revision-1)), codeInvalid, `are in region "r01"`)

	foreign := new(memorystore.Store)
	_, err = Open(t.Context(), foreign)
	m.requireFailure(err, codeInvalid, "is no archive")
	requireNoError(t, foreign.Put(t.Context(), format.IdentityName, []byte(`{"format_version":1,"cluster_id":"other","region":"r01"}`)))
	_, err = Open(t.Context(), m.stores[0], foreign)
	m.requireFailure(err, codeInvalid, "an archive of cluster other")

	source := m.openReader()
	for fault, code := range map[error]cutlinev1.ErrorCode{objectstore.ErrUnavailable: codeUnavailable, objectstore.ErrAccessDenied: codeInvalid} {
		m.stores[1].SetFaults(func(memorystore.Operation, string) memorystore.Fault { return memorystore.Fault{Err: fault} })
		m.requireFailure(scanAll(source, selectTime(m.revision-1)), code, fault.Error())
	}
}

// Region r00 is cut off, and continues its chain. Region r01 recovers the keys as an empty cell, 10 revisions later.
func TestRecoveredLineageReplacesTheOldOne(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1, 0, 40)
	m.revision = 100
	lostAfter := m.writeCut().SealedAt
	lostThrough := lostAfter + 10
	for m.revision < lostThrough+20 {
		m.writeCut()
	}
	m.exportTables(0, &m.chains[0][0], false, m.revision)
	m.writeManifest(0, format.Manifest{Chains: m.chains[0]})
	recovered := format.Chain{From: lostThrough + 1, Through: lostThrough + 1, Lineage: lostThrough}
	gaps := []format.Gap{{After: lostAfter, Before: recovered.From, IsLost: true}}
	m.writeManifest(1, format.Manifest{Chains: []format.Chain{recovered}, Gaps: gaps})
	m.revision++
	recovered.Through = m.revision
	m.writeManifest(1, format.Manifest{Chains: []format.Chain{recovered}, Gaps: gaps})

	rows, err := m.scanRows(m.openReader(), keyspace.Range{}, selectTime(lostThrough+10), keyspace.Ascending)
	m.requireLines("the scan after the recovery", rows, err, nil)
	m.checkSnapshot(m.openReader(), keyspace.Range{}, selectTime(lostThrough))
	survivor, err := Open(t.Context(), m.stores[1])
	requireNoError(t, err)
	_, err = m.scanRows(survivor, keyspace.Range{}, selectTime(lostThrough), keyspace.Ascending)
	m.requireFailure(err, codeExpired, "the lost interval of a recovery")
}

func TestCostOfGetIsIndependentOfHistory(t *testing.T) {
	t.Parallel()
	var requestCounts []int
	for _, roundCount := range []int{4 * rebaseRoundCount, 40 * rebaseRoundCount} {
		m, requestCount := newModel(t, 1, roundCount, 40), 0
		for _, store := range m.stores {
			store.SetFaults(func(memorystore.Operation, string) memorystore.Fault { requestCount++; return memorystore.Fault{} })
		}
		for range 100 {
			_, err := m.openReader().Get(t.Context(), m.chooseKey(), selectCut(1+m.random.Uint64N(uint64(len(m.cuts)-1)), false))
			requireNoError(t, err)
		}
		requestCounts = append(requestCounts, requestCount)
	}
	if t.Logf("100 gets take %v requests", requestCounts); requestCounts[1] > 2*requestCounts[0] {
		t.Errorf("ten times the history takes %d requests instead of %d", requestCounts[1], requestCounts[0])
	}
}

// Region r00 has no cells in the directory of the model, like a region whose cells were recovered elsewhere.
func TestDefaultSnapshotIgnoresRegionWithoutCells(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1, 1, 40)
	m.revision++
	m.writeManifest(1, format.Manifest{LastCut: 30, ArchivedCut: 20})
	for expected, stores := range map[uint64][]objectstore.Store{20: {m.stores[0], m.stores[1]}, 10: {m.stores[0]}} {
		source, err := Open(t.Context(), stores...)
		requireNoError(t, err)
		if resolved, err := source.ResolveSnapshot(t.Context(), keyspace.Range{}, nil); resolved.GetCut() != expected {
			t.Errorf("the default of %d archives is %v with error %v; expected cut %d", len(stores), resolved, err, expected)
		}
	}
}

// Region r00 is cut off from the root, so its later manifest has the pin from before it was created again.
func TestPinIsResolvedByRegionWithNewestCut(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1, 1, 40)
	for _, region := range []int{1, 0} {
		m.revision++
		m.pins = []*cutlinev1.Pin{{Name: "close", Snapshot: selectCut(uint64(1+region), false)}}
		m.writeManifest(region, format.Manifest{LastCut: uint64(20 + region)})
	}
	resolved, err := m.openReader().ResolveSnapshot(t.Context(), keyspace.Range{}, &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Pin{Pin: "close"}})
	if resolved.GetCut() != 2 {
		t.Errorf("the pin is %v with error %v; expected cut 2", resolved, err)
	}
}

func TestFeedFromUnarchivedCutIsUnavailable(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1, 1, 40)
	request := &cutlinev1.ChangesRequest{FromCut: new(uint64(11))}
	m.requireFailure(m.openReader().Changes(t.Context(), request, func(*cutlinev1.ChangesResponse) bool { return true }), codeUnavailable, "cut 11 yet")
}

// Region r00 is cut off, and archives its part of a transaction. Region r01 aborts the other part after the recovery.
func TestLostCrossCellWritesAreNotCombinedWithRecoveredOnes(t *testing.T) {
	t.Parallel()
	const lostAfter, position, lostThrough = 100e6, 110e6, 500e6
	lostKeys, keptKeys := keyspace.Range{End: []byte("k50")}, keyspace.Range{Start: []byte("k50")}
	for _, test := range []struct {
		uploadedAt int64
		// A second recovery has emptied the cell of keptKeys if isEmptied is set.
		isEmptied bool
	}{{position + 1, false}, {lostThrough + 1, false}, {lostThrough + 1, true}} {
		m, uploadedAt := newModel(t, 1, 0, 40), test.uploadedAt
		m.editDirectory = func(cluster *directory.Directory) {
			cluster.Rules = []directory.Rule{{Prefix: []byte("k"), CrossCell: new(directory.CrossCellDeclaration)}}
			cluster.Cells = append(cluster.Cells, cluster.Cells[0])
			cluster.Cells[0].Range, cluster.Cells[1].Range, cluster.Cells[1].ID = lostKeys, keptKeys, directory.FirstCellID+1
			if m.revision > lostThrough {
				cluster.Cells[0].Losses = &directory.Losses{Intervals: []directory.LostInterval{{After: lostAfter, Through: lostThrough}}}
			}
			if test.isEmptied && m.revision > 2*lostThrough {
				cluster.Cells[1].Losses = &directory.Losses{Intervals: []directory.LostInterval{{Through: 2 * lostThrough}}}
			}
		}
		m.revision = position + 1
		m.writeManifest(0, format.Manifest{Chains: []format.Chain{{Keys: lostKeys, Through: m.revision}}})
		for _, m.revision = range []int64{uploadedAt, 2*lostThrough + 1} {
			m.writeManifest(1, format.Manifest{Chains: []format.Chain{{Keys: keptKeys, Through: m.revision}}})
		}
		_, err := m.scanRows(m.openReader(), lostKeys, selectTime(position), keyspace.Ascending)
		if uploadedAt > lostThrough {
			m.requireFailure(err, codeExpired, "the lost interval of a recovery")
		} else {
			requireNoError(t, err)
		}
		lostRegion, err := Open(t.Context(), m.stores[0])
		requireNoError(t, err)
		m.checkSnapshotIsReadable(lostRegion, lostKeys, position)
		m.checkSnapshotIsReadable(m.openReader(), keptKeys, position)
		m.checkSnapshotIsReadable(m.openReader(), keyspace.Range{}, lostAfter)
	}
}

func (m *model) checkSnapshotIsReadable(source *Reader, keys keyspace.Range, position int64) {
	m.Helper()
	_, err := m.scanRows(source, keys, selectTime(position), keyspace.Ascending)
	requireNoError(m.T, err)
}
