package certificates

import (
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A certificate has the generation that its identity had at its issue, in the URI cutline:generation:NUMBER, or 0.
// The list of authorities revokes the lower generations of an identity with a line outside its PEM blocks, which
// other readers ignore (RFC 7468, section 2). No clock is involved.
const (
	generationPrefix = "generation:"
	// generationKeyword starts a line "cutline-generation ROLE NAME NUMBER".
	generationKeyword = "cutline-generation"
)

var errSuperseded = errors.New("the certificate was revoked by `cutline certs --revoke-previous`")

// generationTable holds the lowest valid generation of each identity that has revoked certificates.
type generationTable map[Identity]int64

// parseGenerations reads the table from content, that of the list of authorities at path.
func parseGenerations(path, content string) (generationTable, error) {
	table := generationTable{}
	for line := range strings.Lines(content) {
		fields := strings.Fields(line)
		if len(fields) == 0 || fields[0] != generationKeyword {
			continue
		}
		if len(fields) == 4 {
			identity := Identity{Role(fields[1]), fields[2]}
			generation, err := strconv.ParseUint(fields[3], 10, 32)
			isKnownRole := identity.Role == RoleNode || identity.Role == RoleClient
			if err == nil && isKnownRole && cutlinev1.ValidatePrincipal(identity.Name) == nil {
				table[identity] = max(table[identity], int64(generation))
				continue
			}
		}
		return nil, fmt.Errorf("%s: line %.200q must have the form \"%s ROLE NAME NUMBER\"", path, line, generationKeyword)
	}
	return table, nil
}

// encodeAuthorities returns a list of authorities. The table is first, so that a truncated copy that lacks a part
// of it is unusable.
func (t generationTable) encodeAuthorities(authorities ...*x509.Certificate) (encoded []byte) {
	compareIdentities := func(left, right Identity) int { return strings.Compare(left.String(), right.String()) }
	for _, identity := range slices.SortedFunc(maps.Keys(t), compareIdentities) {
		encoded = fmt.Appendf(encoded, "%s %s %s %d\n", generationKeyword, identity.Role, identity.Name, t[identity])
	}
	return append(encoded, encodeCertificates(authorities...)...)
}

// checkCertificate returns errSuperseded if t revokes certificate.
func (t generationTable) checkCertificate(certificate *x509.Certificate) error {
	if len(t) == 0 {
		return nil
	}
	identity, err := parseIdentity(certificate)
	if generation, _ := findStatedNumber(certificate, generationPrefix); err == nil && generation < t[identity] {
		return fmt.Errorf("%w: %v: %w", errWrongIdentity, identity, errSuperseded)
	}
	return nil
}
