package gateway

import (
	"bytes"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
)

// FrontEnd executes the operations of one serial executor, and serves the reads of local
// replicas on that executor. Its methods must run there.
type FrontEnd struct {
	gateway   *Gateway
	reader    *replica.Reader
	forwarder *getForwarder
	lateGets  lateGetMonitor
	// batch is set from the first AcceptGet until Execute.
	batch *batch
}

// NewFrontEnd returns a FrontEnd that belongs to owner, and lives as long as g.
func (g *Gateway) NewFrontEnd(owner executor.Executor) *FrontEnd {
	forwarder := g.newGetForwarder(owner)
	return &FrontEnd{
		gateway:   g,
		reader:    g.config.Replicas.NewReader(owner, failedGets{g}),
		forwarder: forwarder,
		lateGets:  lateGetMonitor{forwarder: forwarder},
	}
}

// GetPollInterval returns how long the busy executor of a FrontEnd may sleep between its rounds.
func (g *Gateway) GetPollInterval() time.Duration {
	return g.config.Endpoint.GetLinkLoad().GetPollInterval()
}

func (f *FrontEnd) getBatch() *batch {
	if f.batch == nil {
		f.batch = f.gateway.newBatch()
		f.batch.reader = f.reader
	}
	return f.batch
}

// AcceptGet adds operation to the next Execute without retaining it, if it is a valid get
// that a local replica or a known leader in this region can answer. Otherwise it returns false,
// and does nothing. The result goes to handler on any goroutine, with id as the ID of the Get.
func (f *FrontEnd) AcceptGet(operation *cutlinev1.Operation, id uint64, handler replica.GetHandler) bool {
	if operation.Type != cutlinev1.OperationType_OPERATION_TYPE_GET || cutlinev1.ValidateKey(operation.Key) != nil {
		return false
	}
	current := f.getBatch()
	found := current.routes.findRoute(operation.Key)
	if found.remoteNodes != nil {
		return false
	}
	get := replica.Get{Key: operation.Key, Handler: handler, ID: id, Deadline: current.now + cutlinev1.GetTimeout(operation.TimeoutMs)}
	if isSampled(current.now, id) || f.gateway.isExtraSample(current.now) {
		get.Handler = &timedGet{gateway: f.gateway, handler: handler, startTime: current.now}
	}
	if f.reader.AcceptGet(found.cellID, get) {
		return true
	}
	// The few gets that become calls keep the leader hint of a cell without writes current. A call
	// also replaces a hint that names a slow node.
	leader := directory.NodeID(found.leaderHint.Load())
	if isSampled(current.now, ^id) || f.gateway.isAvoided(leader, found.cellID) {
		return false
	}
	f.lateGets.recordGet()
	return f.forwarder.acceptGet(found, get, current.now)
}

// Execute is Gateway.Execute, and also starts the accepted gets.
func (f *FrontEnd) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	current := f.getBatch()
	f.batch = nil
	current.executeOperations(operations, done)
	f.reader.ConfirmReads()
	f.forwarder.sendRequests()
}

// failedGets continues a get whose first attempt has failed as an ordinary call.
type failedGets struct{ gateway *Gateway }

func (f failedGets) FinishGet(borrowed *replica.Get, failure *cutlinev1.Result) {
	get := *borrowed
	get.Key = bytes.Clone(get.Key)
	continued := &call{
		gateway: f.gateway, operation: &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: get.Key}, deadline: get.Deadline,
		route: f.gateway.routes.Load().findRoute(get.Key), done: func(result *cutlinev1.Result) { get.Handler.FinishGet(&get, result) },
	}
	continued.FinishAttempt(failure)
}
