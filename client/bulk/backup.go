package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// BackupOptions configure Backup. The zero value selects all keys at the latest cut.
type BackupOptions struct {
	Keys     client.Range
	Snapshot client.Snapshot
	// Parallelism is the number of cells that are read at once. The default is 8.
	Parallelism    int
	ReportProgress ProgressFunc
}

// Backup writes the rows of a snapshot and the placement rules to directory, which must be
// absent or empty. It pins the snapshot while it runs. After a failure it removes its files;
// those of a killed process have no manifest, so Restore rejects them.
func Backup(ctx context.Context, store *client.Client, directory string, options BackupOptions) (manifest *Manifest, err error) {
	if options.Parallelism < 0 {
		return nil, newInvalidError("parallelism is %d; it must not be negative", options.Parallelism)
	}
	if err := prepareDirectory(directory); err != nil {
		return nil, newInvalidError("%v", err)
	}
	snapshot, err := store.ResolveSnapshot(ctx, options.Keys, options.Snapshot)
	if err != nil {
		return nil, err
	}
	defer store.KeepSnapshot(options.Keys, snapshot, 0)()
	manifest = &Manifest{
		FormatVersion: backupFormatVersion, Cut: snapshot.GetCut(), AsOf: snapshot.GetTime(), Start: []byte(options.Keys.Start), End: []byte(options.Keys.End),
	}
	if manifest.CompleteThrough, err = fetchLowestPosition(ctx, store, options.Keys, snapshot); err != nil {
		return nil, err
	}
	if manifest.Rules, err = fetchRules(ctx, store, options.Keys); err != nil {
		return nil, fmt.Errorf("read the placement rules: %w", err)
	}
	ranges, err := store.ListCellRanges(ctx, options.Keys)
	if err != nil {
		return nil, err
	}

	rowCount, stopPhase := options.ReportProgress.startPhase(PhaseReading, 0)
	defer stopPhase()
	parts := make([]backupPart, len(ranges))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(options.Parallelism, workerCount))
	for index, keys := range ranges {
		parts[index] = backupPart{directory: directory, index: index, finishedCount: rowCount}
		group.Go(func() error { return parts[index].copyRows(ctx, store, keys, snapshot) })
	}
	err = group.Wait()
	for _, part := range parts {
		manifest.Files, manifest.HighestRevision = append(manifest.Files, part.files...), max(manifest.HighestRevision, part.highestRevision)
	}
	if manifest.RowCount = rowCount.Load(); err == nil {
		err = writeManifest(directory, manifest)
	}
	if err != nil {
		removeFiles(directory, manifest, err)
		return nil, err
	}
	return manifest, nil
}

// volumeDirectoryNames are created by file systems and storage servers at the root of an empty volume.
var volumeDirectoryNames = []string{
	"lost+found", ".snapshot", ".snapshots", ".zfs", ".fseventsd", ".Spotlight-V100", ".Trashes",
	"System Volume Information", "$RECYCLE.BIN",
}

// prepareDirectory creates directory, or checks that it is empty.
func prepareDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if !entry.IsDir() || !slices.Contains(volumeDirectoryNames, entry.Name()) {
			return fmt.Errorf("directory %s is not empty: it holds %q; a backup needs a new or empty one",
				directory, entry.Name())
		}
	}
	return err
}

func fetchLowestPosition(ctx context.Context, store *client.Client, keys client.Range, snapshot client.Snapshot) (int64, error) {
	if snapshot.GetTime() != 0 {
		return snapshot.GetTime(), nil
	}
	cut, err := store.GetCut(ctx, snapshot.GetCut(), client.WithRanges(keys))
	if len(cut.Ranges) == 0 {
		return cut.Watermark, err
	}
	return slices.MinFunc(cut.Ranges, func(left, right client.RangePosition) int { return cmp.Compare(left.Position, right.Position) }).Position, nil
}

// removeFiles removes the files of a backup that failed with cause. A file that remains is
// harmless without the checksum file.
func removeFiles(directory string, manifest *Manifest, cause error) {
	if errors.Is(cause, os.ErrExist) {
		return // The files may belong to a concurrent backup.
	}
	for _, file := range slices.Concat([]File{{Name: checksumName}, {Name: manifestName}}, manifest.Files) {
		_ = os.Remove(filepath.Join(directory, file.Name))
	}
}

// backupPart writes the files of one range.
type backupPart struct {
	directory     string
	index         int
	finishedCount *atomic.Int64

	files           []File
	highestRevision int64
}

var fileBufferPool = sync.Pool{New: func() any { return new(make([]byte, 0, targetFileBytes+targetBatchBytes)) }}

func (p *backupPart) copyRows(ctx context.Context, store *client.Client, keys client.Range, snapshot client.Snapshot) error {
	buffer := fileBufferPool.Get().(*[]byte)
	defer fileBufferPool.Put(buffer)
	content := (*buffer)[:0]
	var rowCount, highestRevision int64
	var writeErr error
	err := store.ScanBorrowing(ctx, keys, snapshot, func(row *cutlinev1.Row) bool {
		content = cutlinev1.AppendBatchRow(content, row.Key, row.Value, cmp.Or(row.SourceRevision, row.Revision))
		rowCount, highestRevision = rowCount+1, max(highestRevision, row.Revision)
		if len(content) >= targetFileBytes {
			writeErr, content, rowCount = p.writeFile(content, rowCount), content[:0], 0
		}
		return writeErr == nil
	}, client.WithoutPin(), client.ExpectManyRows())
	p.highestRevision = highestRevision
	if err = cmp.Or(writeErr, err); err != nil || rowCount == 0 {
		return err
	}
	return p.writeFile(content, rowCount)
}

func (p *backupPart) writeFile(content []byte, rowCount int64) error {
	name := fmt.Sprintf("%06d-%06d.rows", p.index, len(p.files))
	p.files = append(p.files, File{Name: name, SizeBytes: int64(len(content)), SHA256: computeChecksum(content), RowCount: rowCount})
	p.finishedCount.Add(rowCount)
	return writeNewFile(filepath.Join(p.directory, name), content)
}
