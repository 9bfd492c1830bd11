package access

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// Below directory.FeatureLevelStrictApply, a recovered root repeats IDs and versions.
func TestRightsOfEarlierRootEpochAreNotReused(t *testing.T) {
	buildDirectory := func(epoch directory.Epoch, name string) *directory.Directory {
		principal := directory.Principal{Name: name, Grants: []directory.Grant{{Level: directory.AccessWrite}}}
		rules := directory.Access{Version: 1, Principals: []directory.Principal{principal}}
		return &directory.Directory{Root: epoch.NewMembership(1), Access: rules}
	}
	current := buildDirectory(0, "alice")
	caller := &Caller{
		guard:    &Guard{getDirectory: func() *directory.Directory { return current }},
		identity: certificates.Identity{Role: certificates.RoleClient, Name: "alice"},
	}
	if !caller.GetRights().HasKey(Write, []byte("key")) {
		t.Fatal("alice lacks her grant in epoch 0")
	}
	current = buildDirectory(1, "bob")
	if rights := caller.GetRights(); rights.HasKey(Read, []byte("key")) || rights.GetPrincipalID() != 0 {
		t.Fatalf("alice has the rights %+v in epoch 1, which names only bob", rights)
	}
}
