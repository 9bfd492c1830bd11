package etcdapi

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

type recordingWatchServer struct {
	pb.Watch_WatchServer
	responses []*pb.WatchResponse
}

func (*recordingWatchServer) Context() context.Context { return context.Background() }

func (s *recordingWatchServer) Send(response *pb.WatchResponse) error {
	s.responses = append(s.responses, response)
	return nil
}

func TestWatchWithoutStartIsCreatedOnceAllCellsHavePassedItsStart(t *testing.T) {
	start, server := time.Now().Add(-time.Second).UnixMicro(), new(recordingWatchServer)
	added := &watch{request: new(pb.WatchCreateRequest), completeRevision: start}
	stream := &watchStream{service: newService(newFakeBackend(nil)), stream: server, creating: added}
	silent := &cutlinev1.WatchUpdate{Revision: start, Lagging: []*cutlinev1.RangePosition{{Position: start}}}
	if err := stream.handleUpdate(added, silent); err != nil || len(server.responses) > 0 {
		t.Fatalf("an update with a silent cell caused the responses %v and the error %v", server.responses, err)
	}
	err := stream.handleUpdate(added, &cutlinev1.WatchUpdate{Revision: start + 1})
	if err != nil || len(server.responses) != 1 || !server.responses[0].Created {
		t.Fatalf("an update above the start caused the responses %v and the error %v", server.responses, err)
	}
}
