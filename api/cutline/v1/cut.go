package cutlinev1

// ListSnapshotRanges returns the positions at which a read evaluates x, which may be nil; see Snapshot.AsReported.
func (x *Cut) ListSnapshotRanges(asReported bool) []*RangePosition {
	if asReported || len(x.GetSnapshotRanges()) == 0 {
		return x.GetRanges()
	}
	return x.SnapshotRanges
}
