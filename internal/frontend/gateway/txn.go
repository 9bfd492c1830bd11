package gateway

import (
	"bytes"
	"fmt"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/tracing"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/twophase"
)

// startTxn is startCall for a TXN or a READ_TXN.
func (f *FrontEnd) startTxn(c *call, operation *cutlinev1.Operation) {
	request, accesses, err := operation.ValidateTxn(&f.txns.request)
	if err == nil && !f.routes.directory.IsRestoring() {
		err = operation.CheckNamespaceKeys()
	}
	if err == nil {
		err = f.checkTxnPrincipals(request)
	}
	if err != nil {
		c.failCall(err)
		return
	}
	if c.scope == scopeOrigin {
		c.operation = operation
		f.routeTxn(c, request, accesses, true)
	} else {
		f.admitCall(c, operation)
	}
}

// routeTxn passes c, whose operation holds request, to a coordinator or to the cell of its key.
//
// The directory of this node may lack a declaration that the root has just acknowledged, so it is refreshed before a
// refusal. Even then only the cell refuses. It may have applied newer key groups, or hold an earlier attempt's result.
func (f *FrontEnd) routeTxn(c *call, request *cutlinev1.TxnRequest, accesses []cutlinev1.TxnAccess, mayRefresh bool) {
	plan, floor, err := f.routes.planTxn(&f.txns.plan, request, accesses, c.operation.End)
	switch {
	case plan != nil:
		f.memory.copyOperation(c)
		f.startCoordinator(c, plan, floor)
	case err != nil && mayRefresh:
		c.operation = c.operation.CloneVT()
		f.refreshRoutes(c, func(request *cutlinev1.TxnRequest) { f.routeTxn(c, request, request.ListAccesses(), false) })
	default:
		f.admitCall(c, c.operation)
	}
}

// refreshRoutes passes the request of c, which owns its operation, to continueCall once the directory is refreshed.
func (f *FrontEnd) refreshRoutes(c *call, continueCall func(*cutlinev1.TxnRequest)) {
	if f.txns.sizeBytes > maxRepeatedBytes {
		c.failCall(ErrNodeOverloaded)
		return
	}
	c.isThrottleSample = false
	c.enterStage(tracing.StageQueue, f.now)
	f.txns.sizeBytes += c.getSizeBytes()
	f.config.RefreshDirectory(func() {
		f.port.GetLoop().Post(func() {
			f.txns.sizeBytes -= c.getSizeBytes()
			f.openTurn()
			f.routes = f.gateway.routes.Load()
			request, _ := c.operation.DecodeTxn() // startTxn has validated it.
			continueCall(request)
		})
	})
}

// coordinateRefusedTxn reports whether it has taken over c, because c is a transaction that this node has taken for
// one of a single key group, and whose cell has other groups.
func (c *call) coordinateRefusedTxn(refusal *cutlinev1.Result) bool {
	if !cell.IsKeyGroupError(refusal.Error) || !c.operation.Type.IsTxn() || c.scope != scopeOrigin {
		return false
	}
	f := c.front
	refusal = refusal.CloneVT()
	c.releaseCredits(true)
	c.credit, c.reservedBytes = flow.Credit{}, 0
	startCoordinator := func(request *cutlinev1.TxnRequest) (isStarted bool) {
		plan, floor := f.routes.planRefusedTxn(request, c.operation.End)
		if plan != nil {
			f.startCoordinator(c, plan, floor)
		}
		return plan != nil
	}
	finishAfterRefresh := func(request *cutlinev1.TxnRequest) {
		if !startCoordinator(request) {
			c.finishCall(refusal, multiraft.LeaderClaim{})
		}
	}
	f.deferTask(func() {
		f.openTurn()
		request, _ := c.operation.DecodeTxn() // startTxn has validated it.
		switch {
		case startCoordinator(request):
		case twophase.SpansGroups(f.routes.keyGroups, request.ListAccesses()):
			// routeTxn has refreshed the directory.
			c.finishCall(refusal, multiraft.LeaderClaim{})
		default:
			f.refreshRoutes(c, finishAfterRefresh)
		}
	})
	return true
}

