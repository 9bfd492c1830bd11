package tests

import (
	"testing"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestEtcdAPINeedsGrants(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	prefixes := map[string]string{}
	for _, name := range []string{"default", "readable", "foreign"} {
		if name != "default" {
			c.runCommand("namespace", "create", name).requireExitCode(t, 0)
		}
		found, err := c.client.GetNamespace(t.Context(), name)
		requireNoError(t, err)
		prefixes[name] = string(found.Prefix)
	}
	service := c.newPrincipal("service", c.ListEndpoints(), prefixes["default"], "write", prefixes["readable"], "read")
	channel, err := grpc.NewClient(c.ListEndpoints()[0], grpc.WithTransportCredentials(credentials.NewTLS(loadClientConfig(t, service.files))), grpc.WithNoProxy())
	requireNoError(t, err)
	defer func() { requireNoError(t, channel.Close()) }()
	store, ctx := etcdpb.NewKVClient(channel), newContext(t, waitTimeout)
	watch := startEtcdWatch(ctx, t, channel, "dns/a", 0)
	put := &etcdpb.PutRequest{Key: []byte("dns/a")}
	_, err = store.Put(ctx, put)
	requireNoError(t, err)
	_, err = watch.Recv()
	requireNoError(t, err)
	written := c.runCommand("history", prefixes["default"]+"keys/dns/a").parseObject(t)
	requireEqual(t, "the principal", getField[string](t, written, "principal"), "service")

	for name, expected := range map[string]codes.Code{"readable": codes.OK, "foreign": codes.PermissionDenied} {
		selecting := metadata.AppendToOutgoingContext(ctx, cutlinev1.NamespaceHeader, name)
		_, err := store.Range(selecting, &etcdpb.RangeRequest{Key: put.Key})
		requireEqual(t, "the code of a range in "+name, status.Code(err), expected)
		_, err = store.DeleteRange(selecting, &etcdpb.DeleteRangeRequest{Key: put.Key})
		requireEqual(t, "the code of a delete in "+name, status.Code(err), codes.PermissionDenied)
	}
	// The operations of the etcd API carry the quota, so a client must not build them itself.
	forged := (&namespace.Request{Kind: namespace.KindDestroy}).BuildOperation(&namespace.Target{Prefix: []byte(prefixes["default"])})
	batch, err := cutlinev1.NewStoreClient(channel).Batch(ctx, &cutlinev1.BatchRequest{Operations: []*cutlinev1.Operation{forged}})
	requireNoError(t, err)
	requireEqual(t, "the code of a forged operation", batch.Results[0].Error.GetCode(), cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED)

	c.changeAccess("grant", "delete", "service", prefixes["default"])
	_, err = etcdpb.NewKVClient(c.dialAsAdministrator()).Put(ctx, put)
	requireNoError(t, err)
	_, err = watch.Recv()
	requireEqual(t, "the code of the watch after the revocation", status.Code(err), codes.PermissionDenied)
}

func TestEtcdErrorsRevealNoHiddenNamespace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	loading, err := c.client.CreateNamespace(t.Context(), "loading", client.NamespaceSettings{SourcePrefix: new("secret/")})
	requireNoError(t, err)
	stranger := c.newPrincipal("stranger", c.ListEndpoints(), "other/", "read")
	for _, name := range []string{"default", "loading", "absent"} {
		c.openNamespace(c.listNames()[0], name, stranger.files).requireRefusal(codes.PermissionDenied, "")
	}
	reader := c.newPrincipal("reader", c.ListEndpoints(), string(loading.Prefix), "read")
	c.openNamespace(c.listNames()[0], "loading", reader.files).requireRefusal(codes.FailedPrecondition, "--from-prefix PREFIX")
}

func TestDeniedEtcdCallCostsItsSize(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	tenant := c.newPrincipal("tenant", c.ListEndpoints(), "other/", "read")
	c.changeAccess("limit", "set", "tenant", "3")
	store := c.openNamespace(c.listNames()[0], "default", tenant.files)
	// The deficit of the first put lasts for minutes.
	for _, expected := range []codes.Code{codes.PermissionDenied, codes.ResourceExhausted} {
		_, err := store.Put(newContext(t, waitTimeout), &etcdpb.PutRequest{Key: []byte("key"), Value: make([]byte, 1<<20)})
		requireEqual(t, "the code of the put", status.Code(err), expected)
	}
}
