// Package grpcapi serves the public API of a node: Store, Cluster, health and reflection
// over gRPC, and on the same port the Stream call over plain frames. It translates calls
// for the asynchronous backends, which validate, route and retry them.
//
// Callbacks from a backend never block, and no client can make the memory of a call
// grow without bound. Every error carries a cutlinev1.Error. A change that may be in
// progress is never reported as refused. All methods are safe for concurrent use.
package grpcapi

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/etcdapi"
)

const (
	// writeBufferBytes is the most that gRPC sends with one system call. A connection
	// holds the buffer only while it writes.
	writeBufferBytes      = 256 << 10
	maxCallsPerConnection = cutlinev1.MaxCallCount + cutlinev1.ReservedCallCount
	// Reused goroutines save each call the growth of a stack. Further calls get new ones (journal/etcd-api.md).
	callWorkersPerCore = 256
	maxCallWorkers     = 1024
	// A connection is closed if its client is silent for twice keepaliveInterval.
	keepaliveInterval = 30 * time.Second
)

// Server is the gRPC server of one node.
type Server struct {
	// guard is nil without TLS.
	guard      *access.Guard
	grpcServer *grpc.Server
	health     *health.Server
	// store is nil until the node belongs to a cluster and has started.
	store atomic.Pointer[storeBackend]

	memory        *flow.NodeMemory
	tenantQueries tenantQuerySet
	// unaryMethods holds the full names of the unary methods. It is constant once the server is created.
	unaryMethods map[string]bool
	// openScans has a pageReader as the key for each scan in progress.
	openScans sync.Map
	// directConnections counts those of frames and of HTTP/1, which gRPC does not own.
	// mutex orders additions to it before the start of Stop.
	mutex             sync.Mutex
	directConnections sync.WaitGroup

	// draining is canceled by Drain, stopping by Stop, and closing after its grace period.
	draining, stopping, closing                context.Context
	startDraining, startStopping, startClosing context.CancelFunc
}

// NewServer returns a server that is NOT_SERVING, and refuses all Store calls until SetStore.
func NewServer(cluster ClusterBackend, coreCount int) *Server {
	return NewGuardedServer(cluster, coreCount, flow.NewNodeMemory(), nil)
}

// NewGuardedServer is NewServer with the accounts of a node, and with mutual TLS and access control unless guard is nil.
func NewGuardedServer(cluster ClusterBackend, coreCount int, memory *flow.NodeMemory, guard *access.Guard) *Server {
	s := &Server{guard: guard, memory: memory, health: health.NewServer(), unaryMethods: map[string]bool{}}
	etcdOptions := []grpc.ServerOption{grpc.ChainUnaryInterceptor(s.refuseEarlyEtcdCall), grpc.ChainStreamInterceptor(endUnreadEtcdWatch)}
	s.grpcServer = grpc.NewServer(append(
		slices.Concat(etcdOptions, s.listClusterCheckOptions(), s.listGuardOptions(), s.listAccountingOptions()),
		grpc.ChainUnaryInterceptor(recordBackupCall, boundUnaryCall, s.gateUnaryCall),
		grpc.ChainStreamInterceptor(boundStreamCall, s.gateStreamCall),
		grpc.NumStreamWorkers(uint32(min(coreCount*callWorkersPerCore, maxCallWorkers))),
		grpc.MaxConcurrentStreams(maxCallsPerConnection),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
	)...)
	s.draining, s.startDraining = context.WithCancel(context.Background())
	s.stopping, s.startStopping = context.WithCancel(context.Background())
	s.closing, s.startClosing = context.WithCancel(context.Background())
	s.setHealth(healthv1.HealthCheckResponse_NOT_SERVING)
	registrar := admittingRegistrar{s}
	cutlinev1.RegisterStoreServer(registrar, &storeService{server: s})
	cutlinev1.RegisterClusterServer(registrar, &clusterService{server: s, backend: cluster})
	cutlinev1.RegisterPlacementServer(registrar, &placementService{server: s})
	cutlinev1.RegisterBulkServer(registrar, &bulkService{server: s})
	cutlinev1.RegisterAccessServer(registrar, &accessService{server: s})
	cutlinev1.RegisterNamespacesServer(registrar, &namespaceService{server: s})
	cutlinev1.RegisterRangesServer(registrar, &rangeService{server: s})
	cutlinev1.RegisterFeedServer(registrar, &feedService{server: s})
	cutlinev1.RegisterLeasesServer(registrar, &leaseService{server: s})
	cutlinev1.RegisterDiagnosticsServer(registrar, &diagnosticsService{server: s})
	etcdapi.Register(s.stopping, registrar, etcdBackend{s}, memory)
	healthv1.RegisterHealthServer(registrar, s.health)
	registerReflection(s.grpcServer)
	return s
}

// Serve accepts connections on listener until Stop, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	split := s.splitListener(listener)
	grpcListener := newQueueListener(listener.Addr(), split.Close)
	go s.routeConnections(split, grpcListener)
	if err := s.grpcServer.Serve(handshakeListener{grpcListener, s.closing}); !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// Drain makes the server NOT_SERVING and tells all streams to move to another node.
// Requests are still served.
func (s *Server) Drain() {
	s.health.Shutdown()
	s.startDraining()
}

// Stop drains and stops the server. Unary reads, scans and waits for cuts are refused
// at once, so that clients resume them elsewhere. Other operations have gracePeriod
// to finish.
func (s *Server) Stop(gracePeriod time.Duration) {
	s.Drain()
	s.mutex.Lock()
	s.startStopping()
	s.mutex.Unlock()
	timer := time.AfterFunc(gracePeriod, func() {
		s.startClosing()
		s.grpcServer.Stop()
	})
	defer timer.Stop()
	s.grpcServer.GracefulStop()
	s.directConnections.Wait()
	s.startClosing()
}

// registerDirectConnection adds to directConnections, unless the server is stopping.
func (s *Server) registerDirectConnection() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stopping.Err() != nil {
		return false
	}
	s.directConnections.Add(1)
	return true
}

// IsDraining reports whether Drain or Stop was called.
func (s *Server) IsDraining() bool { return s.draining.Err() != nil }

func (s *Server) setBackend(backend *storeBackend) {
	s.store.Store(backend)
	context.AfterFunc(s.draining, backend.streams.Drain)
	context.AfterFunc(s.stopping, backend.streams.Stop)
	context.AfterFunc(s.closing, backend.streams.Close)
	s.setHealth(healthv1.HealthCheckResponse_SERVING)
}

func (s *Server) setHealth(status healthv1.HealthCheckResponse_ServingStatus) {
	s.health.SetServingStatus("", status)
	s.health.SetServingStatus(cutlinev1.Store_ServiceDesc.ServiceName, status)
}

func (s *Server) getBackend() (*storeBackend, error) {
	if backend := s.store.Load(); backend != nil {
		return backend, nil
	}
	return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the node is starting, or does not belong to a cluster yet (see cutline init)")
}
