package leases

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// blockingGateway has one cell for each first byte. The cells below 'a' do not answer.
type blockingGateway struct {
	Gateway
	blocked []func(*cutlinev1.Result)
	// successCounts is indexed by cell.
	successCounts [256]int
}

func (*blockingGateway) GetClusterTime() int64 { return 2 }

func (*blockingGateway) FindCellRange(key []byte) keyspace.Range {
	return keyspace.NewPrefixRange(key[:1])
}

func (*blockingGateway) ListBoundaries(keys keyspace.Range) (boundaries [][]byte) {
	for firstByte := keys.Start[0] + 1; keys.EndsAfter([]byte{firstByte}); firstByte++ {
		boundaries = append(boundaries, []byte{firstByte})
	}
	return boundaries
}

func (g *blockingGateway) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	if firstByte := operations[0].Key[0]; firstByte < 'a' {
		g.blocked = append(g.blocked, done)
	} else {
		g.successCounts[firstByte]++
		done(&cutlinev1.Result{Revision: 2})
	}
}

func (g *blockingGateway) failBlockedOperations() {
	for _, done := range g.blocked {
		done(&cutlinev1.Result{Error: &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE}})
	}
	g.blocked = nil
}

func newBlockingService() (*Service, *blockingGateway) {
	gateway := new(blockingGateway)
	return NewService(Config{Gateway: gateway, GetElapsed: func() time.Duration { return 0 }}), gateway
}

// offerEndedLeases offers leaseCount leases from firstID on, each with one key in each of cells.
func offerEndedLeases(service *Service, firstID, leaseCount int64, isFence bool, cells string) {
	ended := lease.Lease{EndRevision: 1, IsFence: isFence}
	for _, firstByte := range []byte(cells) {
		ended.AddKey([]byte{firstByte}, keyspace.NewPrefixRange([]byte{firstByte}))
	}
	for index := range leaseCount {
		service.ReleaseLease(firstID+index, ended, 0)
	}
}

func TestBlockedReleasesAreBoundedAndDelayNoOther(t *testing.T) {
	const maxOperationCount = 5000
	service, gateway := newBlockingService()
	offerEndedLeases(service, 10_000, 2000, true, "ABCDEFGHIJKLMNOPQRSTUVWXYZ")
	for _, blockedCell := range "0123456789" {
		offerEndedLeases(service, int64(blockedCell)*10_000, 2000, false, string(blockedCell))
	}
	if len(gateway.blocked) > maxOperationCount {
		t.Errorf("%d operations are in flight; expected at most %d", len(gateway.blocked), maxOperationCount)
	}
	offerEndedLeases(service, 1, 1, true, "a")
	if gateway.successCounts['a'] != 2 || gateway.successCounts[lease.KeyPrefix[0]] != 1 {
		t.Error("the lease of an available cell was not fenced, released and removed")
	}
}

func TestBlockedLeaseReleasesAvailableCellOnceUnlessItIsFence(t *testing.T) {
	const leaseCount = 2000
	service, gateway := newBlockingService()
	for attempt := range 3 {
		offerEndedLeases(service, 1, leaseCount, false, "Aa")
		offerEndedLeases(service, 10_000, leaseCount, true, "Ab")
		if attempt > 0 && len(gateway.blocked) != 1 {
			t.Fatalf("a failed cell has %d operations in flight; expected 1", len(gateway.blocked))
		}
		// Only the release that probes the failed cell repeats its other cell.
		if actual := gateway.successCounts['a']; actual != leaseCount+attempt {
			t.Fatalf("the available cell has got %d releases; expected %d", actual, leaseCount+attempt)
		}
		gateway.failBlockedOperations()
	}
	if gateway.successCounts['b'] != 0 || gateway.successCounts[lease.KeyPrefix[0]] != 0 {
		t.Fatal("a lock was released or a lease was removed while one of its cells was unavailable")
	}
}

func TestResponsiveCellsShareLimitOfNode(t *testing.T) {
	const cells = "ABCDEFGHIJKLMNOP"
	service, gateway := newBlockingService()
	offerEndedLeases(service, 1, 1, false, cells)
	for _, done := range gateway.blocked {
		done(&cutlinev1.Result{Revision: 2})
	}
	gateway.blocked = nil
	offerEndedLeases(service, 2, 2500, false, cells)
	if actual := len(gateway.blocked); actual != maxReleaseOperations {
		t.Errorf("%d operations are in flight; expected %d", actual, maxReleaseOperations)
	}
}

// The operations above the limit of the node wait for a later offer, although every cell answers.
func TestKnownBugMassExpiryWaitsForSeveralRoundTrips(t *testing.T) {
	const cells, leaseCount = "ABCDEFGHIJKLMNOP", 2500
	service, gateway := newBlockingService()
	roundTripCount := 0
	for firstID := int64(1); firstID <= leaseCount; roundTripCount++ {
		offerEndedLeases(service, firstID, leaseCount+1-firstID, false, cells)
		firstID += int64(len(gateway.blocked) / len(cells))
		if len(gateway.blocked) == 0 {
			t.Fatalf("lease %d gets no release", firstID)
		}
		for _, done := range gateway.blocked {
			done(&cutlinev1.Result{Revision: 2})
		}
		gateway.blocked = nil
	}
	if released := gateway.successCounts[lease.KeyPrefix[0]]; released != leaseCount || roundTripCount < 10 {
		t.Errorf("%d leases were released in %d round trips; expected %d in at least 10", released, roundTripCount, leaseCount)
	}
}
