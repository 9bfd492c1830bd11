package leases

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// RevokeLease implements the call of that name. The caller's grants on the keys are not its concern.
func (s *Service) RevokeLease(
	caller Caller, request *cutlinev1.RevokeLeaseRequest, timeout time.Duration,
	done func(*cutlinev1.WriteResponse, error),
) {
	deadline := s.config.GetElapsed() + timeout
	recoveryVersion := s.config.GetDirectory().RecoveryVersion
	deleteKeys := func(ended lease.Lease) {
		s.deleteRevokedKeys(s.newRelease(request.Id, ended, recoveryVersion, deadline), done)
	}
	if caller.LeaseEndRevision != 0 {
		s.continueRevocation(caller, request.Id, deadline, deleteKeys, done)
		return
	}
	arguments := lease.Arguments{ID: request.Id, IsAdministrator: caller.IsAdministrator}
	operation := s.newOperation(cutlinev1.OperationEndLease, lease.BuildKey(request.Id), &arguments, deadline)
	setWriteOptions(operation, caller, request.Options)
	s.executeOperation(operation, func(result *cutlinev1.Result) {
		if result.Error != nil {
			done(nil, result.Error)
		} else {
			deleteKeys(lease.Decode(result.Row.GetValue()))
		}
	})
}

// continueRevocation calls deleteKeys if the lease that ended at caller.LeaseEndRevision still exists, and done otherwise.
// It only reads the lease, because a later one may have its ID.
func (s *Service) continueRevocation(
	caller Caller, id int64, deadline time.Duration, deleteKeys func(ended lease.Lease), done func(*cutlinev1.WriteResponse, error),
) {
	s.readLeases(keyspace.NewKeyRange(lease.BuildKey(id)), true, deadline, func(result *cutlinev1.Result) {
		if result.Error != nil {
			done(nil, newUnfinishedRevocationError(id, result.Error))
			return
		}
		if len(result.Rows) == 0 || result.Rows[0].CreateRevision > caller.LeaseEndRevision {
			done(&cutlinev1.WriteResponse{Revision: result.Revision}, nil)
			return
		}
		switch stored := lease.Decode(result.Rows[0].Value); {
		case !s.isOwner(caller, stored.Owner) && !caller.IsAdministrator:
			done(nil, cutlinev1.NewForeignLeaseError(id))
		case stored.EndRevision != caller.LeaseEndRevision:
			done(nil, newInvalidError("lease %s did not end at revision %d, or a recovery has lost that end; revoke it again",
				cutlinev1.FormatLeaseID(id), caller.LeaseEndRevision))
		default:
			deleteKeys(stored)
		}
	})
}

// deleteRevokedKeys runs r. If that fails after a batch of deletions, the error lets the caller continue.
func (s *Service) deleteRevokedKeys(r *release, done func(*cutlinev1.WriteResponse, error)) {
	r.isRevocation = true
	r.startRelease(func(revision int64, err error) {
		if err == nil {
			done(&cutlinev1.WriteResponse{Revision: revision}, nil)
			return
		}
		failure := newUnfinishedRevocationError(r.id, err)
		if r.hasProgress {
			failure.LeaseEndRevision = r.ended.EndRevision
		}
		done(nil, failure)
	})
}

func newUnfinishedRevocationError(id int64, cause error) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"lease %s has ended, and its remaining keys will be deleted later: %v", cutlinev1.FormatLeaseID(id), cause)
}
