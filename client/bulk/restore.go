package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// maxConcurrentLists bounds the requests that check whether the cells are empty.
const maxConcurrentLists = 64

// RestoreOptions configure Restore. The zero value restores a whole backup.
type RestoreOptions struct {
	// Prefix, if not nil, imports only the rows with this prefix into a live cluster, and no settings. The cluster
	// may then hold keys. Keys that the backup lacks are never deleted.
	Prefix *string
	// Resume completes an interrupted restore: it adds the missing settings and rows, although the range of the
	// backup holds keys. It changes nothing in a cluster whose restore is complete. It excludes Prefix.
	Resume bool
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
	// RowCount excludes these rows. ExpiredCount counts those whose deadline had passed. OmittedCount counts
	// those that could not be stored, and implies ErrInexactRestore.
	ExpiredCount, OmittedCount int64
	// MissingRegions are named by rules of the backup, but have no node in the cluster. The
	// keys of those rules are placed by the rules of shorter prefixes.
	MissingRegions []string
	// Omissions describe the settings that the backup lacks, or for which the cluster has kept its own.
	Omissions []string
	// AddedGrants holds the grants that a cluster which serves clients has received.
	AddedGrants []*cutlinev1.Grant
}

// Restore verifies the backup in directory and those on which it is based, and then writes its settings and rows.
// Each row gets a revision above all of the backup, and keeps its original one as its source revision. A row
// that creates its key also keeps its version and, if the caller is an administrator of all keys, its writer.
//
// A cluster that `cutline init --for-restore` has created takes one backup, and serves no client until Restore has
// stored all of it. It then refuses every earlier time and cut. A repetition continues an interrupted restore.
//
// Into any other cluster, Restore imports options.Prefix or the backup of a prefix, and expires nothing. It fails with
// client.ErrConditionFailed for a backup of all keys, and if the range of a backup holds a key without options.Resume.
func Restore(ctx context.Context, store *client.Client, directory string, options RestoreOptions) (RestoreResult, error) {
	backups, err := readChain(ctx, directory)
	if err != nil {
		return RestoreResult{}, err
	}
	manifest := backups[0]
	keys, err := selectRange(manifest, options)
	if err != nil {
		return RestoreResult{}, err
	}
	r := &restorer{options: options, check: chainCheck{backups: backups, keys: keys}, refilledPrefixes: map[string]bool{}}
	if err := r.check.checkChain(ctx, options.ReportProgress); err != nil {
		return RestoreResult{}, err
	}
	if manifest.ClusterID == "" && options.Prefix == nil && !options.SkipSettings {
		manifest.markGrantsWithoutAuthors()
	}
	err = r.restoreBackup(ctx, store)
	if err == nil {
		return r.result, r.deviations.buildError()
	}
	if r.hasEffect && errors.Is(err, client.ErrRefused) {
		err = newError(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the restore is incomplete: %v", err)
	}
	// A repetition may not find these again.
	if differences := r.deviations.describeDeviations(); differences != "" && !errors.Is(err, ErrInexactRestore) {
		err = fmt.Errorf("%w; so far, the result differs from the backup: %s", err, differences)
	}
	return r.result, err
}

// restorer is the state of one call of Restore.
type restorer struct {
	options RestoreOptions
	// check has verified the backups, and holds the keys to restore.
	check      chainCheck
	result     RestoreResult
	deviations deviationList
	// restoresCluster is set unless the rows are imported into a live cluster.
	restoresCluster bool
	// renewer is set while the restore writes rows, and until it ends.
	renewer *leaseRenewer
	// suspendsLeases is RestoreStatus.AcceptsSuspendedLeases.
	suspendsLeases bool
	// refilledPrefixes holds those of the namespaces that refillNamespaces has loaded.
	refilledPrefixes map[string]bool
	// hasEffect is set once the cluster may have changed.
	hasEffect bool
}

// restoreBackup selects between the restore of a cluster and an import.
func (r *restorer) restoreBackup(ctx context.Context, store *client.Client) error {
	const conditionFailed = cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED
	status, err := store.GetRestore(ctx)
	if err != nil {
		return err
	}
	if !status.AcceptsRemainingTtl {
		r.omitRemainingTTLs()
	}
	r.suspendsLeases = status.AcceptsSuspendedLeases
	isRestoring := status.State == cutlinev1.RestoreState_RESTORE_STATE_INCOMPLETE
	switch {
	case r.options.Prefix != nil && isRestoring:
		return newError(conditionFailed, "the cluster waits for the restore of a whole backup; omit the prefix")
	case r.options.Prefix != nil:
		return r.importContent(ctx, store)
	case isRestoring:
		return r.restoreCluster(ctx, store)
	case status.Backup == r.check.backups[0].checksum:
		return r.reportCompleteRestore(status)
	case r.check.keys == client.Range{}:
		return newError(conditionFailed, "a backup of all keys needs a new cluster from `cutline init --for-restore`; "+
			"to import its rows into this live cluster, give a prefix, which may be empty")
	case !r.options.Resume && !r.hasOnlyNamespaces():
		if err := requireEmptyRange(ctx, store, r.check.keys); err != nil {
			return err
		}
	}
	return r.importContent(ctx, store)
}

// omitRemainingTTLs gives each lease its whole TTL, so that a cluster can restore a prefix during an upgrade.
func (r *restorer) omitRemainingTTLs() {
	leases := r.check.backups[0].Leases
	if slices.ContainsFunc(leases, func(lease Lease) bool { return lease.RemainingMs != 0 }) {
		r.result.Omissions = append(r.result.Omissions, "restored leases get their whole TTL, because not all nodes are upgraded")
	}
	for index := range leases {
		leases[index].RemainingMs = 0
	}
}

func (r *restorer) hasOnlyNamespaces() bool {
	return cutlinev1.IsNamespaceKey([]byte(r.check.keys.Start))
}

// importContent restores into a cluster that serves clients.
func (r *restorer) importContent(ctx context.Context, store *client.Client) error {
	if err := r.refillNamespaces(ctx, store); err != nil {
		return err
	}
	if r.hasOnlyNamespaces() && len(r.refilledPrefixes) == 0 {
		return cmp.Or(r.deviations.buildError(), newInvalidError("the keys from %q belong to etcd namespaces, which only a new cluster "+
			"from `cutline init --for-restore` can restore, unless `cutline recover --allow-empty` has emptied them", r.check.keys.Start))
	}
	r.renewer = startLeaseRenewer(ctx, store, store, &r.deviations)
	defer r.renewer.stopRenewals()
	if err := r.restoreContent(ctx, store); err != nil {
		return err
	}
	return r.renewer.renewAllLeases(ctx, store)
}

// restoreContent writes the settings and the rows.
func (r *restorer) restoreContent(ctx context.Context, store *client.Client) error {
	options := r.options
	manifest, keys := r.check.backups[0], r.check.keys
	settings := settingsRestorer{store: store, keys: keys, result: &r.result, deviations: &r.deviations}
	settings.isLive = !r.restoresCluster
	settings.hasRows = r.check.backups.hasRows
	defer func() { r.hasEffect = r.hasEffect || settings.hasEffect }()
	// Rules precede the rows, so that no split separates a key group and rows arrive in their region.
	if err := settings.restoreSelectedRules(ctx, &manifest.Settings, options); err != nil {
		return err
	}
	principals, err := settings.restoreSettings(ctx, &manifest.Settings, options)
	if err != nil {
		return err
	}
	presplitCells(ctx, store, keys, &r.check.sample)
	rows := rowRestorer{options: options, principals: principals, deviations: &r.deviations, renewer: r.renewer}
	rows.refilledPrefixes = r.refilledPrefixes
	rows.suspendsLeases = r.suspendsLeases
	rows.snapshotTime = manifest.CompleteThrough
	if r.restoresCluster {
		rows.namespaceKeys = &keys
	}
	writeOptions := WriteOptions{
		KeepExisting: !options.Overwrite, RowsPerSecond: options.RowsPerSecond, ReportProgress: options.ReportProgress,
	}
	writeChain := func(output *writer) error {
		rows.output = output
		return rows.restoreChain(r.check.backups, keys)
	}
	rowCount := r.check.selectedCount.Load()
	r.result.WriteResult, err = writeRuns(ctx, store, keys, writeOptions, manifest.HighestRevision, rowCount, writeChain)
	r.hasEffect = r.hasEffect || err == nil
	r.result.ExpiredCount = rows.expiredCount.Load()
	r.result.OmittedCount = rows.omittedCount.Load()
	if err != nil {
		return err
	}
	return settings.restoreQuotas(ctx)
}

// selectRange returns the keys that a restore of manifest with options writes.
func selectRange(manifest *Manifest, options RestoreOptions) (client.Range, error) {
	keys, prefix := manifest.getRange(), options.Prefix
	switch {
	case prefix == nil:
		return keys, nil
	case options.Resume:
		return keys, newInvalidError("resume excludes a prefix; to complete the restore of prefix %q, repeat it unchanged", *prefix)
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
					"the range of the backup is not empty: it holds key %q; give a prefix, which may be empty, to restore into a live cluster, or --resume to complete a restore", row.Key)
			}
			return nil
		})
	}
	return group.Wait()
}
