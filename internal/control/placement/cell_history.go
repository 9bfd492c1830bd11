package placement

import (
	"bytes"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// Rates are averaged over windows of windowRoundCount rounds. The sustained rate of a cell is
	// the minimum of its last windowCount windows, so a hot spot of 60 s has no effect at any size.
	windowRoundCount = 10
	windowCount      = 8
	// A region whose memory grows by more than bulkGrowthShare in one window is being loaded.
	bulkGrowthShare = 0.0025
	// A region is being filled if its memory grows in one window by more than minFillBytes and 1/windowCount.
	minFillBytes = 64 << 20
)

// cellRates holds operations per second.
type cellRates struct {
	read, write float64
}

// cellHistory separates the lasting usage of a cell from its transient usage.
type cellHistory struct {
	// end is that of the range that the other fields describe.
	end []byte
	// windows holds the means of the complete windows, oldest first.
	windows []cellRates
	// current is the mean of the sampleCount samples of the incomplete window.
	current     cellRates
	sampleCount int
	// reportedSize is from the last report, and stableSize from the last window without a bulk load.
	reportedSize, stableSize cellSize
	// transientPeaks holds the maximum of TransientBytes in the incomplete window, and then in the earlier ones.
	transientPeaks [windowCount + 1]int64
	// isInitial is set if the history starts in the first window of the balancer.
	isInitial bool
	// isTail is set if the cell has been the end of a sequence of ascending keys. Its writes soon pass to its child.
	isTail bool
}

type cellSize struct {
	memoryBytes, diskBytes int64
}

func (h *cellHistory) addSample(cell *CellState) {
	h.reportedSize = cellSize{cell.MemoryBytes, cell.DiskBytes}
	h.transientPeaks[0] = max(h.transientPeaks[0], cell.TransientBytes)
	h.sampleCount++
	h.current.read += (cell.ReadRate - h.current.read) / float64(h.sampleCount)
	h.current.write += (cell.WriteRate - h.current.write) / float64(h.sampleCount)
	if h.sampleCount < windowRoundCount {
		return
	}
	h.windows = append(h.windows, h.current)
	h.windows = h.windows[max(0, len(h.windows)-windowCount):]
	h.current = cellRates{}
	h.sampleCount = 0
	copy(h.transientPeaks[1:], h.transientPeaks[:])
	h.transientPeaks[0] = 0
}

// cellEstimate is the usage of a cell that the balancer spreads.
type cellEstimate struct {
	size               cellSize
	peakTransientBytes int64
	// latest is at least sustained.
	sustained, latest cellRates
}

// getEstimate has fewer windows to compare after a split, so the parts of a hot cell spread sooner.
func (h *cellHistory) getEstimate() cellEstimate {
	latest := h.current
	if len(h.windows) > 0 {
		latest = h.windows[len(h.windows)-1]
	}
	sustained := latest
	for _, window := range h.windows {
		sustained.read = min(sustained.read, window.read)
		sustained.write = min(sustained.write, window.write)
	}
	return cellEstimate{size: h.stableSize, sustained: sustained, latest: latest, peakTransientBytes: slices.Max(h.transientPeaks[:])}
}

// usageHistory holds the histories of the cells of a View. Its zero value is empty.
type usageHistory struct {
	cells      map[directory.GroupID]*cellHistory
	roundCount int
	// memoryBytes is the sum over all cells at the end of the last window.
	memoryBytes int64
	// isFilling is set if that sum grew in the last window as it does in a new region (minFillBytes).
	isFilling bool
}

func (u *usageHistory) addRound(cells []CellState) {
	histories := make(map[directory.GroupID]*cellHistory, len(cells))
	for index := range cells {
		cell := &cells[index]
		history := u.cells[cell.ID]
		if cell.Leader != 0 {
			// A split changes the end of the range.
			if history == nil || !bytes.Equal(history.end, cell.Range.End) {
				wasTail := history != nil && history.isTail && len(history.windows) < windowCount
				history = &cellHistory{end: cell.Range.End, stableSize: cellSize{max(cell.MemoryBytes, cell.ExpectedBytes), cell.DiskBytes}}
				history.isTail = wasTail || cell.ExpectedBytes > 0
				history.isInitial = u.roundCount < windowRoundCount
			}
			history.addSample(cell)
		}
		if history != nil {
			histories[cell.ID] = history
		}
	}
	u.cells = histories
	if u.roundCount == 0 {
		u.memoryBytes = u.sumMemoryBytes()
	}
	u.roundCount++
	if u.roundCount%windowRoundCount == 0 {
		u.updateStableSizes()
	}
}

func (u *usageHistory) sumMemoryBytes() (size int64) {
	for _, history := range u.cells {
		size += history.reportedSize.memoryBytes
	}
	return size
}

// updateStableSizes does nothing during a bulk load. That fills some cells before others, so moves
// that evened out the sizes meanwhile would have to be reverted.
func (u *usageHistory) updateStableSizes() {
	previousBytes := u.memoryBytes
	u.memoryBytes = u.sumMemoryBytes()
	u.isFilling = u.memoryBytes-previousBytes > max(minFillBytes, previousBytes/windowCount)
	if float64(u.memoryBytes) > float64(previousBytes)*(1+bulkGrowthShare) {
		return
	}
	for _, history := range u.cells {
		history.stableSize = history.reportedSize
	}
}

// estimateCell returns zero usage for a cell that has never been reported.
func (u *usageHistory) estimateCell(cell *CellState) cellEstimate {
	history := u.cells[cell.ID]
	if history == nil {
		return cellEstimate{}
	}
	estimate := history.getEstimate()
	// A bulk load that starts with the cluster leaves no idle window, so the first cells that it fills would seem hot.
	if (u.isFilling && history.isInitial || history.isTail) && len(history.windows) < windowCount {
		estimate.sustained.write = 0
	}
	return estimate
}
