package cut

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// Report states the position of the range that a cell has in one generation of its
// descriptor.
type Report struct {
	Cell       directory.GroupID
	Generation uint32
	Position   int64
}

// compareProgress orders the reports of one cell. A later generation continues the
// revisions of an earlier one.
func compareProgress(left, right Report) int {
	return cmp.Or(cmp.Compare(left.Generation, right.Generation), cmp.Compare(left.Position, right.Position))
}

// ReportTable holds the newest report of each cell, and the round in which it last
// changed. Its zero value is an empty table in round 0.
type ReportTable struct {
	rows  []reportRow // sorted by cell
	round uint64

	// cellList encodes the cells and generations of rows, unless it is nil. They last
	// changed in cellListRound.
	cellList      []byte
	cellListHash  uint64
	cellListRound uint64
	column        []int64
}

type reportRow struct {
	Report
	changeRound uint64
}

// Merge raises the row of each reported cell to at least the report, and reports whether
// any row changed. It is fastest if reports are sorted by cell.
func (t *ReportTable) Merge(reports []Report) (isChanged bool) {
	sortedCount, index := len(t.rows), 0
	for _, report := range reports {
		if index = findRow(t.rows[:sortedCount], report.Cell, index); index == sortedCount || t.rows[index].Cell != report.Cell {
			t.rows = append(t.rows, reportRow{Report: report, changeRound: t.round})
			continue
		}
		row := &t.rows[index]
		if report.Generation > row.Generation {
			t.cellList, t.cellListRound = nil, t.round
			row.Report, row.changeRound, isChanged = report, t.round, true
		} else if report.Generation == row.Generation && report.Position > row.Position {
			row.Position, row.changeRound, isChanged = report.Position, t.round, true
		}
		index++
	}
	if len(t.rows) > sortedCount {
		slices.SortFunc(t.rows, func(left, right reportRow) int {
			return cmp.Or(cmp.Compare(left.Cell, right.Cell), compareProgress(right.Report, left.Report))
		})
		t.rows = slices.CompactFunc(t.rows, func(left, right reportRow) bool { return left.Cell == right.Cell })
		t.cellList, t.cellListRound, isChanged = nil, t.round, true
	}
	return isChanged
}

// RemoveCells drops the rows of merged, which every refresh would otherwise repeat for good.
func (t *ReportTable) RemoveCells(merged []directory.MergedCell) {
	for _, cell := range merged {
		if index := findRow(t.rows, cell.ID, len(t.rows)); index < len(t.rows) && t.rows[index].Cell == cell.ID {
			t.rows = slices.Delete(t.rows, index, index+1)
			t.cellList = nil
			t.cellListRound = t.round
		}
	}
}

// findRow returns the index of the first row at or above cell. It tries the rows from
// hint on first, because the cells of a few senders interleave.
func findRow(rows []reportRow, cell directory.GroupID, hint int) int {
	const maxScanCount = 32
	for index := hint; index < min(hint+maxScanCount, len(rows)) && rows[index].Cell <= cell; index++ {
		if rows[index].Cell == cell {
			return index
		}
	}
	index, _ := slices.BinarySearchFunc(rows, cell, func(row reportRow, cell directory.GroupID) int { return cmp.Compare(row.Cell, cell) })
	return index
}

// GetRound returns the current round.
func (t *ReportTable) GetRound() uint64 { return t.round }

// FinishRound appends to reports, sorted by cell, the rows that changed in firstRound
// or later, and starts the next round.
func (t *ReportTable) FinishRound(reports []Report, firstRound uint64) []Report {
	for index := range t.rows {
		if row := &t.rows[index]; row.changeRound >= firstRound {
			reports = append(reports, row.Report)
		}
	}
	t.round++
	return reports
}
