package leases

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// ownerGateway has one lease, which belongs to owner.
type ownerGateway struct {
	Gateway
	owner uint32
}

func (g ownerGateway) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	result := new(cutlinev1.Result)
	if operations[0].Principal != g.owner {
		result.Error = cutlinev1.NewForeignLeaseError(1)
	}
	done(result)
}

func TestOnlyPrincipalWithNameOfLostOwnerRenewsItsLease(t *testing.T) {
	rules := &directory.Access{
		Epoch:       1,
		Principals:  []directory.Principal{{Name: "bob", Epoch: 1}, {Name: "alice", Epoch: 1}},
		FormerNames: map[uint32]string{2: "alice", 3: "bob"},
	}
	service := NewService(Config{
		Gateway: ownerGateway{owner: 2}, GetElapsed: func() time.Duration { return 0 }, ListFormerIDs: rules.ListFormerIDs,
	})
	for index, principal := range rules.Principals {
		var response *cutlinev1.RenewLeasesResponse
		service.RenewLeases(Caller{Principal: rules.GetID(index)}, &cutlinev1.RenewLeasesRequest{Ids: []int64{1}},
			time.Second, func(received *cutlinev1.RenewLeasesResponse, _ error) { response = received })
		if failure := response.Renewals[0].Error; (failure == nil) != (principal.Name == "alice") {
			t.Errorf("the renewal by %s has error %v", principal.Name, failure)
		}
	}
}
