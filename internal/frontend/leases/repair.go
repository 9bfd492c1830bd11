package leases

import (
	"slices"
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/clock"
)

// RepairAttachments implements replica.ExpiryConfig.RepairAttachments.
//
// A live lease records its keys again. The keys of an absent one expire. An ended lease leaves the repair
// incomplete until it is removed: its release may not have closed all its cells yet, so a deletion of its lock
// would let a fenced write follow those of the next holder.
func (s *Service) RepairAttachments(
	attachments []lease.Attachment, cellKeys keyspace.Range, done func(lease.RepairOutcome),
) {
	if len(attachments) == 0 {
		done(lease.RepairComplete)
		return
	}
	deadline := s.config.GetElapsed() + releaseTimeout
	recoveryVersion := s.config.GetDirectory().RecoveryVersion
	checks := make([]*cutlinev1.Operation, len(attachments))
	for index, attachment := range attachments {
		arguments := lease.Arguments{ID: attachment.ID, Key: attachment.Key, CellKeys: cellKeys, IsAdministrator: true}
		leaseKey := lease.BuildKey(attachment.ID)
		checks[index] = s.newOperation(cutlinev1.OperationAttachToLease, leaseKey, &arguments, deadline)
	}
	var isIncomplete, hasAnswer atomic.Bool
	releases := make([]*cutlinev1.Operation, len(attachments))
	handleCheck := func(index int, result *cutlinev1.Result) {
		if result.Error == nil || result.Error.IsLeaseNotFound() {
			hasAnswer.Store(true)
		}
		if result.Error.IsLeaseNotFound() {
			id := attachments[index].ID
			releases[index] = s.newAbsentLeaseRelease(id, result.Error.Revision, recoveryVersion, cellKeys)
		} else if result.Error != nil || result.Counter == 0 {
			isIncomplete.Store(true)
		}
	}
	handleRelease := func(_ int, result *cutlinev1.Result) {
		if result.Error != nil || len(result.NextKey) > 0 {
			isIncomplete.Store(true)
		}
	}
	finishRepair := func() {
		switch {
		case !hasAnswer.Load():
			done(lease.RepairUnanswered)
		case isIncomplete.Load():
			done(lease.RepairIncomplete)
		default:
			done(lease.RepairComplete)
		}
	}
	s.executeOperations(checks, handleCheck, func() {
		releases = slices.DeleteFunc(releases, func(operation *cutlinev1.Operation) bool { return operation == nil })
		if len(releases) == 0 {
			finishRepair()
		} else {
			s.executeOperations(releases, handleRelease, finishRepair)
		}
	})
}

// newAbsentLeaseRelease returns an operation that deletes those of cellKeys that were attached to the lease with id
// before absentRevision. A later lease with that ID keeps its keys.
func (s *Service) newAbsentLeaseRelease(
	id, absentRevision int64, recoveryVersion uint64, cellKeys keyspace.Range,
) *cutlinev1.Operation {
	arguments := lease.Arguments{
		ID: id, End: cellKeys.End, EndRevision: absentRevision, IsExpired: true, RecoveryVersion: recoveryVersion,
	}
	deadline := s.config.GetElapsed() + releaseTimeout + clock.GetRevisionWait(absentRevision, s.config.Gateway.GetClusterTime())
	operation := s.newOperation(cutlinev1.OperationReleaseKeys, cellKeys.Start, &arguments, deadline)
	operation.AfterRevision = absentRevision
	return operation
}
