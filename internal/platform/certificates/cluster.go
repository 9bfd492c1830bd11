package certificates

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// An authority can serve several clusters. A certificate names one of them in the URI cutline:cluster:ID.
const clusterPrefix = "cluster:"

var clusterIDPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

func encodeClusterID(clusterID string) (*url.URL, error) {
	if !clusterIDPattern.MatchString(clusterID) {
		return nil, fmt.Errorf("cluster ID %.100q must have 1 to 64 letters, digits, _ or -", clusterID)
	}
	return &url.URL{Scheme: issueTimeScheme, Opaque: clusterPrefix + clusterID}, nil
}

// GetClusterID returns the cluster that certificate names, or "".
func GetClusterID(certificate *x509.Certificate) string {
	for _, uri := range certificate.URIs {
		if clusterID, hasPrefix := strings.CutPrefix(uri.Opaque, clusterPrefix); hasPrefix && uri.Scheme == issueTimeScheme {
			return clusterID
		}
	}
	return ""
}

// SelectClusterID returns configuredID, or else the cluster that the certificate of s names, or else "". It fails if the
// two differ. s may be nil.
func (s *Store) SelectClusterID(configuredID string) (string, error) {
	if s == nil {
		return configuredID, nil
	}
	switch statedID := GetClusterID(s.current.Load().certificate.Leaf); {
	case statedID == "":
		return configuredID, nil
	case configuredID != "" && configuredID != statedID:
		return "", fmt.Errorf("the cluster ID is %.100q, but %s is a certificate of cluster %q", configuredID, s.files.CertFile, statedID)
	default:
		return statedID, nil
	}
}

// getClusterFile is separate from the files of identity, because those are moved to their holder.
func (a Authority) getClusterFile(identity Identity) string {
	return strings.TrimSuffix(a.GetFiles(identity).CertFile, ".crt") + ".cluster"
}

// SetClusterID makes all further certificates of identity name clusterID, or no cluster if that is empty.
func (a Authority) SetClusterID(identity Identity, clusterID string) error {
	if err := cutlinev1.ValidatePrincipal(identity.Name); err != nil {
		return err
	}
	if _, err := encodeClusterID(clusterID); err != nil && clusterID != "" {
		return err
	}
	return replaceFile(a.getClusterFile(identity), fmt.Appendln(nil, clusterID), 0o644)
}

// readClusterURIs returns the URI for the value of SetClusterID, if there is one.
func (a Authority) readClusterURIs(identity Identity) ([]*url.URL, error) {
	content, err := readFile(a.getClusterFile(identity))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	clusterID := strings.TrimSpace(content)
	if clusterID == "" {
		return nil, nil
	}
	stated, err := encodeClusterID(clusterID)
	return []*url.URL{stated}, err
}

// NeedsClusterID reports whether one of endpoints is outside loopback, where the address of a dead node can pass to a
// node of another cluster. That cluster can have the same authority.
func NeedsClusterID(endpoints ...string) bool {
	return slices.ContainsFunc(endpoints, func(endpoint string) bool {
		host, _, _ := net.SplitHostPort(endpoint)
		address, _ := netip.ParseAddr(host)
		return host != "" && host != "localhost" && !address.IsLoopback()
	})
}
