package cli

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"iter"
	"os"
	"time"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
)

const (
	scanProgressInterval = 2 * time.Second
	// scanProgressRows is the number of rows between two readings of the clock.
	scanProgressRows = 1024
)

func newScanCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "scan PREFIX",
		Short: "List the rows with a prefix in a snapshot, by default the latest cut unless it is stale",
		Example: "  cutline scan policy/ --cut 88412 --output csv\n" +
			"  cutline scan vm/ --divide 8 --output json   # the cut, start and end for each of 8 workers",
		Args:        cobra.ExactArgs(1),
		Annotations: map[string]string{csvAnnotation: ""},
	}
	selected, replica := addSnapshotFlags(command), addReplicaFlag(command)
	addAsReportedFlag(command, &selected.asReported)
	page := addPageFlags(command)
	partCount := command.Flags().Int("divide", 0, "print the snapshot and the bounds of at most `N` parts, instead of rows")
	for _, name := range append([]string{"count"}, rowFlagNames...) {
		command.MarkFlagsMutuallyExclusive("divide", name)
	}
	archive := options.addArchiveFlag(command, "replica")
	command.RunE = archive.runWithSource(func(ctx context.Context, store client.SnapshotSource, arguments []string) error {
		keys, err := page.selectKeys(arguments[0])
		if err == nil {
			err = options.selectDefaultSnapshot(ctx, store, selected)
		}
		snapshot := selected.selectView(selected.snapshot)
		switch {
		case err != nil:
			return err
		case command.Flags().Changed("divide"):
			return options.printParts(ctx, store, keys, selected, *partCount)
		case page.isCount:
			return options.printCount(ctx, store, keys, client.AtSnapshot(snapshot), client.FromReplica(*replica))
		}
		readOptions := page.appendOptions(client.FromReplica(*replica), client.WithLimit(int(page.limit.value)))
		rows := scanBorrowedRows(ctx, store, keys, snapshot, readOptions...)
		return options.printRows(options.reportScanProgress(rows), page.isKeysOnly, nil)
	})
	return command
}

// scanBorrowedRows is Client.Scan, but each row is valid only until the next one.
func scanBorrowedRows(
	ctx context.Context, store client.SnapshotSource, keys client.Range, snapshot client.Snapshot, options ...client.ReadOption,
) iter.Seq2[client.Row, error] {
	return func(yield func(client.Row, error) bool) {
		err := store.ScanBorrowing(ctx, keys, snapshot, func(row *cutlinev1.Row) bool {
			return yield(client.Row{
				Key: viewString(row.Key), Value: row.Value,
				Revision: row.Revision, CreateRevision: row.CreateRevision, Version: row.Version, SourceRevision: row.SourceRevision,
				ExpiresAt: row.ExpiresAt, Lease: client.LeaseID(row.Lease),
			}, nil)
		}, options...)
		if err != nil {
			yield(client.Row{}, err)
		}
	}
}

// addKeyFlags adds the flag name, and name-base64 for a key that no argument can hold.
func addKeyFlags(command *cobra.Command, name, usage string, key *string) {
	command.Flags().StringVar(key, name, "", usage)
	command.Flags().Func(name+"-base64", "as --"+name+", with a `KEY` in base64", func(text string) error {
		decoded, err := base64.StdEncoding.DecodeString(text)
		*key = string(decoded)
		return err
	})
	command.MarkFlagsMutuallyExclusive(name, name+"-base64")
}

func (o *globalOptions) printParts(ctx context.Context, store client.SnapshotSource, keys client.Range, selected *snapshotFlags, partCount int) error {
	if o.output == "csv" {
		return newUsageError("--divide needs --output text or json")
	}
	source, err := o.selectBulkSource(ctx, store, keys, selected)
	if err != nil {
		return err
	}
	snapshot := selected.snapshot
	parts, err := bulk.DivideRange(ctx, source, keys, partCount)
	if err == nil {
		snapshot, err = store.ResolveSnapshot(ctx, keys, snapshot)
	}
	for index := 0; index < len(parts) && err == nil; index++ {
		fields := object{describeSnapshot(snapshot), {"start", parts[index].Start}, {"end", parts[index].End}}
		err = o.printResult(fields, fmt.Sprintf("%v\t%s", snapshot, formatRange(parts[index])))
	}
	return err
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	information, err := file.Stat()
	return err == nil && information.Mode()&os.ModeCharDevice != 0
}

func (o *globalOptions) reportScanProgress(rows iter.Seq2[client.Row, error]) iter.Seq2[client.Row, error] {
	if isTerminal(o.stdout) {
		return rows
	}
	return func(yield func(client.Row, error) bool) {
		progress, reportedAt := bulk.Progress{Phase: bulk.PhaseReading}, time.Now()
		for row, err := range rows {
			if progress.RowCount++; progress.RowCount%scanProgressRows == 0 && time.Since(reportedAt) >= scanProgressInterval {
				o.printProgress(progress)
				reportedAt = time.Now()
			}
			if !yield(row, err) {
				return
			}
		}
	}
}
