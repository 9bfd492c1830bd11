package grpcapi

import (
	"context"
	"testing"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

func TestEtcdClientRepeatsWriteThatStartingNodeHasRefused(t *testing.T) {
	f := startUninitializedServer(t, new(fakeBackend))
	// The second attempt stands for another endpoint.
	attemptCount := 0
	answerRepetition := func(
		ctx context.Context, method string, request, reply any, channel *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if attemptCount++; attemptCount > 1 {
			return nil
		}
		return invoke(ctx, method, request, reply, channel, options...)
	}
	store, err := clientv3.New(clientv3.Config{
		Endpoints:   []string{f.address},
		DialOptions: []grpc.DialOption{grpc.WithNoProxy(), grpc.WithChainUnaryInterceptor(answerRepetition)},
	})
	checkSuccess(t, err)
	defer func() { checkSuccess(t, store.Close()) }()
	_, err = clientv3.RetryKVClient(store).Put(t.Context(), &etcdpb.PutRequest{Key: []byte("key")}, grpc.WaitForReady(true))
	checkSuccess(t, err)
}
