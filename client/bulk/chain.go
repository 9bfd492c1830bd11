package bulk

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sort"
	"unicode/utf8"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// maxChainLength bounds the files that a reader of a chain holds, and its comparisons for each row.
const maxChainLength = 64

// chain holds a backup, followed by its ancestors. The last one is a full backup.
type chain []*Manifest

// readChain reads the manifests of the backup in directoryName and of its ancestors.
func readChain(ctx context.Context, directoryName string) (chain, error) {
	directory, err := openDirectory(ctx, directoryName)
	if err != nil {
		return nil, err
	}
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	backups := chain{manifest}
	for manifest.Parent != nil {
		manifest, err = readParent(manifest)
		if err != nil {
			return nil, err
		}
		backups = append(backups, manifest)
	}
	return backups, nil
}

// readParent returns the manifest of the parent of child. Its checksum also excludes a cycle.
func readParent(child *Manifest) (*Manifest, error) {
	location := child.directory.location
	location.Path = filepath.Join(location.Path, filepath.FromSlash(child.Parent.Directory))
	directory, err := openLocation(child.directory.ctx, location)
	if err != nil {
		return nil, err
	}
	parent, err := readManifest(directory)
	if err != nil {
		return nil, fmt.Errorf("read the parent of backup %s: %w", child.directory, err)
	}
	if parent.checksum != child.Parent.ManifestSHA256 {
		return nil, newInvalidError("backup %s is not the parent of backup %s: its %s has checksum %s; expected %s",
			parent.directory, child.directory, manifestName, parent.checksum, child.Parent.ManifestSHA256)
	}
	return parent, nil
}

// describeParent returns the Parent with which a backup in directory continues c.
func (c chain) describeParent(directory *backupDirectory) (*Parent, error) {
	if directory.location.Bucket != c[0].directory.location.Bucket {
		return nil, newInvalidError("backup %s and its parent %s must be in one bucket, or both be local", directory, c[0].directory)
	}
	relativePath, err := filepath.Rel(directory.location.Path, c[0].directory.location.Path)
	if !utf8.ValidString(relativePath) {
		return nil, newInvalidError("the path %q to the earlier backup is not UTF-8, so a manifest cannot store it; rename it", relativePath)
	}
	return &Parent{Directory: filepath.ToSlash(relativePath), ManifestSHA256: c[0].checksum}, err
}

// divideRange divides keys into at most workerCount parts with similar numbers of bytes in the files of c.
func (c chain) divideRange(keys client.Range) (parts []client.Range) {
	var files []File
	var totalBytes, passedBytes int64
	for _, manifest := range c {
		for _, file := range selectFiles(manifest, keys) {
			files = append(files, file)
			totalBytes += file.SizeBytes
		}
	}
	slices.SortFunc(files, func(left, right File) int { return bytes.Compare(left.FirstKey, right.FirstKey) })
	for _, file := range files {
		isPartFull := passedBytes*workerCount >= totalBytes*int64(len(parts)+1)
		if boundary := string(file.FirstKey); isPartFull && boundary > keys.Start {
			parts = append(parts, client.Between(keys.Start, boundary))
			keys.Start = boundary
		}
		passedBytes += file.SizeBytes
	}
	return append(parts, keys)
}

// selectFiles returns the files of manifest that may have rows of keys.
func selectFiles(manifest *Manifest, keys client.Range) []File {
	files := manifest.Files
	files = files[sort.Search(len(files), func(index int) bool { return string(files[index].LastKey) >= keys.Start }):]
	isAfterEnd := func(index int) bool { return keys.End != "" && string(files[index].FirstKey) >= keys.End }
	return files[:sort.Search(len(files), isAfterEnd)]
}

// backupCursor is a position in the rows of one backup.
type backupCursor struct {
	runCursor
	directory   *backupDirectory
	unreadFiles []File
	hasRow      bool
}

// advanceRow moves to the next row of keys, and sets hasRow.
func (c *backupCursor) advanceRow(keys client.Range) error {
	for {
		c.hasRow = c.readRow()
		switch {
		case c.hasRow && string(c.rows.Row.Key) < keys.Start:
			continue
		case c.hasRow:
			c.hasRow = keys.End == "" || string(c.rows.Row.Key) < keys.End
			return nil
		case c.rows.Err() != nil:
			return newInvalidError("backup %s is damaged: %v", c.directory, c.rows.Err())
		case len(c.unreadFiles) == 0:
			return nil
		}
		content, err := readFile(c.directory, c.unreadFiles[0])
		if err != nil {
			return err
		}
		c.rows = cutlinev1.NewRowReader(content)
		c.unreadFiles = c.unreadFiles[1:]
	}
}

// chainReader returns the rows of the snapshot of a chain in key order. Of the rows with one key, that of
// the newest backup counts. It verifies the checksum of each file that it reads.
type chainReader struct {
	keys client.Range
	// cursors are in the order of the chain.
	cursors []*backupCursor
	// key and encodedRow describe the current row, until the next readRow. key is empty before the first.
	key, encodedRow []byte
	row             *cutlinev1.Row
	err             error
}

func (c chain) newReader(keys client.Range) *chainReader {
	reader := &chainReader{keys: keys}
	for _, manifest := range c {
		cursor := &backupCursor{directory: manifest.directory, unreadFiles: selectFiles(manifest, keys), hasRow: true}
		cursor.rows = cutlinev1.NewRowReader(nil)
		reader.cursors = append(reader.cursors, cursor)
	}
	return reader
}

// readRow advances to the next row. It returns false at the end, and after an error, which it stores in err.
func (r *chainReader) readRow() bool {
	for r.err == nil {
		var lowest *backupCursor
		for _, cursor := range r.cursors {
			if cursor.hasRow && bytes.Equal(cursor.rows.Row.Key, r.key) {
				r.err = cmp.Or(r.err, cursor.advanceRow(r.keys))
			}
			if cursor.hasRow && (lowest == nil || bytes.Compare(cursor.rows.Row.Key, lowest.rows.Row.Key) < 0) {
				lowest = cursor
			}
		}
		if lowest == nil {
			break
		}
		r.row = &lowest.rows.Row
		r.key = append(r.key[:0], r.row.Key...)
		r.encodedRow = lowest.encodedRow
		isInFullBackup := lowest == r.cursors[len(r.cursors)-1]
		if isInFullBackup || r.row.SourceRevision != 0 {
			return r.err == nil
		}
	}
	return false
}

// hasRows reports whether the snapshot of c has a row in keys.
func (c chain) hasRows(keys client.Range) (bool, error) {
	reader := c.newReader(keys)
	hasRow := reader.readRow()
	return hasRow, reader.err
}
