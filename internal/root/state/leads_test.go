package state

import (
	"testing"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestLeadEndsWhenRootFollowsStep(t *testing.T) {
	const startTime, step = 10_000_000, 3_600_000_000
	root := newStrictState(1)
	reportPosition := func(now, position int64) {
		applyEntry(t, root, new(ReportEncoder).EncodeEntry(root, now, []cut.Report{{Cell: directory.FirstCellID, Position: position}}))
	}
	reportPosition(startTime, startTime+step)
	applyEntry(t, root, EncodeTimeGapEntry(startTime+step, startTime))
	assertEqual(t, "the lead of the silent range", root.findLead(nil).Microseconds, int64(step))
	reportPosition(startTime+step+1, startTime+step+1)
	assertEqual(t, "the lead after a report", root.findLead(nil).Microseconds, int64(0))
}
