package replica

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/table"
)

const (
	// maxPrefetchedValueBytes covers a typical value. The processor detects the sequential reads of a longer one.
	maxPrefetchedValueBytes = 8 * cpucache.LineBytes
	// The keys and values of more than maxCachedWrites would leave the CPU cache again before their proposal.
	maxCachedWrites = 512
	// prefetchDistance is a number of attempts.
	prefetchDistance = 6
)

// eventLoop holds what the replicas on one consensus loop share. Its buffers belong to that loop.
type eventLoop struct {
	executor executor.Loop
	clock    clock.Clock

	entryBuffer []byte
	// lastWriteAt is the elapsed time at which a cell of the loop has last proposed a write.
	lastWriteAt time.Duration
	results     cell.ResultBuffer
	applyBatch
	// resultChannels holds the channels that have unreturned results.
	resultChannels []*writeChannel
	returnTask     func()
}

func newEventLoop(loopExecutor executor.Loop, manager *Manager) *eventLoop {
	created := &eventLoop{executor: loopExecutor, clock: manager.config.Clock}
	created.returnTask = created.returnResults
	return created
}

// acceptWrites passes the writes of a Writer to their replicas.
func (l *eventLoop) acceptWrites(writes []routedWrite) {
	clusterTime, isValid := l.clock.GetClusterTime()
	for batch := range slices.Chunk(writes, table.PrefetchBatchSize) {
		prefetchOperations(batch, len(writes) <= maxCachedWrites)
		for index := range batch {
			switch write := &batch[index]; {
			case write.target.isClosed.Load():
				write.finishWithError(write.target.newClosedError())
			case isValid && write.isExpired(clusterTime):
				write.finishWithError(newDeadlineError(write.Operation.Deadline, clusterTime))
			default:
				write.target.acceptWrite(&write.Attempt)
			}
		}
	}
}

// prefetchOperations overlaps the cache misses of operations that another core has written.
func prefetchOperations(writes []routedWrite, includesContent bool) {
	for index := range writes {
		cpucache.PrefetchValue(writes[index].Operation)
	}
	if includesContent {
		for index := range writes {
			prefetchContent(writes[index].Operation)
		}
	}
}

// prefetchFollowing precedes the encoding of attempts[index]. It prefetches the content of the operation at
// prefetchDistance, and the operation at twice that distance. At index 0 it also covers those in between.
func prefetchFollowing(attempts []Attempt, index int) {
	for _, attempt := range selectAhead(attempts, index, 2*prefetchDistance) {
		cpucache.PrefetchValue(attempt.Operation)
	}
	for _, attempt := range selectAhead(attempts, index, prefetchDistance) {
		prefetchContent(attempt.Operation)
	}
}

// selectAhead returns the items that come within distance when an iteration reaches index.
func selectAhead[T any](items []T, index, distance int) []T {
	end := min(index+distance+1, len(items))
	if index == 0 {
		return items[:end]
	}
	return items[min(index+distance, end):end]
}

func prefetchContent(operation *cutlinev1.Operation) {
	cpucache.PrefetchSlice(operation.RequestId, cpucache.LineBytes)
	cpucache.PrefetchSlice(operation.Key, cpucache.LineBytes)
	cpucache.PrefetchSlice(operation.Value, maxPrefetchedValueBytes)
}
