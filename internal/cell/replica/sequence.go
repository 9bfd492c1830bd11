package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

// A writer of ascending keys always grows the same end of a cell. A split in the middle leaves both halves on the same
// nodes, and only large copies could spread them. Such a cell therefore splits where the sequence ends:
//
//  1. At half of SplitPolicy.MaxCellBytes, the leader splits at a recent key of the sequence. The parent is then as large
//     as after a split in the middle, and stops growing.
//  2. The child is nearly empty. For tailDuration it reports the size that it will reach, in Load.ExpectedBytes.
//  3. The balancer moves the child to the emptiest nodes, which copies little.

const (
	// A key is sampled for each 1/sequenceStrideDivisor of SplitPolicy.MaxCellBytes in new rows. By default, the samples
	// span 16 MiB, so concurrent writers may be a few MiB apart.
	sequenceStrideDivisor = 2048
	sequenceSampleCount   = 64
	sequenceOutlierCount  = sequenceSampleCount / 16
	tailDuration          = 30 * time.Second
)

// sequenceDetector holds the last sampled keys that writes have created. Its zero value is empty.
type sequenceDetector struct {
	// keys is a ring, in which nextIndex is the oldest once it is full.
	keys      [][]byte
	nextIndex int
	// These count the rows since the last sample, and strideRowCount those before it.
	unsampledBytes                    int64
	unsampledRowCount, strideRowCount int
}

func (d *sequenceDetector) addCreatedRow(row *record.Record, strideBytes int64) {
	d.unsampledBytes += int64(len(row.Key) + len(row.Value))
	d.unsampledRowCount++
	if d.unsampledBytes < strideBytes {
		return
	}
	d.strideRowCount = d.unsampledRowCount
	d.unsampledBytes, d.unsampledRowCount = 0, 0
	if len(d.keys) < sequenceSampleCount {
		d.keys = append(d.keys, nil)
	}
	d.keys[d.nextIndex] = append(d.keys[d.nextIndex][:0], row.Key...)
	d.nextIndex = (d.nextIndex + 1) % sequenceSampleCount
}

// findEnd returns a recent key if the new keys ascend, and otherwise nil. They ascend if seven eighths of the newer
// samples follow seven eighths of the older ones, so a few keys of other writers do not matter.
func (d *sequenceDetector) findEnd() []byte {
	if len(d.keys) < sequenceSampleCount {
		return nil
	}
	const halfCount = sequenceSampleCount / 2
	byAge := slices.Concat(d.keys[d.nextIndex:], d.keys[:d.nextIndex])
	older, newer := byAge[:halfCount], byAge[halfCount:]
	slices.SortFunc(older, bytes.Compare)
	slices.SortFunc(newer, bytes.Compare)
	if bytes.Compare(newer[sequenceOutlierCount], older[halfCount-1-sequenceOutlierCount]) <= 0 {
		return nil
	}
	return newer[halfCount-1-sequenceOutlierCount]
}

// endsIn reports whether the new keys ascend, and continue in keys.
func (d *sequenceDetector) endsIn(keys keyspace.Range) bool {
	end := d.findEnd()
	return end != nil && keys.Contains(end)
}

// findSequenceSplitKey returns nil unless the cell should split because of a sequence.
func (r *replica) findSequenceSplitKey(load *Load) []byte {
	if load.TableBytes <= r.config.Splits.MaxCellBytes/2 || load.GrowthRate <= 0 {
		return nil
	}
	end := r.load.sequence.findEnd()
	if end == nil {
		return nil
	}
	// The sequence has advanced since that sample, by about one stride for each outlier.
	return r.cell.FindSequenceSplitKey(end, 2*sequenceOutlierCount*r.load.sequence.strideRowCount)
}

// startTail publishes a first load, so that the balancer need not wait for the first window.
func (r *replica) startTail() {
	now := r.config.Clock.GetElapsed()
	r.load.tailUntil = now + tailDuration
	load := &Load{Cell: r.id, Range: r.cell.GetRange(), TableBytes: r.cell.GetTableBytes(), recordBytes: r.cell.GetRecordBytes()}
	load.ExpectedBytes = r.getExpectedBytes(load, now)
	r.load.last.Store(load)
}

// getExpectedBytes returns Load.ExpectedBytes. A move no longer pays once the cell has half of that size.
func (r *replica) getExpectedBytes(load *Load, now time.Duration) int64 {
	expectedBytes := r.config.Splits.MaxCellBytes / 2
	if now >= r.load.tailUntil || load.TableBytes > expectedBytes/2 {
		return 0
	}
	return expectedBytes
}
