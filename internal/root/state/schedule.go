package state

import (
	"fmt"
	"slices"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// A schedule always has a pin for NextTime, which is in the future until the leader plans
// the next one. No floor passes NextTime, so no period is missed, however long the root is
// down. Time zone rules differ between systems, so Apply never uses them: entries carry the times.

// MaxScheduleCount bounds the number of schedules.
const MaxScheduleCount = 64

// Schedule pins the start of each period.
type Schedule struct {
	// ID is the index of the entry that created the schedule.
	ID       uint64              `json:"id"`
	Name     string              `json:"name"`
	Period   cutlinev1.PinPeriod `json:"period"`
	TTL      time.Duration       `json:"ttl"`
	Keys     keyspace.Range      `json:"keys,omitzero"`
	TimeZone string              `json:"time_zone,omitempty"`
	// NextTime is the time of the newest pin.
	NextTime int64 `json:"next_time"`
	// Principal is the ID of the creator, or 0. It needs directory.FeatureLevelStrictApply.
	Principal uint32 `json:"principal,omitempty"`
	// AdminPrefixBytes becomes Pin.AdminPrefixBytes. The root sets it.
	AdminPrefixBytes int `json:"admin_prefix_bytes,omitempty"`
}

// ScheduleRequest describes a schedule to create.
type ScheduleRequest struct {
	Schedule Schedule   `json:"schedule"`
	FirstPin PlannedPin `json:"first_pin"`
}

// PlannedPin is the pin that follows that of PreviousTime in a schedule.
type PlannedPin struct {
	ScheduleID   uint64 `json:"schedule_id"`
	PreviousTime int64  `json:"previous_time"`
	Name         string `json:"name"`
	AsOf         int64  `json:"as_of"`
}

// BuildMessage returns s in its public form.
func (s *Schedule) BuildMessage() *cutlinev1.PinSchedule {
	return &cutlinev1.PinSchedule{
		Name: s.Name, Period: s.Period, TtlMs: uint64(s.TTL.Milliseconds()), TimeZone: s.TimeZone, NextTime: s.NextTime,
		Range: &cutlinev1.KeyRange{Start: s.Keys.Start, End: s.Keys.End},
	}
}

func (s *Schedule) getPinPrefix() string { return s.Name + "@" }

// PlanPin returns the pin of the first period that starts after previousTime.
func (s *Schedule) PlanPin(previousTime int64) (PlannedPin, error) {
	zone, err := loadTimeZone(s.TimeZone)
	if err != nil {
		return PlannedPin{}, err
	}
	return s.PlanPinInZone(previousTime, zone)
}

// PlanPinInZone is PlanPin with zone instead of s.TimeZone.
func (s *Schedule) PlanPinInZone(previousTime int64, zone *time.Location) (PlannedPin, error) {
	previous := time.UnixMicro(previousTime).In(zone).Truncate(time.Second)
	year, month, day := previous.Date()
	var next time.Time
	switch s.Period {
	case cutlinev1.PinPeriod_PIN_PERIOD_HOURLY:
		next = findNextHourStart(previous)
	case cutlinev1.PinPeriod_PIN_PERIOD_DAILY:
		next = findDayStart(year, month, day+1, zone)
	case cutlinev1.PinPeriod_PIN_PERIOD_MONTHLY:
		next = findDayStart(year, month+1, 1, zone)
	default:
		return PlannedPin{}, fmt.Errorf("period is %v; it must be hourly, daily or monthly", s.Period)
	}
	return PlannedPin{ScheduleID: s.ID, PreviousTime: previousTime, Name: s.getPinPrefix() + next.Format(time.RFC3339), AsOf: next.UnixMicro()}, nil
}

// findNextHourStart returns the first start of an hour after previous. A clock change by a part of an hour
// starts one if it skips a full hour, and none if it returns into the previous hour.
func findNextHourStart(previous time.Time) time.Time {
	next := previous.Add(time.Hour - time.Duration(60*previous.Minute()+previous.Second())*time.Second)
	if next.Minute() != 0 && next.Hour() == previous.Hour() {
		return findNextHourStart(next)
	}
	return next
}

// findDayStart returns the first instant of a day, on which a clock change may skip or repeat midnight.
func findDayStart(year int, month time.Month, day int, zone *time.Location) time.Time {
	const step = 15 * time.Minute
	date := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
	for candidate := date.Add(-15 * time.Hour).In(zone); ; candidate = candidate.Add(step) {
		if _, offset := candidate.Zone(); !candidate.Add(time.Duration(offset) * time.Second).Before(date) {
			return candidate
		}
	}
}

// getMaxPinCount returns how many pins of s can exist at once.
func (s *Schedule) getMaxPinCount() int {
	shortestPeriod := map[cutlinev1.PinPeriod]time.Duration{
		cutlinev1.PinPeriod_PIN_PERIOD_DAILY: 24 * time.Hour, cutlinev1.PinPeriod_PIN_PERIOD_MONTHLY: 28 * 24 * time.Hour,
	}[s.Period]
	return int(s.TTL/max(shortestPeriod, time.Hour)) + 2
}

func (s *State) findScheduleIndex(name string) (int, bool) {
	return slices.BinarySearchFunc(s.Schedules, name, func(schedule Schedule, name string) int { return strings.Compare(schedule.Name, name) })
}

func (s *State) isOfDeletedSchedule(pin *Pin) bool {
	_, hasSchedule := s.findScheduleIndex(pin.Schedule)
	return pin.Schedule != "" && !hasSchedule
}

func (s *State) createSchedule(request *ScheduleRequest) (*Pin, *cutlinev1.Error) {
	schedule := request.Schedule
	if err := s.checkPinAuthor(schedule.Principal, schedule.Name, PinScope{Keys: schedule.Keys}); err != nil {
		return nil, err
	}
	fullName, err := s.buildFullName(schedule.Principal, schedule.Name, MaxScheduleNameBytes)
	if err != nil {
		return nil, err
	}
	firstPin := request.FirstPin
	firstPin.Name = strings.TrimSuffix(fullName, schedule.Name) + firstPin.Name
	schedule.Name = fullName
	if err := s.checkShortScheduleName(&schedule, firstPin.AsOf); err != nil {
		return nil, err
	}
	index, isFound := s.findScheduleIndex(schedule.Name)
	if isFound {
		return nil, newConditionFailed("schedule %q already exists", schedule.Name)
	}
	isForeign := func(pin *Pin) bool {
		return strings.HasPrefix(pin.Name, schedule.getPinPrefix()) && (pin.Schedule != schedule.Name || pin.AsOf >= request.FirstPin.AsOf)
	}
	if s.countPins(isForeign) > 0 {
		return nil, newConditionFailed("a pin whose name starts with %q already exists", schedule.getPinPrefix())
	}
	schedule.ID, schedule.NextTime = s.Index, request.FirstPin.AsOf
	schedule.AdminPrefixBytes = s.findAdminPrefixBytes(schedule.Principal, schedule.Keys)
	schedules := slices.Concat(s.Schedules[:index], []Schedule{schedule}, s.Schedules[index:])
	// The pins of deleted schedules count until they expire.
	pinCount := s.countPins(s.isOfDeletedSchedule)
	for _, counted := range schedules {
		pinCount += counted.getMaxPinCount()
	}
	if len(schedules) > MaxScheduleCount || pinCount > MaxScheduledPinCount {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE,
			"there would be %d schedules with up to %d pins; the limits are %d and %d", len(schedules), pinCount, MaxScheduleCount, MaxScheduledPinCount)
	}
	if err := s.checkScheduleQuota(schedule.Principal, schedules, pinCount); err != nil {
		return nil, err
	}
	pin := s.newScheduledPin(&schedule, &firstPin)
	if err := s.checkRetained(&pin); err != nil {
		return nil, err
	}
	s.Schedules = schedules
	return s.storePin(pin), nil
}

