package feed

import "time"

const (
	maxCachedBytes = 64 << 20
	maxCachedAge   = 30 * time.Second
	// minCachedPageBytes is the least charge for a page. It bounds the pages that findPage examines.
	minCachedPageBytes = 32 << 10
	// decodedChangeBytes approximates the memory of a decoded change, without its key and value.
	decodedChangeBytes = 224
)

// pageCache keeps the latest pages that lagging cursors have read, for other cursors with the same range.
// Its zero value is empty.
type pageCache struct {
	// entries and the values of byRange are in the order of addition.
	entries    []cacheEntry
	byRange    map[rangeKey][]*decodedPage
	totalBytes int
}

type cacheEntry struct {
	key       rangeKey
	byteCount int
	addedAt   time.Duration
}

func (p *pageCache) addPage(key rangeKey, page *decodedPage, now time.Duration) {
	if p.byRange == nil {
		p.byRange = map[rangeKey][]*decodedPage{}
	}
	page.isCached = true
	entry := cacheEntry{key: key, byteCount: max(page.retainedBytes, minCachedPageBytes), addedAt: now}
	p.entries = append(p.entries, entry)
	p.byRange[key] = append(p.byRange[key], page)
	p.totalBytes += entry.byteCount
	p.evictPages(now)
}

// evictPages removes the oldest pages while maxCachedBytes or maxCachedAge is exceeded.
func (p *pageCache) evictPages(now time.Duration) {
	for len(p.entries) > 0 && (p.totalBytes > maxCachedBytes || now-p.entries[0].addedAt > maxCachedAge) {
		oldest := p.entries[0]
		p.entries = p.entries[1:]
		p.totalBytes -= oldest.byteCount
		if pages := p.byRange[oldest.key]; len(pages) == 1 {
			delete(p.byRange, oldest.key)
		} else {
			pages[0] = nil
			p.byRange[oldest.key] = pages[1:]
		}
	}
}

// precedesLostInterval reports whether a page that was cached before a recovery may continue c with lost writes.
func (h *Hub) precedesLostInterval(c *cursor) bool {
	return c.position < h.config.GetDirectory().FindLostThrough(c.keys)
}

// findPage returns the page that continues c the furthest, or nil.
func (p *pageCache) findPage(c *cursor) (found *decodedPage) {
	if len(p.entries) == 0 || c.hasPartialRevision() {
		return nil
	}
	for _, page := range p.byRange[newRangeKey(c.keys, c.subscription)] {
		continuesCursor := page.after <= c.position && c.position < page.position
		if continuesCursor && page.readNumber > c.readCountAtCreation && (found == nil || page.position > found.position) {
			found = page
		}
	}
	return found
}
