package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/policy"
)

// teamOfA has its grant from tenantA.
var teamOfA = testAuthor{id: directory.GetPrincipalID(2), prefix: "a/t/"}

func newStateWithTeam(t *testing.T) *State {
	root := newStateWithTenants(t, directory.SupportedFeatureLevel)
	root.Directory.Retention = time.Hour
	checkChangeCode(t, root, tenantA.buildGrantChange("team", levelAdmin, "t/"), codeOK)
	return root
}

// ruleDeletion, as a number of hours, deletes a rule.
const ruleDeletion = -1

func (a testAuthor) buildRetentionChange(prefix string, hours int) Change {
	update := &policy.RuleUpdate{Prefix: []byte(prefix), IsDelete: true}
	if hours != ruleDeletion {
		update = &policy.RuleUpdate{Prefix: []byte(prefix), RetentionMs: new(uint64(hours) * uint64(time.Hour.Milliseconds()))}
	}
	return Change{Placement: &PlacementChange{AuthorID: a.id, UpdateRule: update}}
}

func TestRetentionOfWiderAdministratorIsLowerBound(t *testing.T) {
	type step struct {
		author       testAuthor
		prefix       string
		hours        int
		expectedCode cutlinev1.ErrorCode
	}
	for name, test := range map[string]struct {
		steps []step
		// expectedHours is the final retention of the key a/t/x/key.
		expectedHours time.Duration
	}{
		"narrower rule": {[]step{{clusterAdmin, "a", 720, codeOK}, {tenantA, "a/t/", 2, codeDenied}, {tenantA, "a/", 719, codeDenied}}, 720},
		"same rule": {[]step{
			{clusterAdmin, "a/t/", 720, codeOK}, {tenantA, "a/t/", 2, codeDenied}, {tenantA, "a/t/", 0, codeDenied},
			{tenantA, "a/t/", ruleDeletion, codeDenied},
		}, 720},
		"raised first": {[]step{
			{clusterAdmin, "a/", 720, codeOK}, {tenantA, "a/", 1000, codeOK}, {tenantA, "a/", 2, codeDenied},
			{tenantA, "a/", ruleDeletion, codeDenied}, {tenantA, "a/", 720, codeOK},
		}, 720},
		"earlier rule of the tenant": {[]step{{tenantA, "a/t/", 2, codeOK}, {clusterAdmin, "", 720, codeOK}}, 720},
		"own rule":                   {[]step{{tenantA, "a/", 720, codeOK}, {tenantA, "a/t/", 2, codeOK}, {tenantA, "a/", ruleDeletion, codeOK}}, 2},
		"exception": {[]step{
			{clusterAdmin, "", 720, codeOK}, {clusterAdmin, "a/t/", 2, codeOK}, {teamOfA, "a/t/x/", 3, codeOK},
		}, 3},
		"deleted exception": {[]step{
			{clusterAdmin, "", 720, codeOK}, {clusterAdmin, "a/t/", 2, codeOK}, {teamOfA, "a/t/x/", 3, codeOK},
			{clusterAdmin, "a/t/", ruleDeletion, codeOK},
		}, 720},
		"delegation": {[]step{
			{clusterAdmin, "", 10, codeOK}, {tenantA, "a/", 100, codeOK}, {teamOfA, "a/t/", 99, codeDenied}, {tenantA, "a/t/", 10, codeOK},
		}, 10},
		"wider reduction": {[]step{{tenantA, "a/", 720, codeOK}, {clusterAdmin, "a/", 2, codeOK}}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			root := newStateWithTeam(t)
			for _, step := range test.steps {
				checkChangeCode(t, root, step.author.buildRetentionChange(step.prefix, step.hours), step.expectedCode)
			}
			assertEqual(t, "the retention", root.Directory.ResolveRule([]byte("a/t/x/key")).Retention, test.expectedHours*time.Hour)
		})
	}
}

func TestDefaultWindowIsLowerBound(t *testing.T) {
	root := newStateWithTeam(t)
	root.Directory.Retention = 720 * time.Hour
	checkChangeCode(t, root, tenantA.buildRetentionChange("a/", 2), codeDenied)
	checkChangeCode(t, root, clusterAdmin.buildRetentionChange("a/", 2), codeOK)
}

