package history

import (
	"bytes"
	"maps"
	"slices"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/record"
)

// maxPinnedKeyBytes bounds the versions of one key that an export buffers. It exceeds the size of any export.
const maxPinnedKeyBytes = 32 << 20

// snapshotExport visits how rows differ from each of a series of positions to the next.
type snapshotExport struct {
	visit      func(*record.Record) bool
	isComplete bool
	// liveRevisions holds the rows at the last exported position. A pass moves each key that it meets to nextRevisions.
	liveRevisions, nextRevisions map[string]int64

	// positions are those of the running pass, in order.
	positions []int64
	// selected holds the versions of the current key that some position shows, the newest first. The positions before
	// uncoveredCount precede them all.
	key            []byte
	selected       []selectedVersion
	selectedBytes  int
	uncoveredCount int
}

// selectedVersion is the body of a version, and the first position that shows it.
type selectedVersion struct {
	body     []byte
	position int64
}

// exportSnapshots visits how the rows of span differ from each pinned position to the next, and then to its floor. A
// deleted row gets a tombstone at the later position, which no read of changes reaches. All positions that have the
// same bases share one pass over the files, so the time follows the size of those and not the number of pins.
func (v *View) exportSnapshots(span cut.Span, visit func(*record.Record) bool) (isComplete bool, _ error) {
	export := snapshotExport{visit: visit, isComplete: true}
	var files *layout
	var chains []chain
	for _, position := range append(slices.Clip(span.Pinned), span.Floor) {
		nextFiles, nextChains, err := v.listReadChains(span.Keys, position)
		if err == nil && len(export.positions) > 0 && !slices.EqualFunc(chains, nextChains, haveSameBase) {
			err = export.runPass(v, files, chains)
		}
		if err != nil || !export.isComplete {
			return false, err
		}
		// With the same base, the chain of a later position only has more deltas.
		files, chains, export.positions = nextFiles, nextChains, append(export.positions, position)
	}
	err := export.runPass(v, files, chains)
	return export.isComplete && err == nil, err
}

func haveSameBase(left, right chain) bool {
	if left.base == nil || right.base == nil {
		return left.keys.Equal(right.keys) && left.base == right.base
	}
	return left.keys.Equal(right.keys) && left.base.number == right.base.number
}

// runPass exports e.positions from chains, which are those of the last one.
func (e *snapshotExport) runPass(v *View, files *layout, chains []chain) error {
	lastPosition := e.positions[len(e.positions)-1]
	e.nextRevisions = make(map[string]int64)
	for _, part := range chains {
		selected := selection{keys: part.keys, position: min(lastPosition, v.lastRevision)}
		if err := mergeSources(v.listSources(files, part, lastPosition), selected, e.addVersion); err != nil {
			return err
		}
		if err := e.finishKey(); err != nil || !e.isComplete {
			return err
		}
	}
	for _, key := range slices.Sorted(maps.Keys(e.liveRevisions)) {
		e.visitVersion(&record.Record{Key: []byte(key), Revision: e.positions[0], Deleted: true})
	}
	e.liveRevisions, e.positions = e.nextRevisions, nil
	return nil
}

// addVersion takes the versions of a pass by key, and those of one key from the newest on.
func (e *snapshotExport) addVersion(version *entry) (bool, error) {
	if len(e.selected) == 0 || !bytes.Equal(version.key, e.key) {
		if err := e.finishKey(); err != nil {
			return false, err
		}
		e.key, e.uncoveredCount = append(e.key[:0], version.key...), len(e.positions)
	}
	if index, _ := slices.BinarySearch(e.positions, version.revision); index < e.uncoveredCount {
		e.selected = append(e.selected, selectedVersion{body: bytes.Clone(version.body), position: e.positions[index]})
		e.selectedBytes += len(version.body)
		e.uncoveredCount = index
	}
	e.isComplete = e.isComplete && e.selectedBytes <= maxPinnedKeyBytes
	return e.isComplete, nil
}

// finishKey visits the changes of the current key, the oldest first.
func (e *snapshotExport) finishKey() error {
	if len(e.selected) == 0 {
		return nil
	}
	liveRevision := e.liveRevisions[string(e.key)]
	delete(e.liveRevisions, string(e.key))
	deleteRow := func(position int64) {
		if liveRevision != 0 {
			e.visitVersion(&record.Record{Key: e.key, Revision: position, Deleted: true})
		}
		liveRevision = 0
	}
	if e.uncoveredCount > 0 {
		deleteRow(e.positions[0])
	}
	for _, version := range slices.Backward(e.selected) {
		var row record.Record
		if err := row.DecodeBody(e.key, version.body); err != nil {
			return err
		}
		if row.Deleted {
			deleteRow(version.position)
		} else if row.Revision != liveRevision {
			e.visitVersion(&row)
			liveRevision = row.Revision
		}
	}
	if liveRevision != 0 {
		e.nextRevisions[string(e.key)] = liveRevision
	}
	e.selected, e.selectedBytes = e.selected[:0], 0
	return nil
}

func (e *snapshotExport) visitVersion(version *record.Record) {
	e.isComplete = e.isComplete && e.visit(version)
}
