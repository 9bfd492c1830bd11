package state

import (
	"errors"
	"maps"
	"slices"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/platform/codec"
)

// RetentionChange is a change of pins, schedules or windows. Exactly one field is set.
type RetentionChange struct {
	RenewPin string `json:"renew_pin,omitempty"`
	// CreateSchedule gets its FirstPin while it is prepared.
	CreateSchedule *ScheduleRequest `json:"create_schedule,omitempty"`
	DeleteSchedule string           `json:"delete_schedule,omitempty"`
	PlanPin        *PlannedPin      `json:"plan_pin,omitempty"`
	// ShrinkWindow is the name of a node whose disk is nearly full.
	ShrinkWindow string `json:"shrink_window,omitempty"`
}

// hasStoredResult is false for the changes whose repetition is harmless. c may be nil.
func (c *RetentionChange) hasStoredResult() bool {
	return c != nil && (c.CreateSchedule != nil || c.DeleteSchedule != "")
}

func (s *State) applyRetentionChange(id RequestID, change *RetentionChange) Result {
	result := Result{ID: id}
	switch {
	case change.RenewPin != "":
		result.Pin, result.Error = s.renewPin(change.RenewPin)
	case change.CreateSchedule != nil:
		result.Pin, result.Error = s.createSchedule(change.CreateSchedule)
	case change.DeleteSchedule != "":
		result.Error = s.deleteSchedule(change.DeleteSchedule)
	case change.PlanPin != nil:
		s.addPlannedPin(change.PlanPin)
	case change.ShrinkWindow != "":
		s.shrinkDefaultWindow(change.ShrinkWindow)
	default:
		result.Error = newInvalid("no retention operation is set")
	}
	return result
}

// appendHeldCuts appends each cut that a floor or a pin holds, once.
func (s *State) appendHeldCuts(buffer []byte) []byte {
	held := map[uint64]*cut.Cut{}
	for _, floor := range s.Floors {
		held[floor.CutNumber] = floor.cut
	}
	for index := range s.Pins {
		if pin := &s.Pins[index]; pin.CutNumber != 0 {
			held[pin.CutNumber] = pin.cut
		}
	}
	buffer = codec.AppendUint(buffer, uint64(len(held)))
	for _, number := range slices.Sorted(maps.Keys(held)) {
		buffer = s.appendCut(buffer, held[number])
	}
	return buffer
}

// readHeldCuts decodes what appendHeldCuts wrote, after all other fields of s.
func (s *State) readHeldCuts(reader *codec.Reader) error {
	held := map[uint64]*cut.Cut{}
	for range reader.ReadCount() {
		decoded := s.readCut(reader)
		held[decoded.Number] = decoded
	}
	isComplete := len(s.Floors) > 0
	for index := range s.Floors {
		floor := &s.Floors[index]
		floor.cut = held[floor.CutNumber]
		isComplete = isComplete && floor.cut != nil
	}
	for index := range s.Pins {
		if pin := &s.Pins[index]; pin.CutNumber != 0 {
			pin.cut = held[pin.CutNumber]
			isComplete = isComplete && pin.cut != nil
		}
	}
	if !isComplete {
		return errors.New("the cut of a floor or a pin is missing")
	}
	s.setFloors(s.Floors)
	s.nextPinExpiry = findNextExpiry(s.Pins)
	return nil
}
