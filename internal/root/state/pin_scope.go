package state

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// PinScope holds the properties of a pin or a schedule that decide who may change it.
type PinScope struct {
	Keys        keyspace.Range `json:"keys"`
	IsTemporary bool           `json:"is_temporary,omitempty"`
}

// checkScope fails if the pin or schedule that change deletes or renews differs from its
// ExpectedScope. The expected one has been removed by then, so the code is NOT_FOUND.
func (s *State) checkScope(change *Change) *cutlinev1.Error {
	if change.ExpectedScope == nil {
		return nil
	}
	var name string
	var actual *PinScope
	if change.DeletePin != nil {
		name = *change.DeletePin
	} else if change.Retention != nil {
		name = change.Retention.RenewPin
	}
	if index, isFound := s.findPinIndex(name); isFound {
		actual = &PinScope{Keys: s.Pins[index].Keys, IsTemporary: s.Pins[index].RenewalTTL != 0}
	} else if change.Retention != nil {
		name = change.Retention.DeleteSchedule
		if index, isFound := s.findScheduleIndex(name); isFound {
			actual = &PinScope{Keys: s.Schedules[index].Keys}
		}
	}
	if actual == nil || actual.Keys.Equal(change.ExpectedScope.Keys) && actual.IsTemporary == change.ExpectedScope.IsTemporary {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "%q was removed during the request; its name has been reused", name)
}
