package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/freshness"
)

// abandonTimeout is short, because the lease of a failed acquisition also expires by itself.
const abandonTimeout = 2 * time.Second

// FencingToken identifies one acquisition of a lock.
type FencingToken struct {
	// Lease holds the lock.
	Lease LeaseID
	// Revision is that of the acquisition, and above that of every earlier holder. Another system can refuse the
	// requests of former holders by keeping the highest that it has seen.
	Revision int64
	// Key is the lock. The token says nothing about other keys, even those of the same transaction.
	Key string
}

// Lock is a key that exists while its holder renews a lease. Close releases it. To break the lock of
// another holder, revoke the lease in its row. After a delete of the key, the next acquisition fences that holder.
//
// An election is a lock whose value names the leader: see WatchHolder.
type Lock struct {
	*Session
	Token FencingToken

	// ctx and checkKeyAge are nil in a Lock that a program has built itself.
	ctx         context.Context
	checkKeyAge func() (remaining time.Duration)
}

// GetContext returns a context that ends with that of the Session, and once the key of the lock may have been deleted
// or taken over. The key is read as often as the lease is renewed. The Session continues until Close.
func (l *Lock) GetContext() context.Context {
	if l.checkKeyAge != nil {
		l.checkKeyAge()
	}
	return cmp.Or(l.ctx, l.Session.GetContext())
}

// GetRemainingTime returns the time until the context of l ends, if neither a renewal nor a read of its key succeeds.
func (l *Lock) GetRemainingTime() time.Duration {
	if l.checkKeyAge == nil {
		return l.Session.GetRemainingTime()
	}
	return min(l.Session.GetRemainingTime(), max(l.checkKeyAge(), 0))
}

// newLock returns the lock of token. confirmedAt is the start of the last call that has shown its key to be held.
func (s *Session) newLock(token FencingToken, ttl time.Duration, confirmedAt freshness.Instant) *Lock {
	ctx, cancel := context.WithCancelCause(s.ctx)
	checkKeyAge := s.client.startConfirming(ctx, cancel, ttl, confirmedAt, func(ctx context.Context) error {
		return s.client.checkLockKey(ctx, token)
	})
	return &Lock{Session: s, Token: token, ctx: ctx, checkKeyAge: checkKeyAge}
}

// checkLockKey returns an error unless a read shows that token holds its key.
func (c *Client) checkLockKey(ctx context.Context, token FencingToken) error {
	row, err := c.readLockRow(ctx, token.Key)
	if err != nil {
		return fmt.Errorf("read the lock %q: %w", token.Key, err)
	}
	if row.Lease != token.Lease || row.CreateRevision > token.Revision {
		return fmt.Errorf("the lock %q was taken over at revision %d", token.Key, row.Revision)
	}
	return nil
}

// putLockKey creates key under the lease of s. The response can be that of a retry, long after the commit, so the age of
// the lock counts from the request.
func (s *Session) putLockKey(ctx context.Context, key string, value []byte, ttl time.Duration) (*Lock, error) {
	c := s.client
	requestedAt := c.getInstant()
	revision, err := c.Put(ctx, key, value, IfAbsent(), WithLease(s.Lease))
	if err != nil {
		return nil, err
	}
	token := FencingToken{Lease: s.Lease, Revision: revision, Key: key}
	ctx, cancel := context.WithTimeout(ctx, c.getTimeout(ctx))
	defer cancel()
	confirmedAt, err := c.refreshConfirmation(ttl, requestedAt, func() error { return c.checkLockKey(ctx, token) })
	if err != nil {
		// This is no refusal, because others may have seen the key.
		detail := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"acquiring the lock %q took over half of its TTL of %v, and no faster read has shown it to be held: %v", key, ttl, err)
		return nil, &Error{Detail: detail, cause: ctx.Err()}
	}
	return s.newLock(token, ttl, confirmedAt), nil
}

