package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/monitor"
	"github.com/muralto/cutline/internal/network/connlimit"
)

// serveMonitor serves the HTTP port until ctx ends.
func serveMonitor(
	ctx context.Context, options Options, guard *access.Guard, limiter *connlimit.Limiter, config monitor.Config,
) error {
	config.IsProfiling = options.Profiling
	config.Collectors = append(config.Collectors, listSecurityCollectors(guard)...)
	listener, err := limiter.Listen(options.MetricsListen)
	if err != nil {
		return err
	}
	httpServer := &http.Server{
		Handler: guard.WrapHandler(monitor.NewHandler(config)), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute,
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug), ConnState: updateEvictability,
	}
	context.AfterFunc(ctx, func() { _ = httpServer.Close() })
	go func() {
		if err := httpServer.Serve(wrapHTTPListener(listener, guard)); !errors.Is(err, http.ErrServerClosed) {
			options.Logger.Error("the HTTP server stopped", "error", err)
		}
	}()
	return nil
}

// updateEvictability lets a new connection replace one that has no request in progress, so that
// idle connections cannot make a probe fail.
func updateEvictability(socket net.Conn, state http.ConnState) {
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		socket = secured.NetConn()
	}
	connlimit.SetEvictable(socket, state != http.StateActive)
}

func listLogCollectors(getDroppedLineCount func() uint64) []prometheus.Collector {
	return []prometheus.Collector{prometheus.NewCounterFunc(prometheus.CounterOpts{
		Namespace: "cutline", Name: "dropped_log_lines_total", Help: "Log lines that standard error did not accept.",
	}, func() float64 { return float64(getDroppedLineCount()) })}
}
