package cell

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/hashindex"
)

const (
	// A bucket covers 2^bucketBits microseconds of deadlines, about one second.
	bucketBits = 20
	// resultsPerChunk makes a chunk 4,080 bytes.
	resultsPerChunk   = 102
	storedResultBytes = int64(unsafe.Sizeof(storedResult{}))
)

// storedResult is a RequestKey and its Outcome, packed into 40 bytes.
type storedResult struct {
	id               [cutlinev1.RequestIDBytes]byte
	revision, detail int64
	// deadlineOffset is the deadline less the start of the bucket.
	deadlineOffset uint32
	code           outcomeCode
}

// resultLog is an append-only sequence, so a copy of the struct is a snapshot that
// another goroutine may read.
type resultLog struct {
	// number is the deadline of each result, shifted right by bucketBits.
	number     int64
	fullChunks [][]storedResult
	tail       []storedResult
}

func (l *resultLog) getCount() int { return len(l.fullChunks)*resultsPerChunk + len(l.tail) }

func (l *resultLog) getResult(index int) *storedResult {
	if chunkIndex := index / resultsPerChunk; chunkIndex < len(l.fullChunks) {
		return &l.fullChunks[chunkIndex][index%resultsPerChunk]
	}
	return &l.tail[index%resultsPerChunk]
}

func (l *resultLog) appendResult(result storedResult) {
	if len(l.tail) == resultsPerChunk {
		l.fullChunks, l.tail = append(l.fullChunks, l.tail), make([]storedResult, 0, resultsPerChunk)
	}
	l.tail = append(l.tail, result)
}

type resultBucket struct {
	resultLog
	// index holds each result's index in the log, plus 1.
	index hashindex.Index
}

// resultSet holds the outcomes of executed writes. Every attempt of a write has
// the same deadline, so a lookup reads one bucket and expiry drops whole buckets.
type resultSet struct {
	hashSeed uint64
	// buckets are sorted by number.
	buckets []*resultBucket
}

func getDeadlineOffset(deadline int64) uint32 { return uint32(deadline & (1<<bucketBits - 1)) }

func (s *resultSet) hashRequest(request *RequestKey) uint32 {
	// The deadline is hashed too, in case a client reuses one ID for many requests.
	return uint32(xxh3.HashSeed(request.ID[:], s.hashSeed^uint64(request.Deadline)))
}

func (s *resultSet) findBucketIndex(deadline int64) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.buckets, deadline>>bucketBits,
		func(bucket *resultBucket, number int64) int { return cmp.Compare(bucket.number, number) })
}

func (s *resultSet) findOutcome(request *RequestKey) (outcome Outcome, isFound bool) {
	bucketIndex, isFound := s.findBucketIndex(request.Deadline)
	if !isFound {
		return Outcome{}, false
	}
	bucket := s.buckets[bucketIndex]
	for id := range bucket.index.ListCandidates(s.hashRequest(request)) {
		if stored := bucket.getResult(int(id - 1)); stored.id == request.ID && stored.deadlineOffset == getDeadlineOffset(request.Deadline) {
			return Outcome{revision: stored.revision, detail: stored.detail, code: stored.code}, true
		}
	}
	return Outcome{}, false
}

// addOutcome stores the outcome of request, which must not have one.
func (s *resultSet) addOutcome(request *RequestKey, outcome Outcome) {
	bucketIndex, isFound := s.findBucketIndex(request.Deadline)
	if !isFound {
		s.buckets = slices.Insert(s.buckets, bucketIndex, &resultBucket{resultLog: resultLog{number: request.Deadline >> bucketBits}})
	}
	bucket := s.buckets[bucketIndex]
	bucket.appendResult(storedResult{
		id: request.ID, deadlineOffset: getDeadlineOffset(request.Deadline),
		revision: outcome.revision, detail: outcome.detail, code: outcome.code,
	})
	bucket.index.Insert(s.hashRequest(request), uint32(bucket.getCount()))
}

// dropExpired drops the buckets whose deadlines are all below revision.
func (s *resultSet) dropExpired(revision int64) {
	if len(s.buckets) > 0 && s.buckets[0].number < revision>>bucketBits {
		expiredCount, _ := s.findBucketIndex(revision)
		s.buckets = slices.Delete(s.buckets, 0, expiredCount)
	}
}

func (s *resultSet) captureLogs() []resultLog {
	logs := make([]resultLog, len(s.buckets))
	for index, bucket := range s.buckets {
		logs[index] = bucket.resultLog
	}
	return logs
}

func (s *resultSet) getMemoryBytes() (total int64) {
	for _, bucket := range s.buckets {
		total += int64(len(bucket.fullChunks)*resultsPerChunk+cap(bucket.tail))*storedResultBytes + bucket.index.GetMemoryBytes()
	}
	return total
}
