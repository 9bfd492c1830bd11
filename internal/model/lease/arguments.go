package lease

import (
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Arguments is the value of an operation on a lease. Each comment names the operations that use a field.
type Arguments struct {
	ID int64
	// TTL is in microseconds (grant).
	TTL int64
	// IsAdministrator permits the operation on the lease of any principal (renew, end, attach in a repair).
	IsAdministrator bool
	// Key and CellKeys are the arguments of Lease.AddKey (attach).
	Key      []byte
	CellKeys keyspace.Range
	// IsFence sets Lease.IsFence (attach), or makes a release delete no key.
	IsFence bool
	// End bounds the range that starts at the key of the operation (release, both reads).
	End []byte
	// EndRevision (release, remove) and IsExpired (release) are those of the Lease. In a read of leases, IsExpired
	// adds the ended ones that are not yet released.
	EndRevision int64
	IsExpired   bool
	// Time is the cluster time of the leader (expire).
	Time int64
	// The clock of the leader has skipped the time from StepStart to StepEnd (expire).
	StepStart int64
	StepEnd   int64

	// The remaining fields need directory.FeatureLevelStrictApply, and are encoded only if any of them is set.

	// IsRestored sets Lease.IsRestored (grant).
	IsRestored bool
	// Action selects a variant (attach, release).
	Action Action
	// RecoveryVersion is that of the directory of the sender, before it asked the cell of the lease (attach, release).
	RecoveryVersion uint64
	// CommitDelays are those that the leader has measured (expire).
	CommitDelays CommitDelays
	// LockRevision is the revision at which the cell of a lock has rejected its next holder (ActionInvalidateFence,
	// ActionForgetLock, ActionMarkFenced), or has applied or confirmed its acquisition (ActionRestoreFence).
	LockRevision int64

	// The remaining fields need directory.FeatureLevelCheckedState, and are encoded only if any of them is set.

	// HasChosenID sets Lease.HasChosenID (grant).
	HasChosenID bool
	// AcquisitionRevision is the result of ActionConfirmHolder (ActionRestoreFence).
	AcquisitionRevision int64

	// The remaining fields need directory.FeatureLevelExtendedState, and are encoded only if any of them is set.

	// TracksLocks enables Lease.ApplyTracking (attach), or selects only the tracked locks (read of keys).
	TracksLocks bool
	// IsAcquisition is set if a condition of the transaction reads Key (attach).
	IsAcquisition bool
	// HasLostLock is set if the first lock of the lease cannot verify the token (ActionVerifyToken).
	HasLostLock bool
	// TrackingRevision is that of the Lease, or 0 if that had no key before it (ActionVerifyToken).
	TrackingRevision int64
	// HasUntrackedKey is set if a cell has rejected the transaction for LeaseCheck.RejectsUntrackedKey (attach).
	HasUntrackedKey bool
	// TokenRevision is that of the fencing token, or 0 if it has none (ActionVerifyToken), or its Token.ComputeCacheKey (attach).
	TokenRevision int64
	// IsTokenVerified is set if ActionVerifyToken has succeeded for TokenRevision (attach).
	IsTokenVerified bool
	// VerificationEpoch is that of the Lease before that ActionVerifyToken (attach).
	VerificationEpoch int64

	// RemainingTTL needs directory.FeatureLevelRestoredClusters, and is encoded only if it is set. It is the time in
	// microseconds for which a restore keeps the lease alive, instead of the whole TTL (grant, renew).
	RemainingTTL int64
}

func (a *Arguments) hasExtendedFields() bool {
	return a.TracksLocks || a.IsAcquisition || a.HasLostLock || a.HasUntrackedKey || a.TokenRevision != 0 || a.IsTokenVerified ||
		a.TrackingRevision != 0 || a.VerificationEpoch != 0 || a.RemainingTTL != 0
}

// NeedsExtendedState reports whether a has a field that needs directory.FeatureLevelExtendedState.
func (a *Arguments) NeedsExtendedState() bool {
	return a.hasExtendedFields() || a.Action >= ActionVerifyToken
}

func (a *Arguments) hasCheckedFields() bool {
	return a.HasChosenID || a.AcquisitionRevision != 0 || a.hasExtendedFields()
}

// NeedsCheckedState reports whether a has a field that needs directory.FeatureLevelCheckedState.
func (a *Arguments) NeedsCheckedState() bool {
	return a.hasCheckedFields() || a.Action >= ActionCheckFence
}

// NeedsStrictApply reports whether a has a field that needs directory.FeatureLevelStrictApply.
func (a *Arguments) NeedsStrictApply() bool {
	return a.IsRestored || a.Action != ActionDefault || a.RecoveryVersion != 0 || len(a.CommitDelays) > 0 ||
		a.LockRevision != 0 || a.hasCheckedFields()
}

// Encode returns the input of DecodeArguments.
func (a *Arguments) Encode() []byte {
	const typicalBytes = 24
	buffer := codec.AppendInt(make([]byte, 0, typicalBytes), a.ID)
	buffer = codec.AppendInt(buffer, a.TTL)
	buffer = codec.AppendBool(buffer, a.IsAdministrator)
	buffer = codec.AppendBytes(buffer, a.Key)
	buffer = appendRange(buffer, a.CellKeys)
	buffer = codec.AppendBool(buffer, a.IsFence)
	buffer = codec.AppendBytes(buffer, a.End)
	buffer = codec.AppendInt(buffer, a.EndRevision)
	buffer = codec.AppendBool(buffer, a.IsExpired)
	buffer = codec.AppendInt(buffer, a.Time)
	buffer = codec.AppendInt(buffer, a.StepStart)
	buffer = codec.AppendInt(buffer, a.StepEnd)
	if a.NeedsStrictApply() {
		buffer = codec.AppendBool(buffer, a.IsRestored)
		buffer = codec.AppendUint(buffer, uint64(a.Action))
		buffer = codec.AppendUint(buffer, a.RecoveryVersion)
		buffer = a.CommitDelays.AppendEncoding(buffer)
		buffer = codec.AppendInt(buffer, a.LockRevision)
	}
	if a.hasCheckedFields() {
		buffer = codec.AppendInt(codec.AppendBool(buffer, a.HasChosenID), a.AcquisitionRevision)
	}
	if a.hasExtendedFields() {
		buffer = codec.AppendBool(codec.AppendBool(buffer, a.TracksLocks), a.HasUntrackedKey)
		buffer = codec.AppendBool(codec.AppendInt(buffer, a.TokenRevision), a.IsTokenVerified)
		buffer = codec.AppendBool(codec.AppendBool(buffer, a.IsAcquisition), a.HasLostLock)
		buffer = codec.AppendInt(codec.AppendInt(buffer, a.TrackingRevision), a.VerificationEpoch)
	}
	if a.RemainingTTL != 0 {
		buffer = codec.AppendInt(buffer, a.RemainingTTL)
	}
	return buffer
}

// DecodeArguments returns arguments that alias encoded.
func DecodeArguments(encoded []byte) (Arguments, error) {
	reader := codec.NewReader(encoded)
	decoded := Arguments{
		ID:              reader.ReadInt(),
		TTL:             reader.ReadInt(),
		IsAdministrator: reader.ReadBool(),
		Key:             reader.ReadBytes(),
		CellKeys:        readRange(reader),
		IsFence:         reader.ReadBool(),
		End:             reader.ReadBytes(),
		EndRevision:     reader.ReadInt(),
		IsExpired:       reader.ReadBool(),
		Time:            reader.ReadInt(),
		StepStart:       reader.ReadInt(),
		StepEnd:         reader.ReadInt(),
	}
	if reader.HasMore() {
		decoded.IsRestored = reader.ReadBool()
		decoded.Action = Action(reader.ReadUint())
		decoded.RecoveryVersion = reader.ReadUint()
		decoded.CommitDelays = ReadCommitDelays(reader)
		decoded.LockRevision = reader.ReadInt()
	}
	if reader.HasMore() {
		decoded.HasChosenID, decoded.AcquisitionRevision = reader.ReadBool(), reader.ReadInt()
	}
	if reader.HasMore() {
		decoded.TracksLocks, decoded.HasUntrackedKey = reader.ReadBool(), reader.ReadBool()
		decoded.TokenRevision, decoded.IsTokenVerified = reader.ReadInt(), reader.ReadBool()
		decoded.IsAcquisition, decoded.HasLostLock = reader.ReadBool(), reader.ReadBool()
		decoded.TrackingRevision, decoded.VerificationEpoch = reader.ReadInt(), reader.ReadInt()
	}
	if reader.HasMore() {
		decoded.RemainingTTL = reader.ReadInt()
	}
	return decoded, reader.Finish()
}
