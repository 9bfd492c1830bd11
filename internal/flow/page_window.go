package flow

import (
	"sync"
	"time"
)

const (
	// An estimate below minPageWindowBytes is ignored. On a link below about 30 Mbit/s, its errors would overflow the queue.
	minPageWindowBytes = 384 << 10
	maxPageWindowBytes = 4 << 20
	// targetPageDelay is how much longer than the shortest round trip a page may take without shrinking its window.
	targetPageDelay     = 100 * time.Millisecond
	maxPageWindowGrowth = 2
	// The target delay of a scan is 1/scanTimeoutDivisor of its timeout.
	scanTimeoutDivisor  = 4
	maxScanWindowGrowth = 8
	// minScanPageBytes is the size of a page on an unmeasured link. On a fast one, the fourth page has 1 MiB.
	minScanPageBytes = 8 << 10
	// pageWindowIdleTimeout discards the measurements, because the link or its route may have changed.
	pageWindowIdleTimeout = 10 * time.Second
)

// PageWindow estimates how many bytes of pages the link from one remote node delivers within targetPageDelay. The pending
// pages from that node share them. It is safe for concurrent use.
type PageWindow struct {
	mutex                     sync.Mutex
	pendingCount, windowBytes int
	// minRoundTrip excludes the queue on the link, which the last round trip includes.
	minRoundTrip time.Duration
	// startedAt is the time of the last StartPage.
	startedAt time.Duration
}

// StartPage returns the share of a new page of a feed, or 0. The caller must call FinishPage once.
func (w *PageWindow) StartPage(roundTrip, now time.Duration) (shareBytes int) {
	return w.acquireShare(minPageWindowBytes, roundTrip, now)
}

// StartScanPage returns the largest size of a new page of a scan. The caller must call FinishScanPage once.
// Scans and feeds have different target delays, so they must not use the same PageWindow.
func (w *PageWindow) StartScanPage(roundTrip, now time.Duration) (maxBytes int) {
	return max(w.acquireShare(0, roundTrip, now), minScanPageBytes)
}

func (w *PageWindow) acquireShare(minWindowBytes int, roundTrip, now time.Duration) (shareBytes int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.minRoundTrip == 0 || now-w.startedAt > pageWindowIdleTimeout {
		w.windowBytes = 0
		w.minRoundTrip = roundTrip
	}
	w.minRoundTrip = min(w.minRoundTrip, roundTrip)
	w.startedAt = now
	w.pendingCount++
	if w.windowBytes < minWindowBytes {
		return 0
	}
	return w.windowBytes / w.pendingCount
}

// FinishPage ends a page whose call has taken duration. byteCount is 0 after a failure, and both are 0 without a call.
func (w *PageWindow) FinishPage(byteCount int, duration time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.releaseShare(byteCount*w.pendingCount, duration, targetPageDelay, maxPageWindowGrowth)
}

// FinishScanPage is FinishPage for a scan, which fails if one page takes longer than timeout. The first
// response of a burst has had the link to itself, so its rate must not be multiplied by the number of pending pages.
// The target delay is at least targetPageDelay, which a timeout of 0 selects.
func (w *PageWindow) FinishScanPage(byteCount int, duration, timeout time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	targetDelay := max(timeout/scanTimeoutDivisor, targetPageDelay)
	w.releaseShare(byteCount, duration, targetDelay, maxScanWindowGrowth*w.pendingCount)
}

// releaseShare requires the mutex. The link has delivered byteCount bytes within duration.
func (w *PageWindow) releaseShare(byteCount int, duration, targetDelay time.Duration, maxGrowth int) {
	delay := max(duration-w.minRoundTrip, targetDelay/time.Duration(maxGrowth))
	bytesPerSecond := float64(byteCount) / delay.Seconds()
	estimatedBytes := int(min(bytesPerSecond*targetDelay.Seconds(), maxPageWindowBytes))
	if delay > targetDelay {
		w.windowBytes = min(w.windowBytes, estimatedBytes)
	} else {
		w.windowBytes = max(w.windowBytes, estimatedBytes)
	}
	w.pendingCount--
}
