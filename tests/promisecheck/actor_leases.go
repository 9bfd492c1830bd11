package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/muralto/cutline/client"
)

// recentLease is the ID of a recent grant. Faults use it to split and move the cells of leases.
var recentLease atomic.Int64

func (a *Actor) renewLease(lease, ttl int64) *Call {
	return a.runCall(&Call{Kind: "renew", Lease: lease, TTL: ttl}, func(ctx context.Context, call *Call) error {
		if !call.IsEtcd {
			_, err := a.store.RenewLease(ctx, client.LeaseID(lease))
			return err
		}
		stream, err := pb.NewLeaseClient(a.node.connection).LeaseKeepAlive(ctx)
		if err != nil {
			return err
		}
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: lease}) // Recv returns the error.
		response, err := stream.Recv()
		if err == nil && response.TTL <= 0 {
			return client.ErrNotFound
		}
		return err
	})
}

func (a *Actor) revokeLease(lease int64) {
	a.runCall(&Call{Kind: "revoke", Lease: lease}, func(ctx context.Context, call *Call) (err error) {
		if !call.IsEtcd {
			call.Revision, err = a.store.RevokeLease(ctx, client.LeaseID(lease))
			return err
		}
		response, err := pb.NewLeaseClient(a.node.connection).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: lease})
		call.Revision, call.Header = response.GetHeader().GetRevision(), response.GetHeader().GetRevision()
		return err
	})
}

// useLease grants a lease, uses it, and then revokes it or lets it expire while further calls use it.
func (a *Actor) useLease() {
	grant := a.runCall(
		&Call{Kind: "grant", TTL: int64(1+a.random.IntN(4)) * 1e6},
		func(ctx context.Context, call *Call) error {
			if call.IsEtcd {
				response, err := pb.NewLeaseClient(a.node.connection).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: call.TTL / 1e6})
				call.Lease, call.TTL = response.GetID(), response.GetTTL()*1e6
				return err
			}
			lease, err := a.store.GrantLease(ctx, time.Duration(call.TTL)*time.Microsecond)
			call.Lease = int64(lease.ID)
			return err
		},
	)
	if grant.Outcome != outcomeSucceeded {
		return
	}
	lease := grant.Lease
	if a.space == leaseSpace {
		recentLease.Store(lease)
	}
	useOnce := func(a *Actor) {
		switch choice := a.random.IntN(10); {
		case choice < 3:
			a.putKey(Put{Key: a.chooseKey(), Lease: lease})
		case choice < 6:
			a.putKey(Put{Key: fmt.Sprintf("%su/%04d", a.choosePrefix(), a.random.IntN(10000)), Lease: lease})
		case choice < 7:
			a.runTransaction(Put{Lease: lease})
		case choice < 9 || a.space == etcdSpace:
			a.renewLease(lease, grant.TTL)
		default:
			a.runCall(&Call{Kind: "lease-keys", Lease: lease}, func(ctx context.Context, call *Call) error {
				keys, err := a.store.ListLeaseKeys(ctx, client.LeaseID(lease))
				call.LockKey = strings.Join(keys, " ")
				return err
			})
		}
	}
	for range a.random.IntN(8) {
		useOnce(a)
	}
	isRevoked := a.random.IntN(2) == 0
	for range chooseElement(a.random, []int{0, 1, 2, 2, 3, 3, 3, 24}) {
		delay := time.Duration(a.random.IntN(30)) * time.Millisecond
		if !isRevoked {
			delay = time.Duration(grant.TTL+a.random.Int64N(600_000)-300_000) * time.Microsecond
		}
		node := chooseElement(a.random, a.nodes)
		other := &Actor{a.Observers, rand.New(rand.NewPCG(a.random.Uint64(), 0)), node, node.store, a.space}
		time.AfterFunc(delay, func() {
			if !a.isStopping.Load() {
				useOnce(other)
			}
		})
	}
	time.Sleep(time.Duration(a.random.IntN(100)) * time.Millisecond)
	if isRevoked {
		a.revokeLease(lease)
		useOnce(a)
	}
}

// useLock acquires a lock and sends fenced writes to all shards, also while the lock is released or broken.
func (a *Actor) useLock() {
	index := a.random.IntN(len(shards))
	lockKey := a.space.getShardPrefix(shards[index]) + "lock"
	var lock *client.Lock
	a.runCall(
		&Call{Kind: "acquire", TTL: 2e6, Puts: []Put{{Key: lockKey}}},
		func(ctx context.Context, call *Call) (err error) {
			if lock, err = a.store.AcquireLock(ctx, lockKey, call.formatValue(), 2*time.Second); err == nil {
				call.Revision, call.Lease, call.Puts[0].Lease = lock.Token.Revision, int64(lock.Lease), int64(lock.Lease)
			}
			return err
		},
	)
	if lock == nil {
		return
	}
	var writes sync.WaitGroup
	for range 6 {
		node := chooseElement(a.random, a.nodes)
		other := &Actor{
			a.Observers,
			rand.New(rand.NewPCG(a.random.Uint64(), 0)),
			node,
			chooseElement(a.random, []*client.Client{a.store, node.store}),
			a.space,
		}
		writes.Go(func() {
			key := fmt.Sprintf("%sres/%d", other.choosePrefix(), index)
			time.Sleep(time.Duration(other.random.IntN(400)) * time.Millisecond)
			other.runCall(
				&Call{Kind: "fenced-put", Fence: lock.Token, LockKey: lockKey, Puts: []Put{{Key: key}}},
				func(ctx context.Context, call *Call) (err error) {
					if call.ID%2 == 0 {
						_, call.Revision, err = other.store.Increment(ctx, key, call.ID, client.WithFence(lock.Token))
					} else {
						call.Revision, err = other.store.Put(ctx, key, call.formatValue(), client.WithFence(lock.Token))
					}
					return err
				},
			)
		})
	}
	time.Sleep(chooseElement(a.random, []time.Duration{100, 200, 300, 300, 400, 400, 500, 3000}) * time.Millisecond)
	a.runCall(
		&Call{Kind: "session-is-live", Lease: int64(lock.Lease)},
		func(context.Context, *Call) error { return lock.GetContext().Err() },
	)
	if a.random.IntN(3) == 0 {
		a.revokeLease(int64(lock.Lease))
	}
	a.runCall(
		&Call{Kind: "close", Lease: int64(lock.Lease)},
		func(ctx context.Context, _ *Call) error { return lock.Close(ctx) },
	)
	writes.Wait()
}
