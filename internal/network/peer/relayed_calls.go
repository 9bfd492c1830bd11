package peer

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// relayedMethods concern a leader or a balancer.
var relayedMethods = []Method{
	MethodRoot, MethodSplit, MethodAuthoredSplit, MethodSurveyClock, MethodPlacementReport, MethodMove, MethodRedirect,
}

// EncodeRelayRequest returns the request of a MethodRelay call, whose receiver calls method on destination and returns
// the result. method is one of relayedMethods.
func EncodeRelayRequest(destination directory.NodeID, method Method, request []byte, timeout time.Duration) []byte {
	header := codec.AppendUint(codec.AppendUint(nil, uint64(destination)), uint64(method))
	return append(codec.AppendInt(header, int64(timeout)), request...)
}

func (e *Endpoint) serveRelay(_ directory.NodeID, payload []byte, respond func([]byte, error)) {
	reader := codec.NewReader(payload)
	destination := directory.NodeID(reader.ReadUint())
	method := Method(reader.ReadUint())
	timeout := min(time.Duration(reader.ReadInt()), cutlinev1.MaxTimeout)
	request := reader.ReadRest()
	if reader.Err() != nil || !slices.Contains(relayedMethods, method) || e.directory.Load().GetNode(destination) == nil {
		respond(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"node %d cannot relay peer method %d to node %d", e.config.Self, method, destination))
		return
	}
	e.Call(destination, method, request, timeout, respond)
}
