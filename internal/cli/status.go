package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/platform/certificates"
)

func newStatusCommand(options *globalOptions) *cobra.Command {
	printStatus := options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
		status, err := store.GetStatus(ctx)
		if err != nil {
			return err
		}
		options.completeReleases(ctx, status)
		return options.printResult(convertStatus(status), formatStatus(status))
	})
	return &cobra.Command{
		Use: "status", Short: "Show the nodes, the cells and the root", Args: cobra.ExactArgs(0),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			// The result names its cluster, and is how an operator learns the ID that the other commands require.
			if options.clusterID == "" && certificates.NeedsClusterID(options.endpoints...) {
				options.clusterID, err = provision.FetchClusterID(command.Context(), options.endpoints, options.tls, options.timeout)
			}
			if err != nil {
				return err
			}
			return printStatus(command, arguments)
		},
	}
}

func getCellRange(cell *cutlinev1.CellStatus) client.Range {
	return client.Between(string(cell.Start), string(cell.End))
}

func formatCellState(state cutlinev1.CellState) string {
	return strings.ToLower(strings.TrimPrefix(state.String(), "CELL_STATE_"))
}

func formatLiveness(node *cutlinev1.NodeStatus) string {
	if node.LivenessUnknown {
		return cutlinev1.UnreachableState
	}
	return strconv.FormatBool(node.Live)
}

func convertStatus(status *cutlinev1.Status) object {
	convertNames := func(names []string) []string { return append([]string{}, names...) }
	convertNode := func(node *cutlinev1.NodeStatus) object {
		return object{
			{"name", node.Name}, {"region", node.Region}, {"zone", node.Zone}, {"live", node.Live}, {"endpoint", node.Endpoint},
			{"decommissioning", node.Decommissioning}, {"replica_count", node.ReplicaCount},
			{"disk_free_bytes", node.DiskFreeBytes}, {"memory_bytes", node.MemoryBytes}, {"history_bytes", node.HistoryBytes},
			{"liveness_unknown", node.LivenessUnknown}, {"release", node.Release}, {"slow_cause", node.SlowCause}, {"pool", node.Pool},
			{"read_p99_ms", convertToMilliseconds(int64(node.ReadP99Us))}, {"write_p99_ms", convertToMilliseconds(int64(node.WriteP99Us))},
		}
	}
	convertLink := func(link *cutlinev1.SlowLink) object {
		return object{
			{"nodes", link.Nodes}, {"cause", link.Cause},
			{"round_trip_ms", convertToMilliseconds(int64(link.RoundTripUs))}, {"loss_ratio", link.LossRatio},
		}
	}
	convertCell := func(cell *cutlinev1.CellStatus) object {
		return object{
			{"id", cell.Id}, {"start", string(cell.Start)}, {"end", string(cell.End)}, {"region", cell.Region},
			{"leader", cell.Leader}, {"replicas", convertNames(cell.Replicas)}, {"learners", convertNames(cell.Learners)}, {"state", formatCellState(cell.State)},
			{"reads_per_s", cell.ReadsPerS}, {"writes_per_s", cell.WritesPerS}, {"table_bytes", cell.TableBytes},
			{"mirrors", convertAll(cell.Mirrors, convertMirror)}, {"voter_regions", convertNames(cell.VoterRegions)},
		}
	}
	return object{
		{"cluster_id", status.ClusterId},
		{"observer", status.Observer},
		{"cut_off", status.CutOff},
		{"restoring", status.Restoring},
		{"upgrade", object{{"finalized", status.Upgrade.GetFinalized()}, {"pending_step", status.Upgrade.GetPendingStep()}}},
		{"warnings", convertNames(status.Warnings)},
		{"nodes", convertAll(status.Nodes, convertNode)},
		{"slow_links", convertAll(status.SlowLinks, convertLink)},
		{"cells", convertAll(status.Cells, convertCell)},
		{"root", object{
			{"leader", status.Root.GetLeader()},
			{"replicas", convertNames(status.Root.GetReplicas())},
			{"voters", convertNames(status.Root.GetVoters())},
			{"cuts_advancing", status.Root.GetCutsAdvancing()},
		}},
		{"retention", object{
			{"configured_window_ms", status.Retention.GetConfiguredWindowMs()}, {"window_ms", status.Retention.GetWindowMs()},
			{"shrunk_by", status.Retention.GetShrunkBy()}, {"oldest_cut", status.Retention.GetOldestCut()},
		}},
	}
}

func convertMirror(mirror *cutlinev1.MirrorStatus) object {
	converted := object{{"node", mirror.Node}, {"region", mirror.Region}}
	if mirror.LagMs != nil {
		converted = append(converted, object{{"lag_ms", *mirror.LagMs}}...)
	}
	return converted
}

func formatMirror(mirror *cutlinev1.MirrorStatus) string {
	if mirror.LagMs == nil {
		return mirror.Node + "(unreachable)"
	}
	return fmt.Sprintf("%s(%dms)", mirror.Node, *mirror.LagMs)
}

func formatNames(names ...string) string { return cmp.Or(strings.Join(names, ","), "-") }

func formatStatus(status *cutlinev1.Status) string {
	summary := [][]string{
		{"cluster", status.ClusterId},
		{"seen from", formatNames(status.Observer)},
		{"root leader", formatNames(status.Root.GetLeader())},
		{"root replicas", formatNames(status.Root.GetReplicas()...)},
		{"root voters", formatNames(status.Root.GetVoters()...)},
		{"default retention", status.Retention.DescribeWindow()},
		{"oldest cut", strconv.FormatUint(max(1, status.Retention.GetOldestCut()), 10)},
	}
	if step := status.Upgrade.GetPendingStep(); step != "" {
		summary = append(summary, []string{"pending upgrade step", step})
	}
	for _, warning := range status.Warnings {
		summary = append(summary, []string{"WARNING", warning})
	}
	nodes := [][]string{{"NODE", "REGION", "ZONE", "LIVE", "REPLICAS", "ENDPOINT", "RELEASE", "READ_P99", "WRITE_P99", "SLOW", "POOL"}}
	for _, node := range status.Nodes {
		replicas := strconv.Itoa(int(node.ReplicaCount))
		if node.Decommissioning {
			replicas += " (decommissioning)"
		}
		pool := "-"
		if node.Pool != 0 {
			pool = strconv.Itoa(int(node.Pool))
		}
		nodes = append(nodes, []string{
			node.Name, node.Region, node.Zone, formatLiveness(node), replicas, node.Endpoint, formatNames(node.Release),
			health.FormatP99(node.ReadP99Us), health.FormatP99(node.WriteP99Us), formatNames(node.SlowCause), pool,
		})
	}
	cells := [][]string{{"CELL", "STATE", "REGION", "LEADER", "REPLICAS", "LEARNERS", "MIRRORS", "RANGE"}}
	for _, cell := range status.Cells {
		state := formatCellState(cell.State)
		if cell.State == cutlinev1.CellState_CELL_STATE_UNKNOWN {
			state = cutlinev1.UnreachableState
		}
		cells = append(cells, []string{
			strconv.FormatUint(cell.Id, 10), state, cell.Region, formatNames(cell.Leader),
			formatNames(cell.Replicas...), formatNames(cell.Learners...),
			formatNames(convertAll(cell.Mirrors, formatMirror)...), formatRange(getCellRange(cell)),
		})
	}
	return formatTable(summary) + "\n\n" + formatTable(nodes) + "\n\n" + formatTable(cells)
}
