package state

import (
	"slices"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cut"
)

// MaxPinCount bounds the number of pins.
const MaxPinCount = 1024

// Pin keeps one cut or one time readable. Exactly one of CutNumber and AsOf is not 0.
type Pin struct {
	Name      string `json:"name"`
	CutNumber uint64 `json:"cut_number,omitempty"`
	AsOf      int64  `json:"as_of,omitempty"`
	CreatedAt int64  `json:"created_at"`
	// ExpiresAt is 0 if the pin does not expire.
	ExpiresAt int64 `json:"expires_at,omitempty"`

	cut *cut.Cut
}

// BuildMessage returns p in its public form.
func (p *Pin) BuildMessage() *cutlinev1.Pin {
	snapshot := &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: p.AsOf}}
	if p.CutNumber != 0 {
		snapshot.Selector = &cutlinev1.Snapshot_Cut{Cut: p.CutNumber}
	}
	return &cutlinev1.Pin{Name: p.Name, Snapshot: snapshot, CreatedAt: p.CreatedAt, ExpiresAt: p.ExpiresAt}
}

// PinRequest describes a pin to create. At most one of CutNumber, AsOf and
// SourcePin is set; with none, the latest cut is pinned.
type PinRequest struct {
	Name      string `json:"name"`
	CutNumber uint64 `json:"cut_number,omitempty"`
	AsOf      int64  `json:"as_of,omitempty"`
	SourcePin string `json:"source_pin,omitempty"`
	// TTL is 0 if the pin does not expire.
	TTL time.Duration `json:"ttl,omitempty"`
	// EncodedCut is cut CutNumber, encoded without a reference, so Apply does not
	// read the cut log. It is empty if the cut had already expired.
	EncodedCut []byte `json:"encoded_cut,omitempty"`
}

func (s *State) findPinIndex(name string) (int, bool) {
	return slices.BinarySearchFunc(s.Pins, name, func(pin Pin, name string) int { return strings.Compare(pin.Name, name) })
}

// GetPin returns the pin with name, or a NOT_FOUND error.
func (s *State) GetPin(name string) (*Pin, *cutlinev1.Error) {
	if index, isFound := s.findPinIndex(name); isFound {
		return &s.Pins[index], nil
	}
	return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "pin %q does not exist", name)
}

// FindPinnedCut returns the cut with number if a pin holds it, else nil.
func (s *State) FindPinnedCut(number uint64) *cut.Cut {
	if index := slices.IndexFunc(s.Pins, func(pin Pin) bool { return pin.CutNumber == number }); index >= 0 {
		return s.Pins[index].cut
	}
	return nil
}

// NewExpiredError returns the error for a cut with number that is below the floor.
func (s *State) NewExpiredError(number uint64) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED, "cut %d has expired; the oldest retained cut is %d", number, s.Floor.Number)
}

func (p *Pin) isExpired(now int64) bool { return p.ExpiresAt != 0 && p.ExpiresAt <= now }

// HasExpiredPin reports whether an entry with time now would remove a pin.
func (s *State) HasExpiredPin(now int64) bool {
	return slices.ContainsFunc(s.Pins, func(pin Pin) bool { return pin.isExpired(now) })
}

func (s *State) removeExpiredPins() {
	if s.HasExpiredPin(s.Time) {
		s.Pins = slices.DeleteFunc(slices.Clone(s.Pins), func(pin Pin) bool { return pin.isExpired(s.Time) })
	}
}

func (s *State) createPin(request *PinRequest) (*Pin, *cutlinev1.Error) {
	index, isFound := s.findPinIndex(request.Name)
	if isFound {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "pin %q already exists", request.Name)
	}
	if len(s.Pins) >= MaxPinCount {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, "the limit of %d pins is reached; delete a pin first", MaxPinCount)
	}
	pin := Pin{Name: request.Name, CreatedAt: s.Time}
	if request.TTL > 0 {
		pin.ExpiresAt = s.Time + request.TTL.Microseconds()
	}
	var err *cutlinev1.Error
	if pin.cut, pin.AsOf, err = s.resolveSnapshot(request); err != nil {
		return nil, err
	}
	if pin.cut != nil {
		pin.CutNumber = pin.cut.Number
	}
	s.Pins = slices.Concat(s.Pins[:index], []Pin{pin}, s.Pins[index:])
	pin.cut = nil
	return &pin, nil
}

// resolveSnapshot returns either the cut or the time that request pins.
func (s *State) resolveSnapshot(request *PinRequest) (*cut.Cut, int64, *cutlinev1.Error) {
	switch {
	case request.SourcePin != "":
		source, err := s.GetPin(request.SourcePin)
		if err != nil {
			return nil, 0, err
		}
		return source.cut, source.AsOf, nil
	case request.AsOf != 0:
		return nil, request.AsOf, s.checkPinTime(request.AsOf)
	case request.CutNumber > s.Latest.Number || s.Latest.Number == 0:
		return nil, 0, newInvalid("the cut to pin is not published; the latest cut is %d", s.Latest.Number)
	case request.CutNumber == 0:
		return s.Latest, 0, nil
	}
	if pinned := s.FindPinnedCut(request.CutNumber); pinned != nil {
		return pinned, 0, nil
	}
	pinned, _ := request.decodeCut() // DecodeChange has verified it.
	if pinned == nil || pinned.Number < s.Floor.Number {
		return nil, 0, s.NewExpiredError(request.CutNumber)
	}
	pinned.Positions.ShareRanges(s.Latest.Positions)
	return pinned, 0, nil
}

func (s *State) checkPinTime(asOf int64) *cutlinev1.Error {
	if now := max(s.Time, s.Latest.HighestPosition); asOf > now {
		return newInvalid("time %d is in the future; cluster time is %d", asOf, now)
	}
	if asOf < s.Floor.HighestPosition && !slices.ContainsFunc(s.Pins, func(pin Pin) bool { return pin.AsOf == asOf }) {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
			"time %d has expired; the oldest time that every range retains is %d", asOf, s.Floor.HighestPosition)
	}
	return nil
}

func (s *State) deletePin(name string) *cutlinev1.Error {
	if _, err := s.GetPin(name); err != nil {
		return err
	}
	s.Pins = slices.DeleteFunc(slices.Clone(s.Pins), func(pin Pin) bool { return pin.Name == name })
	return nil
}
