package grpcapi

import (
	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/frontend/access"
)

// pageResponse is a ScanResponse or a DigestResponse.
type pageResponse interface {
	GetNextKey() []byte
	SizeVT() int
}

// pageSender paces the responses of a scan or a digest to the rate limit of its caller.
type pageSender struct {
	stream grpc.ServerStream
	caller *access.Caller
	// nextKey is the start of the keys that no response has covered yet.
	nextKey []byte
}

func (s *storeService) newPageSender(stream grpc.ServerStream, request *cutlinev1.ScanRequest) *pageSender {
	nextKey := apimodel.ConvertRange(request.Range).Start
	if len(nextKey) == 0 {
		nextKey = []byte{0} // This is the lowest key. An empty next_key would end the stream.
	}
	return &pageSender{stream: stream, caller: s.server.getCaller(stream.Context()), nextKey: nextKey}
}

// sendPage charges the size of response, but at least minBytes, and then sends it. Meanwhile it repeats heartbeat,
// a response that adds no row, so that the client can distinguish the wait from a failure.
func (s *pageSender) sendPage(response, heartbeat pageResponse, minBytes int) error {
	if s.caller.GetRights().HasRateLimit() {
		unitCount := max(response.SizeVT(), minBytes, access.UnitBytes) / access.UnitBytes
		sendHeartbeat := func() error { return s.stream.SendMsg(heartbeat) }
		if err := s.caller.ChargePage(s.stream.Context(), unitCount, sendHeartbeat); err != nil {
			return err
		}
	}
	s.nextKey = response.GetNextKey()
	return s.stream.SendMsg(response)
}
