package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/history"
)

// These functions are the part of a replica in merges. Package control/merge has the protocol, and calls them.

const (
	// A cell is cool below 1/coolRateDivisor of the load at which it can split, and absorbs another automatically up
	// to 1/mergedSizeDivisor of the size at which it splits.
	coolRateDivisor   = 50
	mergedSizeDivisor = 2
)

type mergeState struct {
	// coolSince is the elapsed time of the start, of the last split, or of the last window in which the cell was not cool.
	coolSince atomic.Int64
	// The step of the merge with proposedID is not proposed again before nextProposalAt.
	proposedID     uint64
	proposedStep   cell.MergeStep
	nextProposalAt time.Duration
	// ownFreezeID is the last merge for which an entry that this replica has proposed has frozen the cell.
	ownFreezeID uint64
}

// MergeRequest asks a replica of Cell for its MergeStatus, and its leader for a step.
type MergeRequest struct {
	Cell  directory.GroupID `json:"cell"`
	Merge directory.Merge   `json:"merge"`
	// Step is 0 if nothing is to be proposed.
	Step cell.MergeStep `json:"step,omitempty"`
	// MembershipGeneration is that of the replicas which have saved the merge. A cell.CommitStep requires it.
	MembershipGeneration uint32 `json:"membership_generation,omitempty"`
	Export               []byte `json:"-"`
}

// MergeStatus describes a replica before the step of a MergeRequest.
type MergeStatus struct {
	Phase      cell.MergePhase      `json:"phase"`
	IsLeader   bool                 `json:"is_leader"`
	Membership directory.Membership `json:"membership"`
	// IsSaved is set in cell.MergeOpen once a checkpoint has that phase.
	IsSaved bool `json:"is_saved"`
	// HasProposedFreeze is set on at most one replica of the right cell: the one whose entry has frozen it.
	HasProposedFreeze bool `json:"has_proposed_freeze,omitempty"`
	// Obstacle completes a sentence about the cell that tells why it should not open the merge now.
	Obstacle      string                   `json:"obstacle,omitempty"`
	LostIntervals []directory.LostInterval `json:"lost_intervals,omitempty"`
}

// runOnReplica runs task on the loop of the admitted replica of a cell, or else calls fail on any goroutine.
func (m *Manager) runOnReplica(id directory.GroupID, fail func(*cutlinev1.Error), task func(*replica)) {
	target, refusal := m.registry.Load().findReplica(id)
	if refusal != nil {
		fail(refusal)
		return
	}
	target.loop.executor.Post(func() {
		if target.isClosed.Load() {
			fail(target.newClosedError())
		} else {
			task(target)
		}
	})
}

// ServeMergeRequest calls done once, on any goroutine. The caller repeats request until the phase has changed.
func (m *Manager) ServeMergeRequest(request *MergeRequest, done func(MergeStatus, error)) {
	m.runOnReplica(request.Cell, func(err *cutlinev1.Error) { done(MergeStatus{}, err) }, func(r *replica) {
		status := r.getMergeStatus(&request.Merge)
		if epoch := status.Membership.GetEpoch(); epoch != request.Merge.Epoch {
			// The phase in one epoch proves nothing about another.
			done(MergeStatus{}, newUnavailableError("cell %d is in epoch %d, not %d", r.id, epoch, request.Merge.Epoch))
			return
		}
		if r.isMergeStepDue(request, &status) {
			r.proposeMergeEntry(cell.MergeEntry{Step: request.Step, Merge: request.Merge, Export: request.Export})
		}
		done(status, nil)
	})
}

func (r *replica) getMergeStatus(merge *directory.Merge) MergeStatus {
	status := MergeStatus{
		Phase: r.cell.GetMergePhase(merge), IsLeader: r.group.IsLeader(), Membership: r.group.GetMembership(),
		Obstacle:      cmp.Or(r.cell.FindMergeObstacle(merge), r.findMergeObstacle(merge)),
		LostIntervals: r.cell.ListLostIntervals(),
	}
	status.IsSaved = status.Phase == cell.MergeOpen && !r.hasUnsavedMerge()
	status.HasProposedFreeze = status.Phase == cell.MergeOpen && r.merge.ownFreezeID == merge.ID
	return status
}

