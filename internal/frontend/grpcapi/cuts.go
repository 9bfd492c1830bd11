package grpcapi

import (
	"context"
	"time"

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
