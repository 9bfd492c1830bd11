package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
)

func newCellCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "cell", Short: "Change the ranges of cells"}
	command.AddCommand(&cobra.Command{
		Use:   "split KEY",
		Short: "Split a cell, so that a new one starts at KEY",
		Long: `Split the cell that owns KEY, so that a new one starts at KEY. It succeeds if one already does.

Cells also split by themselves, by size and by load. A boundary from this command stays until "cell merge".`,
		Example: "  cutline cell split tenants/acme/",
		Args:    cobra.ExactArgs(1),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			id, err := store.SplitCell(ctx, arguments[0])
			if err != nil {
				return err
			}
			return options.printResult(object{{"id", id}, {"start", arguments[0]}}, fmt.Sprintf("cell %d starts at %q", id, arguments[0]))
		}),
	})
	command.AddCommand(&cobra.Command{
		Use:   "merge KEY",
		Short: "Merge the cell that starts at KEY into the cell before it",
		Long: `Merge the cell that starts at KEY into the cell before it. It succeeds if no cell starts at KEY.

The cell may have at most 8 MiB of rows and retained versions, and every replica of both cells must be up.
Small, cool cells from automatic splits also merge by themselves.`,
		Example: "  cutline cell merge tenants/acme/",
		Args:    cobra.ExactArgs(1),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			key := arguments[0]
			id, err := store.MergeCell(ctx, key)
			if err != nil {
				return err
			}
			return options.printResult(object{{"id", id}, {"key", key}}, fmt.Sprintf("cell %d owns %q", id, key))
		}),
	})
	return command
}
