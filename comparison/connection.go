package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/bench"
)

// maxOutstanding bounds each queue of a driver, and so the backlog of an open loop.
const maxOutstanding = 1 << 16

var errQueueFull = errors.New("the queue of the driver is full")

// sharedStore spreads the generator's connection groups over a fixed set of clients,
// because a store's best number of clients does not depend on the workload.
type sharedStore []bench.Connection

func (s sharedStore) Connect(_, group int) (bench.Connection, error) {
	return sharedConnection{s[group%len(s)]}, nil
}

func (sharedStore) ListSplitKeys() [][]byte { return nil }

// sharedConnection leaves closing to the owner of the client.
type sharedConnection struct{ bench.Connection }

func (sharedConnection) Close() error { return nil }

// runWithClients runs the generator on clientCount results of connect.
func runWithClients(ctx context.Context, options bench.Options, clientCount int,
	connect func(index int) (bench.Connection, error),
) (result *bench.Result, err error) {
	if clientCount < 1 {
		return nil, fmt.Errorf("--connections is %d; it must be at least 1", clientCount)
	}
	var store sharedStore
	defer func() {
		for _, connection := range store {
			err = errors.Join(err, connection.Close())
		}
	}()
	for index := range clientCount {
		connection, err := connect(index)
		if err != nil {
			return nil, fmt.Errorf("open connection %d: %w", index, err)
		}
		store = append(store, connection)
	}
	return bench.Run(ctx, store, options)
}

// blockingClient is a client whose calls block. It is safe for concurrent use.
type blockingClient interface {
	executeOperation(operation *cutlinev1.Operation, timeout time.Duration) *cutlinev1.Result
	Close() error
}

// goroutineConnection runs each operation on its own goroutine.
type goroutineConnection struct {
	blockingClient
	outstandingCount atomic.Int64
}

func (c *goroutineConnection) Submit(operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result)) {
	if c.outstandingCount.Add(1) > maxOutstanding {
		c.outstandingCount.Add(-1)
		done(newFailure(errQueueFull))
		return
	}
	go func() {
		result := c.executeOperation(operation, timeout)
		c.outstandingCount.Add(-1)
		done(result)
	}()
}

func isGet(operation *cutlinev1.Operation) bool {
	return operation.Type == cutlinev1.OperationType_OPERATION_TYPE_GET
}

// newFailure returns a result that the load retries and the traffic counts as an error.
func newFailure(err error) *cutlinev1.Result {
	return &cutlinev1.Result{Error: &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, Message: err.Error()}}
}

func newRowResult(key, value []byte, revision int64) *cutlinev1.Result {
	return &cutlinev1.Result{Row: &cutlinev1.Row{Key: key, Value: value, Revision: revision}}
}
