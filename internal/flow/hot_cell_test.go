package flow

import (
	"testing"
	"time"
)

// hotCellModel has a leader whose link of linkBytesPerSecond carries the entries of a cell with unlimited demand.
type hotCellModel struct {
	HotCellLimit
	now                  time.Duration
	cellBytes, nodeBytes int64
	queuedBytes          int
}

const (
	linkBytesPerSecond = 100 << 20
	baseCommitDelay    = 20 * time.Millisecond
)

// runIntervals returns the rate of the cell in the last interval. The other cells write otherBytes in each.
func (m *hotCellModel) runIntervals(intervalCount int, otherBytes int64) (bytesPerSecond float64) {
	for range intervalCount {
		m.now += adjustmentInterval
		bytesPerSecond = linkBytesPerSecond
		if windowBytes := m.windowBytes; windowBytes > 0 {
			delay := max(baseCommitDelay, time.Duration(windowBytes)*time.Second/linkBytesPerSecond)
			bytesPerSecond = float64(windowBytes) / delay.Seconds()
			m.RecordWaitingWrites()
			for range minSampleCount {
				m.RecordCommit(delay, m.now)
			}
		}
		ownBytes := int64(bytesPerSecond * adjustmentInterval.Seconds())
		m.cellBytes += ownBytes
		m.nodeBytes += ownBytes + otherBytes
		m.UpdateLimit(CellUsage{m.cellBytes, m.nodeBytes, m.queuedBytes, true}, m.now)
	}
	return bytesPerSecond
}

func TestHotCellRegainsItsRateAfterMeasuringItsBaseline(t *testing.T) {
	m := hotCellModel{now: time.Minute, queuedBytes: 16 << 20}
	m.runIntervals(5, 0)
	if rate := m.runIntervals(4, 1000); rate < 0.9*linkBytesPerSecond {
		t.Errorf("the rate is %.3g bytes/s; expected that of the link", rate)
	}
	m.runIntervals(100, 1000)
	if delay := time.Duration(m.windowBytes) * time.Second / linkBytesPerSecond; delay == 0 || delay > 5*baseCommitDelay {
		t.Errorf("the entries occupy the link for %v; expected a limit of at most %v", delay, 5*baseCommitDelay)
	}
}

func TestHotCellLimitNeedsOtherWritesAndCommits(t *testing.T) {
	m := hotCellModel{now: time.Minute}
	checkLimit := func(situation string, isExpected bool) {
		t.Helper()
		if m.IsActive() != isExpected {
			t.Fatalf("the limit is %d bytes %s", m.windowBytes, situation)
		}
	}
	m.runIntervals(20, 1000)
	checkLimit("without a standing queue", false)
	m.runIntervals(20, 0)
	m.queuedBytes = 16 << 20
	m.runIntervals(20, 0)
	checkLimit("without other writes", false)
	m.runIntervals(20, linkBytesPerSecond/10)
	checkLimit("beside equally busy cells", false)
	m.runIntervals(20, 1000)
	checkLimit("beside few other writes", true)
	m.runIntervals(20, 0)
	checkLimit("after the end of the other writes", false)
	m.runIntervals(20, 1000)
	m.RecordWaitingWrites()
	m.UpdateLimit(CellUsage{m.cellBytes, m.nodeBytes + 1000, m.queuedBytes, true}, m.now+maxCommitGap)
	checkLimit("while the cell commits nothing", false)
}
