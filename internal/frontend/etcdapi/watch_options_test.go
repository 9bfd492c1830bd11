package etcdapi

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestWatchRetainsOnlyItsOptions(t *testing.T) {
	filters := make([]pb.WatchCreateRequest_FilterType, 1000)
	request := &pb.WatchCreateRequest{Key: []byte("key"), Filters: filters, Fragment: true, ProgressNotify: true}
	request.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	expected := &pb.WatchCreateRequest{Filters: filters[:1], Fragment: true, ProgressNotify: true}
	if actual := extractWatchOptions(request); !proto.Equal(actual, expected) {
		t.Fatalf("the watch retains %v; expected %v", actual, expected)
	}
}
