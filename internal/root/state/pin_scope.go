package state

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// PinScope holds the properties of a pin or a schedule that decide who may change it.
type PinScope struct {
	Keys        keyspace.Range `json:"keys"`
	IsTemporary bool           `json:"is_temporary,omitempty"`
	// DeleterID is the principal that requests the change, or 0. It needs directory.FeatureLevelRetentionBounds.
	DeleterID uint32 `json:"deleter_id,omitempty"`
}

// checkScope fails if the pin or schedule that change deletes or renews differs from its
// ExpectedScope. The expected one has been removed by then, so the code is NOT_FOUND. It also applies checkDeleter.
func (s *State) checkScope(change *Change) *cutlinev1.Error {
	if change.ExpectedScope == nil {
		return nil
	}
	var name string
	var actual *PinScope
	var creator pinCreator
	if change.DeletePin != nil {
		name = *change.DeletePin
	} else if change.Retention != nil {
		name = change.Retention.RenewPin
	}
	if index, isFound := s.findPinIndex(name); isFound {
		actual = &PinScope{Keys: s.Pins[index].Keys, IsTemporary: s.Pins[index].RenewalTTL != 0}
		creator = pinCreator{s.Pins[index].Principal, s.Pins[index].AdminPrefixBytes}
	} else if change.Retention != nil {
		name = change.Retention.DeleteSchedule
		if index, isFound := s.findScheduleIndex(name); isFound {
			actual = &PinScope{Keys: s.Schedules[index].Keys}
			creator = pinCreator{s.Schedules[index].Principal, s.Schedules[index].AdminPrefixBytes}
		}
	}
	switch expected := change.ExpectedScope; {
	case actual == nil:
		return nil
	case !actual.Keys.Equal(expected.Keys) || actual.IsTemporary != expected.IsTemporary:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "%q was removed during the request; its name has been reused", name)
	case actual.IsTemporary && (change.DeletePin == nil || s.isCreator(expected.DeleterID, creator, name) ||
		s.Directory.FeatureLevel < directory.FeatureLevelCorrectedApply):
		// Its creator needs only read, which the node has checked.
		return nil
	default:
		return s.checkDeleter(expected.DeleterID, creator, name, actual.Keys)
	}
}
