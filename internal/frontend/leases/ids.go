package leases

import (
	"cmp"
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// maxLookupTimeout bounds how long an unreachable region delays a grant that may be a retry.
const maxLookupTimeout = time.Second

// maxGrantAge, in microseconds, bounds how far a grant precedes its deadline, with a margin for the offsets of regions.
const maxGrantAge = int64(2 * cutlinev1.MaxTimeout / time.Microsecond)

// regionNumbers is derived from one version of the directory, and is immutable.
type regionNumbers struct {
	directoryVersion uint64
	own              lease.RegionNumber
	others           []lease.RegionNumber
}

func (s *Service) getRegionNumbers() *regionNumbers {
	cluster := s.config.GetDirectory()
	if cached := s.regionNumbers.Load(); cached != nil && cached.directoryVersion == cluster.Version {
		return cached
	}
	numbers := &regionNumbers{directoryVersion: cluster.Version}
	for _, region := range cluster.ListLeaseRegions() {
		if region.Name == s.config.Region {
			numbers.own = region.Number
		} else {
			numbers.others = append(numbers.others, region.Number)
		}
	}
	s.regionNumbers.Store(numbers)
	return numbers
}

// GetRegionPrefix returns the prefix of the keys of the leases that this region grants.
func (s *Service) GetRegionPrefix() []byte { return s.getRegionNumbers().own.BuildPrefix() }

// chooseID derives the ID from the request ID and its deadline, if set, so that only a retry reaches the same lease.
func (s *Service) chooseID(caller Caller, options *cutlinev1.WriteOptions, timeout time.Duration, done func(id int64, err error)) {
	numbers, requestID := s.getRegionNumbers(), options.GetRequestId()
	if len(requestID) > 0 && caller.LeaseRegion != "" && caller.LeaseRegion != s.config.Region {
		s.chooseRemoteID(caller.LeaseRegion, options, timeout, done)
		return
	}
	s.config.OnGrant()
	switch {
	case len(requestID) == 0:
		unique := binary.LittleEndian.AppendUint64(nil, s.config.StartID)
		unique = binary.LittleEndian.AppendUint64(unique, s.grantCount.Add(1))
		done(numbers.own.NewID(xxh3.Hash(append(unique, s.config.NodeName...))), nil)
	case caller.IsFirstAttempt:
		done(numbers.own.NewID(s.listRequestHashes(options)[0]), nil)
	case caller.LeaseRegion != "":
		s.findEarlierID(numbers.own, nil, options, timeout, done)
	default:
		s.findEarlierID(numbers.own, numbers.others, options, timeout, done)
	}
}

// chooseRemoteID returns the ID of an earlier attempt in region, so that one cell decides all attempts (I9).
func (s *Service) chooseRemoteID(region string, options *cutlinev1.WriteOptions, timeout time.Duration, done func(int64, error)) {
	for _, known := range s.config.GetDirectory().ListLeaseRegions() {
		if known.Name == region {
			s.findEarlierID(known.Number, nil, options, timeout, done)
			return
		}
	}
	done(0, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the header %s names region %.100q, which this node does not know", cutlinev1.LeaseRegionHeader, region))
}

// listRequestHashes returns the hash of a new grant, and then that of a node on the other side of
// directory.FeatureLevelCheckedState. Below that level, a retry may reach a release that ignores the deadline.
func (s *Service) listRequestHashes(options *cutlinev1.WriteOptions) [2]uint64 {
	earlier, later := xxh3.Hash(options.RequestId), xxh3.HashSeed(options.RequestId, uint64(options.Deadline))
	if s.config.GetDirectory().FeatureLevel >= directory.FeatureLevelCheckedState {
		return [2]uint64{later, earlier}
	}
	return [2]uint64{earlier, later}
}

// findEarlierID returns the ID of a lease that an earlier attempt has granted with either hash, in home or in others. Without
// one, it returns the ID of a new grant in home. One of others that does not answer within maxLookupTimeout is ignored,
// because a grant must not need it.
func (s *Service) findEarlierID(
	home lease.RegionNumber, others []lease.RegionNumber, options *cutlinev1.WriteOptions, timeout time.Duration,
	done func(int64, error),
) {
	hashes, now := s.listRequestHashes(options), s.config.GetElapsed()
	newRead := func(id int64, timeout time.Duration) *cutlinev1.Operation {
		keys := keyspace.NewKeyRange(lease.BuildKey(id))
		return s.newOperation(cutlinev1.OperationReadLeases, keys.Start, &lease.Arguments{End: keys.End}, now+timeout)
	}
	reads := []*cutlinev1.Operation{newRead(home.NewID(hashes[1]), timeout)}
	for _, number := range others {
		for _, hash := range hashes {
			reads = append(reads, newRead(number.NewID(hash), min(timeout/2, maxLookupTimeout)))
		}
	}
	var earlierID atomic.Int64
	var homeFailure *cutlinev1.Error
	s.executeOperations(reads, func(index int, result *cutlinev1.Result) {
		if index == 0 {
			homeFailure = result.Error.CloneVT()
		}
		// An older lease is that of another request with the same request ID.
		if len(result.Rows) > 0 && result.Rows[0].CreateRevision > options.Deadline-maxGrantAge {
			earlierID.Store(result.Rows[0].Lease)
		}
	}, func() {
		if earlierID.Load() == 0 && homeFailure != nil {
			done(0, convertCheckError(homeFailure))
		} else {
			done(cmp.Or(earlierID.Load(), home.NewID(hashes[0])), nil)
		}
	})
}
