package tests

import (
	"testing"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestEtcdWatchOfOversizedKeyFailsAlone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	stream := startEtcdWatch(t.Context(), t, c.openNodeChannel(c.listNames()[0]), "config", 0)
	requireNoError(t, stream.Send(&etcdpb.WatchRequest{RequestUnion: &etcdpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdpb.WatchCreateRequest{Key: make([]byte, 2*cutlinev1.MaxKeyBytes)},
	}}))
	response, err := stream.Recv()
	requireNoError(t, err)
	requireEqual(t, "whether the second watch is refused", response.Canceled, true)
	_, err = etcdpb.NewKVClient(c.openNodeChannel("r00")).Put(t.Context(), &etcdpb.PutRequest{Key: []byte("config")})
	requireNoError(t, err)
	response, err = stream.Recv()
	requireNoError(t, err)
	requireEqual(t, "the number of events of the first watch", len(response.Events), 1)
}
