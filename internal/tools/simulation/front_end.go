package simulation

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/node"
)

// clientLatency is the one-way delay between a client and a node.
const clientLatency = 100 * time.Microsecond

// resultHandler receives the result of the operation with id. result is valid only during the call.
type resultHandler func(id uint64, result *cutlinev1.Result)

// FinishOperation implements gateway.Receiver.
func (h resultHandler) FinishOperation(_ uint64, result *cutlinev1.Result) { h(result.Id, result) }

// executeOnFrontEnd passes on operations as a stream of a server does. It runs within a Request.
func (n *Node) executeOnFrontEnd(running *node.Node, operations []*cutlinev1.Operation, handler resultHandler) {
	loop := running.Loops.Client[0]
	loop.Post(func() {
		front := running.Gateway.GetFrontEnd(loop)
		front.BeginBatch(operations)
		for _, operation := range operations {
			front.StartOperation(operation, gateway.Caller{Receiver: handler})
		}
	})
}

// selectExecute alternates between the two ways in which a server passes on operations. It
// runs within a Request.
func (n *Node) selectExecute(running *node.Node) func([]*cutlinev1.Operation, func(*cutlinev1.Result)) {
	n.operationCount++
	if n.operationCount%2 == 0 {
		return running.Gateway.Execute
	}
	return func(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
		n.executeOnFrontEnd(running, operations, func(_ uint64, result *cutlinev1.Result) { done(result) })
	}
}
