package history

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBaseWaitsWhileDeltasAreMostlyLive(t *testing.T) {
	const rowsPerDelta, rowBytes = 20, 200
	h := newHarness(t, vfs.NewMem(), Config{MinBaseIntervalBytes: 1})
	writeDelta := func(keyPrefix int) (baseCount int) {
		for index := range rowsPerDelta {
			h.writeKey(fmt.Sprint(keyPrefix, "/", index), strings.Repeat("v", rowBytes*3/4))
		}
		h.flushHistory()
		h.runMaintenance(0)
		requireSuccess(t, h.checkPosition(h.revision))
		return len(h.history.layout.Load().bases)
	}
	for deltaCount := 1; deltaCount <= 8; deltaCount++ {
		h.history.SetLiveBytes(int64(deltaCount * rowsPerDelta * rowBytes))
		if baseCount := writeDelta(deltaCount); baseCount != 0 {
			t.Fatalf("%d deltas of new keys caused %d bases", deltaCount, baseCount)
		}
	}
	for overwriteCount := 1; writeDelta(1) == 0; overwriteCount++ {
		if overwriteCount == 4 {
			t.Fatalf("%d deltas of overwrites caused no base", overwriteCount)
		}
	}
}
