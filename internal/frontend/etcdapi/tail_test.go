package etcdapi

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/flow"
)

// runningWatch is a watch of all keys without a start revision. It requires a synctest bubble.
type runningWatch struct {
	t         *testing.T
	revisions []int64
	err       error
}

func startWatch(t *testing.T, service *Service) *runningWatch {
	started := &runningWatch{t: t}
	stream := &fakeWatchServer{ctx: t.Context(), requests: make(chan *pb.WatchRequest, 1)}
	stream.handleResponse = func(response *pb.WatchResponse) {
		for _, event := range response.Events {
			started.revisions = append(started.revisions, event.Kv.ModRevision)
		}
	}
	creation := &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}}
	stream.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: creation}}
	go func() { started.err = service.Watch(stream) }()
	synctest.Wait()
	return started
}

func (w *runningWatch) requireState(expectedCode codes.Code, expected ...int64) {
	w.t.Helper()
	if synctest.Wait(); status.Code(w.err) != expectedCode || !slices.Equal(w.revisions, expected) {
		w.t.Fatalf("the watch has the revisions %v and the error %v; expected %v and %v",
			w.revisions, w.err, expected, expectedCode)
	}
}

// refuseEventReads makes the linearizable reads of events fail while the result is set.
func refuseEventReads(backend *fakeBackend) (isIsolated *atomic.Bool) {
	isIsolated = new(atomic.Bool)
	isIsolated.Store(true)
	backend.intercept = func(kind namespace.Kind) error {
		if kind == namespace.KindReadEvents && isIsolated.Load() {
			return errUnavailable
		}
		return nil
	}
	return isIsolated
}

// newPeerService returns the service of another node, whose calls announce no revision to the first.
func newPeerService(t *testing.T, backend *fakeBackend) *Service {
	return newService(t.Context(), backend, flow.NewNodeMemory())
}

func TestReplicaPushesEventsWithoutMajorityRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, backend := newFakeService(t)
		backend.replica = &backend.store
		refuseEventReads(backend)
		watched := startWatch(t, service)
		putKeys(t, newPeerService(t, backend), 2, 1)
		watched.requireState(codes.OK, 2, 3)
	})
}

func TestWatchBypassesReplicaThatLacksAnnouncedRevision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, backend := newFakeService(t)
		backend.replica = new(fakeStore)
		watched := startWatch(t, service)
		putKeys(t, newPeerService(t, backend), 2, 1)
		backend.replica.listener.HandleRevision(3)
		watched.requireState(codes.OK, 2, 3)
	})
}

func TestIsolationEndsWatchAsResumableAndBlocksNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, backend := newFakeService(t)
		backend.replica = &backend.store
		isIsolated := refuseEventReads(backend)
		watched := startWatch(t, service)
		backend.replica.listener.HandleInterruption()
		watched.requireState(codes.Unavailable)

		isIsolated.Store(false)
		putKeys(t, service, 1, 1)
		watched = startWatch(t, service)
		time.Sleep(2 * time.Hour)
		putKeys(t, service, 1, 1)
		watched.requireState(codes.OK, 3)
	})
}
