package auditlog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/root/cutlog"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// A corrupt file fails every copy of its checkpoint, and only an intact copy of a peer can repair it. A replica without
// such a peer therefore replaces it by a damaged file, which has the same bytes and a valid checksum. Reads report its
// records as a gap, and it expires like any other.

// damagedPrefix replaces the marker in the description of a damaged file. No summary starts with that padded varint.
var damagedPrefix = []byte{cutlog.AttachedFileMarker, 0x80, 0}

func isDamaged(file checkpoint.File) bool { return bytes.HasPrefix(file.Description, damagedPrefix) }

// getEncodedSummary requires cutlog.IsAttachedFile.
func getEncodedSummary(file checkpoint.File) []byte {
	if isDamaged(file) {
		return file.Description[len(damagedPrefix):]
	}
	return file.Description[1:]
}

// replaceCorruptFiles verifies files, and replaces each corrupt element by a damaged file. It returns the new files, even
// with an error.
func replaceCorruptFiles(store *checkpoint.Store, files []checkpoint.File) (written []checkpoint.File, _ error) {
	version := store.Acquire()
	defer version.Release()
	for index, file := range files {
		err := version.VerifyFile(file.Number)
		if errors.Is(err, codec.ErrCorrupt) {
			if files[index], err = writeDamagedFile(store, version, file); err == nil {
				written = append(written, files[index])
			}
		}
		if err != nil {
			return written, fmt.Errorf("verify audit log file %d: %w", file.Number, err)
		}
	}
	return written, nil
}

func writeDamagedFile(store *checkpoint.Store, version *checkpoint.Version, corrupt checkpoint.File) (checkpoint.File, error) {
	// The missing part of a truncated or deleted file stays zero.
	content := make([]byte, corrupt.Size)
	if err := version.ReadFileAt(corrupt.Number, content, 0); err != nil && !errors.Is(err, codec.ErrCorrupt) {
		return checkpoint.File{}, err
	}
	writer, err := store.CreateFile()
	if err != nil {
		return checkpoint.File{}, err
	}
	defer writer.Abort()
	if _, err := writer.Write(content); err != nil {
		return checkpoint.File{}, err
	}
	return writer.Finish(slices.Concat(damagedPrefix, getEncodedSummary(corrupt)))
}