// readLockRow is Get, but may omit the value. Like a renewal, it waits neither for the other operations of c nor for the
// deficit of its rate limit.
func (c *Client) readLockRow(ctx context.Context, key string) (Row, error) {
	ctx = metadata.AppendToOutgoingContext(ctx, cutlinev1.LockCheckHeader, "1")
	response, err := callOverlapping(ctx, c, cutlinev1.Store_Get_FullMethodName, &cutlinev1.GetRequest{Key: []byte(key)},
		func(*cutlinev1.GetResponse) *cutlinev1.Error { return nil })
	if err != nil {
		return Row{}, err
	}
	return convertOptionalRow(key, response.Row, response.Revision)
}

// AcquireLock waits until key is absent, and creates it with value and a new lease with ttl. Waiters queue,
// so their number does not slow a handover, but they are served in no particular order. ctx limits only this call,
// which also fails with ErrRefused or ErrOutcomeUnknown if the cluster is unavailable for long, or if a slow acquisition has
// already lost the lock. It is then safe to repeat.
func (c *Client) AcquireLock(ctx context.Context, key string, value []byte, ttl time.Duration) (*Lock, error) {
	// Each attempt renews a lease of its own, so those of a burst would displace the renewals of holders under a rate limit.
	queue, waiterCount := c.lockQueues.addWaiterCount(key, 1)
	defer c.lockQueues.addWaiterCount(key, -1)
	var lock *Lock
	err := ErrConditionFailed
	if waiterCount == 1 {
		lock, err = c.TryAcquireLock(ctx, key, value, ttl)
	}
	for errors.Is(err, ErrConditionFailed) {
		endTurn := c.waitForLockTurn(ctx, key, queue)
		if err = c.waitForRelease(ctx, key); err == nil {
			lock, err = c.TryAcquireLock(ctx, key, value, ttl)
		}
		endTurn()
	}
	return lock, err
}

// waitForRelease returns once key has been absent.
func (c *Client) waitForRelease(ctx context.Context, key string) error {
	for holder, err := range c.WatchHolder(ctx, key) {
		if err != nil && ctx.Err() != nil {
			// A read whose deadline has already passed would not name ctx as its cause.
			return &Error{Detail: newUnavailable("waiting for the lock %q: %v", key, ctx.Err()), cause: ctx.Err()}
		}
		if err != nil || holder == nil {
			return err
		}
	}
	return nil
}

// TryAcquireLock is AcquireLock, but fails with ErrConditionFailed if key exists.
func (c *Client) TryAcquireLock(ctx context.Context, key string, value []byte, ttl time.Duration) (*Lock, error) {
	session, err := c.OpenSession(ctx, ttl)
	if err == nil {
		var lock *Lock
		if lock, err = session.putLockKey(ctx, key, value, ttl); err == nil {
			return lock, nil
		}
		// This also deletes the key if the put has taken effect after all.
		session.cancel(ErrSessionEnded)
		c.abandonLease(ctx, session.Lease)
	}
	if cutlinev1.FindError(err).IsLeaseNotFound() {
		return nil, ConvertError(newUnavailable("acquiring the lock %q took longer than its TTL of %v", key, ttl))
	}
	return nil, err
}

// WatchHolder yields the current row of the lock at key, and then each later one. It yields nil while
// the lock has no holder. It ends as Watch does.
func (c *Client) WatchHolder(ctx context.Context, key string) iter.Seq2[*Row, error] {
	return func(yield func(*Row, error) bool) {
		current, err := c.Txn(ctx, Txn{Then: []Op{OpGet(key)}})
		if err != nil {
			yield(nil, err)
			return
		}
		var holder *Row
		if rows := current.Results[0].Rows; len(rows) > 0 {
			holder = &rows[0]
		}
		if !yield(holder, nil) {
			return
		}
		keys := Range{Start: key, End: key + "\x00"}
		for update, err := range c.Watch(ctx, keys, WatchOptions{FromRevision: &current.Revision}) {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, change := range update.Changes {
				holder = &change.Row
				if change.Deleted {
					holder = nil
				}
				if !yield(holder, nil) {
					return
				}
			}
		}
	}
}
