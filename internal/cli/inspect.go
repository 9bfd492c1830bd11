package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/twophase"
)

func newInspectCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "inspect DIRECTORY [--after-revision REVISION]",
		Short: "Print the data that a fenced replica has left",
		Long: `Print the last rows of a replica that was fenced by a recovery, as changes.
DIRECTORY is one of the directories data-*/fenced/CELL-* of a node, or a checkpoint that the plan of
recover names. The command needs no cluster.
With the LOST AFTER of the cell as --after-revision, it prints the writes of the lost interval.
The writes of transactions across groups that the replica has prepared, but not yet applied, follow.`,
		Example: "  cutline inspect /var/lib/cutline/data-*/fenced/7-1 --after-revision 1767225600000000",
		Args:    cobra.ExactArgs(1),
	}
	afterRevision := command.Flags().Int64("after-revision", 0, "print every write above `REVISION` instead")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		path, err := filepath.Abs(arguments[0])
		if err != nil {
			return err
		}
		kept, err := node.OpenKeptReplica(filesystem.System, path)
		if errors.Is(err, node.ErrNotKept) {
			return newUsageError("%s is %v", arguments[0], err)
		}
		var fenced *replica.FencedHistory
		if err == nil {
			fenced, err = replica.OpenKeptHistory(kept)
		}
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
		if err := cmp.Or(err, printer.writer.Flush()); err != nil {
			return err
		}
		return options.printIntents(fenced.ListIntents())
	}
	return command
}

// printIntents prints one line for each write of intents.
func (o *globalOptions) printIntents(intents []*twophase.Intent) error {
	for _, intent := range intents {
		part := intent.DecodePart(nil)
		writes := slices.Concat(listPartWrites("then", part.Success), listPartWrites("else", part.Failure))
		for _, write := range writes {
			fields := object{
				{"type", "prepared"}, {"prepared_at", intent.Revision}, {"home_key", string(intent.HomeKey)},
				{"branch", write.branch}, {"operation", write.operation}, {"key", write.key}, {"argument", write.argument},
			}
			text := fmt.Sprintf("%d\tprepared\thome=%s\t%s %s\t%s\t%s", intent.Revision, formatText(string(intent.HomeKey)),
				write.branch, write.operation, formatText(write.key), formatText(write.argument))
			if err := o.printResult(fields, text); err != nil {
				return err
			}
		}
	}
	return nil
}

// partWrite is a write in a branch of a prepared part. argument is the value, the end of the range or the delta.
type partWrite struct{ branch, operation, key, argument string }

func listPartWrites(branch string, operations []*cutlinev1.TxnOperation) (writes []partWrite) {
	for _, operation := range operations {
		switch kind := operation.Kind.(type) {
		case *cutlinev1.TxnOperation_Put:
			writes = append(writes, partWrite{branch, "put", string(kind.Put.Key), string(kind.Put.Value)})
		case *cutlinev1.TxnOperation_Delete:
			writes = append(writes, partWrite{branch, "delete", string(kind.Delete.Key), string(kind.Delete.End)})
		case *cutlinev1.TxnOperation_Increment:
			writes = append(writes, partWrite{branch, "increment", string(kind.Increment.Key), fmt.Sprint(kind.Increment.Delta)})
		case *cutlinev1.TxnOperation_Txn:
			writes = slices.Concat(writes,
				listPartWrites(branch+".then", kind.Txn.Success), listPartWrites(branch+".else", kind.Txn.Failure))
		}
	}
	return writes
}

// convertFencedRecord omits the writer, whose name only the cluster knows.
func convertFencedRecord(version *record.Record) *client.Change {
	return &client.Change{Deleted: version.Deleted, Expired: version.Expired, Row: client.Row{
		Key: string(version.Key), Value: version.Value, Revision: version.Revision,
		CreateRevision: version.CreateRevision, Version: version.Version, SourceRevision: version.SourceRevision,
		ExpiresAt: version.Expiry.ExpiresAt, Lease: client.LeaseID(version.Expiry.Lease),
	}}
}
