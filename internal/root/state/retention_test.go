package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	codeNoSpace         = cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE
	codeConditionFailed = cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED
	hourly              = cutlinev1.PinPeriod_PIN_PERIOD_HOURLY
	daily               = cutlinev1.PinPeriod_PIN_PERIOD_DAILY
	monthly             = cutlinev1.PinPeriod_PIN_PERIOD_MONTHLY
)

// sealCutAt seals a cut at now, in which cell i has the position now-i.
func sealCutAt(t *testing.T, root *State, now int64) *cut.Cut {
	var reports []cut.Report
	for index, cell := range root.Directory.Cells {
		reports = append(reports, cut.Report{Cell: cell.ID, Position: now - int64(index)})
	}
	return applyEntry(t, root, new(ReportEncoder).EncodeEntry(root, now, reports)).Cut
}

// applyNewChange applies change with a new ID.
func applyNewChange(t *testing.T, root *State, now int64, change Change) cutlinev1.ErrorCode {
	change.ID, change.PinChangeCount = RequestID{root.Index}, root.PinChangeCount
	return applyChange(t, root, now, change)
}

func TestFloorsFollowChangingRules(t *testing.T) {
	keys := []string{"", "a", "key", "key0000", "key00005", "key0001", "key00015", "key0002", "kez", "z"}
	random, root := rand.New(rand.NewPCG(1, 0)), New(newDirectory(3))
	cuts, expected := []*cut.Cut{root.Latest}, make([]*cut.Cut, len(keys))
	for index := range expected {
		expected[index] = root.Latest
	}
	for now := int64(1000); now < 30_000; now += 10 {
		cuts = append(cuts, sealCutAt(t, root, now))
		if random.IntN(30) == 0 {
			root.Directory = root.Directory.Clone()
			prefix := []byte(keys[random.IntN(len(keys))])
			root.Directory.Rules = slices.DeleteFunc(root.Directory.Rules, func(rule directory.Rule) bool { return string(rule.Prefix) == string(prefix) })
			root.Directory.Rules = append(root.Directory.Rules, directory.Rule{Prefix: prefix, Retention: time.Duration(random.IntN(6)*150) * time.Microsecond})
			root = reloadState(t, root)
		}
		// The leader proposes the newest cut that each window has passed.
		findCut := func(expiryTime int64) *cut.Cut { return cuts[max(0, (expiryTime-990)/10)] }
		for _, expiryTime := range root.ListDueExpiryTimes(now) {
			applyEntry(t, root, root.EncodeFloorEntry(now, findCut(expiryTime)))
		}
		retention, oldestNumber := root.BuildRetention(), root.Latest.Number
		for index, key := range keys {
			if passed := findCut(now - root.Directory.ResolveRule([]byte(key)).Retention.Microseconds()); passed.Number > expected[index].Number {
				expected[index] = passed
			}
			oldestNumber = min(oldestNumber, expected[index].Number)
			assertEqual(t, fmt.Sprintf("floor of %q at %d", key, now), retention.GetFloor(keyspace.NewKeyRange([]byte(key))), expected[index].Positions.GetPosition([]byte(key)))
		}
		assertEqual(t, "oldest cut", root.Floor.Number, oldestNumber)
	}
}

func TestLimitedPinNeedsOnlyItsKeys(t *testing.T) {
	root, policies := New(newDirectory(2)), keyspace.NewPrefixRange([]byte("policy/"))
	root.Directory.Rules = []directory.Rule{{Prefix: policies.Start, Retention: time.Hour}}
	old := sealCutAt(t, root, 1000)
	applyEntry(t, root, root.EncodeFloorEntry(3000, sealCutAt(t, root, 2000)))
	createPin := func(request PinRequest) cutlinev1.ErrorCode {
		request.Name = fmt.Sprint("pin", len(root.Pins))
		request.SetCut(root, old)
		return applyNewChange(t, root, 3000, Change{CreatePin: &request})
	}
	assertEqual(t, "pin of all keys", createPin(PinRequest{CutNumber: 1}), codeExpired)
	assertEqual(t, "pin of more keys", createPin(PinRequest{AsOf: 999, Keys: keyspace.NewPrefixRange([]byte("policy"))}), codeExpired)
	assertEqual(t, "pin of no key", createPin(PinRequest{CutNumber: 1, Keys: keyspace.Range{Start: []byte("b"), End: []byte("a")}}), codeInvalid)
	assertEqual(t, "pin of the policies", createPin(PinRequest{CutNumber: 1, Keys: policies}), codeOK)

	root.Directory = newDirectory(2)
	applyEntry(t, root, root.EncodeFloorEntry(3000, root.Latest))
	assertEqual(t, "pin of all keys of the pinned cut", createPin(PinRequest{CutNumber: 1}), codeExpired)
	assertEqual(t, "pin within the pin", createPin(PinRequest{CutNumber: 1, Keys: keyspace.NewPrefixRange([]byte("policy/a"))}), codeOK)
	assertEqual(t, "copy of the pin", createPin(PinRequest{SourcePin: "pin0"}), codeOK)
	assertEqual(t, "keys of the copy", reloadState(t, root).Pins[2].Keys, policies)
}

