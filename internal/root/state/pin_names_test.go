package state

import (
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

const codeConflict = cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED

func TestTenantsShareNoPinName(t *testing.T) {
	for kind, buildChange := range map[string]func(testAuthor, string) Change{
		"pin":      testAuthor.buildPinChange,
		"schedule": func(a testAuthor, name string) Change { return a.buildScheduleChange(name, time.Hour) },
	} {
		t.Run(kind, func(t *testing.T) {
			root := newStateWithTenants(t, directory.FeatureLevelCheckedState)
			checkChangeCode(t, root, buildChange(tenantA, "stored"), codeOK)
			checkChangeCode(t, root, buildChange(tenantB, "stored"), codeConflict)
			root.Directory.FeatureLevel = directory.FeatureLevelBoundIdentities
			checkChangeCode(t, root, buildChange(tenantA, "stored"), codeConflict)
			checkChangeCode(t, root, buildChange(tenantB, "stored"), codeOK)
			for _, expected := range []cutlinev1.ErrorCode{codeOK, codeConflict} {
				checkChangeCode(t, root, buildChange(tenantA, "b/audit"), expected)
				checkChangeCode(t, root, buildChange(tenantB, "b/audit"), expected)
				root = reloadState(t, root)
			}
			checkChangeCode(t, root, buildChange(tenantA, QualifyName("b", "other")), codeDenied)
			checkChangeCode(t, root, buildChange(tenantA, strings.Repeat("n", 253)), cutlinev1.ErrorCode_ERROR_CODE_INVALID)

			// An administrator restores the names of both tenants.
			for name, tenant := range map[string]testAuthor{"a": tenantA, "b": tenantB} {
				restorer := testAuthor{id: clusterAdmin.id, prefix: tenant.prefix}
				checkChangeCode(t, root, buildChange(restorer, QualifyName(name, "restored")), codeOK)
			}

			// A short name denotes one snapshot for each key.
			checkChangeCode(t, root, buildChange(clusterAdmin, "b/audit"), codeConflict)
			checkChangeCode(t, root, buildChange(clusterAdmin, "global"), codeOK)
			checkChangeCode(t, root, buildChange(tenantA, "global"), codeConflict)
		})
	}
}

func TestScheduleReservesPinNamesOnlyOnItsKeys(t *testing.T) {
	root := newStateWithTenants(t, directory.FeatureLevelBoundIdentities)
	checkChangeCode(t, root, tenantA.buildScheduleChange("daily", time.Hour), codeOK)
	assertEqual(t, "the name of the first pin", root.Pins[0].Name, "~a//daily@1970-01-02T00:00:00Z")
	checkChangeCode(t, root, clusterAdmin.buildPinChange("daily@later"), codeConflict)
	checkChangeCode(t, root, tenantB.buildPinChange("daily@later"), codeOK)
	checkChangeCode(t, root, tenantB.buildScheduleChange("daily", time.Hour), codeConflict)
}
