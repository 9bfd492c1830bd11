package grpcapi

import (
	"context"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/feed"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/frontend/stream"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/root/state"
)

// ClusterBackend serves the calls that create and extend a cluster. Its methods may block.
type ClusterBackend interface {
	DescribeNode() *cutlinev1.DescribeNodeResponse
	Bootstrap(directory []byte) error
	Join(ctx context.Context, request *cutlinev1.JoinRequest, certificateIssuedAt int64) (directory []byte, err error)
	// ExchangeAddresses takes and returns the content of cutlinev1.NodeAddresses.
	ExchangeAddresses(addresses []byte) ([]byte, error)
}

// RootBackend serves cuts and pins. Its methods do not block, and call done once.
type RootBackend interface {
	GetCut(request *cutlinev1.GetCutRequest, timeout time.Duration, done func(*cutlinev1.Cut, error))
	ListCuts(from uint64, ranges *cutlinev1.KeyRange, timeout time.Duration, done func([]*cutlinev1.Cut, error))
	CreatePinAs(
		principal uint32, request *cutlinev1.CreatePinRequest, timeout time.Duration, done func(*cutlinev1.Pin, error),
	)
	ListPins(timeout time.Duration, done func([]*cutlinev1.Pin, error))
	FindPins(name string, timeout time.Duration, done func([]*cutlinev1.Pin, error))
	DeletePinAs(authorID uint32, name string, expected *state.PinScope, timeout time.Duration, done func(error))
	RenewPin(name string, expected *state.PinScope, timeout time.Duration, done func(*cutlinev1.Pin, error))
	CreatePinScheduleAs(
		principal uint32, request *cutlinev1.PinSchedule, timeout time.Duration, done func(*cutlinev1.PinSchedule, error),
	)
	ListPinSchedules(timeout time.Duration, done func(*cutlinev1.ListPinSchedulesResponse, error))
	DeletePinScheduleAs(authorID uint32, name string, expected *state.PinScope, timeout time.Duration, done func(error))
}

// keyBackend is the part of the gateway that serves keys and status.
type keyBackend interface {
	GetClusterTime() int64
	IsSlowForClient(key uint64) bool
	GetTransitDelay() time.Duration
	// Execute calls done once for each operation, which it borrows until that call
	// starts. A result and all that it references are valid only during the call.
	Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result))
	Get(request *cutlinev1.GetRequest, timeout time.Duration, done func(*cutlinev1.GetResponse, error))
	// ExecuteAs and GetAs also attribute the load to a principal.
	ExecuteAs(principalID uint32, operations []*cutlinev1.Operation, done func(*cutlinev1.Result))
	GetAs(principalID uint32, _ *cutlinev1.GetRequest, timeout time.Duration, done func(*cutlinev1.GetResponse, error))
	GetStatus(timeout time.Duration, done func(*cutlinev1.Status, error))
	CheckPinHistory(request *cutlinev1.CreatePinRequest, timeout time.Duration, done func(error))
	MeasurePins(pins []*cutlinev1.Pin, timeout time.Duration, done func(*cutlinev1.ListPinsResponse, error))
}

// pageReader is an open scan.
type pageReader interface {
	GetSnapshot() *cutlinev1.Snapshot
	GetHighestPosition() int64
	GetHeldBytes() int
	ReadNext(done func(*replica.Page, error))
}

// storeBackend is StoreBackend in terms of interfaces.
type storeBackend struct {
	clusterID string
	keys      keyBackend
	// cells serves the etcd API. It is nil in tests with a fake keyBackend.
	cells      *gateway.Gateway
	root       RootBackend
	feeds      *feed.Hub
	leases     *leases.Service
	placement  PlacementBackend
	access     AccessBackend
	namespaces NamespaceBackend
	streams    *stream.Server
	openScan   func(request *cutlinev1.ScanRequest, digestOnly bool, done func(pageReader, error))

	diagnostics    DiagnosticsBackend
	listBoundaries func(keys keyspace.Range) [][]byte
	listRoutes     func(maxNodeCount int) *cutlinev1.ListRoutesResponse
}
