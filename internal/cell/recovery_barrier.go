package cell

import (
	"google.golang.org/protobuf/encoding/protowire"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/codec"
)

// announcedOffset is below the distance between the ends of two lost intervals. Releases up to 7437957 apply it too.
const announcedOffset = 1

// barrierState holds the steps of the recovery barrier (package leases) that the cell has applied.
type barrierState struct {
	// recoveryVersion is the highest of any lease.ActionAnnounceRecovery.
	recoveryVersion uint64
	// minLiveRevision is the lowest revision of a lease check that is not stale.
	minLiveRevision int64
	// settledThrough is the end of the last lost interval whose barrier is complete, plus announcedOffset if that
	// barrier has reached every cell, instead of timing out.
	settledThrough int64
}

func (s *barrierState) applyStep(arguments *lease.Arguments, revision int64) (isStep bool) {
	switch arguments.Action {
	case lease.ActionAnnounceRecovery:
	case lease.ActionRejectEarlierChecks:
		s.minLiveRevision = max(s.minLiveRevision, min(arguments.EndRevision, revision))
	case lease.ActionSettleRecovery:
		s.settledThrough = max(s.settledThrough, arguments.EndRevision)
	default:
		return false
	}
	s.recoveryVersion = max(s.recoveryVersion, arguments.RecoveryVersion)
	return true
}

func (s *barrierState) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, s.recoveryVersion)
	return codec.AppendInt(codec.AppendInt(buffer, s.minLiveRevision), s.settledThrough)
}

func readBarrierState(reader *codec.Reader) barrierState {
	return barrierState{
		recoveryVersion: reader.ReadUint(), minLiveRevision: reader.ReadInt(), settledThrough: reader.ReadInt(),
	}
}

// GetRecoveryVersion returns the directory.Directory.RecoveryVersion of the last barrier that has reached the cell.
func (c *Cell) GetRecoveryVersion() uint64 { return c.expiry.barrier.recoveryVersion }

// FindUnsettledLoss returns the end of the last lost interval if its barrier is incomplete, or else 0.
func (c *Cell) FindUnsettledLoss() (lostThrough int64) {
	if count := len(c.lostIntervals); count > 0 && c.lostIntervals[count-1].Through > c.expiry.barrier.settledThrough {
		return c.lostIntervals[count-1].Through
	}
	return 0
}

// FindUnannouncedLoss returns the EndRevision of a lease.ActionSettleRecovery which records that every cell knows of the
// last recovery of this one. It returns 0 if that is recorded, or the cell was never recovered.
func (c *Cell) FindUnannouncedLoss() (endRevision int64) {
	if count := len(c.lostIntervals); count > 0 && c.lostIntervals[count-1].Through >= c.expiry.barrier.settledThrough {
		return c.lostIntervals[count-1].Through + announcedOffset
	}
	return 0
}

// MayHaveLostRanges reports whether a recovered cell may lack ranges of the lease with id, or the lease itself.
func (c *Cell) MayHaveLostRanges(id int64) bool {
	stored, isFound := c.findLease(lease.BuildKey(id))
	return !isFound || c.mayHaveLostEnd(&stored)
}

// ListRangesOfRecoveredLease returns the ranges of the lease at key, if its grant precedes a recovery of the cell. They
// alias the cell.
func (c *Cell) ListRangesOfRecoveredLease(key []byte) []keyspace.Range {
	if len(c.lostIntervals) == 0 {
		return nil
	}
	if stored, isFound := c.findLease(key); isFound && c.mayHaveLostEnd(&stored) {
		return stored.ListRanges()
	}
	return nil
}

// DecodeLeaseChecks returns the lease checks of a valid, encoded TxnRequest. It decodes no other field.
func DecodeLeaseChecks(message []byte) []*cutlinev1.LeaseCheck {
	var request cutlinev1.TxnRequest
	for len(message) > 0 {
		number, _, length := protowire.ConsumeField(message)
		if length < 0 || number == leaseChecksField && request.UnmarshalVT(message[:length]) != nil {
			break
		}
		message = message[length:]
	}
	return request.LeaseChecks
}
