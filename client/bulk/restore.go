package bulk

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// maxConcurrentLists bounds the requests that check whether the cells are empty.
const maxConcurrentLists = 64

// RestoreOptions configure Restore. The zero value restores a whole backup into an empty cluster.
type RestoreOptions struct {
	// Prefix, if not nil, restores only the rows with this prefix, and no settings. The cluster
	// may then hold keys. Keys that the backup lacks are never deleted.
	Prefix *string
	// Overwrite replaces the values of existing keys, which are otherwise kept.
	Overwrite bool
	// SkipRules leaves the placement rules of the cluster unchanged.
	SkipRules bool
	// SkipSettings leaves its rules, grants, rate limits and pin schedules unchanged.
	SkipSettings bool
	// RowsPerSecond limits the rate; 0 is unlimited.
	RowsPerSecond  int64
	ReportProgress ProgressFunc
}

// RestoreResult is the result of Restore.
type RestoreResult struct {
	WriteResult
	// MissingRegions are named by rules of the backup, but have no node in the cluster. The
	// keys of those rules are placed by the rules of shorter prefixes.
	MissingRegions []string
	// Omissions describe the other settings that were not restored, and why.
	Omissions []string
}

// Restore verifies the backup in directory and those on which it is based, and then writes its settings and rows.
// Each row gets a revision above all of the backup, and keeps its original one as its source revision. A row
// that creates its key also keeps its version and its writer, unless it has a lease.
//
// Without options.Prefix it fails with client.ErrConditionFailed if the range of the backup
// holds a key. To complete an interrupted restore, repeat it with an empty Prefix.
func Restore(
	ctx context.Context, store *client.Client, directory string, options RestoreOptions,
) (result RestoreResult, err error) {
	backups, err := readChain(directory)
	if err != nil {
		return result, err
	}
	manifest := backups[0]
	keys, err := selectRange(ctx, store, manifest, options.Prefix)
	if err != nil {
		return result, err
	}
	check := chainCheck{backups: backups, keys: keys}
	if err := check.checkChain(ctx, options.ReportProgress); err != nil {
		return result, err
	}
	// Rules come first, so that no split separates a key group and rows arrive in their region.
	principalIDs, err := restoreSettings(ctx, store, &manifest.Settings, options, &result)
	if err != nil {
		return result, err
	}
	presplitCells(ctx, store, keys, &check.sample)

	writeOptions := WriteOptions{
		KeepExisting: !options.Overwrite, RowsPerSecond: options.RowsPerSecond, ReportProgress: options.ReportProgress,
	}
	writeParts := func(output *writer) error {
		if manifest.FormatVersion > 1 {
			output.options = append(output.options, client.RestoreRows())
		}
		leases := newLeaseRestorer(output, manifest, options.Overwrite)
		// Workers start far apart, so that they write to different cells.
		var group errgroup.Group
		for _, part := range backups.divideRange(keys) {
			group.Go(func() error { return restoreRows(output, leases, backups.newReader(part), principalIDs) })
		}
		return cmp.Or(group.Wait(), leases.finishRows(&result.Omissions))
	}
	rowCount := check.selectedCount.Load()
	result.WriteResult, err = writeRuns(ctx, store, keys, writeOptions, manifest.HighestRevision, rowCount, writeParts)
	return result, err
}

// selectRange returns the keys that a restore of manifest with prefix writes.
func selectRange(ctx context.Context, store *client.Client, manifest *Manifest, prefix *string) (client.Range, error) {
	keys := manifest.getRange()
	if prefix == nil {
		return keys, requireEmptyRange(ctx, store, keys)
	}
	keys = keys.Intersect(client.Prefix(*prefix))
	if keys.IsEmpty() {
		return keys, newInvalidError("prefix %q is outside the backup, which holds the keys from %q to %q",
			*prefix, manifest.Start, manifest.End)
	}
	return keys, nil
}

// restoreRows passes rows to output, with the principal IDs of the target cluster.
func restoreRows(output *writer, leases *leaseRestorer, rows *chainReader, principalIDs map[uint32]uint32) error {
	var run []byte
	for rows.readRow() {
		if rows.row.Lease != 0 {
			if err := leases.startRow(rows.row); err != nil {
				return err
			}
			continue
		}
		if len(run) == 0 {
			run = make([]byte, 0, runBytes+targetBatchBytes)
		}
		rows.row.Principal = principalIDs[rows.row.Principal]
		run = cutlinev1.AppendRestoredRow(run, rows.row)
		if len(run) < runBytes {
			continue
		}
		if err := output.writeRun(run); err != nil {
			return err
		}
		run = nil
	}
	if rows.err != nil {
		return rows.err
	}
	return output.writeRun(run)
}

func requireEmptyRange(ctx context.Context, store *client.Client, keys client.Range) error {
	ranges, err := store.ListCellRanges(ctx, keys)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLists)
	for _, part := range ranges {
		group.Go(func() error {
			for row, err := range store.List(ctx, part, 1) {
				if err != nil {
					return err
				}
				return newError(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
					"the cluster is not empty: it holds key %q; give a prefix, which may be empty, to restore into a live cluster or to complete a restore", row.Key)
			}
			return nil
		})
	}
	return group.Wait()
}
