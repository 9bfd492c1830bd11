package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestChangeAppliesOnlyToExpectedScope(t *testing.T) {
	root, keys := New(newDirectory(1)), keyspace.NewPrefixRange([]byte("a/"))
	sealCutAt(t, root, 10)
	schedule := ScheduleRequest{Schedule: Schedule{Name: "shared", Period: daily, TTL: time.Hour, Keys: keys}}
	var err error
	if schedule.FirstPin, err = schedule.Schedule.PlanPin(10); err != nil {
		t.Fatal(err)
	}
	assertEqual(t, "create schedule", applyNewChange(t, root, 10, Change{Retention: &RetentionChange{CreateSchedule: &schedule}}), codeOK)
	assertEqual(t, "create pin", applyNewChange(t, root, 10, Change{CreatePin: &PinRequest{Name: "shared", Keys: keys, IsTemporary: true, TTL: time.Minute}}), codeOK)
	for index, change := range []Change{
		{Retention: &RetentionChange{RenewPin: "shared"}},
		{Retention: &RetentionChange{DeleteSchedule: "shared"}},
		{DeletePin: new("shared")},
	} {
		isTemporary := index != 1
		for _, other := range []PinScope{{Keys: keyspace.NewPrefixRange([]byte("b/")), IsTemporary: isTemporary}, {Keys: keys, IsTemporary: !isTemporary}} {
			change.ExpectedScope = &other
			assertEqual(t, fmt.Sprintf("change %d with scope %v", index, other), applyNewChange(t, root, 10, change), codeNotFound)
		}
		change.ExpectedScope = &PinScope{Keys: keys, IsTemporary: isTemporary}
		assertEqual(t, fmt.Sprintf("change %d with the actual scope", index), applyNewChange(t, root, 10, change), codeOK)
	}
}
