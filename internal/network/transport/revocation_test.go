package transport

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/certificates/certtest"
)

func TestRevokedCertificateLosesItsPeerConnections(t *testing.T) {
	authority := certtest.NewAuthority(t)
	revokedStore := authority.IssueStore(certificates.RoleNode, "n1")
	removed := startTLSNode(t, 1, revokedStore)
	member := startTLSNode(t, 2, authority.IssueStore(certificates.RoleNode, "n2"))
	nodes := describePair(removed, member)
	removed.SetNodes(nodes)
	member.SetNodes(nodes)
	checkDelivery(t, removed, member, LaneLiveness, "inbound")
	checkDelivery(t, member, removed, LaneLiveness, "outbound")

	nodes[0].Retired = true
	nodes[0].Decommissioning = true
	nodes[0].RevokedAt = time.Now().UnixMicro()
	member.SetNodes(nodes)
	waitUntil(t, "the connection is closed", func() bool {
		return removed.getLivenessConnection(2) == nil && member.getLivenessConnection(1) == nil
	})
	if err := member.dialPeer(t, 1); !errors.Is(err, certificates.ErrRevoked) {
		t.Errorf("the dial of the removed node ended with %v; expected %v", err, certificates.ErrRevoked)
	}
	if err := removed.dialPeer(t, 2); !errors.Is(err, errDecommissioned) || len(removed.tcp.GetDecommissionSignal()) == 0 {
		t.Errorf("the dial by the removed node ended with %v; expected %v and a signal", err, errDecommissioned)
	}

	// Node 3 has the name of node 1.
	misconfigured := startTLSNode(t, 3, revokedStore)
	misconfigured.SetNodes(nodes)
	err := misconfigured.dialPeer(t, 2)
	if err == nil || !strings.Contains(err.Error(), certificates.ErrRevoked.Error()) {
		t.Errorf("the dial under another node ID ended with %v; expected %v", err, certificates.ErrRevoked)
	}
	successor := startTLSNode(t, 3, authority.IssueStore(certificates.RoleNode, "n1"))
	successor.SetNodes(nodes)
	checkDelivery(t, successor, member, LaneLiveness, "with a new certificate")
}
