package grpcapi

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/feed"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// feedService implements the Feed service.
type feedService struct {
	cutlinev1.UnimplementedFeedServer
	server *Server
}

// sendResponses sends what readNext returns, until that or ctx fails, or isLast accepts a response.
// A client that does not read blocks only this goroutine.
func sendResponses[Response any](
	ctx context.Context, s *Server, readNext func(done func(*Response, error)), send func(*Response) error, isLast func(*Response) bool,
) error {
	for {
		response, err := awaitRead(ctx, s, func(_ *storeBackend, done func(*Response, error)) { readNext(done) })
		if err == nil {
			err = send(response)
		}
		if err != nil || isLast(response) {
			return err
		}
	}
}

func (s *feedService) Changes(request *cutlinev1.ChangesRequest, stream grpc.ServerStreamingServer[cutlinev1.ChangesResponse]) error {
	backend, err := s.server.getBackend()
	if err != nil {
		return err
	}
	setScanHeader(stream.Context(), backend, request)
	changes := backend.feeds.OpenChangesAs(s.server.getCaller(stream.Context()).GetRights().GetPrincipalID(), request)
	defer changes.Close()
	return sendResponses(stream.Context(), s.server, changes.ReadNext, stream.Send, func(response *cutlinev1.ChangesResponse) bool {
		return request.ToCut != nil && response.CompletedCut == *request.ToCut
	})
}

func (s *feedService) History(request *cutlinev1.HistoryRequest, stream grpc.ServerStreamingServer[cutlinev1.HistoryResponse]) error {
	versions, err := awaitRead(stream.Context(), s.server, func(backend *storeBackend, done func(*feed.KeyHistory, error)) {
		backend.feeds.OpenHistory(request, done)
	})
	if err != nil {
		return err
	}
	return sendResponses(stream.Context(), s.server, versions.ReadNext, stream.Send, (*cutlinev1.HistoryResponse).GetComplete)
}

// openWatchSession returns a session that has the rights of the caller of ctx.
func (s *Server) openWatchSession(ctx context.Context) (*feed.Session, error) {
	backend, err := s.getBackend()
	if err != nil {
		return nil, err
	}
	session := backend.feeds.OpenSessionAs(s.getCaller(ctx).GetRights().GetPrincipalID())
	if caller := s.getCaller(ctx); caller != nil {
		session.SetRangeCheck(func(keys keyspace.Range) *cutlinev1.Error { return caller.GetRights().CheckRange(access.Read, keys) })
	}
	return session, nil
}

func (s *feedService) Watch(stream grpc.BidiStreamingServer[cutlinev1.WatchRequest, cutlinev1.WatchResponse]) error {
	session, err := s.server.openWatchSession(stream.Context())
	if err != nil {
		return err
	}
	defer session.Close()
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	go func() {
		if err := s.receiveWatchRequests(ctx, stream, session); !errors.Is(err, io.EOF) {
			cancel(err)
		}
	}()
	return sendResponses(ctx, s.server, session.ReadNext, stream.Send, func(*cutlinev1.WatchResponse) bool { return false })
}

// receiveWatchRequests passes requests to session, one at a time.
func (s *feedService) receiveWatchRequests(ctx context.Context, stream cutlinev1.Feed_WatchServer, session *feed.Session) error {
	for {
		request, err := stream.Recv()
		if err == nil {
			_, err = awaitRead(ctx, s.server, func(_ *storeBackend, done func(struct{}, error)) {
				session.HandleRequest(request, func() { done(struct{}{}, nil) })
			})
		}
		if err != nil {
			return err
		}
	}
}
