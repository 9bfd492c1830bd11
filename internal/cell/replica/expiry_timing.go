package replica

import (
	"cmp"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
)

const (
	// minReportInterval, in microseconds, separates the reports of commits, unless one was slow.
	minReportInterval = 100_000
	// maxEntryInterval, in microseconds, is the longest distance between two entries that is no outage.
	maxEntryInterval = 2_000_000
	// maxHiddenStep is the longest step that a cell can take without seeing an outage in its log. A longer step that
	// the log does not show has only made this node catch up with its peers, as after a suspend.
	maxHiddenStep = maxEntryInterval + clock.MaxRevisionLead
)

// expiryTiming holds what a leader knows about time, and its log does not show. The leader proposes it before or
// with its next expiry. Only Apply and the event loop use it, and never at the same time.
type expiryTiming struct {
	// previousLeader has proposed the last applied entry, or is in the region of the node that has. It is 0 if that is unknown, as after a restart.
	previousLeader directory.NodeID
	// entryTerm is the term of that entry, or 0 if that is unknown, or once previousLeader has been set from it.
	entryTerm uint64
	// entryAge is how old that entry was at its apply, by the clock of this node.
	entryAge int64
	// firstEntryTime is that of the first entry of the current leadership, or 0.
	firstEntryTime int64
	hasOwnEntry    bool
	// lastProposalTime is the time of the last entry that this replica has proposed.
	lastProposalTime int64
	// wasSoleVoter is the result of isSoleVoter at that proposal.
	wasSoleVoter bool
	// highestAfterRevision is that of the commands that this replica has proposed.
	highestAfterRevision int64
	// lastReportTime is the time of the last entry to which this replica has added a report of commits.
	lastReportTime int64
	// suspendedAt is the time of the first refused renewal since the last accepted one, or 0.
	suspendedAt int64
	// suspendedUntil is the time at which every refused holder has sent no renewal for a whole TTL.
	suspendedUntil int64
}

// getLastEntryTime returns a lower bound of the time of the last applied entry. Its revision may be ahead of
// that, through after_revision.
func (r *replica) getLastEntryTime() int64 {
	return cmp.Or(r.cell.GetLastEntryTime(), r.cell.GetRevision()-clock.MaxRevisionLead)
}

// observeProposedEntry follows each proposal.
func (r *replica) observeProposedEntry(entryTime int64) {
	timing := &r.expiry.timing
	timing.firstEntryTime = cmp.Or(timing.firstEntryTime, entryTime)
	timing.lastProposalTime, timing.wasSoleVoter = entryTime, r.isSoleVoter()
}

// observeAppliedEntry follows each entry, and precedes its position.
func (r *replica) observeAppliedEntry() {
	timing := &r.expiry.timing
	timing.entryTerm = 0
	r.detectStall()
	switch {
	case !r.cell.HasExpiries() && !r.group.IsLeader():
		timing.previousLeader = 0
	case !r.group.IsLeader():
		// Whichever voter of the same region has proposed the entry had the same time.
		if !r.areVotersInRegionOf(timing.previousLeader) {
			timing.previousLeader = 0
		}
		timing.entryTerm = r.group.GetAppliedTerm()
		timing.entryAge = r.getApplyTime() - r.getLastEntryTime()
		r.identifyProposer()
	case !timing.hasOwnEntry && timing.firstEntryTime != 0 && r.getLastEntryTime() >= timing.firstEntryTime:
		timing.hasOwnEntry = true
		r.recordEntryAge()
	}
}

// getApplyTime returns the argument of cell.Cell.SetApplyTime.
func (r *replica) getApplyTime() int64 {
	if now, isValid := r.config.Clock.GetClusterTime(); isValid {
		return now
	}
	return cell.UnknownTime
}

// appendCommitReport appends a cell.CommandReportCommits to the start of an entry at entryTime, if one is due. A report
// needs no entry of its own, because a successor of this leader would make it instead. The first must precede the first
// deadline, which one of attempts may write.
func (r *replica) appendCommitReport(entry []byte, entryTime int64, attempts []Attempt) []byte {
	if r.cell.NeedsLegacyExpire() && !r.cell.HasExpiries() && !slices.ContainsFunc(attempts, mayWriteDeadline) {
		return entry
	}
	timing := &r.expiry.timing
	hasAny, hasSlow := r.cell.HasUnreportedCommits()
	isUrgent := hasSlow || r.cell.NeedsLegacyExpire()
	isDue := hasAny && (isUrgent || entryTime >= timing.lastReportTime+minReportInterval)
	if !isDue {
		return entry
	}
	timing.lastReportTime = entryTime
	return cell.AppendCommand(entry, r.cell.NewCommitReport())
}

func mayWriteDeadline(attempt Attempt) bool {
	switch attempt.Operation.Type {
	case cutlinev1.OperationType_OPERATION_TYPE_PUT, cutlinev1.OperationType_OPERATION_TYPE_DELETE,
		cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, cutlinev1.OperationType_OPERATION_TYPE_ADVANCE,
		cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, cell.CommandSetKeyGroups:
		return false
	default:
		return true
	}
}

// findUnknownStep returns the first step that the cell has not yet excluded from its TTLs.
func (r *replica) findUnknownStep() (step clock.Step, isFound bool) {
	step, isFound = r.config.Expiry.FindStepAfter(r.cell.GetSkippedUntil())
	for isFound && step.End-step.Start > maxHiddenStep {
		step, isFound = r.config.Expiry.FindStepAfter(step.End)
	}
	if isFound {
		return step, true
	}
	return r.findSuspensionStep()
}
