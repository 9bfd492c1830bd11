package history

import (
	"errors"
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// maxJobsPerCall bounds Maintain, whose work concurrent flushes could prolong forever.
const maxJobsPerCall = 32

// Maintain merges small deltas, writes bases, and drops the versions that retention does
// not need. Only one call may run at a time. After an error every retained position is
// still readable.
func (h *History) Maintain(retention *cut.Retention) error {
	h.lastRetention.Store(retention)
	if h.rangeSizes == nil {
		h.rangeSizes = map[uint64]*rangeSize{}
	}
	for range maxJobsPerCall {
		hasRun, err := h.runNextJob(retention, false)
		lacksSpace := filesystem.IsNoSpace(err) || errors.Is(err, checkpoint.ErrInsufficientSpace)
		if lacksSpace && h.newPlanner(h.layout.Load(), retention).planFullDiskJob() != nil {
			err = h.config.Store.RunWithBallast(func() (err error) {
				hasRun, err = h.runNextJob(retention, true)
				return err
			})
		}
		if err != nil {
			return fmt.Errorf("maintain history %v at root index %d: %w", h.GetStoredRange(), retention.RootIndex, err)
		} else if !hasRun {
			break
		}
	}
	return nil
}

func (h *History) runNextJob(retention *cut.Retention, isDiskFull bool) (hasRun bool, err error) {
	if err := h.prepareWrite(); err != nil {
		return false, err
	}
	version := h.config.Store.Acquire()
	defer version.Release()
	files, err := decodeLayout(version.Manifest, h.layout.Load())
	if err != nil {
		return false, err
	}
	var next *job
	if p := h.newPlanner(files, retention); isDiskFull {
		next = p.planFullDiskJob()
	} else if next = p.planJob(); next == nil {
		next, err = p.planForeignKeyRemoval(version, retention.GetFloor(keyspace.Range{}), h.rangeSizes)
	} else if err := h.checkJobSpace(next); err != nil {
		return false, err
	}
	if next == nil {
		return false, err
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

// checkJobSpace keeps a merge of deltas that cannot fit from taking the last free blocks from the flushes, at each
// attempt. A base is always attempted, because it may be far smaller than its inputs, and may free their space.
func (h *History) checkJobSpace(next *job) error {
	if next.output.isBase || h.config.IsSpaceLow == nil || !h.config.IsSpaceLow() {
		return nil
	}
	var outputBytes int64
	for _, input := range next.inputs {
		for _, file := range input.listFiles() {
			outputBytes += file.size
		}
	}
	return h.config.Store.CheckSpace(outputBytes)
}
