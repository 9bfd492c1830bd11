package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/htmlindex"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
)

func newBackupCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY|URL",
		Short: "Write a snapshot, by default the latest cut, to a new directory or s3://BUCKET/PREFIX",
		Example: "  cutline backup /backups/2030-01-31 --as-of 2030-01-31T00:00:00Z\n" +
			"  cutline backup /backups/2030-02-01 --incremental-from /backups/2030-01-31",
		Args: cobra.ExactArgs(1),
	}
	selected := addSnapshotFlags(command)
	prefix := command.Flags().String("prefix", "", "back up only the keys with `PREFIX`")
	parent := command.Flags().String("incremental-from", "", "write only what differs from the backup in `DIRECTORY|URL`")
	parallelism := command.Flags().Uint8("parallel", 8, "read `N` cells at once")
	allowsIncomplete := command.Flags().Bool("allow-incomplete", false,
		"exit 0 despite omissions, and estimate the deadlines in a cell without a majority")
	command.RunE = options.addArchiveFlag(command).runWithSource(func(ctx context.Context, store client.SnapshotSource, arguments []string) error {
		source, err := options.selectBulkSource(ctx, store, client.Prefix(*prefix), selected)
		if err != nil {
			return err
		}
		manifest, err := bulk.Backup(ctx, source, arguments[0], bulk.BackupOptions{
			Keys: client.Prefix(*prefix), Snapshot: selected.snapshot, Parallelism: int(*parallelism), ReportProgress: options.printProgress,
			ParentDirectory: *parent, AllowIncomplete: *allowsIncomplete,
		})
		if err != nil && !errors.Is(err, bulk.ErrIncompleteBackup) {
			return err
		}
		return cmp.Or(options.printManifest("backed up", manifest), err)
	})
	return command
}

func (o *globalOptions) printManifest(action string, manifest *bulk.Manifest) error {
	o.printOmissions(manifest.Omissions)
	storedCount, sizeBytes := manifest.MeasureFiles()
	text := fmt.Sprintf("%s %d rows of %v, complete through %s",
		action, manifest.RowCount, manifest.GetSnapshot(), formatTime(manifest.CompleteThrough))
	if manifest.Parent != nil {
		text += fmt.Sprintf("; %d keys differ from the parent %s", storedCount, manifest.Parent.Directory)
	}
	return o.printResult(object{
		{"row_count", manifest.RowCount}, describeSnapshot(manifest.GetSnapshot()),
		{"complete_through", manifest.CompleteThrough}, {"stored_row_count", storedCount}, {"size_bytes", sizeBytes},
		{"incomplete", manifest.IsIncomplete}, {"omissions", append([]string{}, manifest.Omissions...)},
	}, text)
}

func (o *globalOptions) printOmissions(omissions []string) {
	for _, omission := range omissions {
		fmt.Fprintln(o.stderr, omission)
	}
}

func newRestoreCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore [DIRECTORY|URL]",
		Short: "Restore a backup or an archived snapshot into a cluster from init --for-restore, or import a prefix of it into a live one",
		Example: "  cutline restore /backups/2030-01-31\n" +
			"  cutline restore /backups/2030-01-31 --prefix policy/   # undoes a bulk delete\n" +
			"  cutline restore --archive s3://history/r00 --as-of 2030-01-31T14:32:00Z",
		Args: cobra.MaximumNArgs(1),
	}
	settings := bulk.RestoreOptions{ReportProgress: options.printProgress}
	flags := command.Flags()
	flags.Func("prefix", "restore the keys with `PREFIX`, which may be empty, into a cluster that holds keys", func(prefix string) error {
		settings.Prefix = &prefix
		return nil
	})
	flags.BoolVar(&settings.Resume, "resume", false, "complete an interrupted restore: add the missing settings and rows")
	flags.BoolVar(&settings.Overwrite, "overwrite", false, "replace the values of existing keys, instead of keeping them")
	flags.BoolVar(&settings.SkipRules, "skip-rules", false, "do not restore placement rules")
	flags.BoolVar(&settings.SkipSettings, "skip-settings", false,
		"do not restore placement rules, grants, rate limits or pin schedules")
	rate, checksOnly := addRateFlag(command), flags.Bool("check", false, "only verify the backup; needs no cluster")
	selected, archive := addPrefixedSnapshotFlags(command, "", "with --archive, restore"), options.addArchiveFlag(command, "check")
	restore := func(ctx context.Context, store *client.Client, arguments []string) (bulk.RestoreResult, error) {
		if !archive.isSet() {
			return bulk.Restore(ctx, store, arguments[0], settings)
		}
		source, err := bulk.OpenArchive(ctx, archive.urls...)
		if err != nil {
			return bulk.RestoreResult{}, err
		}
		return bulk.RestoreArchive(ctx, store, source, selected.snapshot, settings)
	}
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		if archive.isSet() == (len(arguments) > 0) || archive.isSet() != selected.isSet {
			return newUsageError("give either the directory of a backup, or --archive with one of --cut, --as-of and --pin")
		}
		if *checksOnly {
			manifest, err := bulk.VerifyBackup(ctx, arguments[0], options.printProgress)
			if err != nil {
				return err
			}
			return options.printManifest("verified", manifest)
		}
		settings.RowsPerSecond = int64(*rate)
		result, err := restore(ctx, store, arguments)
		options.printOmissions(result.Omissions)
		for _, grant := range result.AddedGrants {
			level := strings.ToLower(strings.TrimPrefix(grant.Level.String(), "ACCESS_LEVEL_"))
			fmt.Fprintf(options.stderr, "added the %s grant of %s on %q\n", level, grant.Principal, grant.Prefix)
		}
		if len(result.MissingRegions) > 0 {
			fmt.Fprintf(options.stderr, "the cluster has no node in the regions %q; their keys are placed by the rules of shorter prefixes\n", result.MissingRegions)
		}
		if settings.Prefix != nil && *settings.Prefix == "" && !settings.SkipSettings && err == nil {
			fmt.Fprintln(options.stderr, "--prefix imports rows into a live cluster: it restores no settings, and expires no time or cut")
		}
		switch {
		case errors.Is(err, client.ErrOutcomeUnknown) && settings.Prefix == nil:
			return fmt.Errorf("%w\nTo complete the restore, repeat it with --resume", err)
		case err != nil && !errors.Is(err, bulk.ErrInexactRestore):
			return err
		}
		return cmp.Or(options.printRestoreResult(result), err)
	})
	return command
}

