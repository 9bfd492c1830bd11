package directory

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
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
	var rules Access
	for index, step := range []struct {
		authorID uint32
		request  *cutlinev1.UpdateAccessRequest
		expected string
	}{
		{AdminPrincipalID, buildGrantRequest("team", "dns/", levelAdmin), "UNSPECIFIED"},
		{teamID, buildGrantRequest("service", "dns/a/", levelRead), "UNSPECIFIED"},
		{teamID, buildGrantRequest("team", "dns", levelAdmin), "PERMISSION_DENIED"},
		{teamID, partlyDenied, "PERMISSION_DENIED"},
		{teamID, limit, "PERMISSION_DENIED"},
		{serviceID, buildGrantRequest("service", "dns/a/", levelAdmin), "PERMISSION_DENIED"},
		{0, buildGrantRequest("other", "", levelRead), "PERMISSION_DENIED"},
		{99, buildGrantRequest("other", "", levelRead), "PERMISSION_DENIED"},
		{AdminPrincipalID, limit, "UNSPECIFIED"},
		{AdminPrincipalID, buildGrantRequest("admin", "", levelNone), "INVALID"},
		{AdminPrincipalID, buildGrantRequest("*", "", levelRead), "INVALID"},
		{AdminPrincipalID, buildGrantRequest("other", "", 4), "INVALID"},
		{AdminPrincipalID, nil, "INVALID"},
		{AdminPrincipalID, buildGrantRequest("team", "dns", levelNone), "NOT_FOUND"},
		{AdminPrincipalID, buildGrantRequest("unknown", "dns/", levelNone), "NOT_FOUND"},
		{AdminPrincipalID, buildGrantRequest("team", "dns/", levelNone), "UNSPECIFIED"},
		// A node that has not yet learned of the revocation may forward this.
		{teamID, buildGrantRequest("team", "dns/", levelAdmin), "PERMISSION_DENIED"},
		{AdminPrincipalID, buildGrantRequest("last", "", levelRead), "UNSPECIFIED"},
	} {
		before := fmt.Sprint(rules)
		next, err := rules.Update(step.authorID, step.request)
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
	var rules Access
	for index := 0; ; index++ {
		request := new(cutlinev1.UpdateAccessRequest)
		for range 200 {
			request.Grants = append(request.Grants, &cutlinev1.Grant{
				Principal: fmt.Sprint("p", index), Prefix: fmt.Appendf(make([]byte, 4000), "%d", len(request.Grants)), Level: levelRead,
			})
		}
		next, err := rules.Update(AdminPrincipalID, request)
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
