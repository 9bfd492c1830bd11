package leasing

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// RejectionKind says why a cell has not executed a command. Zero means that it has.
type RejectionKind uint8

const (
	// StaleCheck asks for the same request with newer lease checks.
	StaleCheck RejectionKind = iota + 1
	// openFence asks for steps 5 to 7 first.
	openFence
	// keyedFencesRequired asks for the commands of directory.FeatureLevelKeyedFences.
	keyedFencesRequired
	legacyLockHolder
	legacyVerifiedKey
	legacyUntrackedKey
)

// Rejection asks the node of a call for another step. It is not stored, and holds for every copy of its command.
type Rejection struct {
	Kind RejectionKind
	// Lease is the lease that the step concerns, or 0.
	Lease int64
}

// BuildError must follow the command of rejection directly. The error is OVERLOADED, because the gateway would repeat
// an UNAVAILABLE attempt unchanged.
func (s *State) BuildError(rejection Rejection) *cutlinev1.Error {
	failure := &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, Lease: rejection.Lease}
	switch rejection.Kind {
	case StaleCheck:
		failure.Reason = cutlinev1.ErrorReason_ERROR_REASON_STALE_LEASE_CHECK
		failure.Message = staleCheckMessage
	case openFence:
		failure.Reason = cutlinev1.ErrorReason_ERROR_REASON_OPEN_FENCE
		failure.Message = "the key is a lock, and lease " + cutlinev1.FormatLeaseID(rejection.Lease) + " is not yet fenced"
	case keyedFencesRequired:
		failure.Reason = cutlinev1.ErrorReason_ERROR_REASON_KEYED_FENCES_REQUIRED
		failure.Message = "the node of the call has not yet learned that the cluster is upgraded"
	default:
		s.legacy.describeRejection(rejection, failure)
	}
	return failure
}
