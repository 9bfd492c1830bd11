package history

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// verifyRecentFiles verifies the files that a restart reads, and the newest others up to
// Config.OpenVerifyBytes. It leaves the rest to VerifyNextFile, so the time of a restart
// does not grow with the retention. Reads verify each block in any case.
func (h *History) verifyRecentFiles(version *checkpoint.Version, files *layout) error {
	if files.stateFile != nil {
		if err := version.VerifyFile(files.stateFile.Number); err != nil {
			return err
		}
	}
	head, _ := files.findHeadChain()
	remainingBytes, tables := h.config.OpenVerifyBytes, slices.Concat(files.bases, files.deltas)
	slices.SortStableFunc(tables, func(left, right *tableFile) int { return cmp.Compare(right.revision, left.revision) })
	for _, file := range tables {
		if !head.containsFile(file) {
			if remainingBytes -= file.size; remainingBytes < 0 {
				h.unverified = append(h.unverified, file.number)
				continue
			}
		}
		if err := version.VerifyFile(file.number); err != nil {
			return err
		}
	}
	return nil
}

// VerifyNextFile verifies one of the files that Open has skipped, and returns its size, or
// 0 if none remains. The following calls then make a pass over all files.
// Only one call may run at a time. Damage wraps codec.ErrCorrupt. After an unreadable block, the next call verifies the same file.
func (h *History) VerifyNextFile() (int64, error) {
	version := h.config.Store.Acquire()
	defer version.Release()
	for len(h.unverified) > 0 && !h.isClosed.Load() {
		file, isListed := version.FindFile(h.unverified[0])
		var err error
		if isListed {
			if err = version.VerifyFile(file.Number); filesystem.IsUnreadable(err) {
				return 0, err
			}
		}
		if h.unverified = h.unverified[1:]; isListed {
			return file.Size, err
		}
	}
	for _, file := range version.Manifest.Files {
		h.unverified = append(h.unverified, file.Number)
	}
	return 0, nil
}

// GetFileUsage returns the number and the total size of the bases and deltas.
func (h *History) GetFileUsage() (fileCount int, size int64) {
	files := h.layout.Load()
	return len(files.bases) + len(files.deltas), files.size
}
