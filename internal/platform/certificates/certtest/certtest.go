// Package certtest issues certificates for tests.
package certtest

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/certificates"
)

// Authority fails its test on any error.
type Authority struct {
	certificates.Authority
	T testing.TB
}

// NewAuthority creates an authority in a temporary directory.
func NewAuthority(t testing.TB) Authority {
	a := Authority{certificates.Authority(t.TempDir()), t}
	a.Require(a.Create(time.Hour))
	return a
}

// Require takes the results of a method of certificates.Authority.
func (a Authority) Require(_ *x509.Certificate, err error) {
	a.T.Helper()
	if err != nil {
		a.T.Fatal(err)
	}
}

// IssueFiles creates or renews a certificate.
func (a Authority) IssueFiles(role certificates.Role, name string) certificates.Files {
	a.T.Helper()
	identity := certificates.Identity{Role: role, Name: name}
	a.Require(a.Issue(identity, nil, time.Hour))
	return a.GetFiles(identity)
}

// IssueStore is IssueFiles, and loads the files.
func (a Authority) IssueStore(role certificates.Role, name string) *certificates.Store {
	a.T.Helper()
	store, err := certificates.Load(a.IssueFiles(role, name))
	a.Require(nil, err)
	return store
}

// IssueState returns the state of an accepted connection from a new certificate.
func (a Authority) IssueState(role certificates.Role, name string) tls.ConnectionState {
	a.T.Helper()
	config := a.IssueStore(role, name).NewClientConfig("localhost:1", "")
	own, err := config.GetClientCertificate(nil)
	a.Require(nil, err)
	chains, err := own.Leaf.Verify(x509.VerifyOptions{Roots: config.RootCAs, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	a.Require(nil, err)
	return tls.ConnectionState{VerifiedChains: chains}
}
