package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const (
	renewalPollInterval = cutlinev1.MinLeaseTTL / 10
	renewalsPerTTL      = 3
	endedLeaseDeviation = "leases ended during the restore, which has deleted their keys"
)

// leaseRenewer renews the leases that a restore has granted, because their holders cannot be expected to
// use the cluster before the restore ends. Each renewal gives a lease its remaining TTL. It is safe for concurrent use.
type leaseRenewer struct {
	deviations *deviationList
	// stopRenewals returns once no periodic renewal is in flight.
	stopRenewals func()

	mutex  sync.Mutex
	leases []renewedLease
}

type renewedLease struct {
	id          client.LeaseID
	remainingMs uint64
	interval    time.Duration
	renewedAt   time.Time
}

// startLeaseRenewer renews through attemptStore, and through openStore once the cluster has ended that restore attempt.
// The response that reports the end may be late.
func startLeaseRenewer(ctx context.Context, attemptStore, openStore *client.Client, deviations *deviationList) *leaseRenewer {
	ctx, cancel := context.WithCancel(ctx)
	var renewals errgroup.Group
	renewals.SetLimit(maxLeaseRequestCount)
	r := &leaseRenewer{deviations: deviations, stopRenewals: func() {
		cancel()
		_ = renewals.Wait() // renewAllLeases detects each lease that has ended because a renewal failed.
	}}
	renewals.Go(func() error {
		for ticks := time.Tick(renewalPollInterval); ; {
			select {
			case <-ticks:
			case <-ctx.Done():
				return nil
			}
			for leases := range slices.Chunk(r.takeDueLeases(), cutlinev1.MaxBatchOperations) {
				renewals.Go(func() error {
					_, err := renewLeases(ctx, attemptStore, leases...)
					if errors.Is(err, client.ErrConditionFailed) {
						_, err = renewLeases(ctx, openStore, leases...)
					}
					return err
				})
			}
		}
	})
	return r
}

func renewLeases(ctx context.Context, store *client.Client, leases ...renewedLease) ([]client.LeaseRenewal, error) {
	ids, remainingMs := make([]client.LeaseID, len(leases)), make([]uint64, len(leases))
	for index, lease := range leases {
		ids[index], remainingMs[index] = lease.id, lease.remainingMs
	}
	return store.RenewRestoredLeases(ctx, ids, remainingMs)
}

// addLease starts renewing lease, whose TTL started at or after grantedAt.
func (r *leaseRenewer) addLease(lease Lease, grantedAt time.Time) {
	interval := time.Duration(cmp.Or(lease.RemainingMs, lease.TTLMs)) * time.Millisecond / renewalsPerTTL
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.leases = append(r.leases, renewedLease{id: lease.ID, remainingMs: uint64(lease.RemainingMs), interval: interval, renewedAt: grantedAt})
}

func (r *leaseRenewer) takeDueLeases() (dueLeases []renewedLease) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for index := range r.leases {
		if lease := &r.leases[index]; now.Sub(lease.renewedAt) >= lease.interval {
			lease.renewedAt = now
			dueLeases = append(dueLeases, *lease)
		}
	}
	return dueLeases
}

// renewAllLeases ends the periodic renewals, restarts every remaining TTL, and records the leases that have ended.
func (r *leaseRenewer) renewAllLeases(ctx context.Context, store *client.Client) error {
	r.stopRenewals()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	retrier := overloadRetrier{timeout: store.GetTimeout()}
	for leases := range slices.Chunk(r.leases, cutlinev1.MaxBatchOperations) {
		group.Go(func() error {
			var renewals []client.LeaseRenewal
			err := retrier.runRequest(ctx, func() (err error) {
				renewals, err = renewLeases(ctx, store, leases...)
				return err
			})
			for index, renewal := range renewals {
				if errors.Is(renewal.Err, client.ErrNotFound) {
					r.deviations.addDeviation(endedLeaseDeviation, leases[index].id.String())
				} else if renewal.Err != nil && !cutlinev1.FindError(renewal.Err).IsRecoveredLease() {
					return fmt.Errorf("renew lease %v: %w", leases[index].id, renewal.Err)
				}
			}
			return err
		})
	}
	return group.Wait()
}
