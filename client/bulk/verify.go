package bulk

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// VerifyBackup checks the manifest and every file of the backup in directory and of the backups on which it
// is based, and the digest of the rows that they give together.
func VerifyBackup(ctx context.Context, directory string, reportProgress ProgressFunc) (*Manifest, error) {
	backups, err := readChain(ctx, directory)
	if err != nil {
		return nil, err
	}
	check := chainCheck{backups: backups, keys: backups[0].getRange()}
	return backups[0], check.checkChain(ctx, reportProgress)
}

// chainCheck verifies a chain, and measures the rows of keys in it.
type chainCheck struct {
	backups chain
	keys    client.Range
	sample  keySample
	// selectedCount is the number of rows of keys in the snapshot.
	selectedCount atomic.Int64
	// storedRows sums the rows of all files. Only for a full backup are those the rows of the snapshot.
	storedRows rowDigestTotal
}

func (c *chainCheck) checkChain(ctx context.Context, reportProgress ProgressFunc) error {
	var storedCount int64
	for _, manifest := range c.backups {
		rowCount, _ := manifest.MeasureFiles()
		storedCount += rowCount
	}
	checkedCount, stopPhase := reportProgress.startPhase(PhaseChecking, storedCount)
	defer stopPhase()
	for _, manifest := range c.backups {
		if err := c.checkBackup(ctx, manifest, checkedCount); err != nil {
			return err
		}
	}
	if len(c.backups) == 1 {
		return c.storedRows.checkManifest(c.backups[0])
	}
	return c.checkSnapshot(ctx)
}

// checkBackup verifies the files of one backup.
func (c *chainCheck) checkBackup(ctx context.Context, manifest *Manifest, checkedCount *atomic.Int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for index := range manifest.Files {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			defer checkedCount.Add(manifest.Files[index].RowCount)
			return c.checkFile(manifest, &manifest.Files[index])
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var previousKey []byte
	for _, file := range manifest.Files {
		if bytes.Compare(file.FirstKey, previousKey) <= 0 {
			return newInvalidError("backup %s is damaged: %s is out of order", manifest.directory, file.Name)
		}
		if keys := manifest.getRange(); !keys.Contains(string(file.FirstKey)) || !keys.Contains(string(file.LastKey)) {
			return newInvalidError("backup %s is damaged: %s has keys outside the range from %q to %q",
				manifest.directory, file.Name, keys.Start, keys.End)
		}
		previousKey = file.LastKey
	}
	if rowCount, _ := manifest.MeasureFiles(); manifest.Parent == nil && rowCount != manifest.RowCount {
		return newInvalidError("backup %s is damaged: its files have %d rows; expected %d",
			manifest.directory, rowCount, manifest.RowCount)
	}
	return nil
}

// checkFile verifies file, an element of manifest.Files. It adds the keys that format 1 omits.
func (c *chainCheck) checkFile(manifest *Manifest, file *File) error {
	content, err := readFile(manifest.directory, *file)
	if err != nil {
		return err
	}
	found, err := c.checkRows(content, manifest.HighestRevision)
	if manifest.FormatVersion == 1 {
		file.FirstKey, file.LastKey = found.FirstKey, found.LastKey
	}
	switch {
	case err != nil:
	case found.RowCount != file.RowCount:
		err = fmt.Errorf("it has %d rows; expected %d", found.RowCount, file.RowCount)
	case !bytes.Equal(found.FirstKey, file.FirstKey) || !bytes.Equal(found.LastKey, file.LastKey):
		err = fmt.Errorf("its keys are %q to %q; expected %q to %q",
			found.FirstKey, found.LastKey, file.FirstKey, file.LastKey)
	default:
		return nil
	}
	return newInvalidError("backup %s is damaged: %s: %v", manifest.directory, file.Name, err)
}

// checkRows validates the rows in content, and returns their number and their first and last key.
func (c *chainCheck) checkRows(content []byte, highestRevision int64) (found File, _ error) {
	var sampler rowSampler
	var selectedCount int64
	var digest rowDigest
	cursor := runCursor{rows: cutlinev1.NewRowReader(content)}
	for ; cursor.readRow(); found.RowCount++ {
		row := &cursor.rows.Row
		digest.addRow(cursor.encodedRow)
		if err := cutlinev1.ValidateRow(row.Key, row.Value); err != nil {
			return found, fmt.Errorf("row %d: %w", found.RowCount, err)
		}
		hasValidRevision := row.SourceRevision >= 0 && row.SourceRevision <= highestRevision
		if bytes.Compare(row.Key, found.LastKey) <= 0 || !hasValidRevision {
			return found, fmt.Errorf("row %d, with key %q and revision %d, is out of order",
				found.RowCount, row.Key, row.SourceRevision)
		}
		if found.RowCount == 0 {
			found.FirstKey = bytes.Clone(row.Key)
		}
		found.LastKey = row.Key
		if string(row.Key) >= c.keys.Start && (c.keys.End == "" || string(row.Key) < c.keys.End) {
			selectedCount++
			sampler.addRow(row.Key, row.Value)
		}
	}
	found.LastKey = bytes.Clone(found.LastKey)
	c.sample.addKeys(sampler.keys)
	c.selectedCount.Add(selectedCount)
	c.storedRows.addPart(digest)
	return found, cursor.rows.Err()
}

// checkSnapshot requires that the backups together give the rows that the newest one has read from its cluster.
func (c *chainCheck) checkSnapshot(ctx context.Context) error {
	newest := c.backups[0]
	var total rowDigestTotal
	c.selectedCount.Store(0)
	group, ctx := errgroup.WithContext(ctx)
	for _, part := range c.backups.divideRange(newest.getRange()) {
		group.Go(func() error {
			var selectedCount int64
			var digest rowDigest
			rows := c.backups.newReader(part)
			for rows.readRow() && ctx.Err() == nil {
				digest.addRow(rows.encodedRow)
				if c.keys.Contains(string(rows.key)) {
					selectedCount++
				}
			}
			total.addPart(digest)
			c.selectedCount.Add(selectedCount)
			return cmp.Or(rows.err, ctx.Err())
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return total.checkManifest(newest)
}
