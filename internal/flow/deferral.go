package flow

// IsBacklogged reports whether a request with AdmissionRequest.IsDeferrable should wait before its admission, because
// both the node and cell hold more than they have served in maxQueueDelay. That limit doubles with each round of
// results, so a burst that the node can serve waits only for a few commits.
//
// Such requests may always hold half of the limit of the node. Other requests can keep the queue above that limit, up
// to LargeQueueBytes, and would otherwise starve them.
func (a *Admission) IsBacklogged(cell *Window) bool {
	deferrableBytes := a.deferrableBytes.Load()
	if deferrableBytes <= defaultMinQueueBytes || a.node.backlog.activeFrom.Load() == 0 {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	hasHalfOfLimit := 2*deferrableBytes > a.node.getServedBytes() && a.node.requestCount >= minQueueLength
	return hasHalfOfLimit && cell.byteCount.Load() > cell.getServedBytes()
}

// CountRequests returns an estimate of the requests in progress for cell.
func (a *Admission) CountRequests(cell *Window) int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return cell.requestCount
}
