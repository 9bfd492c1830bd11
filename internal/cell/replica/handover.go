package replica

import (
	"math"
	"slices"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
)

// After a restart or a move, a part of the distance between the entries of two leaders may be an offset of their clocks.
// The first entry of the new leader excludes that part from all TTLs. A later entry could be lost with that leader.

// recordEntryAge follows an entry that the current leader has proposed. It has no effect without a cluster time.
func (r *replica) recordEntryAge() (isRecorded bool) {
	now, isValid := r.config.Clock.GetClusterTime()
	if isValid {
		r.expiry.timing.previousLeader = r.group.GetLeader()
		r.expiry.timing.entryAge = now - r.getLastEntryTime()
	}
	return isValid
}

// identifyProposer sets previousLeader once this follower has heard from the leader of the last applied entry. A replica
// that has just started applies that entry before it has a leader or a cluster time.
func (r *replica) identifyProposer() {
	timing := &r.expiry.timing
	if timing.entryTerm == 0 || timing.entryTerm != r.group.GetAppliedTerm() || r.group.GetLeader() == 0 {
		return
	}
	if r.recordEntryAge() {
		timing.entryTerm = 0
	}
}

// areVotersInRegionOf reports whether every node that may lead the cell is in the region of the node with nodeID.
func (r *replica) areVotersInRegionOf(nodeID directory.NodeID) bool {
	cluster := r.manager.cluster.Load()
	if nodeID == 0 || cluster == nil || cluster.GetNode(nodeID) == nil {
		return false
	}
	membership := r.group.GetMembership()
	return !slices.ContainsFunc(membership.ListVoters(), func(voter directory.ReplicaID) bool {
		described := cluster.GetNode(voter.GetNode())
		return described == nil || described.Region != cluster.GetNode(nodeID).Region
	})
}

// boundUnmeasuredTime returns how much of gap, the distance between the entries of two leaders, may be an offset
// of their clocks. The running nodes of one region share their time. That of another region, or that from before a
// restart, may be behind it.
func (r *replica) boundUnmeasuredTime(gap int64) int64 {
	timing, cluster := &r.expiry.timing, r.manager.cluster.Load()
	if timing.previousLeader == 0 || cluster == nil {
		return gap
	}
	previous, current := cluster.GetNode(timing.previousLeader), cluster.GetNode(r.group.GetLeader())
	if previous != nil && current != nil && previous.Region == current.Region {
		return 0
	}
	return min(gap, timing.entryAge)
}

// awaitsEarlierEntries reports whether this leader must apply the entries of its predecessors before it proposes one.
// They may hold a deadline, and the last of them starts the result of findHandoverStep.
func (r *replica) awaitsEarlierEntries() bool {
	return r.expiry.timing.firstEntryTime == 0 && r.group.IsLeader() &&
		r.boundUnmeasuredTime(math.MaxInt64) > cell.TimingTolerance && r.group.HasUnappliedProposals()
}

// findHandoverStep returns the time before entryTime, that of the first entry of this leader, which may not have elapsed.
func (r *replica) findHandoverStep(entryTime int64) (_ clock.Step, isFound bool) {
	previousTime := r.getLastEntryTime()
	start, unmeasured := max(previousTime, r.cell.GetSkippedUntil()), r.boundUnmeasuredTime(entryTime-previousTime)
	if outage := cell.MeasureOutage(r.cell.GetRevision(), entryTime); outage > 0 {
		start, unmeasured = max(start, entryTime), unmeasured-outage
	}
	_, hasDeadline := r.cell.GetNextDeadline()
	return clock.Step{Start: start, End: start + unmeasured}, hasDeadline && unmeasured > cell.TimingTolerance
}

// listEntrySteps returns the steps with which an entry at entryTime must start.
func (r *replica) listEntrySteps(entryTime int64) []clock.Step {
	timing := &r.expiry.timing
	if !r.cell.HasExpiries() {
		return nil
	}
	if timing.firstEntryTime == 0 {
		if step, isFound := r.findHandoverStep(entryTime); isFound {
			return []clock.Step{step}
		}
	}
	// The cell measures an outage from its revision, which after_revision may have put ahead of the previous entry. If
	// the outage is a step of cluster time, that lead has not elapsed either.
	previousTime := max(timing.lastProposalTime, r.getLastEntryTime())
	lead := min(max(r.cell.GetRevision(), timing.highestAfterRevision)-previousTime, clock.MaxRevisionLead)
	if lead <= cell.TimingTolerance || cell.MeasureOutage(previousTime, entryTime) == 0 {
		return nil
	}
	// The first step has no effect if the cell sees the outage, and the second then adds the lead.
	return []clock.Step{{Start: previousTime, End: entryTime}, {Start: entryTime, End: entryTime + lead}}
}

// appendEntrySteps appends the commands for those steps, and for a stall, to the header of an entry at entryTime.
func (r *replica) appendEntrySteps(entry []byte, entryTime int64) []byte {
	for _, step := range r.listEntrySteps(entryTime) {
		entry = cell.AppendCommand(entry, r.newStepOperation(step))
	}
	if step, isFound := r.findSoleVoterStep(entryTime); isFound {
		entry = cell.AppendCommand(entry, r.newStepOperation(step))
	}
	return r.appendStallExclusion(entry)
}
