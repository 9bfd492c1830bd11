// Package stream serves the operation stream, over plain frames or gRPC.
package stream

import (
	"context"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/platform/executor"
)

type keyBackend interface {
	GetClusterTime() int64
	IsSlowForClient(key uint64) bool
	Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result))
}

// FrontEnd executes the operations of a dispatcher; see gateway.FrontEnd.
type FrontEnd interface {
	AcceptGet(operation *cutlinev1.Operation, id uint64, handler replica.GetHandler) bool
	Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result))
}

// sharedFrontEnd is the FrontEnd of a dispatcher that runs on no executor.
type sharedFrontEnd struct{ keyBackend }

func (sharedFrontEnd) AcceptGet(*cutlinev1.Operation, uint64, replica.GetHandler) bool { return false }

// Backend executes the operations. All fields other than Keys may be nil.
type Backend struct {
	Keys            keyBackend
	Cells           *gateway.Gateway
	NewFrontEnd     func(owner executor.Executor) FrontEnd
	GetPollInterval func() time.Duration
}

// Server holds the sessions of one node.
type Server struct {
	// coreCount decides the number of pollers.
	coreCount int
	store     atomic.Pointer[Backend]
	startTime time.Time
	shedCount atomic.Uint64
	// unsentBytes is the sum of session.accountedBytes.
	unsentBytes atomic.Int64
	pollers     pollerSet
	sessions    sessionSet
	// IsPollingDisabled makes a test use the frame transport of other platforms.
	IsPollingDisabled           bool
	draining, stopping, closing context.Context
}

// NewServer returns a server that refuses sessions until SetBackend.
func NewServer(draining, stopping, closing context.Context, coreCount int) *Server {
	return &Server{coreCount: coreCount, startTime: time.Now(), draining: draining, stopping: stopping, closing: closing}
}

// SetBackend starts serving sessions.
func (s *Server) SetBackend(backend *Backend) { s.store.Store(backend) }

// ErrNotReady refuses a request that arrives before the node has started.
var ErrNotReady = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
	"the node is starting, or does not belong to a cluster yet (see cutline init)")

// GetShedCount returns the number of operations that were refused as overloaded before routing.
func (s *Server) GetShedCount() uint64 { return s.shedCount.Load() }

// getElapsed reads the monotonic clock.
func (s *Server) getElapsed() time.Duration { return time.Since(s.startTime) }
