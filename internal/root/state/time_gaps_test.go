package state

import (
	"testing"
	"time"
)

func TestTimeGapsStayBoundedAndNeverShortenAWindow(t *testing.T) {
	const measuredLength, gapLength = 10, 1000
	root := New(newDirectory(1))
	for gapCount := 1; gapCount <= 3*maxTimeGapCount; gapCount++ {
		entry := EncodeTimeGapEntry(root.Time+measuredLength+gapLength, root.Time+measuredLength)
		// A new leader can repeat the gap of its predecessor.
		applyEntry(t, root, entry)
		applyEntry(t, root, entry)
		root = reloadState(t, root)
		assertEqual(t, "gap count", len(root.TimeGaps), min(gapCount, maxTimeGapCount))
		expiryTime := root.getExpiryTime(root.Time, time.Duration(gapCount*measuredLength)*time.Microsecond)
		mergeCount := max(0, gapCount-maxTimeGapCount)
		assertEqual(t, "expiry time", expiryTime, int64(-mergeCount*measuredLength))
	}
}