// planRefusedTxn is planTxn for a request that a cell has refused because of its key groups. Neither a Prepare nor a
// Decide checks those. It returns nil if the refusal holds.
func (t *routingTable) planRefusedTxn(request *cutlinev1.TxnRequest, homeKey []byte) (plan *twophase.Plan, floor int64) {
	accesses := request.ListAccesses()
	if twophase.SpansGroups(t.keyGroups, accesses) {
		plan, floor, _ = t.planTxn(new(twophase.Plan), request, accesses, homeKey)
		return plan, floor
	}
	floor, err := t.findCrossCellFloor(accesses)
	if err != nil {
		return nil, 0
	}
	// With one part for each key, the boundaries between cells do not matter either.
	plan, homeKey = new(twophase.Plan), request.SelectHomeKey(homeKey)
	if plan.DivideRequest(keyspace.KeyGroups{}, request, homeKey) == nil {
		return plan, floor
	}
	group := t.keyGroups.FindGroup(homeKey)
	if !twophase.IncludesAccesses(group, accesses) {
		return nil, 0
	}
	return twophase.NewUndividedPlan(request, homeKey), floor
}

// findCrossCellFloor returns a revision that a transaction across groups with accesses must exceed, or why there can be none.
func (t *routingTable) findCrossCellFloor(accesses []cutlinev1.TxnAccess) (floor int64, _ error) {
	for _, access := range accesses {
		declaredFloor, isDeclared := t.directory.FindCrossCellFloor(twophase.GetKeys(access))
		if !isDeclared {
			return 0, newUndeclaredKeyError(access.Key)
		}
		floor = max(floor, declaredFloor)
	}
	return floor, nil
}

// planTxn returns plan with the parts of request, and a revision that its own must exceed. It returns nil if request is
// within one key group, or with the reason why it cannot span several.
func (t *routingTable) planTxn(
	plan *twophase.Plan, request *cutlinev1.TxnRequest, accesses []cutlinev1.TxnAccess, homeKey []byte,
) (_ *twophase.Plan, floor int64, _ error) {
	if !twophase.SpansGroups(t.keyGroups, accesses) {
		return nil, 0, nil
	}
	floor, err := t.findCrossCellFloor(accesses)
	if err != nil {
		return nil, 0, err
	}
	if err := plan.DivideRequest(t.keyGroups, request, request.SelectHomeKey(homeKey)); err != nil {
		return nil, 0, err
	}
	return plan, floor, nil
}

func newUndeclaredKeyError(key []byte) error {
	prefix := key
	if index := bytes.IndexByte(key[1:], '/'); index >= 0 {
		prefix = key[:index+2]
	}
	return fmt.Errorf("key %.100q is not declared; run `cutline rule set %.100q --cross-cell`", key, prefix)
}

// explainRefusal prepares result, which has an error, for the client of c.
func (c *call) explainRefusal(result *cutlinev1.Result) {
	routes := c.front.gateway.routes.Load()
	if result.Error.IsKeyLocked() {
		result.Error = routes.nameHomeCell(result.Error)
	}
	// A Decide gets the stored refusal of an earlier attempt. Its coordinator passes that to the call of the client.
	if !cell.IsKeyGroupError(result.Error) || !c.operation.GetType().IsTxn() {
		return
	}
	result.Error = result.Error.CloneVT()
	request, _ := c.operation.DecodeTxn() // startTxn has validated it.
	if _, _, err := routes.planTxn(new(twophase.Plan), request, request.ListAccesses(), c.operation.End); err != nil {
		result.Error.Message += "; to commit across groups: " + err.Error()
	}
	// A revision would settle earlier attempts. A node with other rules may have committed one in another cell, its home.
	result.Revision = 0
	result.Error.Revision = 0
}

// nameHomeCell replaces the home key in a result of cell.NewLockedError, which the caller may not be allowed to read.
func (t *routingTable) nameHomeCell(refusal *cutlinev1.Error) *cutlinev1.Error {
	if len(refusal.Key) == 0 {
		return refusal
	}
	home := t.findRoute(refusal.Key).cell
	refusal = refusal.CloneVT()
	refusal.Key = nil
	refusal.Message += fmt.Sprintf(", whose home is cell %d in region %s", home.ID, home.Region)
	return refusal
}
