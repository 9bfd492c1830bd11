package bulk

import (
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
// use the cluster before the restore ends. It is safe for concurrent use.
type leaseRenewer struct {
	store      *client.Client
	deviations *deviationList
	// stopRenewals returns once no periodic renewal is in flight.
	stopRenewals func()

	mutex  sync.Mutex
	leases []renewedLease
}

type renewedLease struct {
	id        client.LeaseID
	interval  time.Duration
	renewedAt time.Time
}

func startLeaseRenewer(ctx context.Context, store *client.Client, deviations *deviationList) *leaseRenewer {
	ctx, cancel := context.WithCancel(ctx)
	var renewals errgroup.Group
	renewals.SetLimit(maxLeaseRequestCount)
	r := &leaseRenewer{store: store, deviations: deviations, stopRenewals: func() {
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
			for ids := range slices.Chunk(r.takeDueLeases(), cutlinev1.MaxBatchOperations) {
				renewals.Go(func() error {
					_, err := store.RenewLeases(ctx, ids...)
					return err
				})
			}
		}
	})
	return r
}

// addLease starts renewing lease, whose TTL started at or after grantedAt.
func (r *leaseRenewer) addLease(lease Lease, grantedAt time.Time) {
	interval := time.Duration(lease.TTLMs) * time.Millisecond / renewalsPerTTL
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.leases = append(r.leases, renewedLease{id: lease.ID, interval: interval, renewedAt: grantedAt})
}

func (r *leaseRenewer) takeDueLeases() (ids []client.LeaseID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for index := range r.leases {
		if lease := &r.leases[index]; now.Sub(lease.renewedAt) >= lease.interval {
			lease.renewedAt = now
			ids = append(ids, lease.id)
		}
	}
	return ids
}

// renewAllLeases restarts every TTL, and records the leases that have ended. It must follow stopRenewals.
func (r *leaseRenewer) renewAllLeases(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	retrier := overloadRetrier{timeout: r.store.GetTimeout()}
	for leases := range slices.Chunk(r.leases, cutlinev1.MaxBatchOperations) {
		var ids []client.LeaseID
		for _, lease := range leases {
			ids = append(ids, lease.id)
		}
		group.Go(func() error {
			var renewals []client.LeaseRenewal
			err := retrier.runRequest(ctx, func() (err error) {
				renewals, err = r.store.RenewLeases(ctx, ids...)
				return err
			})
			for index, renewal := range renewals {
				if errors.Is(renewal.Err, client.ErrNotFound) {
					r.deviations.addDeviation(endedLeaseDeviation, ids[index].String())
				} else if renewal.Err != nil {
					return fmt.Errorf("renew lease %v: %w", ids[index], renewal.Err)
				}
			}
			return err
		})
	}
	return group.Wait()
}
