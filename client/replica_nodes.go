package client

import (
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
)

const (
	// replicaIdleTimeout is how long an unused connection to a replicaNode stays open.
	replicaIdleTimeout = 30 * time.Second
	// After maxUnreachableCount consecutive failures of nodes that have never served a read, the Client
	// tries no such node for unreachablePeriod. Behind a firewall, a scan would otherwise wait for the
	// timeout of every node.
	maxUnreachableCount = 2
	unreachablePeriod   = time.Minute
)

// replicaNode is a node from which large scans read directly.
type replicaNode struct {
	channel      *grpc.ClientConn
	hasServed    bool
	avoidedUntil time.Duration
}

// replicaNodeSet holds the replicaNodes of a Client by address. It has its own mutex.
type replicaNodeSet struct {
	mutex            sync.Mutex
	nodes            map[string]*replicaNode
	unreachableCount int
	unreachableUntil time.Duration
	isClosed         bool
}

// selectAddress returns one of addresses that has not failed recently, or "".
func (s *replicaNodeSet) selectAddress(addresses []string, now time.Duration) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range rand.Perm(len(addresses)) {
		var node replicaNode
		if known := s.nodes[addresses[index]]; known != nil {
			node = *known
		}
		if now >= node.avoidedUntil && (node.hasServed || now >= s.unreachableUntil) {
			return addresses[index]
		}
	}
	return ""
}

// openNode returns the node at address. Its channel connects on first use.
func (s *replicaNodeSet) openNode(address string, c *Client) (*replicaNode, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, newUnavailable(closedReason)
	}
	if known := s.nodes[address]; known != nil {
		return known, nil
	}
	channel, err := c.openChannel(address, grpc.WithIdleTimeout(replicaIdleTimeout))
	if err != nil {
		return nil, err
	}
	if s.nodes == nil {
		s.nodes = map[string]*replicaNode{}
	}
	s.nodes[address] = &replicaNode{channel: channel}
	return s.nodes[address], nil
}

// recordOutcome notes that a read from node has ended with err.
func (s *replicaNodeSet) recordOutcome(node *replicaNode, err error, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case err == nil:
		node.hasServed = true
		s.unreachableCount = 0
	case node.hasServed:
		node.avoidedUntil = now + demotionPeriod
	case now >= node.avoidedUntil: // Concurrent reads from one node count as one failure.
		node.avoidedUntil = now + unreachablePeriod
		s.unreachableCount++
		if s.unreachableCount >= maxUnreachableCount {
			s.unreachableUntil = now + unreachablePeriod
		}
	}
}

func (s *replicaNodeSet) closeChannels() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	for _, node := range s.nodes {
		_ = node.channel.Close() // It fails only if it is called twice.
	}
}