// findMergeObstacle is cell.Cell.FindMergeObstacle for what the log does not show.
func (r *replica) findMergeObstacle(merge *directory.Merge) string {
	switch {
	case r.group.GetMembership().IsChanging():
		return "is moving"
	case r.split.isPurging || r.split.requestedKey != nil || len(r.split.children) > 0:
		return "is splitting"
	case r.id == merge.Right && r.group.IsLeader() && r.hasUnrecordedBoundary():
		return "has a requested split that the root has not recorded"
	case r.id == merge.Right && r.group.IsLeader() && r.history.GetGap().IsOpen():
		return "has a leader that is still copying older history"
	case r.id == merge.Left && r.manager.IsRefusingGrowth():
		return "has a replica on a node without space"
	case merge.IsAutomatic && (!r.isCool() || !r.isSmall()):
		return "is too busy or too large for an automatic merge"
	case r.hasUnexcludedStall() && !r.cell.IsFrozen():
		return "has not yet excluded a stall of its commits from its TTLs"
	case r.leadsExpiries():
		if _, hasStep := r.findUnknownStep(); hasStep {
			return "has not yet excluded a step of the clock from its TTLs"
		}
	}
	return ""
}

// hasUnrecordedBoundary reports whether a merge would delete an author that the audit log lacks.
func (r *replica) hasUnrecordedBoundary() bool {
	cluster := r.manager.cluster.Load()
	return r.cell.GetMergeState().KeepAuthorID != 0 && cluster != nil && cluster.LacksKeptBoundary(r.id, r.cell.GetRange().Start)
}

func (r *replica) isMergeStepDue(request *MergeRequest, status *MergeStatus) bool {
	switch request.Step {
	case cell.FreezeStep, cell.StageStep:
		// The first entry of a leader carries the offset of its clock.
		return status.Phase == cell.MergeUnknown && status.Obstacle == "" && r.expiry.timing.hasOwnEntry
	case cell.CommitStep:
		hasSameReplicas := status.Membership.Generation == request.MembershipGeneration && r.group.CanSplit()
		return status.Phase == cell.MergeOpen && hasSameReplicas && r.expiry.timing.hasOwnEntry
	case cell.AbortStep, cell.ResumeStep:
		return status.Phase < cell.MergeAborted
	}
	return false
}

func (r *replica) proposeMergeEntry(entry cell.MergeEntry) {
	s, now := &r.merge, r.config.Clock.GetElapsed()
	entryTime, isValid := r.config.Clock.GetClusterTime()
	isProposed := entry.Merge.ID == s.proposedID && entry.Step == s.proposedStep && now < s.nextProposalAt
	if !isValid || isProposed || !r.group.IsLeader() {
		return
	}
	entry.Time = entryTime
	entry.HasCorrectedRules = true
	if r.group.ProposeSplit(entry.Encode()) == nil {
		s.proposedID = entry.Merge.ID
		s.proposedStep = entry.Step
		s.nextProposalAt = now + proposalTimeout
		r.expiry.timing.lastProposalTime = entryTime
		r.wakeGroup()
	}
}

// keepFirstKey answers a request for a split at the first key of the cell. Unlike a follower, the leader knows whether
// a merge has removed that boundary.
func (r *replica) keepFirstKey(authorID uint32) *cutlinev1.Error {
	switch state := r.cell.GetMergeState(); {
	case !r.group.IsLeader():
		return r.convertGroupError(multiraft.ErrNotLeader)
	case state.IsFrozen():
		return r.newFrozenError()
	case state.IsAutomaticChild:
		entry := cell.MergeEntry{Step: cell.KeepStep}
		entry.Merge.AuthorID = authorID
		r.proposeMergeEntry(entry)
		return newUnavailableError("cell %d is exempting its first key from automatic merges", r.id)
	}
	return nil
}

func (r *replica) newFrozenError() *cutlinev1.Error {
	return newUnavailableError("cell %d is merging into cell %d", r.id, r.cell.GetMergeState().Open.Left)
}

// hasLostMerge reports whether the cell has absorbed keys of a recovered one, and its own recovery is not yet decided.
// That recovery needs a cell that neither splits nor reports positions. It is safe for concurrent use.
func (r *replica) hasLostMerge() bool {
	cluster := r.manager.cluster.Load()
	if cluster == nil || cluster.RecoveryVersion == 0 {
		return false
	}
	described, epoch := r.descriptor.Load(), r.group.GetMembership().GetEpoch()
	return cluster.HasLostMerge(r.id, epoch, described.keys, len(described.splits), described.splits)
}

