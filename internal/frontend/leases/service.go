// Package leases implements the calls on leases as sequences of operations on cells. It keeps no state
// that a crash could lose: whatever a call leaves unfinished, the leader of the lease's cell resumes.
//
// All methods are safe for concurrent use and never block. Each done callback runs once, on any
// goroutine and possibly inline, and owns its arguments. Errors have the type *cutlinev1.Error.
package leases

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

const microsecondsPerMillisecond = 1000

// Gateway is the part of gateway.Gateway that a Service uses.
type Gateway interface {
	Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result))
	FindCellRange(key []byte) keyspace.Range
	ListBoundaries(keys keyspace.Range) [][]byte
	GetClusterTime() int64
}

// Config holds the dependencies of a Service.
type Config struct {
	Gateway      Gateway
	GetDirectory func() *directory.Directory
	GetElapsed   func() time.Duration
	NodeName     string
	Region       string
	// StartID differs between the processes of the node.
	StartID uint64
	// OnGrant runs before each grant of a lease whose ID names Region.
	OnGrant func()
	// ListFormerIDs is directory.Access.ListFormerIDs. It may be nil.
	ListFormerIDs func(principal uint32) []uint32
}

// Caller identifies the sender of a request.
type Caller struct {
	Principal uint32
	// IsAdministrator permits everything but attachments and fences on the leases of other principals.
	IsAdministrator bool
	// LeaseRegion is the value of cutlinev1.LeaseRegionHeader, or empty.
	LeaseRegion string
	// LeaseEndRevision is the value of cutlinev1.LeaseEndRevisionHeader, or 0.
	LeaseEndRevision int64
	// SkipsRange, unless it is nil, selects the ranges that VisitLeaseKeys omits.
	SkipsRange func(keyspace.Range) bool
}

// Service serves the leases of all regions through one node.
type Service struct {
	config        Config
	grantCount    atomic.Uint64
	regionNumbers atomic.Pointer[regionNumbers]
	limiter       *releaseLimiter
	tokens        tokenCache

	mutex sync.Mutex
	// releaseCounts holds the number of releases in progress, by lease ID.
	releaseCounts map[int64]int
	// barrier is that of the latest recovery, or nil.
	barrier *recoveryBarrier
}

// NewService returns a Service.
func NewService(config Config) *Service {
	if config.ListFormerIDs != nil {
		config.Gateway = formerOwnerGateway{Gateway: config.Gateway, listFormerIDs: config.ListFormerIDs}
	}
	return &Service{config: config, limiter: newReleaseLimiter(config), releaseCounts: map[int64]int{}}
}

// newOperation returns an operation that may run until the elapsed time deadline.
func (s *Service) newOperation(
	operationType cutlinev1.OperationType, key []byte, arguments *lease.Arguments, deadline time.Duration,
) *cutlinev1.Operation {
	return &cutlinev1.Operation{
		Type:      operationType,
		Key:       key,
		Value:     arguments.Encode(),
		TimeoutMs: s.getTimeoutMs(deadline),
	}
}

func (s *Service) getTimeoutMs(deadline time.Duration) uint32 {
	return uint32(max((deadline - s.config.GetElapsed()).Milliseconds(), 1))
}

func (s *Service) executeOperation(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
	s.config.Gateway.Execute([]*cutlinev1.Operation{operation}, func(result *cutlinev1.Result) { done(result.Clone()) })
}

// executeOperations runs operations, of which there is at least one, concurrently. handleResult borrows
// the result for the operation at index, and may run concurrently for different ones.
func (s *Service) executeOperations(
	operations []*cutlinev1.Operation, handleResult func(index int, result *cutlinev1.Result), done func(),
) {
	var pendingCount atomic.Int64
	pendingCount.Store(int64(len(operations)))
	for index, operation := range operations {
		operation.Id = uint64(index)
	}
	s.config.Gateway.Execute(operations, func(result *cutlinev1.Result) {
		handleResult(int(result.Id), result)
		if pendingCount.Add(-1) == 0 {
			done()
		}
	})
}

func setWriteOptions(operation *cutlinev1.Operation, caller Caller, options *cutlinev1.WriteOptions) {
	operation.Principal = caller.Principal
	operation.AfterRevision = options.GetAfterRevision()
	operation.RequestId = bytes.Clone(options.GetRequestId())
	operation.Deadline = options.GetDeadline()
}

// GrantLease implements the call of that name.
func (s *Service) GrantLease(
	caller Caller, request *cutlinev1.GrantLeaseRequest, timeout time.Duration, done func(*cutlinev1.Lease, error),
) {
	if failure := cutlinev1.ValidateTTL(request.TtlMs, cutlinev1.MinLeaseTTL); failure != nil {
		done(nil, failure)
		return
	}
	deadline := s.config.GetElapsed() + timeout
	if request.Id != 0 {
		s.sendGrant(caller, request, request.Id, deadline, done)
		return
	}
	id, failure := s.chooseID(caller, request.Options)
	if failure != nil {
		done(nil, failure)
		return
	}
	s.sendGrant(caller, request, id, deadline, done)
}

func (s *Service) sendGrant(
	caller Caller, request *cutlinev1.GrantLeaseRequest, id int64, deadline time.Duration,
	done func(*cutlinev1.Lease, error),
) {
	arguments := lease.Arguments{ID: id, TTL: int64(request.TtlMs) * microsecondsPerMillisecond}
	arguments.HasChosenID = request.Id != 0
	operation := s.newOperation(cutlinev1.OperationGrantLease, lease.BuildKey(arguments.ID), &arguments, deadline)
	setWriteOptions(operation, caller, request.Options)
	s.executeOperation(operation, func(result *cutlinev1.Result) {
		if result.Error != nil {
			done(nil, result.Error)
			return
		}
		done(&cutlinev1.Lease{
			Id:          arguments.ID,
			TtlMs:       request.TtlMs,
			RemainingMs: request.TtlMs,
			ExpiresAt:   result.Revision + arguments.TTL,
		}, nil)
	})
}

// RenewLeases implements the call of that name.
func (s *Service) RenewLeases(
	caller Caller, request *cutlinev1.RenewLeasesRequest, timeout time.Duration,
	done func(*cutlinev1.RenewLeasesResponse, error),
) {
	if count := len(request.Ids); count == 0 || count > cutlinev1.MaxBatchOperations {
		done(
			nil,
			newInvalidError("the request has %d lease IDs; it must have 1 to %d", count, cutlinev1.MaxBatchOperations),
		)
		return
	}
	deadline := s.config.GetElapsed() + timeout
	operations := make([]*cutlinev1.Operation, len(request.Ids))
	for index, id := range request.Ids {
		remainingTTL, failure := s.getRemainingTTL(request, index)
		if failure != nil {
			done(nil, failure)
			return
		}
		arguments := lease.Arguments{ID: id, IsAdministrator: caller.IsAdministrator, RemainingTTL: remainingTTL}
		operations[index] = s.newOperation(cutlinev1.OperationRenewLease, lease.BuildKey(id), &arguments, deadline)
		operations[index].Principal = caller.Principal
	}
	response := &cutlinev1.RenewLeasesResponse{Renewals: make([]*cutlinev1.LeaseRenewal, len(operations))}
	s.executeOperations(operations, func(index int, result *cutlinev1.Result) {
		response.Renewals[index] = &cutlinev1.LeaseRenewal{
			TtlMs: uint64(result.Counter / microsecondsPerMillisecond), Error: result.Error.CloneVT(),
		}
	}, func() { done(response, nil) })
}

func newInvalidError(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}
