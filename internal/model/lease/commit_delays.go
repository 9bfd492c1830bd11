package lease

import (
	"slices"
	"sort"

	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// maxCommitDelayCount bounds a CommitDelays. Beyond it, the two closest ranges merge.
	maxCommitDelayCount = 64
	// Ranges that are at most minCommitDelayGap microseconds apart always merge.
	minCommitDelayGap = 10_000
)

// CommitDelay states that the writes of the deadlines from FirstDeadline through LastDeadline took up to Delay
// from their proposal to their commit. The deadlines are in measured time, and all fields in microseconds.
type CommitDelay struct{ FirstDeadline, LastDeadline, Delay int64 }

func (d CommitDelay) mergeDelay(other CommitDelay) CommitDelay {
	return CommitDelay{
		FirstDeadline: min(d.FirstDeadline, other.FirstDeadline),
		LastDeadline:  max(d.LastDeadline, other.LastDeadline),
		Delay:         max(d.Delay, other.Delay),
	}
}

// CommitDelays holds disjoint ranges of deadlines in ascending order. A merge only ever lengthens a delay.
type CommitDelays []CommitDelay

// findIndex returns the index of the first range that ends at or above deadline.
func (d CommitDelays) findIndex(deadline int64) int {
	return sort.Search(len(d), func(index int) bool { return d[index].LastDeadline >= deadline })
}

// FindDelay returns the delay of deadline, or 0.
func (d CommitDelays) FindDelay(deadline int64) int64 {
	if index := d.findIndex(deadline); index < len(d) && d[index].FirstDeadline <= deadline {
		return d[index].Delay
	}
	return 0
}

// AddDelays returns d with all of added. It reuses the memory of d.
func (d CommitDelays) AddDelays(added ...CommitDelay) CommitDelays {
	for _, merged := range added {
		start := d.findIndex(merged.FirstDeadline - minCommitDelayGap)
		end := start
		for ; end < len(d) && d[end].FirstDeadline <= merged.LastDeadline+minCommitDelayGap; end++ {
			merged = merged.mergeDelay(d[end])
		}
		if d = slices.Replace(d, start, end, merged); len(d) > maxCommitDelayCount {
			d = d.mergeClosestRanges()
		}
	}
	return d
}

func (d CommitDelays) mergeClosestRanges() CommitDelays {
	getGap := func(index int) int64 { return d[index+1].FirstDeadline - d[index].LastDeadline }
	closest := 0
	for index := range len(d) - 1 {
		if getGap(index) < getGap(closest) {
			closest = index
		}
	}
	return slices.Replace(d, closest, closest+2, d[closest].mergeDelay(d[closest+1]))
}

// DropElapsed returns d without the ranges whose delays have ended at measuredTime. It reuses the memory of d.
func (d CommitDelays) DropElapsed(measuredTime int64) CommitDelays {
	return slices.DeleteFunc(d, func(delay CommitDelay) bool { return delay.LastDeadline+delay.Delay <= measuredTime })
}

// AppendEncoding appends the input of ReadCommitDelays to buffer.
func (d CommitDelays) AppendEncoding(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(d)))
	for _, delay := range d {
		buffer = codec.AppendInt(buffer, delay.FirstDeadline)
		buffer = codec.AppendInt(buffer, delay.LastDeadline)
		buffer = codec.AppendInt(buffer, delay.Delay)
	}
	return buffer
}

// ReadCommitDelays reads what AppendEncoding wrote.
func ReadCommitDelays(reader *codec.Reader) (delays CommitDelays) {
	for range reader.ReadCount() {
		delay := CommitDelay{FirstDeadline: reader.ReadInt(), LastDeadline: reader.ReadInt(), Delay: reader.ReadInt()}
		delays = append(delays, delay)
	}
	return delays
}
