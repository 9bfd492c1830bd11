package cutlog

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/checkpoint"
	"github.com/muralto/cutline/internal/codec"
	"github.com/muralto/cutline/internal/cut"
)

// A file is a sequence of segments, each sealed with formatVersion and a checksum.
// Its description in the manifest holds, for each segment, the first cut number,
// the header of the last cut and the sealed size.
const formatVersion = 1

// Checkpoint writes the cuts that are in no file, and replaces the manifest with one
// that has metadata, the result of encodeState, and the files that hold cuts at or
// above the floor. encodeState runs on a worker, and done on the loop. At most one
// checkpoint may run at a time. After an error the log is unchanged.
func (l *Log) Checkpoint(metadata checkpoint.Metadata, encodeState func() []byte, done func(error)) {
	l.sealSegment()
	captured := l.sealed
	l.config.FlushWorkers.Post(func() {
		written, err := writeCheckpoint(l.config.Store, slices.Clone(captured), metadata, encodeState())
		l.config.Loop.Post(func() {
			if err == nil {
				l.replaceSegments(written)
			}
			done(err)
		})
	})
}

// replaceSegments replaces a prefix of the index with written. Since written was
// captured, segments may have been appended, and dropped from the front.
func (l *Log) replaceSegments(written []segment) {
	if len(written) == 0 || len(l.sealed) == 0 {
		return
	}
	for len(written) > 0 && written[0].firstNumber < l.sealed[0].firstNumber {
		written = written[1:]
	}
	l.sealed = append(written, l.sealed[len(written):]...)
}

// writeCheckpoint changes segments to refer to files only, and returns them.
func writeCheckpoint(store *checkpoint.Store, segments []segment, metadata checkpoint.Metadata, state []byte) ([]segment, error) {
	writtenCount := countWritten(segments)
	var addedFiles []checkpoint.File
	if writtenCount < len(segments) {
		file, err := writeFile(store, segments[writtenCount:])
		if err != nil {
			return nil, fmt.Errorf("write cut log file: %w", err)
		}
		addedFiles = append(addedFiles, file)
	}
	return segments, store.Update(func(manifest *checkpoint.Manifest) {
		var keptFiles []checkpoint.File
		if writtenCount > 0 {
			isFirst := func(file checkpoint.File) bool { return file.Number == segments[0].location.fileNumber }
			keptFiles = manifest.Files[slices.IndexFunc(manifest.Files, isFirst):]
		}
		*manifest = checkpoint.Manifest{Metadata: metadata, State: state, Files: slices.Concat(keptFiles, addedFiles)}
	})
}

// writeFile writes segments to a new file, and replaces their data with locations.
func writeFile(store *checkpoint.Store, segments []segment) (checkpoint.File, error) {
	writer, err := store.CreateFile()
	if err != nil {
		return checkpoint.File{}, err
	}
	var description []byte
	var offset int64
	for index := range segments {
		entry := &segments[index]
		sealed := codec.Seal(formatVersion, entry.data)
		if _, err := writer.Write(sealed); err != nil {
			writer.Abort()
			return checkpoint.File{}, err
		}
		entry.data, entry.location = nil, location{offset: offset, size: int64(len(sealed))}
		description = codec.AppendUint(entry.last.AppendTo(codec.AppendUint(description, entry.firstNumber)), uint64(len(sealed)))
		offset += entry.location.size
	}
	file, err := writer.Finish(description)
	for index := range segments {
		segments[index].location.fileNumber = file.Number
	}
	return file, err
}

// decodeIndex returns the segments of files, and verifies that they hold all cuts
// from floorNumber through latestNumber.
func decodeIndex(files []checkpoint.File, floorNumber, latestNumber uint64) ([]segment, error) {
	var segments []segment
	var lastNumber uint64
	for _, file := range files {
		reader := codec.NewReader(file.Description)
		for offset := int64(0); reader.HasMore(); {
			entry := segment{firstNumber: reader.ReadUint(), last: cut.ReadHeader(reader)}
			entry.location = location{fileNumber: file.Number, offset: offset, size: int64(reader.ReadUint())}
			isContiguous := entry.firstNumber == lastNumber+1 || len(segments) == 0 && entry.firstNumber <= floorNumber
			if !isContiguous || entry.location.size < 0 || entry.location.size > file.Size-offset {
				reader.Fail()
			}
			segments, lastNumber, offset = append(segments, entry), entry.last.Number, offset+entry.location.size
		}
		if err := reader.Err(); err != nil {
			return nil, fmt.Errorf("decode the index of cut log file %d: %w", file.Number, err)
		}
	}
	if lastNumber != latestNumber {
		return nil, fmt.Errorf("%w: the cut log ends at cut %d, expected %d", codec.ErrCorrupt, lastNumber, latestNumber)
	}
	return segments, nil
}

func readSegment(version *checkpoint.Version, source location) (cut.Segment, error) {
	sealed := make([]byte, source.size)
	if err := version.ReadFileAt(source.fileNumber, sealed, source.offset); err != nil {
		return nil, err
	}
	return codec.Unseal(formatVersion, sealed)
}
