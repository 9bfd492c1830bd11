package cutlog

import (
	"slices"

	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// AttachedFileMarker starts the description of a file that another package keeps in the checkpoint of the log. It is
// above every level of a file of cuts. A manifest lists the attached files last.
const AttachedFileMarker = 0x7f

// AttachFunc returns the attached files of the next manifest, given those of the present one. It runs on a worker.
type AttachFunc func(listed []checkpoint.File) ([]checkpoint.File, error)

// IsAttachedFile reports whether the description of file starts with AttachedFileMarker.
func IsAttachedFile(file checkpoint.File) bool {
	return len(file.Description) > 0 && file.Description[0] == AttachedFileMarker
}

// SplitFiles divides the files of a manifest. The results alias files.
func SplitFiles(files []checkpoint.File) (cutFiles, attachedFiles []checkpoint.File) {
	index := slices.IndexFunc(files, IsAttachedFile)
	if index < 0 {
		return files, nil
	}
	return files[:index:index], files[index:]
}

// updateAttachedFiles returns the result of attach, or the present files if that is nil. Only a checkpoint changes them.
func updateAttachedFiles(store *checkpoint.Store, attach AttachFunc) ([]checkpoint.File, error) {
	version := store.Acquire()
	defer version.Release()
	_, listed := SplitFiles(version.Manifest.Files)
	if attach == nil {
		return listed, nil
	}
	return attach(listed)
}
