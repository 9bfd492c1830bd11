// Package monitor serves the HTTP port of a node: metrics, probes, the status page and
// profiles. It only reads the node, and measures at the time of a request.
package monitor

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/node"
)

// livenessTimeout is far above any delay of an event loop that load can cause.
const livenessTimeout = 10 * time.Second

// FrontEnd is the client port of a node.
type FrontEnd interface {
	IsDraining() bool
	// GetShedCount returns the number of operations that were refused before routing.
	GetShedCount() uint64
	// GetScanPageBytes returns the size of the pages that the scans in progress hold.
	GetScanPageBytes() int64
}

// Running is a node that has started.
type Running struct {
	*node.Node
	FrontEnd       FrontEnd
	GetPeerTraffic func() transport.Traffic
}

// Config holds the dependencies of the handler.
type Config struct {
	Identity *cutlinev1.NodeIdentity
	// GetRunning returns nil while no node runs.
	GetRunning func() *Running
	// HasCurrentGrants is false while clients are refused until the grants have caught up.
	HasCurrentGrants func() bool
	// Collectors are exported with the metrics of the node.
	Collectors  []prometheus.Collector
	IsProfiling bool
}

var errNotRunning = errors.New("the node is starting, or does not belong to a cluster yet")

// NewHandler returns the routes. The caller adds access control.
func NewHandler(config Config) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), &collector{&config})
	registry.MustRegister(config.Collectors...)

	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	routes.Handle("GET /livez", newProbe(config.checkLive))
	routes.Handle("GET /readyz", newProbe(func(request *http.Request) error { return config.checkReady(request.URL.Query().Has("replicas")) }))
	addStatusPage(routes, &config)
	if config.IsProfiling {
		routes.HandleFunc("/debug/pprof/", pprof.Index)
		routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
		routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return routes
}

func newProbe(check func(*http.Request) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := check(request); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}

// checkLive fails only if a restart could help. Recovery and lost peers are no such cases.
func (c *Config) checkLive(request *http.Request) error {
	running := c.GetRunning()
	if running == nil || running.FrontEnd.IsDraining() {
		return nil
	}
	hasRun := make(chan struct{})
	running.ProbeLoops(func() { close(hasRun) })
	select {
	case <-hasRun:
		return nil
	case <-request.Context().Done():
		return request.Context().Err()
	case <-time.After(livenessTimeout):
		return fmt.Errorf("an event loop has run no task for %v", livenessTimeout)
	}
}

func (c *Config) checkReady(needsReplicas bool) error {
	running := c.GetRunning()
	switch {
	case running == nil:
		return errNotRunning
	case running.FrontEnd.IsDraining():
		return errors.New("the node is stopping")
	case !c.HasCurrentGrants():
		return errors.New("the node is fetching the current grants, or leaving the cluster")
	}
	if err := running.CheckReady(); err != nil || !needsReplicas {
		return err
	}
	result := make(chan error, 1)
	running.ProbeReplicas(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-time.After(livenessTimeout):
		return fmt.Errorf("the check of the replicas has not ended within %v", livenessTimeout)
	}
}
