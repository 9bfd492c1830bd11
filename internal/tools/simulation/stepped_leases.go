package simulation

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/node"
)

// steppedGateway lets a leases.Service run in a client, which then controls when each of its steps is sent. It stands
// for a node that pauses between two steps, because injected faults rarely hit those intervals.
type steppedGateway struct {
	store        *leaseStore
	getDirectory func() *directory.Directory
	// scheduleStep calls send once operation is due, or never.
	scheduleStep func(operation *cutlinev1.Operation, send func())
}

func (s *leaseStore) newSteppedService(
	getDirectory func() *directory.Directory, scheduleStep func(operation *cutlinev1.Operation, send func()),
) *leases.Service {
	return leases.NewService(leases.Config{
		Gateway:      &steppedGateway{store: s, getDirectory: getDirectory, scheduleStep: scheduleStep},
		GetDirectory: getDirectory,
		GetElapsed:   s.cluster.Scheduler.GetTime,
	})
}

// getDirectory returns the directory of the first node of s that is running, or else the initial one.
func (s *leaseStore) getDirectory() *directory.Directory {
	for _, member := range s.nodes {
		if running := member.GetRunning(); running != nil {
			return running.GetDirectory()
		}
	}
	return s.cluster.Initial
}

func (g *steppedGateway) FindCellRange(key []byte) keyspace.Range {
	if running := g.store.nodes[0].GetRunning(); running != nil {
		return running.Gateway.FindCellRange(key)
	}
	return keyspace.NewKeyRange(key)
}

func (g *steppedGateway) ListBoundaries(keys keyspace.Range) (boundaries [][]byte) {
	for _, inside := range g.getDirectory().ListCellsInside(keys) {
		boundaries = append(boundaries, inside.Range.Start)
	}
	return boundaries
}

func (g *steppedGateway) GetClusterTime() int64 { return g.store.cluster.GetTrueTime() }

func (g *steppedGateway) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	for _, operation := range operations {
		send := func(running *node.Node, respond func(*cutlinev1.Result, error)) {
			attempt := operation.CloneVT()
			attempt.TimeoutMs = uint32(serverTimeout.Milliseconds())
			running.Gateway.Execute([]*cutlinev1.Operation{attempt}, func(result *cutlinev1.Result) { respond(result.Clone(), nil) })
		}
		g.scheduleStep(operation, func() {
			Request(chooseElement(g.store.random, g.store.nodes), attemptTimeout, send, func(result *cutlinev1.Result, err error) {
				if err != nil {
					result = &cutlinev1.Result{Id: operation.Id, Error: cutlinev1.ConvertError(err).CloneVT()}
				}
				done(result)
			})
		})
	}
}

// executeStepped runs operation on service, and waits for its result.
func (s *leaseStore) executeStepped(service *leases.Service, operation *cutlinev1.Operation, token lease.Token) (*cutlinev1.Result, error) {
	var result *cutlinev1.Result
	s.prepareOperation(operation)
	s.await(func(done func()) {
		service.ExecuteTxn(operation, token, func(received *cutlinev1.Result) {
			result = received
			done()
		})
	})
	if result.Error != nil {
		return nil, result.Error
	}
	return result, nil
}

// checkLeaseOfPut returns a put that has passed the checks of its lease and its token, as a node holds it before its
// last step.
func (s *leaseStore) checkLeaseOfPut(put *cutlinev1.PutRequest) (checked *cutlinev1.Operation, err error) {
	operation, failure := put.BuildTxn().BuildOperation()
	if failure != nil {
		return nil, failure
	}
	s.prepareOperation(operation)
	if s.checkingService == nil {
		s.checkingService = s.newSteppedService(s.getDirectory, func(step *cutlinev1.Operation, send func()) {
			if step.Type.IsTxn() {
				s.receiveCheckedTxn(step)
			} else {
				send()
			}
		})
	}
	s.await(func(done func()) {
		s.receiveCheckedTxn = func(txn *cutlinev1.Operation) {
			checked = txn
			done()
		}
		s.checkingService.ExecuteTxn(operation, s.tokens[put.FenceLease], func(result *cutlinev1.Result) {
			err = result.Error
			done()
		})
	})
	return checked, err
}

// pauseRandomSteps makes the store run its writes with leases as a node that pauses before any step.
func (s *leaseStore) pauseRandomSteps() {
	s.pausingService = s.newSteppedService(s.getDirectory, func(_ *cutlinev1.Operation, send func()) {
		var delay time.Duration
		if s.random.IntN(4) == 0 {
			delay = chooseDuration(s.random, 0, maxStepPause)
		}
		s.cluster.Scheduler.Schedule(delay, send)
	})
}
