package grpcapi

import (
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// journal/etcd-api.md has the measurements behind these.
const (
	// From minCombinedRate unary calls per second and core, measured over rateWindow, calls wait
	// up to combineInterval. They then share read rounds and system calls.
	minCombinedRate = 8000
	rateWindow      = 10 * time.Millisecond
	combineInterval = 500 * time.Microsecond
	// Reused goroutines save each call the growth of a stack. Further calls get new ones.
	callWorkersPerCore, maxCallWorkers = 256, 1024
)

// combiningKeys executes the operations of many concurrent unary calls in batches. It holds at
// most one operation for each running call.
type combiningKeys struct {
	keyBackend
	coreCount int

	mutex       sync.Mutex
	windowStart time.Time
	callCount   int
	isBusy      bool
	operations  []*cutlinev1.Operation
	callers     []combinedCaller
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
	operation := operations[0]
	k.mutex.Lock()
	if !k.recordCall() {
		k.mutex.Unlock()
		k.keyBackend.Execute(operations, done)
		return
	}
	defer k.mutex.Unlock()
	k.callers = append(k.callers, combinedCaller{operation.Id, done})
	operation.Id, k.operations = uint64(len(k.operations)), append(k.operations, operation)
	if len(k.operations) == 1 {
		time.AfterFunc(combineInterval, k.executeBatch)
	}
}

// recordCall requires the mutex, and reports whether the node is busy.
func (k *combiningKeys) recordCall() bool {
	k.callCount++
	if elapsed := time.Since(k.windowStart); elapsed >= rateWindow {
		k.isBusy = float64(k.callCount) >= float64(k.coreCount*minCombinedRate)*elapsed.Seconds()
		k.windowStart, k.callCount = time.Now(), 0
	}
	return k.isBusy
}

func (k *combiningKeys) executeBatch() {
	k.mutex.Lock()
	operations, callers := k.operations, k.callers
	k.operations, k.callers = make([]*cutlinev1.Operation, 0, len(operations)), make([]combinedCaller, 0, len(callers))
	k.mutex.Unlock()
	k.keyBackend.Execute(operations, func(result *cutlinev1.Result) {
		caller := callers[result.Id]
		result.Id = caller.id
		caller.done(result)
	})
}
