package bulk

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/muralto/cutline/client"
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
	directory, checksum string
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

// writeNewFile creates path with content, and syncs it. After a failure, path is as before.
func writeNewFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = cmp.Or(err, file.Sync(), file.Close()); err != nil {
		_ = os.Remove(path) // A file that remains is harmless without the checksum file.
	}
	return err
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return cmp.Or(directory.Sync(), directory.Close())
}

// writeManifest completes the backup in directory, whose data files are synced.
func writeManifest(directory string, manifest *Manifest) error {
	content, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	content = append(content, '\n')
	if err := writeNewFile(filepath.Join(directory, manifestName), content); err != nil {
		return err
	}
	created := []File{{Name: manifestName}}
	if err = syncDirectory(directory); err == nil {
		err = writeNewFile(filepath.Join(directory, checksumName), formatChecksumFile(content))
	}
	if err == nil {
		created = slices.Insert(created, 0, File{Name: checksumName})
		err = cmp.Or(syncDirectory(directory), syncDirectory(filepath.Join(directory, "..")))
	}
	if err != nil {
		removeFiles(directory, created)
	}
	return err
}

func readManifest(directory string) (*Manifest, error) {
	if _, err := os.Stat(directory); err != nil {
		return nil, newInvalidError("%v", err)
	}
	checksum, checksumErr := os.ReadFile(filepath.Join(directory, checksumName))
	content, err := os.ReadFile(filepath.Join(directory, manifestName))
	switch err = cmp.Or(checksumErr, err); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, newInvalidError("%s is not a complete backup: it was interrupted, or is no backup (%v)", directory, err)
	case err != nil:
		return nil, newInvalidError("%v", err)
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

// readFile returns the verified content of a data file, in buffer if that is large enough.
func readFile(directory string, description File, buffer []byte) ([]byte, error) {
	if !filepath.IsLocal(description.Name) || description.SizeBytes < 0 || description.SizeBytes > maxFileBytes {
		return nil, newInvalidError("backup %s is damaged: %s lists file %q with %d bytes", directory, manifestName, description.Name, description.SizeBytes)
	}
	file, err := os.Open(filepath.Join(directory, description.Name))
	if err != nil {
		return nil, newInvalidError("backup %s is damaged: %v", directory, err)
	}
	defer file.Close() //nolint:errcheck // The file is only read.
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if information.Size() != description.SizeBytes {
		return nil, newInvalidError("backup %s is damaged: %s has %d bytes; expected %d", directory, description.Name, information.Size(), description.SizeBytes)
	}
	content := append(buffer[:0], make([]byte, description.SizeBytes)...)
	if _, err := file.ReadAt(content, 0); err != nil {
		return nil, err
	}
	if checksum := computeChecksum(content); checksum != description.SHA256 {
		return nil, newInvalidError("backup %s is damaged: %s has checksum %s; expected %s", directory, description.Name, checksum, description.SHA256)
	}
	return content, nil
}
