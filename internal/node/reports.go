package node

// ReportTotals counts the traffic of the report path on one node, since its start.
type ReportTotals struct {
	// The node has received reports as an aggregator, and summaries as a root replica.
	ReportCount, ReportBytes   uint64
	SummaryCount, SummaryBytes uint64
	// Its root replica has applied RootLogBytes of entries, which sealed CutCount cuts, and
	// has received RootCallCount calls.
	CutCount, RootLogBytes, RootCallCount uint64
}

// GetReportTotals returns the current totals.
func (n *Node) GetReportTotals() ReportTotals {
	service := n.rootService.GetTotals()
	totals := ReportTotals{
		SummaryCount: service.SummaryCount, SummaryBytes: service.SummaryBytes,
		CutCount: service.CutCount, RootLogBytes: service.LogBytes, RootCallCount: service.CallCount,
	}
	totals.ReportCount, totals.ReportBytes = n.aggregator.GetReceivedTotals()
	return totals
}
