// Package state is the state machine of the root group. It performs no I/O, and
// its state is a function of the applied entries alone.
//
// Invariants:
//   - Cut N is the per-key maximum of all reports up to its entry. Cut numbers are
//     dense from 1, and seal times never decrease.
//   - The floor of a key only rises, and only to a cut that the key's window has passed.
//     That cut and all later ones are retained for the key.
//   - A pin is created only if windows or other pins still keep all that it needs.
//   - A pin change takes effect at most once.
//
// Apply replaces the values that the fields of a State refer to and never modifies
// them, so a shallow copy is a snapshot that any goroutine may read.
package state

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

const formatVersion = 1

// State is the replicated state of the root. Only Apply may change it.
type State struct {
	// Index is the number of applied entries.
	Index uint64 `json:"index"`
	// Time is the highest cluster time of any applied entry.
	Time int64 `json:"time"`
	// TimeGaps is sorted, and holds at least the gaps after the seal time of Floor.
	TimeGaps []TimeGap `json:"time_gaps,omitempty"`
	// Pins and Schedules are sorted by name, and Floors by key.
	Pins      []Pin      `json:"pins"`
	Schedules []Schedule `json:"schedules,omitempty"`
	Floors    []KeyFloor `json:"floors"`
	Shrinkage *Shrinkage `json:"shrinkage,omitempty"`
	// RetentionIndex is the Index of the last change of Pins, Floors, Shrinkage or ArchivedPositions.
	RetentionIndex uint64 `json:"retention_index"`
	// PinChangeCount is the number of pin changes that have a result, and
	// PinResults holds the last maxPinResultCount of those results.
	PinChangeCount uint64   `json:"pin_change_count"`
	PinResults     []Result `json:"pin_results"`
	// AddedCells lists the cells that the initial directory did not have, oldest first. The first merge replaces
	// it with LayoutChanges, of which the first UnmergedChangeCount precede that merge.
	AddedCells          []directory.GroupID `json:"added_cells,omitempty"`
	LayoutChanges       []LayoutChange      `json:"layout_changes,omitempty"`
	UnmergedChangeCount int                 `json:"unmerged_change_count,omitempty"`
	// PinFloors is sorted by key, and bounds the floors of the earlier epochs of the root. ArePinFloorsDue is set
	// from a recovery until the first entry with a time. Both need directory.FeatureLevelStrictApply.
	PinFloors       []PinFloor `json:"pin_floors,omitempty"`
	ArePinFloorsDue bool       `json:"are_pin_floors_due,omitempty"`
	// Leads is sorted by key. It needs directory.FeatureLevelStrictApply.
	Leads []PositionLead `json:"leads,omitempty"`
	// ArchiveProgress has an element for each archive. While there is one, ArchivedPositions holds for each key the position
	// through which no archive awaits its history. Both need directory.FeatureLevelArchive.
	ArchiveProgress   []ArchiveProgress `json:"archive_progress,omitempty"`
	ArchivedPositions cut.Positions     `json:"archived_positions,omitzero"`
	// Audit needs directory.FeatureLevelAuditLog.
	Audit AuditLog `json:"audit,omitzero"`

	Directory *directory.Directory `json:"-"`
	// Latest is the newest cut, and Floor the oldest of Floors. Both start as a
	// cut with number 0 and zero positions, which is not published.
	Latest *cut.Cut `json:"-"`
	Floor  *cut.Cut `json:"-"`

	// rangeIndexes maps each cell to its range in Latest.
	rangeIndexes map[directory.GroupID]int
	// layoutHash is that of Latest once cells have merged.
	layoutHash uint64
	// nextPinExpiry is the earliest ExpiresAt plus ExpiryDelay of Pins, if there are any.
	nextPinExpiry int64
}

// New returns the state of a new cluster.
func New(initial *directory.Directory) *State {
	positions := cut.Positions{Starts: make([][]byte, len(initial.Cells)), Values: make([]int64, len(initial.Cells))}
	for index, cell := range initial.Cells {
		positions.Starts[index] = append([]byte(nil), cell.Range.Start...)
	}
	empty := cut.New(0, 0, positions)
	return &State{Directory: initial, Latest: empty, Floor: empty, Floors: []KeyFloor{{cut: empty}}, rangeIndexes: indexCells(initial)}
}

func indexCells(cluster *directory.Directory) map[directory.GroupID]int {
	indexes := make(map[directory.GroupID]int, len(cluster.Cells))
	for index, cell := range cluster.Cells {
		indexes[cell.ID] = index
	}
	return indexes
}

// Encode returns the binary encoding of s.
func (s *State) Encode() []byte {
	buffer := codec.AppendBytes(codec.AppendBytes(nil, encodeJSON(s)), s.Directory.Encode())
	return codec.Seal(formatVersion, s.appendHeldCuts(s.Latest.AppendTo(buffer, cut.Positions{})))
}

// Decode parses what Encode returned.
func Decode(encoded []byte) (*State, error) {
	payload, err := codec.Unseal(formatVersion, encoded)
	if err != nil {
		return nil, fmt.Errorf("decode root state: %w", err)
	}
	decoded, err := decodePayload(payload)
	if errors.Is(err, codec.ErrNewerFormat) {
		// The state is intact. As ErrCorrupt, it would be discarded.
		return nil, fmt.Errorf("decode root state: %w", err)
	}
	if err != nil {
		return nil, fmt.Errorf("decode root state: %w: %w", codec.ErrCorrupt, err)
	}
	return decoded, nil
}

func decodePayload(payload []byte) (decoded *State, err error) {
	reader, decoded := codec.NewReader(payload), new(State)
	if err := codec.DecodeJSON(reader.ReadBytes(), decoded); err != nil {
		return nil, err
	}
	for index := range decoded.PinResults {
		decoded.PinResults[index].abbreviateError()
	}
	for index := range decoded.Schedules {
		if err := decoded.Schedules[index].checkPeriod(); err != nil {
			return nil, err
		}
	}
	if decoded.Directory, err = directory.Decode(reader.ReadBytes()); err != nil {
		return nil, err
	}
	decoded.rangeIndexes = indexCells(decoded.Directory)
	decoded.Latest = cut.Read(reader, cut.Positions{})
	if rangeCount := len(decoded.Latest.Positions.Values); rangeCount != len(decoded.Directory.Cells) {
		return nil, fmt.Errorf("the latest cut has %d ranges for %d cells", rangeCount, len(decoded.Directory.Cells))
	}
	if len(decoded.AddedCells) >= len(decoded.Directory.Cells) {
		return nil, fmt.Errorf("%d of %d cells were added", len(decoded.AddedCells), len(decoded.Directory.Cells))
	}
	decoded.layoutHash = decoded.hashLayout(decoded.Latest.Positions.Starts)
	if err := decoded.readHeldCuts(reader); err != nil {
		return nil, err
	}
	return decoded, reader.Finish()
}

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return encoded
}
