package namespace

import (
	"encoding/binary"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A restore stores the row of a lease suspended: without a deadline, and with its remaining time after the TTL in its
// value. It cannot expire until the namespace reopens, which is the first moment at which its holder can renew it.

// BackupSections holds the rows of a namespace from which a KindLoad can rebuild it.
type BackupSections struct{ State, Values, Metadata, Leases keyspace.Range }

// ListBackupSections returns the sections of the namespace with prefix. The key of a row in Values or Metadata is the
// start of that range, and the etcd key.
func ListBackupSections(prefix []byte) BackupSections {
	rows := layout{prefix: prefix}
	return BackupSections{
		State:    keyspace.NewKeyRange(BuildStateKey(prefix)),
		Values:   rows.buildRange(KeySection, keyspace.Range{}),
		Metadata: rows.buildRange(metadataSection, keyspace.Range{}),
		Leases:   rows.buildRange(leaseSection, keyspace.Range{}),
	}
}

// IsLiveState reports whether the row with key and value is the state of a namespace that is not destroyed.
func IsLiveState(key, value []byte) bool {
	prefix := keyspace.FindNamespacePrefix(key)
	if prefix == nil || string(key[len(prefix):]) != stateSection {
		return false
	}
	var decoded state
	decoded.decode(value)
	return decoded.phase != phaseDestroyed
}

// IsLoadingState reports whether value, that of a state row, belongs to a namespace whose load has not ended.
func IsLoadingState(value []byte) bool {
	var decoded state
	decoded.decode(value)
	return decoded.phase == phaseLoading
}

// IsCompleteState reports whether value, that of a state row, belongs to a loaded namespace without a partly applied write.
func IsCompleteState(value []byte) bool {
	var decoded view
	decoded.state.decode(value)
	return (decoded.state.phase == phaseOpen || decoded.state.phase == phaseDiscontinued) && !decoded.isPending()
}

// DecodeMetadata returns the version in the value of a row of BackupSections.Metadata, without its key and its value.
// The Version of a deletion is 0.
func DecodeMetadata(value []byte) *mvccpb.KeyValue {
	decoded := readMetadata(codec.NewReader(value))
	return &mvccpb.KeyValue{
		ModRevision: decoded.position.Revision, CreateRevision: decoded.createRevision,
		Version: decoded.writeCount, Lease: decoded.lease,
	}
}

// SuspendedLease is a lease whose time does not run.
type SuspendedLease struct {
	ID, TTLSeconds, RemainingMicroseconds int64
}

// SuspendLease returns the lease in the row with key, value and the deadline expiresAt, as of snapshotTime. It keeps at
// least a second. IsLeaseKey must accept key.
func SuspendLease(key, value []byte, expiresAt, snapshotTime int64) SuspendedLease {
	reader := codec.NewReader(value)
	lease := SuspendedLease{ID: int64(binary.BigEndian.Uint64(key[len(key)-leaseIDBytes:])), TTLSeconds: reader.ReadInt()}
	remaining := expiresAt - snapshotTime
	if expiresAt == 0 {
		remaining = reader.ReadInt()
	}
	lease.RemainingMicroseconds = max(min(remaining, lease.TTLSeconds*microsecondsPerSecond), microsecondsPerSecond)
	return lease
}

// EncodeValue returns the value of the row of l, which needs directory.FeatureLevelCorrectedApply.
func (l SuspendedLease) EncodeValue() []byte {
	return codec.AppendInt(l.EncodeResumedValue(), l.RemainingMicroseconds)
}

// EncodeResumedValue returns the value of the row of l once that has a deadline.
func (l SuspendedLease) EncodeResumedValue() []byte { return codec.AppendInt(nil, l.TTLSeconds) }

func isSuspendedLease(row *record.Record) bool {
	return row.Expiry.ExpiresAt == 0 && IsLeaseKey(row.Key)
}

// HasSuspendedLeases reports whether a write to the namespace of target would start restored leases.
func HasSuspendedLeases(rows Rows, target *Target) bool {
	e := takeEditor(rows, target.Prefix)
	defer e.releaseEditor()
	return e.hasSuspendedLease()
}

func (v *view) hasSuspendedLease() bool {
	for row := range v.rows.ScanRows(v.buildRange(leaseSection, keyspace.Range{})) {
		if v.visitedCount++; isSuspendedLease(row) {
			return true
		}
	}
	return false
}

// resumeLeases gives each suspended lease its deadline.
func (e *editor) resumeLeases() {
	var suspended []SuspendedLease
	for row := range e.rows.ScanRows(e.buildRange(leaseSection, keyspace.Range{})) {
		if isSuspendedLease(row) {
			suspended = append(suspended, SuspendLease(row.Key, row.Value, 0, 0))
		}
	}
	for _, lease := range suspended {
		e.writeLease(lease.ID, lease.TTLSeconds, lease.RemainingMicroseconds)
	}
}
