package bulk

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/platform/objectstore"
)

// A backup is a directory with data files, a manifest and the checksum of the manifest. A data file
// is an encoded cutlinev1.RowBatch of any length, whose rows have a source revision and, from format 2
// on, a version, a principal, and their deadline or lease. The checksum file is written last, so a
// backup without it is incomplete.
//
// The files of an incremental backup hold only the rows that differ from its parent. A row without
// a source revision marks a deleted key.
const (
	backupFormatVersion = 2
	manifestName        = "manifest.json"
	checksumName        = "manifest.sha256"
	// targetFileBytes is the size at which a data file ends. Restore holds whole files in memory.
	targetFileBytes = 8 << 20
	// Restore holds a file of each backup of a chain at once, so those of incremental ones are smaller.
	targetIncrementalFileBytes = 1 << 20
	maxFileBytes               = 2 * targetFileBytes
	maxManifestBytes           = 1 << 34
)

// Manifest describes a backup.
type Manifest struct {
	FormatVersion int `json:"format_version"`
	// ClusterID names the source. a30d092 and earlier releases omit it.
	ClusterID string `json:"cluster_id,omitempty"`
	// CutOffset is the RestoreStatus.cut_offset of the source.
	CutOffset uint64 `json:"cut_offset,omitempty"`
	// The backup holds the rows of [Start, End) at Cut, or as of AsOf.
	Cut   uint64 `json:"cut,omitempty"`
	AsOf  int64  `json:"as_of,omitempty"`
	Start []byte `json:"start"`
	End   []byte `json:"end"`
	// RowCount and Digest cover all rows of the snapshot, those of Parent too. Digest is the sum of the
	// xxh3 hashes of the encoded rows.
	RowCount int64  `json:"row_count"`
	Digest   uint64 `json:"digest,string,omitempty"`
	// Parent is nil unless the backup is incremental.
	Parent *Parent `json:"parent,omitempty"`
	// CompleteThrough is the time up to which the backup has every write. A lagging cell lowers it.
	CompleteThrough int64 `json:"complete_through"`
	// HighestRevision is that of the newest row.
	HighestRevision int64 `json:"highest_revision"`
	Settings
	// IsIncomplete is set if Omissions names something that the source has, and that its author may see.
	IsIncomplete bool `json:"is_incomplete,omitempty"`
	// Leases holds the leases of all rows of the snapshot. A backup of all keys also has those without rows.
	Leases []Lease `json:"leases,omitempty"`
	// Files are in key order.
	Files []File `json:"files"`

	// These are set when the manifest is read. checksum is that of its file.
	directory *backupDirectory
	checksum  string
	// loadingPrefixes holds those of the namespaces that were not yet open. It is set while the backup is written.
	loadingPrefixes []string
}

// addLoss adds an omission that makes the backup incomplete.
func (m *Manifest) addLoss(format string, arguments ...any) {
	m.Omissions = append(m.Omissions, fmt.Sprintf(format, arguments...))
	m.IsIncomplete = true
}

// Parent identifies the backup on which an incremental one is based.
type Parent struct {
	// Directory is relative to that of the incremental backup, so both can move together.
	Directory      string `json:"directory"`
	ManifestSHA256 string `json:"manifest_sha256"`
}

// File describes a data file.
type File struct {
	Name      string `json:"name"`
	SizeBytes int64  `json:"size_bytes"`
	SHA256    string `json:"sha256"`
	RowCount  int64  `json:"row_count"`
	// Format 1 omits the keys of the first and the last row.
	FirstKey []byte `json:"first_key,omitempty"`
	LastKey  []byte `json:"last_key,omitempty"`
}

// MeasureFiles returns the number of rows and deletions in the data files, and the size of those files.
func (m *Manifest) MeasureFiles() (rowCount, sizeBytes int64) {
	for _, file := range m.Files {
		rowCount += file.RowCount
		sizeBytes += file.SizeBytes
	}
	return rowCount, sizeBytes
}

// GetSnapshot returns the cut or the time that the backup holds.
func (m *Manifest) GetSnapshot() client.Snapshot {
	if m.AsOf != 0 {
		return client.AsOf(m.AsOf)
	}
	return client.AtCut(m.Cut)
}

func (m *Manifest) getRange() client.Range { return client.Between(string(m.Start), string(m.End)) }

func computeChecksum(content []byte) string {
	sum := sha256.Sum256(content)
	return hex.EncodeToString(sum[:])
}

// formatChecksumFile uses the format of sha256sum.
func formatChecksumFile(manifest []byte) []byte {
	return fmt.Appendf(nil, "%s  %s\n", computeChecksum(manifest), manifestName)
}

// writeManifest completes the backup in directory, whose data files are synced.
func writeManifest(directory *backupDirectory, manifest *Manifest) error {
	content, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	content = append(content, '\n')
	if err := directory.createFile(manifestName, content); err != nil {
		return err
	}
	if err = directory.createFile(checksumName, formatChecksumFile(content)); err != nil {
		// The failed write may have taken effect.
		directory.removeFiles([]File{{Name: checksumName}, {Name: manifestName}})
	}
	return err
}

func readManifest(directory *backupDirectory) (*Manifest, error) {
	var content []byte
	checksum, err := directory.store.Get(directory.ctx, checksumName, 0, maxManifestBytes)
	if err == nil {
		content, err = directory.store.Get(directory.ctx, manifestName, 0, maxManifestBytes)
	}
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		return nil, newInvalidError("%s is not a complete backup: it was interrupted, or is no backup (%v)", directory, err)
	case err != nil:
		return nil, directory.convertError(err)
	case !bytes.Equal(checksum, formatChecksumFile(content)):
		return nil, newInvalidError("backup %s is damaged: %s does not match the checksum in %s", directory, manifestName, checksumName)
	}
	manifest := &Manifest{directory: directory, checksum: computeChecksum(content)}
	// A manifest of another version may have other types, so the version is reported first.
	err = json.Unmarshal(content, manifest)
	if manifest.FormatVersion > backupFormatVersion {
		return nil, newInvalidError("backup %s has format version %d; this release reads version %d, so use a newer one", directory, manifest.FormatVersion, backupFormatVersion)
	}
	if err != nil {
		return nil, newInvalidError("backup %s is damaged: %s: %v", directory, manifestName, err)
	}
	return manifest, nil
}

// readFile returns the verified content of a data file.
func readFile(directory *backupDirectory, description File) ([]byte, error) {
	if !filepath.IsLocal(description.Name) || description.SizeBytes < 0 || description.SizeBytes > maxFileBytes {
		return nil, newInvalidError("backup %s is damaged: %s lists file %q with %d bytes", directory, manifestName, description.Name, description.SizeBytes)
	}
	content, err := directory.store.Get(directory.ctx, description.Name, 0, maxFileBytes+1)
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		return nil, newInvalidError("backup %s is damaged: %v", directory, err)
	case err != nil:
		return nil, directory.convertError(err)
	case int64(len(content)) != description.SizeBytes:
		return nil, newInvalidError("backup %s is damaged: %s has %d bytes; expected %d", directory, description.Name, len(content), description.SizeBytes)
	}
	if checksum := computeChecksum(content); checksum != description.SHA256 {
		return nil, newInvalidError("backup %s is damaged: %s has checksum %s; expected %s", directory, description.Name, checksum, description.SHA256)
	}
	return content, nil
}
