package access

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
)

// ScopeRequestID replaces a valid request ID by a hash of it and the caller. No caller can then read or preempt the
// stored result of another's write, even if it knows that ID.
//
// The hash covers the name of the caller, which a recovery of the root cannot change. A principal from before
// directory.FeatureLevelBoundIdentities keeps the hash of its ID for good: no instant exists at which all nodes could
// switch, and two attempts of one write must never have different hashes.
func (r *Rights) ScopeRequestID(requestID []byte) {
	if r.principal.IsScopedByName {
		// No principal with a grant has the ID 0, so the input differs from that of every ID.
		hashRequestID(requestID, 0, r.identity.Name)
	} else {
		DeriveRequestID(requestID, r.id)
	}
}

// DeriveRequestID replaces a valid request ID by a hash of it and principalID.
func DeriveRequestID(requestID []byte, principalID uint32) { hashRequestID(requestID, principalID, "") }

func hashRequestID(requestID []byte, principalID uint32, name string) {
	if len(requestID) == cutlinev1.RequestIDBytes {
		var buffer [2 * sha256.BlockSize]byte
		input := binary.LittleEndian.AppendUint32(append(buffer[:0], requestID...), principalID)
		sum := sha256.Sum256(append(input, name...))
		copy(requestID, sum[:])
	}
}

// CheckRetryDeadline covers a recovery of the root from below directory.FeatureLevelBoundIdentities. It refuses a write
// with deadline if an earlier attempt may have had the scope of a principal that the recovery has lost.
// deadline is 0 for a write without a request ID.
func (c *Caller) CheckRetryDeadline(rights *Rights, deadline int64) *cutlinev1.Error {
	if deadline == 0 || directory.GetEpochOfID(rights.GetPrincipalID()) == 0 {
		return nil
	}
	current := c.guard.getDirectory()
	if current == nil || current.RootRecovery == nil {
		return nil
	}
	barrier := current.RetryBarrier
	if !rights.principal.IsScopedByName {
		// A root leader of v0.3 has created the principal, without waiting for cut-off nodes.
		barrier = cmp.Or(current.RootRecovery.LostThrough, directory.PendingRetryBarrier)
	}
	maxLead := cutlinev1.MaxTimeout.Microseconds() + clock.MaxSkew
	if barrier == 0 || deadline > maxLead && deadline-maxLead > barrier {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"deadline %d is at most %v after a recovery of the root or the upgrade of a recovered root, so the write may repeat "+
			"one under an earlier ID of %v; a new write with a later deadline is accepted",
		deadline, time.Duration(maxLead)*time.Microsecond, rights.identity)
}
