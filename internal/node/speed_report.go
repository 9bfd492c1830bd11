package node

import (
	"fmt"

	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/model/directory"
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
		if peer := &nodes[index]; !peer.Retired && peer.ID != n.endpoint.GetNodeID() && n.endpoint.IsRegional(peer.ID) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// getLossRatio returns 0 unless the link to peer is lossy. isUsed is set if it has recently carried enough packets for that.
func (n *Node) getLossRatio(peer directory.NodeID) (ratio float64, isUsed bool) {
	if n.config.GetPacketLoss == nil {
		return 0, false
	}
	loss := n.config.GetPacketLoss(peer)
	if loss.LostCount >= minLostPacketCount && loss.GetRatio() >= minLossRatio {
		ratio = loss.GetRatio()
	}
	return ratio, loss.SentCount >= minLostPacketCount
}

// describePacketLoss blames this node if most of its links are lossy. One link does not show which end is at fault.
func (n *Node) describePacketLoss() string {
	var usedCount, lossyCount int
	var ratioSum float64
	for _, peer := range n.listRegionalPeers() {
		ratio, isUsed := n.getLossRatio(peer.ID)
		if isUsed {
			usedCount++
		}
		if ratio > 0 {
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

// buildSpeedReport takes the other fields of report.
func (n *Node) buildSpeedReport(report health.Report) health.Speed {
	now, statistics := n.config.Clock.GetElapsed(), n.Gateway.GetStatistics()
	speed := health.Speed{ReadP99: statistics.Reads.GetP99(now), WriteP99: statistics.Writes.GetP99(now)}
	if report.HasWarning(health.KindPacketLoss) {
		speed.SlowCause = health.CausePacketLoss
	}
	for _, peer := range n.listRegionalPeers() {
		if ratio, _ := n.getLossRatio(peer.ID); ratio > 0 {
			speed.SlowLinks = append(speed.SlowLinks, health.SlowLink{Peer: peer.Name, RoundTrip: n.endpoint.GetRoundTrip(peer.ID), LossRatio: ratio})
		}
	}
	return speed
}
