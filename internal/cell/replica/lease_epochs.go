package replica

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/lease"
)

// A release, and a write with a lease, act on an answer that the cell of the lease gave earlier. Three rules keep that
// safe when a recovery replaces the state of a cell.
//
//  1. Each carries the recovery version that its node knew before it asked. If the cell of the lease may have been
//     recovered since, the answer may be that of an earlier epoch, and the leader of the keys refuses it.
//  2. Until the recovery barrier (package leases) is complete, a recovered cell lets no lock change hands. It also
//     refuses the write of any lease that was checked before the recovery, because it may have lost the end of that
//     lease or the invalidation of its tokens.
//  3. A recovered cell renews no earlier lease, so that lease expires. For example, a lease attaches a key in another cell and
//     is revoked, which deletes the key. The recovery loses both steps. A renewal would tell the holder that it still has the
//     key, and nothing in the recovered cell names the cell that could disprove that.

// findCurrentDirectory returns the directory of the node, or nil if that has another epoch of the cell than
// this replica.
func (r *replica) findCurrentDirectory() *directory.Directory {
	cluster := r.manager.cluster.Load()
	if cluster == nil || findEpoch(cluster, r.cell.GetRange().Start) != r.group.GetMembership().GetEpoch() {
		return nil
	}
	return cluster
}

func findEpoch(cluster *directory.Directory, key []byte) directory.Epoch {
	return cluster.Cells[cluster.FindCellIndex(key)].Membership.GetEpoch()
}

// checkLeaseEpochs applies the rules to a write.
func (r *replica) checkLeaseEpochs(operation *cutlinev1.Operation) *cutlinev1.Error {
	if !operation.Type.IsTxn() && !operation.Type.HasLeaseArguments() {
		return nil
	}
	if operation.Type == cutlinev1.OperationRenewLease && r.cell.HasUnrenewableLease(operation.Key) {
		arguments, _ := lease.DecodeArguments(operation.Value) // Only the message needs them.
		return cutlinev1.NewRecoveredLeaseError(arguments.ID)
	}
	cluster := r.manager.cluster.Load()
	if cluster == nil || cluster.RecoveryVersion == 0 && r.cell.GetRecoveryVersion() == 0 && r.cell.FindUnsettledLoss() == 0 {
		return nil
	}
	if !operation.Type.IsTxn() {
		return r.checkLeaseCommandEpoch(cluster, operation)
	}
	for _, check := range leasing.DecodeChecks(operation.Value) {
		if err := r.checkRecoveryVersion(cluster, check.Lease, check.RecoveryVersion); err != nil {
			return err
		}
		if r.cell.FindUnsettledLoss() == 0 {
			continue
		}
		if check.IsLock || r.findCurrentDirectory() == nil {
			return r.newUnsettledError()
		}
		if check.RecoveryVersion < cluster.RecoveryVersion {
			return r.newEarlierCheckError(check.Lease, check.RecoveryVersion, cluster.RecoveryVersion)
		}
	}
	return nil
}

func (r *replica) checkLeaseCommandEpoch(
	cluster *directory.Directory, operation *cutlinev1.Operation,
) *cutlinev1.Error {
	arguments, _ := lease.DecodeArguments(operation.Value) // Apply refuses malformed arguments.
	// The recovery may have lost the open fence of a former holder.
	if arguments.Action == lease.ActionOpenFence && r.cell.FindUnsettledLoss() != 0 {
		return r.newUnsettledError()
	}
	if operation.Type == cutlinev1.OperationReleaseKeys && arguments.ID != 0 {
		return r.checkRecoveryVersion(cluster, arguments.ID, arguments.RecoveryVersion)
	}
	// The answers to a repair and to the invalidation of a fence free a lock, as a revocation does.
	mayFreeLock := operation.Type == cutlinev1.OperationEndLease ||
		operation.Type == cutlinev1.OperationAttachToLease && arguments.IsAdministrator
	if mayFreeLock && r.mustDelayRelease(arguments.ID) {
		return r.newUnsettledError()
	}
	return nil
}

// checkRecoveryVersion applies rule 1.
func (r *replica) checkRecoveryVersion(cluster *directory.Directory, id int64, version uint64) *cutlinev1.Error {
	latest := max(cluster.RecoveryVersion, r.cell.GetRecoveryVersion())
	if version >= latest || latest == cluster.RecoveryVersion && findEpoch(cluster, lease.BuildKey(id)) == 0 {
		return nil
	}
	return r.newEarlierCheckError(id, version, latest)
}

// newEarlierCheckError is OVERLOADED, because the gateway would repeat an UNAVAILABLE attempt unchanged.
func (r *replica) newEarlierCheckError(id int64, version, latest uint64) *cutlinev1.Error {
	return newOverloadedError("lease %s was checked by a node with recovery version %d; cell %d has version %d",
		cutlinev1.FormatLeaseID(id), version, r.id, latest)
}

func (r *replica) newUnsettledError() *cutlinev1.Error {
	return newUnavailableError("cell %d was recovered, and its locks wait until the other cells have learned that", r.id)
}

// mustDelayRelease reports whether a write under the lease with id may still reach a cell that its release
// would omit.
func (r *replica) mustDelayRelease(id int64) bool {
	return r.awaitsBarrier() && r.cell.GetRevision() < r.cell.FindUnsettledLoss()+finalRepairDelay &&
		r.cell.MayHaveLostRanges(id)
}

func (r *replica) awaitsBarrier() bool {
	return r.cell.FindUnsettledLoss() != 0
}

// settleRecovery drives the barrier of a recovered cell, and proposes its completion.
func (r *replica) settleRecovery(cluster *directory.Directory) {
	if r.awaitsBarrier() && r.config.Expiry.AdvanceBarrier(cluster.RecoveryVersion) && !r.expiry.isBusy {
		r.proposeLeaseCommand(cutlinev1.OperationReleaseKeys, &lease.Arguments{
			Action:          lease.ActionSettleRecovery,
			EndRevision:     r.cell.FindUnsettledLoss(),
			RecoveryVersion: cluster.RecoveryVersion,
		})
	}
}
