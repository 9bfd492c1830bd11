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
	gapErr := h.dropExpiredGap(retention)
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
	return gapErr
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
	} else if next, err = h.planFittingJob(p); next == nil && err == nil {
		next, err = p.planForeignKeyRemoval(version, retention.GetFloor(keyspace.Range{}), h.rangeSizes)
	}
	if next == nil {
		return false, err
	}
	var added []checkpoint.File
	if len(next.inputs) > 0 {
		listSources := files.absorbed.listFileSources
		if h.bypassesCache.Load() {
			listSources = files.absorbed.listUncachedSources
		}
		parts := make([]filePart, len(next.inputs))
		for index, input := range next.inputs {
			parts[index] = filePart{keys: input.keys, sources: listSources(version, input.listFiles())}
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

// planFittingJob is planJob without a base at the head or a merge of deltas that cannot fit, which would take the
// last free blocks from the flushes at each attempt. If only such a job is due, it returns the error of checkJobSpace.
func (h *History) planFittingJob(p *planner) (*job, error) {
	next := p.planJob()
	err := h.checkJobSpace(p, next)
	if err == nil {
		return next, nil
	}
	p.skipsHeadBase = true
	if next = p.planJob(); next != nil && h.checkJobSpace(p, next) == nil {
		return next, nil
	}
	return nil, err
}

// checkJobSpace applies only while space is low, because its estimate may be too high. For the same reason it
// accepts any base at or below the floor, which frees the space of its inputs.
func (h *History) checkJobSpace(p *planner, next *job) error {
	if next == nil || next.output.isBase && next.output.revision <= p.highestFloor || h.config.IsSpaceLow == nil || !h.config.IsSpaceLow() {
		return nil
	}
	var outputBytes int64
	for _, input := range next.inputs {
		for _, file := range input.listFiles() {
			outputBytes += file.size
		}
	}
	if next.output.isBase {
		outputBytes = min(outputBytes, p.liveBytes)
	}
	return h.config.Store.CheckSpace(outputBytes)
}
