package state

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// CellLosses is the report of the leader of a recovered cell. Only the cell knows where its intervals start.
type CellLosses struct {
	Cell   directory.GroupID `json:"cell"`
	Losses directory.Losses  `json:"losses"`
	// Forks is the lineage of the cell, which a recovery of the root may have lost.
	Forks directory.Lineage `json:"forks,omitempty"`
}

func (s *State) recordLosses(reports []CellLosses) {
	next := s.Directory.Clone()
	next.Version++
	for _, report := range reports {
		index, isKnown := s.rangeIndexes[report.Cell]
		cell := &next.Cells[index]
		if isKnown && !cell.HasCurrentLosses() && cell.Membership.GetEpoch() == report.Losses.Epoch {
			cell.Losses, s.Directory = &report.Losses, next
			next.Forks = next.Forks.Extend(report.Forks)
		}
	}
}

// CheckLostRevision fails as EXPIRED if revision is in a lost interval of any of keys, and as UNAVAILABLE if a cell
// has not reported its intervals yet.
func (s *State) CheckLostRevision(keys keyspace.Range, revision int64) *cutlinev1.Error {
	if revision == 0 || s.Directory.FeatureLevel < directory.FeatureLevelStrictApply {
		return nil
	}
	first, end := s.Latest.Positions.FindOverlap(keys)
	for index := first; index < end; index++ {
		cell := &s.Directory.Cells[index]
		if !cell.HasCurrentLosses() {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"cell %d has not yet reported which revisions its recovery has kept", cell.ID)
		}
		if cell.Losses == nil {
			continue
		}
		lost, _ := directory.FindNextLostInterval(cell.Losses.Intervals, revision)
		if lost.NarrowTo(keys).Contains(revision) {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
				"revision %d of cell %d is in %s", revision, cell.ID, lost.DescribeRevisions())
		}
	}
	return nil
}

func (s *State) checkLostPositions(pin *Pin) *cutlinev1.Error {
	for _, view := range pin.listViews() {
		for index, position := range view.Positions.Values {
			if err := s.CheckLostRevision(view.Positions.GetRange(index), position); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckPinIsDecidable fails as UNAVAILABLE if a recovery in progress would make request fail. The result of a
// change is stored, so the client must retry before it proposes one.
func (s *State) CheckPinIsDecidable(request *PinRequest) *cutlinev1.Error {
	pin := Pin{Keys: request.Keys}
	if s.resolveSnapshot(request, &pin) != nil || pin.Keys.IsEmpty() {
		return nil
	}
	err := s.checkLostPositions(&pin)
	isLatest := request.CutNumber == 0 && request.AsOf == 0 && request.SourcePin == ""
	if err == nil || err.Code == cutlinev1.ErrorCode_ERROR_CODE_EXPIRED && !isLatest {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", err.Message)
}

// PinFloor is the lowest position of a new pin on the keys from Start to the start of the next PinFloor.
type PinFloor struct {
	Start    []byte `json:"start,omitempty"`
	Position int64  `json:"position"`
}

// setPinFloors follows a recovery of the root. The lost voters may have raised each floor until now, and cells may
// have collected their history up to there. Reads still try the cells, which know their own floors.
func (s *State) setPinFloors() {
	previous := cut.Retention{Floor: s.buildPinFloorPositions()}
	var floors cut.Positions
	s.visitWindows(s.Time, func(floor KeyFloor, window time.Duration) {
		floors.Starts = append(floors.Starts, floor.Start)
		floors.Values = append(floors.Values, s.Time-window.Microseconds())
	})
	s.PinFloors, s.ArePinFloorsDue = nil, false
	for index, position := range floors.Values {
		keys := floors.GetRange(index)
		s.PinFloors = append(s.PinFloors, PinFloor{Start: keys.Start, Position: max(position, previous.GetFloor(keys))})
	}
}

func (s *State) buildPinFloorPositions() (positions cut.Positions) {
	if len(s.PinFloors) == 0 {
		return cut.NewUniformPositions(0)
	}
	for _, floor := range s.PinFloors {
		positions.Starts = append(positions.Starts, floor.Start)
		positions.Values = append(positions.Values, floor.Position)
	}
	return positions
}

// checkPinFloors returns an error if any of needed is below PinFloors, unless one of pins has kept it.
func (s *State) checkPinFloors(needed cut.Positions, pins []cut.Pin) *cutlinev1.Error {
	retention := cut.Retention{Floor: s.buildPinFloorPositions(), Pins: pins}
	for index, position := range needed.Values {
		if keys := needed.GetRange(index); !retention.IsRetained(keys, position) {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
				"the snapshot may have expired for keys in %v before the recovery of the root: it needs position %d, "+
					"and their retention window then started at %d", keys, position, retention.GetFloor(keys))
		}
	}
	return nil
}
