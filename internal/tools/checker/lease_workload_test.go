package checker

import (
	"math/rand/v2"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// renewalOnlyStore fails each put, a fenced one with fencedPutCode, and confirms each renewal.
type renewalOnlyStore struct {
	LeaseStore
	now           Timestamp
	fencedPutCode cutlinev1.ErrorCode
}

func (s *renewalOnlyStore) GetTimestamp() Timestamp { return s.now }
func (s *renewalOnlyStore) RenewLease(int64) error  { return nil }

func (s *renewalOnlyStore) Sleep(duration time.Duration) bool {
	s.now += Timestamp(duration)
	return true
}

func (s *renewalOnlyStore) PutKey(*cutlinev1.PutRequest) (int64, error) {
	return 0, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "injected failure")
}

func (s *renewalOnlyStore) PutFencedKey(*cutlinev1.PutRequest, string, int64) (int64, error) {
	return 0, cutlinev1.Errorf(s.fencedPutCode, "injected failure")
}

func TestWorkloadDetectsRenewalAfterEnd(t *testing.T) {
	for code, isEnd := range map[cutlinev1.ErrorCode]bool{
		cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED: true,
		cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND:        true,
		cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE:      false,
	} {
		trace := &LeaseTrace{Lease: 1, Lock: "lock", Token: 1}
		workload := LeaseWorkload{
			Store: &renewalOnlyStore{fencedPutCode: code}, Random: rand.New(rand.NewPCG(1, 1)), Prefixes: []string{"a"}, trace: trace,
		}
		workload.runSteps(time.Minute, false)
		report := Verify(&History{Leases: LeaseHistory{Traces: []*LeaseTrace{trace}, HasFinalRows: true}}, Options{})
		if (report.Promises[PromiseLeaseEnd].ViolationCount > 0) != isEnd || report.Promises[PromiseNoEarlyExpiry].ViolationCount > 0 {
			t.Errorf("with fenced puts that fail as %v:\n%v", code, report)
		}
	}
}
