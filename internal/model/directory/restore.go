package directory

// NumbersPerEpoch is cut.NumbersPerEpoch.
const NumbersPerEpoch = 1_000_000_000_000

// Restore is the state of the restore that creates a cluster. It is replaced, and never modified. Times are cluster
// times in Unix microseconds. journal/restored-clusters.md gives the reasons for the protocol.
type Restore struct {
	// Backup identifies the backup, from the first attempt on.
	Backup string `json:"backup,omitempty"`
	// Attempt identifies the process that may write. Nodes accept its requests before AttemptExpiresAt, so a node with
	// an outdated directory accepts those of a replaced attempt for a bounded time.
	Attempt          string `json:"attempt,omitempty"`
	AttemptExpiresAt int64  `json:"attempt_expires_at,omitempty"`
	// EarliestCompletion is above the deadline of every accepted request of a replaced attempt.
	EarliestCompletion int64 `json:"earliest_completion,omitempty"`
	// CompletedAt is 0 until the restore is complete. It is then the first time that clients may read.
	CompletedAt int64 `json:"completed_at,omitempty"`
	// FirstCut is 0 until the restore is complete. It is then the first cut that clients may read.
	FirstCut uint64 `json:"first_cut,omitempty"`
	// IsInexact is set if the complete restore differs from its backup. It needs FeatureLevelCorrectedApply.
	IsInexact bool `json:"is_inexact,omitempty"`
}

// IsRestoring reports whether the cluster was created for a restore that is not complete.
func (d *Directory) IsRestoring() bool { return d.Restore != nil && d.Restore.CompletedAt == 0 }

// GetRestoreTime returns the time before which a restore has expired all times, or 0.
func (d *Directory) GetRestoreTime() int64 {
	if d.Restore == nil {
		return d.LegacyRestoredAt
	}
	return d.Restore.CompletedAt
}

// GetFirstCut returns the number of the first cut of the root's epoch. Epoch 0 of a restored cluster has
// lower numbers too, which clients cannot read.
func (d *Directory) GetFirstCut(epoch uint64) uint64 {
	if count := len(d.LostCuts); count > 0 && epoch == uint64(d.Root.GetEpoch()) {
		return uint64(d.LostCuts[count-1].Through) + 1
	}
	firstCut := uint64(1)
	if d.Restore != nil {
		firstCut = max(firstCut, d.Restore.FirstCut)
	}
	return firstCut + epoch*NumbersPerEpoch
}

// GetCutOffset returns a number by which no cut number of the current epoch exceeds the time of its cut. It exists
// because a cluster publishes less than one cut per microsecond.
func (d *Directory) GetCutOffset() uint64 {
	firstCut := d.GetFirstCut(uint64(d.Root.GetEpoch()))
	return firstCut - min(firstCut, uint64(max(d.CreatedAt, d.GetRestoreTime())))
}
