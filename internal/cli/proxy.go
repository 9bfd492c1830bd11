package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/proxy"
)

// proxyHTTPTimeout bounds a request for the metrics or a probe, and the life of an idle connection for them.
const proxyHTTPTimeout = 30 * time.Second

type proxyOptions struct {
	listenAddress, metricsAddress string
	followsRedirects              bool
	logFormat                     string
}

func newProxyCommand(options *globalOptions) *cobra.Command {
	var settings proxyOptions
	command := &cobra.Command{
		Use:   "proxy --listen ADDRESS",
		Short: "Serve the gRPC API to local programs, with batching, failover and safe retries",
		Long: "Serve the gRPC API to local programs until SIGINT or SIGTERM, with batching, failover and safe retries.\n\n" +
			"Every caller gets the identity and the grants of the certificate of the proxy. --timeout applies to calls\n" +
			"without a deadline.",
		Example: "  cutline proxy --listen unix:/run/cutline/proxy.sock --endpoints n1:7400,n2:7400,n3:7400",
		Args:    cobra.ExactArgs(0),
		RunE: func(command *cobra.Command, _ []string) error {
			if settings.listenAddress == "" {
				return newUsageError("--listen is required: unix:PATH, or HOST:PORT on loopback")
			}
			options.startLogQueue(true)
			logger, err := options.newServerLogger(settings.logFormat, slog.LevelInfo)
			if err != nil {
				return err
			}
			server, err := proxy.NewServer(client.Config{
				Endpoints: options.endpoints, ClusterID: options.clusterID, Timeout: options.timeout, TLS: options.tls,
				FollowRedirects: settings.followsRedirects,
			}, logger)
			if err != nil {
				return err
			}
			return errors.Join(settings.serveProxy(command.Context(), server, logger), server.Close())
		},
	}
	flags := command.Flags()
	flags.StringVar(&settings.listenAddress, "listen", "", "`ADDRESS` for callers: unix:PATH for this user, or HOST:PORT on loopback for all users")
	flags.StringVar(&settings.metricsAddress, "metrics-listen", "", "`HOST:PORT` for Prometheus metrics and probes, without TLS")
	flags.BoolVar(&settings.followsRedirects, "follow-redirects", false, "also use the nodes of the region that --endpoints does not list")
	flags.StringVar(&settings.logFormat, "log-format", "text", "`FORMAT` of the log: text (key=value) or json")
	return command
}

func (o *proxyOptions) serveProxy(ctx context.Context, server *proxy.Server, logger *slog.Logger) error {
	if err := proxy.FollowMemoryLimit(ctx, server); err != nil {
		return err
	}
	listener, err := proxy.Listen(o.listenAddress)
	if err != nil {
		return err
	}
	attributes := []any{"version", describeVersion(), "address", listener.Addr().String()}
	if o.metricsAddress != "" {
		metricsListener, err := net.Listen("tcp", o.metricsAddress)
		if err != nil {
			return errors.Join(fmt.Errorf("--metrics-listen: %w", err), listener.Close())
		}
		metricsServer := &http.Server{Handler: server.NewHTTPHandler(), ReadTimeout: proxyHTTPTimeout, WriteTimeout: proxyHTTPTimeout}
		defer func() { _ = metricsServer.Close() }() // The process ends.
		go func() {
			if err := metricsServer.Serve(metricsListener); !errors.Is(err, http.ErrServerClosed) {
				logger.Error("the metrics listener has failed", "error", err)
			}
		}()
		attributes = append(attributes, "metrics_address", metricsListener.Addr().String())
	}
	go proxy.AdaptRuntime(ctx)
	logger.Info("listening", attributes...)
	return server.Serve(ctx, listener)
}
