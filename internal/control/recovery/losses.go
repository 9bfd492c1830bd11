package recovery

import (
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/state"
)

// ReportLosses tells the root the lost intervals of the cells that this node leads, unless the directory has them.
// The node calls it periodically, which repeats a report that has failed or that a recovery of the root has lost.
func (s *Service) ReportLosses() {
	cluster := s.config.GetDirectory()
	if cluster.RecoveryVersion == 0 {
		return
	}
	var reports []state.CellLosses
	for index := range cluster.Cells {
		cell := &cluster.Cells[index]
		group, epoch := s.config.Host.GetGroup(cell.ID), cell.Membership.GetEpoch()
		if cell.HasCurrentLosses() || group == nil || !group.IsLeader() || group.GetMembership().GetEpoch() != epoch {
			continue
		}
		hasLeftStart := !group.GetMembership().IsEpochStart()
		outline := s.config.Replicas.GetOutline(cell.ID)
		lostThrough := getLastLostRevision(outline.LostIntervals)
		if cell.Recovery != nil {
			lostThrough = max(lostThrough, cell.Recovery.LostThrough)
		}
		// The first membership of an epoch precedes its loss entry, and the higher position follows that.
		if lostThrough > 0 && outline.Position > lostThrough || hasLeftStart {
			losses := directory.Losses{Epoch: epoch, Intervals: outline.LostIntervals}
			report := state.CellLosses{Cell: cell.ID, Losses: losses}
			if cluster.FeatureLevel >= directory.FeatureLevelLineages {
				report.Forks = outline.Lineage.SelectRange(cell.Range).Subtract(cluster.Forks)
			}
			reports = append(reports, report)
		}
	}
	if len(reports) > 0 && !s.isReportingLosses.Swap(true) {
		s.config.Root.RecordLosses(reports, callTimeout, func(error) { s.isReportingLosses.Store(false) })
	}
}
