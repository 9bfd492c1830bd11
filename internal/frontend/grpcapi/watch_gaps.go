package grpcapi

import (
	"context"
	"slices"
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// A scan reads cross-cell keys at the horizon of its cut. A program of v0.3 knows only Cut.ranges, so it continues with a
// watch from a reported position, and misses the writes between the two. No request names the release of its client,
// so a connection is refused only if it makes all three calls: for the cut, the scan and the watch.

// maxRecordedPositionCount bounds the memory of a watchGapDetector.
const maxRecordedPositionCount = 64

// watchGapDetector holds the last cut and the last scan of one connection. It is safe for concurrent use, and may be nil.
type watchGapDetector struct {
	mutex     sync.Mutex
	cutNumber uint64
	horizon   int64
	// positionsAboveHorizon holds the reported positions of the cross-cell keys of that cut which exceed horizon.
	positionsAboveHorizon []*cutlinev1.RangePosition
	// scannedCutNumber is 0 after a scan as of a time.
	scannedCutNumber uint64
	scannedKeys      keyspace.Range
	// knowsBothViews is set by a scan with as_reported.
	knowsBothViews bool
}

func getWatchGapDetector(ctx context.Context) *watchGapDetector {
	if connection, exists := ctx.Value(connectionAccountKey{}).(*connectionAccount); exists {
		return &connection.watchGaps
	}
	return nil
}

func getPositionKeys(position *cutlinev1.RangePosition) keyspace.Range {
	return keyspace.Range{Start: position.Start, End: position.End}
}

// recordCut takes a cut that the connection receives.
func (d *watchGapDetector) recordCut(sent *cutlinev1.Cut) {
	if d == nil || len(sent.GetSnapshotRanges()) == 0 {
		return
	}
	var positions []*cutlinev1.RangePosition
	// Both lists are in key order, and cover the same keys.
	reported, evaluated := sent.Ranges, sent.SnapshotRanges
	for len(reported) > 0 && len(evaluated) > 0 && len(positions) < maxRecordedPositionCount {
		common := getPositionKeys(reported[0]).Intersect(getPositionKeys(evaluated[0]))
		if !common.IsEmpty() && reported[0].Position > evaluated[0].Position {
			positions = append(positions, &cutlinev1.RangePosition{
				Start: slices.Clone(common.Start), End: slices.Clone(common.End), Position: reported[0].Position,
			})
		}
		if slices.Equal(common.End, reported[0].End) {
			reported = reported[1:]
		} else {
			evaluated = evaluated[1:]
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.cutNumber, d.horizon, d.positionsAboveHorizon = sent.Number, sent.Horizon, positions
}

// recordScan takes the range and the resolved snapshot of a scan.
func (d *watchGapDetector) recordScan(keys *cutlinev1.KeyRange, snapshot *cutlinev1.Snapshot) {
	if d == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.scannedCutNumber, d.scannedKeys = snapshot.GetCut(), apimodel.ConvertRange(keys.CloneVT())
	d.knowsBothViews = d.knowsBothViews || snapshot.GetAsReported()
}

// checkWatchStart returns an error if a watch of keys from fromRevision would leave a gap after the last scan.
func (d *watchGapDetector) checkWatchStart(keys keyspace.Range, fromRevision int64) *cutlinev1.Error {
	if d == nil {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	keys = keys.Intersect(d.scannedKeys)
	hasGap := !d.knowsBothViews && d.scannedCutNumber == d.cutNumber && !keys.IsEmpty() &&
		slices.ContainsFunc(d.positionsAboveHorizon, func(reported *cutlinev1.RangePosition) bool {
			return reported.Position == fromRevision && getPositionKeys(reported).Overlaps(keys)
		})
	if !hasGap {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
		"from_revision %d is a reported position of cut %d, but the scan of that cut has read these cross-cell keys at its horizon %d, "+
			"so the watch would miss writes; upgrade a client of release 0.3, or start from the position in snapshot_ranges",
		fromRevision, d.cutNumber, d.horizon)
}
