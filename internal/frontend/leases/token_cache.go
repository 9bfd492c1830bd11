package leases

import "sync"

const (
	// maxTokenCacheBytes holds about 100,000 tokens with short keys.
	maxTokenCacheBytes = 16 << 20
	// tokenEntryBytes is the size of a verifiedToken in a map that is half full, without its key.
	tokenEntryBytes = 96
)

// verifiedToken is a token whose fence the node has opened.
type verifiedToken struct {
	lease    int64
	key      string
	revision int64
	// leaseRevision is that of the grant or the last invalidation, as of the check that preceded the opening. A later
	// invalidation therefore makes the token miss the cache.
	leaseRevision int64
}

// tokenCache saves a commit in the cell of the lock for each fenced write but the first. Forgetting a token is always
// safe. Its zero value is empty.
type tokenCache struct {
	mutex     sync.Mutex
	tokens    map[verifiedToken]bool
	byteCount int
}

func (c *tokenCache) hasToken(token verifiedToken) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tokens[token]
}

// addToken forgets all other tokens if the cache is full.
func (c *tokenCache) addToken(token verifiedToken) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.tokens == nil || c.byteCount > maxTokenCacheBytes {
		c.tokens = map[verifiedToken]bool{}
		c.byteCount = 0
	}
	c.tokens[token] = true
	c.byteCount += tokenEntryBytes + len(token.key)
}
