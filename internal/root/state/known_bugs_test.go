package state

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// A node clears FromPrefixAdmin below FeatureLevelCheckedState. A restore cannot infer it for a backup of 7437957 that
// no longer holds the grant of the author.
func TestKnownBugRestoredGrantWithoutMarkPermitsSplit(t *testing.T) {
	for hasMark, expected := range map[bool]cutlinev1.ErrorCode{true: codeDenied, false: codeOK} {
		root := newStateWithTenants(t, directory.SupportedFeatureLevel)
		restored := clusterAdmin.buildGrantChange("reader", levelAdmin, "a/1/")
		restored.Access.Request.Grants[0].FromPrefixAdmin = hasMark
		checkChangeCode(t, root, restored, codeOK)
		checkChangeCode(t, root, tenantA.buildRuleChange("1/", "r"), expected)
	}
}
