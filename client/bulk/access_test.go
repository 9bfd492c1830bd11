package bulk

import (
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestRestoreReportsAdminGrantWithoutItsMark(t *testing.T) {
	var backedUp, updated []*cutlinev1.Grant
	for _, name := range []string{"existing", "unmarked", "marked", "reader", "direct"} {
		level := cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN
		if name == "reader" {
			level = cutlinev1.AccessLevel_ACCESS_LEVEL_READ
		}
		backedUp = append(backedUp, &cutlinev1.Grant{Principal: name, Level: level, FromPrefixAdmin: name != "direct"})
		updated = append(updated, &cutlinev1.Grant{Principal: name, Level: level, FromPrefixAdmin: name == "marked"})
	}
	restorer := settingsRestorer{result: new(RestoreResult)}
	restorer.reportUnmarkedGrants(backedUp, updated[:1], updated)
	if omissions := restorer.result.Omissions; len(omissions) != 1 || !strings.Contains(omissions[0], `"unmarked"`) {
		t.Errorf("the omissions are %q; expected one for the principal unmarked", omissions)
	}
}
