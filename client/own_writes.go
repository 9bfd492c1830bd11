package client

import (
	"bytes"
	"cmp"
	"hash/crc32"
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
	hasWritten atomic.Bool
	// floor covers the writes before start, to any keys. It does not change afterwards.
	floor int64

	mutex sync.RWMutex
	// ranges are disjoint, and in key order.
	ranges    []writtenRange
	joinCount int
	// Each of readSamples is replaced at most once between two joins, so most reads allocate nothing.
	readSamples [readSampleCount]atomic.Pointer[readSample]
}

type writtenRange struct {
	keys     keyspace.Range
	revision int64
	// leases holds those to which the Client may have attached one of keys. anyLease stands for all leases.
	leases []LeaseID
	// isJoined is set if keys includes keys that the Client has not written.
	isJoined bool
}

// readSample is the keys of a recent read. The keys of writtenRange stay outside them, as far as possible.
type readSample struct {
	keys      keyspace.Range
	joinCount int
}

const (
	readSampleCount = 32
	// Above maxRangeLeaseCount, the leases of a writtenRange become anyLease.
	maxRangeLeaseCount         = 8
	anyLease           LeaseID = -1
)

// trackOwnWrites starts the tracking. Each write raises Client.highestRevision and sets hasWritten before it checks
// isTracking, so floor or ranges covers it.
func (c *Client) trackOwnWrites() {
	w := &c.ownWrites
	w.start.Do(func() {
		w.isTracking.Store(true)
		if w.hasWritten.Load() {
			w.floor = c.GetHighestRevision()
		}
	})
}

// noteWrite reports whether the caller must record the keys of its write.
func (w *ownWrites) noteWrite() bool {
	if !w.hasWritten.Load() {
		w.hasWritten.Store(true)
	}
	return w.isTracking.Load()
}

