package cutlog

import (
	"fmt"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// RebuildFile writes the cuts of corrupt, a file in the checkpoint of another replica, from the files of store. It
// fails unless store has all these cuts intact. It must run on a worker.
func RebuildFile(store *checkpoint.Store, corrupt checkpoint.File, writer *checkpoint.FileWriter) (checkpoint.File, error) {
	expected, err := decodeFile(corrupt)
	if err != nil {
		return checkpoint.File{}, err
	}
	source := &view{caches: new(fileCaches), version: store.Acquire()}
	defer source.version.Release()
	summary := logFile{level: expected.level, firstNumber: expected.firstNumber}
	return writeSegments(writer, summary, func(yield func(segment, error) bool) {
		var builder *cut.SegmentBuilder
		var last cut.Header
		cutCount, isConsuming := 0, true
		err := source.scanCuts(&cut.Query{MinNumber: expected.firstNumber}, func(current *cut.Cut) bool {
			if builder == nil && current.Number != expected.firstNumber {
				return false
			}
			next := current.Clone()
			if builder == nil || cutCount == defaultSegmentCutCount || next.Number != last.Number+1 || !builder.Append(next) {
				isConsuming = builder == nil || yield(segment{last: last, data: builder.GetSegment()}, nil)
				builder, cutCount = cut.NewSegmentBuilder(next), 0
			}
			last, cutCount = next.Header, cutCount+1
			return isConsuming && last.Number < expected.last.Number
		})
		// Equal headers also exclude the cuts of a root that another recovery has replaced.
		if err == nil && (builder == nil || last != expected.last) {
			err = fmt.Errorf("the local files do not hold cuts %d to %d", expected.firstNumber, expected.last.Number)
		}
		switch {
		case !isConsuming:
		case err != nil:
			yield(segment{}, err)
		default:
			yield(segment{last: last, data: builder.GetSegment()}, nil)
		}
	})
}
