package transport

import (
	"github.com/muralto/cutline/internal/platform/executor"
)

// Channel names one of the connections between two nodes. Each is dialed on first use, by either node,
// and carries both directions. The values are part of the peer protocol.
type Channel uint8

const (
	// These three channels have loops of their own. A ping therefore waits for no request, call or page,
	// and a request for no call or page, neither in a socket nor in a loop.
	channelLiveness Channel = iota + 1
	channelCalls
	channelBulk
	// channelShared replaces the channels of single loops where a node has many peers (selectChannel).
	channelShared
	firstConsensusChannel
	firstClientChannel = firstConsensusChannel + executor.MaxConsensusLoopCount
	channelCount       = firstClientChannel + executor.MaxClientLoopCount
)

// maxSmallRegionNodeCount is the size of the largest region in which each pair of loops has a connection.
const maxSmallRegionNodeCount = 3

// GetConsensusChannel returns the channel of the consensus loop with loopIndex. On a node with fewer
// loops, it belongs to the one whose index is loopIndex modulo their number.
func GetConsensusChannel(loopIndex uint8) Channel {
	return firstConsensusChannel + Channel(loopIndex%executor.MaxConsensusLoopCount)
}

// GetClientChannel is GetConsensusChannel for a client loop.
func GetClientChannel(loopIndex uint8) Channel {
	return firstClientChannel + Channel(loopIndex%executor.MaxClientLoopCount)
}

// hasWindow reports whether c carries requests, whose frames would otherwise be as frequent as turns.
func (c Channel) hasWindow() bool { return c >= channelShared }

// selectChannel returns the channel that carries route to the node.
//
// The same traffic spread over more connections makes more and smaller packets, and on a real network
// a packet costs more than a hand-off between loops. In a large region all loops therefore share one
// connection to each peer, and so do the client loops towards another region.
func (d *description) selectChannel(route Route) Channel {
	switch {
	case route.Lane == LaneBulk:
		return channelBulk
	case route.Channel == 0 && route.Lane == LaneLiveness:
		return channelLiveness
	case route.Channel == 0:
		return channelCalls
	case d.isInLargeRegion || !d.isRegional && route.Channel >= firstClientChannel:
		return channelShared
	default:
		return route.Channel
	}
}

// FindChannelRoute returns a Route that selects the channel with number, or false if there is none.
func FindChannelRoute(number uint64) (Route, bool) {
	switch {
	case number == uint64(channelCalls):
		return Route{Lane: LaneClient}, true
	case number == uint64(channelBulk):
		return Route{Lane: LaneBulk}, true
	case number >= uint64(channelShared) && number < uint64(channelCount):
		return Route{Lane: LaneControl, Channel: Channel(number)}, true
	default:
		return Route{}, false
	}
}
