package gateway

// TimeBounds holds the lowest and the highest cluster time of any node, as far as this node has
// measured them. Both are 0 while the clock of this node is not valid.
type TimeBounds struct {
	Earliest int64
	Latest   int64
}

// GetTimeBounds returns the current bounds. From its first call on, this node measures the clocks
// of all nodes, and not only of those that it depends on.
func (g *Gateway) GetTimeBounds() TimeBounds {
	g.config.Endpoint.MeasureAllClocks()
	now := g.GetClusterTime()
	if now == 0 {
		return TimeBounds{}
	}
	spread := g.config.Endpoint.GetClockSpread()
	return TimeBounds{Earliest: now - spread.Lag.Microseconds(), Latest: now + spread.Lead.Microseconds()}
}
