package history

import (
	"errors"
	"fmt"
	"testing"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

const reclaimedRowCount, reclaimedValueBytes = 100, 1000

func (h *harness) flushRows(rowCount int) {
	for index := range rowCount {
		h.writeKey(fmt.Sprint("key", index), h.drawValue(reclaimedValueBytes))
	}
	h.flushHistory()
	h.history.SetLiveBytes(reclaimedRowCount * (reclaimedValueBytes + 100))
}

// requireVersionsAfterMaintenance requires the size of at most maxVersionCount versions, with the floor at the head.
func (h *harness) requireVersionsAfterMaintenance(maxVersionCount, pin int64) {
	h.Helper()
	h.runMaintenance(h.revision, pin)
	if _, size := h.history.GetFileUsage(); size > maxVersionCount*(reclaimedValueBytes+50) {
		h.Fatalf("the history has %d bytes, expected those of %d versions", size, maxVersionCount)
	}
	requireSuccess(h, errors.Join(h.checkPosition(pin), h.checkPosition(h.revision)))
}

func TestPinSharesUnchangedRows(t *testing.T) {
	h := newHarness(t, memoryfs.New(), Config{})
	h.flushRows(reclaimedRowCount)
	pin := h.revision
	h.flushRows(1)
	h.revision += 600 * second
	h.requireVersionsAfterMaintenance(reclaimedRowCount+1, pin)
	for range 3 {
		h.flushRows(reclaimedRowCount)
	}
	h.requireVersionsAfterMaintenance(2*reclaimedRowCount, pin)
}

func TestDiskPressureFreesVersionsEarly(t *testing.T) {
	h := newHarness(t, memoryfs.New(), Config{GetDiskPressure: func() float64 { return 0.1 }})
	var pin int64
	for index := range 6 {
		h.flushRows(reclaimedRowCount)
		if index == 2 {
			pin = h.revision
		}
	}
	h.requireVersionsAfterMaintenance(2*reclaimedRowCount, pin)
}

func TestPinsShareDeletedRowsUnderDiskPressure(t *testing.T) {
	h := newHarness(t, memoryfs.New(), Config{GetDiskPressure: func() float64 { return 0.1 }})
	h.flushRows(reclaimedRowCount)
	var pinned []int64
	for range 10 {
		h.flushRows(1)
		pinned = append(pinned, h.revision)
	}
	for index := range reclaimedRowCount {
		h.writeKey(fmt.Sprint("key", index), "")
	}
	h.flushHistory()
	h.history.SetLiveBytes(0)
	_, initialSize := h.history.GetFileUsage()
	h.runMaintenance(h.revision, pinned...)
	if _, size := h.history.GetFileUsage(); size > initialSize {
		t.Errorf("maintenance grew the history from %d to %d bytes", initialSize, size)
	}
	for _, position := range append(pinned, h.revision) {
		requireSuccess(t, h.checkPosition(position))
	}
}

// The other scenarios have no live size, without which the planner writes no base for a short window.
func TestLateVersionsInEarlyBases(t *testing.T) {
	runIntentSeeds(t, 12, func(t *testing.T, s *intentScenario, config Config) {
		var pressure float64
		config.GetDiskPressure = func() float64 { return pressure }
		s.setHarness(newHarness(t, s.memory, config))
		for range 8 {
			pressure = float64(s.random.IntN(2))
			s.history.SetLiveBytes(1000 << s.random.IntN(4))
			s.runSteps(15)
		}
	})
}

func TestPrefixPinsShareRowsUnderDiskPressure(t *testing.T) {
	h := newHarness(t, memoryfs.New(), Config{GetDiskPressure: func() float64 { return 1 }})
	h.flushRows(reclaimedRowCount)
	var pins []cut.Pin
	for range 10 {
		h.flushRows(reclaimedRowCount / 10)
		positions := cut.NewUniformPositions(h.revision)
		pins = append(pins, cut.Pin{Positions: positions.Limit(keyspace.NewPrefixRange([]byte("key")))})
		h.maintainRetention(&cut.Retention{Floor: positions, Pins: pins})
	}
	const maxBytes = 3 * reclaimedRowCount * (reclaimedValueBytes + 50)
	if _, size := h.history.GetFileUsage(); size > maxBytes {
		t.Errorf("the history has %d bytes, expected at most %d", size, maxBytes)
	}
}
