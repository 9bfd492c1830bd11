// Package certificates creates, loads and reloads the certificates of mutual TLS.
//
// The common name of a certificate names a node or a principal, and its organizational
// unit tells which. A certificate without such a unit is rejected, so an authority that also
// signs certificates for other purposes gives none of them access.
package certificates

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Role is the organizational unit of a certificate.
type Role string

// The roles.
const (
	RoleNode   Role = "cutline-node"
	RoleClient Role = "cutline-client"
)

var errWrongIdentity = errors.New("wrong certificate")

// Identity is the subject of a certificate.
type Identity struct {
	Role Role
	Name string
}

func (i Identity) String() string {
	if i.Role == RoleNode {
		return fmt.Sprintf("node %q", i.Name)
	}
	return fmt.Sprintf("client %q", i.Name)
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	isNode := slices.Contains(subject.OrganizationalUnit, string(RoleNode))
	if isNode == slices.Contains(subject.OrganizationalUnit, string(RoleClient)) {
		return Identity{}, fmt.Errorf("certificate %.200q must have either OU=%s or OU=%s", subject.String(), RoleNode, RoleClient)
	}
	if err := cutlinev1.ValidatePrincipal(subject.CommonName); err != nil {
		return Identity{}, fmt.Errorf("common name of the certificate: %s", err.Message)
	}
	if isNode {
		return Identity{RoleNode, subject.CommonName}, nil
	}
	return Identity{RoleClient, subject.CommonName}, nil
}

// GetPeerIdentity returns the identity of the other side of a connection whose
// configuration comes from a Store.
func GetPeerIdentity(state tls.ConnectionState) (Identity, error) {
	if len(state.VerifiedChains) == 0 {
		return Identity{}, errors.New("the connection has no verified certificate")
	}
	return parseIdentity(state.VerifiedChains[0][0])
}

// CheckNode returns an error unless the other side of a connection has the certificate of
// the node with name, or of any node if name is empty.
func CheckNode(state tls.ConnectionState, name string) error {
	identity, err := GetPeerIdentity(state)
	switch {
	case err != nil:
		return err
	case identity.Role != RoleNode:
		return fmt.Errorf("%w: %v cannot act as a node", errWrongIdentity, identity)
	case name != "" && identity.Name != name:
		return fmt.Errorf("%w: %v cannot act as node %q", errWrongIdentity, identity, name)
	}
	return nil
}

// IsRejection reports whether err, the failure of a connection, means that one side has
// rejected the other's certificate, or that only one uses TLS.
func IsRejection(err error) bool {
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	_, isNotTLS := errors.AsType[tls.RecordHeaderError](err)
	alert, _ := errors.AsType[*net.OpError](err)
	return isUnverified || isNotTLS || alert != nil && alert.Op == "remote error" || errors.Is(err, errWrongIdentity) ||
		cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED
}
