package aggregator

import (
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

// rounder rounds the positions of busy cells down to a multiple of the interval, so that
// most cells share a few values. A lower position is still true. A revision is reported at
// most two rounds after the first round that sees it (journal/cut-reports.md).
type rounder struct {
	// cells has an element for each report of the previous round.
	cells []recentPositions
}

type recentPositions struct {
	cell directory.GroupID
	// last is the exact position of the previous round, and older that of the round before.
	last, older int64
}

// roundReports modifies the exact reports of one round.
func (r *rounder) roundReports(reports []cut.Report, interval time.Duration) {
	for index := range reports {
		report := &reports[index]
		if index == len(r.cells) {
			r.cells = append(r.cells, recentPositions{})
		}
		recent, exact := &r.cells[index], report.Position
		if recent.cell != report.Cell {
			*recent = recentPositions{cell: report.Cell, last: exact, older: exact}
		}
		isBusy := exact > recent.last && recent.last > recent.older
		if rounded := exact - exact%interval.Microseconds(); isBusy && rounded >= recent.older {
			report.Position = rounded
		}
		recent.last, recent.older = exact, recent.last
	}
	r.cells = r.cells[:len(reports)]
}
