package certificates

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"maps"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// NotBefore is backdated, so a node's certificate has its issue time in a subject alternative name:
// the URI cutline:issued-at:MICROSECONDS.
const (
	issueTimeScheme = "cutline"
	issueTimePrefix = "issued-at:"
)

// ErrRevoked is the reason for refusing a certificate for which IsPeerRevoked is true.
var ErrRevoked = errors.New("the certificate was issued before its node was decommissioned; " +
	"issue a new one with `cutline certs node`")

// Revocations maps the name of a node to the time, in Unix microseconds, through which its
// certificates are revoked.
type Revocations map[string]int64

// IsRevoked reports whether a certificate that was issued to nodeName at issuedAt is revoked.
func (r Revocations) IsRevoked(nodeName string, issuedAt int64) bool {
	revokedAt, isFound := r[nodeName]
	return isFound && issuedAt <= revokedAt
}

// revocationList is one version of the revocations. It is immutable.
type revocationList struct {
	revocations Revocations
	// replaced is closed once a newer version is in use.
	replaced chan struct{}
}

func newRevocationList(revocations Revocations) *revocationList {
	return &revocationList{revocations: revocations, replaced: make(chan struct{})}
}

func encodeIssueTime(issuedAt time.Time) *url.URL {
	return encodeStatedNumber(issueTimePrefix, issuedAt.UnixMicro())
}

func encodeStatedNumber(prefix string, number int64) *url.URL {
	return &url.URL{Scheme: issueTimeScheme, Opaque: prefix + strconv.FormatInt(number, 10)}
}

// findStatedNumber returns the number in the last URI of certificate that encodeStatedNumber gives for prefix.
func findStatedNumber(certificate *x509.Certificate, prefix string) (number int64, isFound bool) {
	for _, uri := range certificate.URIs {
		digits, hasPrefix := strings.CutPrefix(uri.Opaque, prefix)
		stated, err := strconv.ParseInt(digits, 10, 64)
		if uri.Scheme == issueTimeScheme && hasPrefix && err == nil {
			number, isFound = stated, true
		}
	}
	return number, isFound
}

// GetIssueTime returns a positive time in Unix microseconds. It is NotBefore unless certificate states its
// issue time, so the backdating of another tool can revoke a certificate but never exempt one.
func GetIssueTime(certificate *x509.Certificate) int64 {
	issuedAt, isStated := findStatedNumber(certificate, issueTimePrefix)
	if !isStated {
		issuedAt = certificate.NotBefore.UnixMicro()
	}
	return max(issuedAt, 1)
}

// GetOwnIssueTime returns GetIssueTime of the certificate that s now uses, or 0 if s is nil.
func (s *Store) GetOwnIssueTime() int64 {
	if s == nil {
		return 0
	}
	return GetIssueTime(s.current.Load().certificate.Leaf)
}

// SetRevocations replaces the revocations, which ends the contexts of WatchPeer that they cover.
func (s *Store) SetRevocations(revocations Revocations) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.revoked.Load()
	if !maps.Equal(previous.revocations, revocations) {
		s.revoked.Store(newRevocationList(revocations))
		close(previous.replaced)
	}
}

// IsPeerRevoked reports whether the other side of a connection has a revoked certificate of a node.
func (s *Store) IsPeerRevoked(state tls.ConnectionState) bool {
	identity, err := GetPeerIdentity(state)
	if err != nil || identity.Role != RoleNode {
		return false
	}
	return s.revoked.Load().revocations.IsRevoked(identity.Name, GetIssueTime(state.VerifiedChains[0][0]))
}
