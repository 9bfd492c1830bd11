package peer

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A third node can relay a message between two nodes without a link. The message keeps the header of its origin, and
// its destination checks that as for a direct one (witness.go), with the challenge and the proof on the same path. It
// says nothing about the liveness of its origin. Releases up to 0.4 drop it.

// relayedKinds are those that the admission of a replica needs.
var relayedKinds = []Kind{kindChallenge, kindProof, KindGroup}

// SendThroughRelay is Send by way of relay, for one of relayedKinds. If relay is 0, it is Send.
func (e *Endpoint) SendThroughRelay(relay, to directory.NodeID, kind Kind, payload []byte) {
	if relay == 0 {
		e.Send(to, kind, payload)
		return
	}
	route := codec.AppendUint(codec.AppendUint(nil, uint64(e.config.Self)), uint64(to))
	e.Send(relay, kindRelayed, slices.Concat(route, e.appendHeader(nil, to, byte(kind)), payload))
}

func (e *Endpoint) handleRelayedMessage(from directory.NodeID, payload []byte) {
	reader := codec.NewReader(payload)
	origin, destination := directory.NodeID(reader.ReadUint()), directory.NodeID(reader.ReadUint())
	message := reader.ReadRest()
	// The certificate of a retired node may be revoked, which only a direct connection would show.
	isMember := func(node directory.NodeID) bool { return e.directory.Load().GetNode(node) != nil && !e.IsRetired(node) }
	switch {
	case reader.Finish() != nil || len(message) == 0 || !slices.Contains(relayedKinds, GetKind(message)):
	case origin == e.config.Self || !isMember(origin) || !isMember(destination):
	case destination == e.config.Self:
		e.receiveMessage(origin, from, message, nil)
	case origin == from:
		e.Send(destination, kindRelayed, payload)
	}
}
