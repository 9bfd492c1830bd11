package grpcapi

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

func TestEstablishedStreamsAreBounded(t *testing.T) {
	const permittedCount = 4
	f := startGuardedServer(t, &fakeBackend{handleOperation: returnPrincipal})
	// Other callers leave space for twice permittedCount streams.
	for freeBytes := flow.MaxClientBytes; freeBytes > 2*permittedCount*openStreamBytes; freeBytes /= 2 {
		f.memory.OpenStreams.OpenShare(nil).ResizeReservation(new(int), freeBytes/2)
	}
	otherBytes := f.memory.OpenStreams.GetHeldBytes()
	store := cutlinev1.NewStoreClient(f.openClientChannel("service"))
	openStream := func(ctx context.Context) error {
		stream, err := store.Stream(ctx)
		checkSuccess(t, err)
		_ = stream.Send(new(cutlinev1.BatchRequest)) // Recv returns the error.
		_, err = stream.Recv()
		return err
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range permittedCount {
		checkSuccess(t, openStream(ctx))
	}
	if err := openStream(ctx); status.Code(err) != codes.Unavailable {
		t.Fatalf("the error of stream %d is %v, expected UNAVAILABLE", permittedCount+1, err)
	}
	cancel()
	waitForEmptyAccount(t, func() int64 { return f.memory.OpenStreams.GetHeldBytes() - otherBytes })
	checkSuccess(t, openStream(t.Context()))
}
