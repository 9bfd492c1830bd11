package history

import (
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

func TestHistoryOfOneKeyKeepsIndexesWithinLimit(t *testing.T) {
	cache := &IndexCache{LimitBytes: 64 << 10}
	h := newHarness(t, memoryfs.New(), Config{IndexCache: cache, BlockBytes: 256})
	h.writeKey("small", "value")
	for range 40 {
		for range 10 {
			h.writeKey(strings.Repeat("k", 2<<10), h.drawValue(256))
		}
		h.flushHistory()
	}
	view := h.history.NewView()
	defer view.Release()
	query := ChangeQuery{Range: keyspace.NewKeyRange([]byte("small")), MaxBytes: 1 << 20}
	for query.After < h.revision {
		page, err := view.ReadChanges(query, h.revision)
		requireSuccess(t, err)
		query.After = page.Position
	}
	var cachedBytes int64
	for _, delta := range h.history.layout.Load().deltas {
		if index := delta.index.Load(); index != nil {
			cachedBytes += index.getMemoryBytes()
		}
	}
	if cachedBytes == 0 || cachedBytes > cache.LimitBytes {
		t.Errorf("the files keep %d bytes of indexes; the limit is %d", cachedBytes, cache.LimitBytes)
	}
	requireSuccess(t, h.checkPosition(h.revision/2))
}
