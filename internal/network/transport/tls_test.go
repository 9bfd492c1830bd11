package transport

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/certificates/certtest"
)

func startTLSNode(t *testing.T, id directory.NodeID, store *certificates.Store) *testNode {
	return startNodeWithStore(t, id, "127.0.0.1:0", store)
}

func describePair(first, second *testNode) []directory.Node {
	return []directory.Node{{ID: 1, Name: "n1", PeerAddress: first.getAddress()}, {ID: 2, Name: "n2", PeerAddress: second.getAddress()}}
}

func TestCertificateMustMatchTheNode(t *testing.T) {
	authority := certtest.NewAuthority(t)
	foreign := certtest.NewAuthority(t).IssueStore(certificates.RoleNode, "n1")
	acceptor := startTLSNode(t, 2, authority.IssueStore(certificates.RoleNode, "n2"))
	for expected, store := range map[string]*certificates.Store{
		`client "n1" cannot act as a node`:  authority.IssueStore(certificates.RoleClient, "n1"),
		`node "n3" cannot act as node "n1"`: authority.IssueStore(certificates.RoleNode, "n3"),
		"unknown authority":                 foreign,
		"read handshake response":           nil,
	} {
		dialer := startTLSNode(t, 1, store)
		acceptor.SetNodes(describePair(dialer, acceptor))
		dialer.SetNodes(describePair(dialer, acceptor))
		if err := dialer.dialPeer(t, 2); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the dial ended with %v; expected %q", err, expected)
		}
	}

	dialer, impostor := startTLSNode(t, 1, authority.IssueStore(certificates.RoleNode, "n1")), startTLSNode(t, 2, authority.IssueStore(certificates.RoleNode, "n3"))
	dialer.SetNodes(describePair(dialer, impostor))
	if err := dialer.dialPeer(t, 2); err == nil || !strings.Contains(err.Error(), `node "n3" cannot act as node "n2"`) {
		t.Errorf("the dial of another node ended with %v", err)
	}

	// The dialer trusts the acceptor, but not the reverse.
	config := dialer.tcp.certificates.NewClientConfig(acceptor.getAddress(), "n2")
	config.GetClientCertificate = foreign.NewClientConfig("", "").GetClientCertificate
	if err := offerHandshake(tls.Client(dialNode(t, acceptor), config), Local{}, Hello{testClusterID, 1, 2, channelLiveness}); !certificates.IsRejection(err) {
		t.Errorf("the handshake with a foreign certificate ended with %v", err)
	}
}

// startImpostor connects node n3 under the ID of n1, before the acceptor learns of n1.
func startImpostor(t *testing.T) (impostor, acceptor *testNode) {
	authority := certtest.NewAuthority(t)
	impostor = startTLSNode(t, 1, authority.IssueStore(certificates.RoleNode, "n3"))
	acceptor = startTLSNode(t, 2, authority.IssueStore(certificates.RoleNode, "n2"))
	impostor.SetNodes(describePair(impostor, acceptor))
	checkDelivery(t, impostor, acceptor, LaneLiveness, "from a node that has just joined")
	acceptor.SetNodes(describePair(impostor, acceptor))
	return impostor, acceptor
}

func TestUnknownSourceIsCheckedOnceItIsKnown(t *testing.T) {
	impostor, acceptor := startImpostor(t)
	impostor.Send(2, Route{Lane: LaneLiveness}, nil, []byte("as another node"))
	if receiveValue(t, impostor.disconnects); len(acceptor.messages) > 0 {
		t.Fatal("the message of a node with another's ID was delivered")
	}
}

func TestUnknownSourceReceivesNoMessageOfAnotherNode(t *testing.T) {
	impostor, acceptor := startImpostor(t)
	acceptor.Send(1, Route{Lane: LaneLiveness}, nil, []byte("for the real node"))
	receiveValue(t, impostor.disconnects)
	if len(impostor.messages) > 0 {
		t.Fatal("a node with another's ID received its message")
	}
}

func TestRotationOfTheAuthorityCausesNoDisconnect(t *testing.T) {
	authority := certtest.NewAuthority(t)
	first, second := startTLSNode(t, 1, authority.IssueStore(certificates.RoleNode, "n1")), startTLSNode(t, 2, authority.IssueStore(certificates.RoleNode, "n2"))
	first.SetNodes(describePair(first, second))
	second.SetNodes(describePair(first, second))
	checkDelivery(t, first, second, LaneLiveness, "before")
	for _, step := range []func(){
		func() { authority.Require(authority.Rotate(time.Hour)) },
		func() {
			authority.IssueFiles(certificates.RoleNode, "n1")
			authority.IssueFiles(certificates.RoleNode, "n2")
		},
		func() { authority.Require(authority.RemovePrevious()) },
	} {
		previous := second.getLivenessConnection(1)
		step()
		authority.Require(nil, second.tcp.certificates.Reload())
		authority.Require(nil, first.tcp.certificates.Reload())
		waitUntil(t, "the connection is renewed", func() bool { return second.getLivenessConnection(1) != previous })
		checkDelivery(t, first, second, LaneLiveness, "after a step")
	}
	if len(first.disconnects)+len(second.disconnects) > 0 {
		t.Fatal("a renewal was reported as a disconnect")
	}

	// A node that keeps a certificate of a removed authority loses its connection.
	authority.Require(authority.Rotate(time.Hour))
	authority.Require(authority.RemovePrevious())
	authority.IssueFiles(certificates.RoleNode, "n2")
	authority.Require(nil, second.tcp.certificates.Reload())
	receiveValue(t, second.disconnects)
}
