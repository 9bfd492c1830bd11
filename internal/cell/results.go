package cell

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/storage/hashindex"
)

const (
	// A bucket covers 2^bucketBits microseconds of deadlines, about one second.
	bucketBits = 20
	// maxExpectedResults bounds the index that a new bucket clears at once to 1 MiB.
	maxExpectedResults = 100_000
)

// storedResult is a RequestKey and its Outcome, packed into 48 bytes.
type storedResult struct {
	id               [cutlinev1.RequestIDBytes]byte
	revision, detail int64
	digest           uint64
	// deadlineOffset is the deadline less the start of the bucket.
	deadlineOffset uint32
	code           outcomeCode
	operationType  uint8
}

func (r *storedResult) getOutcome() Outcome {
	return Outcome{revision: r.revision, detail: r.detail, code: r.code}
}

func (r *storedResult) getFingerprint() fingerprint {
	return fingerprint{operationType: r.operationType, digest: r.digest}
}

// resultBucket holds the results whose deadlines, shifted right by bucketBits, are number.
type resultBucket struct {
	number int64
	// index holds each result's index in results, plus 1.
	index    hashindex.Index
	results  arena.Vector[storedResult]
	payloads payloadLog
	charges  resultCharges
	// referenceCount counts the resultSet and each State that reads results.
	referenceCount atomic.Int32
}

func (b *resultBucket) releaseResults() {
	if b.referenceCount.Add(-1) == 0 {
		b.results.Release()
	}
}

// resultLog is a prefix of the results of a bucket, which any goroutine may read.
type resultLog struct {
	bucket   *resultBucket
	results  arena.Vector[storedResult]
	payloads payloadLog
}

// resultSet holds the outcomes of executed writes. Every attempt of a write has
// the same deadline, so a lookup reads one bucket and expiry drops whole buckets.
type resultSet struct {
	hashSeed uint64
	// buckets are sorted by number, and numbers holds their numbers.
	numbers []int64
	buckets []*resultBucket
	// recent is nil, or the bucket of the last added outcome. Nearly all writes of a second share it.
	recent *resultBucket
	memory *arena.Arena
	// payloadBytes is the memory of the payloads of all buckets.
	payloadBytes int64
	// exemptBytes sums resultCharges.exemptBytes. chargeChanges holds the changes of resultCharges.bytesByPrincipal since
	// the last DrainTxnResultChanges.
	exemptBytes   int64
	chargeChanges map[uint32]int64
}

func getDeadlineOffset(deadline int64) uint32 { return uint32(deadline & (1<<bucketBits - 1)) }

func (s *resultSet) hashRequest(request *RequestKey) uint32 {
	// The deadline is hashed too, in case a client reuses one ID for many requests.
	return uint32(xxh3.HashSeed(request.ID[:], s.hashSeed^uint64(request.Deadline)))
}

func (s *resultSet) findBucketIndex(deadline int64) (index int, isFound bool) {
	return slices.BinarySearch(s.numbers, deadline>>bucketBits)
}

// findBucket returns the bucket of deadline, or nil.
func (s *resultSet) findBucket(deadline int64) *resultBucket {
	if s.recent != nil && s.recent.number == deadline>>bucketBits {
		return s.recent
	}
	if bucketIndex, isFound := s.findBucketIndex(deadline); isFound {
		return s.buckets[bucketIndex]
	}
	return nil
}

// ensureBucket returns the bucket of deadline, which it creates if necessary.
func (s *resultSet) ensureBucket(deadline int64) *resultBucket {
	s.recent = s.findBucket(deadline)
	if s.recent == nil {
		s.recent = s.insertBucket(deadline)
	}
	return s.recent
}

// addRecentBucket adds what addDirectory reads to batch.
func (s *resultSet) addRecentBucket(batch *cpucache.Batch) {
	if s.recent != nil {
		cpucache.AddPrefix(batch, s.recent, unsafe.Offsetof(s.recent.payloads))
		cpucache.AddValue(batch, &s.numbers[0])
	}
}

// addDirectory adds what addOutcomeMemory usually reads to batch.
func (s *resultSet) addDirectory(batch *cpucache.Batch) {
	if s.recent != nil {
		s.recent.index.AddDirectory(batch)
		s.recent.results.AddLastPage(batch)
	}
}

