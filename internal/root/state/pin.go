package state

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/policy"
)

// Each kind of pin has its own limit, so that no kind can exhaust another.
const (
	// MaxPinCount bounds the pins that are neither temporary nor scheduled.
	MaxPinCount          = 1024
	MaxTemporaryPinCount = 4096
	// MaxScheduledPinCount bounds the pins that all schedules can hold at once.
	MaxScheduledPinCount = 8192
)

// Pin keeps one cut or one time readable. Exactly one of CutNumber and AsOf is not 0.
type Pin struct {
	Name      string         `json:"name"`
	CutNumber uint64         `json:"cut_number,omitempty"`
	AsOf      int64          `json:"as_of,omitempty"`
	Keys      keyspace.Range `json:"keys,omitzero"`
	CreatedAt int64          `json:"created_at"`
	// ExpiresAt is 0 if the pin does not expire.
	ExpiresAt int64 `json:"expires_at,omitempty"`
	// ExpiryDelay is the part of the TTL that fell into a TimeGap. The pin stays that much longer.
	ExpiryDelay int64 `json:"expiry_delay,omitempty"`
	// RenewalTTL is 0 unless the pin is temporary.
	RenewalTTL time.Duration `json:"renewal_ttl,omitempty"`
	// Principal is the ID of the creator of the pin or its schedule, or 0; see PinRequest.
	Principal uint32 `json:"principal,omitempty"`
	// AdminPrefixBytes is the length of the prefix of the admin grant that Principal had at the creation; see checkDeleter.
	AdminPrefixBytes int `json:"admin_prefix_bytes,omitempty"`
	// Schedule is the name of the schedule that created the pin, if any.
	Schedule string `json:"schedule,omitempty"`

	cut *cut.Cut
}

// BuildMessage returns p in its public form.
func (p *Pin) BuildMessage() *cutlinev1.Pin {
	snapshot := &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: p.AsOf}}
	if p.CutNumber != 0 {
		snapshot.Selector = &cutlinev1.Snapshot_Cut{Cut: p.CutNumber}
	}
	return &cutlinev1.Pin{
		Name: p.Name, Snapshot: snapshot, CreatedAt: p.CreatedAt, ExpiresAt: p.ExpiresAt,
		Range: &cutlinev1.KeyRange{Start: p.Keys.Start, End: p.Keys.End}, Temporary: p.RenewalTTL != 0, Schedule: p.Schedule,
	}
}

// listViews returns the positions that p keeps: those of its time, or of each view of its cut.
func (p *Pin) listViews() (kept []cut.Pin) {
	views := []cut.Positions{cut.NewUniformPositions(p.AsOf).Limit(p.Keys)}
	if p.CutNumber != 0 {
		views = p.cut.ListViews(p.Keys)
	}
	for _, positions := range views {
		kept = append(kept, cut.Pin{Name: p.Name, Positions: positions})
	}
	return kept
}

// PinRequest describes a pin to create. At most one of CutNumber, AsOf and
// SourcePin is set; with none, the latest cut is pinned.
type PinRequest struct {
	Name      string `json:"name"`
	CutNumber uint64 `json:"cut_number,omitempty"`
	AsOf      int64  `json:"as_of,omitempty"`
	SourcePin string `json:"source_pin,omitempty"`
	// Keys is intersected with the keys of SourcePin.
	Keys keyspace.Range `json:"keys,omitzero"`
	// TTL is 0 if the pin does not expire.
	TTL         time.Duration `json:"ttl,omitempty"`
	IsTemporary bool          `json:"is_temporary,omitempty"`
	// Principal becomes Pin.Principal. It is 0 without TLS. It needs directory.FeatureLevelRevocations for a
	// temporary pin, and directory.FeatureLevelStrictApply for another.
	Principal uint32 `json:"principal,omitempty"`
	// EncodedCut is cut CutNumber, so Apply does not read the cut log. It is empty if the
	// cut had already expired.
	EncodedCut []byte `json:"encoded_cut,omitempty"`
}

// SetCut sets EncodedCut to pinned, which current has published.
func (r *PinRequest) SetCut(current *State, pinned *cut.Cut) {
	r.EncodedCut = current.appendCut(nil, pinned)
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

// FindPinnedCut returns the cut with number, which must not be 0, if a pin holds it, else nil.
func (s *State) FindPinnedCut(number uint64) *cut.Cut {
	for index := range s.Pins {
		if s.Pins[index].CutNumber == number {
			return s.Pins[index].cut
		}
	}
	return nil
}

// NewExpiredError returns the error for a cut with number that is below the floor.
func (s *State) NewExpiredError(number uint64) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED, "cut %d has expired; the oldest retained cut is %d%s",
		number, s.Floor.Number, s.Directory.GetArchiveHint())
}

