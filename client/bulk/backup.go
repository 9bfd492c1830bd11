package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// ErrIncompleteBackup is the error of a backup that has all rows and can be restored, but lacks the settings, leases or
// names in the Omissions of its Manifest, which is valid.
var ErrIncompleteBackup = errors.New("the backup has all rows and can be restored, but it is incomplete")

// Source is a *client.Client or an *ArchivedCluster.
type Source interface {
	client.SnapshotSource
	KeepSnapshot(keys client.Range, snapshot client.Snapshot, delay time.Duration) (release func())
	ListCellRanges(ctx context.Context, keys client.Range) ([]client.Range, error)
	FetchBackupSettings(ctx context.Context) (client.Settings, *cutlinev1.ListAccessResponse, error)
	GetRestore(ctx context.Context) (*cutlinev1.RestoreStatus, error)
	GetTimeout() time.Duration
}

// BackupOptions configure Backup. The zero value selects all keys at the latest cut.
type BackupOptions struct {
	Keys     client.Range
	Snapshot client.Snapshot
	// ParentDirectory, if set, holds an earlier backup of Keys. Only the differences from it are written.
	ParentDirectory string
	// AllowIncomplete accepts the omissions of ErrIncompleteBackup. It also reads the rows with a TTL of a cell without a
	// reachable majority, with client.WithEstimatedOutage.
	AllowIncomplete bool
	// Parallelism is the number of cells that are read at once. The default is 8.
	Parallelism    int
	ReportProgress ProgressFunc
}

// Backup writes the rows of a snapshot and the settings of its keys to directoryName, a path or an
// s3:// URL, which must be absent or empty. It pins the snapshot while it runs. After a failure it removes its files;
// those of a killed process have no manifest, so Restore rejects them. See also ErrIncompleteBackup.
func Backup(ctx context.Context, store Source, directoryName string, options BackupOptions) (manifest *Manifest, err error) {
	if options.Parallelism < 0 {
		return nil, newInvalidError("parallelism is %d; it must not be negative", options.Parallelism)
	}
	if options.Snapshot.IsAsReported() {
		return nil, newInvalidError("a backup holds whole transactions, so its snapshot cannot be AsReported")
	}
	parents, err := readParents(ctx, options)
	if err != nil {
		return nil, err
	}
	directory, err := openDirectory(ctx, directoryName)
	if err == nil {
		err = directory.prepareForBackup()
	}
	if err != nil {
		return nil, err
	}
	snapshot, err := store.ResolveSnapshot(ctx, options.Keys, options.Snapshot)
	if err != nil {
		return nil, err
	}
	defer store.KeepSnapshot(options.Keys, snapshot, 0)()
	manifest, err = describeSnapshot(ctx, store, options, snapshot)
	if err == nil && parents != nil {
		manifest.Parent, err = parents.describeParent(directory)
	}
	if err != nil {
		return nil, err
	}
	ranges, err := store.ListCellRanges(ctx, options.Keys)
	if err != nil {
		return nil, err
	}

	rowCount, stopPhase := options.ReportProgress.startPhase(PhaseReading, 0)
	defer stopPhase()
	parts := make([]backupPart, len(ranges))
	readOptions := []client.ReadOption{client.WithoutPin(), client.ExpectManyRows(), client.WithCurrentDeadlines()}
	if options.AllowIncomplete {
		readOptions = append(readOptions, client.WithEstimatedOutage())
	}
	if options.Keys == (client.Range{}) {
		readOptions = append(readOptions, client.WithLeaseDefinitions())
	}
	group, scanContext := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(options.Parallelism, workerCount))
	for index, keys := range ranges {
		parts[index] = backupPart{directory: directory, index: index, finishedCount: rowCount}
		group.Go(func() error {
			return parts[index].copyRows(parents.newReader(keys), func(visit func(*cutlinev1.Row) bool) error {
				return store.ScanBorrowing(scanContext, keys, snapshot, visit, readOptions...)
			})
		})
	}
	err = group.Wait()
	for index := range parts {
		parts[index].addToManifest(manifest)
	}
	if err == nil && parents != nil {
		err = checkParentRows(parts, parents[0])
	}
	if err == nil {
		manifest.checkUnnamedRows(parts)
		err = fetchLeases(ctx, store, parts, manifest)
	}
	if err == nil {
		err = writeManifest(directory, manifest)
	}
	if err != nil {
		directory.removeFiles(manifest.Files)
		return nil, err
	}
	if manifest.IsIncomplete && !options.AllowIncomplete {
		return manifest, ErrIncompleteBackup
	}
	return manifest, nil
}

// readParents returns the chain that a backup with options continues, or nil if it is a full one.
func readParents(ctx context.Context, options BackupOptions) (chain, error) {
	if options.ParentDirectory == "" {
		return nil, nil
	}
	parents, err := readChain(ctx, options.ParentDirectory)
	if err != nil {
		return nil, err
	}
	switch parent := parents[0]; {
	case parent.FormatVersion < backupFormatVersion:
		return nil, newInvalidError("backup %s has format version %d, which lacks versions; take a full backup",
			parent.directory, parent.FormatVersion)
	case parent.getRange() != options.Keys:
		return nil, newInvalidError("backup %s holds the keys from %q to %q; give the same prefix",
			parent.directory, parent.Start, parent.End)
	case len(parents) >= maxChainLength:
		return nil, newInvalidError("backup %s ends a chain of %d backups, which is the limit; take a full backup",
			parent.directory, len(parents))
	}
	return parents, nil
}

// describeSnapshot returns a manifest without rows.
func describeSnapshot(
	ctx context.Context, store Source, options BackupOptions, snapshot client.Snapshot,
) (manifest *Manifest, err error) {
	keys := options.Keys
	manifest = &Manifest{
		FormatVersion: backupFormatVersion, Cut: snapshot.GetCut(), AsOf: snapshot.GetTime(),
		Start: []byte(keys.Start), End: []byte(keys.End),
	}
	manifest.CompleteThrough, err = fetchLowestPosition(ctx, store, keys, snapshot)
	if err != nil {
		return nil, err
	}
	rootTimeout := store.GetTimeout()
	if options.AllowIncomplete {
		rootTimeout = 0
	}
	if err := manifest.fetchConfirmedSettings(ctx, store, rootTimeout); err != nil {
		return nil, fmt.Errorf("read the settings: %w", err)
	}
	restore, err := store.GetRestore(ctx)
	if err != nil {
		return nil, err
	}
	manifest.CutOffset = restore.CutOffset
	if keys == (client.Range{}) && !restore.AcceptsSuspendedLeases {
		manifest.Omissions = append(manifest.Omissions, "the backup may lack the leases without keys, because not all nodes are upgraded")
	}
	manifest.ClusterID = store.GetClusterID()
	return manifest, nil
}

func fetchLowestPosition(ctx context.Context, store Source, keys client.Range, snapshot client.Snapshot) (int64, error) {
	if snapshot.GetTime() != 0 {
		return snapshot.GetTime(), nil
	}
	cut, err := store.GetCut(ctx, snapshot.GetCut(), client.WithRanges(keys))
	if len(cut.Ranges) == 0 {
		return cut.Watermark, err
	}
	return slices.MinFunc(cut.SnapshotRanges, func(left, right client.RangePosition) int { return cmp.Compare(left.Position, right.Position) }).Position, nil
}