// The model has only the changes of the administrator of all keys.
func TestNoChangesOfTenantsShortenRetentionOfClusterAdministrator(t *testing.T) {
	prefixes := []string{"", "a", "a/", "a/s/", "a/t/", "a/t/x/", "a/t/x/y/"}
	authors := []testAuthor{clusterAdmin, tenantA, tenantA, teamOfA, teamOfA}
	acceptedCount := 0
	for seed := range uint64(200) {
		root, random := newStateWithTeam(t), rand.New(rand.NewPCG(seed, 0))
		model := &directory.Directory{Retention: time.Hour}
		for _, prefix := range prefixes {
			model.Rules = append(model.Rules, directory.Rule{Prefix: []byte(prefix)})
		}
		for step := range 40 {
			author, index, hours := authors[random.IntN(len(authors))], random.IntN(len(prefixes)), random.IntN(8)-1
			if applyNewChange(t, root, 10, author.buildRetentionChange(prefixes[index], hours)) != codeOK {
				continue
			}
			if author == clusterAdmin {
				model.Rules[index].Retention = time.Duration(max(hours, 0)) * time.Hour
			} else {
				acceptedCount++
			}
			for _, prefix := range prefixes {
				key := []byte(prefix + "key")
				if actual, bound := root.Directory.ResolveRule(key).Retention, model.ResolveRule(key).Retention; actual < bound {
					t.Fatalf("seed %d, step %d: %q has the retention %v; expected at least %v", seed, step, key, actual, bound)
				}
			}
		}
	}
	if acceptedCount == 0 {
		t.Fatal("no change of a tenant has succeeded")
	}
}

func TestPinOfWiderAdministratorCannotBeDeleted(t *testing.T) {
	for index, test := range []struct {
		creator, deleter testAuthor
		revokesCreator   bool
		expectedCode     cutlinev1.ErrorCode
	}{
		{clusterAdmin, tenantA, false, codeDenied}, {tenantA, teamOfA, false, codeDenied}, {tenantA, teamOfA, true, codeDenied},
		{tenantA, tenantA, false, codeOK}, {teamOfA, tenantA, false, codeOK},
	} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			root, creator := newStateWithTeam(t), testAuthor{id: test.creator.id, prefix: teamOfA.prefix}
			checkChangeCode(t, root, creator.buildPinChange("audit"), codeOK)
			pinName := root.Pins[0].Name
			checkChangeCode(t, root, creator.buildScheduleChange("close", time.Hour), codeOK)
			if test.revokesCreator {
				checkChangeCode(t, root, clusterAdmin.buildGrantChange("a", levelNone, tenantA.prefix), codeOK)
			}
			scope := &PinScope{Keys: keyspace.NewPrefixRange([]byte(teamOfA.prefix)), DeleterID: test.deleter.id}
			checkChangeCode(t, root, Change{DeletePin: &pinName, ExpectedScope: scope}, test.expectedCode)
			deletion := &RetentionChange{DeleteSchedule: root.Schedules[0].Name}
			checkChangeCode(t, root, Change{Retention: deletion, ExpectedScope: scope}, test.expectedCode)
		})
	}
}

// The narrower administrator controls the grants inside its prefix, so no change of them may permit a deletion.
func TestChangeOfGrantsPermitsNoDeletionOfWiderPin(t *testing.T) {
	for name, grantChanges := range map[string][]Change{
		"deleter revoked during its request": {tenantA.buildGrantChange("team", levelNone, "t/")},
		"creator granted the narrower prefix": {
			clusterAdmin.buildGrantChange("a", levelNone, tenantA.prefix), teamOfA.buildGrantChange("a", levelAdmin, ""),
		},
	} {
		t.Run(name, func(t *testing.T) {
			root, creator := newStateWithTeam(t), testAuthor{id: tenantA.id, prefix: teamOfA.prefix}
			checkChangeCode(t, root, clusterAdmin.buildGrantChange("team", levelAdmin, "other/"), codeOK)
			checkChangeCode(t, root, creator.buildPinChange("audit"), codeOK)
			checkChangeCode(t, root, creator.buildScheduleChange("close", time.Hour), codeOK)
			assertEqual(t, "the number of pins", len(root.Pins), 2)
			for _, change := range grantChanges {
				checkChangeCode(t, root, change, codeOK)
			}
			scope := &PinScope{Keys: keyspace.NewPrefixRange([]byte(teamOfA.prefix)), DeleterID: teamOfA.id}
			for _, pin := range root.Pins {
				checkChangeCode(t, root, Change{DeletePin: &pin.Name, ExpectedScope: scope}, codeDenied)
			}
			deletion := &RetentionChange{DeleteSchedule: root.Schedules[0].Name}
			checkChangeCode(t, root, Change{Retention: deletion, ExpectedScope: scope}, codeDenied)
		})
	}
}

// Stored entries keep their results.
func TestRetentionHasNoBoundBelowItsFeatureLevel(t *testing.T) {
	root := newStateWithTenants(t, directory.FeatureLevelRetentionBounds-1)
	checkChangeCode(t, root, clusterAdmin.buildRetentionChange("", 720), codeOK)
	checkChangeCode(t, root, tenantA.buildRetentionChange("a/", 2), codeOK)
	checkChangeCode(t, root, tenantA.buildPinChange("audit"), codeOK)
	checkChangeCode(t, root, tenantA.buildScheduleChange("close", time.Hour), codeOK)
	for _, field := range []string{`"retention_settings"`, `"rule"`, `"admin_prefix_bytes"`} {
		if encoded := encodeJSON(root); bytes.Contains(encoded, []byte(field)) {
			t.Errorf("the state has the field %s of a later level: %s", field, encoded)
		}
	}
}