func findNextExpiry(pins []Pin) int64 {
	next := int64(math.MaxInt64)
	for index := range pins {
		if expiresAt := pins[index].ExpiresAt; expiresAt != 0 {
			next = min(next, expiresAt+pins[index].ExpiryDelay)
		}
	}
	return next
}

func (s *State) setPins(pins []Pin) {
	s.Pins, s.nextPinExpiry, s.RetentionIndex = pins, findNextExpiry(pins), s.Index
}

func (s *State) removePins(isRemoved func(Pin) bool) {
	s.setPins(slices.DeleteFunc(slices.Clone(s.Pins), isRemoved))
}

// storePin adds pin, or replaces the one with its name. It returns pin without its positions.
func (s *State) storePin(pin Pin) *Pin {
	start, isFound := s.findPinIndex(pin.Name)
	end := start
	if isFound {
		end++
	}
	s.setPins(slices.Concat(s.Pins[:start], []Pin{pin}, s.Pins[end:]))
	pin.cut = nil
	return &pin
}

func (s *State) countPins(matches func(*Pin) bool) (pinCount int) {
	for index := range s.Pins {
		if matches(&s.Pins[index]) {
			pinCount++
		}
	}
	return pinCount
}

// HasExpiredPin reports whether an entry with time now would remove a pin.
func (s *State) HasExpiredPin(now int64) bool { return len(s.Pins) > 0 && s.nextPinExpiry <= now }

func (s *State) removeExpiredPins() {
	if s.HasExpiredPin(s.Time) {
		s.removePins(func(pin Pin) bool { return pin.ExpiresAt != 0 && pin.ExpiresAt+pin.ExpiryDelay <= s.Time })
	}
}

func newConditionFailed(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, format, arguments...)
}

func (s *State) checkNewPin(request *PinRequest) *cutlinev1.Error {
	scope := PinScope{Keys: request.Keys, IsTemporary: request.IsTemporary}
	if err := s.checkPinAuthor(request.Principal, request.Name, scope); err != nil {
		return err
	}
	if err := s.checkShortPinName(request); err != nil {
		return err
	}
	if _, isFound := s.findPinIndex(request.Name); isFound {
		return newConditionFailed("pin %q already exists", request.Name)
	}
	for _, schedule := range s.Schedules {
		if strings.HasPrefix(request.Name, schedule.getPinPrefix()) {
			return newConditionFailed("pin names that start with %q belong to a schedule", schedule.getPinPrefix())
		}
	}
	kind, limit := "pins", MaxPinCount
	if request.IsTemporary {
		kind, limit = "temporary pins", MaxTemporaryPinCount
	}
	isSameKind := func(pin *Pin) bool { return pin.Schedule == "" && (pin.RenewalTTL != 0) == request.IsTemporary }
	freeCount := limit - s.countPins(isSameKind)
	if freeCount <= 0 {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, "the limit of %d %s is reached; delete a pin first", limit, kind)
	}
	if request.IsTemporary {
		return s.checkPinQuota(request.Principal, freeCount)
	}
	if !policy.HasQuota(&s.Directory.Access, request.Principal) {
		return nil
	}
	heldCount := s.countPins(func(pin *Pin) bool { return isSameKind(pin) && pin.Principal == request.Principal })
	return policy.CheckQuota(kind, heldCount+1, freeCount-1)
}

// checkPinQuota lets a principal add a temporary pin only while it holds fewer than freeCount. A read
// grant suffices to create one, so any reader could otherwise block the scans and backups of all others.
func (s *State) checkPinQuota(principal uint32, freeCount int) *cutlinev1.Error {
	if principal == 0 {
		return nil
	}
	if heldCount := s.countPins(func(pin *Pin) bool { return pin.Principal == principal && pin.RenewalTTL != 0 }); heldCount >= freeCount {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE,
			"the principal holds %d temporary pins, and the remaining %d are reserved for others; delete a pin first",
			heldCount, freeCount)
	}
	return nil
}

func (s *State) createPin(requested *PinRequest) (*Pin, *cutlinev1.Error) {
	fullName, err := s.buildFullName(requested.Principal, requested.Name, cutlinev1.MaxPinNameBytes)
	if err != nil {
		return nil, err
	}
	request := new(*requested)
	request.Name = fullName
	if err := s.checkNewPin(request); err != nil {
		return nil, err
	}
	pin := Pin{Name: request.Name, Keys: request.Keys, CreatedAt: s.Time, Principal: request.Principal}
	pin.AdminPrefixBytes = s.findAdminPrefixBytes(request.Principal, request.Keys)
	if err := s.resolveSnapshot(request, &pin); err != nil {
		return nil, err
	}
	if err := cmp.Or(s.checkRetained(&pin), s.checkCreationTime(pin.AsOf)); err != nil {
		return nil, err
	}
	if err := s.checkLostPositions(&pin); err != nil {
		return nil, err
	}
	if request.IsTemporary {
		pin.RenewalTTL, pin.ExpiresAt = request.TTL, s.Time+request.TTL.Microseconds()
	} else if request.TTL > 0 {
		pin.ExpiresAt = max(s.Time, pin.AsOf) + request.TTL.Microseconds()
	}
	return s.storePin(pin), nil
}

