package certificates_test

import (
	"os"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/certificates/certtest"
)

func TestRevocationEndsTrustInPreviousCertificatesOfOneIdentity(t *testing.T) {
	for _, role := range []certificates.Role{certificates.RoleClient, certificates.RoleNode} {
		authority := certtest.NewAuthority(t)
		store, other := authority.IssueStore(certificates.RoleNode, "n1"), authority.IssueState(role, "other")
		for range 2 {
			previous := authority.IssueState(role, "leaked")
			trusted := store.WatchPeer(t.Context(), previous)
			if !store.IsPeerTrusted(previous) {
				t.Fatal("a certificate from after the last revocation is not trusted")
			}
			authority.Require(authority.IssueWithOptions(certificates.Identity{Role: role, Name: "leaked"}, nil, time.Hour, certificates.IssueOptions{RevokesPrevious: true}))
			if err := store.Reload(); err != nil {
				t.Fatal(err)
			}
			if store.IsPeerTrusted(previous) || !store.IsPeerTrusted(other) {
				t.Fatalf("the revoked certificate has the trust %t, and another %t", store.IsPeerTrusted(previous), store.IsPeerTrusted(other))
			}
			<-trusted.Done()
			authority.Require(authority.Rotate(time.Hour))
			if err := store.Reload(); err != nil || store.IsPeerTrusted(previous) {
				t.Fatalf("a rotation undoes the revocation, or fails with %v", err)
			}
		}
		content, err := os.ReadFile(authority.GetCAFile())
		if err == nil {
			err = os.WriteFile(authority.GetCAFile(), append([]byte("cutline-generation cutline-client leaked\n"), content...), 0o600)
		}
		if err != nil || store.Reload() == nil {
			t.Fatalf("a malformed revocation was ignored, or not written: %v", err)
		}
	}
}
