package cli

import (
	"context"
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
)

func newGetCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "get KEY", Short: "Read a key: linearizably, within bounds or from a snapshot", Args: cobra.ExactArgs(1),
	}
	selected, replica := addSnapshotFlags(command), addReplicaFlag(command)
	addAsReportedFlag(command, &selected.asReported)
	bounds := addBoundFlags(command, "cut", "as-of", "pin", "replica")
	archive := options.addArchiveFlag(command, "replica", "max-staleness", "min-revision")
	command.RunE = archive.runWithSource(func(ctx context.Context, store client.SnapshotSource, arguments []string) error {
		if err := options.selectDefaultSnapshot(ctx, store, selected); err != nil {
			return err
		}
		readOptions := append(bounds.listOptions(), client.FromReplica(*replica))
		if selected.isSet {
			readOptions = append(readOptions, client.AtSnapshot(selected.selectView(selected.snapshot)))
		} else if selected.asReported {
			return newUsageError("--as-reported needs --cut or --pin")
		}
		row, err := store.Get(ctx, arguments[0], readOptions...)
		if err != nil {
			return err
		}
		members := bounds.appendCompleteRevision(appendJSONMembers(nil, row, true))
		return options.printResult(json.RawMessage(append(members, '}')), formatText(string(row.Value)))
	})
	return command
}

func newListCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "list PREFIX", Short: "List the current rows with a prefix", Args: cobra.ExactArgs(1)}
	command.Annotations = map[string]string{csvAnnotation: ""}
	page, bounds := addPageFlags(command), addBoundFlags(command)
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		keys, err := page.selectKeys(arguments[0])
		if err != nil {
			return err
		}
		if page.isCount {
			return options.printCount(ctx, store, keys, bounds.options...)
		}
		rows := store.List(ctx, keys, int(page.limit.value), page.appendOptions(bounds.listOptions()...)...)
		return options.printRows(options.reportScanProgress(rows), page.isKeysOnly, bounds.appendCompleteRevision)
	})
	return command
}
