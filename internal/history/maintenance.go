package history

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/checkpoint"
)

// maxJobsPerCall bounds Maintain, whose work concurrent flushes could prolong forever.
const maxJobsPerCall = 32

// NeedsMaintenance reports whether Maintain has work to do.
func (h *History) NeedsMaintenance(floor int64, pinned []int64) bool {
	return h.planJob(h.layout.Load(), floor, pinned) != nil
}

// Maintain merges small deltas, writes bases, and drops the files that no position
// at or above floor and none of the sorted pinned positions needs. Only one call
// may run at a time. After an error every retained position is still readable.
func (h *History) Maintain(floor int64, pinned []int64) error {
	for range maxJobsPerCall {
		if hasRun, err := h.runNextJob(floor, pinned); err != nil {
			return fmt.Errorf("maintain history %v at floor %d: %w", h.config.Range, floor, err)
		} else if !hasRun {
			break
		}
	}
	return nil
}

func (h *History) runNextJob(floor int64, pinned []int64) (hasRun bool, err error) {
	if err := h.prepareWrite(); err != nil {
		return false, err
	}
	version := h.config.Store.Acquire()
	defer version.Release()
	files, err := decodeLayout(version.Manifest, h.layout.Load())
	if err != nil {
		return false, err
	}
	next := h.planJob(files, floor, pinned)
	if next == nil {
		return false, nil
	}
	var added []checkpoint.File
	if len(next.inputs) > 0 {
		file, err := h.writeFile(next.output, h.GetStoredRange(), listFileSources(version, next.inputs))
		if err != nil {
			return false, err
		}
		added = append(added, file)
	}
	// Concurrent flushes only add deltas after the head, so the plan is still valid.
	return true, h.updateManifest(func(manifest *checkpoint.Manifest) {
		manifest.Files = append(slices.DeleteFunc(manifest.Files, func(listed checkpoint.File) bool {
			return slices.ContainsFunc(next.obsolete, func(file *tableFile) bool { return file.number == listed.Number })
		}), added...)
	})
}
