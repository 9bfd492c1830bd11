package recovery

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/platform/clock"
)

// A lost interval must end above every revision of the earlier epoch, although no survivor has the end of its log.
// Revisions follow the time of the lost region, which may differ from that of the survivors. The end is therefore
// the highest of these, each continued to the present:
//
//   - The log of each surviving replica (boundLostRevisions).
//   - The positions that the root has received (state.PositionLead), and the time of the root (checkClusterTime).
//
// The root adds what the lost region can have gained by small steps while it was silent. journal/lost-interval-end.md
// shows why no end covers a large step to a wrong time that no survivor has seen.

// boundLostRevisions returns the revision that the lost voters of a cell can have reached, as far as the logs of the
// survivors show it, or 0 if the cell has no source.
func (s *survey) boundLostRevisions(lost lostCell) (bound int64) {
	if lost.source == nil {
		return 0
	}
	partnerReplicas := s.replicas[s.findMergePartner(lost.ID)]
	for _, survivor := range slices.Concat(s.replicas[lost.ID], s.replicas[lost.source.Group], partnerReplicas) {
		bound = max(bound, survivor.Position+1, survivor.LogTime, s.continueLogAcrossDowntime(survivor))
	}
	return bound
}

// continueLogAcrossDowntime returns the time that the lost voters can have reached if they have followed the wall clock
// of the node of survivor, or else 0. LogTime omits the downtime of a replica that has restarted.
func (s *survey) continueLogAcrossDowntime(survivor *replicaReport) int64 {
	report := s.reports[survivor.ID.GetNode()]
	logTime := max(survivor.Position, survivor.LogTime)
	clusterTime, _ := s.findMedianTimes()
	if clusterTime == 0 || !clock.IsPlausibleDowntime(report.WallTime-logTime) {
		return 0
	}
	if logTime > clusterTime+clock.MaxRegionOffset {
		// The region has stepped to wall clocks which are ahead, and those have kept running.
		return report.WallTime
	}
	if survivor.Position > report.RecordedTime+clock.MaxRegionOffset || report.WallTime <= clusterTime+clock.MaxRegionOffset {
		// The log has continued since the start of the node, or no clock shows a step.
		return 0
	}
	// The wall clock may also have become wrong on this node alone. A step that the log has and the root lacks is at most
	// the distance of their positions.
	reportedPosition := s.findReportedPosition(survivor.Keys.Start)
	if reportedPosition == 0 {
		// Root replicas of release 0.4 report no positions.
		return 0
	}
	return min(report.WallTime, clusterTime+survivor.Position-reportedPosition)
}

// findReportedPosition returns the highest position of key in the latest cuts of the survivors, or 0.
func (s *survey) findReportedPosition(key []byte) (position int64) {
	for _, report := range s.reports {
		if len(report.CutPositions.Values) > 0 {
			position = max(position, report.CutPositions.GetPosition(key))
		}
	}
	return position
}

// findMedianTimes returns the lower medians of the nodes with a valid cluster time, or zeros.
func (s *survey) findMedianTimes() (clusterTime, wallTime int64) {
	var clusterTimes, wallTimes []int64
	for _, report := range s.reports {
		if report.ClusterTime != 0 {
			clusterTimes = append(clusterTimes, report.ClusterTime)
			wallTimes = append(wallTimes, report.WallTime)
		}
	}
	if len(clusterTimes) == 0 {
		return 0, 0
	}
	slices.Sort(clusterTimes)
	slices.Sort(wallTimes)
	median := (len(clusterTimes) - 1) / 2
	return clusterTimes[median], wallTimes[median]
}

// checkClusterTime returns an error if the survivors are behind most of their wall clocks, as after a suspend. The
// lost nodes may have had the time of those clocks. The interval cannot just end at that time, because the clocks may
// be wrong by years, and the recovered cells would accept no write until then.
func (s *survey) checkClusterTime() error {
	clusterTime, wallTime := s.findMedianTimes()
	lag := wallTime - clusterTime
	if lag <= clock.MaxRegionOffset {
		return nil
	}
	return newUnavailableError("nothing was changed, because the cluster time of the surviving nodes is %v behind their "+
		"wall clocks, so the lost nodes may have used later revisions; correct those clocks, or if they are right, "+
		"restart one node of each such region with --accept-time", (time.Duration(lag) * time.Microsecond).Round(time.Second))
}
