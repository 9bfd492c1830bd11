// Package proxy implements `cutline proxy`, which serves the gRPC API to the programs of one machine through one Go
// client. The client batches, routes, retries and resumes. This package only translates calls, holds leases for
// streams, and bounds memory. It keeps no state that a restart could lose, and nodes check the grants of each request.
//
// Every error carries a cutlinev1.Error. A write that may have taken effect is never reported as refused.
package proxy

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/grpcapi"
)

const (
	// A caller that has sent nothing for keepaliveInterval gets a ping. Without an answer within keepaliveTimeout its
	// connection is closed, which releases the locks of a paused process.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 20 * time.Second
	// stopGracePeriod is how long unary calls may continue after the start of a stop.
	stopGracePeriod = 10 * time.Second
	// callWorkerCount goroutines are reused, which saves an idle call the growth of a stack. Further calls get new ones.
	// They take turns, so more of them would have cold stacks (journal/proxy.md).
	callWorkerCount = 4
)

// Server serves the gRPC API through a client.
type Server struct {
	store      *client.Client
	relay      client.Relay
	logger     *slog.Logger
	grpcServer *grpcapi.BoundedServer
	memory     *flow.NodeMemory
	metrics    *metrics
	// These bound the calls that hold pages of rows.
	scanSlots, feedSlots, batchSlots slotSet
	// openWatches counts the watches of all streams, and watchUpdates the updates that wait for their stream. firstUpdates is
	// the parent of watchUpdates, and has the higher limit that applies to an update for an empty queue.
	openWatches, firstUpdates, watchUpdates *flow.Account
	// resumeTurns holds a value for each suspended watch that is starting again.
	resumeTurns chan struct{}
	// revocations counts the leases of ended streams that are being revoked.
	revocations sync.WaitGroup
	// stopping ends with the start of a stop.
	stopping      context.Context
	startStopping context.CancelFunc
}

// NewServer returns a proxy for the cluster of config, to which it connects once it serves. The caller closes it.
func NewServer(config client.Config, logger *slog.Logger) (*Server, error) {
	config.MaxOutstanding = maxOutstandingCount
	store, err := client.New(config)
	if err != nil {
		return nil, err
	}
	memory := newMemoryAccounts()
	s := &Server{
		store: store, relay: client.NewRelay(store), logger: logger, memory: memory,
		scanSlots:   newSlotSet("scans, diffs and histories", memory.Total),
		feedSlots:   newSlotSet("change feeds", memory.Total),
		batchSlots:  newSlotSet("batches", memory.Total),
		openWatches: memory.Total.NewChild(minUseBytes, maxOpenWatchBytes),
		// The minimum leaves space for the watches that start again.
		firstUpdates: memory.Total.NewChild(minUseBytes+maxResumingBytes, maxFirstUpdateBytes),
		resumeTurns:  make(chan struct{}, maxResumingCount),
	}
	s.watchUpdates = s.firstUpdates.NewChild(0, maxWatchUpdateBytes)
	s.stopping, s.startStopping = context.WithCancel(context.Background())
	s.metrics = newMetrics(s)
	s.grpcServer = grpcapi.NewBoundedServer(s.memory,
		grpc.ChainUnaryInterceptor(s.interceptUnaryCall),
		grpc.ChainStreamInterceptor(s.interceptStreamCall),
		grpc.UnknownServiceHandler(refuseUnknownMethod),
		// Above a limit of streams, a caller would queue its calls without an error. The memory accounts refuse them instead.
		grpc.MaxConcurrentStreams(math.MaxUint32),
		grpc.NumStreamWorkers(callWorkerCount),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
	)
	cutlinev1.RegisterStoreServer(s.grpcServer, &storeService{server: s})
	cutlinev1.RegisterRangesServer(s.grpcServer, &rangeService{server: s})
	cutlinev1.RegisterFeedServer(s.grpcServer, &feedService{server: s})
	cutlinev1.RegisterLeasesServer(s.grpcServer, &leaseService{server: s})
	cutlinev1.RegisterProxyServer(s.grpcServer, &holdService{server: s})
	healthv1.RegisterHealthServer(s.grpcServer, &healthService{server: s})
	return s, nil
}

// Serve accepts callers on listener, which it closes, until ctx ends. Streams then end at once, and unary calls
// have stopGracePeriod to finish. Serve may be called once.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer s.startStopping()
	tasks.Go(s.logReadiness)
	if certificates := s.relay.GetCertificates(); certificates != nil {
		tasks.Go(func() { certificates.WatchFiles(s.stopping, s.logger) })
	}
	served := make(chan error, 1)
	go func() { served <- s.grpcServer.Serve(listener) }()
	select {
	case err := <-served:
		s.stopCalls()
		return err
	case <-ctx.Done():
		s.logger.Info("stopping")
		s.stopCalls()
	}
	if err := <-served; !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

func (s *Server) stopCalls() {
	s.startStopping()
	timer := time.AfterFunc(stopGracePeriod, s.grpcServer.Stop)
	defer timer.Stop()
	s.grpcServer.GracefulStop()
	s.revocations.Wait()
}

// Close closes the connections to the cluster.
func (s *Server) Close() error { return s.store.Close() }
