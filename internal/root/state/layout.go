package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// An entry names a range by its index in a layout: the start keys of the ranges that the proposer had applied, or those
// of an earlier cut. Splits and merges may be committed in between. Until the first merge, cells are only added, so
// the number of ranges identifies a layout. A proposer that has applied a merge adds a hash of the start keys.

// LayoutChange adds or removes the cell boundary at Key.
type LayoutChange struct {
	Key       []byte `json:"key"`
	IsRemoval bool   `json:"is_removal,omitempty"`
}

func (s *State) hasMergedCells() bool { return len(s.Directory.MergedCells) > 0 }

// hashLayout returns 0 before the first merge. Adding or removing a key XORs the result with the hash of that key.
func (s *State) hashLayout(starts [][]byte) (hash uint64) {
	if s.hasMergedCells() {
		for _, start := range starts {
			hash ^= xxh3.Hash(start)
		}
	}
	return hash
}

// recordLayoutChanges follows a change of the directory from previous. It appends in place, because a snapshot never
// reads beyond its own length.
func (s *State) recordLayoutChanges(previous *directory.Directory) {
	current := s.Directory
	if len(previous.Cells) == len(current.Cells) && len(previous.MergedCells) == len(current.MergedCells) {
		return
	}
	if !s.hasMergedCells() {
		for _, added := range listCellsWithOtherStarts(current, previous) {
			s.AddedCells = append(s.AddedCells, added.ID)
		}
		return
	}
	if len(previous.MergedCells) == 0 {
		s.LayoutChanges = describeAddedCells(s.AddedCells, previous, indexCells(previous))
		s.UnmergedChangeCount = len(s.AddedCells)
		s.AddedCells = nil
	}
	for _, removed := range listCellsWithOtherStarts(previous, current) {
		s.LayoutChanges = append(s.LayoutChanges, LayoutChange{Key: removed.Range.Start, IsRemoval: true})
	}
	for _, added := range listCellsWithOtherStarts(current, previous) {
		s.LayoutChanges = append(s.LayoutChanges, LayoutChange{Key: added.Range.Start})
	}
	s.layoutHash = s.hashLayout(s.Latest.Positions.Starts)
}

// listCellsWithOtherStarts returns the cells of cluster at whose first key no cell of other starts.
func listCellsWithOtherStarts(cluster, other *directory.Directory) (cells []*directory.Cell) {
	remaining := other.Cells
	for index := range cluster.Cells {
		cell := &cluster.Cells[index]
		for len(remaining) > 0 && bytes.Compare(remaining[0].Range.Start, cell.Range.Start) < 0 {
			remaining = remaining[1:]
		}
		if len(remaining) == 0 || !bytes.Equal(remaining[0].Range.Start, cell.Range.Start) {
			cells = append(cells, cell)
		}
	}
	return cells
}

func describeAddedCells(
	ids []directory.GroupID, cluster *directory.Directory, rangeIndexes map[directory.GroupID]int,
) (changes []LayoutChange) {
	for _, id := range ids {
		changes = append(changes, LayoutChange{Key: cluster.Cells[rangeIndexes[id]].Range.Start})
	}
	return changes
}

// listChangesAfter returns the changes that have followed the layout with rangeCount and hash.
func (s *State) listChangesAfter(rangeCount, hash uint64) (_ []LayoutChange, isFound bool) {
	currentCount, currentHash := uint64(len(s.Directory.Cells)), s.layoutHash
	if !s.hasMergedCells() {
		addedCount := currentCount - rangeCount
		if hash != 0 || rangeCount > currentCount || addedCount > uint64(len(s.AddedCells)) {
			return nil, false
		}
		return describeAddedCells(s.AddedCells[len(s.AddedCells)-int(addedCount):], s.Directory, s.rangeIndexes), true
	}
	for index := len(s.LayoutChanges); ; index-- {
		if currentCount == rangeCount && (hash == currentHash || hash == 0 && index <= s.UnmergedChangeCount) {
			return s.LayoutChanges[index:], true
		}
		if index == 0 {
			return nil, false
		}
		undone := s.LayoutChanges[index-1]
		currentHash ^= xxh3.Hash(undone.Key)
		if undone.IsRemoval {
			currentCount++
		} else {
			currentCount--
		}
	}
}

// undoLayoutChanges returns the start keys from which changes have led to starts.
func undoLayoutChanges(starts [][]byte, changes []LayoutChange) [][]byte {
	if len(changes) > 0 {
		starts = slices.Clone(starts)
	}
	for _, change := range slices.Backward(changes) {
		index, isFound := slices.BinarySearchFunc(starts, change.Key, bytes.Compare)
		if change.IsRemoval {
			starts = slices.Insert(starts, index, change.Key)
		} else if isFound {
			starts = slices.Delete(starts, index, index+1)
		}
	}
	return starts
}

// appendValues appends the values of the layout with layoutHash. A range count of 0 announces that hash.
func appendValues(buffer []byte, layoutHash uint64, values []int64, base int64) []byte {
	if layoutHash != 0 {
		buffer = codec.AppendUint(codec.AppendUint(buffer, 0), layoutHash)
	}
	return cut.AppendColumn(codec.AppendUint(buffer, uint64(len(values))), values, base)
}

