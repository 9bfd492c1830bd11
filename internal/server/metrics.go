package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/muralto/cutline/internal/access"
	"github.com/muralto/cutline/internal/monitor"
)

// serveMonitor serves the HTTP port until ctx ends.
func serveMonitor(ctx context.Context, options Options, guard *access.Guard, config monitor.Config) error {
	config.Collectors, config.IsProfiling = listSecurityCollectors(guard), options.Profiling
	listener, err := net.Listen("tcp", options.MetricsListen)
	if err != nil {
		return err
	}
	httpServer := &http.Server{
		Handler: guard.WrapHandler(monitor.NewHandler(config)), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute,
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() { _ = httpServer.Close() })
	go func() {
		if err := httpServer.Serve(wrapHTTPListener(listener, guard)); !errors.Is(err, http.ErrServerClosed) {
			options.Logger.Error("the HTTP server stopped", "error", err)
		}
	}()
	return nil
}
