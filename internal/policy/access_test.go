package policy

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

const (
	levelNone  = cutlinev1.AccessLevel_ACCESS_LEVEL_NONE
	levelRead  = cutlinev1.AccessLevel_ACCESS_LEVEL_READ
	levelAdmin = cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN
)

func buildGrantRequest(principal, prefix string, level cutlinev1.AccessLevel) *cutlinev1.UpdateAccessRequest {
	return &cutlinev1.UpdateAccessRequest{Grants: []*cutlinev1.Grant{{Principal: principal, Prefix: []byte(prefix), Level: level}}}
}

func TestAccessUpdates(t *testing.T) {
	const teamID, serviceID = 2, 3
	limit := &cutlinev1.UpdateAccessRequest{Limits: []*cutlinev1.RateLimit{{Principal: "service", Rate: 5}}}
	partlyDenied := buildGrantRequest("other", "dns/b/", levelRead)
	partlyDenied.Grants = append(partlyDenied.Grants, &cutlinev1.Grant{Principal: "other", Prefix: []byte("vm/"), Level: levelRead})
	var rules directory.Access
	for index, step := range []struct {
		authorID uint32
		request  *cutlinev1.UpdateAccessRequest
		expected string
	}{
		{directory.AdminPrincipalID, buildGrantRequest("team", "dns/", levelAdmin), "UNSPECIFIED"},
		{teamID, buildGrantRequest("service", "dns/a/", levelRead), "UNSPECIFIED"},
		{teamID, buildGrantRequest("team", "dns", levelAdmin), "PERMISSION_DENIED"},
		{teamID, partlyDenied, "PERMISSION_DENIED"},
		{teamID, limit, "PERMISSION_DENIED"},
		{serviceID, buildGrantRequest("service", "dns/a/", levelAdmin), "PERMISSION_DENIED"},
		{0, buildGrantRequest("other", "", levelRead), "PERMISSION_DENIED"},
		{99, buildGrantRequest("other", "", levelRead), "PERMISSION_DENIED"},
		{directory.AdminPrincipalID, limit, "UNSPECIFIED"},
		{directory.AdminPrincipalID, buildGrantRequest("admin", "", levelNone), "INVALID"},
		{directory.AdminPrincipalID, buildGrantRequest("*", "", levelRead), "INVALID"},
		{directory.AdminPrincipalID, buildGrantRequest("other", "", 4), "INVALID"},
		{directory.AdminPrincipalID, nil, "INVALID"},
		{directory.AdminPrincipalID, buildGrantRequest("team", "dns", levelNone), "NOT_FOUND"},
		{directory.AdminPrincipalID, buildGrantRequest("unknown", "dns/", levelNone), "NOT_FOUND"},
		{directory.AdminPrincipalID, buildGrantRequest("team", "dns/", levelNone), "UNSPECIFIED"},
		// A node that has not yet learned of the revocation may forward this.
		{teamID, buildGrantRequest("team", "dns/", levelAdmin), "PERMISSION_DENIED"},
		{directory.AdminPrincipalID, buildGrantRequest("last", "", levelRead), "UNSPECIFIED"},
	} {
		before := fmt.Sprint(rules)
		next, err := UpdateAccess(&rules, step.authorID, step.request, directory.SupportedFeatureLevel)
		if err.GetCode().String() != "ERROR_CODE_"+step.expected || fmt.Sprint(rules) != before {
			t.Fatalf("step %d ended with %v and left %v of %s; expected %s", index, err, rules, before, step.expected)
		}
		if err == nil {
			rules = next
		}
	}
	var names []string
	for id := range uint32(6) {
		name, isKnown := rules.GetName(id)
		names = append(names, fmt.Sprint(name, ":", isKnown))
	}
	if actual := strings.Join(names, " "); actual != ":true admin:true team:true service:true last:true :false" {
		t.Errorf("the names by ID are %s", actual)
	}
}

func TestAccessSizeIsBounded(t *testing.T) {
	var rules directory.Access
	for index := 0; ; index++ {
		request := new(cutlinev1.UpdateAccessRequest)
		for range 200 {
			request.Grants = append(request.Grants, &cutlinev1.Grant{
				Principal: fmt.Sprint("p", index), Prefix: fmt.Appendf(make([]byte, 4000), "%d", len(request.Grants)), Level: levelRead,
			})
		}
		next, err := UpdateAccess(&rules, directory.AdminPrincipalID, request, directory.SupportedFeatureLevel)
		if err.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE {
			break
		} else if rules = next; err != nil || index > 100 {
			t.Fatalf("update %d ended with %v", index, err)
		}
	}
	if encoded, err := json.Marshal(rules); err != nil || len(encoded) > MaxAccessBytes || len(encoded) < MaxAccessBytes*9/10 {
		t.Fatalf("the largest rules have %d bytes; error %v", len(encoded), err)
	}
}

func TestStoredAccessMatchesAPI(t *testing.T) {
	storedNames := map[int32]string{
		int32(directory.AccessNone):  "ACCESS_LEVEL_NONE",
		int32(directory.AccessRead):  "ACCESS_LEVEL_READ",
		int32(directory.AccessWrite): "ACCESS_LEVEL_WRITE",
		int32(directory.AccessAdmin): "ACCESS_LEVEL_ADMIN",
	}
	if !maps.Equal(storedNames, cutlinev1.AccessLevel_name) {
		t.Errorf("the directory has the levels %v; expected %v", storedNames, cutlinev1.AccessLevel_name)
	}
	if name, _ := new(directory.Access).GetName(directory.AdminPrincipalID); name != cutlinev1.AdminPrincipal {
		t.Errorf("the administrator has the name %q; expected %q", name, cutlinev1.AdminPrincipal)
	}
}

func TestKnownBugNamesWithoutGrantsExhaustPrincipals(t *testing.T) {
	var rules directory.Access
	var err *cutlinev1.Error
	for batch := 0; err == nil && batch < 100; batch++ {
		request := new(cutlinev1.UpdateAccessRequest)
		for index := range cutlinev1.MaxAccessChanges {
			request.Principals = append(request.Principals, fmt.Sprintf("%064d", batch*cutlinev1.MaxAccessChanges+index))
		}
		rules, err = UpdateAccess(&rules, directory.AdminPrincipalID, request, directory.SupportedFeatureLevel)
	}
	if err.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE {
		t.Errorf("principals without grants end with the error %v; expected NO_SPACE", err)
	}
}