// readPositions decodes what appendValues wrote for the current or an earlier layout. Even after a failure, the result
// has such a layout.
func (s *State) readPositions(reader *codec.Reader, base int64) cut.Positions {
	var hash uint64
	rangeCount := reader.ReadUint()
	if rangeCount == 0 {
		hash = reader.ReadUint()
		rangeCount = reader.ReadUint()
	}
	changes, isFound := s.listChangesAfter(rangeCount, hash)
	if !isFound {
		reader.Fail()
	}
	starts := undoLayoutChanges(s.Latest.Positions.Starts, changes)
	positions := cut.Positions{Starts: starts, Values: make([]int64, len(starts))}
	cut.ReadColumn(reader, positions.Values, base)
	return positions
}

// appendCut appends a cut that s has published, or the initial one, without its range boundaries.
func (s *State) appendCut(buffer []byte, encoded *cut.Cut) []byte {
	positions := encoded.Positions
	return appendValues(encoded.AppendPreamble(buffer), s.hashLayout(positions.Starts), positions.Values, encoded.SealedAt)
}

// readCut decodes what appendCut wrote.
func (s *State) readCut(reader *codec.Reader) *cut.Cut {
	return cut.ReadWithPositions(reader, func(sealedAt int64) cut.Positions { return s.readPositions(reader, sealedAt) })
}

// ReportEncoder builds the entries that seal cuts. Its zero value is ready for use.
type ReportEncoder struct {
	values []int64
	entry  []byte
	// slots holds the cells of cluster by ID, the order of the reports. A look-up in the directory
	// for each report would take a third of the leader's time.
	cluster *directory.Directory
	slots   []cellSlot
}

type cellSlot struct {
	cell       directory.GroupID
	generation uint32
	// rangeIndex is -1 for an unknown cell.
	rangeIndex int32
}

// findSlot requires reports that are sorted by cell to be fast. It advances next past cell.
func (e *ReportEncoder) findSlot(current *State, cell directory.GroupID, next *int) cellSlot {
	for *next < len(e.slots) && e.slots[*next].cell < cell {
		*next++
	}
	if *next < len(e.slots) && e.slots[*next].cell == cell {
		return e.slots[*next]
	}
	if index, isFound := current.rangeIndexes[cell]; isFound {
		return cellSlot{generation: current.Directory.Cells[index].GetReportGeneration(), rangeIndex: int32(index)}
	}
	return cellSlot{rangeIndex: -1}
}

func (e *ReportEncoder) buildSlots(cluster *directory.Directory) {
	e.cluster, e.slots = cluster, e.slots[:0]
	for index := range cluster.Cells {
		cell := &cluster.Cells[index]
		slot := cellSlot{cell: cell.ID, generation: cell.GetReportGeneration(), rangeIndex: int32(index)}
		e.slots = append(e.slots, slot)
	}
	slices.SortFunc(e.slots, func(left, right cellSlot) int { return cmp.Compare(left.cell, right.cell) })
}

// EncodeEntry returns an entry with the reports that raise a position of current, or nil if
// there are none. It ignores a report whose cell and generation are not in the directory.
// The result is valid until the next call.
func (e *ReportEncoder) EncodeEntry(current *State, now int64, reports []cut.Report) []byte {
	latest, isChanged := current.Latest.Positions.Values, false
	e.values = append(e.values[:0], make([]int64, len(latest))...)
	if e.cluster != current.Directory {
		e.buildSlots(current.Directory)
	}
	next := 0
	for _, report := range reports {
		slot := e.findSlot(current, report.Cell, &next)
		if index := slot.rangeIndex; index >= 0 && report.Generation == slot.generation && report.Position > max(latest[index], e.values[index]) {
			e.values[index], isChanged = report.Position, true
		}
	}
	if !isChanged {
		return nil
	}
	e.entry = appendValues(appendEntryHeader(e.entry[:0], entryReports, now), current.layoutHash, e.values, now)
	return e.entry
}

// alignValues returns the value of reported for each range of Latest whose start key it has, and 0 for the others. A
// position of a range is also true for the part that its cell has kept, and is below that of a later merge.
func (s *State) alignValues(reported cut.Positions) []int64 {
	starts := s.Latest.Positions.Starts
	if &reported.Starts[0] == &starts[0] {
		return reported.Values
	}
	values := make([]int64, len(starts))
	for index, reportedIndex := 0, 0; index < len(starts) && reportedIndex < len(reported.Starts); {
		order := bytes.Compare(starts[index], reported.Starts[reportedIndex])
		if order == 0 {
			values[index] = reported.Values[reportedIndex]
		}
		if order <= 0 {
			index++
		}
		if order >= 0 {
			reportedIndex++
		}
	}
	return values
}

// sealCut merges reported, from readPositions, into a new cut, which retains its values. It returns nil
// if they change nothing.
func (s *State) sealCut(reported cut.Positions) *cut.Cut {
	values := s.alignValues(reported)
	isChanged := false
	for index, previous := range s.Latest.Positions.Values {
		isChanged = isChanged || values[index] > previous
		values[index] = max(values[index], previous)
	}
	if !isChanged {
		return nil
	}
	previous := s.Latest
	s.publishCut(s.Latest.Number+1, cut.Positions{Starts: s.Latest.Positions.Starts, Values: values})
	s.updateLeads(previous)
	return s.Latest
}

// publishCut is the only writer of Latest. A declaration takes effect with the first cut after it.
func (s *State) publishCut(number uint64, positions cut.Positions) {
	s.Latest = s.Latest.NewSuccessor(number, s.Time, positions, s.Directory.ListCrossCellKeys())
}
