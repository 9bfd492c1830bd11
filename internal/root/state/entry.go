package state

import (
	"fmt"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/platform/codec"
)

// An entry holds its type, the cluster time of the proposer (0 if not valid) and a
// payload. A new payload format gets a new type.
const (
	entryReports = 1 + iota
	entryFloor
	entryChange
	entryTimeGap
)

func appendEntryHeader(buffer []byte, entryType uint64, now int64) []byte {
	return codec.AppendInt(codec.AppendUint(buffer, entryType), now)
}

// EncodeFloorEntry returns an entry that expires the cuts before floor, which is a
// published cut or the current floor. The entry carries the positions of floor, so
// Apply does not read the cut log.
func (s *State) EncodeFloorEntry(now int64, floor *cut.Cut) []byte {
	return s.appendCut(appendEntryHeader(nil, entryFloor, now), floor)
}

// EncodeChangeEntry returns an entry that applies change.
func EncodeChangeEntry(now int64, change *Change) []byte {
	return append(appendEntryHeader(nil, entryChange, now), change.Encode()...)
}

// Outcome holds the effects of one entry that the caller must act on.
type Outcome struct {
	// Cut is the cut that the entry sealed, or nil.
	Cut *cut.Cut
	// Result is the result of a change, or nil.
	Result *Result
	// IsRecoveryBarrier is Change.IsRecoveryBarrier.
	IsRecoveryBarrier bool
	// Audited holds what the entry has added to the audit log.
	Audited []AuditedChange
	// AuditSegment is nil, or holds the records that have left State.Audit. The caller must store it with the state.
	AuditSegment *AuditLog
}

// Apply applies a committed entry. Every entry also advances Time, and removes the
// pins that have expired by then. After an error s is unchanged.
func (s *State) Apply(entry []byte) (Outcome, error) {
	reader := codec.NewReader(entry)
	entryType, now := reader.ReadUint(), reader.ReadInt()
	var (
		reported cut.Positions
		floor    *cut.Cut
		change   *Change
		gap      TimeGap
		err      error
	)
	switch entryType {
	case entryReports:
		reported = s.readPositions(reader, now)
	case entryFloor:
		floor = s.readCut(reader)
	case entryChange:
		change, err = DecodeChange(reader.ReadRest())
	case entryTimeGap:
		gap = TimeGap{Start: reader.ReadInt(), End: now}
	default:
		err = fmt.Errorf("%w: entry type %d", codec.ErrNewerFormat, entryType)
	}
	if err == nil {
		err = reader.Finish()
	}
	if err != nil {
		return Outcome{}, fmt.Errorf("apply root entry %d: %w", s.Index+1, err)
	}

	s.Index++
	if entryType == entryTimeGap {
		s.addTimeGap(gap)
	}
	s.Time = max(s.Time, now)
	s.removeExpiredPins()
	if s.ArePinFloorsDue && now != 0 {
		s.setPinFloors()
	}
	if now != 0 {
		s.recordRecoveryTime()
		s.recordRetryBarrier()
		s.Audit.setPendingTimes(s.Time)
	}
	switch {
	case entryType == entryTimeGap:
		return Outcome{}, nil
	case floor != nil:
		s.raiseFloor(floor)
		return Outcome{}, nil
	case change != nil:
		defer s.recordLayoutChanges(s.Directory)
		before := *s
		outcome := Outcome{Result: s.applyChange(change), IsRecoveryBarrier: change.IsRecoveryBarrier()}
		if s.Latest != before.Latest {
			outcome.Cut = s.Latest
		}
		s.raiseFeatureLevel()
		s.revokeCertificates()
		s.markUnconfirmedStops(before.Directory, change)
		s.startAccessEpoch()
		outcome.Audited = s.auditChange(&before, change, outcome.Result, now != 0)
		outcome.AuditSegment = s.sealAuditSegment()
		return outcome, nil
	default:
		return Outcome{Cut: s.sealCut(reported)}, nil
	}
}
