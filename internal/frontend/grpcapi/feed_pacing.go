package grpcapi

import cutlinev1 "github.com/muralto/cutline/api/cutline/v1"

// paceFeed returns once the rate limit permits response, that of a native feed. Meanwhile it sends responses without
// changes, so that the client can distinguish the wait from a failure.
func (g *guardedStream) paceFeed(response any) error {
	var heartbeat any
	switch typed := response.(type) {
	case *cutlinev1.WatchResponse:
		heartbeat = &cutlinev1.WatchResponse{RateLimited: true}
	case *cutlinev1.ChangesResponse:
		previous := g.changesHeartbeat
		g.changesHeartbeat = &cutlinev1.ChangesResponse{CompletedCut: typed.CompletedCut, ResumeToken: typed.ResumeToken, Incomplete: typed.Incomplete}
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
	return g.call.caller.ChargeFeedResponse(g.Context(), max(countUnits(response), 1), func() error {
		if _, err := g.call.checkRequest(g.request); err != nil {
			return err
		}
		return g.ServerStream.SendMsg(heartbeat)
	})
}
