package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const (
	defaultDevDirectory = ".cutline-dev"
	defaultDevBasePort  = 7400
	// devStartTimeout allows for a restart that loads a large data set.
	devStartTimeout = 10 * time.Minute
)

func newDevCommand(options *globalOptions) *cobra.Command {
	var config devcluster.Config
	var layout planFlags
	var isProfiling bool
	var replacementDelay time.Duration
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on loopback until interrupted",
		Long: `Run a cluster on loopback, with one process per node, until interrupted.

Once the cluster is ready, DIRECTORY/cluster.json describes it. A node that dies is not restarted.
An existing directory restarts the same cluster, with its original ports, nodes and cells.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.RegionCount < 1 || config.NodesPerRegion < 1 {
				return newUsageError("--regions is %d and --nodes-per-region is %d; both must be positive", config.RegionCount, config.NodesPerRegion)
			}
			if config.Plan, err = layout.buildPlan(command); err != nil {
				return err
			}
			// All nodes have the wall clock of this machine, and may have been stopped for weeks.
			config.ServerArguments = []string{"--accept-time", time.Now().UTC().Format(time.RFC3339)}
			if isProfiling {
				config.ServerArguments = append(config.ServerArguments, "--profiling")
			}
			if command.Flags().Changed("replace-after") {
				config.ServerArguments = append(config.ServerArguments, "--replace-after", replacementDelay.String())
			}
			options.startLogQueue(false)
			config.Plan.Progress = options.stderr
			return runDevCluster(command.Context(), options, config)
		},
	}
	command.PersistentFlags().StringVar(&config.Directory, "dir", defaultDevDirectory, "`DIRECTORY` for data, logs and cluster.json")
	flags := command.Flags()
	flags.IntVar(&config.BasePort, "base-port", defaultDevBasePort, "first of three consecutive ports per node; 0 picks free ports")
	flags.IntVar(&config.RegionCount, "regions", devcluster.DefaultRegionCount, "number of regions, named r00, r01, ...")
	flags.IntVar(&config.NodesPerRegion, "nodes-per-region", devcluster.DefaultNodesPerRegion, "nodes in each region; node i is in zone i mod 3")
	flags.BoolVar(&config.NoDelay, "no-delay", false, "remove the delays between regions")
	flags.IntVar(&config.CPUsPerNode, "cpus-per-node", 0, "pin each node to this many consecutive CPUs, from the first that this process may use")
	config.FirstCPU = devcluster.FindFirstCPU()
	flags.DurationVar(&replacementDelay, "replace-after", placement.DefaultReplacementDelay, "replace the replicas of a node that has been down for this long")
	flags.BoolVar(&isProfiling, "profiling", false, "serve /debug/pprof/ on the metrics port of each node")
	flags.BoolVar(&config.UsesTLS, "tls", false, "use mutual TLS and access control, with certificates in DIRECTORY/certs")
	layout.addFlags(command)
	command.AddCommand(newAddNodeCommand(options, &config.Directory), &cobra.Command{
		Use:   "partition NAME...",
		Short: "Isolate nodes or regions from the rest, for peer traffic",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, names []string) error {
			if err := devcluster.Partition(config.Directory, names...); err != nil {
				return err
			}
			return options.printResult(object{{"isolated", names}}, "Isolated "+strings.Join(names, ", ")+".")
		},
	}, &cobra.Command{
		Use:   "heal",
		Short: "End the partition",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := devcluster.Heal(config.Directory); err != nil {
				return err
			}
			return options.printResult(object{{"isolated", []string{}}}, "No node is isolated.")
		},
	})
	return command
}

func newAddNodeCommand(options *globalOptions, clusterDirectory *string) *cobra.Command {
	command := &cobra.Command{Use: "add-node", Short: "Start one more node, which joins the running cluster", Args: cobra.NoArgs}
	region := command.Flags().String("region", "", "region of the node (default r00)")
	zone := command.Flags().String("zone", "", "zone of the node (default: node i of a region is in zone i mod 3)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		added, err := devcluster.RequestNode(command.Context(), *clusterDirectory, *region, *zone)
		if err != nil {
			return err
		}
		return options.printResult(added, fmt.Sprintf("Node %s serves at %s, in zone %s.", added.Name, added.Endpoint, formatText(added.Zone)))
	}
	return command
}

// runDevCluster runs a cluster until ctx ends.
func runDevCluster(ctx context.Context, options *globalOptions, config devcluster.Config) error {
	startCtx, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	cluster, err := devcluster.Start(startCtx, config)
	if err != nil {
		if ctx.Err() != nil {
			return errors.New("interrupted before the cluster was ready")
		}
		return err
	}
	endpoints, descriptionPath := cluster.ListEndpoints(), filepath.Join(config.Directory, devcluster.DescriptionFileName)
	options.tls = cluster.GetAdminFiles()
	err = options.printResult(object{{"endpoints", endpoints}, {"cluster_file", descriptionPath}},
		fmt.Sprintf("The cluster is ready; %s describes its %d nodes. Interrupt to stop it.\nexport %s=%s",
			descriptionPath, len(endpoints), endpointsVariable, strings.Join(endpoints, ","))+options.formatTLSExports())
	if err == nil {
		cluster.ServeRequests(ctx)
	}
	return errors.Join(err, cluster.Stop())
}
