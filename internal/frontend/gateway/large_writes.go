package gateway

import (
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// minLargeValueBytes exempts ordinary writes, so that they share no counter.
	minLargeValueBytes = 16 << 10
	// A loop starts one write of at least minSerialValueBytes per turn.
	minSerialValueBytes = 128 << 10
	// maxLargeWriteBytes bounds the large values that a node has in progress for its clients.
	// The limits of the cells add up to more than a disk writes within a timeout.
	maxLargeWriteBytes = 4 * cutlinev1.MaxBatchBytes
	// A refused value has already been received, so the suggested delays spread the retries
	// at retryBytesPerSecond, up to maxSuggestedDelay.
	retryBytesPerSecond = 128 << 20
	maxSuggestedDelay   = 4 * time.Second
)

// largeWriteBudget admits writes with large values. It is safe for concurrent use.
type largeWriteBudget struct {
	mutex     sync.Mutex
	usedBytes int
	// lastRetryAt is the elapsed time that the last refusal suggested.
	lastRetryAt time.Duration
}

// reserveBytes returns a refusal, or nil if the caller must call releaseBytes later.
func (b *largeWriteBudget) reserveBytes(byteCount int, now time.Duration) *cutlinev1.Error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.usedBytes+byteCount <= maxLargeWriteBytes {
		b.usedBytes += byteCount
		return nil
	}
	b.lastRetryAt = min(max(b.lastRetryAt, now)+time.Duration(byteCount)*time.Second/retryBytesPerSecond, now+maxSuggestedDelay)
	refusal := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
		"the node has %d bytes of large values in progress; the limit is %d", b.usedBytes, maxLargeWriteBytes)
	refusal.RetryAfterMs = uint32(max((b.lastRetryAt - now).Milliseconds(), 1))
	refusal.NodeWide = true
	return refusal
}

func (b *largeWriteBudget) releaseBytes(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedBytes -= byteCount
}

// queueLargeWrite starts c in a turn that starts no other large write. Sending several would
// delay all other requests of the loop, and their refusals. largeWriteBudget bounds the queue.
func (f *FrontEnd) queueLargeWrite(c *call) {
	f.queuedWrites = append(f.queuedWrites, c)
	if len(f.queuedWrites) == 1 {
		f.port.GetLoop().Post(f.startLargeWrite)
	}
}

func (f *FrontEnd) startLargeWrite() {
	oldest := f.queuedWrites[0]
	f.queuedWrites = f.queuedWrites[1:]
	if len(f.queuedWrites) > 0 {
		f.port.GetLoop().Post(f.startLargeWrite)
	}
	f.restartCall(oldest)
}