func TestTemporaryPinsHaveTheirOwnLimit(t *testing.T) {
	root := New(newDirectory(1))
	sealCutAt(t, root, 10)
	createPin := func(now int64, name string, isTemporary bool) cutlinev1.ErrorCode {
		return applyNewChange(t, root, now, Change{CreatePin: &PinRequest{Name: name, IsTemporary: isTemporary, TTL: 100 * time.Microsecond}})
	}
	renewPin := func(now int64, name string) cutlinev1.ErrorCode {
		return applyNewChange(t, root, now, Change{Retention: &RetentionChange{RenewPin: name}})
	}
	for index := range MaxTemporaryPinCount {
		assertEqual(t, "temporary pin", createPin(10, fmt.Sprint(index), true), codeOK)
	}
	assertEqual(t, "temporary pin beyond the limit", createPin(10, "extra", true), codeNoSpace)
	assertEqual(t, "other pin", createPin(10, "other", false), codeOK)
	assertEqual(t, "renewal of the other pin", renewPin(10, "other"), codeConditionFailed)
	assertEqual(t, "renewal", renewPin(109, "7"), codeOK)
	root = reloadState(t, root)
	assertEqual(t, "late renewal", renewPin(110, "8"), codeNotFound)
	assertEqual(t, "remaining pins", []any{len(root.Pins), root.Pins[0].ExpiresAt}, []any{1, int64(209)})
}

func TestPeriodsStartInTheirTimeZone(t *testing.T) {
	for _, test := range []struct {
		period         cutlinev1.PinPeriod
		zone, previous string
		expected       []string
	}{
		{hourly, "", "2030-01-31T22:59:59.999999Z", []string{"2030-01-31T23:00:00Z", "2030-02-01T00:00:00Z"}},
		{hourly, "Asia/Kolkata", "2030-01-01T00:00:00Z", []string{"2030-01-01T06:00:00+05:30"}},
		{hourly, "Europe/Berlin", "2024-10-27T01:30:00+02:00", []string{"2024-10-27T02:00:00+02:00", "2024-10-27T02:00:00+01:00", "2024-10-27T03:00:00+01:00"}},
		// Midnight does not exist on the first day, and occurs twice on the second.
		{daily, "America/Havana", "2024-03-09T00:00:00-05:00", []string{"2024-03-10T01:00:00-04:00", "2024-03-11T00:00:00-04:00"}},
		{daily, "America/Havana", "2024-11-02T00:00:00-04:00", []string{"2024-11-03T00:00:00-04:00", "2024-11-04T00:00:00-05:00"}},
		{daily, "Pacific/Kiritimati", "2024-02-28T12:00:00+14:00", []string{"2024-02-29T00:00:00+14:00"}},
		{monthly, "Europe/Berlin", "2024-02-29T23:30:00Z", []string{"2024-04-01T00:00:00+02:00"}},
		{monthly, "UTC", "2029-12-31T00:00:00Z", []string{"2030-01-01T00:00:00Z", "2030-02-01T00:00:00Z", "2030-03-01T00:00:00Z"}},
	} {
		previous, err := time.Parse(time.RFC3339Nano, test.previous)
		assertEqual(t, "parse error", err, nil)
		planned := PlannedPin{AsOf: previous.UnixMicro()}
		for _, expected := range test.expected {
			planned, err = (&Schedule{Name: "s", Period: test.period, TimeZone: test.zone}).PlanPin(planned.AsOf)
			expectedTime, _ := time.Parse(time.RFC3339, expected)
			assertEqual(t, "plan", []any{planned.Name, planned.AsOf, err}, []any{"s@" + expected, expectedTime.UnixMicro(), nil})
		}
	}
	for _, invalid := range []Schedule{{}, {Period: daily, TimeZone: "Local"}, {Period: daily, TimeZone: "Mars/Olympus"}} {
		if _, err := invalid.PlanPin(0); err == nil {
			t.Errorf("schedule %+v has a pin", invalid)
		}
	}
}

