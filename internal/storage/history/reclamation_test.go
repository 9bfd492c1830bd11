package history

import (
	"errors"
	"fmt"
	"testing"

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
