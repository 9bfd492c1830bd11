package state

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/directory"
)

// recordCreationTime raises Directory.CreatedAt to createdAt, or to the time of an earlier pin, which must stay readable.
// Below directory.FeatureLevelRaisedCreationTime it only sets an absent one.
func (s *State) recordCreationTime(createdAt int64) {
	requiredLevel := directory.FeatureLevelRaisedCreationTime
	if s.Directory.CreatedAt == 0 {
		requiredLevel = directory.FeatureLevelCheckedState
	}
	createdAt = s.limitToPinnedTimes(createdAt)
	if s.Directory.FeatureLevel < requiredLevel || createdAt <= s.Directory.CreatedAt {
		return
	}
	s.Directory = s.Directory.Clone()
	s.Directory.CreatedAt = createdAt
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
