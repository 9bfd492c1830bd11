package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
)

// archiveFlag holds the values of --archive.
type archiveFlag struct {
	options *globalOptions
	urls    []string
}

// addArchiveFlag adds --archive, which excludes each of excludedFlags.
func (o *globalOptions) addArchiveFlag(command *cobra.Command, excludedFlags ...string) *archiveFlag {
	flag := &archiveFlag{options: o}
	command.Flags().StringArrayVar(&flag.urls, "archive", nil, "read the archive at `URL` instead of a cluster; repeat it for each region")
	for _, name := range excludedFlags {
		command.MarkFlagsMutuallyExclusive("archive", name)
	}
	return flag
}

func (f *archiveFlag) isSet() bool { return len(f.urls) > 0 }

// runWithSource returns a RunE function that calls run with the archive, or else with a new client.
func (f *archiveFlag) runWithSource(
	run func(ctx context.Context, source client.SnapshotSource, arguments []string) error,
) func(*cobra.Command, []string) error {
	runWithClient := f.options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		return run(ctx, store, arguments)
	})
	return func(command *cobra.Command, arguments []string) error {
		if !f.isSet() {
			return runWithClient(command, arguments)
		}
		archive, err := bulk.OpenArchive(command.Context(), f.urls...)
		if err != nil {
			return err
		}
		if expectedID := f.options.clusterID; expectedID != "" && archive.GetClusterID() != expectedID {
			return newUsageError("the archive belongs to cluster %s, but --cluster-id or $%s is %s", archive.GetClusterID(), clusterIDVariable, expectedID)
		}
		return run(command.Context(), archive, arguments)
	}
}

// selectDefaultSnapshot selects the newest cut if source is an archive and selected is not set. It names that cut,
// because an archive may have stopped long ago.
func (o *globalOptions) selectDefaultSnapshot(ctx context.Context, source client.SnapshotSource, selected *snapshotFlags) (err error) {
	archive, isArchive := source.(*client.Archive)
	if !isArchive || selected.isSet {
		return nil
	}
	if selected.snapshot, err = archive.ResolveSnapshot(ctx, client.Range{}, selected.snapshot); err != nil {
		return err
	}
	selected.isSet = true
	newest, err := archive.GetCut(ctx, selected.snapshot.GetCut())
	if err == nil {
		fmt.Fprintf(o.stderr, "using the newest archived cut, %d, which is complete through %s\n", newest.Number, formatTime(newest.Watermark))
	}
	return err
}

// selectBulkSource returns source with its cells and settings. For an archive, those are the ones of selected, which
// it resolves.
func (o *globalOptions) selectBulkSource(
	ctx context.Context, source client.SnapshotSource, keys client.Range, selected *snapshotFlags,
) (bulk.Source, error) {
	archive, isArchive := source.(*client.Archive)
	if !isArchive {
		return source.(*client.Client), nil
	}
	if err := o.selectDefaultSnapshot(ctx, archive, selected); err != nil {
		return nil, err
	}
	archived, err := bulk.SelectArchivedSnapshot(ctx, archive, keys, selected.snapshot)
	if err != nil {
		return nil, err
	}
	selected.snapshot = archived.Snapshot
	return archived, nil
}
