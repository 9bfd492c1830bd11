package state

import (
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

func newStateWithSchedule(t *testing.T, zoneName string, zone *time.Location) *State {
	root := New(newDirectory(1))
	sealCutAt(t, root, 10)
	request := &ScheduleRequest{Schedule: Schedule{Name: "s", Period: hourly, TTL: time.Hour, TimeZone: zoneName}}
	request.FirstPin, _ = request.Schedule.PlanPinInZone(root.Time, zone)
	applyNewChange(t, root, 10, Change{Retention: &RetentionChange{CreateSchedule: request}})
	return root
}

func TestNextPinOfScheduleCannotBeDeleted(t *testing.T) {
	root := newStateWithSchedule(t, "", time.UTC)
	root.Directory.FeatureLevel = directory.FeatureLevelStrictApply
	deletion := Change{DeletePin: new(root.Pins[0].Name)}
	assertEqual(t, "result", applyNewChange(t, root, 10, deletion), cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED)
	planned, _ := root.Schedules[0].PlanPin(root.Schedules[0].NextTime)
	applyNewChange(t, root, 10, Change{Retention: &RetentionChange{PlanPin: &planned}})
	assertEqual(t, "result for an earlier pin", applyNewChange(t, root, 10, deletion), cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED)
}

func TestOnlyEmbeddedTimeZonesAreAccepted(t *testing.T) {
	for _, name := range []string{"Local", "localtime", "posixrules", "right/Europe/Berlin", "posix/UTC", "Europe//Berlin"} {
		_, err := loadTimeZone(name)
		assertEqual(t, "rejection of "+name, err != nil, true)
	}
	for _, name := range append(strings.Fields(timeZoneNames), "", "UTC") {
		if _, err := loadTimeZone(name); err != nil {
			t.Error(err)
		}
	}
}

func TestStoredScheduleWithUnknownZoneKeepsItsOffset(t *testing.T) {
	root := newStateWithSchedule(t, "New_Zone", time.FixedZone("", 1200))
	zone, isExact := root.ResolveTimeZone(&root.Schedules[0])
	planned, _ := root.Schedules[0].PlanPinInZone(root.Schedules[0].NextTime, zone)
	assertEqual(t, "isExact", isExact, false)
	assertEqual(t, "next pin", planned.Name, "s@1970-01-01T02:00:00+00:20")
}

func TestHourlyPinsAcrossClockChanges(t *testing.T) {
	for _, step := range [][3]string{
		{"Australia/Lord_Howe", "2024-04-07T01:00:00+11:00", "2024-04-07T02:00:00+10:30"},
		{"Australia/Lord_Howe", "2024-10-06T01:00:00+10:30", "2024-10-06T02:30:00+11:00"},
		{"Europe/Berlin", "2024-10-27T02:00:00+02:00", "2024-10-27T02:00:00+01:00"},
	} {
		previous, _ := time.Parse(time.RFC3339, step[1])
		planned, _ := (&Schedule{Period: hourly, TimeZone: step[0]}).PlanPin(previous.UnixMicro())
		assertEqual(t, "pin after "+step[1], planned.Name, "@"+step[2])
	}
}
