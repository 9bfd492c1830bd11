package bulk

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const (
	// maxLeaseRequestCount bounds the concurrent requests for leases, and for their rows.
	maxLeaseRequestCount = 256
	// unknownLeaseTTL stands for the TTL of a lease whose record the backup could not read.
	unknownLeaseTTL = time.Hour
	// leaseProbeTimeout limits the read of a lease after another lease of its region was unavailable.
	leaseProbeTimeout = time.Second
	// The bits of a lease ID from leaseRegionShift on identify the region that granted it.
	leaseRegionShift = 48
)

// Lease describes a lease of a backup.
type Lease struct {
	ID    client.LeaseID `json:"id,string"`
	TTLMs int64          `json:"ttl_ms"`
	// RemainingMs is what was left of TTLMs in the snapshot. v0.3 and earlier releases omit it.
	RemainingMs int64 `json:"remaining_ms,omitempty"`
	// Owner is the ID of a principal of the backup. If it is 0, a restore takes the writer of the first row.
	Owner uint32 `json:"owner,omitempty"`
	// IsUnknown is set if the backup could not read the lease. TTLMs is then one hour, and Owner is 0.
	IsUnknown bool `json:"is_unknown,omitempty"`
	// IsKeyless is set if no row of the snapshot has the lease.
	IsKeyless bool `json:"is_keyless,omitempty"`
}

// fetchLeases adds the leases of the rows of parts to manifest, as of its snapshot and ordered by ID. An unreadable
// lease becomes an omission, because the rows may be the last copy of a lost region.
func fetchLeases(ctx context.Context, store Source, parts []backupPart, manifest *Manifest) error {
	leaseKeys := map[client.LeaseID]string{}
	for index := range parts {
		maps.Copy(leaseKeys, parts[index].leaseKeys)
	}
	manifest.Leases = make([]Lease, len(leaseKeys))
	readErrors := make([]error, len(leaseKeys))
	// The leases of a region may span several cells, so each is requested even after a failure in its region.
	var failedRegions sync.Map
	retrier := overloadRetrier{timeout: store.GetTimeout()}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxLeaseRequestCount)
	for index, id := range slices.Sorted(maps.Keys(leaseKeys)) {
		manifest.Leases[index] = Lease{ID: id, TTLMs: unknownLeaseTTL.Milliseconds(), IsUnknown: true}
		group.Go(func() error {
			timeout := store.GetTimeout()
			if _, hasFailed := failedRegions.Load(id >> leaseRegionShift); hasFailed {
				timeout = min(timeout, leaseProbeTimeout)
			}
			var found *cutlinev1.LeaseDefinition
			err := retrier.runRequest(groupContext, func() (err error) {
				requestContext, cancel := context.WithTimeout(groupContext, timeout)
				defer cancel()
				found, err = store.GetKeyLease(requestContext, leaseKeys[id], manifest.GetSnapshot())
				return err
			})
			switch {
			case err == nil:
				manifest.Leases[index] = convertLease(id, found)
			case cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE && ctx.Err() == nil:
				failedRegions.Store(id>>leaseRegionShift, true)
			case !cutlinev1.FindError(err).IsLeaseNotFound():
				return fmt.Errorf("read lease %v: %w", id, err)
			}
			readErrors[index] = err
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if readErrors = slices.DeleteFunc(readErrors, func(err error) bool { return err == nil }); len(readErrors) > 0 {
		manifest.addLoss("the backup has all rows, but lacks the TTL and the owner of %d leases: %v", len(readErrors), readErrors[0])
	}
	addKeylessLeases(parts, leaseKeys, manifest)
	return nil
}

// addKeylessLeases adds the leases of parts that are not in leaseKeys to manifest.
func addKeylessLeases(parts []backupPart, leaseKeys map[client.LeaseID]string, manifest *Manifest) {
	for index := range parts {
		for _, found := range parts[index].leases {
			keyless := convertLease(client.LeaseID(found.Id), found)
			if _, hasKey := leaseKeys[keyless.ID]; !hasKey {
				keyless.IsKeyless = true
				manifest.Leases = append(manifest.Leases, keyless)
			}
		}
	}
	slices.SortFunc(manifest.Leases, func(left, right Lease) int { return cmp.Compare(left.ID, right.ID) })
}

func convertLease(id client.LeaseID, found *cutlinev1.LeaseDefinition) Lease {
	return Lease{ID: id, TTLMs: int64(found.TtlMs), RemainingMs: int64(found.RemainingMs), Owner: found.Owner}
}
