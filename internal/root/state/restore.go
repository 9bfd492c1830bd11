package state

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
)

const (
	// RestoreAttemptTTL is how long nodes accept the requests of an attempt after its last step.
	RestoreAttemptTTL = 10 * time.Second
	// restoredCutMargin separates the first cut of a restored cluster from those of its source, even if the root of the
	// source was recovered up to 15 times after the backup.
	restoredCutMargin = 16 * cut.NumbersPerEpoch
)

// RestoreChange is a step of the restore that creates the cluster, with the fields of cutlinev1.UpdateRestoreRequest.
// A step that neither begins nor finishes renews its attempt.
type RestoreChange struct {
	Attempt         string `json:"attempt"`
	Backup          string `json:"backup"`
	Begins          bool   `json:"begins,omitempty"`
	Finishes        bool   `json:"finishes,omitempty"`
	AfterRevision   int64  `json:"after_revision,omitempty"`
	SourceCutOffset uint64 `json:"source_cut_offset,omitempty"`
	// IsInexact needs directory.FeatureLevelCorrectedApply.
	IsInexact bool `json:"is_inexact,omitempty"`
}

// applyRestoreChange has no effect once the restore is complete.
func (s *State) applyRestoreChange(change *RestoreChange) *cutlinev1.Error {
	if s.Directory.Restore == nil {
		return newConditionFailed("the cluster was not created for a restore")
	}
	next := *s.Directory.Restore
	switch {
	case next.Backup != "" && next.Backup != change.Backup:
		return newConditionFailed("the cluster has rows of backup %q, and cannot take those of backup %q; create another cluster",
			next.Backup, change.Backup)
	case next.Attempt != change.Attempt && !change.Begins:
		return newConditionFailed("another attempt of the restore has replaced this one")
	case next.CompletedAt != 0:
		return nil
	case next.Attempt != change.Attempt && next.Attempt != "":
		// A node can accept a request just before the expiry. The cell that gets it may be in a region whose time differs.
		next.EarliestCompletion = next.AttemptExpiresAt + cutlinev1.MaxTimeout.Microseconds() + 2*clock.MaxRegionOffset
	}
	next.Backup = change.Backup
	next.Attempt = change.Attempt
	next.AttemptExpiresAt = s.Time + RestoreAttemptTTL.Microseconds()
	// A cell rejects a request once its position has passed the deadline.
	if change.Finishes && s.Latest.Watermark > max(change.AfterRevision, next.EarliestCompletion) {
		s.completeRestore(&next, change.SourceCutOffset)
		next.IsInexact = change.IsInexact
	}
	s.Directory = s.Directory.Clone()
	s.Directory.Restore = &next
	s.Directory.Version++
	return nil
}

// completeRestore repeats the latest cut under a number above all of the source. Every earlier cut, time and pin holds
// only a part of the rows.
func (s *State) completeRestore(restore *directory.Restore, sourceCutOffset uint64) {
	restore.CompletedAt = s.Latest.Watermark
	restore.FirstCut = uint64(s.Time) + sourceCutOffset + restoredCutMargin
	s.publishCut(restore.FirstCut, s.Latest.Positions)
	s.removePins(func(pin Pin) bool { return pin.AsOf < restore.CompletedAt })
}
