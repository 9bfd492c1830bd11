package certificates

import (
	"crypto/x509"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// A certificate identifies its cluster by its authority. If one authority serves several clusters, the certificate
// names one of them in the URI cutline:cluster:ID.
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

// NeedsClusterID reports whether only an ID can identify the cluster at endpoints: TLS is off, and some endpoint is
// outside loopback, where the address of a dead node can pass to a node of another cluster.
func (f Files) NeedsClusterID(endpoints []string) bool {
	return !f.IsSet() && slices.ContainsFunc(endpoints, func(endpoint string) bool {
		host, _, _ := net.SplitHostPort(endpoint)
		address, _ := netip.ParseAddr(host)
		return host != "" && host != "localhost" && !address.IsLoopback()
	})
}
