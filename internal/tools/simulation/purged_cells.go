package simulation

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/record"
)

// versionRecorder describes the versions that an entry writes.
type versionRecorder struct {
	cell.Observer
	versions []string
}

func (r *versionRecorder) HandleVersion(version *record.Record) {
	r.Observer.HandleVersion(version)
	r.versions = append(r.versions, fmt.Sprintf("%q@%d deleted=%v", version.Key, version.Revision, version.Deleted))
}

// copyCell returns a cell with state, and with those records of source that are in its range.
func copyCell(source *cell.Cell, state *cell.State) *cell.Cell {
	divider := source.NewDivider(state.Range, 0)
	divider.SetState(state)
	for !divider.CopyBatch() {
	}
	return divider.Finish()
}

// applyCellEntry requires that an entry writes the same versions before and after a purge. The replicas of a
// simulation purge their few records too quickly to show a difference.
func (i *invariants) applyCellEntry(log *referenceLog, data []byte, observer cell.Observer) {
	if log.purgedCell == nil {
		i.cluster.requireSuccess(log.cell.Apply(data, observer))
		return
	}
	unpurged, purged := versionRecorder{Observer: observer}, versionRecorder{Observer: discardingObserver{}}
	i.cluster.requireSuccess(log.cell.Apply(data, &unpurged))
	i.cluster.requireSuccess(log.purgedCell.Apply(data, &purged))
	if !slices.Equal(unpurged.versions, purged.versions) {
		i.cluster.Failf("an entry writes %v before a purge, and %v after it", unpurged.versions, purged.versions)
	}
}
