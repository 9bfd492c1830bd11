package history

import (
	"fmt"
	"testing"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

func TestSplitCellFreesExpiredVersionsOfSiblings(t *testing.T) {
	for name, ownFloor := range map[string]int64{"long window": 0, "idle": 100 * second} {
		t.Run(name, func(t *testing.T) {
			fileSystem := memoryfs.New()
			h := newHarness(t, fileSystem, Config{MinBaseIntervalBytes: 1, BlockBytes: 1000})
			var positions []int64
			for range 3 {
				h.writeKey("m", h.drawValue(10))
				positions = append(positions, h.revision)
				for index := range 100 {
					h.writeKey(fmt.Sprintf("%c%d", "az"[index%2], index), h.drawValue(1000))
				}
				h.flushHistory()
				h.runMaintenance(ownFloor)
			}
			h.config.Range = keyspace.NewPrefixRange([]byte("m"))
			h.reopenHistory(fileSystem)
			floor := cut.Positions{Starts: [][]byte{nil, []byte("m"), []byte("n")}, Values: []int64{100 * second, ownFloor, 100 * second}}
			requireSuccess(t, h.history.Maintain(&cut.Retention{Floor: floor}))
			if _, size := measureDisk(t, fileSystem); size > 5000 {
				t.Errorf("the history of one key has %d bytes", size)
			}
			manifest := h.getManifest()
			if requireSuccess(t, h.history.Maintain(&cut.Retention{Floor: floor})); h.getManifest() != manifest {
				t.Error("a second call of Maintain rewrote a file")
			}
			h.reopenHistory(fileSystem)
			for _, position := range positions {
				requireSuccess(t, h.checkPosition(max(position, ownFloor)))
			}
		})
	}
}
