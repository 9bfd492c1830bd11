package writer

import (
	"log/slog"
	"testing"

	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestRecoveryInRegionWithoutArchiveIsReportedAsGap(t *testing.T) {
	t.Parallel()
	archive := directory.Archive{Region: "old"}
	for lostThrough, expectedCount := range map[int64]int{5: 0, 20: 1} {
		cell := directory.Cell{Region: "new", Recovery: &directory.Recovery{LostThrough: lostThrough}}
		recorded := &directory.Directory{Cells: []directory.Cell{cell}, Archives: []directory.Archive{archive}}
		r := &round{service: &Service{config: Config{Logger: slog.New(slog.DiscardHandler)}}, archive: archive, time: 30, manifest: new(format.Manifest)}
		r.addDepartedKeys(recorded, &cell, []format.Chain{{Through: 10}})
		if len(r.manifest.Gaps) != expectedCount || len(r.cells) != 0 {
			t.Errorf("a recovery through %d gives the gaps %v and %d uploads; expected %d and 0", lostThrough, r.manifest.Gaps, len(r.cells), expectedCount)
		}
	}
}
