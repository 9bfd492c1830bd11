package tests

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestGrantOfEndedLeaseIDKeepsFencingTokenInvalid(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	former, err := c.client.AcquireLock(ctx, "scheduler/leader", []byte("former"), time.Hour)
	requireNoError(t, err)
	requireNoError(t, former.Close(ctx))
	_, err = c.client.AcquireLock(ctx, "scheduler/leader", []byte("current"), time.Hour)
	requireNoError(t, err)

	waitUntil(t, "the lease ID is granted again", func() error {
		_, err := c.client.GrantLeaseWithID(ctx, former.Token.Lease, time.Hour)
		return err
	})
	_, err = c.client.Put(ctx, "scheduler/vm", []byte("former"), client.WithFence(former.Token))
	requireErrorClass(t, "a write of the former holder", err, client.ErrConditionFailed)
}

func TestTokenFromBeforeReacquisitionStaysInvalid(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	var tokens []client.FencingToken
	first, err := c.client.GrantLease(ctx, time.Hour)
	requireNoError(t, err)
	second, err := c.client.GrantLease(ctx, time.Hour)
	requireNoError(t, err)
	for _, id := range []client.LeaseID{first.ID, second.ID, first.ID, second.ID, first.ID} {
		revision, err := c.client.Put(ctx, "lock", nil, client.IfAbsent(), client.WithLease(id))
		requireNoError(t, err)
		current := client.FencingToken{Lease: id, Revision: revision, Key: "lock"}
		for _, token := range tokens {
			_, err = c.client.Put(ctx, "data", nil, client.WithFence(token))
			requireErrorClass(t, "a put with an earlier token", err, client.ErrConditionFailed)
			_, err = c.client.Txn(ctx, client.Txn{Then: []client.Op{client.OpPut("data", nil)}}, client.WithFence(token))
			requireErrorClass(t, "a transaction with an earlier token", err, client.ErrConditionFailed)
		}
		_, err = c.client.Put(ctx, "data", nil, client.WithFence(current))
		requireNoError(t, err)
		_, err = c.client.Delete(ctx, "lock")
		requireNoError(t, err)
		tokens = append(tokens, current)
	}
}

func TestOverwriteTakesLockFromHolderThatKeepsWriting(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	lock, err := c.client.AcquireLock(ctx, "lock", nil, time.Hour)
	requireNoError(t, err)
	successor, err := c.client.GrantLease(ctx, time.Hour)
	requireNoError(t, err)
	writeContext, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	lastError := make(chan error, 1)
	go func() {
		var err error
		for err == nil || errors.Is(err, client.ErrRefused) && writeContext.Err() == nil {
			_, err = c.client.Put(writeContext, "data", nil, client.WithFence(lock.Token))
		}
		lastError <- err
	}()
	waitUntil(t, "the holder has written", func() error {
		_, err := c.client.Get(ctx, "data")
		return err
	})
	takeoverRevision, err := c.client.Put(ctx, "lock", nil, client.WithLease(successor.ID))
	requireNoError(t, err)
	requireErrorClass(t, "the last write of the holder", <-lastError, client.ErrConditionFailed)
	row, err := c.client.Get(ctx, "data")
	requireNoError(t, err)
	if row.Revision >= takeoverRevision {
		t.Errorf("the former holder wrote at revision %d, after the takeover at %d", row.Revision, takeoverRevision)
	}
}

