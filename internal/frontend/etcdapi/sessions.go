package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// As in etcd, the lock and election services follow package concurrency for their callers. Each contender for NAME has a
// key that starts with NAME/LEASE, and the key with the lowest create revision is the owner.

const (
	// defaultSessionSeconds is etcd's TTL for an acquisition without a lease.
	defaultSessionSeconds = 60
	withdrawalTimeout     = 2 * time.Second
	// grantCheckInterval bounds the time for which a session waits without its grant.
	grantCheckInterval = time.Second
)

// sessionKey is the context key of the *call of a session. The requests of the session use the namespace of that call,
// so a lock never moves to another one, and wait for the rate limit that has admitted it.
type sessionKey struct{}

func findSessionCall(ctx context.Context) *call {
	found, _ := ctx.Value(sessionKey{}).(*call)
	return found
}

// cleanupKey marks the context of requests that undo a failed session. They need no grant, and wait for no rate limit.
type cleanupKey struct{}

func newCleanupContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithValue(context.WithoutCancel(ctx), cleanupKey{}, true), withdrawalTimeout)
}

func isCleanup(ctx context.Context) bool { return ctx.Value(cleanupKey{}) != nil }

type sessionFunc func(ctx context.Context, session *concurrency.Session) error

// runSession calls run with a session of lease, for a caller with level. It grants a lease if lease is 0.
func (s *Service) runSession(
	ctx context.Context, level cutlinev1.AccessLevel, request proto.Message, lease int64, run sessionFunc,
) error {
	started, err := s.startCall(ctx, level, request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, sessionKey{}, started))
	defer cancel(nil)
	defer context.AfterFunc(s.stopping, func() { cancel(nil) })()
	go func() { cancel(started.waitForDenial(ctx, level)) }()
	if lease != 0 {
		return s.runWithLease(ctx, lease, run)
	}
	granted, err := s.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: defaultSessionSeconds})
	if err != nil {
		return err
	}
	if err = s.runWithLease(ctx, granted.ID, run); err == nil {
		return nil
	}
	// The caller does not know this lease, so no retry uses it.
	cleanup, cancelCleanup := newCleanupContext(ctx)
	defer cancelCleanup()
	if _, revokeErr := s.LeaseRevoke(cleanup, &pb.LeaseRevokeRequest{ID: granted.ID}); revokeErr != nil && isRefusal(err) {
		return rpctypes.ErrGRPCTimeout
	}
	return err
}

// waitForDenial returns once the caller of c lacks level, or nil once ctx ends.
func (c *call) waitForDenial(ctx context.Context, level cutlinev1.AccessLevel) error {
	ticker := time.NewTicker(grantCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			if denial := c.checkAccess(level); denial != nil {
				return denial
			}
		}
	}
}

func (s *Service) runWithLease(ctx context.Context, lease int64, run sessionFunc) error {
	local := s.newLocalClient(ctx)
	defer local.Close() //nolint:errcheck // It returns the error of its context.
	session, err := concurrency.NewSession(local, concurrency.WithLease(clientv3.LeaseID(lease)))
	if err == nil {
		err = run(ctx, session)
	}
	if err = convertSessionError(ctx, err); errors.Is(err, context.Canceled) && s.stopping.Err() != nil {
		return errStopping
	}
	return err
}

// convertSessionError returns the status for err, an error of the local client, or the denial that has canceled ctx.
func convertSessionError(ctx context.Context, err error) error {
	if etcdErr, isEtcdError := errors.AsType[rpctypes.EtcdError](err); isEtcdError {
		return status.Error(etcdErr.Code(), etcdErr.Error())
	}
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// acquireOwnership runs acquire, which adds the key of session to the contenders for name and waits for the earlier
// ones. It succeeds only if that key is then the owner: Election.Campaign also succeeds after its lease has ended.
//
// It returns the read of the owner. The revisions that acquire has seen can be outdated, because other attempts with
// the same lease can delete the key during the wait, and create it again.
func acquireOwnership(
	ctx context.Context, session *concurrency.Session, name []byte, acquire func(*contender) error,
) (owner *clientv3.GetResponse, _ error) {
	waiter := newContender(name, session.Lease())
	local := session.Client()
	store, acquisition := local.KV, &acquisitionKV{localKV: localKV{service: findSessionCall(ctx).service}}
	local.KV = clientv3.NewKVFromKVClient(acquisition, local)
	err := acquire(waiter)
	// The watch of a waiter resumes at the start of its wait. With the same lease, acquire keeps the key and its position.
	for errors.Is(err, rpctypes.ErrCompacted) && ctx.Err() == nil {
		time.Sleep(stepRetryDelay)
		err = acquire(waiter)
	}
	if err == nil {
		owner, err = checkOwner(ctx, store, waiter)
	}
	if err == nil && ctx.Err() == nil {
		err = waiter.adoptKey(ctx, store, owner.Kvs[0])
	}
	if err = convertSessionError(ctx, cmp.Or(err, ctx.Err())); err == nil {
		return owner, nil
	}
	// A refusal states that the call had no effect, so it also leaves the key of an earlier attempt.
	if isRefusal(err) && !acquisition.hasWritten {
		return nil, err
	}
	if isWithdrawn := withdrawWaiter(ctx, store, waiter); isRefusal(err) && !isWithdrawn {
		return nil, rpctypes.ErrGRPCTimeout
	}
	return nil, err
}

var errSessionExpired = status.Error(codes.Unknown, concurrency.ErrSessionExpired.Error())

func checkOwner(ctx context.Context, store clientv3.KV, waiter *contender) (*clientv3.GetResponse, error) {
	owner, err := store.Get(ctx, waiter.prefix, append(clientv3.WithFirstCreate(), clientv3.WithKeysOnly())...)
	if err == nil && (len(owner.Kvs) == 0 || !waiter.ownsKey(owner.Kvs[0].Key)) {
		return nil, errSessionExpired
	}
	return owner, err
}

// withdrawWaiter deletes the key of waiter unless another call may have returned it as the owner, and reports whether it is
// known to be absent. etcd deletes it in any case, which fails in this interleaving:
//
//  1. A call waits on node A, which pauses.
//  2. Its client repeats it on node B with the same lease, and so the same key, and gets the lock.
//  3. A resumes, sees the cancellation and deletes the key. A second client gets the lock.
func withdrawWaiter(ctx context.Context, store clientv3.KV, waiter *contender) (isAbsent bool) {
	ctx, cancel := newCleanupContext(ctx)
	defer cancel()
	found, err := store.Txn(ctx).Then(waiter.listKeyReads()...).Commit()
	if err != nil {
		return false
	}
	row := findOldestRow(found.Responses)
	if row == nil {
		return true
	}
	key, createRevision := string(row.Key), row.CreateRevision
	mayBeHeld := []clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(waiter.prefix).WithPrefix(), ">", createRevision-1)}
	if slices.Contains(waiter.uniqueKeys, key) {
		mayBeHeld = append(mayBeHeld, clientv3.Compare(clientv3.Version(key), ">", 1))
	}
	isSameKey := clientv3.Compare(clientv3.CreateRevision(key), "=", createRevision)
	deletion := clientv3.OpTxn([]clientv3.Cmp{isSameKey}, []clientv3.Op{clientv3.OpDelete(key)}, nil)
	response, err := store.Txn(ctx).If(mayBeHeld...).Else(deletion).Commit()
	return err == nil && !response.Succeeded
}
