package replica

import (
	"slices"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/table"
)

// maxPrefetchedValueBytes covers a typical value. The processor detects the sequential reads of a longer one.
const maxPrefetchedValueBytes = 8 * cpucache.LineBytes

// eventLoop holds what the replicas on one consensus loop share. Its buffers belong to that loop.
type eventLoop struct {
	executor executor.Loop
	clock    clock.Clock

	entryBuffer []byte
	results     cell.ResultBuffer
	prefetcher  table.Prefetcher
}

func newEventLoop(loopExecutor executor.Loop, manager *Manager) *eventLoop {
	return &eventLoop{executor: loopExecutor, clock: manager.config.Clock}
}

// acceptWrites passes the writes of a Writer to their replicas.
func (l *eventLoop) acceptWrites(writes []routedWrite) {
	clusterTime, isValid := l.clock.GetClusterTime()
	for batch := range slices.Chunk(writes, table.PrefetchBatchSize) {
		prefetchOperations(batch)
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
func prefetchOperations(writes []routedWrite) {
	for index := range writes {
		cpucache.PrefetchValue(writes[index].Operation)
	}
	for index := range writes {
		operation := writes[index].Operation
		cpucache.PrefetchSlice(operation.RequestId, cpucache.LineBytes)
		cpucache.PrefetchSlice(operation.Key, cpucache.LineBytes)
		cpucache.PrefetchSlice(operation.Value, maxPrefetchedValueBytes)
	}
}
