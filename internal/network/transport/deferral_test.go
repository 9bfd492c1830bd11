//go:build linux

package transport

import (
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// deferringNode is a receiver whose rounds start only when the test says so.
type deferringNode struct {
	*testNode
	t      *testing.T
	source *testNode
	// finished receives a value after each round. continues decides whether another follows.
	finished, continues chan bool
}

func startDeferring(t *testing.T, sourceRegion string) *deferringNode {
	source, destination := startPair(t)
	destination.SetNodes([]directory.Node{{ID: 1, PeerAddress: source.getAddress(), Region: sourceRegion}, {ID: 2, Region: "own"}})
	n := &deferringNode{testNode: destination, t: t, source: source, finished: make(chan bool, 1), continues: make(chan bool, 1)}
	if !n.DeferReceipt(time.Hour, n.finishRound) {
		t.Fatal("DeferReceipt failed")
	}
	checkDelivery(t, source, destination, LaneControl, "before the connection waits for a round")
	return n
}

func (n *deferringNode) finishRound() {
	if <-n.continues {
		n.DeferReceipt(time.Hour, n.finishRound)
	}
	n.finished <- true
}

func (n *deferringNode) runRound(hasSuccessor bool) {
	n.continues <- hasSuccessor
	n.deferral.alarm.Set(0)
	receiveValue(n.t, n.finished)
}

func (n *deferringNode) countWaiting() int {
	n.deferral.mutex.Lock()
	defer n.deferral.mutex.Unlock()
	return len(n.deferral.waiting)
}

func startWaiting(t *testing.T) *deferringNode {
	n := startDeferring(t, "other")
	waitUntil(t, "the connection waits for a round", func() bool { return n.countWaiting() == 1 })
	return n
}

func TestRemoteControlMessageWaitsForRound(t *testing.T) {
	n := startWaiting(t)
	n.source.Send(2, LaneControl, nil, []byte("deferred"))
	checkDelivery(t, n.source, n.testNode, LaneClient, "not deferred")
	if len(n.messages) != 0 {
		t.Fatal("a control message was delivered before its round")
	}
	waitUntil(t, "a round has delivered the message", func() bool {
		n.runRound(true)
		return len(n.messages) == 1
	})
	receiveValue(t, n.messages)
	n.runRound(false)
	checkDelivery(t, n.source, n.testNode, LaneControl, "after the last round")
}

func TestRegionalControlMessageIsNotDeferred(t *testing.T) {
	n := startDeferring(t, "own")
	checkDelivery(t, n.source, n.testNode, LaneControl, "second")
	checkDelivery(t, n.source, n.testNode, LaneControl, "third")
}

func TestSilentConnectionLeavesRounds(t *testing.T) {
	n := startWaiting(t)
	for round := range maxEmptyRoundCount {
		if n.countWaiting() != 1 {
			t.Fatalf("the connection left after %d empty rounds, expected %d", round, maxEmptyRoundCount)
		}
		n.runRound(true)
	}
	checkDelivery(t, n.source, n.testNode, LaneControl, "without a round")
}

func TestRoundsDeliverLargeMessageAndDisconnect(t *testing.T) {
	n, content := startWaiting(t), strings.Repeat("x", 8<<20)
	n.source.Send(2, LaneControl, nil, []byte(content))
	waitUntil(t, "the large message is delivered", func() bool {
		n.runRound(true)
		return len(n.messages) == 1
	})
	if actual := receiveValue(t, n.messages); string(actual.content) != content {
		t.Fatalf("received %d bytes that differ from the %d sent", len(actual.content), len(content))
	}
	_ = n.source.Close()
	waitUntil(t, "the disconnect is reported", func() bool {
		n.runRound(true)
		return len(n.disconnects) == 1
	})
}

func TestCloseEndsWaitForRound(t *testing.T) {
	n := startWaiting(t)
	if err := n.Close(); err != nil || n.DeferReceipt(0, func() {}) {
		t.Fatalf("Close returned %v, or DeferReceipt succeeded after it", err)
	}
}
