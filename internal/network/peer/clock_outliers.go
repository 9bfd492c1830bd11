package peer

import (
	"time"

	"github.com/muralto/cutline/internal/platform/clock"
)

// A node whose clock agrees with most regions omits a silent peer that was behind from its full spread, so that a node
// which stops just after a suspend does not stop its etcd calls. A clock that is ahead always counts, because
// the writes that it has acknowledged keep their revisions.

const (
	// maxAgreedOffset is the largest offset between clocks that agree. One region may step that far by itself.
	maxAgreedOffset = time.Duration(clock.MaxRevisionLead) * time.Microsecond
	// clockCorrectionTimeout covers the adjustment of a clock that is behind, as after a suspend.
	clockCorrectionTimeout = 2500 * time.Millisecond
	// maxLaggingBoundsAge is below clockCorrectionTimeout, so that a node that stops before its adjustment fails no call.
	maxLaggingBoundsAge = 1500 * time.Millisecond
)

// isClockOutlier takes the lag of a peer behind a clock that agrees with most regions, and the age of its measurement.
func isClockOutlier(lag int64, age time.Duration) bool {
	return lag > maxAgreedOffset.Microseconds() && age > maxLaggingBoundsAge
}

// agreesWithMostRegions reports whether, in more than half of all regions, most measured clocks agree with that of this node.
func (e *Endpoint) agreesWithMostRegions(peers []*peerState, now time.Duration, ownOffset int64) bool {
	// Each element is the number of agreeing clocks of a region minus that of its others.
	ownIndex := len(e.remoteRegions.nodes)
	margins := make([]int, ownIndex+1)
	margins[ownIndex] = 1
	for _, measured := range peers {
		if !measured.clockBounds.isValidAt(now) {
			continue
		}
		index, isRemote := e.remoteRegions.indexesByNode[measured.id]
		if !isRemote {
			index = ownIndex
		}
		if lead, lag := measured.clockBounds.getOffsets(now, ownOffset); max(lead, lag) <= maxAgreedOffset.Microseconds() {
			margins[index]++
		} else {
			margins[index]--
		}
	}
	agreeingCount := 0
	for _, margin := range margins {
		if margin > 0 {
			agreeingCount++
		}
	}
	return 2*agreeingCount > len(margins)
}
