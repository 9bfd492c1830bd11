package bulk

import (
	"context"
	"errors"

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
	// Resume completes an interrupted restore of a whole backup: it adds the missing settings and rows,
	// although the cluster holds keys. It excludes Prefix.
	Resume bool
	// Overwrite replaces the values of existing keys, which are otherwise kept.
	Overwrite bool
	// SkipRules leaves the placement rules of the cluster unchanged.
	SkipRules bool
	// SkipSettings leaves its rules, grants, rate limits and pin schedules unchanged.
	SkipSettings bool
	// AllowSourceRevisions continues a restore after which a node may answer the revisions of the source with its own state.
	AllowSourceRevisions bool
	// RowsPerSecond limits the rate; 0 is unlimited.
	RowsPerSecond  int64
	ReportProgress ProgressFunc
}

// RestoreResult is the result of Restore.
type RestoreResult struct {
	WriteResult
	// RowCount excludes these rows. ExpiredCount counts those whose deadline had passed. OmittedCount counts
	// those that could not be stored, and implies ErrInexactRestore.
	ExpiredCount, OmittedCount int64
	// MissingRegions are named by rules of the backup, but have no node in the cluster. The
	// keys of those rules are placed by the rules of shorter prefixes.
	MissingRegions []string
	// Omissions describe the settings that the backup lacks, or for which the cluster has kept its own.
	Omissions []string
}

// Restore verifies the backup in directory and those on which it is based, and then writes its settings and rows.
// Each row gets a revision above all of the backup, and keeps its original one as its source revision. A row
// that creates its key also keeps its version and, if the caller is an administrator of all keys, its writer.
//
// Without options.Prefix it fails with client.ErrConditionFailed if the range of the backup
// holds a key. To complete an interrupted restore, repeat it with options.Resume.
//
// A restore of all keys into another cluster first expires the earlier times of that cluster on every node. If it
// cannot, it fails before its first row, unless options.AllowSourceRevisions is set. With options.Resume it expires no
// further time if the time of the backup is already expired, but every node must still confirm that.
func Restore(
	ctx context.Context, store *client.Client, directory string, options RestoreOptions,
) (result RestoreResult, err error) {
	backups, err := readChain(directory)
	if err != nil {
		return result, err
	}
	manifest := backups[0]
	keys, err := selectRange(ctx, store, manifest, options)
	if err != nil {
		return result, err
	}
	check := chainCheck{backups: backups, keys: keys}
	if err := check.checkChain(ctx, options.ReportProgress); err != nil {
		return result, err
	}
	deviations := new(deviationList)
	settings := settingsRestorer{store: store, keys: keys, result: &result, deviations: deviations}
	if manifest.ClusterID == "" && options.Prefix == nil && !options.SkipSettings {
		manifest.markNestedGrants()
	}
	err = settings.prepareExpiry(ctx, manifest, options)
	if err == nil {
		// Rules precede the rows, so that no split separates a key group and rows arrive in their region.
		err = settings.restoreSelectedRules(ctx, &manifest.Settings, options)
	}
	if err == nil && settings.needsExpiry {
		err = settings.expireAfterRules(ctx, manifest, options)
	}
	var principals principalMapping
	if err == nil {
		principals, err = settings.restoreSettings(ctx, &manifest.Settings, options)
	}
	if err == nil {
		presplitCells(ctx, store, keys, &check.sample)
		rows := rowRestorer{options: options, principals: principals, deviations: deviations}
		writeOptions := WriteOptions{
			KeepExisting: !options.Overwrite, RowsPerSecond: options.RowsPerSecond, ReportProgress: options.ReportProgress,
		}
		writeChain := func(output *writer) error {
			rows.output = output
			return rows.restoreChain(backups, keys)
		}
		rowCount := check.selectedCount.Load()
		result.WriteResult, err = writeRuns(ctx, store, keys, writeOptions, max(manifest.HighestRevision, settings.startRevision), rowCount, writeChain)
		result.ExpiredCount, result.OmittedCount = rows.expiredCount.Load(), rows.omittedCount.Load()
	}
	switch {
	case err == nil:
		return result, deviations.buildError()
	case settings.hasEffect && errors.Is(err, client.ErrRefused):
		return result, newError(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the restore is incomplete: %v", err)
	default:
		return result, err
	}
}

// selectRange returns the keys that a restore of manifest with options writes.
func selectRange(ctx context.Context, store *client.Client, manifest *Manifest, options RestoreOptions) (client.Range, error) {
	keys, prefix := manifest.getRange(), options.Prefix
	switch {
	case options.Resume && prefix != nil:
		return keys, newInvalidError("resume excludes a prefix; to complete the restore of prefix %q, repeat it unchanged", *prefix)
	case options.Resume:
		return keys, nil
	case prefix == nil:
		return keys, requireEmptyRange(ctx, store, keys)
	}
	keys = keys.Intersect(client.Prefix(*prefix))
	if keys.IsEmpty() {
		return keys, newInvalidError("prefix %q is outside the backup, which holds the keys from %q to %q",
			*prefix, manifest.Start, manifest.End)
	}
	return keys, nil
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
					"the cluster is not empty: it holds key %q; give a prefix, which may be empty, to restore into a live cluster, or --resume to complete a restore", row.Key)
			}
			return nil
		})
	}
	return group.Wait()
}
