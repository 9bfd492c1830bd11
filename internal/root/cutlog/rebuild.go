package cutlog

import (
	"fmt"
	"io"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// RebuildFile writes the cuts of corrupt, a file in the checkpoint of another replica. It keeps the intact segments of
// that file, and fails unless store has all other cuts intact. It must run on a worker.
func RebuildFile(
	store *checkpoint.Store, corrupt checkpoint.CorruptFile, writer *checkpoint.FileWriter,
) (checkpoint.File, error) {
	expected, err := decodeFile(corrupt.File)
	if err != nil {
		return checkpoint.File{}, err
	}
	local := &view{caches: new(fileCaches), version: store.Acquire()}
	defer local.version.Release()
	received := receivedFile{corrupt.Content}
	segments, err := readIndex(received, &expected)
	if err != nil {
		// This segment has no content, so all cuts come from store.
		segments = []segment{{last: expected.last}}
	}
	summary := logFile{level: expected.level, firstNumber: expected.firstNumber}
	return writeSegments(writer, summary, func(yield func(segment, error) bool) {
		previousNumber := expected.firstNumber - 1
		for _, entry := range segments {
			data, err := readSealed(received, entry.location)
			if err == nil && !yield(segment{last: entry.last, data: data}, nil) ||
				err != nil && !local.rebuildSegments(previousNumber, entry.last, yield) {
				return
			}
			previousNumber = entry.last.Number
		}
	})
}

// receivedFile is a fileReader for one file.
type receivedFile struct{ content io.ReaderAt }

func (f receivedFile) ReadFileAt(_ uint64, buffer []byte, offset int64) error {
	_, err := f.content.ReadAt(buffer, offset)
	return err
}

// rebuildSegments yields the cuts after previousNumber and through expectedLast, or an error. It returns the last result
// of yield.
func (v *view) rebuildSegments(previousNumber uint64, expectedLast cut.Header, yield func(segment, error) bool) bool {
	var builder *cut.SegmentBuilder
	var last cut.Header
	cutCount, isConsuming := 0, true
	err := v.scanCuts(&cut.Query{MinNumber: previousNumber + 1}, func(current *cut.Cut) bool {
		// After a gap, only an earlier local cut shows that the missing numbers are lost, and not collected.
		if builder == nil && current.Number != previousNumber+1 && v.files[0].firstNumber > previousNumber {
			return false
		}
		next := current.Clone()
		if builder == nil || cutCount == defaultSegmentCutCount || next.Number != last.Number+1 || !builder.Append(next) {
			isConsuming = builder == nil || yield(segment{last: last, data: builder.GetSegment()}, nil)
			builder, cutCount = cut.NewSegmentBuilder(next), 0
		}
		last, cutCount = next.Header, cutCount+1
		return isConsuming && last.Number < expectedLast.Number
	})
	// Equal headers also exclude the cuts of a root that another recovery has replaced.
	if err == nil && (builder == nil || last != expectedLast) {
		err = fmt.Errorf("the local files do not hold cuts %d to %d", previousNumber+1, expectedLast.Number)
	}
	if err != nil {
		return isConsuming && yield(segment{}, err)
	}
	return isConsuming && yield(segment{last: last, data: builder.GetSegment()}, nil)
}