// addOutcomeMemory adds what findOutcome and addOutcome access for a new request to batch.
func (s *resultSet) addOutcomeMemory(batch *cpucache.Batch, request *RequestKey) {
	if bucket := s.findBucket(request.Deadline); bucket != nil {
		bucket.index.AddSlots(batch, s.hashRequest(request))
		bucket.results.AddEnd(batch)
	}
}

// findOutcome returns codeRequestIDReused if the result with the ID and the deadline of request is that of another write.
func (s *resultSet) findOutcome(request *RequestKey) (outcome Outcome, isFound bool) {
	bucket := s.findBucket(request.Deadline)
	if bucket == nil {
		return Outcome{}, false
	}
	for id := range bucket.index.ListCandidates(s.hashRequest(request)) {
		if stored := bucket.results.GetElement(int(id - 1)); stored.id == request.ID && stored.deadlineOffset == getDeadlineOffset(request.Deadline) {
			if stored.getFingerprint().matchesWrite(request.fingerprint) {
				return stored.getOutcome(), true
			}
			// Two cells that have merged may each have executed a write with this ID.
			outcome.code, isFound = codeRequestIDReused, true
		}
	}
	return outcome, isFound
}

// hasOutcome reports whether s has the result of request itself.
func (s *resultSet) hasOutcome(request *RequestKey) bool {
	outcome, isFound := s.findOutcome(request)
	return isFound && outcome.code != codeRequestIDReused
}

// addOutcome stores the outcome of request, which must not have one.
func (s *resultSet) addOutcome(request *RequestKey, outcome Outcome) {
	bucket := s.ensureBucket(request.Deadline)
	bucket.results.Append(storedResult{
		id: request.ID, deadlineOffset: getDeadlineOffset(request.Deadline),
		revision: outcome.revision, detail: outcome.detail, code: outcome.code,
		operationType: request.fingerprint.operationType, digest: request.fingerprint.digest,
	})
	bucket.index.Insert(s.hashRequest(request), uint32(bucket.results.GetLength()))
}

// insertBucket adds a bucket that is sized like the one of the preceding second.
func (s *resultSet) insertBucket(deadline int64) *resultBucket {
	number := deadline >> bucketBits
	bucketIndex, _ := s.findBucketIndex(deadline)
	expectedCount := 0
	if bucketIndex > 0 && s.numbers[bucketIndex-1] == number-1 {
		expectedCount = min(s.buckets[bucketIndex-1].results.GetLength(), maxExpectedResults)
	}
	bucket := &resultBucket{
		number: number, index: hashindex.New(s.memory, expectedCount), results: arena.NewVector[storedResult](s.memory, expectedCount),
	}
	bucket.referenceCount.Store(1)
	s.numbers, s.buckets = slices.Insert(s.numbers, bucketIndex, number), slices.Insert(s.buckets, bucketIndex, bucket)
	return bucket
}

// dropExpired drops the buckets whose deadlines are all below revision.
func (s *resultSet) dropExpired(revision int64) {
	if len(s.numbers) > 0 && s.numbers[0] < revision>>bucketBits {
		expiredCount, _ := s.findBucketIndex(revision)
		s.dropBuckets(expiredCount)
	}
}

// dropBuckets drops the first count buckets.
func (s *resultSet) dropBuckets(count int) {
	s.recent = nil
	for _, bucket := range s.buckets[:count] {
		s.payloadBytes -= bucket.payloads.memoryBytes
		s.releaseCharges(&bucket.charges)
		bucket.index.Release()
		bucket.releaseResults()
	}
	s.numbers, s.buckets = slices.Delete(s.numbers, 0, count), slices.Delete(s.buckets, 0, count)
}

// captureLogs adds a reference to each bucket.
func (s *resultSet) captureLogs() []resultLog {
	logs := make([]resultLog, len(s.buckets))
	for index, bucket := range s.buckets {
		bucket.referenceCount.Add(1)
		logs[index] = resultLog{bucket: bucket, results: bucket.results, payloads: bucket.payloads}
	}
	return logs
}

func (s *resultSet) getMemoryBytes() (total int64) {
	for _, bucket := range s.buckets {
		total += bucket.results.GetMemoryBytes() + bucket.index.GetMemoryBytes()
	}
	return total + s.payloadBytes
}
