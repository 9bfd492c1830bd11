package grpcapi

import (
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
)

// checkWaitingShare refuses a scan or a native feed, before it reads, if its rows could not wait for the rate limit.
func (g *guardedStream) checkWaitingShare(isScan bool) error {
	if g.call.countsOperations || !g.call.caller.GetRights().HasRateLimit() {
		return nil
	}
	defer g.reservation.ReleaseBytes()
	switch {
	case isScan:
		return g.reservation.ReserveBytes(prefetchedBytes + cutlinev1.PageBytes)
	case g.call.isFeed:
		return g.reservation.ReserveBytes(cutlinev1.PageBytes)
	}
	return nil
}

// reserveUnits counts a response of unitCount that starts to wait. The limit of open streams bounds the small ones.
func (g *guardedStream) reserveUnits(unitCount int) error {
	if unitCount <= maxUnqueuedUnits {
		return nil
	}
	return g.reservation.ReserveBytes(unitCount * access.UnitBytes)
}

// paceResponse returns once the rate limit permits response. If isCharged, response needs no prepareResponse.
func (g *guardedStream) paceResponse(response any) (isCharged bool, err error) {
	if g.call.isUnmetered || g.call.chargesResponses {
		return false, nil
	}
	defer g.reservation.ReleaseBytes()
	if g.call.isFeed {
		return false, g.paceFeed(response)
	}
	if !g.call.caller.GetRights().HasRateLimit() {
		return false, nil
	}
	unitCount := countUnits(response)
	if unitCount > maxUnqueuedUnits && g.call.filter == nil {
		return true, g.chargeAsPage(unitCount)
	}
	if err := g.reserveUnits(unitCount); err != nil {
		return false, err
	}
	g.call.waitForLimit()
	return false, nil
}

// chargeAsPage charges unitCount in parts. The response of an etcd watch holds whole revisions, whose size other
// principals decide. Charged at once, its deficit could outlast the leases of the caller.
func (g *guardedStream) chargeAsPage(unitCount int) error {
	startWait := func() error { return g.reserveUnits(unitCount) }
	err := g.call.caller.ChargePage(g.ctx, unitCount, startWait, func() error {
		_, err := g.checkResponse(nil)
		return err
	})
	if err != nil && g.ctx.Err() != nil {
		return status.FromContextError(g.ctx.Err()).Err()
	}
	return err
}

// paceFeed returns once the rate limit permits response, that of a native feed. Meanwhile it sends responses without
// changes, so that the client can distinguish the wait from a failure.
func (g *guardedStream) paceFeed(response any) error {
	var heartbeat any
	switch typed := response.(type) {
	case *cutlinev1.WatchResponse:
		heartbeat = &cutlinev1.WatchResponse{RateLimited: true}
	case *cutlinev1.ChangesResponse:
		previous := g.changesHeartbeat
		g.changesHeartbeat = &cutlinev1.ChangesResponse{
			CompletedCut: typed.CompletedCut, ResumeToken: typed.ResumeToken, Incomplete: typed.Incomplete, Partition: typed.Partition,
		}
		if previous == nil {
			// The first response has no changes, and the call has paid for it.
			return nil
		}
		heartbeat = previous
	default:
		heartbeat = new(cutlinev1.HistoryResponse)
	}
	if !g.call.caller.GetRights().HasRateLimit() {
		return nil
	}
	unitCount := max(countUnits(response), 1)
	startWait := func() error { return g.reserveUnits(unitCount) }
	return g.call.caller.ChargeFeedResponse(g.ctx, unitCount, startWait, func() error {
		if _, err := g.checkResponse(response); err != nil {
			return err
		}
		return g.ServerStream.SendMsg(heartbeat)
	})
}
