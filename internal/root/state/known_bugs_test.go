package state

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// Only names of the form ~PRINCIPAL/NAME are reserved.
func TestKnownBugTenantTakesPinNameOfAnotherTenant(t *testing.T) {
	root := newStateWithTenants(t, directory.SupportedFeatureLevel)
	checkChangeCode(t, root, tenantA.buildPinChange("b/audit"), codeOK)
	checkChangeCode(t, root, tenantB.buildPinChange("b/audit"), cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED)
}