func (o *globalOptions) printRestoreResult(result bulk.RestoreResult) error {
	fields, text := describeWriteResult("restored", result.WriteResult)
	if result.ExpiredCount > 0 {
		text += fmt.Sprintf("; %d rows had expired", result.ExpiredCount)
	}
	if result.OmittedCount > 0 {
		text += fmt.Sprintf("; omitted %d rows", result.OmittedCount)
	}
	return o.printResult(append(fields, object{{"expired_count", result.ExpiredCount}, {"omitted_count", result.OmittedCount}}...), text)
}

func newImportCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Store the rows of a JSON Lines or CSV file; - is standard input",
		Long: "Store the rows of a JSON Lines or CSV file; - is standard input.\n\n" +
			"A row has the fields key and value, or key_base64 and value_base64; a CSV file names them in a header.\n" +
			"Every row is checked before the first is written. The last row of a repeated key wins.",
		Args: cobra.ExactArgs(1),
	}
	settings := bulk.ImportOptions{WriteOptions: bulk.WriteOptions{ReportProgress: options.printProgress}}
	flags := command.Flags()
	flags.Func("encoding", "`NAME` of the encoding of a file without a byte order mark, such as windows-1252 (default utf-8)", func(name string) error {
		found, err := htmlindex.Get(name)
		// The UTF-8 decoder would replace invalid bytes, which must be reported.
		if canonicalName, _ := htmlindex.Name(found); err == nil && canonicalName != "utf-8" {
			settings.Encoding = found
		}
		return err
	})
	flags.StringVar((*string)(&settings.Padding), "padding", "",
		"`MODE` for the spaces around CSV fields: keep or trim (default keep, unless the header has them too)")
	flags.UintVar(&settings.HeaderLine, "header-line", 0, "the CSV header is on line `N`; skip the lines above it")
	flags.BoolVar(&settings.DropExpiry, "drop-expiry", false, "store the rows that have a TTL or a lease as permanent keys, instead of failing")
	flags.BoolVar(&settings.CheckOnly, "check", false, "only check the file; needs no cluster")
	rate := addRateFlag(command)
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		file, err := openSeekable(arguments[0], command.InOrStdin())
		if err != nil {
			return newUsageError("%v", err)
		}
		defer file.Close() //nolint:errcheck // The file is only read.
		settings.RowsPerSecond = int64(*rate)
		result, err := bulk.Import(ctx, store, file, settings)
		if err != nil && !errors.Is(err, bulk.ErrOmittedRows) {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		action := "imported"
		if settings.CheckOnly {
			action = "checked"
		}
		return cmp.Or(options.printWriteResult(action, result), err)
	})
	return command
}

// openSeekable opens path. Standard input and pipes are copied to a temporary file that has no name.
func openSeekable(path string, input io.Reader) (*os.File, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if information, err := file.Stat(); err == nil && information.Mode().IsRegular() {
			return file, nil
		}
		defer file.Close() //nolint:errcheck // The file is only read.
		input = file
	}
	copied, err := os.CreateTemp("", "cutline-import-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(copied.Name()); err == nil {
		_, err = io.Copy(copied, struct{ io.Reader }{input}) // Without copy_file_range, an error names the input.
	}
	if err != nil {
		return nil, cmp.Or(err, copied.Close())
	}
	return copied, nil
}

func addRateFlag(command *cobra.Command) *uint32 {
	return command.Flags().Uint32("rate", 0, "write at most `N` rows per second; 0 is unlimited")
}

func (o *globalOptions) printWriteResult(action string, result bulk.WriteResult) error {
	return o.printResult(describeWriteResult(action, result))
}

func describeWriteResult(action string, result bulk.WriteResult) (object, string) {
	storedCount := result.RowCount - result.SkippedCount
	text := fmt.Sprintf("%s %d rows", action, storedCount)
	if result.SkippedCount > 0 {
		text += fmt.Sprintf("; kept %d existing keys, which --overwrite would replace", result.SkippedCount)
	}
	return object{{"row_count", storedCount}, {"skipped_count", result.SkippedCount}}, text
}

func (o *globalOptions) printProgress(progress bulk.Progress) {
	if progress.Phase == bulk.PhaseOpening {
		fmt.Fprintln(o.stderr, "opening: all rows are stored; after an interrupted restore, its requests can take 80 s to expire")
		return
	}
	var line strings.Builder
	fmt.Fprintf(&line, "%s: %d", progress.Phase, progress.RowCount)
	if total := progress.TotalRowCount; total > 0 {
		fmt.Fprintf(&line, " of %d rows (%d%%)", total, 100*progress.RowCount/total)
	} else {
		line.WriteString(" rows")
	}
	fmt.Fprintln(o.stderr, line.String())
}
