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

Cells also split by themselves, by size and by load. They never merge.`,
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
	return command
}
