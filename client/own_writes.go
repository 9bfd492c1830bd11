package client

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// maxWrittenRangeCount bounds ownWrites.ranges.
const maxWrittenRangeCount = 512

// ownWrites holds, for each key, an upper bound of the revisions of the Client's writes to it. A read with bounds sends
// that as min_revision. One revision for all keys would not do: a mirror is always behind the latest write to a cell
// of the local region, so a Client that keeps writing would never read locally.
//
// Tracking starts with the first such read, so other programs do not pay for it.
type ownWrites struct {
	start      sync.Once
	isTracking atomic.Bool

	mutex sync.RWMutex
	// floor applies to all keys.
	floor int64
	// ranges are disjoint, and in key order.
	ranges []writtenRange
}

type writtenRange struct {
	keys     keyspace.Range
	revision int64
}

// trackOwnWrites starts the tracking. Each write raises Client.highestRevision before it checks isTracking, so one of
// the two covers it.
func (c *Client) trackOwnWrites() {
	c.ownWrites.start.Do(func() {
		c.ownWrites.isTracking.Store(true)
		c.ownWrites.recordAllKeys(c.GetHighestRevision())
	})
}

// findOwnRevision returns a revision that covers the acknowledged writes of c to the keys of read, a get or a list.
func (c *Client) findOwnRevision(read *cutlinev1.Operation) int64 {
	c.trackOwnWrites()
	w := &c.ownWrites
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	revision := w.floor
	isList := read.Type == cutlinev1.OperationType_OPERATION_TYPE_LIST
	for _, written := range w.ranges[w.findFirstIndex(read.Key):] {
		isListed := isList && keyspace.Range{End: read.End}.EndsAfter(written.keys.Start)
		if !isListed && !written.keys.Contains(read.Key) {
			break
		}
		revision = max(revision, written.revision)
	}
	return revision
}

// findFirstIndex returns the index of the first range that ends after key.
func (w *ownWrites) findFirstIndex(key []byte) int {
	return sort.Search(len(w.ranges), func(index int) bool { return w.ranges[index].keys.EndsAfter(key) })
}

func (w *ownWrites) recordAllKeys(revision int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.floor = max(w.floor, revision)
}

// recordOperation takes a write that a cell has evaluated at revision. One whose condition has failed counts too, so
// that the next read shows why.
func (w *ownWrites) recordOperation(write *cutlinev1.PreparedOperation, revision int64) {
	if !w.isTracking.Load() {
		return
	}
	switch write.Type {
	case cutlinev1.OperationType_OPERATION_TYPE_ADVANCE:
	case cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS:
		w.recordRows(write.Value, revision)
	case cutlinev1.OperationType_OPERATION_TYPE_TXN:
		request, _ := write.Decode().DecodeTxn() // It was validated before it was sent.
		w.recordTxn(request, revision)
	case cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE:
		w.recordRange(keyspace.Range{Start: write.Key, End: write.Decode().End}, revision)
	default:
		w.recordRange(keyspace.NewKeyRange(write.Key), revision)
	}
}

func (w *ownWrites) recordTxn(request *cutlinev1.TxnRequest, revision int64) {
	if !w.isTracking.Load() {
		return
	}
	for _, access := range request.ListAccesses() {
		if len(access.End) == 0 {
			w.recordRange(keyspace.NewKeyRange(access.Key), revision)
		} else {
			w.recordRange(keyspace.Range{Start: access.Key, End: access.End}, revision)
		}
	}
}

// recordRows takes an encoded RowBatch.
func (w *ownWrites) recordRows(batch []byte, revision int64) {
	if !w.isTracking.Load() {
		return
	}
	var firstKey, lastKey []byte
	for rows := cutlinev1.NewRowReader(batch); rows.ReadRow(); {
		if firstKey == nil || bytes.Compare(rows.Row.Key, firstKey) < 0 {
			firstKey = rows.Row.Key
		}
		if bytes.Compare(rows.Row.Key, lastKey) > 0 {
			lastKey = rows.Row.Key
		}
	}
	w.recordRange(keyspace.Range{Start: firstKey, End: keyspace.GetSuccessor(lastKey)}, revision)
}

// recordRange joins keys with the ranges that it overlaps. It does not retain keys.
func (w *ownWrites) recordRange(keys keyspace.Range, revision int64) {
	if revision == 0 || keys.IsEmpty() {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	firstIndex := w.findFirstIndex(keys.Start)
	endIndex := firstIndex
	for ; endIndex < len(w.ranges) && keys.EndsAfter(w.ranges[endIndex].keys.Start); endIndex++ {
		overlapping := &w.ranges[endIndex]
		revision = max(revision, overlapping.revision)
		if overlapping.keys.Includes(keys) {
			overlapping.revision = revision
			return
		}
		keys = keys.Extend(overlapping.keys)
	}
	keys = keyspace.Range{Start: bytes.Clone(keys.Start), End: bytes.Clone(keys.End)}
	w.ranges = slices.Replace(w.ranges, firstIndex, endIndex, writtenRange{keys: keys, revision: revision})
	if len(w.ranges) > maxWrittenRangeCount {
		w.joinNearestRanges()
	}
}

// joinNearestRanges halves the number of ranges. It joins the neighbours with the longest common prefix, so the writes
// to one prefix do not affect the reads of another.
func (w *ownWrites) joinNearestRanges() {
	// prefixLengths[i] belongs to the ranges i and i+1.
	prefixLengths := make([]int, len(w.ranges)-1)
	gapIndexes := make([]int, len(prefixLengths))
	for index := range prefixLengths {
		prefixLengths[index] = countCommonBytes(w.ranges[index].keys.End, w.ranges[index+1].keys.Start)
		gapIndexes[index] = index
	}
	slices.SortStableFunc(gapIndexes, func(a, b int) int { return cmp.Compare(prefixLengths[b], prefixLengths[a]) })
	isClosed := make([]bool, len(gapIndexes))
	for _, index := range gapIndexes[:len(gapIndexes)/2] {
		isClosed[index] = true
	}
	joined := w.ranges[:1]
	for index, next := range w.ranges[1:] {
		if last := &joined[len(joined)-1]; isClosed[index] {
			last.keys.End = next.keys.End
			last.revision = max(last.revision, next.revision)
		} else {
			joined = append(joined, next)
		}
	}
	clear(w.ranges[len(joined):])
	w.ranges = joined
}

func countCommonBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}
