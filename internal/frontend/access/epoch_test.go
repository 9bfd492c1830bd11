package access

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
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

func TestNewPrincipalIDRefusesDeadlinesFromBeforeRootRecovery(t *testing.T) {
	const recoveredAt, lastDeadline = 100_000_000, 165_000_000
	const increment, advance = cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, cutlinev1.OperationType_OPERATION_TYPE_ADVANCE
	for name, test := range map[string]struct {
		epoch                 directory.Epoch
		operationType         cutlinev1.OperationType
		recoveredAt, deadline int64
		isRefused             bool
	}{
		"last possible retry":     {1, increment, recoveredAt, lastDeadline, true},
		"recovery without a time": {1, increment, 0, lastDeadline + 1, true},
		"later deadline":          {1, increment, recoveredAt, lastDeadline + 1, false},
		"no request ID":           {1, increment, recoveredAt, 0, false},
		"advance":                 {1, advance, recoveredAt, lastDeadline, false},
		"unchanged principal ID":  {0, increment, recoveredAt, lastDeadline, false},
	} {
		principal := directory.Principal{Name: "alice", Epoch: test.epoch, Grants: []directory.Grant{{Level: directory.AccessWrite}}}
		current := &directory.Directory{
			FeatureLevel: directory.FeatureLevelCheckedState, RootRecovery: &directory.Recovery{LostThrough: test.recoveredAt},
			Access: directory.Access{Epoch: 1, Principals: []directory.Principal{principal}},
		}
		caller := &Caller{
			guard:    &Guard{getDirectory: func() *directory.Directory { return current }},
			identity: certificates.Identity{Role: certificates.RoleClient, Name: "alice"},
		}
		isRefused := false
		operations := []*cutlinev1.Operation{{Type: test.operationType, Key: []byte("key"), Deadline: test.deadline}}
		admitted := caller.AdmitOperations(operations, func(result *cutlinev1.Result) {
			isRefused = result.Error.Code == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
		})
		if isRefused != test.isRefused || (len(admitted) == 0) != test.isRefused {
			t.Errorf("%s: isRefused is %t, with %d admitted operations; expected %t", name, isRefused, len(admitted), test.isRefused)
		}
	}
}