// getServedRange returns the keys whose history the replica may return. A request can exceed them, because it is routed
// by its first key, and its origin may have chosen the range before it learned of a recovery. It is safe for concurrent use.
func (r *replica) getServedRange() keyspace.Range {
	cluster := r.manager.cluster.Load()
	if cluster == nil || cluster.RecoveryVersion == 0 {
		return r.descriptor.Load().keys
	}
	membership := r.group.GetMembership()
	described := r.descriptor.Load()
	return cluster.OmitRecoveredKeys(membership, described.keys, len(described.splits))
}

// checkRecoveredKeys returns an error from the moment at which the node learns that a merge of the replica is lost, or
// that some of its keys belong to a recovered cell, until the replica has started its own epoch.
// It is safe for concurrent use.
//
// A list or a batch of rows continues to the end of the cell, so it would read outdated rows of another cell, or write
// rows that no get finds. Other writes are refused too, so that the recovery of this cell loses none. A get stays within
// the routes of this node.
func (r *replica) checkRecoveredKeys() *cutlinev1.Error {
	cluster := r.manager.cluster.Load()
	if cluster == nil || cluster.RecoveryVersion == 0 {
		return nil
	}
	if r.hasLostMerge() {
		return newUnavailableError("cell %d has absorbed keys that a recovery has given to another cell; "+
			"run `cutline recover` for its prefix", r.id)
	}
	// This follows hasLostMerge, which becomes false with the directory that has the recovery of this cell.
	cluster = r.manager.cluster.Load()
	epoch := r.group.GetMembership().GetEpoch()
	described := r.descriptor.Load()
	if cluster.IsRecoveredAfterLostSplit(epoch, described.keys, described.splits) || !r.getServedRange().Includes(described.keys) {
		return newUnavailableError("the replica of cell %d has not yet applied a recovery of its keys", r.id)
	}
	return nil
}

// hasUnsavedMerge reports whether a merge is open, and the last checkpoint precedes that.
func (r *replica) hasUnsavedMerge() bool {
	return r.descriptor.Load().merge.OpenRevision > r.history.GetFlushedRevision()
}

// applyMergeEntry is Apply for a step of a merge.
func (r *replica) applyMergeEntry(data []byte) error {
	entry, err := cell.DecodeMergeEntry(data)
	if err != nil {
		return err
	}
	// Only a replay can get here with unfinished children.
	for entry.Step == cell.CommitStep && len(r.split.children) > 0 {
		r.copyForChild()
	}
	wasFrozen := r.cell.IsFrozen()
	r.cellMutex.Lock()
	absorbed, err := r.cell.ApplyMerge(entry)
	if absorbed != nil {
		r.history.Absorb(absorbed.Spans, r.cell.GetRevision(), absorbed.ScanVersions)
	}
	r.cellMutex.Unlock()
	r.publishDescriptor()
	if !wasFrozen && r.cell.IsFrozen() && r.group.IsApplyingOwnEntry() {
		r.merge.ownFreezeID = entry.Merge.ID
	}
	if absorbed == nil {
		return err
	}
	r.dropPreparation()
	r.split.isPurging = false
	r.quota.unpurgedBytes = 0
	// The absorbed cell may not have finished its pass after a recovery.
	r.expiry.repair.startedAt = 0
	r.publishSize()
	r.config.Logger.Info("merged two cells", "cell", r.id, "absorbed", entry.Merge.Right, "revision", r.cell.GetRevision())
	splits := r.cell.ListSplits()
	r.config.OnSplits(splits[len(splits)-1:])
	return nil
}

// ExportCell passes the encoded cell.Export of the local replica of a cell to done, on any goroutine. It fails as
// CONDITION_FAILED if the retry results and the versions exceed maxBytes.
func (m *Manager) ExportCell(id directory.GroupID, maxBytes int, done func([]byte, *cutlinev1.Error)) {
	m.runOnReplica(id, func(err *cutlinev1.Error) { done(nil, err) }, func(r *replica) {
		state, view := r.cell.CaptureState(), r.history.NewView()
		position := r.cell.GetResolvedRevision(state.Range)
		m.config.ReadWorkers.Post(func() {
			defer state.Release()
			defer view.Release()
			done(r.encodeExport(state, view, position, maxBytes))
		})
	})
}

