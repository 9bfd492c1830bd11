package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/server"
)

func newServerCommand(options *globalOptions) *cobra.Command {
	var settings server.Options
	var logLevel slog.Level
	var logFormat string
	// unknownVariables wait for the logger, whose format is a setting too.
	var unknownVariables []string
	command := &cobra.Command{
		Use:   "server",
		Short: "Run a node until SIGINT or SIGTERM",
		Long: "Run a node until SIGINT or SIGTERM.\n\n" +
			"A setting such as --data-dir comes from its flag, or else from the environment variable CUTLINE_DATA_DIR,\n" +
			"or else from data-dir in the TOML file that --config names.",
		Example: "  cutline server --name n1 --region eu --zone a --data-dir /var/lib/cutline \\\n    --tls-ca certs/ca.crt --tls-cert certs/node-n1.crt --tls-key certs/node-n1.key",
		Args:    cobra.ExactArgs(0),
		PreRunE: func(command *cobra.Command, _ []string) error {
			options.startLogQueue(true)
			return applySettings(command.Flags(), os.Environ(), func(variable string) { unknownVariables = append(unknownVariables, variable) })
		},
		RunE: func(command *cobra.Command, _ []string) error {
			var err error
			if settings.Logger, err = options.newServerLogger(logFormat, logLevel, "node_name", settings.Name); err != nil {
				return err
			}
			for _, variable := range unknownVariables {
				settings.Logger.Warn("ignoring an environment variable that is not a setting", "variable", variable)
			}
			settings.TLS = options.tls
			settings.ClusterID = options.clusterID
			settings.Logger.Info("starting", "version", describeVersion())
			err = server.Run(command.Context(), settings, options.logQueue.GetDroppedCount)
			if errors.Is(err, codec.ErrNewerFormat) {
				err = fmt.Errorf("%w; this is version %s, and another release of Cutline wrote that data: it is intact, so run that release or a newer one", err, describeVersion())
			}
			if err != nil && logFormat == "json" {
				settings.Logger.Error("the node has failed", "error", err)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.String(configFlag, "", "TOML `FILE` with settings, named like these flags")
	flags.StringVar(&settings.Name, "name", "", "name of the node, unique in the cluster")
	flags.StringVar(&settings.Region, "region", "", "region of the node")
	flags.StringVar(&settings.Zone, "zone", "", "failure domain of the node within its region")
	flags.StringVar(&settings.DataDirectory, "data-dir", "", "`DIRECTORY` for the data of the node")
	flags.StringVar(&settings.Listen, "listen", defaultEndpoint, "`HOST:PORT` for clients")
	flags.StringVar(&settings.PeerListen, "peer-listen", "127.0.0.1:7401", "`HOST:PORT` for other nodes")
	flags.StringVar(&settings.MetricsListen, "metrics-listen", "", "`HOST:PORT` for the status page, Prometheus metrics and probes")
	flags.StringVar(&settings.AdvertiseHost, "advertise-host", "", "`HOST` under which others reach both listeners")
	flags.StringSliceVar(&settings.Join, "join", nil, "client addresses of nodes of the cluster to join, as `HOST:PORT,...`")
	flags.BoolVar(&settings.Insecure, "insecure", false, "allow listeners outside loopback without TLS, although traffic is neither encrypted nor authenticated")
	flags.BoolVar(&settings.Profiling, "profiling", false, "serve /debug/pprof/ on the metrics listener")
	flags.StringVar(&settings.LinkFile, "link-file", "", "`FILE` with emulated delays and partitions, for tests")
	flags.Var((*byteSize)(&settings.MemoryBudgetBytes), "memory-budget", "refuse growth above this much data in memory, such as 8GiB (default automatic)")
	flags.Var((*byteSize)(&settings.DiskReserveBytes), "disk-reserve", "refuse growth below this much free disk space, such as 2GiB (default automatic)")
	flags.BoolVar(&settings.MayShrinkRetention, "shrink-retention", false,
		"while this disk is low, delete history of the whole cluster early, down to a default window of 5 minutes")
	flags.DurationVar(&settings.ReplacementDelay, "replace-after", placement.DefaultReplacementDelay, "replace the replicas of a node that has been down for this long")
	flags.Var((*byteSize)(&settings.MoveBytesPerSecond), "move-bandwidth", "bytes per second that this node receives for moves, mirrors and older history (default 50MiB a core and at least 100MiB; 32MiB for mirrors and between regions)")
	flags.Var((*byteSize)(&settings.FlushBytes), "flush-size", "writes of a cell per history file, for benchmarks (default 16MiB)")
	flags.Var((*byteSize)(&settings.SplitBytes), "split-size",
		"split a cell whose rows take more memory than this (default 512MiB)")
	flags.DurationVar(&settings.MergeDelay, "merge-after", replica.DefaultMergeDelay,
		"merge small cells from automatic splits that have been cool for this long")
	flags.Func("accept-time", "let cluster time step forward to wall clocks within 15 minutes of this RFC 3339 `TIME`",
		func(text string) error {
			accepted, err := time.Parse(time.RFC3339, text)
			if err != nil {
				return errors.New("expected an RFC 3339 time, such as 2027-01-08T15:04:05Z")
			}
			settings.AcceptedTime = accepted.UnixMicro()
			return nil
		})
	flags.StringVar(&logFormat, "log-format", "text", "`FORMAT` of the log: text (key=value) or json")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	return command
}
