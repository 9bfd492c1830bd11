package history

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// The simulated disk reorders unsynced directory operations. A process that is killed
// leaves some behind, so a power loss follows its successor's recovery.
func TestRestartAfterKillThenPowerLoss(t *testing.T) {
	t.Run("deltas", func(t *testing.T) { checkRestartAfterCrashes(t, Config{MinBaseIntervalBytes: 2000}) })
	t.Run("bases_and_state_files", func(t *testing.T) {
		baseRevisions, stateFileNumbers := map[int64]bool{}, map[uint64]bool{}
		for _, recovered := range checkRestartAfterCrashes(t, Config{MinBaseIntervalBytes: 100, MaxInlineStateBytes: 1}) {
			for _, base := range recovered.bases {
				baseRevisions[base.revision] = true
			}
			if recovered.stateFile != nil {
				stateFileNumbers[recovered.stateFile.Number] = true
			}
		}
		// With two of each, the crashes cover the replacement of a file as well as its creation.
		if len(baseRevisions) < 2 || len(stateFileNumbers) < 2 {
			t.Fatalf("the restarts found %d bases and %d state files; expected at least 2 of each", len(baseRevisions), len(stateFileNumbers))
		}
	})
}

// checkRestartAfterCrashes returns the layout after each restart.
func checkRestartAfterCrashes(t *testing.T, config Config) (layouts []*layout) {
	for _, kind := range []environment.CrashKind{environment.CrashKill, environment.CrashPowerLoss} {
		for operationCount := 1; operationCount <= 150; operationCount++ {
			disk := environment.NewDisk(uint64(operationCount))
			h := newHarness(t, disk.Mount(), config)
			disk.ArmCrash(operationCount, kind)
			var (
				err   error
				floor int64
			)
			for err == nil {
				h.writeKey(fmt.Sprint("key", len(h.versions)%3), fmt.Sprint(len(h.versions)))
				if err = h.startFlush()(); err == nil {
					floor = h.revision - 1
					err = h.history.Maintain(newRetention(floor))
				}
			}
			if !errors.Is(err, environment.ErrCrashed) {
				t.Fatalf("crash at operation %d: error %v, expected ErrCrashed", operationCount, err)
			}
			for range 2 {
				durableRevision := h.history.GetFlushedRevision()
				h.reopenHistory(disk.Mount())
				if actual := h.history.GetFlushedRevision(); actual < durableRevision {
					t.Fatalf("crash at operation %d: restart found revision %d after %d", operationCount, actual, durableRevision)
				}
				requireSuccess(t, errors.Join(h.checkPosition(floor), h.checkPosition(h.revision)))
				layouts = append(layouts, h.history.layout.Load())
				disk.Crash(environment.CrashPowerLoss)
			}
		}
	}
	return layouts
}

func TestCollectionFreesFullDisk(t *testing.T) {
	disk := environment.NewDisk(1)
	h := newHarness(t, disk.Mount(), Config{MinBaseIntervalBytes: 1})
	value := h.drawValue(100_000)
	for range 5 {
		h.writeKey("key", value)
		h.flushHistory()
		h.runMaintenance(0)
	}
	disk.SetCapacity(disk.GetUsedBytes() + 50_000)
	h.writeKey("key", value)
	if err := h.startFlush()(); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, codec.ErrCorrupt) {
		t.Fatalf("error %v, expected only ENOSPC", err)
	}
	requireSuccess(t, h.checkPosition(h.revision))
	h.runMaintenance(h.revision)
	h.flushHistory()
	disk.Crash(environment.CrashPowerLoss)
	h.reopenHistory(disk.Mount())
}
