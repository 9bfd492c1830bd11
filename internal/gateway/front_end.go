package gateway

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/executor"
	"github.com/muralto/cutline/internal/replica"
)

// maxSpareCalls bounds the memory that a FrontEnd keeps after a burst.
const maxSpareCalls = 4096

// FrontEnd executes the operations of one serial executor, and serves the reads of local
// replicas on that executor. Its methods must run there.
type FrontEnd struct {
	gateway *Gateway
	reader  *replica.Reader
	// spareCalls are finished reads that never left the executor, so they are in its cache.
	spareCalls []*call
	newCalls   []call
}

// NewFrontEnd returns a FrontEnd that belongs to owner, and lives as long as g.
func (g *Gateway) NewFrontEnd(owner executor.Executor) *FrontEnd {
	return &FrontEnd{gateway: g, reader: g.config.Replicas.NewReader(owner)}
}

// Execute is Gateway.Execute.
func (f *FrontEnd) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	batch := f.gateway.newBatch()
	batch.frontEnd = f
	for _, operation := range operations {
		c := f.takeCall(operation.GetType().IsWrite())
		c.operation, c.id, c.done = operation, operation.GetId(), done
		batch.start(c, cutlinev1.GetTimeout(operation.GetTimeoutMs()))
	}
	batch.submit()
}

func (f *FrontEnd) takeCall(isWrite bool) (taken *call) {
	if last := len(f.spareCalls) - 1; last >= 0 && !isWrite {
		taken, f.spareCalls = f.spareCalls[last], f.spareCalls[:last]
		return taken
	}
	if len(f.newCalls) == 0 {
		f.newCalls = make([]call, callsPerAllocation)
	}
	taken, f.newCalls = &f.newCalls[0], f.newCalls[1:]
	return taken
}

func (f *FrontEnd) recycleCall(finished *call) {
	if *finished = (call{}); len(f.spareCalls) < maxSpareCalls {
		f.spareCalls = append(f.spareCalls, finished)
	}
}