// findOwnRevision returns a revision that covers the acknowledged writes of c to the keys of read, a get or a list.
func (c *Client) findOwnRevision(read *cutlinev1.Operation) int64 {
	c.trackOwnWrites()
	w := &c.ownWrites
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	revision := w.floor
	isList := read.Type == cutlinev1.OperationType_OPERATION_TYPE_LIST
	slot := &w.readSamples[crc32.ChecksumIEEE(read.Key)%readSampleCount]
	if sample := slot.Load(); sample == nil || sample.joinCount != w.joinCount {
		keys := keyspace.NewKeyRange(bytes.Clone(read.Key))
		if isList {
			keys.End = bytes.Clone(read.End)
		}
		slot.Store(&readSample{keys: keys, joinCount: w.joinCount})
	}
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

// isRead reports whether keys overlaps a sampled read.
func (w *ownWrites) isRead(keys keyspace.Range) bool {
	for index := range w.readSamples {
		if sample := w.readSamples[index].Load(); sample != nil && sample.keys.Overlaps(keys) {
			return true
		}
	}
	return false
}

// recordRevocation takes the revision of the end of lease, or 0 if the revocation has failed.
func (w *ownWrites) recordRevocation(lease LeaseID, revision int64) {
	if revision == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := range w.ranges {
		if written := &w.ranges[index]; slices.Contains(written.leases, lease) || slices.Contains(written.leases, anyLease) {
			written.revision = max(written.revision, revision)
			written.leases = slices.DeleteFunc(slices.Clone(written.leases), func(other LeaseID) bool { return other == lease })
		}
	}
}

// recordOperation takes a write that a cell has evaluated at revision. One whose condition has failed counts too, so
// that the next read shows why.
func (w *ownWrites) recordOperation(write *cutlinev1.PreparedOperation, revision int64) {
	if !w.noteWrite() {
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
	for _, access := range request.ListAccesses() {
		keys := keyspace.Range{Start: access.Key, End: access.End}
		if len(access.End) == 0 {
			keys = keyspace.NewKeyRange(access.Key)
		}
		w.addRange(writtenRange{keys: keys, revision: revision})
	}
}

// recordAttachments precedes the sending of request, because a revocation also deletes the keys of a write whose outcome
// is unknown. It does not wait for the start of the tracking, because a lease may be revoked after that.
func (w *ownWrites) recordAttachments(request *cutlinev1.TxnRequest) {
	for _, operation := range slices.Concat(request.GetSuccess(), request.GetFailure()) {
		if put := operation.GetPut(); put.GetLease() != 0 {
			w.addRange(writtenRange{keys: keyspace.NewKeyRange(put.Key), leases: []LeaseID{LeaseID(put.Lease)}})
		}
		w.recordAttachments(operation.GetTxn())
	}
}

// recordRows takes an encoded RowBatch.
func (w *ownWrites) recordRows(batch []byte, revision int64) {
	if !w.noteWrite() {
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

func (w *ownWrites) recordRange(keys keyspace.Range, revision int64) {
	w.addRange(writtenRange{keys: keys, revision: revision})
}

func (r *writtenRange) includeRange(other writtenRange) {
	r.keys = r.keys.Extend(other.keys)
	r.revision = max(r.revision, other.revision)
	r.isJoined = r.isJoined || other.isJoined
	for _, lease := range other.leases {
		if !slices.Contains(r.leases, lease) {
			r.leases = append(slices.Clip(r.leases), lease)
		}
	}
	if len(r.leases) > maxRangeLeaseCount {
		r.leases = []LeaseID{anyLease}
	}
}

// addRange joins added with the ranges that it overlaps. It does not retain the keys of added.
func (w *ownWrites) addRange(added writtenRange) {
	if added.revision == 0 && len(added.leases) == 0 || added.keys.IsEmpty() {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	firstIndex := w.findFirstIndex(added.keys.Start)
	endIndex := firstIndex
	for ; endIndex < len(w.ranges) && added.keys.EndsAfter(w.ranges[endIndex].keys.Start); endIndex++ {
		if overlapping := &w.ranges[endIndex]; overlapping.keys.Includes(added.keys) {
			if overlapping.isJoined && w.isRead(overlapping.keys) && !w.isRead(added.keys) {
				w.divideRange(endIndex, added)
			} else {
				overlapping.includeRange(added)
			}
			return
		}
		added.includeRange(w.ranges[endIndex])
	}
	added.keys = keyspace.Range{Start: bytes.Clone(added.keys.Start), End: bytes.Clone(added.keys.End)}
	w.ranges = slices.Replace(w.ranges, firstIndex, endIndex, added)
	if len(w.ranges) > maxWrittenRangeCount {
		w.joinNearestRanges()
	}
}

// divideRange records added, which the range at index includes, without raising the revision of its other keys.
func (w *ownWrites) divideRange(index int, added writtenRange) {
	before, middle, after := w.ranges[index], w.ranges[index], w.ranges[index]
	middle.includeRange(added)
	middle.keys = keyspace.Range{Start: bytes.Clone(added.keys.Start), End: bytes.Clone(added.keys.End)}
	middle.isJoined = false
	before.keys.End, after.keys.Start = middle.keys.Start, middle.keys.End
	parts := []writtenRange{middle}
	if !bytes.Equal(before.keys.Start, middle.keys.Start) {
		parts = slices.Insert(parts, 0, before)
	}
	if !bytes.Equal(after.keys.End, middle.keys.End) {
		parts = append(parts, after)
	}
	if w.ranges = slices.Replace(w.ranges, index, index+1, parts...); len(w.ranges) > maxWrittenRangeCount {
		w.joinNearestRanges()
	}
}

// joinNearestRanges halves the number of ranges. It joins the neighbours with the longest common prefix, and those
// around a read last, so the writes to one prefix do not affect the reads of another.
func (w *ownWrites) joinNearestRanges() {
	w.joinCount++
	// prefixLengths[i] belongs to the ranges i and i+1.
	prefixLengths := make([]int, len(w.ranges)-1)
	gapIndexes := make([]int, len(prefixLengths))
	for index := range prefixLengths {
		prefixLengths[index] = countCommonBytes(w.ranges[index].keys.End, w.ranges[index+1].keys.Start)
		if w.isRead(w.ranges[index].keys.Extend(w.ranges[index+1].keys)) {
			prefixLengths[index] -= cutlinev1.MaxKeyBytes + 1
		}
		gapIndexes[index] = index
	}
	slices.SortStableFunc(gapIndexes, func(a, b int) int { return cmp.Compare(prefixLengths[b], prefixLengths[a]) })
	isClosed := make([]bool, len(gapIndexes))
	for _, index := range gapIndexes[:len(gapIndexes)/2] {
		isClosed[index] = true
	}
	joined := w.ranges[:1]
	for index, next := range w.ranges[1:] {
		if isClosed[index] {
			next.isJoined = true
			joined[len(joined)-1].includeRange(next)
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
