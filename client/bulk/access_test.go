package bulk

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestAdminGrantOfEarlierBackupIsMarked(t *testing.T) {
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
		settings.markGrantsWithoutAuthors()
		for _, grant := range settings.Grants {
			expected := grant.Level == admin && len(grant.Prefix) > 0 && !recordsAuthors || grant.Principal == "recorded" && recordsAuthors
			if grant.FromPrefixAdmin != expected {
				t.Errorf("with recordsAuthors %t, grant %v has the mark %t; expected %t", recordsAuthors, grant, grant.FromPrefixAdmin, expected)
			}
		}
	}
}
