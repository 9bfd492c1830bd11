package gateway

import (
	"math"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// submission is an operation on its way from any goroutine to a FrontEnd.
type submission struct {
	operation    *cutlinev1.Operation
	timeout      time.Duration
	requiredNode directory.NodeID
	principalID  uint32
	done         resultCallback
}

type resultCallback func(*cutlinev1.Result)

// FinishOperation implements Receiver.
func (r resultCallback) FinishOperation(_ uint64, result *cutlinev1.Result) { r(result) }

// Execute runs independent operations on a client loop, and calls done there with the result of each.
// It borrows an operation until then. A result is valid only during that call.
func (g *Gateway) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	g.ExecuteAs(0, operations, done)
}

// ExecuteAs is Execute, and attributes the load to the principal with principalID. It checks no grant.
func (g *Gateway) ExecuteAs(principalID uint32, operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	batch := make([]submission, 0, 1)
	for _, operation := range operations {
		timeout := cutlinev1.GetTimeout(operation.GetTimeoutMs())
		batch = append(batch, submission{operation: operation, timeout: timeout, principalID: principalID, done: done})
	}
	g.submitOperations(batch...)
}

// executeOperation runs one operation, on the replica of target unless that is 0.
func (g *Gateway) executeOperation(
	operation *cutlinev1.Operation, target directory.NodeID, timeout time.Duration, done func(*cutlinev1.Result),
) {
	g.submitOperations(submission{operation: operation, timeout: timeout, requiredNode: target, done: done})
}

// submitOperations needs no bound of its own, because each caller limits its unanswered operations.
func (g *Gateway) submitOperations(batch ...submission) {
	index := g.submissionCount.Add(1) % uint64(len(g.frontEnds))
	g.frontEnds[index].submissions.AddItems(batch, math.MaxInt)
}

func (f *FrontEnd) startSubmissions(batch []submission) {
	f.BeginBatch(nil)
	for _, submitted := range batch {
		if !f.deferWrite(submitted) {
			f.startCall(f.newSubmittedCall(submitted), submitted.operation)
		}
	}
}

func (f *FrontEnd) newSubmittedCall(submitted submission) *call {
	c := f.newCall(submitted.operation.GetId(), submitted.timeout)
	f.sharing.recordSubmission()
	c.caller.Receiver = submitted.done
	c.caller.principalID = submitted.principalID
	c.requiredNode = submitted.requiredNode
	return c
}
