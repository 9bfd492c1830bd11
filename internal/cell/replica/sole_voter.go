package replica

import (
	"encoding/binary"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/twophase"
)

// The only voter of a recovered cell refuses writes, but must serve all reads. Snapshots of the present need its position
// to advance, etcd reads need their namespaces to be reopened, and locked keys need the verdicts of their transactions.
//
// A verdict acknowledges no write. It is either a decision of the earlier epoch, or an abort. The loss of the only disk
// cannot turn that abort into a later commit, because the next recovery makes the votes stale.
//
// Neither does a namespace.KindPurge. It continues a deletion of the earlier epoch, which cannot fail after its first step,
// reopens the namespace after the last step, or frees events from before that reopening.

func (r *replica) isSoleVoter() bool { return len(r.group.GetMembership().Voters) == 1 }

func isAdvance(operation *cutlinev1.Operation) bool {
	return operation.Type == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE
}

// isNeededByReads reports whether a sole voter proposes operation.
func (r *replica) isNeededByReads(operation *cutlinev1.Operation) bool {
	if operation.Type == cutlinev1.OperationResolve {
		// The home repeats this step until a second voter confirms it.
		resolve, _ := twophase.DecodeResolve(operation.Value) // A malformed one has no intent.
		return r.cell.GetCommitState().FindIntent(resolve.Attempt, operation.Key) != nil
	}
	if namespace.IsPurge(operation) {
		// The first etcd call starts restored leases, whose holders could not renew them.
		return r.cell.GetCommitState().FindNamespaceIntent(operation.Key) != nil ||
			!r.cell.HasSuspendedLeases(&namespace.Target{Prefix: operation.Key})
	}
	return isAdvance(operation) || operation.Type == cutlinev1.OperationSettle
}

func isRefusedBySoleVoter(attempt Attempt) bool {
	operation := attempt.Operation
	return !isAdvance(operation) && operation.Type != cutlinev1.OperationSettle && !attempt.isUnconfirmedResolve && !namespace.IsPurge(operation)
}

// proposeAttempts proposes entry, which holds attempts. A sole voter accepts it unless one of them is a write.
func (r *replica) proposeAttempts(entry []byte, attempts []Attempt) error {
	if r.isSoleVoter() && !slices.ContainsFunc(attempts, isRefusedBySoleVoter) {
		return r.group.ProposeSplit(entry)
	}
	return r.group.Propose(entry)
}

// findSoleVoterStep returns the time before an entry at entryTime in which a sole voter has refused renewals. Its advance
// entries leave no gap in the log, so that outage would otherwise count against the TTLs.
func (r *replica) findSoleVoterStep(entryTime int64) (_ clock.Step, isFound bool) {
	timing := &r.expiry.timing
	step := clock.Step{Start: max(timing.lastProposalTime, r.getLastEntryTime()), End: entryTime}
	return step, (timing.wasSoleVoter || r.isSoleVoter()) && r.cell.HasExpiries() && step.Start < step.End
}

// buildReopeningEntries returns an entry at firstRevision for each open namespace of the cells that isContinued selects.
// It omits a restored namespace whose leases await the first etcd call.
func (r *replica) buildReopeningEntries(
	cluster *directory.Directory, firstRevision int64, isContinued func(*directory.Cell) bool,
) (entries [][]byte) {
	for index := range cluster.Namespaces {
		record := &cluster.Namespaces[index]
		if record.State != directory.NamespaceOpen || !isContinued(&cluster.Cells[cluster.FindCellIndex(record.GetPrefix())]) {
			continue
		}
		target := new(namespace.NewTarget(record))
		if r.cell.HasSuspendedLeases(target) {
			continue
		}
		target.RenumbersKeys = cluster.FeatureLevel >= directory.FeatureLevelRenumberedKeys
		operation := (&namespace.Request{Kind: namespace.KindPurge}).BuildOperation(target)
		operation.RequestId = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, record.ID), uint64(firstRevision))
		operation.Deadline = firstRevision + cutlinev1.MaxTimeout.Microseconds()
		entry := cell.AppendEntryHeader(nil, firstRevision)
		commandStart := len(entry)
		entry = cell.AppendCommand(entry, operation)
		cell.EnableFingerprint(entry[commandStart:])
		cell.EnableCheckedRules(entry[commandStart:])
		cell.EnableCorrectedRules(entry[commandStart:])
		entries = append(entries, entry)
	}
	return entries
}
