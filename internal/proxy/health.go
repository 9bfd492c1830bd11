package proxy

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
)

// readinessInterval is how often the readiness is checked for the log and for Health.Watch.
const readinessInterval = time.Second

// checkReadiness returns an error unless the proxy is connected to a node that accepts operations.
func (s *Server) checkReadiness() error {
	if s.stopping.Err() != nil {
		return errStopping
	}
	return s.relay.CheckConnection()
}

// followReadiness passes the first result of checkReadiness to report, and then each change between ready and not ready,
// until ctx ends or report fails.
func (s *Server) followReadiness(ctx context.Context, report func(readinessErr error) error) error {
	ticks := time.Tick(readinessInterval)
	for wasReady, isFirst := false, true; ; isFirst = false {
		if readinessErr := s.checkReadiness(); isFirst || wasReady != (readinessErr == nil) {
			wasReady = readinessErr == nil
			if err := report(readinessErr); err != nil {
				return err
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// logReadiness starts the connection to the cluster, and logs its state until the proxy stops.
func (s *Server) logReadiness() {
	// The error of this wait is logged below.
	ctx, cancel := context.WithTimeout(s.stopping, readinessInterval)
	_, _ = s.relay.GetClusterTime(ctx)
	cancel()
	_ = s.followReadiness(s.stopping, func(readinessErr error) error {
		if readinessErr == nil {
			s.logger.Info("connected to the cluster", "cluster_id", s.store.GetClusterID())
		} else if s.stopping.Err() == nil {
			s.logger.Warn("not connected to the cluster; calls wait for it until their timeout", "error", readinessErr)
		}
		return nil
	})
}

// healthService reports the readiness of the proxy for every service name.
type healthService struct {
	healthv1.UnimplementedHealthServer
	server *Server
}

func convertReadiness(readinessErr error) *healthv1.HealthCheckResponse {
	if readinessErr != nil {
		return &healthv1.HealthCheckResponse{Status: healthv1.HealthCheckResponse_NOT_SERVING}
	}
	return &healthv1.HealthCheckResponse{Status: healthv1.HealthCheckResponse_SERVING}
}

func (s *healthService) Check(context.Context, *healthv1.HealthCheckRequest) (*healthv1.HealthCheckResponse, error) {
	return convertReadiness(s.server.checkReadiness()), nil
}

func (s *healthService) Watch(_ *healthv1.HealthCheckRequest, stream healthv1.Health_WatchServer) error {
	return s.server.followReadiness(stream.Context(), func(readinessErr error) error { return stream.Send(convertReadiness(readinessErr)) })
}

// NewHTTPHandler returns the routes /metrics, /livez and /readyz. They accept no input, and show no key or value.
func (s *Server) NewHTTPHandler() http.Handler {
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	routes.HandleFunc("GET /livez", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	routes.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if s.checkReadiness() != nil {
			// The error names nodes, and this port has no access control.
			http.Error(writer, "the proxy is stopping, or is not connected to the cluster; see its log", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
	return routes
}
