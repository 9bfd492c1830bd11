package cli

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

func newInspectCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "inspect DIRECTORY [--after-revision REVISION]",
		Short: "Print the data that a fenced replica has left",
		Long: `Print the last rows of a replica that was fenced by a recovery, as changes.
DIRECTORY is one of the directories data-*/fenced/CELL-* of a node. The command needs no cluster.
With the LOST AFTER of the cell as --after-revision, it prints the writes of the lost interval.`,
		Example: "  cutline inspect /var/lib/cutline/data-*/fenced/7-1 --after-revision 1767225600000000",
		Args:    cobra.ExactArgs(1),
	}
	afterRevision := command.Flags().Int64("after-revision", 0, "print every write above `REVISION` instead")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		path, err := filepath.Abs(arguments[0])
		if err != nil || filepath.Base(filepath.Dir(path)) != multiraft.FencedDirectoryName {
			// Opening the checkpoint of a running replica would delete the files that it is writing.
			return newUsageError("%s is not in a directory named %s", arguments[0], multiraft.FencedDirectoryName)
		}
		fenced, err := replica.OpenFencedHistory(filesystem.System, path)
		if err != nil {
			return fmt.Errorf("open %s as the replica of a cell: %w", path, err)
		}
		defer fenced.Close()
		printer := options.newChangePrinter()
		printRecord := func(version *record.Record) { printer.printChange(convertFencedRecord(version)) }
		if command.Flags().Changed("after-revision") {
			err = fenced.VisitChanges(*afterRevision, printRecord)
		} else {
			err = fenced.VisitRows(printRecord)
		}
		return cmp.Or(err, printer.writer.Flush())
	}
	return command
}

// convertFencedRecord omits the writer, whose name only the cluster knows.
func convertFencedRecord(version *record.Record) *client.Change {
	return &client.Change{Deleted: version.Deleted, Row: client.Row{
		Key: string(version.Key), Value: version.Value, Revision: version.Revision,
		CreateRevision: version.CreateRevision, Version: version.Version, SourceRevision: version.SourceRevision,
	}}
}
