package cutlog

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	// Files are merged only while there are more than defaultMergeFileCount, so a window of an
	// hour never is. A cut is copied at most maxLevel times.
	defaultMergeFileCount = 256
	maxMergeInputs        = 16
	maxLevel              = 2
	// maxMergeBytes bounds the time for which a merge occupies a worker.
	maxMergeBytes = 256 << 20
)

// Checkpoint writes the cuts that are in no file, and replaces the manifest with one
// that has metadata, the result of encodeState, and the files that hold cuts at or
// above the floor. encodeState runs on a worker, and done on the loop. At most one
// checkpoint may run at a time. After an error the log is unchanged.
func (l *Log) Checkpoint(metadata checkpoint.Metadata, encodeState func() []byte, done func(error)) {
	l.CheckpointWithFiles(metadata, encodeState, nil, done)
}

// CheckpointWithFiles is Checkpoint that also replaces the attached files by the result of attach, unless that is nil.
func (l *Log) CheckpointWithFiles(metadata checkpoint.Metadata, encodeState func() []byte, attach AttachFunc, done func(error)) {
	l.sealSegment()
	captured, floorNumber := l.unwritten, l.floorNumber
	l.config.FlushWorkers.Post(func() {
		fileCount, err := writeCheckpoint(l.config.Store, captured, floorNumber, attach, checkpoint.Manifest{Metadata: metadata, State: encodeState()})
		l.config.Loop.Post(func() {
			if err == nil {
				// A new array lets the collector free the written segments.
				l.unwritten = append([]segment(nil), l.unwritten[len(captured):]...)
				l.startMerge(fileCount)
			}
			done(err)
		})
	})
}

func writeCheckpoint(
	store *checkpoint.Store, segments []segment, floorNumber uint64, attach AttachFunc, next checkpoint.Manifest,
) (fileCount int, _ error) {
	if len(segments) > 0 {
		file, err := writeFile(store, logFile{firstNumber: segments[0].firstNumber}, func(yield func(segment, error) bool) {
			for index := 0; index < len(segments) && yield(segments[index], nil); index++ {
			}
		})
		if err != nil {
			return 0, fmt.Errorf("write cut log file: %w", err)
		}
		next.Files = []checkpoint.File{file}
	}
	attachedFiles, err := updateAttachedFiles(store, attach)
	if err != nil {
		store.DiscardFiles(next.Files)
		return 0, err
	}
	err = store.Update(func(manifest *checkpoint.Manifest) {
		cutFiles, _ := SplitFiles(manifest.Files)
		// The file with the latest cut is never below the floor.
		next.Files = append(slices.DeleteFunc(cutFiles, func(listed checkpoint.File) bool {
			file, err := decodeFile(listed)
			return err == nil && file.last.Number < floorNumber
		}), next.Files...)
		*manifest, fileCount = next, len(next.Files)
		manifest.Files = append(manifest.Files, attachedFiles...)
	})
	return fileCount, err
}

// startMerge concatenates small files on a worker, so that a window of months needs hundreds
// of files, and not one for each checkpoint.
func (l *Log) startMerge(fileCount int) {
	if l.isMerging || fileCount <= l.config.MergeFileCount {
		return
	}
	l.isMerging = true
	l.config.FlushWorkers.Post(func() {
		err := mergeFiles(l.config.Store)
		l.config.Loop.Post(func() {
			if l.isMerging = false; err != nil {
				l.config.OnMergeError(fmt.Errorf("merge cut log files: %w", err))
			}
		})
	})
}

// planMerge returns the oldest full run of files of the lowest level that has one, or nil.
func planMerge(files []logFile) []logFile {
	for level := range uint64(maxLevel) {
		start := slices.IndexFunc(files, func(file logFile) bool { return file.level == level })
		if start < 0 {
			continue
		}
		size := int64(0)
		for end := start; end < len(files) && files[end].level == level; end++ {
			if size += files[end].Size; end+1-start == maxMergeInputs || size >= maxMergeBytes {
				return files[start : end+1]
			}
		}
	}
	return nil
}

func mergeFiles(store *checkpoint.Store) error {
	version := store.Acquire()
	defer version.Release()
	files, err := decodeFiles(version.Manifest)
	inputs := planMerge(files)
	if err != nil || inputs == nil {
		return err
	}
	merged, err := writeFile(store, logFile{level: inputs[0].level + 1, firstNumber: inputs[0].firstNumber}, func(yield func(segment, error) bool) {
		for index := range inputs {
			segments, err := readIndex(version, &inputs[index])
			if err != nil {
				yield(segment{}, err)
				return
			}
			for _, entry := range segments {
				if entry.data, err = readSealed(version, entry.location); !yield(entry, err) {
					return
				}
			}
		}
	})
	if err != nil {
		return err
	}
	// Concurrent checkpoints append files, and may have dropped the first inputs, or all of them.
	lastIndex := -1
	err = store.Update(func(manifest *checkpoint.Manifest) {
		lastIndex = slices.IndexFunc(manifest.Files, func(listed checkpoint.File) bool { return listed.Number == inputs[len(inputs)-1].Number })
		if lastIndex >= 0 {
			manifest.Files = slices.Replace(manifest.Files, max(0, lastIndex+1-len(inputs)), lastIndex+1, merged)
		}
	})
	if lastIndex < 0 {
		store.DiscardFiles([]checkpoint.File{merged})
	}
	return err
}
