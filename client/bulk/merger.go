package bulk

import (
	"bytes"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// Runs are merged until they have minCellShareBytes for each cell that they span, or maxMergedBytes.
	minCellShareBytes = targetBatchBytes * 3 / 4
	maxMergedBytes    = 32 << 20
	// maxMergedRunCount bounds the comparisons for each row.
	maxMergedRunCount = 16
)

// runMerger passes the runs of one producer to a writer. It merges consecutive runs that are spread over so
// many cells that their batches would be small, because each batch costs a log entry and several packets.
type runMerger struct {
	output    *writer
	runs      [][]byte
	sizeBytes int
}

// addRun takes a result of rowSorter.takeRun, and the key of the row that the sorter received last. The caller
// calls flushRuns after the last run.
func (m *runMerger) addRun(run []byte, replacedCount int64, lastKey []byte) error {
	m.output.finishedCount.Add(replacedCount)
	if len(run) == 0 {
		return nil
	}
	m.runs = append(m.runs, run)
	m.sizeBytes += len(run)
	targetBytes := min(m.output.countCells(run)*minCellShareBytes, maxMergedBytes)
	// A rate limit keeps batches small on purpose.
	if m.output.rowsPerSecond == 0 && m.sizeBytes < targetBytes && len(m.runs) < maxMergedRunCount {
		return nil
	}
	completeGroups, lastGroup := m.output.groups.splitLastGroup(m.takeMergedRun(), lastKey)
	if len(lastGroup) > 0 {
		m.runs, m.sizeBytes = [][]byte{lastGroup}, len(lastGroup)
	}
	return m.output.writeRun(completeGroups)
}

func (m *runMerger) flushRuns() error { return m.output.writeRun(m.takeMergedRun()) }

func (m *runMerger) takeMergedRun() []byte {
	merged, replacedCount := mergeRuns(m.runs, m.sizeBytes)
	m.runs = nil
	m.sizeBytes = 0
	m.output.finishedCount.Add(replacedCount)
	return merged
}

// runCursor is the position of a merge in one run.
type runCursor struct {
	rows *cutlinev1.RowReader
	// encodedRow is the current row.
	encodedRow []byte
}

func (c *runCursor) readRow() bool {
	unread := c.rows.GetRemainder()
	hasRow := c.rows.ReadRow()
	c.encodedRow = unread[:len(unread)-len(c.rows.GetRemainder())]
	return hasRow
}

// mergeRuns returns the rows of runs, which have sizeBytes together, as one run. Of the rows with one key it
// keeps that of the last run, and counts the others in replacedCount.
func mergeRuns(runs [][]byte, sizeBytes int) (merged []byte, replacedCount int64) {
	if len(runs) == 1 {
		return runs[0], 0
	}
	// The last run comes first, so it wins each tie.
	var cursors []runCursor
	for _, run := range slices.Backward(runs) {
		if cursor := (runCursor{rows: cutlinev1.NewRowReader(run)}); cursor.readRow() {
			cursors = append(cursors, cursor)
		}
	}
	merged = make([]byte, 0, sizeBytes)
	var previousKey []byte
	for len(cursors) > 0 {
		lowestIndex := 0
		for index := 1; index < len(cursors); index++ {
			if bytes.Compare(cursors[index].rows.Row.Key, cursors[lowestIndex].rows.Row.Key) < 0 {
				lowestIndex = index
			}
		}
		lowest := &cursors[lowestIndex]
		if bytes.Equal(lowest.rows.Row.Key, previousKey) {
			replacedCount++
		} else {
			merged = append(merged, lowest.encodedRow...)
		}
		previousKey = lowest.rows.Row.Key
		if !lowest.readRow() {
			cursors = slices.Delete(cursors, lowestIndex, lowestIndex+1)
		}
	}
	return merged, replacedCount
}
