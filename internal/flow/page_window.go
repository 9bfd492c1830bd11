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

// StartPage returns the share of a new page, or 0. The caller must call FinishPage once.
func (w *PageWindow) StartPage(roundTrip, now time.Duration) (shareBytes int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.minRoundTrip == 0 || now-w.startedAt > pageWindowIdleTimeout {
		w.windowBytes, w.minRoundTrip = 0, roundTrip
	}
	w.minRoundTrip, w.startedAt = min(w.minRoundTrip, roundTrip), now
	w.pendingCount++
	if w.windowBytes < minPageWindowBytes {
		return 0
	}
	return w.windowBytes / w.pendingCount
}

// FinishPage ends a page whose call has taken duration. byteCount is 0 after a failure, and both are 0 without a call.
func (w *PageWindow) FinishPage(byteCount int, duration time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delay := max(duration-w.minRoundTrip, targetPageDelay/maxPageWindowGrowth)
	estimatedBytes := int(min(float64(byteCount*w.pendingCount)*targetPageDelay.Seconds()/delay.Seconds(), maxPageWindowBytes))
	if delay > targetPageDelay {
		w.windowBytes = min(w.windowBytes, estimatedBytes)
	} else {
		w.windowBytes = max(w.windowBytes, estimatedBytes)
	}
	w.pendingCount--
}
