package transport

import (
	"crypto/tls"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/certificates/certtest"
)

func startTLSNode(t *testing.T, id directory.NodeID, store *certificates.Store) *testNode {
	node := &testNode{
		TCP:      NewTCP(openListener(t, "127.0.0.1:0"), slog.New(slog.DiscardHandler)),
		messages: make(chan receivedMessage, 1<<15), disconnects: make(chan directory.NodeID, 1),
	}
	node.EnableTLS(store)
	node.Start(testClusterID, id, node)
	t.Cleanup(func() { _ = node.Close() })
	return node
}

func describeNodes(first, second *testNode) []directory.Node {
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
		acceptor.SetNodes(describeNodes(dialer, acceptor))
		dialer.SetNodes(describeNodes(dialer, acceptor))
		if _, err := dialer.findPeer(2).senders[LaneControl].dialPeer(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the dial ended with %v; expected %q", err, expected)
		}
	}

	dialer, impostor := startTLSNode(t, 1, authority.IssueStore(certificates.RoleNode, "n1")), startTLSNode(t, 2, authority.IssueStore(certificates.RoleNode, "n3"))
	dialer.SetNodes(describeNodes(dialer, impostor))
	if _, err := dialer.findPeer(2).senders[LaneControl].dialPeer(t.Context()); err == nil || !strings.Contains(err.Error(), `node "n3" cannot act as node "n2"`) {
		t.Errorf("the dial of another node ended with %v", err)
	}

	// The dialer trusts the acceptor, but not the reverse.
	config := dialer.certificates.NewClientConfig(acceptor.getAddress(), "n2")
	config.GetClientCertificate = foreign.NewClientConfig("", "").GetClientCertificate
	if err := offerHandshake(tls.Client(dialNode(t, acceptor), config), hello{testClusterID, 1, 2, LaneControl}); !certificates.IsRejection(err) {
		t.Errorf("the handshake with a foreign certificate ended with %v", err)
	}
}

func TestUnknownSourceIsCheckedOnceItIsKnown(t *testing.T) {
	authority := certtest.NewAuthority(t)
	impostor, acceptor := startTLSNode(t, 1, authority.IssueStore(certificates.RoleNode, "n3")), startTLSNode(t, 2, authority.IssueStore(certificates.RoleNode, "n2"))
	impostor.SetNodes(describeNodes(impostor, acceptor))
	checkDelivery(t, impostor, acceptor, LaneControl, "from a node that has just joined")
	acceptor.SetNodes(describeNodes(impostor, acceptor))
	impostor.Send(2, LaneControl, nil, []byte("as another node"))
	if receiveValue(t, impostor.disconnects); len(acceptor.messages) > 0 {
		t.Fatal("the message of a node with another's ID was delivered")
	}
}

func TestRotationOfTheAuthorityCausesNoDisconnect(t *testing.T) {
	authority := certtest.NewAuthority(t)
	first, second := startTLSNode(t, 1, authority.IssueStore(certificates.RoleNode, "n1")), startTLSNode(t, 2, authority.IssueStore(certificates.RoleNode, "n2"))
	first.SetNodes(describeNodes(first, second))
	second.SetNodes(describeNodes(first, second))
	checkDelivery(t, first, second, LaneControl, "before")
	getInbound := func() any {
		second.mutex.Lock()
		defer second.mutex.Unlock()
		return second.inbound[inboundKey{1, LaneControl}]
	}
	for _, step := range []func(){
		func() { authority.Require(authority.Rotate(time.Hour)) },
		func() {
			authority.IssueFiles(certificates.RoleNode, "n1")
			authority.IssueFiles(certificates.RoleNode, "n2")
		},
		func() { authority.Require(authority.RemovePrevious()) },
	} {
		previous := getInbound()
		step()
		authority.Require(nil, second.certificates.Reload())
		authority.Require(nil, first.certificates.Reload())
		waitUntil(t, "the connection is renewed", func() bool { return getInbound() != previous })
		checkDelivery(t, first, second, LaneControl, "after a step")
	}
	if len(first.disconnects)+len(second.disconnects) > 0 {
		t.Fatal("a renewal was reported as a disconnect")
	}

	// A node that keeps a certificate of a removed authority loses its connection.
	authority.Require(authority.Rotate(time.Hour))
	authority.Require(authority.RemovePrevious())
	authority.IssueFiles(certificates.RoleNode, "n2")
	authority.Require(nil, second.certificates.Reload())
	receiveValue(t, second.disconnects)
}
