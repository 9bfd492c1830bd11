package gateway

import (
	"bytes"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	// maxWaitingSnapshotGets bounds the gets of one loop that wait for a cut, a peer or a file. It is a sixth of the
	// operations that the streams of a loop may have in progress, so gets at a future cut cannot exclude the others.
	maxWaitingSnapshotGets = 4096
	// The values above minLargeSnapshotBytes that a loop returns add up to at most maxLargeSnapshotBytes for each
	// request, or in each largeSnapshotInterval while gets are waiting. A stream bounds only its further requests.
	minLargeSnapshotBytes = 8 << 10
	maxLargeSnapshotBytes = 8 * cutlinev1.MaxBatchBytes
	largeSnapshotInterval = 100 * time.Millisecond
)

var errSnapshotGetsOverloaded = &cutlinev1.Error{
	Code:         cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
	Message:      "the node has too many gets at a snapshot",
	RetryAfterMs: 50,
}

// snapshotGets is the state of a FrontEnd for gets at a cut or a time.
type snapshotGets struct {
	// snapshot is the immutable result of decoding encodedSnapshot, or nil. Consecutive gets mostly have the same one.
	snapshot        *cutlinev1.Snapshot
	encodedSnapshot []byte

	waitingCount int
	// largeBytes counts from the elapsed time countedFrom.
	largeBytes  int
	countedFrom time.Duration

	// Scratch space of startSnapshotGet.
	request replica.PageRequest
	keyEnd  []byte
	row     replica.SnapshotRowBuffer
	result  cutlinev1.Result
}

// startSnapshotGet answers c at once if the node has the cut, and the row is in the memory of a local replica. A
// snapshot never changes, so that needs no quorum round. c.operation is still borrowed.
func (f *FrontEnd) startSnapshotGet(c *call) {
	gets, key := &f.snapshotGets, c.operation.Key
	if gets.snapshot == nil || !bytes.Equal(gets.encodedSnapshot, c.operation.Value) {
		snapshot, invalid := c.operation.DecodeSnapshot()
		if invalid != nil {
			c.failCall(invalid)
			return
		}
		gets.snapshot = snapshot
		gets.encodedSnapshot = append(gets.encodedSnapshot[:0], c.operation.Value...)
	}
	if position, isKnown := f.findPosition(gets.snapshot, key); isKnown {
		gets.keyEnd = append(append(gets.keyEnd[:0], key...), 0)
		gets.request.Cell = c.route.cellID
		gets.request.Range = keyspace.Range{Start: gets.keyEnd[:len(key)], End: gets.keyEnd}
		gets.request.Position = position
		if row, isAnswered := f.config.Replicas.FindSnapshotRow(&gets.request, &gets.row); isAnswered {
			f.finishSnapshotGet(c, row, position)
			return
		}
	}
	f.awaitSnapshotGet(c, &cutlinev1.GetRequest{Key: bytes.Clone(key), Snapshot: gets.snapshot})
}

func (f *FrontEnd) findPosition(snapshot *cutlinev1.Snapshot, key []byte) (position int64, isKnown bool) {
	if asOf := snapshot.GetAsOf(); asOf != 0 {
		return asOf, f.gateway.checkAsOf(asOf) == nil
	}
	cached := f.config.Root.FindCachedCut(snapshot.GetCut(), f.now)
	if cached == nil {
		return 0, false
	}
	return cached.GetSnapshotPosition(key, snapshot.AsReported), true
}

// awaitSnapshotGet finishes c with the response to request.
func (f *FrontEnd) awaitSnapshotGet(c *call, request *cutlinev1.GetRequest) {
	gets := &f.snapshotGets
	if gets.waitingCount == maxWaitingSnapshotGets {
		c.failCall(errSnapshotGetsOverloaded)
		return
	}
	gets.waitingCount++
	c.operation = sharedGet
	// A wait for a future cut is no sign of congestion.
	c.sampledAt = 0
	f.gateway.getAtSnapshot(request, c.deadline-f.now, func(response *cutlinev1.GetResponse, err error) {
		f.port.GetLoop().Post(func() {
			f.openTurn()
			gets.waitingCount--
			if err != nil {
				c.failCall(cutlinev1.ConvertError(err))
				return
			}
			if response.Row != nil {
				response.Row.Key = nil
			}
			f.finishSnapshotGet(c, response.Row, response.Revision)
		})
	})
}

func (f *FrontEnd) finishSnapshotGet(c *call, row *cutlinev1.Row, position int64) {
	gets := &f.snapshotGets
	if valueBytes := len(row.GetValue()); valueBytes > minLargeSnapshotBytes {
		if age := f.now - gets.countedFrom; age > largeSnapshotInterval || age > 0 && gets.waitingCount == 0 {
			gets.countedFrom = f.now
			gets.largeBytes = 0
		}
		if gets.largeBytes >= maxLargeSnapshotBytes {
			c.failCall(errSnapshotGetsOverloaded)
			return
		}
		gets.largeBytes += valueBytes
	}
	gets.result.Row = row
	gets.result.Revision = position
	c.finishCall(&gets.result, multiraft.LeaderClaim{})
}
