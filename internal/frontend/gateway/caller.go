package gateway

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/platform/executor"
)

// Receiver receives the results of a FrontEnd.
type Receiver interface {
	// FinishOperation runs once for each operation, on the loop of the FrontEnd and possibly within
	// StartOperation. It borrows result, whose Id is that of the operation, and must not start an operation.
	FinishOperation(tag uint64, result *cutlinev1.Result)
}

// Caller describes the source of an operation.
type Caller struct {
	Receiver Receiver
	// Tag is passed to Receiver.
	Tag uint64
	// Connection need not be unique. Admission is fair among principals, and without them among connections.
	Connection uint16
}

// GetFrontEnd returns the FrontEnd of a client loop.
func (g *Gateway) GetFrontEnd(loop executor.Executor) *FrontEnd {
	if known, isKnown := g.frontEnds.Load(loop); isKnown {
		return known.(*FrontEnd)
	}
	stored, _ := g.frontEnds.LoadOrStore(loop, g.NewFrontEnd(loop))
	return stored.(*FrontEnd)
}

type getHandlerFunc func(*cutlinev1.Result)

func (h getHandlerFunc) FinishGet(_ *replica.Get, result *cutlinev1.Result) { h(result) }

// StartOperation validates and executes operation, which it does not retain.
func (f *FrontEnd) StartOperation(operation *cutlinev1.Operation, caller Caller) {
	id := operation.Id
	done := func(borrowed *cutlinev1.Result) {
		result := borrowed.CloneVT()
		result.Id = id
		f.forwarder.owner.Post(func() { caller.Receiver.FinishOperation(caller.Tag, result) })
	}
	if f.AcceptGet(operation, id, getHandlerFunc(done)) {
		f.Execute(nil, done)
		return
	}
	copied := operation.CloneVT()
	copied.Id = id%(1<<ConnectionShift) | uint64(caller.Connection)<<ConnectionShift
	f.Execute([]*cutlinev1.Operation{copied}, done)
}
