package grpcapi

import (
	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// prefetchedBytes bounds the pages that a scan has read ahead of its response.
const prefetchedBytes = 3 * cutlinev1.PageBytes

// pageResponse is a response of a method that reads snapshots in pages.
type pageResponse interface {
	GetNextKey() []byte
	SizeVT() int
}

// pageSender paces the responses of a scan or a digest to the rate limit of its caller.
type pageSender struct {
	stream grpc.ServerStream
	caller *access.Caller
	// nextKey is the first bound of the keys that no response has covered yet.
	nextKey []byte
}

func (s *Server) newPageSender(stream grpc.ServerStream, keys *cutlinev1.KeyRange, order keyspace.Order) *pageSender {
	// An empty next_key would end the stream, so an absent bound becomes one that excludes no key.
	nextKey := order.GetFirstBound(apimodel.ConvertRange(keys))
	if len(nextKey) == 0 {
		nextKey = keyspace.GetSuccessor(order.GetFirstKey(keyspace.Range{}))
	}
	return &pageSender{stream: stream, caller: s.getCaller(stream.Context()), nextKey: nextKey}
}

// sendPage charges the size of response, but at least minBytes, and then sends it. Meanwhile it repeats heartbeat,
// a response that adds no row, so that the client can distinguish the wait from a failure.
func (s *pageSender) sendPage(response, heartbeat pageResponse, minBytes int) error {
	if s.caller.GetRights().HasRateLimit() {
		unitCount := max(response.SizeVT(), minBytes, access.UnitBytes) / access.UnitBytes
		sendHeartbeat := func() error { return s.stream.SendMsg(heartbeat) }
		startWait := func() error { return s.reservePages(response) }
		if err := s.caller.ChargePage(s.stream.Context(), unitCount, startWait, sendHeartbeat); err != nil {
			return err
		}
	}
	s.nextKey = response.GetNextKey()
	return s.stream.SendMsg(response)
}

// reservePages counts response and the pages behind it until the stream ends, so that later scans cannot displace it.
func (s *pageSender) reservePages(response pageResponse) error {
	heldBytes := response.SizeVT()
	switch response.(type) {
	case *cutlinev1.DigestResponse, *cutlinev1.CountResponse:
		return nil
	}
	if len(response.GetNextKey()) > 0 {
		heldBytes += prefetchedBytes
	}
	return findGuardedStream(s.stream.Context()).reservation.ReserveBytes(heldBytes)
}
