package leases

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

// regionNumbers is derived from one version of the directory, and is immutable.
type regionNumbers struct {
	directoryVersion uint64
	own              lease.RegionNumber
	byRegion         map[string]lease.RegionNumber
}

func (s *Service) getRegionNumbers() *regionNumbers {
	cluster := s.config.GetDirectory()
	if cached := s.regionNumbers.Load(); cached != nil && cached.directoryVersion == cluster.Version {
		return cached
	}
	numbers := &regionNumbers{directoryVersion: cluster.Version, byRegion: map[string]lease.RegionNumber{}}
	for _, region := range cluster.ListLeaseRegions() {
		numbers.byRegion[region.Name] = region.Number
	}
	numbers.own = numbers.byRegion[s.config.Region]
	s.regionNumbers.Store(numbers)
	return numbers
}

// GetRegionPrefix returns the prefix of the keys of the leases that this region grants.
func (s *Service) GetRegionPrefix() []byte { return s.getRegionNumbers().own.BuildPrefix() }

// chooseID returns the ID of a new lease. With a request ID, it is a function of the request alone and not of this
// node, so that all attempts reach one cell, which grants at most one lease (I9).
func (s *Service) chooseID(caller Caller, options *cutlinev1.WriteOptions) (int64, *cutlinev1.Error) {
	numbers := s.getRegionNumbers()
	if len(options.GetRequestId()) == 0 {
		s.config.OnGrant()
		unique := binary.LittleEndian.AppendUint64(nil, s.config.StartID)
		unique = binary.LittleEndian.AppendUint64(unique, s.grantCount.Add(1))
		return numbers.own.NewID(xxh3.Hash(append(unique, s.config.NodeName...))), nil
	}
	region := caller.LeaseRegion
	if region == "" {
		if len(numbers.byRegion) > 1 {
			return 0, s.newMissingRegionError()
		}
		region = s.config.Region
	}
	number, isKnown := numbers.byRegion[region]
	if !isKnown {
		return 0, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the header %s names region %.100q, which this node does not know", cutlinev1.LeaseRegionHeader, region)
	}
	if region == s.config.Region {
		s.config.OnGrant()
	}
	return number.NewID(xxh3.HashSeed(options.RequestId, uint64(options.Deadline))), nil
}

// newMissingRegionError rejects a grant that has a request ID and names no region.
func (s *Service) newMissingRegionError() *cutlinev1.Error {
	return newInvalidError("the cluster has several regions, so each attempt of a grant with a request ID needs "+
		"the header %s with the same region, such as %q", cutlinev1.LeaseRegionHeader, s.config.Region)
}
