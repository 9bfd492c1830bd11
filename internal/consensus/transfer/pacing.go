package transfer

import (
	"cmp"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/flow"
)

const (
	// One repair may receive fetchBytesPerCore a second for each core, and at least minFetchBytesPerSecond.
	fetchBytesPerCore      = 50 << 20
	minFetchBytesPerSecond = 100 << 20
	// historyPollInterval is how often a copy of ClassHistory checks whether the copies that precede it have ended.
	historyPollInterval = 100 * time.Millisecond
	// The batches of other copies adapt, so that each waits for the bandwidth limits for at most about
	// maxBatchDelay. A throttle delays the batch after a large one, so its queue may briefly be four times as long.
	maxBatchDelay     = 200 * time.Millisecond
	minBatchBytes     = 16 << 10
	initialBatchBytes = 32 << 10
	// The batches of a repair adapt only to the link. One that outlasts its calls is sent again, and never arrives.
	maxRepairResponseDelay = fetchCallTimeout / 2
	repairBatchGrowth      = 4
)

// getFetchBytesPerSecond returns the limit of one repair, which is also the default for all background copies within the region.
func (c *Config) getFetchBytesPerSecond() int64 {
	return max(minFetchBytesPerSecond, int64(c.CoreCount)*fetchBytesPerCore)
}

// pacer spaces out transfers. It is safe for concurrent use.
type pacer struct {
	mutex sync.Mutex
	dueAt time.Duration
}

// reserveDelay returns how long to wait for a transfer that began at startedAt, and may take duration.
func (p *pacer) reserveDelay(startedAt, now, duration time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dueAt = max(p.dueAt, startedAt) + duration
	return max(0, p.dueAt-now)
}

// reserveDelay returns how long a response of byteCount bytes must wait for the bandwidth limit.
func (f *fetch) reserveDelay(byteCount int) time.Duration {
	limiter := &f.pacer
	bytesPerSecond := f.service.config.getFetchBytesPerSecond()
	if config, class := &f.service.config, f.getClass(); class != ClassRepair {
		limiter = &f.service.movePacer
		// The throttle of background work observes only the requests and the round trips within the region.
		if !class.isBackground() || !config.Endpoint.IsRegional(f.Source) {
			bytesPerSecond = defaultMoveBytesPerSecond
		}
		bytesPerSecond = cmp.Or(config.MoveBytesPerSecond, bytesPerSecond)
	}
	duration := time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
	return limiter.reserveDelay(f.requestedAt, f.service.config.Clock.GetElapsed(), duration)
}

// paceResponses runs handle on a worker, once the limits allow for the byteCount bytes that were received.
func (f *fetch) paceResponses(byteCount int, handle func()) {
	config, class := &f.service.config, f.getClass()
	f.responseDelay = config.Clock.GetElapsed() - f.requestedAt
	f.responseDuration += f.responseDelay
	f.responseBytes = byteCount
	if class != ClassRepair {
		f.service.movedBytes.Add(uint64(byteCount))
	}
	if class == ClassHistory && !f.IsAwaited {
		handleBatch := handle
		handle = func() { f.runAfterFirstCopies(handleBatch) }
	}
	resumeBatch := sync.OnceFunc(func() { config.Workers.PostAfter(f.reserveDelay(byteCount), handle) })
	if class.isBackground() {
		f.resumeBatch.Store(&resumeBatch)
		config.Background.Copies.AdmitWork(flow.FlowID(f.Group), byteCount, resumeBatch)
	} else {
		resumeBatch()
	}
}

// runAfterFirstCopies runs task once no repair or move into this node is running. Each of those gives a replica its
// vote, and would otherwise share the bandwidth with older history.
func (f *fetch) runAfterFirstCopies(task func()) {
	if counts := &f.service.fetchCounts; counts[ClassRepair].Load()+counts[ClassMove].Load() == 0 || f.IsCancelled() {
		task()
		return
	}
	f.service.config.Workers.PostAfter(historyPollInterval, func() { f.runAfterFirstCopies(task) })
}

// adjustBatchBytes sets the size of the next batch from the duration of the last one.
func (f *fetch) adjustBatchBytes() {
	config := &f.service.config
	maxBytes := remoteBatchBytes
	if config.Endpoint.IsRegional(f.Source) {
		maxBytes = regionalBatchBytes
	}
	switch delay := config.Clock.GetElapsed() - f.requestedAt - config.Endpoint.GetRoundTrip(f.Source); {
	case f.getClass() == ClassRepair:
		transferDelay := max(time.Millisecond, f.responseDelay-config.Endpoint.GetRoundTrip(f.Source))
		factor := min(repairBatchGrowth, maxRepairResponseDelay.Seconds()/transferDelay.Seconds())
		// A small response, such as a manifest, does not show that a larger batch would arrive in time.
		if factor < 1 || f.responseBytes >= f.batchBytes/2 {
			f.batchBytes = min(max(minBatchBytes, int(float64(f.batchBytes)*factor)), maxBytes)
		}
	case delay > maxBatchDelay:
		f.batchBytes = max(minBatchBytes, int(float64(f.batchBytes)*maxBatchDelay.Seconds()/delay.Seconds()))
	case delay < maxBatchDelay/2:
		f.batchBytes = min(2*f.batchBytes, maxBytes)
	}
}
