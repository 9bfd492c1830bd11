package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// The source of a recovered root may lack changes of pins and schedules that a survivor has acknowledged. The new epoch
// repeats them as ordinary changes, which every release applies.

// AcknowledgedPinChange is a change of a pin or schedule that has succeeded. Its Name is the full name. Pin is nil for a
// deletion.
type AcknowledgedPinChange struct {
	PinChange
	ID RequestID `json:"id"`
	// RootIndex is the State.Index of the response, and EndedAt its cluster time, or 0.
	RootIndex uint64 `json:"root_index"`
	EndedAt   int64  `json:"ended_at,omitempty"`
	// Pin is the created pin, or the first one of Schedule.
	Pin      *Pin      `json:"pin,omitempty"`
	Schedule *Schedule `json:"schedule,omitempty"`
	// Cut is the result of cut.Cut.AppendTo for the cut of Pin, with its range boundaries. It may be missing.
	Cut []byte `json:"cut,omitempty"`
}

// SurvivingPins is what the survivors know about the pins and schedules of a lost root.
type SurvivingPins struct {
	Held         []HeldPin
	Acknowledged []AcknowledgedPinChange
}

// BuildRecoveryEntries is BuildEpochEntries, followed by the entries that repeat pins.Acknowledged. For each name, the
// later of the held pin and the last acknowledged change takes effect.
func (s *State) BuildRecoveryEntries(
	first directory.Membership, surveyed *directory.Directory, pins SurvivingPins, uncommitted [][]byte, authorID uint32,
	cutOffset uint64,
) [][]byte {
	build := func(held []HeldPin) ([][]byte, *State) {
		entries, recovered := s.BuildEpochEntries(first, surveyed, held, uncommitted, authorID, cutOffset), *s
		for _, entry := range entries {
			_, _ = recovered.Apply(entry) // BuildEpochEntries has applied it without an error, or has encoded it.
		}
		return entries, &recovered
	}
	_, trial := build(nil)
	held := slices.Clone(pins.Held)
	changes := slices.DeleteFunc(s.selectMissingChanges(pins.Acknowledged, trial), func(change AcknowledgedPinChange) bool {
		trial.repeatPinChange(&change)
		isOfChange := func(part HeldPin) bool { return !change.IsSchedule && part.Name == change.Name }
		isSuperseded := slices.ContainsFunc(held, func(part HeldPin) bool {
			return isOfChange(part) && part.RootIndex >= change.RootIndex && !trial.keepsPart(part)
		})
		if !isSuperseded {
			held = slices.DeleteFunc(held, isOfChange)
		}
		return isSuperseded
	})
	entries, recovered := build(held)
	for index := range changes {
		entries = append(entries, recovered.repeatPinChange(&changes[index])...)
	}
	return entries
}

// selectMissingChanges returns the last of acknowledged for each name, in log order, unless s has it, or recovered has
// it from the uncommitted entries.
func (s *State) selectMissingChanges(acknowledged []AcknowledgedPinChange, recovered *State) []AcknowledgedPinChange {
	last := make(map[PinChange]int)
	for index, change := range acknowledged {
		if known, isFound := last[change.PinChange]; !isFound || change.RootIndex > acknowledged[known].RootIndex {
			last[change.PinChange] = index
		}
	}
	var missing []AcknowledgedPinChange
	for _, index := range slices.Sorted(maps.Values(last)) {
		change := acknowledged[index]
		isApplied := slices.ContainsFunc(recovered.PinResults, func(result Result) bool {
			return result.ID == change.ID && result.Error == nil
		})
		if change.RootIndex > s.Index && !isApplied {
			missing = append(missing, change)
		}
	}
	slices.SortStableFunc(missing, func(left, right AcknowledgedPinChange) int {
		return cmp.Compare(left.RootIndex, right.RootIndex)
	})
	return missing
}

// repeatPinChange applies change to s, and returns the entries that do so. If a pin cannot be created again, its name
// at least loses the earlier snapshot.
func (s *State) repeatPinChange(change *AcknowledgedPinChange) (entries [][]byte) {
	apply := func(repeated Change) bool {
		next := *s
		entry, isApplied := next.applyRecoveryChange(repeated)
		if isApplied {
			*s, entries = next, append(entries, entry)
		}
		return isApplied
	}
	if !change.IsSchedule {
		apply(Change{DeletePin: &change.Name})
	} else if !s.mayDropScheduledPin(change) {
		apply(Change{Retention: &RetentionChange{DeleteSchedule: change.Name}})
	}
	// The recovery may have lost the grant of the creator.
	if change.Pin != nil && !apply(s.buildCreation(change, change.Pin.Principal)) {
		apply(s.buildCreation(change, 0))
	}
	return entries
}

// mayDropScheduledPin reports whether deleting the schedule of change at s.Time could remove a pin whose time had come
// before the original deletion.
func (s *State) mayDropScheduledPin(change *AcknowledgedPinChange) bool {
	index, isFound := s.findScheduleIndex(change.Name)
	return isFound && s.Schedules[index].NextTime > s.Time && (change.EndedAt == 0 || s.Schedules[index].NextTime <= change.EndedAt)
}

func (s *State) buildCreation(change *AcknowledgedPinChange, principal uint32) Change {
	pin := change.Pin
	if change.Schedule != nil {
		request := &ScheduleRequest{Schedule: *change.Schedule, FirstPin: PlannedPin{Name: pin.Name, AsOf: pin.AsOf}}
		request.Schedule.Principal = principal
		return Change{Retention: &RetentionChange{CreateSchedule: request}}
	}
	request := &PinRequest{Name: pin.Name, CutNumber: pin.CutNumber, AsOf: pin.AsOf, Keys: pin.Keys, Principal: principal}
	if pin.ExpiresAt != 0 {
		request.TTL = time.Duration(max(1, pin.ExpiresAt-max(s.Time, pin.AsOf))) * time.Microsecond
	}
	if pinned := s.convertCut(change.Cut); pinned != nil {
		request.SetCut(s, pinned)
	}
	return Change{CreatePin: request}
}

// convertCut decodes AcknowledgedPinChange.Cut with the ranges of s.Latest, because s may not know those of a lost cut.
// It returns nil if encoded is missing, or if a merge has joined ranges with different positions.
func (s *State) convertCut(encoded []byte) *cut.Cut {
	reader := codec.NewReader(encoded)
	decoded := cut.Read(reader, cut.Positions{})
	if reader.Finish() != nil {
		return nil
	}
	positions := cut.Positions{Starts: s.Latest.Positions.Starts}
	for index := range positions.Starts {
		first, end := decoded.Positions.FindOverlap(s.Latest.Positions.GetRange(index))
		values := decoded.Positions.Values[first:end]
		if slices.Min(values) != slices.Max(values) {
			return nil
		}
		positions.Values = append(positions.Values, values[0])
	}
	decoded.Positions = positions
	return decoded
}

// applyRecoveryChange applies change without a time, and returns its entry. The caller must discard s unless isApplied
// is set.
func (s *State) applyRecoveryChange(change Change) (entry []byte, isApplied bool) {
	change.ID, change.PinChangeCount = RequestID{0, s.Index}, s.PinChangeCount
	entry = EncodeChangeEntry(0, &change)
	outcome, err := s.Apply(entry)
	return entry, err == nil && outcome.Result.Error == nil
}