func TestScheduleMissesNoPeriod(t *testing.T) {
	const hour = int64(time.Hour / time.Microsecond)
	root := New(newDirectory(1))
	createSchedule := func(name string, ttl time.Duration) cutlinev1.ErrorCode {
		request := &ScheduleRequest{Schedule: Schedule{Name: name, Period: hourly, TTL: ttl}}
		request.FirstPin, _ = request.Schedule.PlanPin(root.Time)
		return applyNewChange(t, root, 0, Change{Retention: &RetentionChange{CreateSchedule: request}})
	}
	listPinnedHours := func() (hours []int64) {
		for _, pin := range root.Pins {
			hours = append(hours, pin.AsOf/hour)
		}
		return hours
	}
	sealCutAt(t, root, 10)
	assertEqual(t, "schedule", createSchedule("s", 3*time.Hour), codeOK)
	assertEqual(t, "second schedule with the name", createSchedule("s", time.Hour), codeConditionFailed)
	assertEqual(t, "schedule with too many pins", createSchedule("t", MaxScheduledPinCount*time.Hour), codeNoSpace)
	assertEqual(t, "pin with a name of the schedule", applyNewChange(t, root, 0, Change{CreatePin: &PinRequest{Name: "s@later"}}), codeConditionFailed)

	// The root was down for four hours. The floor waits until the missed pins exist.
	late, now := sealCutAt(t, root, 4*hour+10), 4*hour+1000
	for root.Schedules[0].NextTime <= now {
		applyEntry(t, root, root.EncodeFloorEntry(now, late))
		assertEqual(t, "floor", root.Floor.Number, uint64(0))
		planned, _ := root.Schedules[0].PlanPin(root.Schedules[0].NextTime)
		for range 2 {
			applyNewChange(t, root, now, Change{Retention: &RetentionChange{PlanPin: &planned}})
		}
		root = reloadState(t, root)
	}
	applyEntry(t, root, root.EncodeFloorEntry(now, late))
	assertEqual(t, "floor and pins", []any{root.Floor.Number, listPinnedHours()}, []any{late.Number, []int64{2, 3, 4, 5}})

	assertEqual(t, "deletion", applyNewChange(t, root, now, Change{Retention: &RetentionChange{DeleteSchedule: "s"}}), codeOK)
	assertEqual(t, "pins after the deletion", listPinnedHours(), []int64{2, 3, 4})
	assertEqual(t, "new schedule with the name", createSchedule("s", time.Hour), codeOK)
}

func TestDefaultWindowShrinksInStepsAndGrowsBack(t *testing.T) {
	root, now := New(newDirectory(1)), int64(1)
	root.Directory.Retention = time.Hour
	var windows []time.Duration
	for range 12 {
		now += ShrinkInterval.Microseconds()
		for range 3 {
			applyNewChange(t, root, now, Change{Retention: &RetentionChange{ShrinkWindow: "n1"}})
		}
		windows = append(windows, root.BuildRetention().Summary.DefaultWindow)
	}
	assertEqual(t, "first and shortest window", []any{windows[0], slices.Min(windows), windows[11]}, []any{45 * time.Minute, MinShrunkWindow, MinShrunkWindow})
	root = reloadState(t, root)
	sealCutAt(t, root, now+(10*time.Minute).Microseconds())
	assertEqual(t, "summary", []any{root.BuildRetention().Summary.DefaultWindow, root.BuildRetention().Summary.ShrunkBy}, []any{15 * time.Minute, "n1"})
	sealCutAt(t, root, now+time.Hour.Microseconds())
	assertEqual(t, "summary", []any{root.BuildRetention().Summary.DefaultWindow, root.BuildRetention().Summary.ShrunkBy}, []any{time.Hour, ""})
}