func (s *State) newScheduledPin(schedule *Schedule, planned *PlannedPin) Pin {
	return Pin{
		Name: planned.Name, AsOf: planned.AsOf, Keys: schedule.Keys, Schedule: schedule.Name, Principal: schedule.Principal,
		AdminPrefixBytes: schedule.AdminPrefixBytes, CreatedAt: s.Time, ExpiresAt: planned.AsOf + schedule.TTL.Microseconds(),
		// A pin for a period that began within a gap is planned after it, and could otherwise expire at once.
		ExpiryDelay: s.sumGapsAfter(planned.AsOf),
	}
}

// addPlannedPin ignores a plan that is outdated.
func (s *State) addPlannedPin(planned *PlannedPin) {
	index := slices.IndexFunc(s.Schedules, func(schedule Schedule) bool { return schedule.ID == planned.ScheduleID })
	if index >= 0 && s.Schedules[index].NextTime == planned.PreviousTime && planned.AsOf > planned.PreviousTime {
		s.Schedules = slices.Clone(s.Schedules)
		s.Schedules[index].NextTime = planned.AsOf
		// A time before the completion of a restore has only a part of the rows.
		if restore := s.Directory.Restore; restore == nil || planned.AsOf >= restore.CompletedAt {
			s.storePin(s.newScheduledPin(&s.Schedules[index], planned))
		}
	}
}

func (s *State) deleteSchedule(name string) *cutlinev1.Error {
	index, isFound := s.findScheduleIndex(name)
	if !isFound {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "schedule %q does not exist", name)
	}
	s.Schedules = slices.Concat(s.Schedules[:index], s.Schedules[index+1:])
	s.removePins(func(pin Pin) bool { return pin.Schedule == name && pin.AsOf > s.Time })
	return nil
}
