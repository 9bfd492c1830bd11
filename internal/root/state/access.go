package state

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// AccessChange changes grants and rate limits.
type AccessChange struct {
	AuthorID uint32                         `json:"author_id"`
	Request  *cutlinev1.UpdateAccessRequest `json:"request"`
}

func (s *State) applyAccessChange(change *AccessChange) *cutlinev1.Error {
	updated, err := policy.UpdateAccess(&s.Directory.Access, change.AuthorID, change.Request, s.Directory.FeatureLevel)
	if err == nil && s.checksAuthors() {
		err = policy.ChargeAccessUpdate(&s.Directory.Access, &updated, change.AuthorID, change.Request)
	}
	if err == nil {
		if s.Directory.FeatureLevel >= directory.FeatureLevelCheckedState {
			updated.MarkLoweredGrants(&s.Directory.Access)
		}
		next := s.Directory.Clone()
		next.Access = updated
		next.Version++
		s.Directory = next
	}
	return err
}
