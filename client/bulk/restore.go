package bulk

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// maxConcurrentLists bounds the requests that check whether the cells are empty.
const maxConcurrentLists = 64

// RestoreOptions configure Restore. The zero value restores a whole backup into an empty cluster.
type RestoreOptions struct {
	// Prefix, if not nil, restores only the rows with this prefix, and no rules. The cluster
	// may then hold keys. Keys that the backup lacks are never deleted.
	Prefix *string
	// Overwrite replaces the values of existing keys, which are otherwise kept.
	Overwrite bool
	// SkipRules leaves the placement rules of the cluster unchanged.
	SkipRules bool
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
}

// Restore verifies the backup in directory, and then writes its rules and rows. Each row
// gets a revision above all of the backup, and keeps its original one as its source revision.
//
// Without options.Prefix it fails with client.ErrConditionFailed if the range of the backup
// holds a key. To complete an interrupted restore, repeat it with an empty Prefix.
func Restore(ctx context.Context, store *client.Client, directory string, options RestoreOptions) (result RestoreResult, err error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return result, err
	}
	keys := manifest.getRange()
	if options.Prefix != nil {
		if keys = keys.Intersect(client.Prefix(*options.Prefix)); keys.IsEmpty() {
			return result, newInvalidError("prefix %q is outside the backup, which holds the keys from %q to %q", *options.Prefix, manifest.Start, manifest.End)
		}
	} else if err := requireEmptyRange(ctx, store, keys); err != nil {
		return result, err
	}
	var sample keySample
	selections, err := checkFiles(ctx, directory, manifest, keys, &sample, options.ReportProgress)
	if err != nil {
		return result, err
	}
	if options.Prefix == nil && !options.SkipRules {
		// Rules come first, so that no split separates a key group and rows arrive in their region.
		if result.MissingRegions, err = restoreRules(ctx, store, manifest.Rules); err != nil {
			return result, fmt.Errorf("restore the placement rules: %w", err)
		}
	}
	presplitCells(ctx, store, keys, &sample)
	selections = slices.DeleteFunc(selections, func(selected fileSelection) bool { return selected.rowCount == 0 })
	var rowCount int64
	for _, selected := range selections {
		rowCount += selected.rowCount
	}
	writeOptions := WriteOptions{KeepExisting: !options.Overwrite, RowsPerSecond: options.RowsPerSecond, ReportProgress: options.ReportProgress}
	result.WriteResult, err = writeRuns(ctx, store, keys, writeOptions, manifest.HighestRevision, rowCount, func(output *writer) error {
		// Workers start far apart, so that they write to different cells.
		var group errgroup.Group
		for share := range slices.Chunk(selections, len(selections)/workerCount+1) {
			group.Go(func() error { return writeFiles(output, directory, share) })
		}
		return group.Wait()
	})
	return result, err
}

func writeFiles(output *writer, directory string, selections []fileSelection) error {
	for _, selected := range selections {
		// The file is verified again, because it may have changed since the first pass.
		content, err := readFile(directory, selected.file, nil)
		if err == nil {
			err = output.writeRun(content[selected.startOffset:selected.endOffset])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VerifyBackup checks the manifest and every file of the backup in directory.
func VerifyBackup(ctx context.Context, directory string, reportProgress ProgressFunc) (*Manifest, error) {
	manifest, err := readManifest(directory)
	if err == nil {
		_, err = checkFiles(ctx, directory, manifest, manifest.getRange(), new(keySample), reportProgress)
	}
	return manifest, err
}

// fileSelection is the part of a file that holds the rows of a range.
type fileSelection struct {
	file                   File
	startOffset, endOffset int
	rowCount               int64
}

// checkFiles verifies every file of manifest, finds the rows of keys in each, and adds them to sample.
func checkFiles(ctx context.Context, directory string, manifest *Manifest, keys client.Range, sample *keySample, reportProgress ProgressFunc) ([]fileSelection, error) {
	checkedCount, stopPhase := reportProgress.startPhase(PhaseChecking, manifest.RowCount)
	defer stopPhase()
	selections := make([]fileSelection, len(manifest.Files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for index, file := range manifest.Files {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			buffer := fileBufferPool.Get().(*[]byte)
			defer fileBufferPool.Put(buffer)
			content, err := readFile(directory, file, *buffer)
			if err != nil {
				return err
			}
			if selections[index], err = selectRows(file, content, keys, manifest.HighestRevision, sample); err != nil {
				return newInvalidError("backup %s is damaged: %s: %v", directory, file.Name, err)
			}
			checkedCount.Add(file.RowCount)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if checkedCount.Load() != manifest.RowCount {
		return nil, newInvalidError("backup %s is damaged: its files have %d rows; expected %d", directory, checkedCount.Load(), manifest.RowCount)
	}
	return selections, nil
}

// selectRows validates the rows in content, which belongs to file, and finds those of keys.
func selectRows(file File, content []byte, keys client.Range, highestRevision int64, sample *keySample) (fileSelection, error) {
	selected := fileSelection{file: file}
	var previousKey []byte
	var rowCount int64
	var sampler rowSampler
	rows := cutlinev1.NewRowReader(content)
	for ; rows.ReadRow(); rowCount++ {
		row, endOffset := &rows.Row, len(content)-len(rows.GetRemainder())
		if err := cutlinev1.ValidateRow(row.Key, row.Value); err != nil {
			return selected, fmt.Errorf("row %d: %w", rowCount, err)
		}
		if bytes.Compare(row.Key, previousKey) <= 0 || row.SourceRevision < 0 || row.SourceRevision > highestRevision {
			return selected, fmt.Errorf("row %d, with key %q and revision %d, is out of order", rowCount, row.Key, row.SourceRevision)
		}
		if previousKey = row.Key; string(row.Key) < keys.Start {
			selected.startOffset = endOffset
		} else if keys.End == "" || string(row.Key) < keys.End {
			selected.endOffset, selected.rowCount = endOffset, selected.rowCount+1
			sampler.addRow(row.Key, row.Value)
		}
	}
	sample.addKeys(sampler.keys)
	if rows.Err() == nil && rowCount != file.RowCount {
		return selected, fmt.Errorf("it has %d rows; expected %d", rowCount, file.RowCount)
	}
	return selected, rows.Err()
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
