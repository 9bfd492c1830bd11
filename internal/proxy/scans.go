package proxy

import (
	"cmp"
	"context"
	"math"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const (
	// A response waits for unreadTimeout while the unread responses of its connection exceed their share, and its stream
	// then fails. A burst for many streams exceeds that share although their caller reads.
	unreadTimeout      = 5 * time.Second
	unreadPollInterval = 10 * time.Millisecond
)

func sendResponse(stream grpc.ServerStream, response any) error {
	for startTime := time.Now(); ; time.Sleep(unreadPollInterval) {
		err := stream.SendMsg(response)
		if !cutlinev1.FindError(err).IsUnreadStreams() || time.Since(startTime) > unreadTimeout || stream.Context().Err() != nil {
			return err
		}
	}
}

// streamReader is a streaming method of client.Relay.
type streamReader[Request proto.Message, Response any] func(context.Context, Request, func(*Response) bool) error

// relayStream sends the responses that read yields for request. A caller that does not read blocks read, and
// with it the stream from the node.
func relayStream[Request proto.Message, Response any](
	request Request, stream grpc.ServerStreamingServer[Response], read streamReader[Request, Response],
) error {
	if failure := cutlinev1.ValidateFieldSizes(request); failure != nil {
		return failure
	}
	var sendErr error
	err := read(stream.Context(), request, func(response *Response) bool {
		sendErr = sendResponse(stream, response)
		return sendErr == nil
	})
	return cmp.Or(sendErr, err)
}

// relayPages is relayStream in one of slots.
func relayPages[Request proto.Message, Response any](
	slots slotSet, request Request, stream grpc.ServerStreamingServer[Response], read streamReader[Request, Response],
) error {
	return slots.runInSlot(stream.Context(), func() error { return relayStream(request, stream, read) })
}

func (s *Server) relayScan(request *cutlinev1.ScanRequest, stream cutlinev1.Store_ScanServer, options ...client.ReadOption) error {
	return relayPages(s.scanSlots, request, stream,
		func(ctx context.Context, request *cutlinev1.ScanRequest, visit func(*cutlinev1.ScanResponse) bool) error {
			return s.relay.Scan(ctx, request, visit, options...)
		})
}

func (s *storeService) Scan(request *cutlinev1.ScanRequest, stream cutlinev1.Store_ScanServer) error {
	return s.server.relayScan(request, stream)
}

// Digest sends only the last response, because the client hashes several parts of the range at once.
func (s *storeService) Digest(request *cutlinev1.ScanRequest, stream cutlinev1.Store_DigestServer) error {
	return relayStream(request, stream, func(ctx context.Context, request *cutlinev1.ScanRequest, visit func(*cutlinev1.DigestResponse) bool) error {
		response, err := s.server.relay.Digest(ctx, request)
		if err == nil {
			visit(response)
		}
		return err
	})
}

// rangeService implements Ranges, except Revert.
type rangeService struct {
	cutlinev1.UnimplementedRangesServer
	server *Server
}

func (s *rangeService) ListRange(ctx context.Context, request *cutlinev1.ListRangeRequest) (*cutlinev1.ListRangeResponse, error) {
	if failure := cutlinev1.ValidateFieldSizes(request); failure != nil {
		return nil, failure
	}
	return s.server.relay.ListRange(ctx, request)
}

func (s *rangeService) ScanRange(request *cutlinev1.ScanRangeRequest, stream cutlinev1.Ranges_ScanRangeServer) error {
	options := []client.ReadOption{client.WithLimit(int(min(request.Limit, math.MaxInt)))}
	if request.Reverse {
		options = append(options, client.Reverse())
	}
	if request.KeysOnly {
		options = append(options, client.KeysOnly())
	}
	scan := &cutlinev1.ScanRequest{Range: request.Range, Snapshot: request.Snapshot, Replica: request.Replica, CurrentDeadlines: request.CurrentDeadlines}
	return s.server.relayScan(scan, stream, options...)
}

func (s *rangeService) CountRange(request *cutlinev1.ScanRequest, stream cutlinev1.Ranges_CountRangeServer) error {
	return relayStream(request, stream, s.server.relay.CountRange)
}

func (s *rangeService) Diff(request *cutlinev1.DiffRequest, stream cutlinev1.Ranges_DiffServer) error {
	return relayPages(s.server.scanSlots, request, stream, s.server.relay.Diff)
}

// feedService implements Feed.
type feedService struct {
	cutlinev1.UnimplementedFeedServer
	server *Server
}

func (s *feedService) Changes(request *cutlinev1.ChangesRequest, stream cutlinev1.Feed_ChangesServer) error {
	return relayPages(s.server.feedSlots, request, stream, s.server.relay.Changes)
}

func (s *feedService) History(request *cutlinev1.HistoryRequest, stream cutlinev1.Feed_HistoryServer) error {
	return relayPages(s.server.scanSlots, request, stream, s.server.relay.History)
}
