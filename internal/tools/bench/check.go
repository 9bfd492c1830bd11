package bench

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"sync"
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	revisionSlotBits = 18
	// maxVerifiedListKeys bounds the time that checking a full list takes.
	maxVerifiedListKeys = 2048
)

// revisionTable remembers the highest revision that the process has seen for
// recently used stable keys. It is a direct-mapped cache: a collision forgets a key,
// which weakens the check but never fails a correct answer.
type revisionTable [1 << revisionSlotBits]revisionSlot

type revisionSlot struct {
	mutex sync.Mutex
	// keyChangeCount is odd while the slot changes its key. It lets readers skip the mutex,
	// whose cache line would move between cores for each read of a hot key.
	keyChangeCount atomic.Uint64
	keyID          atomic.Uint64
	revision       atomic.Int64
}

// getKeyID is unique, because indexes are below 2^40 and regions below 2^8.
func getKeyID(classIndex, region int, index uint64) uint64 {
	return uint64(classIndex)<<48 | uint64(region)<<40 | index
}

func (t *revisionTable) getSlot(keyID uint64) *revisionSlot {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	return &t[keyID*fibonacciMultiplier>>(64-revisionSlotBits)]
}

// getRevision returns 0 if the key is not in the table.
func (t *revisionTable) getRevision(keyID uint64) int64 {
	slot := t.getSlot(keyID)
	changeCount, storedKeyID, revision := slot.keyChangeCount.Load(), slot.keyID.Load(), slot.revision.Load()
	if storedKeyID != keyID || changeCount%2 == 1 || changeCount != slot.keyChangeCount.Load() {
		return 0
	}
	return revision
}

func (t *revisionTable) recordRevision(keyID uint64, revision int64) {
	slot := t.getSlot(keyID)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.keyID.Load() != keyID {
		slot.keyChangeCount.Add(1)
		slot.keyID.Store(keyID)
		slot.revision.Store(revision)
		slot.keyChangeCount.Add(1)
	} else if revision > slot.revision.Load() {
		slot.revision.Store(revision)
	}
}

// checkKeyPattern matches the keys of "cutline check", which writes to every cell and may run beside the load.
var checkKeyPattern = regexp.MustCompile(`check-[a-z2-7]{8}/`)

// checkKeyIndex is the index that checkRow returns for such a key.
const checkKeyIndex = math.MaxUint64

// rowChecker checks the rows of a list or a scan as they arrive.
type rowChecker struct {
	keys *workload.PrefixRange
	// bounds is the requested part of keys.
	bounds                keyspace.Range
	previousKey           []byte
	rowCount, stableCount uint64
}

// checkRow returns the index of key.
func (c *rowChecker) checkRow(key, value []byte) (uint64, error) {
	if bytes.Compare(key, c.previousKey) <= 0 {
		return 0, fmt.Errorf("key %q follows key %q", key, c.previousKey)
	}
	c.previousKey = append(c.previousKey[:0], key...)
	if !c.bounds.Contains(key) {
		return 0, fmt.Errorf("key %q is outside the requested range %v", key, c.bounds)
	}
	index, isValid := c.keys.KeySet.ParseKey(key, c.keys.Region)
	if !isValid && checkKeyPattern.Match(key) {
		return checkKeyIndex, nil
	}
	c.rowCount++
	if !isValid {
		return 0, fmt.Errorf("key %q is not a key of this workload, seed and key count", key)
	}
	if index < c.keys.KeySet.StableCount {
		c.stableCount++
	}
	return index, c.keys.KeySet.VerifyValue(key, value)
}

// checkStableCount proves that every stable key was returned, given that the rows
// were valid and distinct.
func checkStableCount(keys *workload.PrefixRange, stableCount uint64) error {
	if stableCount != keys.StableCount {
		return fmt.Errorf("prefix %q has %d stable keys; expected %d", keys.Prefix, stableCount, keys.StableCount)
	}
	return nil
}

// checkList checks all rows of a list of keys. drawnKey is a stable key in that
// range, whose revision is at least knownRevision.
func checkList(list *listState, rows []*cutlinev1.Row, drawnKey []byte, knownRevision int64) error {
	keys := &list.keys
	limit := keys.KeySet.ListLimit
	if len(rows) > limit {
		return fmt.Errorf("prefix %q returned %d rows; the limit is %d", keys.Prefix, len(rows), limit)
	}
	checker := rowChecker{keys: keys, bounds: keyspace.Range{Start: keys.Prefix, End: list.end}, previousKey: list.keyBuffer[:0]}
	// verified is the part of the stable keys for which omissions are detected.
	verified := *keys
	verified.StableCount = min(keys.StableCount, maxVerifiedListKeys)
	var verifiedCount uint64
	var lastWorkloadKey []byte
	for _, row := range rows {
		index, err := checker.checkRow(row.Key, row.Value)
		if err == nil && bytes.Equal(row.Key, drawnKey) {
			err = checkFreshness(drawnKey, row.Revision, knownRevision)
		}
		if err != nil {
			return err
		}
		if index < verified.FirstStableIndex+verified.StableCount {
			verifiedCount++
		}
		if index != checkKeyIndex {
			lastWorkloadKey = row.Key
		}
	}
	if len(rows) < limit {
		return checkStableCount(keys, checker.stableCount)
	}
	if lastWorkloadKey == nil {
		return nil
	}
	if expected := verified.CountStableKeysThrough(lastWorkloadKey); verifiedCount != expected {
		return fmt.Errorf("the rows through %q omit %d stable keys", lastWorkloadKey, expected-verifiedCount)
	}
	return nil
}

func checkFreshness(key []byte, revision, knownRevision int64) error {
	if revision < knownRevision {
		return fmt.Errorf("key %q has stale revision %d; revision %d was seen before the request", key, revision, knownRevision)
	}
	return nil
}
