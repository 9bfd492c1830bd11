package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestRenewalsAndLockChecksPassFullConnection(t *testing.T) {
	const nodeLimit = cutlinev1.MaxCallCount + cutlinev1.ReservedCallCount
	var runningCount atomic.Int64
	c := connectClient(t, startNode(t, &fakeNode{
		serverOptions: []grpc.ServerOption{grpc.MaxConcurrentStreams(nodeLimit)},
		leases:        newFakeSessions(),
		handleGet: func(context.Context) (*cutlinev1.GetResponse, error) {
			return &cutlinev1.GetResponse{Revision: 1, Row: &cutlinev1.Row{Lease: 1}}, nil
		},
		handleScan: func(_ *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
			runningCount.Add(1)
			<-stream.Context().Done()
			return nil
		},
	}))
	channel, err := getStablePrimary(t, c).getChannel()
	checkError(t, err, nil)
	// The second round needs the slots of the first.
	for range 2 {
		ctx, cancel := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		runningCount.Store(0)
		for range nodeLimit {
			callers.Go(func() { _, _ = cutlinev1.NewStoreClient(channel).Scan(ctx, new(cutlinev1.ScanRequest)) })
		}
		waitUntil(t, func() bool { return runningCount.Load() >= cutlinev1.MaxCallCount })
		time.Sleep(100 * time.Millisecond) // Without a limit, the remaining scans start meanwhile.
		checkError(t, c.renewSessionLease(t.Context(), 1), nil)
		_, err = c.readLockRow(t.Context(), "lock")
		checkError(t, err, nil)
		cancel()
		callers.Wait()
	}
}
