package state

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// An entry names a range by its index in key order, among the ranges that the proposer had
// applied. Cells are only added, and keep their start keys, so the number of those ranges
// identifies them even if splits were committed in between. A position of a range is also
// true for the part that its cell kept.

// recordAddedCells follows a change of the directory from previous.
func (s *State) recordAddedCells(previous *directory.Directory) {
	remaining := previous.Cells
	if len(remaining) == len(s.Directory.Cells) {
		return
	}
	for index := range s.Directory.Cells {
		if id := s.Directory.Cells[index].ID; len(remaining) > 0 && remaining[0].ID == id {
			remaining = remaining[1:]
		} else {
			// A snapshot never reads beyond its own length.
			s.AddedCells = append(s.AddedCells, id)
		}
	}
}

// listLaterRanges returns, in order, the indexes in Latest of the ranges that were added
// after there were rangeCount.
func (s *State) listLaterRanges(rangeCount int) (indexes []int) {
	for _, id := range s.AddedCells[len(s.AddedCells)-(len(s.Directory.Cells)-rangeCount):] {
		indexes = append(indexes, s.rangeIndexes[id])
	}
	slices.Sort(indexes)
	return indexes
}

func appendValues(buffer []byte, values []int64, base int64) []byte {
	return cut.AppendColumn(codec.AppendUint(buffer, uint64(len(values))), values, base)
}

// readValues decodes what appendValues wrote for the current or an earlier set of ranges.
// Even after a failure, the result has the length of such a set.
func (s *State) readValues(reader *codec.Reader, base int64) []int64 {
	rangeCount, currentCount := reader.ReadUint(), len(s.Directory.Cells)
	if rangeCount > uint64(currentCount) || rangeCount < uint64(currentCount-len(s.AddedCells)) {
		reader.Fail()
		rangeCount = uint64(currentCount)
	}
	values := make([]int64, rangeCount, currentCount)
	cut.ReadColumn(reader, values, base)
	return values
}

// appendCut appends a published cut, or the initial one, without its range boundaries.
func appendCut(buffer []byte, encoded *cut.Cut) []byte {
	return appendValues(encoded.AppendPreamble(buffer), encoded.Positions.Values, encoded.SealedAt)
}

// readCut decodes what appendCut wrote.
func (s *State) readCut(reader *codec.Reader) *cut.Cut {
	return cut.ReadWithPositions(reader, func(sealedAt int64) cut.Positions { return s.readPositions(reader, sealedAt) })
}

func (s *State) readPositions(reader *codec.Reader, sealedAt int64) cut.Positions {
	positions := cut.Positions{Starts: s.Latest.Positions.Starts, Values: s.readValues(reader, sealedAt)}
	if later := s.listLaterRanges(len(positions.Values)); len(later) > 0 {
		positions.Starts = make([][]byte, 0, len(positions.Values))
		for index, start := range s.Latest.Positions.Starts {
			if len(later) > 0 && later[0] == index {
				later = later[1:]
			} else {
				positions.Starts = append(positions.Starts, start)
			}
		}
	}
	return positions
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
	e.entry = appendValues(appendEntryHeader(e.entry[:0], entryReports, now), e.values, now)
	return e.entry
}

// sealCut merges values from readValues into a new cut, which retains them. It returns nil
// if they change nothing.
func (s *State) sealCut(values []int64) *cut.Cut {
	for _, index := range s.listLaterRanges(len(values)) {
		values = slices.Insert(values, index, 0)
	}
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
