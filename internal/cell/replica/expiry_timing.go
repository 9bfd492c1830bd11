package replica

import (
	"cmp"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/clock"
)

const (
	// timingTolerance, in microseconds, is the part of cell.ExpiryDelay that no clock offset needs.
	timingTolerance = 50_000
	// maxCommitDelay, in microseconds, bounds the delay of an entry that an earlier leader has proposed. A longer
	// one is an outage, which moves all deadlines.
	maxCommitDelay = 2_000_000
	// maxHiddenStep is the longest step that a cell can take without seeing an outage in its log. A longer step that
	// the log does not show has only made this node catch up with its peers, as after a suspend.
	maxHiddenStep = maxCommitDelay + clock.MaxRevisionLead
)

// expiryTiming holds what a leader knows about time, and its log does not show. The leader proposes it before or
// with its next expiry. Only Apply and the event loop use it, and never at the same time.
type expiryTiming struct {
	// previousLeader has proposed the last applied entry. It is 0 if that is unknown, as after a restart.
	previousLeader directory.NodeID
	// entryAge is how old that entry was at its apply, by the clock of this node.
	entryAge int64
	// firstEntryTime is that of the first entry of the current leadership, or 0.
	firstEntryTime int64
	hasOwnEntry    bool
	// lastProposalTime is the time of the last entry that this replica has proposed.
	lastProposalTime int64
	// highestAfterRevision is that of the commands that this replica has proposed.
	highestAfterRevision int64
	// lastOutage is the last interval before such an entry that the cell excludes from all TTLs.
	lastOutage clock.Step
	// suspendedAt is the time of the first refused renewal since the last accepted one, or 0.
	suspendedAt int64
	// suspendedUntil is the time at which every refused holder has sent no renewal for a whole TTL.
	suspendedUntil int64
	// commitDelays are not yet proposed, and proposedDelays not yet applied.
	commitDelays, proposedDelays lease.CommitDelays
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
	if outage := r.measurePendingOutage(entryTime); outage > 0 {
		timing.lastOutage = clock.Step{Start: entryTime - outage, End: entryTime}
	}
	timing.lastProposalTime = entryTime
}

// measurePendingOutage returns a lower bound of how far an entry at entryTime moves the deadlines of the entries that
// this leader has proposed.
func (r *replica) measurePendingOutage(entryTime int64) int64 {
	maxRevision := max(r.expiry.timing.lastProposalTime, r.position.Load()) + clock.MaxRevisionLead
	return cell.MeasureOutage(maxRevision, entryTime)
}

// observeAppliedEntry follows each entry, and precedes its position.
func (r *replica) observeAppliedEntry() {
	timing := &r.expiry.timing
	switch {
	case !r.group.IsLeader():
		timing.previousLeader = 0
		if r.cell.HasExpiries() && r.group.HasAppliedInTerm() {
			r.recordEntryAge()
		}
	case !timing.hasOwnEntry && timing.firstEntryTime != 0 && r.getLastEntryTime() >= timing.firstEntryTime:
		timing.hasOwnEntry = true
		r.recordEntryAge()
	}
}

// recordCommitDelay must receive each version with a deadline. That was computed at the proposal, and a TTL runs
// from the commit.
func (r *replica) recordCommitDelay(version *record.Record) {
	if !r.group.IsLeader() || !r.manager.hasFeatureLevel(directory.FeatureLevelStrictApply) {
		return
	}
	timing, deadline := &r.expiry.timing, version.Expiry.Basis
	now, _ := r.config.Clock.GetClusterTime()
	delay := now - version.Revision
	if timing.firstEntryTime == 0 || version.Revision < timing.firstEntryTime {
		delay = min(delay, maxCommitDelay)
	} else {
		// An outage after the proposal moves this deadline with all others, and must not count twice.
		delay -= r.measurePendingOutage(now)
		if version.Revision <= timing.lastOutage.Start {
			delay -= timing.lastOutage.End - timing.lastOutage.Start
		}
	}
	if delay > timingTolerance {
		added := lease.CommitDelay{FirstDeadline: deadline, LastDeadline: deadline, Delay: delay}
		timing.commitDelays = timing.commitDelays.AddDelays(added)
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

// proposeTiming does not wait for a tick, because the next leader would not know the timing.
func (r *replica) proposeTiming() {
	if len(r.expiry.timing.commitDelays) > 0 && r.leadsExpiries() {
		r.scheduleExpiry()
		if propose := r.expiry.proposeLargeBatch; propose != nil {
			r.loop.executor.Post(propose)
		}
	}
}
