package cutlinev1

// maxSnapshotBytes bounds the value of a SNAPSHOT_GET.
const maxSnapshotBytes = 64

// DecodeSnapshot returns the cut or the time of a SNAPSHOT_GET.
func (o *Operation) DecodeSnapshot() (*Snapshot, *Error) {
	snapshot := new(Snapshot)
	if len(o.Value) > maxSnapshotBytes || snapshot.UnmarshalVT(o.Value) != nil {
		return nil, newInvalid("the value of a SNAPSHOT_GET must be a Snapshot of at most %d bytes", maxSnapshotBytes)
	}
	if snapshot.GetCut() == 0 && snapshot.GetAsOf() <= 0 {
		return nil, newInvalid("the snapshot of a SNAPSHOT_GET must have a positive cut or as_of")
	}
	return snapshot, nil
}
