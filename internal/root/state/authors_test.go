package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/policy"
)

const (
	codeDenied        = cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	codeQuotaExceeded = cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE
	levelNone         = cutlinev1.AccessLevel_ACCESS_LEVEL_NONE
	levelAdmin        = cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN
)

// testAuthor builds the changes of a principal within prefix.
type testAuthor struct {
	id     uint32
	prefix string
}

var (
	clusterAdmin = testAuthor{id: directory.AdminPrincipalID}
	tenantA      = testAuthor{id: directory.GetPrincipalID(0), prefix: "a/"}
	tenantB      = testAuthor{id: directory.GetPrincipalID(1), prefix: "b/"}
)

func (a testAuthor) buildPinChange(name string) Change {
	return Change{CreatePin: &PinRequest{Name: name, Keys: keyspace.NewPrefixRange([]byte(a.prefix)), Principal: a.id}}
}

func (a testAuthor) buildScheduleChange(name string, ttl time.Duration) Change {
	schedule := Schedule{Name: name, Period: daily, TTL: ttl, Keys: keyspace.NewPrefixRange([]byte(a.prefix)), Principal: a.id}
	firstPin, _ := schedule.PlanPin(10)
	return Change{Retention: &RetentionChange{CreateSchedule: &ScheduleRequest{Schedule: schedule, FirstPin: firstPin}}}
}

func (a testAuthor) buildRuleChange(suffix string, mirrors ...string) Change {
	update := &policy.RuleUpdate{Prefix: []byte(a.prefix + suffix), Mirrors: new(append([]string{}, mirrors...))}
	return Change{Placement: &PlacementChange{AuthorID: a.id, UpdateRule: update}}
}

func (a testAuthor) buildGrantChange(grantee string, level cutlinev1.AccessLevel, suffixes ...string) Change {
	request := new(cutlinev1.UpdateAccessRequest)
	for _, suffix := range suffixes {
		request.Grants = append(request.Grants, &cutlinev1.Grant{Principal: grantee, Prefix: []byte(a.prefix + suffix), Level: level})
	}
	return Change{Access: &AccessChange{AuthorID: a.id, Request: request}}
}

func checkChangeCode(t *testing.T, root *State, change Change, expected cutlinev1.ErrorCode) {
	t.Helper()
	assertEqual(t, fmt.Sprintf("the code of %.200s", change.Encode()), applyNewChange(t, root, 10, change), expected)
}

func newStateWithTenants(t *testing.T, level directory.FeatureLevel) *State {
	cluster := newDirectory(1)
	cluster.FeatureLevel = level
	root := New(cluster)
	sealCutAt(t, root, 10)
	checkChangeCode(t, root, clusterAdmin.buildGrantChange("a", levelAdmin, tenantA.prefix), codeOK)
	checkChangeCode(t, root, clusterAdmin.buildGrantChange("b", levelAdmin, tenantB.prefix), codeOK)
	return root
}

