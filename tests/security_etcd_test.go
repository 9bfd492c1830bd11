package tests

import (
	"testing"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestEtcdAPINeedsGrants(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	service := c.newPrincipal("service", c.ListEndpoints(), "dns/", "write", "r00/", "read")
	channel, err := grpc.NewClient(c.ListEndpoints()[0], grpc.WithTransportCredentials(credentials.NewTLS(loadClientConfig(t, service.files))), grpc.WithNoProxy())
	requireNoError(t, err)
	defer func() { requireNoError(t, channel.Close()) }()
	store, ctx := etcdpb.NewKVClient(channel), newContext(t, waitTimeout)
	watches, err := etcdpb.NewWatchClient(channel).Watch(ctx)
	requireNoError(t, err)
	// receiveWatch reports whether the next event or cancellation is a cancellation.
	receiveWatch := func() bool {
		for {
			response, err := watches.Recv()
			if requireNoError(t, err); response.Canceled || len(response.Events) > 0 {
				return len(response.Events) == 0
			}
		}
	}
	written, err := store.Put(ctx, &etcdpb.PutRequest{Key: []byte("dns/a")})
	requireNoError(t, err)
	requireEqual(t, "the principal", getField[string](t, c.runCommand("history", "dns/a").parseObject(t), "principal"), "service")
	for _, end := range []string{"dns1", "dns0"} {
		requireNoError(t, watches.Send(&etcdpb.WatchRequest{RequestUnion: &etcdpb.WatchRequest_CreateRequest{
			CreateRequest: &etcdpb.WatchCreateRequest{Key: []byte("dns/"), RangeEnd: []byte(end), StartRevision: written.Header.Revision},
		}}))
		requireEqual(t, "whether the watch until "+end+" is canceled", receiveWatch(), end == "dns1")
	}

	for _, revision := range []int64{0, written.Header.Revision} {
		for end, expected := range map[string]codes.Code{"r000": codes.OK, "r001": codes.PermissionDenied, "\x00": codes.PermissionDenied} {
			_, err := store.Range(ctx, &etcdpb.RangeRequest{Key: []byte("r00/"), RangeEnd: []byte(end), Revision: revision, CountOnly: revision == 0})
			requireEqual(t, "the code of a range until "+end, status.Code(err), expected)
		}
	}
	_, err = store.DeleteRange(ctx, &etcdpb.DeleteRangeRequest{Key: []byte("r00/a")})
	requireEqual(t, "the code of a delete", status.Code(err), codes.PermissionDenied)

	c.changeAccess("grant", "delete", "service", "dns/")
	_, err = c.client.Put(ctx, "dns/b", nil)
	requireNoError(t, err)
	requireEqual(t, "whether the watch is canceled after the revocation", receiveWatch(), true)
}
