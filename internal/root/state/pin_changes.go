package state

// PinChange names the pin or the schedule that a Change creates or deletes.
type PinChange struct {
	Name       string `json:"name"`
	IsSchedule bool   `json:"is_schedule,omitempty"`
}

// GetPinChange returns the pin or schedule of c. It ignores the creation of a temporary pin, whose owner notices a loss.
func (c *Change) GetPinChange() (_ PinChange, isFound bool) {
	switch {
	case c.CreatePin != nil && !c.CreatePin.IsTemporary:
		return PinChange{Name: c.CreatePin.Name}, true
	case c.DeletePin != nil:
		return PinChange{Name: *c.DeletePin}, true
	case c.Retention != nil && c.Retention.CreateSchedule != nil:
		return PinChange{Name: c.Retention.CreateSchedule.Schedule.Name, IsSchedule: true}, true
	case c.Retention != nil && c.Retention.DeleteSchedule != "":
		return PinChange{Name: c.Retention.DeleteSchedule, IsSchedule: true}, true
	default:
		return PinChange{}, false
	}
}

// ListPinChanges returns the changes of pins and schedules among entries, which are valid.
func ListPinChanges(entries [][]byte) (changes []PinChange) {
	for _, entry := range entries {
		if change, _ := decodeChangeEntry(entry); change != nil {
			if changed, isFound := change.GetPinChange(); isFound {
				changes = append(changes, changed)
			}
		}
	}
	return changes
}
