package state

import "github.com/muralto/cutline/internal/model/directory"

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
