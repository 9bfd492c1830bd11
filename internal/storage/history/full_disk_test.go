package history

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/storage/volume"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const fullDiskRowCount = 100

type fullDiskHarness struct {
	*harness
	disk       *environment.Disk
	dataVolume *volume.Volume
	keys       []string
}

// newFullDiskHarness flushes versionCount versions of each row, and leaves no free block outside the ballast.
func newFullDiskHarness(t *testing.T, versionCount int) *fullDiskHarness {
	h := &fullDiskHarness{disk: environment.NewDisk(1)}
	h.dataVolume = volume.New(h.disk.Mount(), "/")
	h.harness = newHarness(t, h.dataVolume, Config{MinBaseIntervalBytes: 1})
	h.revision = 100 * second
	for index := range versionCount * fullDiskRowCount {
		if index < fullDiskRowCount {
			h.keys = append(h.keys, h.drawValue(200))
		}
		if h.writeKey(h.keys[index%fullDiskRowCount], h.drawValue(800)); (index+1)%fullDiskRowCount == 0 {
			h.flushHistory()
		}
	}
	requireSuccess(t, h.dataVolume.ResizeBallast(1, 0))
	h.disk.SetCapacity(h.disk.GetUsedBytes())
	return h
}

// runRetries attempts maintenance and a flush as a replica does.
func (h *fullDiskHarness) runRetries(floor int64, pinned ...int64) {
	for range 3 {
		for _, err := range []error{h.history.Maintain(newRetention(floor, pinned...)), h.startFlush()()} {
			if err != nil && !filesystem.IsNoSpace(err) && !errors.Is(err, errBaseTooLarge) {
				h.Fatal(err)
			}
		}
	}
}

func (h *fullDiskHarness) requireSizeAndRestart(maxBytes int64) {
	if _, size := measureDisk(h, h.dataVolume); size > maxBytes {
		h.Fatalf("the history has %d bytes, expected at most %d", size, maxBytes)
	}
	h.disk.Crash(environment.CrashPowerLoss)
	h.reopenHistory(h.disk.Mount())
	requireSuccess(h, h.checkPosition(h.revision))
}

func TestExpiredVersionsAreFreedWithoutFreeBlock(t *testing.T) {
	h := newFullDiskHarness(t, 5)
	h.runRetries(h.revision)
	h.requireSizeAndRestart(120_000)
}

func TestVersionsBeforePinAreFreedWithoutFreeBlock(t *testing.T) {
	h := newFullDiskHarness(t, 5)
	pinned := h.revision - 1
	h.runRetries(h.revision, pinned)
	// The pin needs a base and the last delta. The head gets its own base once there is space.
	h.requireSizeAndRestart(320_000)
	requireSuccess(t, h.checkPosition(pinned))
}

func TestDeletedRowsAreFreedWithoutSpaceForTombstones(t *testing.T) {
	h := newFullDiskHarness(t, 1)
	pinned := h.revision
	for _, key := range h.keys[:fullDiskRowCount/2] {
		h.writeKey(key, "")
	}
	h.runRetries(h.revision, pinned)
	requireSuccess(t, h.checkPosition(pinned))
	h.runRetries(h.revision)
	h.requireSizeAndRestart(60_000)
}

func TestFullDiskKeepsRetainedPositions(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h, random := newFullDiskHarness(t, 2), rand.New(rand.NewPCG(seed, 0))
			floor, pinned := h.revision, []int64(nil)
			for range 12 {
				for range 5 {
					h.writeKey(h.keys[random.IntN(len(h.keys))], h.drawValue(random.IntN(2)*100))
				}
				pinned = [][]int64{nil, nil, pinned, {floor + 1}}[random.IntN(4)]
				floor = []int64{floor, h.revision - 1, h.revision}[random.IntN(3)]
				h.disk.SetCapacity(h.disk.GetUsedBytes() + random.Int64N(2)*20_000)
				h.runRetries(floor, pinned...)
				for _, position := range append([]int64{floor, h.revision}, pinned...) {
					requireSuccess(t, h.checkPosition(position))
				}
				if err := h.checkPosition(floor - 2); !errors.Is(err, ErrExpired) {
					requireSuccess(t, err)
				}
			}
		})
	}
}
