package leases

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
)

// formerOwnerGateway repeats an operation on a foreign lease with each former ID of its principal. A cell knows the
// owner of a lease only by ID, and a principal gets a new one if a recovery of the root has lost its first grant.
type formerOwnerGateway struct {
	Gateway
	listFormerIDs func(principal uint32) []uint32
}

// Execute implements Gateway.
func (g formerOwnerGateway) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	hasFormerIDs := func(operation *cutlinev1.Operation) bool { return len(g.listFormerIDs(operation.Principal)) > 0 }
	if !slices.ContainsFunc(operations, hasFormerIDs) {
		g.Gateway.Execute(operations, done)
		return
	}
	for _, operation := range operations {
		g.executeWithIDs(operation, g.listFormerIDs(operation.Principal), done)
	}
}

func (g formerOwnerGateway) executeWithIDs(
	operation *cutlinev1.Operation, formerIDs []uint32, done func(*cutlinev1.Result),
) {
	g.Gateway.Execute([]*cutlinev1.Operation{operation}, func(result *cutlinev1.Result) {
		if len(formerIDs) == 0 || !result.Error.IsForeignLease() {
			done(result)
			return
		}
		repeated := operation.CloneVT()
		repeated.Principal = formerIDs[0]
		// The refusal is the stored result of the request ID.
		access.DeriveRequestID(repeated.RequestId, repeated.Principal)
		g.executeWithIDs(repeated, formerIDs[1:], done)
	})
}

// isOwner reports whether owner is the current or a former ID of caller.
func (s *Service) isOwner(caller Caller, owner uint32) bool {
	return owner == caller.Principal ||
		s.config.ListFormerIDs != nil && slices.Contains(s.config.ListFormerIDs(caller.Principal), owner)
}
