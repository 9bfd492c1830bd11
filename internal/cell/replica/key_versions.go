package replica

import (
	"slices"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/storage/history"
)

// readKeyVersions reads the history of one key, on a worker. Files that were collected above the floor normally show
// that retention is outdated. A recovered root may have lower floors than the lost one, so its retention counts
// as current if it arrived after the files were loaded from the disk or from a peer.
func (r *replica) readKeyVersions(view *history.View, query history.ChangeQuery, retention *cut.Retention, position int64) (history.ChangePage, error) {
	span := retention.ListSpans(query.Range)[0]
	if !retention.FollowsRootRecovery() || retention.RootIndex <= r.startRootIndex {
		return view.ReadKeyVersions(query, span.Floor, span.Pinned, position)
	}
	// span.Pinned omits the pins above the floor, which may lie among collected versions.
	pinned := []int64{span.Floor}
	for _, pin := range retention.Pins {
		pinned = append(pinned, pin.Positions.GetPosition(query.Range.Start))
	}
	slices.Sort(pinned)
	return view.ReadRemainingKeyVersions(query, span.Floor, slices.Compact(pinned), position)
}
