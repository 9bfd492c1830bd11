package peer

import "github.com/muralto/cutline/internal/network/transport"

// Kind is the type of a one-way message.
type Kind uint8

// The values are part of the peer protocol.
const (
	kindChallenge Kind = iota
	kindProof
	kindPing
	kindPong
	kindRequest
	kindResponse
	kindDirectory
	KindGroup
	KindReadProbes
	KindReadReplies
	KindForward
	KindForwardReply
	KindNodeReport
	KindRegionSummary
	KindRootLeader
	KindRootRoundTrips
	kindStamp
	kindStampQuery
	kindStampReply
	KindVotes
	kindChannelFailure
	// kindChannelProbe has no subscriber. Sending it dials its channel.
	kindChannelProbe
	// kindDirectoryQuery has no subscriber, and always has recoveryIDFlag.
	kindDirectoryQuery
	kindRelayed
	// KindSampleProbes and KindSampleReplies need directory.FeatureLevelQuorumReads.
	KindSampleProbes
	KindSampleReplies
	kindCount
)

func (k Kind) getLane() transport.Lane {
	switch k {
	case KindGroup, KindReadProbes, KindReadReplies, KindSampleProbes, KindSampleReplies:
		return transport.LaneControl
	case KindForwardReply:
		return transport.LaneReply
	case KindForward:
		return transport.LaneClient
	default:
		return transport.LaneLiveness
	}
}