func TestPrefixAdministratorCannotExhaustSharedLimits(t *testing.T) {
	longSuffix := strings.Repeat("x", 4000)
	for name, test := range map[string]struct {
		expectedCount int
		buildChange   func(author testAuthor, name string) Change
	}{
		"pins":                    {512, testAuthor.buildPinChange},
		"schedules":               {32, func(a testAuthor, name string) Change { return a.buildScheduleChange(name, time.Hour) }},
		"scheduled pins":          {4, func(a testAuthor, name string) Change { return a.buildScheduleChange(name, 1000*24*time.Hour) }},
		"rules":                   {512, func(a testAuthor, name string) Change { return a.buildRuleChange(name) }},
		"long rules":              {16, func(a testAuthor, name string) Change { return a.buildRuleChange(name + longSuffix) }},
		"grants of one principal": {512, func(a testAuthor, name string) Change { return a.buildGrantChange("c", levelAdmin, name) }},
		"bytes of grants": {15, func(a testAuthor, name string) Change {
			suffixes := make([]string, 100)
			for index := range suffixes {
				suffixes[index] = fmt.Sprint(index, longSuffix)
			}
			return a.buildGrantChange(name, levelAdmin, suffixes...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root := newStateWithTenants(t, directory.FeatureLevelStrictApply)
			for index := range test.expectedCount {
				checkChangeCode(t, root, test.buildChange(tenantA, fmt.Sprint(index)), codeOK)
			}
			root = reloadState(t, root)
			checkChangeCode(t, root, test.buildChange(tenantA, "excess"), codeQuotaExceeded)
			checkChangeCode(t, root, test.buildChange(tenantB, "other"), codeOK)
			checkChangeCode(t, root, test.buildChange(clusterAdmin, "cluster"), codeOK)
			checkChangeCode(t, root, tenantA.buildGrantChange("a", levelNone, ""), codeOK)
		})
	}
}

func TestPrincipalsWithoutGrantsCountAgainstQuota(t *testing.T) {
	root := newStateWithTenants(t, directory.FeatureLevelStrictApply)
	// This grant leaves about 4 KiB.
	root.Directory.Access.Principals[1].Grants[0].Prefix = make([]byte, (policy.MaxAccessBytes-4096)/4*3)
	for index := 0; applyNewChange(t, root, 10, tenantA.buildGrantChange(fmt.Sprint(index), levelAdmin, "")) == codeOK; index++ {
		checkChangeCode(t, root, tenantA.buildGrantChange(fmt.Sprint(index), levelNone, ""), codeOK)
	}
	checkChangeCode(t, root, clusterAdmin.buildGrantChange("new", levelAdmin, strings.Repeat("x", 1000)), codeOK)
}

func TestPrefixAdministratorSplitsOnlyAtBoundsOfItsPrefix(t *testing.T) {
	root := newStateWithTenants(t, directory.FeatureLevelStrictApply)
	checkChangeCode(t, root, tenantA.buildGrantChange("a", levelAdmin, "", "1/"), codeOK)
	checkChangeCode(t, root, tenantA.buildRuleChange("1/", "r"), codeDenied)
	checkChangeCode(t, root, tenantA.buildRuleChange("", "r"), codeOK)
	// This rule needs no boundary until that of the whole prefix changes.
	checkChangeCode(t, root, tenantA.buildRuleChange("1/", "r"), codeOK)
	deletion := tenantA.buildRuleChange("")
	checkChangeCode(t, root, deletion, codeDenied)
	deletion.Placement.UpdateRule.IsDelete = true
	checkChangeCode(t, root, deletion, codeDenied)
	checkChangeCode(t, root, clusterAdmin.buildRuleChange("b/1/", "r"), codeOK)
	checkChangeCode(t, root, tenantB.buildRuleChange("2/"), codeOK)
}

func TestChangeOfRevokedAuthorIsDenied(t *testing.T) {
	temporaryPin := tenantA.buildPinChange("temporary")
	temporaryPin.CreatePin.IsTemporary, temporaryPin.CreatePin.TTL = true, time.Minute
	root := newStateWithTenants(t, directory.FeatureLevelStrictApply)
	checkChangeCode(t, root, clusterAdmin.buildGrantChange("a", levelNone, tenantA.prefix), codeOK)
	for _, change := range []Change{
		temporaryPin, tenantA.buildPinChange("pin"), tenantA.buildScheduleChange("daily", time.Hour), tenantA.buildRuleChange(""),
	} {
		checkChangeCode(t, root, change, codeDenied)
	}
	// The log of an earlier release keeps its results.
	root.Directory.FeatureLevel = directory.FeatureLevelLeases
	checkChangeCode(t, root, temporaryPin, codeOK)
}

func TestReservedPinNamesBelongToTheirPrincipal(t *testing.T) {
	root := newStateWithTenants(t, directory.FeatureLevelStrictApply)
	checkChangeCode(t, root, tenantA.buildPinChange("~b/audit"), codeDenied)
	checkChangeCode(t, root, tenantA.buildScheduleChange("~b/audit", time.Hour), codeDenied)
	checkChangeCode(t, root, tenantB.buildPinChange("~b/audit"), codeOK)
	checkChangeCode(t, root, clusterAdmin.buildPinChange("~b/restored"), codeOK)
}

func TestStoredErrorsAreBounded(t *testing.T) {
	const maxStateBytes = 8 << 10
	root := newStateWithTenants(t, directory.FeatureLevelLeases)
	deletion := &policy.RuleUpdate{Prefix: make([]byte, 1<<20), IsDelete: true}
	checkChangeCode(t, root, Change{Placement: &PlacementChange{UpdateRule: deletion}}, codeNotFound)
	assertEqual(t, "the state after the entry is small", len(root.Encode()) < maxStateBytes, true)
	root.PinResults[0].Error = newInvalid("%q", deletion.Prefix)
	assertEqual(t, "the state from a checkpoint is small", len(reloadState(t, root).Encode()) < maxStateBytes, true)
}

func TestGrantRaisedByPrefixAdministratorPermitsNoSplit(t *testing.T) {
	root := newStateWithTenants(t, directory.FeatureLevelStrictApply)
	checkChangeCode(t, root, clusterAdmin.buildGrantChange("reader", cutlinev1.AccessLevel_ACCESS_LEVEL_READ, "a/1/"), codeOK)
	checkChangeCode(t, root, tenantA.buildGrantChange("reader", levelAdmin, "1/", "1/"), codeOK)
	checkChangeCode(t, root, tenantA.buildRuleChange("1/", "r"), codeDenied)
	checkChangeCode(t, root, clusterAdmin.buildGrantChange("reader", levelAdmin, "a/1/"), codeOK)
	checkChangeCode(t, root, tenantA.buildRuleChange("1/", "r"), codeOK)
}

func TestUpgradeKeepsPinNamesOfTenants(t *testing.T) {
	for _, level := range []directory.FeatureLevel{directory.FeatureLevelStrictApply, directory.SupportedFeatureLevel} {
		for name, expected := range map[string]cutlinev1.ErrorCode{"audit": codeOK, "~a/audit": codeOK, "~b/audit": codeDenied, "~a": codeDenied} {
			temporary := tenantA.buildPinChange(name)
			temporary.CreatePin.IsTemporary, temporary.CreatePin.TTL = true, time.Minute
			for _, change := range []Change{tenantA.buildPinChange(name), temporary, tenantA.buildScheduleChange(name, time.Hour)} {
				checkChangeCode(t, newStateWithTenants(t, level), change, expected)
			}
		}
	}
}

// A restore sets FromPrefixAdmin unless its backup shows that an administrator of all keys has set the grant.
func TestRestoredGrantOfPrefixAdminPermitsNoSplit(t *testing.T) {
	for hasMark, expected := range map[bool]cutlinev1.ErrorCode{true: codeDenied, false: codeOK} {
		root := newStateWithTenants(t, directory.SupportedFeatureLevel)
		restored := clusterAdmin.buildGrantChange("reader", levelAdmin, "a/1/")
		restored.Access.Request.Grants[0].FromPrefixAdmin = hasMark
		checkChangeCode(t, root, restored, codeOK)
		checkChangeCode(t, root, tenantA.buildRuleChange("1/", "r"), expected)
	}
}
