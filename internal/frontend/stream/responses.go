package stream

import (
	"slices"
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

const (
	// MaxUnsentBytes bounds the results that a session holds, because one request can read 4 GiB.
	// Beyond it, rows are replaced by refusals.
	MaxUnsentBytes = 32 << 20
	// Sessions count in steps of accountStepBytes, so that ordinary ones share no counter.
	accountStepBytes = 1 << 20
)

// response is a BatchResponse in a frame. One result is below 3 MiB, and none is added beyond
// frames.SplitBytes, so it stays below MaxBatchBytes.
type response struct {
	frame       []byte
	resultCount int
	// unpaidBytes is the sum of access.GetUnpaidBytes over the results.
	unpaidBytes int
}

// responsePool lets a session hold no buffer between its responses.
var responsePool = sync.Pool{New: func() any { return new(response) }}

func newResponse() *response {
	created := responsePool.Get().(*response)
	created.frame = frames.StartMessage(created.frame)
	created.resultCount, created.unpaidBytes = 0, 0
	return created
}

func (r *response) releaseResponse() { responsePool.Put(r) }

func (r *response) isFull() bool {
	return r.resultCount == cutlinev1.MaxBatchOperations || len(r.frame) >= frames.SplitBytes
}

// responseQueue holds the encoded results of one session until they are written.
type responseQueue struct {
	queued []*response
	// resultCount and sizeBytes describe the results in queued.
	resultCount, sizeBytes int
	// accountedBytes is this queue's part of account, which all sessions of the node share. While account is full, those with
	// such a part get refusals instead of further rows.
	accountedBytes int
	account        *flow.Account
}

func (q *responseQueue) hasFullBatch() bool { return q.sizeBytes >= frames.FullBatchBytes }

func (q *responseQueue) isNearLimit() bool {
	return q.sizeBytes > MaxUnsentBytes-cutlinev1.MaxBatchBytes
}

func (q *responseQueue) isNodeFull() bool {
	return q.accountedBytes > 0 && q.account.GetFreeBytes() <= 0
}

// appendResult does not retain result.
func (q *responseQueue) appendResult(result *cutlinev1.Result, isWrite bool) {
	if result.Error != nil {
		result = LimitMessage(result)
	}
	if q.isNearLimit() && q.sizeBytes+GetResultSize(result) > MaxUnsentBytes {
		result = ShrinkResult(result, isWrite, MaxUnsentBytes)
	}
	if q.isNodeFull() {
		result = ShrinkResult(result, isWrite, int(q.account.GetLimitBytes()))
	}
	last := q.openResponse()
	q.extendResponse(last, cutlinev1.AppendResult(last.frame, result))
}

// openResponse returns the response that takes the next result.
func (q *responseQueue) openResponse() *response {
	if len(q.queued) == 0 || q.queued[len(q.queued)-1].isFull() {
		q.queued = append(q.queued, newResponse())
	}
	return q.queued[len(q.queued)-1]
}

// extendResponse replaces the frame of last by extendedFrame, which has one more result.
func (q *responseQueue) extendResponse(last *response, extendedFrame []byte) {
	q.setSize(q.sizeBytes + len(extendedFrame) - len(last.frame))
	last.unpaidBytes += access.GetUnpaidBytes(len(extendedFrame) - len(last.frame))
	last.frame = extendedFrame
	cpucache.PrefetchSpareCapacity(last.frame, 6*cpucache.LineBytes)
	last.resultCount++
	q.resultCount++
}

// takeResponse removes the oldest response, or returns an empty one.
func (q *responseQueue) takeResponse() *response {
	if len(q.queued) == 0 {
		return newResponse()
	}
	taken := q.queued[0]
	q.queued = slices.Delete(q.queued, 0, 1)
	q.resultCount -= taken.resultCount
	q.setSize(q.sizeBytes - (len(taken.frame) - frames.HeaderBytes))
	return taken
}

func (q *responseQueue) discardResponses() {
	q.queued = nil
	q.resultCount = 0
	q.setSize(0)
}

func (q *responseQueue) setSize(sizeBytes int) {
	q.sizeBytes = sizeBytes
	roundedBytes := sizeBytes &^ (accountStepBytes - 1)
	if roundedBytes != q.accountedBytes {
		q.account.AddBytes(int64(roundedBytes - q.accountedBytes))
		q.accountedBytes = roundedBytes
	}
}