func TestHolderKeepsFenceWhileItAcquiresTasksConcurrently(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	lock, err := c.client.AcquireLock(ctx, "lock", nil, time.Hour)
	requireNoError(t, err)
	tokens := make([]client.FencingToken, 64)
	var workers sync.WaitGroup
	for index := range tokens {
		workers.Go(func() {
			revision, err := c.client.Put(ctx, fmt.Sprint("task/", index), nil, client.IfAbsent(), client.WithLease(lock.Lease), client.WithFence(lock.Token))
			if tokens[index] = (client.FencingToken{Lease: lock.Lease, Revision: revision, Key: fmt.Sprint("task/", index)}); err != nil {
				t.Errorf("the put of task %d has the error %v", index, err)
			}
		})
	}
	workers.Wait()
	successor, err := c.client.GrantLease(ctx, time.Hour)
	requireNoError(t, err)
	_, err = c.client.Put(ctx, "task/0", nil, client.WithLease(successor.ID))
	requireNoError(t, err)
	_, err = c.client.Put(ctx, "data", nil, client.WithFence(tokens[0]))
	requireErrorClass(t, "a put with the token of the lost task", err, client.ErrConditionFailed)
	_, err = c.client.Put(ctx, "data", nil, client.WithFence(lock.Token))
	requireNoError(t, err)

	for key, expected := range map[string]error{"task/1": nil, "unattached": client.ErrConditionFailed} {
		tokens[1].Key = key
		if _, err = c.client.Put(ctx, "data", nil, client.WithFence(tokens[1])); !errors.Is(err, expected) {
			t.Errorf("a put with the token of task 1 and the key %q has the error %v; expected %v", key, err, expected)
		}
	}
}

// Each reacquisition invalidates the lease checks of all other workers.
func TestWorkersOfOneLeaseReacquireTheirLocksConcurrently(t *testing.T) {
	t.Parallel()
	const workerCount, roundCount = 32, 20
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	granted, err := c.client.GrantLease(ctx, time.Hour)
	requireNoError(t, err)
	runRound := func(lock string) error {
		revision, err := c.client.Put(ctx, lock, nil, client.IfAbsent(), client.WithLease(granted.ID))
		if err == nil {
			token := client.FencingToken{Lease: granted.ID, Revision: revision, Key: lock}
			_, err = c.client.Put(ctx, "data/"+lock, nil, client.WithFence(token))
		}
		if err == nil {
			_, err = c.client.Delete(ctx, lock)
		}
		return err
	}
	var workers sync.WaitGroup
	for index := range workerCount {
		workers.Go(func() {
			for round := range roundCount {
				if err := runRound(fmt.Sprint("lock/", index)); err != nil {
					t.Errorf("round %d of worker %d has the error %v", round, index, err)
					return
				}
			}
		})
	}
	workers.Wait()
}

// The cells are new, so they store these errors as a replica of v0.3 would.
func TestErrorsOfAbsentLeaseHaveReason(t *testing.T) {
	t.Parallel()
	const absentID = 7
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	_, revocationErr := c.client.RevokeLease(ctx, absentID)
	_, putErr := c.client.Put(ctx, "key", nil, client.WithLease(absentID))
	_, readErr := c.client.GetLease(ctx, absentID)
	for _, err := range []error{revocationErr, putErr, readErr} {
		if reason := cutlinev1.FindError(err).GetReason(); reason != cutlinev1.ErrorReason_ERROR_REASON_LEASE_NOT_FOUND {
			t.Errorf("the error %v has the reason %v", err, reason)
		}
	}
}

func TestWriteWithTwoTokensIsInvalid(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	lost, err := c.client.AcquireLock(ctx, "lost", nil, time.Hour)
	requireNoError(t, err)
	held, err := c.client.AcquireLock(ctx, "held", nil, time.Hour)
	requireNoError(t, err)
	requireNoError(t, lost.Close(ctx))
	_, err = c.client.Put(ctx, "data", nil, client.WithFence(lost.Token), client.WithFence(held.Token))
	requireEqual(t, "whether two options are invalid", errors.Is(err, client.ErrInvalid), true)
	withHeader := metadata.AppendToOutgoingContext(ctx, cutlinev1.FenceKeyHeader, lost.Token.Key)
	_, err = c.client.Put(withHeader, "data", nil, client.WithFence(held.Token))
	requireEqual(t, "whether two headers are invalid", errors.Is(err, client.ErrInvalid), true)
	_, err = c.client.Put(ctx, "data", nil, client.WithFence(held.Token), client.WithFence(held.Token))
	requireNoError(t, err)
}
