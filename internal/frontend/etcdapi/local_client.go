package etcdapi

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
)

// newLocalClient returns a client that calls s directly, with the caller and the namespace of the context of each
// request. It supports what package concurrency uses. The caller must close it.
func (s *Service) newLocalClient(ctx context.Context) *clientv3.Client {
	local := clientv3.NewCtxClient(ctx)
	local.KV = clientv3.NewKVFromKVClient(localKV{service: s}, local)
	local.Watcher = clientv3.NewWatchFromWatchClient(localWatcher{service: s}, local)
	local.Lease = unrenewedLeases{}
	return local
}

// localKV starts no write with a context that has ended.
type localKV struct {
	pb.KVClient
	service *Service
}

func (l localKV) Range(ctx context.Context, request *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	return l.service.Range(ctx, request)
}

func (l localKV) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return l.service.Txn(ctx, request)
}

var errUnsafeDeletion = errors.New("an acquisition deletes no key")

// acquisitionKV refuses the deletes with which package concurrency ends a failed acquisition. Those would also remove the
// key of an owner; see withdrawWaiter.
type acquisitionKV struct {
	localKV
	// hasWritten is set once a transaction has put the key.
	hasWritten bool
}

func (a *acquisitionKV) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	if slices.ContainsFunc(request.Success, func(operation *pb.RequestOp) bool { return operation.GetRequestDeleteRange() != nil }) {
		return nil, errUnsafeDeletion
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// The backend routes a canceled put until its timeout, so it could commit after the withdrawal has found no key.
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(a.service.stopping, cancel)()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancelTimer context.CancelFunc
		extended, cancelTimer = context.WithDeadline(extended, deadline)
		defer cancelTimer()
	} else {
		defer context.AfterFunc(ctx, func() { time.AfterFunc(cutlinev1.DefaultTimeout, cancel) })()
	}
	response, err := a.localKV.Txn(extended, request)
	a.hasWritten = a.hasWritten || response.GetSucceeded()
	return response, err
}

func (*acquisitionKV) DeleteRange(context.Context, *pb.DeleteRangeRequest, ...grpc.CallOption) (*pb.DeleteRangeResponse, error) {
	return nil, errUnsafeDeletion
}

// unrenewedLeases leaves the renewal of the lease of a session to the remote client.
type unrenewedLeases struct{ clientv3.Lease }

func (unrenewedLeases) KeepAlive(context.Context, clientv3.LeaseID) (<-chan *clientv3.LeaseKeepAliveResponse, error) {
	responses := make(chan *clientv3.LeaseKeepAliveResponse)
	close(responses)
	return responses, nil
}

func (unrenewedLeases) Close() error { return nil }

type localWatcher struct{ service *Service }

func (l localWatcher) Watch(ctx context.Context, _ ...grpc.CallOption) (pb.Watch_WatchClient, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	requests := make(chan *pb.WatchRequest, maxLocalRequests)
	responses := make(chan *pb.WatchResponse)
	server := &localStream[pb.WatchResponse, pb.WatchRequest]{ctx: ctx, output: responses, input: requests}
	go func() {
		err := l.service.Watch(server)
		if errors.Is(err, errOutdatedNamespace) {
			err = convertStatus(namespace.StatusDestroyed) // A resumed watch would stay in the namespace of its session.
		}
		cancel(err)
	}()
	return &localStream[pb.WatchRequest, pb.WatchResponse]{ctx: ctx, output: requests, input: responses}, nil
}

// maxLocalRequests covers the creation and the cancellation of the one watch that a session has at a time.
const maxLocalRequests = 2

// unusedStreamMethods are those that neither clientv3 nor Service.Watch calls.
type unusedStreamMethods interface {
	grpc.ClientStream
	grpc.ServerStream
}

// localStream is one end of a stream within the process. The cause of ctx is its final status.
type localStream[Output, Input any] struct {
	unusedStreamMethods
	ctx    context.Context
	output chan<- *Output
	input  <-chan *Input
}

func (s *localStream[Output, Input]) Context() context.Context { return s.ctx }

func (s *localStream[Output, Input]) Send(message *Output) error {
	select {
	case s.output <- message:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

func (s *localStream[Output, Input]) Recv() (*Input, error) {
	select {
	case message := <-s.input:
		return message, nil
	case <-s.ctx.Done():
		return nil, context.Cause(s.ctx)
	}
}
