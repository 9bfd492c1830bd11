package grpcapi

import (
	"sync"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// journal/etcd-api.md has the measurements behind these.
const (
	// From minCombinedCalls unary calls in progress, which take a node over 2 ms, further ones
	// wait up to combineInterval. They then share read rounds and system calls.
	minCombinedCalls = 256
	combineInterval  = 500 * time.Microsecond
	// Reused goroutines save each call the growth of a stack. Further calls get new ones.
	callWorkersPerCore, maxCallWorkers = 256, 1024
)

// combiningKeys executes the operations of many concurrent unary calls in batches. It holds at
// most one operation for each running call.
type combiningKeys struct {
	keyBackend
	runningCount atomic.Int64

	mutex      sync.Mutex
	operations []*cutlinev1.Operation
	callers    []combinedCaller
}

// combinedCaller holds the original ID of an operation, and its callback.
type combinedCaller struct {
	id   uint64
	done func(*cutlinev1.Result)
}

func (k *combiningKeys) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	if len(operations) != 1 {
		k.keyBackend.Execute(operations, done)
		return
	}
	if k.runningCount.Add(1) < minCombinedCalls {
		k.keyBackend.Execute(operations, func(result *cutlinev1.Result) {
			k.runningCount.Add(-1)
			done(result)
		})
		return
	}
	operation := operations[0]
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.callers = append(k.callers, combinedCaller{operation.Id, done})
	operation.Id, k.operations = uint64(len(k.operations)), append(k.operations, operation)
	if len(k.operations) == 1 {
		time.AfterFunc(combineInterval, k.executeBatch)
	}
}

func (k *combiningKeys) executeBatch() {
	k.mutex.Lock()
	operations, callers := k.operations, k.callers
	k.operations, k.callers = make([]*cutlinev1.Operation, 0, len(operations)), make([]combinedCaller, 0, len(callers))
	k.mutex.Unlock()
	k.keyBackend.Execute(operations, func(result *cutlinev1.Result) {
		k.runningCount.Add(-1)
		caller := callers[result.Id]
		result.Id = caller.id
		caller.done(result)
	})
}
