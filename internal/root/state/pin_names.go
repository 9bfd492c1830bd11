package state

import (
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/policy"
)

// A pin or a schedule has a full name, which is unique, and a short name, which its creator chose. The two differ for
// a principal without an admin grant on all keys: its NAME is stored as ~PRINCIPAL//NAME, which no such principal but
// PRINCIPAL can take. A short name is in use only on the keys of its pin. So it denotes one snapshot for each key, and
// a conflict reveals only a pin that the caller may read.

const (
	// reservedNameMarker starts the names "~PRINCIPAL/...", which no other principal can take.
	reservedNameMarker = "~"
	ownerSeparator     = "//"

	// MaxScheduleNameBytes leaves room for the time in the names of its pins.
	MaxScheduleNameBytes = 200
)

// QualifyName returns the full name of shortName for the principal with ownerName.
func QualifyName(ownerName, shortName string) string {
	return reservedNameMarker + ownerName + ownerSeparator + shortName
}

// GetShortName reverses QualifyName, and returns any other name unchanged.
func GetShortName(fullName string) string {
	qualified, isReserved := strings.CutPrefix(fullName, reservedNameMarker)
	ownerName, shortName, hasOwner := strings.Cut(qualified, ownerSeparator)
	if !isReserved || !hasOwner || strings.Contains(ownerName, "/") || shortName == "" ||
		strings.HasPrefix(shortName, reservedNameMarker) {
		return fullName
	}
	return shortName
}

// qualifiesNames is false for the changes of a recovery, which have no author and must not meet new conflicts.
func (s *State) qualifiesNames(authorID uint32) bool {
	return authorID != 0 && s.Directory.FeatureLevel >= directory.FeatureLevelBoundIdentities
}

// buildFullName returns the name under which a new pin or schedule of authorID is stored.
func (s *State) buildFullName(authorID uint32, name string, maxBytes int) (string, *cutlinev1.Error) {
	rules := &s.Directory.Access
	if !s.qualifiesNames(authorID) || !policy.HasQuota(rules, authorID) || strings.HasPrefix(name, reservedNameMarker) {
		return name, nil
	}
	authorName, _ := rules.GetName(authorID)
	fullName := QualifyName(authorName, name)
	if len(fullName) > maxBytes {
		return "", newInvalid("name %q has %d bytes; this principal may use at most %d",
			name, len(name), maxBytes-len(QualifyName(authorName, "")))
	}
	return fullName, nil
}

// isOwnOrOverlapping reports whether a name of ownerID on ownedKeys competes with one of authorID on keys. An
// administrator of all keys uses full names, and restores those of all tenants.
func (s *State) isOwnOrOverlapping(ownerID uint32, ownedKeys keyspace.Range, authorID uint32, keys keyspace.Range) bool {
	return ownedKeys.Overlaps(keys) || ownerID == authorID && policy.HasQuota(&s.Directory.Access, authorID)
}

// checkShortPinName fails if the short name of request is in use. The temporary pins of others do not count, because
// every reader can create them.
func (s *State) checkShortPinName(request *PinRequest) *cutlinev1.Error {
	if !s.qualifiesNames(request.Principal) {
		return nil
	}
	name := GetShortName(request.Name)
	isConflicting := func(pin *Pin) bool {
		return GetShortName(pin.Name) == name && pin.RenewalTTL == 0 &&
			s.isOwnOrOverlapping(pin.Principal, pin.Keys, request.Principal, request.Keys)
	}
	if s.countPins(isConflicting) > 0 {
		return newConditionFailed("pin %q already exists", name)
	}
	for _, schedule := range s.Schedules {
		prefix := GetShortName(schedule.getPinPrefix())
		if strings.HasPrefix(name, prefix) && s.isOwnOrOverlapping(schedule.Principal, schedule.Keys, request.Principal, request.Keys) {
			return newConditionFailed("pin names that start with %q belong to a schedule", prefix)
		}
	}
	return nil
}

// checkShortScheduleName is checkShortPinName for a schedule whose first pin has the time firstTime.
func (s *State) checkShortScheduleName(schedule *Schedule, firstTime int64) *cutlinev1.Error {
	if !s.qualifiesNames(schedule.Principal) {
		return nil
	}
	name := GetShortName(schedule.Name)
	for _, other := range s.Schedules {
		if GetShortName(other.Name) == name && s.isOwnOrOverlapping(other.Principal, other.Keys, schedule.Principal, schedule.Keys) {
			return newConditionFailed("schedule %q already exists", name)
		}
	}
	isConflicting := func(pin *Pin) bool {
		return strings.HasPrefix(GetShortName(pin.Name), name+"@") && pin.RenewalTTL == 0 &&
			(pin.Schedule == "" || pin.AsOf >= firstTime) &&
			s.isOwnOrOverlapping(pin.Principal, pin.Keys, schedule.Principal, schedule.Keys)
	}
	if s.countPins(isConflicting) > 0 {
		return newConditionFailed("a pin whose name starts with %q already exists", name+"@")
	}
	return nil
}
