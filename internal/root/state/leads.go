package state

import (
	"sort"
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/clock"
)

const (
	// maxIgnoredLead is covered by the delay between the two surveys of a recovery.
	maxIgnoredLead = 500 * time.Millisecond
	// A delayed report understates the lead. Each report therefore lowers it by at most the time since the last one
	// divided by leadDecayDivisor, and by at most maxLeadDecay.
	leadDecayDivisor = 10
	maxLeadDecay     = 100 * time.Millisecond
)

// PositionLead records that the positions of Keys are ahead of the time of the root, because the cluster time of
// their region is. A recovery could otherwise neither tell how long they have been silent, nor bound their revisions.
type PositionLead struct {
	Keys         keyspace.Range `json:"keys"`
	Microseconds int64          `json:"microseconds"`
	// RaisedAt is the State.Time at which the position last rose.
	RaisedAt int64 `json:"raised_at"`
}

// findLead returns the lead of key, or the zero PositionLead.
func (s *State) findLead(key []byte) PositionLead {
	index := sort.Search(len(s.Leads), func(index int) bool { return s.Leads[index].Keys.EndsAfter(key) })
	if index < len(s.Leads) && s.Leads[index].Keys.Contains(key) {
		return s.Leads[index]
	}
	return PositionLead{}
}

// updateLeads follows the reports that have sealed Latest after previous.
func (s *State) updateLeads(previous *cut.Cut) {
	hasLead := len(s.Leads) > 0 || s.Latest.HighestPosition-s.Time > maxIgnoredLead.Microseconds()
	if !hasLead || s.Directory.FeatureLevel < directory.FeatureLevelStrictApply {
		return
	}
	var leads []PositionLead
	for index, position := range s.Latest.Positions.Values {
		keys := s.Latest.Positions.GetRange(index)
		lead := s.findLead(keys.Start)
		if position > previous.Positions.Values[index] {
			decay := min((s.Time-lead.RaisedAt)/leadDecayDivisor, maxLeadDecay.Microseconds())
			// A gap may be the step with which the root has followed the region.
			decay += s.sumGapsAfter(lead.RaisedAt)
			lead.Microseconds, lead.RaisedAt = max(position-s.Time, lead.Microseconds-decay), s.Time
		}
		if lead.Keys = keys; lead.Microseconds > maxIgnoredLead.Microseconds() {
			leads = append(leads, lead)
		}
	}
	s.Leads = leads
}

// getSilence returns the microseconds since the cell at index in Latest has last raised its position.
func (s *State) getSilence(index int) int64 {
	if lead := s.findLead(s.Latest.Positions.Starts[index]); lead.RaisedAt != 0 {
		return s.Time - lead.RaisedAt
	}
	return s.Time - s.Latest.Positions.Values[index]
}

// findIntervalEnds returns the LostThrough of each source in recoveries, by CellRecovery.getSourceID.
// The cells that split off from a source inherit its interval.
func (s *State) findIntervalEnds(recoveries []CellRecovery) map[directory.GroupID]int64 {
	ends := make(map[directory.GroupID]int64)
	for _, recovery := range recoveries {
		index := s.rangeIndexes[recovery.Cell]
		through := s.Time + s.findLead(s.Latest.Positions.Starts[index]).Microseconds
		if s.Directory.FeatureLevel >= directory.FeatureLevelStrictApply {
			through = max(through, recovery.Recovery.LostThrough)
		}
		if s.Directory.FeatureLevel >= directory.FeatureLevelRecoveryDonors && s.Latest.Positions.Values[index] > 0 {
			// The region may have followed fast wall clocks for as long as it was cut off.
			through += s.getSilence(index) / clock.StepBudgetDivisor
		}
		ends[recovery.getSourceID()] = max(ends[recovery.getSourceID()], through)
	}
	return ends
}
