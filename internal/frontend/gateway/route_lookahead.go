package gateway

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

// routeLookahead routes several operations of a request at once, and prefetches the state of their cells, so that the
// cache misses of the operations overlap (journal/read-confirmation.md).
type routeLookahead struct {
	// upcoming holds the operations of BeginBatch that have not started.
	upcoming []*cutlinev1.Operation
	// routes belongs to the first of upcoming, and is a part of routeStorage.
	routes       []*route
	routeStorage [keyspace.SearchBatchSize]*route
	memory       cpucache.Batch
}

// takeRoute returns the route of operation, which is about to start.
func (f *FrontEnd) takeRoute(operation *cutlinev1.Operation) *route {
	lookahead := &f.lookahead
	if len(lookahead.upcoming) == 0 || lookahead.upcoming[0] != operation {
		return f.routes.findRoute(operation.GetKey())
	}
	if len(lookahead.routes) == 0 {
		f.routeUpcomingOperations()
	}
	taken := lookahead.routes[0]
	lookahead.routes = lookahead.routes[1:]
	lookahead.upcoming = lookahead.upcoming[1:]
	return taken
}

func (f *FrontEnd) routeUpcomingOperations() {
	lookahead := &f.lookahead
	operations := lookahead.upcoming[:min(len(lookahead.upcoming), keyspace.SearchBatchSize)]
	var keys [keyspace.SearchBatchSize][]byte
	for index, operation := range operations {
		keys[index] = operation.GetKey()
	}
	var routeIndexes [keyspace.SearchBatchSize]int
	f.routes.rangeIndex.FindRanges(keys[:len(operations)], &routeIndexes)
	lookahead.routes = lookahead.routeStorage[:len(operations)]
	for index, operation := range operations {
		found := &f.routes.routes[routeIndexes[index]]
		lookahead.routes[index] = found
		if operation.GetType().IsWrite() {
			cpucache.AddValue(&lookahead.memory, found.windows)
		}
		switch {
		case !found.hasLocalMember:
		case operation.GetType() == cutlinev1.OperationType_OPERATION_TYPE_SNAPSHOT_GET:
			f.reader.AddSnapshotKey(found.cellID, operation.Key)
		default:
			f.reader.PrefetchCell(&lookahead.memory, found.cellID)
		}
	}
	lookahead.memory.PrefetchRanges()
	f.reader.PrefetchSnapshotKeys()
}
