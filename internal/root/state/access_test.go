package state

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestLateDuplicateOfGrantDoesNotUndoRevocation(t *testing.T) {
	root := New(newDirectory(2))
	buildChange := func(id uint64, level cutlinev1.AccessLevel) Change {
		return Change{ID: RequestID{id}, Access: &AccessChange{AuthorID: directory.AdminPrincipalID, Request: &cutlinev1.UpdateAccessRequest{
			Grants: []*cutlinev1.Grant{{Principal: "dns", Prefix: []byte("\xff"), Level: level}},
		}}}
	}
	grant := buildChange(1, cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
	for _, change := range []Change{grant, buildChange(2, cutlinev1.AccessLevel_ACCESS_LEVEL_NONE), grant} {
		assertEqual(t, "code", applyChange(t, root, 1, change), cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED)
		root = reloadState(t, root)
	}
	assertEqual(t, "rules", root.Directory.Access, directory.Access{Version: 2, Principals: []directory.Principal{{Name: "dns"}}})
}
