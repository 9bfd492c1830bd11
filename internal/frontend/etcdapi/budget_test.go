package etcdapi

import (
	"context"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/muralto/cutline/internal/cell/namespace"
)

// limitedBackend keeps the further pages of principal 1 waiting.
type limitedBackend struct{ *fakeBackend }

func (b limitedBackend) WaitForLimit(ctx context.Context) {
	if _, hasRateLimit := b.DescribeCaller(ctx); hasRateLimit {
		<-ctx.Done()
	}
}

func TestWaitingListsOfPrincipalLeaveMemoryForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, backend := newFakeService(t)
		service.backend = limitedBackend{backend}
		putKeys(t, service, 2, namespace.PageBytes)
		// Other principals hold most of the budget.
		service.heldBytes.AddBytes(maxHeldBytes - 16*namespace.PageBytes)
		request := &pb.RangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0")}
		for range 20 {
			go func() { _, _ = service.Range(context.WithValue(t.Context(), principalKey{}, uint32(1)), request) }()
		}
		synctest.Wait()
		if _, err := service.Range(context.WithValue(t.Context(), principalKey{}, uint32(2)), request); err != nil {
			t.Errorf("the list of another principal ended with %v", err)
		}
	})
}

func TestWatchesOfPrincipalHaveShareOfNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const otherUnits = maxWatchUnits - 800
		service, _ := newFakeService(t)
		service.watchUnits.AddBytes(otherUnits)
		ctx, cancel := context.WithCancel(t.Context())
		// Each watch takes 4 units.
		for index, expected := range []int{174, 22} {
			const requestCount = 300
			createdCount := 0
			stream := &fakeWatchServer{ctx: context.WithValue(ctx, principalKey{}, uint32(index+2)), requests: make(chan *pb.WatchRequest, requestCount)}
			stream.handleResponse = func(response *pb.WatchResponse) {
				if response.Created && !response.Canceled {
					createdCount++
				}
			}
			for range requestCount {
				stream.requests <- newWatchRequest(make([]byte, 800))
			}
			go func() { _ = service.Watch(stream) }()
			if synctest.Wait(); createdCount != expected {
				t.Errorf("principal %d has %d watches; expected %d", index+2, createdCount, expected)
			}
		}
		cancel()
		if synctest.Wait(); service.watchUnits.GetHeldBytes() != otherUnits {
			t.Errorf("the ended streams hold %d units", service.watchUnits.GetHeldBytes()-otherUnits)
		}
	})
}
