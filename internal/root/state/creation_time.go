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
	for _, pin := range s.Pins {
		if pin.AsOf != 0 {
			createdAt = min(createdAt, pin.AsOf)
		}
	}
	s.Directory = s.Directory.Clone()
	s.Directory.CreatedAt = createdAt
	s.Directory.Version++
}

// checkCreationTime repeats the check of the node that received a pin of asOf, whose directory may lack CreatedAt.
func (s *State) checkCreationTime(asOf int64) *cutlinev1.Error {
	if s.Directory.FeatureLevel < directory.FeatureLevelCheckedState {
		return nil
	}
	return apimodel.CheckExistedAt(s.Directory, "as_of", asOf)
}
