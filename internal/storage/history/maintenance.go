package history

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// maxJobsPerCall bounds Maintain, whose work concurrent flushes could prolong forever.
const maxJobsPerCall = 32

// Maintain merges small deltas, writes bases, and drops the versions that retention does
// not need. Only one call may run at a time. After an error every retained position is
// still readable.
func (h *History) Maintain(retention *cut.Retention) error {
	for range maxJobsPerCall {
		if hasRun, err := h.runNextJob(retention); err != nil {
			return fmt.Errorf("maintain history %v at root index %d: %w", h.GetStoredRange(), retention.RootIndex, err)
		} else if !hasRun {
			break
		}
	}
	return nil
}

func (h *History) runNextJob(retention *cut.Retention) (hasRun bool, err error) {
	if err := h.prepareWrite(); err != nil {
		return false, err
	}
	version := h.config.Store.Acquire()
	defer version.Release()
	files, err := decodeLayout(version.Manifest, h.layout.Load())
	if err != nil {
		return false, err
	}
	next := h.newPlanner(files, retention).planJob()
	if next == nil {
		return false, nil
	}
	var added []checkpoint.File
	if len(next.inputs) > 0 {
		parts := make([]filePart, len(next.inputs))
		for index, input := range next.inputs {
			parts[index] = filePart{keys: input.keys, sources: listFileSources(version, input.listFiles())}
		}
		file, err := h.writeFile(next.output, parts...)
		if err != nil {
			return false, err
		}
		added = append(added, file)
	}
	isObsolete := make(map[uint64]bool, len(next.obsolete))
	for _, file := range next.obsolete {
		isObsolete[file.number] = true
	}
	// Concurrent flushes only add deltas after the head, so the plan is still valid.
	return true, h.updateManifest(func(manifest *checkpoint.Manifest) {
		// Under version 4, an older release would take the new file for damage and discard the replica.
		manifest.State = upgradeState(manifest.State)
		manifest.Files = append(slices.DeleteFunc(manifest.Files, func(listed checkpoint.File) bool { return isObsolete[listed.Number] }), added...)
	})
}
