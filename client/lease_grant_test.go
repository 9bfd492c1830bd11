package client

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// grantAttempt is the region of the node of an attempt, and the values of its cutlinev1.LeaseRegionHeader.
type grantAttempt struct {
	nodeRegion   string
	namedRegions []string
}

type fakeGranter struct {
	cutlinev1.UnimplementedLeasesServer
	region        string
	handleAttempt func(grantAttempt) error
}

func (f fakeGranter) GrantLease(ctx context.Context, _ *cutlinev1.GrantLeaseRequest) (*cutlinev1.Lease, error) {
	return &cutlinev1.Lease{Id: 1}, f.handleAttempt(grantAttempt{f.region, metadata.ValueFromIncomingContext(ctx, cutlinev1.LeaseRegionHeader)})
}

func TestGrantRetryNamesRegionOfFirstUncertainAttempt(t *testing.T) {
	unknown := &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN}
	outcomes := []error{newUnavailable("the node is isolated"), unknown, unknown, nil}
	var mutex sync.Mutex
	var attempts []grantAttempt
	handleAttempt := func(attempt grantAttempt) error {
		mutex.Lock()
		defer mutex.Unlock()
		attempts = append(attempts, attempt)
		return outcomes[len(attempts)-1]
	}
	var nodes []*fakeNode
	for _, region := range []string{"east", "west"} {
		nodes = append(nodes, startNode(t, &fakeNode{region: region, leases: fakeGranter{region: region, handleAttempt: handleAttempt}}))
	}
	_, err := connectClient(t, nodes...).GrantLease(t.Context(), time.Minute)
	checkError(t, err, nil)
	mutex.Lock()
	defer mutex.Unlock()
	pinned := []string{attempts[1].nodeRegion}
	for index, expected := range [][]string{{attempts[0].nodeRegion}, pinned, pinned, pinned} {
		if !slices.Equal(attempts[index].namedRegions, expected) {
			t.Errorf("attempt %d names the regions %q; expected %q", index, attempts[index].namedRegions, expected)
		}
	}
}
