package cli

import (
	"context"
	"strconv"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
)

func newUpgradeCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "upgrade", Short: "Show or finalize the upgrade of the cluster"}
	command.AddCommand(&cobra.Command{
		Use: "status", Short: "Show the release of each node, and the pending step of an upgrade", Args: cobra.NoArgs,
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
			return options.printUpgradeStatus(ctx, store)
		}),
	}, &cobra.Command{
		Use: "finalize", Short: "Enable the new release, and end the possibility of a rollback", Args: cobra.NoArgs,
		Long: `Enable the new release, and end the possibility of a rollback.

Until this command, the cluster uses only the formats and protocols of the previous release, and
every node can go back to it. The exit code is 4 unless every node answers with the new release.
Repeating the command has no effect.`,
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
			if err := store.FinalizeUpgrade(ctx); err != nil {
				return err
			}
			return options.printUpgradeStatus(ctx, store)
		}),
	})
	return command
}

// completeReleases adds the releases to a status whose observer reports none.
func (o *globalOptions) completeReleases(ctx context.Context, status *cutlinev1.Status) {
	if status.Upgrade == nil {
		provision.AddUpgradeStatus(ctx, status, o.tls)
	}
}

func (o *globalOptions) printUpgradeStatus(ctx context.Context, store *client.Client) error {
	status, err := store.GetStatus(ctx)
	if err != nil {
		return err
	}
	o.completeReleases(ctx, status)
	upgrade := status.Upgrade
	summary := [][]string{{"finalized", strconv.FormatBool(upgrade.Finalized)}, {"pending step", formatNames(upgrade.PendingStep)}}
	nodes := [][]string{{"NODE", "LIVE", "RELEASE"}}
	for _, node := range status.Nodes {
		nodes = append(nodes, []string{node.Name, formatLiveness(node), formatNames(node.Release)})
	}
	convertNode := func(node *cutlinev1.NodeStatus) object {
		return object{{"name", node.Name}, {"release", node.Release}, {"live", node.Live}}
	}
	return o.printResult(object{
		{"finalized", upgrade.Finalized}, {"pending_step", upgrade.PendingStep}, {"feature_level", upgrade.FeatureLevel},
		{"nodes", convertAll(status.Nodes, convertNode)},
	}, formatTable(summary)+"\n\n"+formatTable(nodes))
}
