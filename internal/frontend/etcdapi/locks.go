package etcdapi

import (
	"context"

	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/muralto/cutline/internal/frontend/etcdapi/v3lockpb"
)

// lockService implements etcd's Lock service.
type lockService struct {
	v3lockpb.UnimplementedLockServer
	service *Service
}

// Lock returns once the lease of request owns the lock.
func (l lockService) Lock(ctx context.Context, request *v3lockpb.LockRequest) (*v3lockpb.LockResponse, error) {
	response := new(v3lockpb.LockResponse)
	acquireLock := func(ctx context.Context, session *concurrency.Session) error {
		owner, err := acquireOwnership(ctx, session, request.Name, func(waiter *contender) error {
			return waiter.acquireLock(ctx, session.Client())
		})
		if err == nil {
			response.Header = owner.Header
			response.Key = owner.Kvs[0].Key
		}
		return err
	}
	return response, l.service.runSession(ctx, writeLevel, request, request.Lease, acquireLock)
}

// Unlock deletes the key of a LockResponse.
func (l lockService) Unlock(ctx context.Context, request *v3lockpb.UnlockRequest) (*v3lockpb.UnlockResponse, error) {
	deleted, err := l.service.Txn(ctx, newUnlockTxn(request.Key))
	return &v3lockpb.UnlockResponse{Header: deleted.GetHeader()}, err
}
