package history

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// After a split, the files of each half also hold the keys of the other. A half that is idle, or has a long window or
// a pin, would keep those after they have expired. So it rewrites such files with only its own keys.

const (
	// A file is rewritten if at least 1/foreignShareDivisor of it is outside the stored range.
	foreignShareDivisor = 4
	// maxMeasurementsPerPlan bounds the indexes that one call of planForeignKeyRemoval reads.
	maxMeasurementsPerPlan = 32
)

// rangeSize divides the uncompressed blocks of a file by whether they may hold any of keys.
type rangeSize struct {
	keys                   keyspace.Range
	ownBytes, foreignBytes int64
}

// planForeignKeyRemoval returns a job that rewrites a file without the keys outside the stored range, or nil.
// foreignFloor is the highest floor of any key. The file must be as far below it as isWorthRewriting
// demands, so a busy cell has usually dropped it before.
// sizes caches the measurements by file number.
func (p *planner) planForeignKeyRemoval(version *checkpoint.Version, foreignFloor int64, sizes map[uint64]*rangeSize) (*job, error) {
	maps.DeleteFunc(sizes, func(number uint64, size *rangeSize) bool {
		_, isListed := version.FindFile(number)
		return !isListed || !bytes.Equal(size.keys.Start, p.keys.Start) || !bytes.Equal(size.keys.End, p.keys.End)
	})
	maxRevision, measurementCount := foreignFloor-minRewriteAge, 0
	for _, file := range slices.Concat(p.bases[:countThrough(p.bases, maxRevision)], p.deltas[:countThrough(p.deltas, maxRevision)]) {
		size := sizes[file.number]
		if size == nil {
			if measurementCount++; measurementCount > maxMeasurementsPerPlan {
				break
			}
			var err error
			if size, err = measureRange(version, file, p.keys); err != nil {
				return nil, err
			}
			sizes[file.number] = size
		}
		isShared := size.foreignBytes > 0 && size.foreignBytes >= (size.ownBytes+size.foreignBytes)/foreignShareDivisor
		if isShared && foreignFloor-file.revision >= rewriteAgePerByte*size.ownBytes {
			output := description{isBase: file.isBase, afterRevision: file.afterRevision, revision: file.revision}
			return p.newRewriteJob(output, file.getCoverage(), []*tableFile{file}), nil
		}
	}
	return nil, nil
}

func measureRange(version *checkpoint.Version, file *tableFile, keys keyspace.Range) (*rangeSize, error) {
	reader := fileSource{version: version, file: file}
	index, err := reader.loadIndex()
	if err != nil {
		return nil, err
	}
	endBlock := len(index.blocks)
	if len(keys.End) > 0 {
		endBlock = min(endBlock, index.findBlock(keys.End, math.MaxInt64)+1)
	}
	ownBytes := index.getUncompressedStart(endBlock) - index.getUncompressedStart(index.findBlock(keys.Start, math.MaxInt64))
	return &rangeSize{keys: keys, ownBytes: ownBytes, foreignBytes: index.getUncompressedStart(len(index.blocks)) - ownBytes}, nil
}
