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
	// adds the ended ones that are not yet released. In a read of lease keys, EndRevision selects the first key that a
	// release with it would delete, and needs directory.FeatureLevelCorrectedApply.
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
	// LockRevision is a revision of the cell of a lock (ActionOpenFence, ActionCloseFences).
	LockRevision int64

	// The remaining fields need directory.FeatureLevelCheckedState, and are encoded only if any of them is set.

	// HasChosenID sets Lease.HasChosenID (grant).
	HasChosenID bool

	Legacy LegacyArguments

	// RemainingTTL needs directory.FeatureLevelRestoredClusters, and is encoded only if it is set. It is the time in
	// microseconds for which a restore keeps the lease alive, instead of the whole TTL (grant, renew).
	RemainingTTL int64

	// Lifetime needs directory.FeatureLevelCorrectedApply, and is encoded only if it is set. It is that of the Lease (release).
	Lifetime LifetimeClass
}

func (a *Arguments) hasExtendedFields() bool {
	return a.Legacy.hasExtendedFields() || a.RemainingTTL != 0 || a.Lifetime != 0
}

func (a *Arguments) hasCheckedFields() bool {
	return a.HasChosenID || a.Legacy.AcquisitionRevision != 0 || a.hasExtendedFields()
}

// NeedsCheckedState reports whether a has a field that needs directory.FeatureLevelCheckedState.
func (a *Arguments) NeedsCheckedState() bool {
	return a.hasCheckedFields() || a.Action >= LegacyActionCheckFence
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
		buffer = codec.AppendInt(codec.AppendBool(buffer, a.HasChosenID), a.Legacy.AcquisitionRevision)
	}
	if a.hasExtendedFields() {
		buffer = a.Legacy.appendExtendedFields(buffer)
	}
	if a.RemainingTTL != 0 || a.Lifetime != 0 {
		buffer = codec.AppendInt(buffer, a.RemainingTTL)
	}
	if a.Lifetime != 0 {
		buffer = codec.AppendUint(buffer, uint64(a.Lifetime))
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
		decoded.HasChosenID, decoded.Legacy.AcquisitionRevision = reader.ReadBool(), reader.ReadInt()
	}
	if reader.HasMore() {
		decoded.Legacy.readExtendedFields(reader)
	}
	if reader.HasMore() {
		decoded.RemainingTTL = reader.ReadInt()
	}
	if reader.HasMore() {
		decoded.Lifetime = LifetimeClass(reader.ReadUint())
	}
	return decoded, reader.Finish()
}
