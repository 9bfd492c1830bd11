package state

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/directory"
)

// NeedsCreationTime reports whether a change with CreationTime would have an effect.
func (s *State) NeedsCreationTime() bool {
	return s.Directory.CreatedAt == 0 && s.Directory.FeatureLevel >= directory.FeatureLevelCheckedState
}

// recordCreationTime sets Directory.CreatedAt to createdAt, or to the time of an earlier pin, which must stay readable.
func (s *State) recordCreationTime(createdAt int64) {
	if !s.NeedsCreationTime() {
		return
	}
	s.Directory = s.Directory.Clone()
	s.Directory.CreatedAt = s.limitToPinnedTimes(createdAt)
	s.Directory.Version++
}

// limitToPinnedTimes returns the lowest of revision and the times of all pins.
func (s *State) limitToPinnedTimes(revision int64) int64 {
	for _, pin := range s.Pins {
		if pin.AsOf != 0 {
			revision = min(revision, pin.AsOf)
		}
	}
	return revision
}

// checkCreationTime repeats the check of the node that received a pin of asOf, whose directory may lack CreatedAt.
func (s *State) checkCreationTime(asOf int64) *cutlinev1.Error {
	if s.Directory.FeatureLevel < directory.FeatureLevelCheckedState {
		return nil
	}
	return apimodel.CheckExistedAt(s.Directory, "as_of", asOf)
}
