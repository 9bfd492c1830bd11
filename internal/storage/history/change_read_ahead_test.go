package history

import "testing"

func TestChangeReadAheadBoundsItsRuns(t *testing.T) {
	var cache ChangeReadAhead
	for range 2 * maxChangeRunCount {
		cache.addRun(&changeRun{page: ChangePage{Entries: make([]byte, 1)}})
	}
	if len(cache.runs) != maxChangeRunCount {
		t.Errorf("the cache has %d small runs; expected %d", len(cache.runs), maxChangeRunCount)
	}
	large := ChangePage{Entries: make([]byte, maxChangeRunBytes)}
	for range maxChangeRunCount {
		cache.addRun(&changeRun{page: large})
	}
	if cache.totalBytes != maxReadAheadCacheBytes || len(cache.runs) != maxReadAheadCacheBytes/maxChangeRunBytes {
		t.Errorf("the cache has %d runs with %d bytes; expected %d bytes", len(cache.runs), cache.totalBytes, maxReadAheadCacheBytes)
	}
}
