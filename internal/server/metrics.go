package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/muralto/cutline/internal/access"
	"github.com/muralto/cutline/internal/multiraft"
	"github.com/muralto/cutline/internal/node"
)

// serveMetrics serves /metrics until ctx ends. The node's gauges are 0 while none is running.
func serveMetrics(ctx context.Context, options Options, guard *access.Guard, running *atomic.Pointer[node.Node]) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(listSecurityCollectors(guard)...)
	addGauge := func(name, help string, measure func(*node.Node) float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "cutline", Name: name, Help: help}, func() float64 {
			if measured := running.Load(); measured != nil {
				return measure(measured)
			}
			return 0
		}))
	}
	addGauge("replicas", "Replicas on this node.", func(measured *node.Node) float64 { return float64(len(measured.Host.ListGroups())) })
	addGauge("serving_replicas", "Replicas that are admitted and loaded.", countGroups((*multiraft.Group).IsServing))
	addGauge("leaders", "Groups that this node leads.", countGroups((*multiraft.Group).IsLeader))
	addGauge("memory_bytes", "Memory that counts against --memory-budget.", func(measured *node.Node) float64 { return float64(measured.GetUsage().MemoryBytes) })
	addGauge("disk_free_bytes", "Free space on the disk of the data directory.", func(measured *node.Node) float64 { return float64(measured.GetUsage().DiskFreeBytes) })
	addGauge("disk_seconds_until_full", "Time until --disk-reserve is reached at the recent rate.", func(measured *node.Node) float64 { return measured.GetUsage().SecondsUntilFull })
	addTotal := func(name, help string, getTotal func(node.ReportTotals) uint64) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Namespace: "cutline", Name: name, Help: help}, func() float64 {
			if measured := running.Load(); measured != nil {
				return float64(getTotal(measured.GetReportTotals()))
			}
			return 0
		}))
	}
	addTotal("aggregator_messages_total", "Reports received as an aggregator.", func(totals node.ReportTotals) uint64 { return totals.ReportCount })
	addTotal("aggregator_bytes_total", "Size of those reports.", func(totals node.ReportTotals) uint64 { return totals.ReportBytes })
	addTotal("root_summaries_total", "Region summaries received as a root replica.", func(totals node.ReportTotals) uint64 { return totals.SummaryCount })
	addTotal("root_summary_bytes_total", "Size of those summaries.", func(totals node.ReportTotals) uint64 { return totals.SummaryBytes })
	addTotal("root_cuts_total", "Cuts that the root replica has applied.", func(totals node.ReportTotals) uint64 { return totals.CutCount })
	addTotal("root_log_bytes_total", "Size of the entries that the root replica has applied.", func(totals node.ReportTotals) uint64 { return totals.RootLogBytes })
	addTotal("root_calls_total", "Calls received as a root replica.", func(totals node.ReportTotals) uint64 { return totals.RootCallCount })

	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	if options.Profiling {
		routes.HandleFunc("/debug/pprof/", pprof.Index)
		routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
		routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	listener, err := net.Listen("tcp", options.MetricsListen)
	if err != nil {
		return err
	}
	httpServer := &http.Server{
		Handler: guard.WrapHandler(routes), ReadHeaderTimeout: 10 * time.Second, ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() { _ = httpServer.Close() })
	go func() {
		if err := httpServer.Serve(wrapHTTPListener(listener, guard)); !errors.Is(err, http.ErrServerClosed) {
			options.Logger.Error("the metrics server stopped", "error", err)
		}
	}()
	return nil
}

func countGroups(matches func(*multiraft.Group) bool) func(*node.Node) float64 {
	return func(measured *node.Node) (groupCount float64) {
		for _, group := range measured.Host.ListGroups() {
			if matches(group) {
				groupCount++
			}
		}
		return groupCount
	}
}
