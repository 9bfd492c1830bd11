package state

import (
	"fmt"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestNamespaceChangesApplyOnceAndInOrder(t *testing.T) {
	const succeeded = cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED
	initial := newDirectory(2)
	initial.FeatureLevel = directory.FeatureLevelNamespaces
	initial.Rules = []directory.Rule{{Region: "r00", ReplicaCount: 3}}
	root := New(initial)
	newCreation := func(id uint64) *NamespaceChange {
		created := &directory.Namespace{Name: "a", ID: id, State: directory.NamespaceLoading, SourcePrefix: "2f"}
		return &NamespaceChange{Create: created, HomeRegion: "r00"}
	}
	grants := []*cutlinev1.Grant{
		{Principal: "user", Prefix: []byte("other"), Level: cutlinev1.AccessLevel_ACCESS_LEVEL_READ},
		{Principal: "user", Prefix: []byte("~cutline/etcd/r00/0000000000000007/"), Level: cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN},
	}
	access := &AccessChange{AuthorID: directory.AdminPrincipalID, Request: &cutlinev1.UpdateAccessRequest{
		Grants: grants, DefaultNamespaces: []*cutlinev1.DefaultNamespace{{Principal: "user", Namespace: "a"}},
	}}
	assertEqual(t, "code", applyChange(t, root, 1, Change{ID: RequestID{100}, Access: access}), succeeded)
	for index, step := range []struct {
		requestID uint64
		change    *NamespaceChange
		code      cutlinev1.ErrorCode
		state     directory.NamespaceState
	}{
		{1, newCreation(7), succeeded, directory.NamespaceLoading},
		{1, newCreation(7), succeeded, directory.NamespaceLoading},
		{2, newCreation(8), cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, directory.NamespaceLoading},
		{3, &NamespaceChange{Open: 7}, succeeded, directory.NamespaceOpen},
		{4, &NamespaceChange{Remove: 7}, cutlinev1.ErrorCode_ERROR_CODE_INVALID, directory.NamespaceOpen},
		{5, &NamespaceChange{StartDeletion: 7, AuthorID: 2}, cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, directory.NamespaceOpen},
		{6, &NamespaceChange{StartDeletion: 7}, succeeded, directory.NamespaceDeleting},
		{7, &NamespaceChange{Open: 7}, cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, directory.NamespaceDeleting},
		{8, &NamespaceChange{Remove: 7}, succeeded, 0},
		{1, newCreation(7), succeeded, 0},
		{9, &NamespaceChange{Remove: 7}, succeeded, 0},
	} {
		code := applyChange(t, root, 1, Change{ID: RequestID{step.requestID}, Namespace: step.change})
		assertEqual(t, fmt.Sprint("code of step ", index), code, step.code)
		root = reloadState(t, root)
		var state directory.NamespaceState
		if namespace := root.Directory.FindNamespace("a"); namespace != nil {
			state = namespace.State
		}
		assertEqual(t, fmt.Sprint("state after step ", index), state, step.state)
	}
	assertEqual(t, "rule", root.Directory.Rules[1], directory.Rule{Prefix: []byte("~cutline/etcd/r00/"), Region: "r00"})
	principal := root.Directory.Access.Principals[0]
	assertEqual(t, "grants", principal.Grants, []directory.Grant{{Prefix: []byte("other"), Level: directory.AccessRead}})
	assertEqual(t, "default namespace", principal.DefaultNamespace.Name, "a")
}

func TestNewNamespaceKeepsVoterRegionsOfItsPrefix(t *testing.T) {
	regions := []string{"r00", "r01", "r02"}
	for _, prefix := range []string{"~cutline/", "~cutline/etcd/r00/"} {
		initial := newDirectory(2)
		initial.FeatureLevel = directory.FeatureLevelVoterRules
		initial.Rules = []directory.Rule{{Region: "r00", ReplicaCount: 3}, {Prefix: []byte(prefix), VoterRegions: regions}}
		root := New(initial)
		created := &directory.Namespace{Name: "a", ID: 7, State: directory.NamespaceOpen}
		change := Change{ID: RequestID{1}, Namespace: &NamespaceChange{Create: created, HomeRegion: "r00"}}
		assertEqual(t, "code", applyChange(t, root, 1, change), cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED)
		rule := root.Directory.ResolveRule(root.Directory.FindNamespaceByID(created.ID).GetPrefix())
		assertEqual(t, "the voter regions under "+prefix, fmt.Sprint(rule.VoterRegions), fmt.Sprint(regions))
	}
}

func TestReusedNameStartsAboveEarlierRevisions(t *testing.T) {
	const createdAt = 1000
	// The earlier level is that of stored logs, which must replay unchanged.
	for level, expected := range map[directory.FeatureLevel]int64{
		directory.FeatureLevelAuditLog: createdAt, directory.FeatureLevelCorrectedApply: -createdAt,
	} {
		initial := newDirectory(2)
		initial.FeatureLevel = level
		initial.Rules = []directory.Rule{{Region: "r00", ReplicaCount: 3}}
		root := New(initial)
		newCreation := func(name string, id uint64) *NamespaceChange {
			created := &directory.Namespace{Name: name, ID: id, State: directory.NamespaceOpen, CreatedAt: createdAt}
			return &NamespaceChange{Create: created, HomeRegion: "r00"}
		}
		changes := []*NamespaceChange{newCreation("a", 7), {StartDeletion: 7}, {Remove: 7}, newCreation("a", 8), newCreation("b", 9)}
		for index, change := range changes {
			code := applyChange(t, root, 1, Change{ID: RequestID{uint64(index + 1)}, Namespace: change})
			assertEqual(t, fmt.Sprint("code of change ", index), code, cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED)
			root = reloadState(t, root)
		}
		assertEqual(t, "CreatedAt of the reused name", root.Directory.FindNamespace("a").CreatedAt, expected)
		assertEqual(t, "CreatedAt of the new name", root.Directory.FindNamespace("b").CreatedAt, int64(createdAt))
		assertEqual(t, "whether the removal has a name", root.Directory.NamespaceRemovals[0].Name != "", expected < 0)
	}
}