// resolveSnapshot sets either the cut or the time of pin.
func (s *State) resolveSnapshot(request *PinRequest, pin *Pin) *cutlinev1.Error {
	switch {
	case request.SourcePin != "":
		source, err := s.GetPin(request.SourcePin)
		if err != nil {
			return err
		}
		pin.cut, pin.AsOf, pin.Keys = source.cut, source.AsOf, pin.Keys.Intersect(source.Keys)
	case request.AsOf != 0:
		pin.AsOf = request.AsOf
	case request.CutNumber > s.Latest.Number || s.Latest.Number == 0:
		return newInvalid("the cut to pin is not published; the latest cut is %d", s.Latest.Number)
	case request.CutNumber == 0:
		pin.cut = s.Latest
	default:
		if pin.cut = s.FindPinnedCut(request.CutNumber); pin.cut != nil {
			break
		}
		if len(request.EncodedCut) == 0 || request.CutNumber < s.Floor.Number {
			return s.NewExpiredError(request.CutNumber)
		}
		reader := codec.NewReader(request.EncodedCut)
		if pin.cut = s.readCut(reader); reader.Finish() != nil || pin.cut.Number != request.CutNumber {
			return newInvalid("the request does not hold cut %d", request.CutNumber)
		}
	}
	if pin.cut != nil {
		pin.CutNumber = pin.cut.Number
	}
	return nil
}

// checkRetained returns an error unless windows or other pins keep all that pin needs.
func (s *State) checkRetained(pin *Pin) *cutlinev1.Error {
	if pin.Keys.IsEmpty() {
		return newInvalid("the range to pin holds no key")
	}
	retention := cut.Retention{Floor: s.buildFloorPositions(pin.Keys)}
	// This runs on the loop that seals cuts, so it builds the views only of the pins that add keys.
	var included []Pin
	for _, other := range s.Pins {
		if other.CutNumber != pin.CutNumber || other.AsOf != pin.AsOf {
			continue
		}
		other.Keys = other.Keys.Intersect(pin.Keys)
		coversOther := func(earlier Pin) bool { return earlier.cut == other.cut && earlier.Keys.Includes(other.Keys) }
		if !other.Keys.IsEmpty() && !slices.ContainsFunc(included, coversOther) {
			included = append(included, other)
			retention.Pins = append(retention.Pins, other.listViews()...)
		}
	}
	for _, view := range pin.listViews() {
		if err := s.checkViewIsRetained(view.Positions, &retention); err != nil {
			return err
		}
	}
	return nil
}

func (s *State) checkViewIsRetained(needed cut.Positions, retention *cut.Retention) *cutlinev1.Error {
	for index, position := range needed.Values {
		if keys := needed.GetRange(index); !retention.IsRetained(keys, position) {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
				"the snapshot has expired for keys in %v: it needs position %d, and all of them are retained from %d; "+
					"a pin on a prefix with a longer retention may still succeed", keys, position, retention.GetFloor(keys))
		}
	}
	return s.checkPinFloors(needed, retention.Pins)
}

func (s *State) deletePin(name string) *cutlinev1.Error {
	deleted, err := s.GetPin(name)
	if err != nil {
		return err
	}
	index, hasSchedule := s.findScheduleIndex(deleted.Schedule)
	if hasSchedule && s.Schedules[index].NextTime == deleted.AsOf && s.Directory.FeatureLevel >= directory.FeatureLevelStrictApply {
		return newConditionFailed("pin %q is the next pin of schedule %q; `pin schedule delete` removes both", name, deleted.Schedule)
	}
	s.removePins(func(pin Pin) bool { return pin.Name == name })
	return nil
}

func (s *State) renewPin(name string) (*Pin, *cutlinev1.Error) {
	pin, err := s.GetPin(name)
	if err != nil {
		return nil, err
	}
	if pin.RenewalTTL == 0 {
		return nil, newConditionFailed("pin %q is not temporary", name)
	}
	renewed := *pin
	renewed.ExpiryDelay = 0
	renewed.ExpiresAt = s.Time + pin.RenewalTTL.Microseconds()
	return s.storePin(renewed), nil
}
