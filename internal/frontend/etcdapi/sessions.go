package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// As in etcd, the lock and election services run package concurrency for their callers. Each contender for NAME has the
// key NAME/LEASE, and the key with the lowest create revision is the owner.

const (
	// defaultSessionSeconds is etcd's TTL for an acquisition without a lease.
	defaultSessionSeconds = 60
	withdrawalTimeout     = 2 * time.Second
)

// sessionKey is the context key of the *call of a session. The requests of the session use the namespace of that call,
// so a lock never moves to another one, and wait for the rate limit that has admitted it.
type sessionKey struct{}

func findSessionCall(ctx context.Context) *call {
	found, _ := ctx.Value(sessionKey{}).(*call)
	return found
}

type sessionFunc func(ctx context.Context, session *concurrency.Session) error

// runSession calls run with a session of lease, for a caller with level. It grants a lease if lease is 0.
func (s *Service) runSession(ctx context.Context, level cutlinev1.AccessLevel, lease int64, run sessionFunc) error {
	started, err := s.startCall(ctx, level)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.WithValue(ctx, sessionKey{}, started))
	defer cancel()
	defer context.AfterFunc(s.stopping, cancel)()
	if lease == 0 {
		granted, err := s.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: defaultSessionSeconds})
		if err != nil {
			return err
		}
		lease = granted.ID
	}
	local := s.newLocalClient(ctx)
	defer local.Close() //nolint:errcheck // It returns the error of its context.
	session, err := concurrency.NewSession(local, concurrency.WithLease(clientv3.LeaseID(lease)))
	if err == nil {
		err = run(ctx, session)
	}
	if etcdErr, isEtcdError := errors.AsType[rpctypes.EtcdError](err); isEtcdError {
		return status.Error(etcdErr.Code(), etcdErr.Error())
	}
	if err != nil && s.stopping.Err() != nil {
		return errStopping
	}
	return err
}

// acquireOwnership runs acquire, which adds the key of session to the contenders for name and waits for the earlier
// ones. It succeeds only if that key is then the owner: Election.Campaign also succeeds after its lease has ended.
//
// It returns the read of the owner. The revisions that acquire has seen can be outdated, because other attempts with
// the same lease can delete the key during the wait, and create it again.
func acquireOwnership(
	ctx context.Context, session *concurrency.Session, name []byte, acquire func() error,
) (owner *clientv3.GetResponse, _ error) {
	prefix := string(name) + "/"
	key := fmt.Sprintf("%s%x", prefix, session.Lease())
	err := acquire()
	if err == nil {
		owner, err = checkOwner(ctx, session.Client(), prefix, key)
	}
	if err == nil {
		return owner, nil
	}
	isWithdrawn := withdrawWaiter(ctx, session.Client(), prefix, key)
	isRefusal := errors.Is(err, rpctypes.ErrNoLeader) || errors.Is(err, rpctypes.ErrTooManyRequests)
	if isRefusal && !isWithdrawn {
		return nil, rpctypes.ErrGRPCTimeout // A refusal would state that the call had no effect.
	}
	return nil, err
}

func checkOwner(ctx context.Context, store clientv3.KV, prefix, key string) (*clientv3.GetResponse, error) {
	owner, err := store.Get(ctx, prefix, append(clientv3.WithFirstCreate(), clientv3.WithKeysOnly())...)
	if err == nil && (len(owner.Kvs) == 0 || string(owner.Kvs[0].Key) != key) {
		return nil, status.Error(codes.Unknown, concurrency.ErrSessionExpired.Error())
	}
	return owner, err
}

// withdrawWaiter deletes key unless it is the owner of prefix, and reports whether it is known to be absent. etcd
// deletes it in any case, which fails in this interleaving:
//
//  1. A call waits on node A, which pauses.
//  2. Its client repeats it on node B with the same lease, and so the same key, and gets the lock.
//  3. A resumes, sees the cancellation and deletes the key. A second client gets the lock.
func withdrawWaiter(ctx context.Context, store clientv3.KV, prefix, key string) (isAbsent bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawalTimeout)
	defer cancel()
	waiter, err := store.Get(ctx, key)
	if err != nil || len(waiter.Kvs) == 0 {
		return err == nil
	}
	createRevision := waiter.Kvs[0].CreateRevision
	isOwner := clientv3.Compare(clientv3.CreateRevision(prefix).WithPrefix(), ">", createRevision-1)
	isSameKey := clientv3.Compare(clientv3.CreateRevision(key), "=", createRevision)
	deletion := clientv3.OpTxn([]clientv3.Cmp{isSameKey}, []clientv3.Op{clientv3.OpDelete(key)}, nil)
	response, err := store.Txn(ctx).If(isOwner).Else(deletion).Commit()
	return err == nil && !response.Succeeded
}
