package node

import (
	"fmt"

	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/network/transport"
)

// A link is lossy once it has recently lost minLostPacketCount packets, and those are minLossRatio of its packets.
const (
	minLostPacketCount = 5
	minLossRatio       = 0.005
)

// listRegionalPeers returns the other nodes of the region that are not retired.
func (n *Node) listRegionalPeers() (peers []*directory.Node) {
	nodes := n.GetDirectory().Nodes
	for index := range nodes {
		if other := &nodes[index]; !other.Retired && other.ID != n.endpoint.GetNodeID() && n.endpoint.IsRegional(other.ID) {
			peers = append(peers, other)
		}
	}
	return peers
}

func (n *Node) getPacketLoss(node directory.NodeID) transport.PacketLoss {
	if n.config.GetPacketLoss == nil {
		return transport.PacketLoss{}
	}
	return n.config.GetPacketLoss(node)
}

// getLossRatio returns 0 unless the link with loss is lossy.
func getLossRatio(loss transport.PacketLoss) float64 {
	if loss.LostCount < minLostPacketCount || loss.GetRatio() < minLossRatio {
		return 0
	}
	return loss.GetRatio()
}

func (n *Node) describePacketLoss() string {
	var losses []transport.PacketLoss
	for _, other := range n.listRegionalPeers() {
		losses = append(losses, n.getPacketLoss(other.ID))
	}
	return describeLossyLinks(losses)
}

// describeLossyLinks blames this node if most of the links that it uses are lossy. One link does not show which end is at fault.
func describeLossyLinks(losses []transport.PacketLoss) string {
	var usedCount, lossyCount int
	var ratioSum float64
	for _, loss := range losses {
		if loss.SentCount >= minLostPacketCount {
			usedCount++
		}
		if ratio := getLossRatio(loss); ratio > 0 {
			lossyCount++
			ratioSum += ratio
		}
	}
	if lossyCount < 2 || 2*lossyCount <= usedCount {
		return ""
	}
	return fmt.Sprintf("loses %.1f%% of its packets to %d of %d peers; check its network interface and switch",
		100*ratioSum/float64(lossyCount), lossyCount, usedCount)
}

// findSlowCause returns "" unless the node has a penalty or loses packets. Packet loss alone may earn no penalty.
func (n *Node) findSlowCause(status peer.SpeedStatus) health.SlowCause {
	switch {
	case status.Cause == flow.SlowCPU:
		return health.CauseCPU
	case status.Cause == flow.SlowDisk:
		return health.CauseDisk
	case n.describePacketLoss() != "":
		return health.CausePacketLoss
	case status.HasFailedChannels:
		return health.CauseFailedConnections
	case status.Penalty > 0:
		return health.CauseLinkDelay
	default:
		return ""
	}
}

func (n *Node) buildSpeedReport() health.Speed {
	now, statistics := n.config.Clock.GetElapsed(), n.Gateway.GetStatistics()
	speed := health.Speed{ReadP99: statistics.Reads.GetP99(now), WriteP99: statistics.Writes.GetP99(now), SlowCause: n.findSlowCause(n.GetSpeedStatus())}
	for _, other := range n.listRegionalPeers() {
		if ratio := getLossRatio(n.getPacketLoss(other.ID)); ratio > 0 || n.endpoint.HasSlowLink(other.ID) {
			speed.SlowLinks = append(speed.SlowLinks, health.SlowLink{Peer: other.Name, RoundTrip: n.endpoint.GetRoundTrip(other.ID), LossRatio: ratio})
		}
	}
	return speed
}
