package proxy

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// relayRead passes the request of a unary method without an effect to a node.
func relayRead[Response any](ctx context.Context, s *Server, request proto.Message) (*Response, error) {
	method, _ := grpc.Method(ctx)
	return client.RelayRead[Response](ctx, s.relay, method, request)
}

// relayChange passes the request of a unary method without a request ID to a node. Only a refusal is retried.
func relayChange[Response any](ctx context.Context, s *Server, request proto.Message) (*Response, error) {
	method, _ := grpc.Method(ctx)
	return client.RelayChange[Response](ctx, s.relay, method, request)
}

func (s *storeService) GetCut(ctx context.Context, request *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
	return s.server.relay.GetCut(ctx, request)
}

func (s *storeService) WatchCuts(request *cutlinev1.WatchCutsRequest, stream cutlinev1.Store_WatchCutsServer) error {
	return relayStream(request, stream, s.server.relay.WatchCuts)
}

func (s *storeService) CreatePin(ctx context.Context, request *cutlinev1.CreatePinRequest) (*cutlinev1.Pin, error) {
	return relayChange[cutlinev1.Pin](ctx, s.server, request)
}

func (s *storeService) ListPins(ctx context.Context, request *cutlinev1.ListPinsRequest) (*cutlinev1.ListPinsResponse, error) {
	return relayRead[cutlinev1.ListPinsResponse](ctx, s.server, request)
}

func (s *storeService) DeletePin(ctx context.Context, request *cutlinev1.DeletePinRequest) (*cutlinev1.DeletePinResponse, error) {
	return relayChange[cutlinev1.DeletePinResponse](ctx, s.server, request)
}

func (s *storeService) RenewPin(ctx context.Context, request *cutlinev1.RenewPinRequest) (*cutlinev1.Pin, error) {
	return relayRead[cutlinev1.Pin](ctx, s.server, request)
}

func (s *storeService) CreatePinSchedule(ctx context.Context, request *cutlinev1.PinSchedule) (*cutlinev1.PinSchedule, error) {
	return relayChange[cutlinev1.PinSchedule](ctx, s.server, request)
}

func (s *storeService) ListPinSchedules(
	ctx context.Context, request *cutlinev1.ListPinSchedulesRequest,
) (*cutlinev1.ListPinSchedulesResponse, error) {
	return relayRead[cutlinev1.ListPinSchedulesResponse](ctx, s.server, request)
}

func (s *storeService) DeletePinSchedule(ctx context.Context, request *cutlinev1.DeletePinRequest) (*cutlinev1.DeletePinResponse, error) {
	return relayChange[cutlinev1.DeletePinResponse](ctx, s.server, request)
}
