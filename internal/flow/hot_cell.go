package flow

import "time"

const (
	// A cell is hot once it has caused refusals for hotCellDelay. A failover or a burst ends sooner.
	hotCellDelay = 2 * time.Second
	// In each maxQueueDelay, the quota of a hot cell halves, or rises by 1/quotaGrowthDivisor. It stays above
	// 1/minQuotaDivisor of what the cell served without a quota.
	quotaGrowthDivisor = 20
	minQuotaDivisor    = 8
)

// hotCellLimiter slows a cell that is overloaded by itself, while the other cells suffer from it. A bounded queue
// does not protect them, because it still keeps the links and the processors of its replicas saturated.
type hotCellLimiter struct {
	// cell is nil while no cell is overloaded by itself.
	cell            *Window
	overloadedSince time.Duration
	// servedBytes counts from overloadedSince.
	servedBytes int64
	// saturatedBytes is what cell served in a mean maxQueueDelay without a quota.
	saturatedBytes int64
	otherCells     congestionDetector
	nextUpdateAt   time.Duration
}

// GetQuota returns the quota that this node has given the cell of w, or 0.
func (w *Window) GetQuota() int64 { return w.sharedQuota.Load() }

// RecordPeerQuota applies the quota of a peer to the clients of the node that leads the cell. Their requests need
// no forwarding, so they overtake all others, and their own queue may never show the overload.
func (w *Window) RecordPeerQuota(quotaBytes int64, now time.Duration) {
	w.peerQuota.Store(max(quotaBytes, defaultMinQueueBytes/minQuotaDivisor))
	w.peerQuotaUntil.Store(int64(now + maxQueueDelay))
}

// selectQuota returns the quota that applies at now, or 0.
func (w *Window) selectQuota(now time.Duration) int64 {
	if int64(now) < w.peerQuotaUntil.Load() {
		return w.peerQuota.Load()
	}
	return w.quotaBytes
}

// recordOverload names a congested cell that holds most of the queue of its node.
func (l *hotCellLimiter) recordOverload(cell *Window, now time.Duration) {
	if l.cell == nil {
		l.cell = cell
		l.overloadedSince = now
		l.servedBytes = 0
	}
}

func (l *hotCellLimiter) recordService(cell *Window, byteCount int64, latency, now time.Duration) {
	if cell == l.cell {
		l.servedBytes += byteCount
	} else {
		l.otherCells.addSample(latency)
	}
	if now >= l.nextUpdateAt {
		l.nextUpdateAt = now + maxQueueDelay
		l.updateQuota(now)
	}
}

func (l *hotCellLimiter) updateQuota(now time.Duration) {
	l.otherCells.quantile = 0.99
	cell := l.cell
	minQuotaBytes := l.saturatedBytes / minQuotaDivisor
	isAtMinQuota := cell != nil && cell.quotaBytes != 0 && cell.quotaBytes <= minQuotaBytes
	result := l.otherCells.judgeSamples(now, cell == nil || isAtMinQuota)
	if cell == nil {
		return
	}
	defer func() { cell.sharedQuota.Store(cell.quotaBytes) }()
	offeredBytes := cell.quotaBytes + cell.refusedBytes.Swap(0)
	switch {
	case cell.quotaBytes != 0 && offeredBytes < l.saturatedBytes:
		// The cell could now serve all its load. Noise in the latency of the others must not keep it limited.
		cell.quotaBytes = 0
		l.cell = nil
	case now >= cell.sheddingUntil || cell.isUnavailable(now):
		// A quota that was derived from the rate of an unavailable cell would delay its recovery.
		cell.quotaBytes = 0
		l.cell = nil
	case now-l.overloadedSince < hotCellDelay:
	case result == verdictCongested && cell.quotaBytes == 0:
		periodCount := int64((now - l.overloadedSince) / maxQueueDelay)
		l.saturatedBytes = max(l.servedBytes/periodCount, defaultMinQueueBytes)
		cell.quotaBytes = l.saturatedBytes / 2
	case result == verdictCongested:
		cell.quotaBytes = max(cell.quotaBytes/2, minQuotaBytes)
	case result == verdictIdle || cell.quotaBytes >= l.saturatedBytes:
		cell.quotaBytes = 0
	case result == verdictNormal:
		cell.quotaBytes += cell.quotaBytes / quotaGrowthDivisor
	}
}
