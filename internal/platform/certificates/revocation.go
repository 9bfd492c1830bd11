package certificates

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A node's certificate states its incarnation in a subject alternative name: the URI cutline:issued-at:NUMBER. By default
// that is its issue time in Unix microseconds. A decommission leaves only one incarnation of the name valid. Nobody
// knows that number in advance, so no earlier certificate has it, whatever the clock of its issuer said.
const (
	issueTimeScheme = "cutline"
	issueTimePrefix = "issued-at:"
)

// ErrRevoked is the reason for refusing a certificate for which IsPeerRevoked is true.
var ErrRevoked = errors.New("the certificate was issued before its node was decommissioned, or lacks its next incarnation")

// Revocations holds the last decommission of each name of a node. directory.CollectRevocations builds it.
type Revocations map[string]struct {
	NextIncarnation int64
	// PermitsLaterTimes is set for a decommission by v0.3 or earlier, whose name is in use again.
	PermitsLaterTimes bool
}

// CheckCertificate returns an error that wraps ErrRevoked if a certificate of nodeName is revoked. issuedAt is its
// GetIssueTime.
func (r Revocations) CheckCertificate(nodeName string, issuedAt int64) error {
	last, isFound := r[nodeName]
	if !isFound || issuedAt == last.NextIncarnation || last.PermitsLaterTimes && issuedAt > last.NextIncarnation {
		return nil
	}
	return fmt.Errorf("%w; issue a new one with `cutline certs node %s --host ... --incarnation %d`",
		ErrRevoked, nodeName, last.NextIncarnation)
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

// GetIssueTime returns the incarnation of certificate, which is positive. It is NotBefore if certificate states none.
func GetIssueTime(certificate *x509.Certificate) int64 {
	issuedAt, isStated := findStatedNumber(certificate, issueTimePrefix)
	if !isStated {
		issuedAt = certificate.NotBefore.UnixMicro()
	}
	return max(issuedAt, 1)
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

// CheckPeerRevocation returns an error that wraps ErrRevoked if the other side of a connection has a revoked
// certificate of a node.
func (s *Store) CheckPeerRevocation(state tls.ConnectionState) error {
	if len(state.VerifiedChains) == 0 {
		return nil
	}
	return s.checkRevocation(state.VerifiedChains[0][0])
}

// IsPeerRevoked reports whether CheckPeerRevocation fails.
func (s *Store) IsPeerRevoked(state tls.ConnectionState) bool {
	return s.CheckPeerRevocation(state) != nil
}

func (s *Store) checkRevocation(certificate *x509.Certificate) error {
	if identity, err := parseIdentity(certificate); err == nil && identity.Role == RoleNode {
		return s.revoked.Load().revocations.CheckCertificate(identity.Name, GetIssueTime(certificate))
	}
	return nil
}

// getIncarnationFile is separate from the files of the node, because those are moved to it.
func (a Authority) getIncarnationFile(nodeName string) string {
	return filepath.Join(string(a), "incarnation-"+nodeName)
}

// SetIncarnation makes all further certificates of nodeName state incarnation.
func (a Authority) SetIncarnation(nodeName string, incarnation int64) error {
	if err := cutlinev1.ValidatePrincipal(nodeName); err != nil {
		return err
	}
	if incarnation <= 0 {
		return fmt.Errorf("the incarnation is %d; it must be positive", incarnation)
	}
	return replaceFile(a.getIncarnationFile(nodeName), fmt.Appendln(nil, incarnation), 0o644)
}

// readIncarnation returns the value of SetIncarnation, or else the time.
func (a Authority) readIncarnation(nodeName string) (int64, error) {
	content, err := readFile(a.getIncarnationFile(nodeName))
	if errors.Is(err, fs.ErrNotExist) {
		return time.Now().UnixMicro(), nil
	} else if err != nil {
		return 0, err
	}
	incarnation, err := strconv.ParseInt(strings.TrimSpace(content), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", a.getIncarnationFile(nodeName), err)
	}
	return incarnation, nil
}
