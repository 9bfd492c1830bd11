package certificates

import (
	"crypto/x509"
	"net/url"
	"testing"
	"time"
)

func TestKnownBugNodeCertificateFromClockAheadOutlivesDecommission(t *testing.T) {
	issuedAt := time.Now()
	revocations := Revocations{"node": issuedAt.Add(time.Minute).UnixMicro()}
	for issuerLead, expected := range map[time.Duration]bool{0: true, 2 * time.Minute: false} {
		certificate := &x509.Certificate{URIs: []*url.URL{encodeIssueTime(issuedAt.Add(issuerLead))}}
		if actual := revocations.IsRevoked("node", GetIssueTime(certificate)); actual != expected {
			t.Errorf("with the clock of the issuer %v ahead, IsRevoked is %v", issuerLead, actual)
		}
	}
}
