package leasing

import (
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Barrier holds the steps of the recovery barrier (package frontend/leases) that the cell has applied.
type Barrier struct {
	// RecoveryVersion is the highest of any lease.ActionAnnounceRecovery.
	RecoveryVersion uint64
	// minLiveRevision is the lowest revision of a lease check that is not stale.
	minLiveRevision int64
	// SettledThrough is the end of the last lost interval whose barrier is complete. Release 0.5 may have added 1.
	SettledThrough int64
}

func (s *Barrier) applyStep(arguments *lease.Arguments, revision int64) (isStep bool) {
	switch arguments.Action {
	case lease.ActionAnnounceRecovery:
	case lease.ActionRejectEarlierChecks:
		s.minLiveRevision = max(s.minLiveRevision, min(arguments.EndRevision, revision))
	case lease.ActionSettleRecovery:
		s.SettledThrough = max(s.SettledThrough, arguments.EndRevision)
	default:
		return false
	}
	s.RecoveryVersion = max(s.RecoveryVersion, arguments.RecoveryVersion)
	return true
}

func (s *Barrier) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, s.RecoveryVersion)
	return codec.AppendInt(codec.AppendInt(buffer, s.minLiveRevision), s.SettledThrough)
}

func readBarrier(reader *codec.Reader) Barrier {
	return Barrier{
		RecoveryVersion: reader.ReadUint(), minLiveRevision: reader.ReadInt(), SettledThrough: reader.ReadInt(),
	}
}
