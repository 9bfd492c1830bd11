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

func TestNestedAdminGrantOfEarlierBackupIsMarked(t *testing.T) {
	const admin, read = cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN, cutlinev1.AccessLevel_ACCESS_LEVEL_READ
	for _, recordsAuthors := range []bool{false, true} {
		settings := Settings{Grants: []*cutlinev1.Grant{
			{Principal: "operator", Level: admin},
			{Principal: "tenant", Prefix: []byte("a/"), Level: admin},
			{Principal: "deputy", Prefix: []byte("a/"), Level: admin},
			{Principal: "nested", Prefix: []byte("a/1/"), Level: admin},
			{Principal: "reader", Prefix: []byte("b/"), Level: read},
			{Principal: "reader", Prefix: []byte("b/1/"), Level: admin},
			{Principal: "recorded", Prefix: []byte("a/2/"), Level: read, FromPrefixAdmin: recordsAuthors},
		}}
		settings.markNestedGrants()
		for _, grant := range settings.Grants {
			expected := grant.Principal == "nested" && !recordsAuthors || grant.Principal == "recorded" && recordsAuthors
			if grant.FromPrefixAdmin != expected {
				t.Errorf("with recordsAuthors %t, grant %v has the mark %t; expected %t", recordsAuthors, grant, grant.FromPrefixAdmin, expected)
			}
		}
	}
}
