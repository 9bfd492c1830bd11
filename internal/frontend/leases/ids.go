package leases

import (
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

func (s *Service) hashRequest(options *cutlinev1.WriteOptions) uint64 {
	// A retry may reach a node of an earlier release, which must choose the same ID.
	if s.config.GetDirectory().FeatureLevel >= directory.FeatureLevelCheckedState {
		return xxh3.HashSeed(options.RequestId, uint64(options.Deadline))
	}
	return xxh3.Hash(options.RequestId)
}

// deriveRetryID returns the ID that a first attempt in region has chosen, so that one cell decides all attempts (I9).
func (s *Service) deriveRetryID(region string, options *cutlinev1.WriteOptions) (int64, *cutlinev1.Error) {
	if region == s.config.Region {
		s.config.OnGrant()
	}
	for _, known := range s.config.GetDirectory().ListLeaseRegions() {
		if known.Name == region {
			return known.Number.NewID(s.hashRequest(options)), nil
		}
	}
	return 0, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the header %s names region %.100q, which this node does not know", cutlinev1.LeaseRegionHeader, region)
}

// chooseID derives the ID from the request ID and its deadline, if set, so that only a retry reaches the same lease. An
// earlier attempt may have reached another region, whose ID differs only in the region number. That ID is chosen if
// its lease exists. A region that does not answer within lookupTimeout is ignored, because a grant must not need it.
func (s *Service) chooseID(caller Caller, options *cutlinev1.WriteOptions, lookupTimeout time.Duration, done func(id int64)) {
	s.config.OnGrant()
	numbers, requestID := s.getRegionNumbers(), options.GetRequestId()
	if len(requestID) == 0 {
		unique := binary.LittleEndian.AppendUint64(nil, s.config.StartID)
		unique = binary.LittleEndian.AppendUint64(unique, s.grantCount.Add(1))
		done(numbers.own.NewID(xxh3.Hash(append(unique, s.config.NodeName...))))
		return
	}
	hash := s.hashRequest(options)
	if caller.IsFirstAttempt || len(numbers.others) == 0 {
		done(numbers.own.NewID(hash))
		return
	}
	deadline := s.config.GetElapsed() + lookupTimeout
	reads := make([]*cutlinev1.Operation, len(numbers.others))
	for index, number := range numbers.others {
		keys := keyspace.NewKeyRange(lease.BuildKey(number.NewID(hash)))
		reads[index] = s.newOperation(cutlinev1.OperationReadLeases, keys.Start, &lease.Arguments{End: keys.End}, deadline)
	}
	var chosenID atomic.Int64
	chosenID.Store(numbers.own.NewID(hash))
	s.executeOperations(reads, func(_ int, result *cutlinev1.Result) {
		if len(result.Rows) > 0 {
			chosenID.Store(result.Rows[0].Lease)
		}
	}, func() { done(chosenID.Load()) })
}
