package replica

import (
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
	executor executor.Executor
	clock    clock.Clock

	entryBuffer []byte
	results     cell.ResultBuffer
	prefetcher  table.Prefetcher
}

func newEventLoop(loopExecutor executor.Executor, manager *Manager) *eventLoop {
	return &eventLoop{executor: loopExecutor, clock: manager.config.Clock}
}

// acceptWrites passes the writes of a Writer to their replicas.
func (l *eventLoop) acceptWrites(writes []routedWrite) {
	// Another core has written the operations, so their cache misses are made to overlap.
	for index := range writes {
		cpucache.PrefetchValue(writes[index].Operation)
	}
	clusterTime, isValid := l.clock.GetClusterTime()
	for index := range writes {
		switch write := &writes[index]; {
		case write.target.isClosed.Load():
			write.finishWithError(write.target.newClosedError())
		case isValid && write.isExpired(clusterTime):
			write.finishWithError(newDeadlineError(write.Operation.Deadline, clusterTime))
		default:
			cpucache.PrefetchSlice(write.Operation.Key, cpucache.LineBytes)
			cpucache.PrefetchSlice(write.Operation.Value, maxPrefetchedValueBytes)
			write.target.acceptWrite(&write.Attempt)
		}
	}
}
