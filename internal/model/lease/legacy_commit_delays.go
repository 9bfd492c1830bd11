package lease

import (
	"slices"
	"sort"

	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// maxCommitDelayCount bounds a CommitDelays. Beyond it, the two closest ranges merge.
	maxCommitDelayCount = 64
	// Ranges merge if they are at most minCommitDelayGap microseconds apart, and their delays differ by at most
	// maxDelayDifference microseconds.
	minCommitDelayGap  = 10_000
	maxDelayDifference = 50_000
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

func (d CommitDelay) getDelayDifference(other CommitDelay) int64 {
	return max(d.Delay-other.Delay, other.Delay-d.Delay)
}

// CommitDelays holds disjoint ranges of deadlines in ascending order. A merge only ever lengthens a delay.
type CommitDelays []CommitDelay

// findIndex returns the index of the first range that ends at or above deadline.
func (d CommitDelays) findIndex(deadline int64) int {
	return sort.Search(len(d), func(index int) bool { return d[index].LastDeadline >= deadline })
}

// FindRange returns the range of deadline, or the zero value.
func (d CommitDelays) FindRange(deadline int64) CommitDelay {
	if index := d.findIndex(deadline); index < len(d) && d[index].FirstDeadline <= deadline {
		return d[index]
	}
	return CommitDelay{}
}

// FindDelay returns the delay of deadline, or 0.
func (d CommitDelays) FindDelay(deadline int64) int64 { return d.FindRange(deadline).Delay }

// AddDelays returns d with all of added. It reuses the memory of d.
func (d CommitDelays) AddDelays(added ...CommitDelay) CommitDelays {
	for _, delay := range added {
		start := d.findIndex(delay.FirstDeadline - minCommitDelayGap)
		end := start
		for end < len(d) && d[end].FirstDeadline <= delay.LastDeadline+minCommitDelayGap {
			end++
		}
		d = slices.Replace(d, start, end, d[start:end].overlayDelay(delay)...)
		for len(d) > maxCommitDelayCount {
			d = d.mergeClosestRanges()
		}
	}
	return d
}

// overlayDelay returns ranges that give each deadline the longer of its delays in d and in added. One range for all
// of them would propagate a long delay to every later deadline, for as long as commits are slow.
func (d CommitDelays) overlayDelay(added CommitDelay) (ranges CommitDelays) {
	boundaries := []int64{added.FirstDeadline, added.LastDeadline + 1}
	for _, delay := range d {
		boundaries = append(boundaries, delay.FirstDeadline, delay.LastDeadline+1)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for index, first := range boundaries[:len(boundaries)-1] {
		next := CommitDelay{first, boundaries[index+1] - 1, max(d.FindDelay(first), CommitDelays{added}.FindDelay(first))}
		switch last := len(ranges) - 1; {
		case next.Delay == 0:
		case last >= 0 && first-ranges[last].LastDeadline <= minCommitDelayGap &&
			ranges[last].getDelayDifference(next) <= maxDelayDifference:
			ranges[last] = ranges[last].mergeDelay(next)
		default:
			ranges = append(ranges, next)
		}
	}
	return ranges
}

func (d CommitDelays) mergeClosestRanges() CommitDelays {
	getGap := func(index int) int64 {
		return d[index+1].FirstDeadline - d[index].LastDeadline + d[index].getDelayDifference(d[index+1])
	}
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
