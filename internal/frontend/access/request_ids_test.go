package access

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
)

func TestRequestIDsAreScopedByName(t *testing.T) {
	scopeRequestID := func(principal directory.Principal) string {
		rules := &directory.Access{Principals: []directory.Principal{principal}}
		identity := certificates.Identity{Role: certificates.RoleClient, Name: principal.Name}
		requestID := []byte("0123456789abcdef")
		newRights(identity, rules.GetID(0), rules).ScopeRequestID(requestID)
		return string(requestID)
	}
	first := scopeRequestID(directory.Principal{Name: "alice", IsScopedByName: true})
	if recovered := scopeRequestID(directory.Principal{Name: "alice", Epoch: 1, IsScopedByName: true}); recovered != first {
		t.Errorf("the request ID is %x under a new principal ID; expected %x", recovered, first)
	}
	// The name of the second has the bytes of the ID of carol.
	for _, other := range []directory.Principal{{Name: "bob", IsScopedByName: true}, {Name: "\x02\x00\x00\x00", IsScopedByName: true}} {
		if scoped := scopeRequestID(other); scoped == first || scoped == scopeRequestID(directory.Principal{Name: "carol"}) {
			t.Errorf("principal %q has the request ID %x of another", other.Name, scoped)
		}
	}
}
