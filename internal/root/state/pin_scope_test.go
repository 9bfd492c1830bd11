package state

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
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

// The entries of release 0.4 must replay with the results that they had.
func TestOnlyCreatorOrWideAdministratorDeletesTemporaryPin(t *testing.T) {
	const admin, denied = directory.AdminPrincipalID, cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	tenant, reader, team := directory.GetPrincipalID(0), directory.GetPrincipalID(1), directory.GetPrincipalID(2)
	keys := keyspace.NewPrefixRange([]byte("t/team/"))
	for _, level := range []directory.FeatureLevel{directory.FeatureLevelAuditLog, directory.FeatureLevelCorrectedApply} {
		for _, test := range []struct {
			creatorID, deleterID uint32
			isPermitted          bool
		}{
			{admin, tenant, false}, {tenant, team, false}, {tenant, reader, false}, {reader, reader, true}, {team, tenant, true},
		} {
			root := newAuditedState()
			root.Directory.FeatureLevel = level
			for _, change := range []Change{
				newGrantChange("tenant", "t/", cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN),
				newGrantChange("reader", "t/", cutlinev1.AccessLevel_ACCESS_LEVEL_READ),
				newGrantChange("team", "t/team/", cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN),
				{CreatePin: &PinRequest{Name: "scan", AsOf: 1e6, Keys: keys, IsTemporary: true, TTL: time.Minute, Principal: test.creatorID}},
			} {
				assertEqual(t, "the setup", applyNewChange(t, root, 1, change), codeOK)
			}
			expected := codeOK
			if !test.isPermitted && level == directory.FeatureLevelCorrectedApply {
				expected = denied
			}
			scope := &PinScope{Keys: keys, IsTemporary: true, DeleterID: test.deleterID}
			deletion := Change{DeletePin: new(root.Pins[0].Name), ExpectedScope: scope}
			assertEqual(t, fmt.Sprintf("the deletion %+v at level %d", test, level), applyNewChange(t, root, 1, deletion), expected)
		}
	}
}

func TestKnownBugCreatorCannotDeletePinOfRelease02(t *testing.T) {
	root, keys := newAuditedState(), keyspace.NewPrefixRange([]byte("t/"))
	root.Directory.FeatureLevel = directory.SupportedFeatureLevel
	applyNewChange(t, root, 1, newGrantChange("tenant", "t/", cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN))
	// Release 0.2 has stored the pin of the tenant without a principal.
	assertEqual(t, "the creation", applyNewChange(t, root, 1, Change{CreatePin: &PinRequest{Name: "close", AsOf: 1e6, Keys: keys}}), codeOK)
	deletion := Change{DeletePin: new("close"), ExpectedScope: &PinScope{Keys: keys, DeleterID: directory.GetPrincipalID(0)}}
	assertEqual(t, "the deletion", applyNewChange(t, root, 1, deletion), cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
}
