package client

import "testing"

func TestRangeIndexCacheSharesOnlyEqualStarts(t *testing.T) {
	var cache rangeIndexCache
	for boundary := range byte(2 * maxCachedIndexCount) {
		for range 2 {
			index := cache.getIndex([][]byte{nil, {boundary + 1}})
			below, above := index.FindRange([]byte{boundary}), index.FindRange([]byte{boundary + 1})
			if below != 0 || above != 1 {
				t.Fatalf("keys %d and %d are in ranges %d and %d; expected 0 and 1", boundary, boundary+1, below, above)
			}
		}
		if expected := min(int(boundary)+1, maxCachedIndexCount); len(cache.entries) != expected {
			t.Fatalf("the cache has %d entries; expected %d", len(cache.entries), expected)
		}
	}
}
