package state

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	// MinShrunkWindow is the shortest default window that disk pressure can cause.
	MinShrunkWindow = 5 * time.Minute
	// ShrinkInterval is the least time between two steps, in which nodes free the space of
	// the first. A step removes a quarter of the window.
	ShrinkInterval = 10 * time.Second

	// A floor is raised in steps of this fraction of its window, and at most maxFloorStep.
	floorStepsPerWindow = 1000
	maxFloorStep        = time.Minute
)

// KeyFloor gives the oldest retained cut of the keys from Start to the start of the next one.
type KeyFloor struct {
	Start     []byte `json:"start,omitempty"`
	CutNumber uint64 `json:"cut_number"`

	cut *cut.Cut
}

// Shrinkage records the last time that a disk shortened the default window. From then on
// the window grows as fast as time passes, so its floor stays where it is.
type Shrinkage struct {
	Node   string        `json:"node"`
	Time   int64         `json:"time"`
	Window time.Duration `json:"window"`
}

// GetDefaultWindow returns the retention at now of the keys whose rules set none.
func (s *State) GetDefaultWindow(now int64) time.Duration {
	if s.Shrinkage == nil {
		return s.Directory.Retention
	}
	return min(s.Directory.Retention, s.Shrinkage.Window+time.Duration(max(0, now-s.Shrinkage.Time))*time.Microsecond)
}

func (s *State) shrinkDefaultWindow(node string) {
	s.releaseUnarchivedHistory()
	if s.Directory.Retention > MinShrunkWindow && (s.Shrinkage == nil || s.Time-s.Shrinkage.Time >= ShrinkInterval.Microseconds()) {
		s.Shrinkage = &Shrinkage{Node: node, Time: s.Time, Window: max(MinShrunkWindow, s.GetDefaultWindow(s.Time)/4*3)}
		s.RetentionIndex = s.Index
	}
}

// visitWindows visits, in key order, the parts of the keys that have one floor and one window.
func (s *State) visitWindows(now int64, visit func(floor KeyFloor, window time.Duration)) {
	floors, spans := s.Floors, s.Directory.ListRetentionSpans()
	for part := floors[0]; ; {
		visit(part, cmp.Or(spans[0].Retention, s.GetDefaultWindow(now)))
		order := len(spans) - len(floors)
		switch {
		case len(floors) > 1 && len(spans) > 1:
			order = bytes.Compare(spans[1].Start, floors[1].Start)
		case order == 0:
			return
		default:
			order = -order
		}
		if order >= 0 {
			floors = floors[1:]
			part = floors[0]
		}
		if order <= 0 {
			spans = spans[1:]
			part.Start = spans[0].Start
		}
	}
}

// ListDueExpiryTimes returns, for each window whose floor should rise, the highest seal time
// that the window has passed at now.
func (s *State) ListDueExpiryTimes(now int64) (expiryTimes []int64) {
	s.visitWindows(now, func(floor KeyFloor, window time.Duration) {
		expiryTime := s.getExpiryTime(now, window)
		step := min(window/floorStepsPerWindow, maxFloorStep)
		if floor.CutNumber < s.Latest.Number && floor.cut.SealedAt+step.Microseconds() <= expiryTime {
			expiryTimes = append(expiryTimes, expiryTime)
		}
	})
	slices.Sort(expiryTimes)
	return slices.Compact(expiryTimes)
}

// planFloors returns the floors after candidate has become the floor of all keys whose
// window has passed it at now, or nil if there are none.
func (s *State) planFloors(candidate *cut.Cut, now int64) []KeyFloor {
	// The pin after that of NextTime does not exist yet.
	if candidate.Number > s.Latest.Number ||
		slices.ContainsFunc(s.Schedules, func(schedule Schedule) bool { return candidate.HighestPosition > schedule.NextTime }) {
		return nil
	}
	var floors []KeyFloor
	isRaised := false
	s.visitWindows(now, func(floor KeyFloor, window time.Duration) {
		if candidate.Number > floor.CutNumber && candidate.SealedAt <= s.getExpiryTime(now, window) {
			floor.CutNumber, floor.cut, isRaised = candidate.Number, candidate, true
		}
		if len(floors) == 0 || floors[len(floors)-1].CutNumber != floor.CutNumber {
			floors = append(floors, floor)
		}
	})
	if !isRaised {
		return nil
	}
	return floors
}

// CanRaiseFloor reports whether a floor entry with candidate at now would have an effect.
func (s *State) CanRaiseFloor(candidate *cut.Cut, now int64) bool {
	return s.planFloors(candidate, now) != nil
}

func (s *State) raiseFloor(candidate *cut.Cut) {
	if floors := s.planFloors(candidate, s.Time); floors != nil {
		s.setFloors(floors)
		s.RetentionIndex = s.Index
	}
}

func (s *State) setFloors(floors []KeyFloor) {
	s.Floors = floors
	s.Floor = slices.MinFunc(floors, func(left, right KeyFloor) int { return cmp.Compare(left.CutNumber, right.CutNumber) }).cut
}

func (s *State) getFloorKeys(index int) keyspace.Range {
	if index+1 == len(s.Floors) {
		return keyspace.Range{Start: s.Floors[index].Start}
	}
	return keyspace.Range{Start: s.Floors[index].Start, End: s.Floors[index+1].Start}
}

func (s *State) buildFloorPositions(keys keyspace.Range) cut.Positions {
	return cut.BuildPositions(keys, func(positions *cut.Positions) {
		for index, floor := range s.Floors {
			if shared := s.getFloorKeys(index).Intersect(keys); !shared.IsEmpty() {
				positions.ExtendWithLowest(floor.cut, shared)
			}
		}
	})
}

// BuildRetention returns the floors and the pins.
func (s *State) BuildRetention() *cut.Retention {
	retention := &cut.Retention{
		RootIndex: s.Index, Floor: s.buildHeldFloorPositions(),
		Summary: cut.RetentionSummary{DefaultWindow: s.GetDefaultWindow(s.Time), OldestCut: s.Floor.Header},
	}
	if retention.Summary.DefaultWindow < s.Directory.Retention {
		retention.Summary.ShrunkBy = s.Shrinkage.Node
	}
	for index := range s.Pins {
		retention.Pins = append(retention.Pins, s.Pins[index].listViews()...)
	}
	return retention
}