func (r *replica) encodeExport(
	state *cell.State, view *history.View, position int64, maxBytes int,
) ([]byte, *cutlinev1.Error) {
	// The list of splits only grows, so it must not prevent merges.
	limit := maxBytes + len((&cell.State{Splits: state.Splits}).Encode())
	export, isComplete, err := encodeVersions(state, view, r.manager.listExportedSpans(state.Range, position), position, limit)
	switch {
	case err != nil:
		r.reportIfCorrupt(err)
		return nil, newUnavailableError("read the retained history of cell %d: %v", r.id, err)
	case !isComplete:
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"cell %d has more than %d bytes of rows, retained versions and retry results, which a merge must copy; "+
				"split off a smaller part first, or wait until its history expires", r.id, maxBytes)
	}
	return export, nil
}

func (m *Manager) listExportedSpans(keys keyspace.Range, position int64) []cut.Span {
	// Floors only rise, and a new pin needs a retained position, so an outdated retention exports a superset.
	spans := m.GetRetention().ListSpans(keys)
	for index := range spans {
		span := &spans[index]
		span.Floor = min(span.Floor, position)
		span.Pinned = slices.DeleteFunc(span.Pinned, func(pinned int64) bool { return pinned >= span.Floor })
	}
	return spans
}

// encodeVersions returns an encoded cell.Export. isComplete is false if that exceeds maxBytes.
func encodeVersions(
	state *cell.State, view *history.View, spans []cut.Span, position int64, maxBytes int,
) (export []byte, isComplete bool, err error) {
	export = cell.AppendExportHeader(nil, state, spans)
	isComplete, err = view.Export(spans, position, func(version *record.Record) bool {
		export = cell.AppendExportVersion(export, version)
		return len(export) <= maxBytes
	})
	return export, isComplete && len(export) <= maxBytes, err
}

// isCool is safe for concurrent use.
func (r *replica) isCool() bool {
	return r.config.Clock.GetElapsed()-time.Duration(r.merge.coolSince.Load()) >= r.config.Splits.MergeDelay
}

func (r *replica) isSmall() bool {
	return r.cell.GetTableBytes() <= r.config.Splits.MaxCellBytes/mergedSizeDivisor &&
		r.cell.CountLeases() <= maxCellLeaseCount/mergedSizeDivisor
}

// LedCell describes a cell that this node leads.
type LedCell struct {
	ID    directory.GroupID
	Keys  keyspace.Range
	Merge cell.MergeState
	// IsCool and RecordBytes select the candidates for automatic merges.
	IsCool      bool
	RecordBytes int64
}

// ScanLedCells yields the admitted cells that this node leads, by ID.
func (m *Manager) ScanLedCells(yield func(LedCell) bool) {
	for _, hosted := range m.registry.Load().sorted {
		if !hosted.group.IsLeader() || !hosted.group.IsAdmitted() {
			continue
		}
		descriptor := hosted.descriptor.Load()
		if !yield(LedCell{
			ID: hosted.id, Keys: descriptor.keys, Merge: descriptor.merge,
			IsCool: hosted.isCool(), RecordBytes: hosted.quota.size.Load().SizeBytes,
		}) {
			return
		}
	}
}

// settleMergeInEpoch returns the uncommitted entries that the source of a recovery keeps, and then those that end its
// merge. The merge commits if cluster has recorded it. Otherwise both cells are recovered, or it was aborted.
func (r *replica) settleMergeInEpoch(cluster *directory.Directory, uncommitted [][]byte, entryTime int64) [][]byte {
	state := r.cell.GetMergeState()
	switch {
	case state.Open != nil && !state.IsFrozen() && cluster.HasCommittedMerge(state.Open):
		// Another leader has replaced any uncommitted abort.
		commit := cell.MergeEntry{Step: cell.CommitStep, Time: entryTime, Merge: *state.Open}
		return append(slices.DeleteFunc(uncommitted, cell.IsMergeEntry), commit.Encode())
	case state.Open != nil || slices.ContainsFunc(uncommitted, cell.IsMergeEntry):
		return append(uncommitted, cell.MergeEntry{Step: cell.ResetStep, Time: entryTime}.Encode())
	}
	return uncommitted
}
