package grpcapi

import (
	"context"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// watchTimeout is how long WatchCuts waits for the next cut before it refuses, so that
// the client can try a node that still reaches the root.
const watchTimeout = 3 * time.Second

func (s *storeService) GetCut(ctx context.Context, request *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
	if err := validateRange(request.Ranges); err != nil {
		return nil, err
	}
	return awaitRead(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.Cut, error)) {
		backend.root.GetCut(request, getTimeout(ctx), done)
	})
}

func (s *storeService) WatchCuts(request *cutlinev1.WatchCutsRequest, stream grpc.ServerStreamingServer[cutlinev1.Cut]) error {
	if err := validateRange(request.Ranges); err != nil {
		return err
	}
	for from := request.From; ; {
		cuts, err := awaitRead(stream.Context(), s.server, func(backend *storeBackend, done func([]*cutlinev1.Cut, error)) {
			backend.root.ListCuts(from, request.Ranges, watchTimeout, done)
		})
		if err != nil {
			return err
		}
		for _, next := range cuts {
			if err := stream.Send(next); err != nil {
				return err
			}
			from = next.Number + 1
		}
	}
}

func (s *storeService) CreatePin(ctx context.Context, request *cutlinev1.CreatePinRequest) (*cutlinev1.Pin, error) {
	// The generated decoder accepts any bytes, which other clients could not list.
	if !utf8.ValidString(request.Name) {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "pin name %.256q is not valid UTF-8", request.Name)
	}
	return awaitChange(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.Pin, error)) {
		backend.root.CreatePin(request, getTimeout(ctx), done)
	})
}

func (s *storeService) ListPins(ctx context.Context, _ *cutlinev1.ListPinsRequest) (*cutlinev1.ListPinsResponse, error) {
	pins, err := awaitRead(ctx, s.server, func(backend *storeBackend, done func([]*cutlinev1.Pin, error)) {
		backend.root.ListPins(getTimeout(ctx), done)
	})
	if err != nil {
		return nil, err
	}
	return &cutlinev1.ListPinsResponse{Pins: pins}, nil
}

func (s *storeService) DeletePin(ctx context.Context, request *cutlinev1.DeletePinRequest) (*cutlinev1.DeletePinResponse, error) {
	return awaitChange(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.DeletePinResponse, error)) {
		backend.root.DeletePin(request.Name, getTimeout(ctx), func(err error) { done(&cutlinev1.DeletePinResponse{}, err) })
	})
}
