package feed

import (
	"testing"
	"time"
)

func TestPageCacheServesOnlyCursorsThatPrecedeTheRead(t *testing.T) {
	var cache pageCache
	s := new(subscription)
	page := &decodedPage{after: 10, position: 20, readNumber: 5}
	cache.addPage(newRangeKey(s.keys, s), page, 0)
	for name, test := range map[string]struct {
		reader  cursor
		isFound bool
	}{
		"at the start of the page": {cursor{position: 10, readCountAtCreation: 4}, true},
		"before the page":          {cursor{position: 9}, false},
		"at the end of the page":   {cursor{position: 20}, false},
		"created after the read":   {cursor{position: 10, readCountAtCreation: 5}, false},
		"within a large revision":  {cursor{position: 10, nextKey: []byte("next")}, false},
		"with previous rows":       {cursor{position: 10, subscription: &subscription{withPrevious: true}}, false},
	} {
		if test.reader.subscription == nil {
			test.reader.subscription = s
		}
		if isFound := cache.findPage(&test.reader) == page; isFound != test.isFound {
			t.Errorf("%s: isFound is %t; expected %t", name, isFound, test.isFound)
		}
	}
}

func TestPageCacheBoundsItsSizeAndAge(t *testing.T) {
	const pageBytes = maxCachedBytes / 4
	var cache pageCache
	for index := range int64(10) {
		cache.addPage(rangeKey{}, &decodedPage{after: index, retainedBytes: pageBytes}, 0)
	}
	if pages := cache.byRange[rangeKey{}]; len(pages) != 4 || pages[0].after != 6 {
		t.Fatalf("the cache has %d pages from %d; expected the last 4", len(pages), pages[0].after)
	}
	cache.evictPages(maxCachedAge + time.Second)
	if len(cache.byRange) != 0 || cache.totalBytes != 0 {
		t.Errorf("after maxCachedAge, the cache has %d ranges and %d bytes", len(cache.byRange), cache.totalBytes)
	}
}
