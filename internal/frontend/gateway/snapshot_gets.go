package gateway

import (
	"bytes"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/frontend/tracing"
	"github.com/muralto/cutline/internal/model/directory"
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
	// After sharedCutTimeout, each get waits for its cut by itself.
	sharedCutTimeout = 250 * time.Millisecond
)

var errSnapshotGetsOverloaded = &cutlinev1.Error{
	Code:         cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
	Message:      "the node has too many gets at a snapshot",
	RetryAfterMs: 50,
}

var errRowNotInMemory = cutlinev1.Errorf(codeUnavailable, "the replica cannot answer the get from memory")

func (c *call) isSnapshotGet() bool {
	return c.operation.Type == cutlinev1.OperationType_OPERATION_TYPE_SNAPSHOT_GET
}

type waitingSnapshotGet struct {
	call     *call
	snapshot *cutlinev1.Snapshot
}

// snapshotGetOwner is the unit that can become unavailable: a cell of this region, or another region.
type snapshotGetOwner struct {
	cellID directory.GroupID
	region string
}

func getSnapshotGetOwner(target *route) snapshotGetOwner {
	if target.remoteNodes != nil && !target.spansRegions {
		return snapshotGetOwner{region: target.cell.Region}
	}
	return snapshotGetOwner{cellID: target.cellID}
}

// snapshotGets is the state of a FrontEnd for gets at a cut or a time.
type snapshotGets struct {
	// snapshot is the immutable result of decoding encodedSnapshot, or nil. Consecutive gets mostly have the same one.
	snapshot        *cutlinev1.Snapshot
	encodedSnapshot []byte

	// waitingCount includes the gets of byMissingCut.
	waitingCount int
	byMissingCut map[uint64][]waitingSnapshotGet
	// countByOwner counts the other gets of waitingCount. It has no zero values.
	countByOwner map[snapshotGetOwner]int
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
	gets := &f.snapshotGets
	if c.scope == scopeReplica {
		if !f.answerFromMemory(c, c.operation.AfterRevision) {
			c.failCall(errRowNotInMemory)
		}
		return
	}
	if gets.snapshot == nil || !bytes.Equal(gets.encodedSnapshot, c.operation.Value) {
		snapshot, invalid := c.operation.DecodeSnapshot()
		if invalid != nil {
			c.failCall(invalid)
			return
		}
		gets.snapshot = snapshot
		gets.encodedSnapshot = append(gets.encodedSnapshot[:0], c.operation.Value...)
	}
	if position, isKnown := f.findPosition(gets.snapshot, c.operation.Key); isKnown {
		f.getAtPosition(c, gets.snapshot, position)
	} else if !f.awaitCut(c, gets.snapshot) {
		f.awaitSnapshotGet(c, gets.snapshot)
	}
}

func (f *FrontEnd) getAtPosition(c *call, snapshot *cutlinev1.Snapshot, position int64) {
	if !f.answerFromMemory(c, position) && !f.forwardSnapshotGet(c, position) {
		f.awaitSnapshotGet(c, snapshot)
	}
}

// awaitCut reports whether c now waits for the cut of snapshot to be cached. When readers move to a new cut, all their
// gets miss it at once, and one lookup serves them.
func (f *FrontEnd) awaitCut(c *call, snapshot *cutlinev1.Snapshot) bool {
	gets, number := &f.snapshotGets, snapshot.GetCut()
	if number == 0 || c.deadline-f.now < 2*sharedCutTimeout || gets.waitingCount == maxWaitingSnapshotGets {
		return false
	}
	if gets.byMissingCut == nil {
		gets.byMissingCut = make(map[uint64][]waitingSnapshotGet)
	}
	f.memory.copyOperation(c)
	c.isThrottleSample = false
	c.enterStage(tracing.StageSnapshot, f.now)
	gets.waitingCount++
	gets.byMissingCut[number] = append(gets.byMissingCut[number], waitingSnapshotGet{call: c, snapshot: snapshot})
	if len(gets.byMissingCut[number]) == 1 {
		request := &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: number}}
		f.config.Root.GetCut(request, sharedCutTimeout, func(*cutlinev1.Cut, error) {
			f.port.GetLoop().Post(func() { f.resumeGetsAtCut(number) })
		})
	}
	return true
}

func (f *FrontEnd) resumeGetsAtCut(number uint64) {
	f.openTurn()
	gets := &f.snapshotGets
	resumed := gets.byMissingCut[number]
	delete(gets.byMissingCut, number)
	gets.waitingCount -= len(resumed)
	for _, waiting := range resumed {
		c := waiting.call
		c.route = f.routes.findRoute(c.key)
		if position, isKnown := f.findPosition(waiting.snapshot, c.key); isKnown {
			f.getAtPosition(c, waiting.snapshot, position)
		} else {
			f.awaitSnapshotGet(c, waiting.snapshot)
		}
	}
}

// answerFromMemory reports whether it has finished c.
func (f *FrontEnd) answerFromMemory(c *call, position int64) bool {
	gets, key := &f.snapshotGets, c.operation.Key
	gets.keyEnd = append(append(gets.keyEnd[:0], key...), 0)
	gets.request.Cell = c.route.cellID
	gets.request.Range = keyspace.Range{Start: gets.keyEnd[:len(key)], End: gets.keyEnd}
	gets.request.Position = position
	row, isAnswered := f.config.Replicas.FindSnapshotRow(&gets.request, &gets.row)
	if isAnswered {
		f.finishSnapshotGet(c, row, position)
	}
	return isAnswered
}

// forwardSnapshotGet reports whether it has passed c on within this region, with position as its AfterRevision.
// A replica makes only one attempt, from memory. repeatSnapshotGet follows any failure.
func (f *FrontEnd) forwardSnapshotGet(c *call, position int64) bool {
	if c.route.remoteNodes != nil {
		return false
	}
	source, scope := f.selectRegionalSource(c)
	if source == 0 || source == f.gateway.self || f.config.Replicas.CanReadHistory(c.route.cellID, position) {
		return false
	}
	if c.copied == nil {
		f.memory.copyOperation(c)
	}
	c.operation.AfterRevision = position
	// The replica makes no claim, so no terms are queried.
	c.needsQuorumRound = true
	return f.forwardCall(c, source, scope)
}

func (f *FrontEnd) repeatSnapshotGet(c *call) {
	f.openTurn()
	// startSnapshotGet has decoded the same value.
	snapshot, _ := c.operation.DecodeSnapshot()
	f.awaitSnapshotGet(c, snapshot)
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

// awaitSnapshotGet finishes c as a unary get, which waits for the cut, tries every replica and reads files.
func (f *FrontEnd) awaitSnapshotGet(c *call, snapshot *cutlinev1.Snapshot) {
	gets, owner := &f.snapshotGets, getSnapshotGetOwner(c.route)
	// An owner holds at most as many gets as remain free, so unavailable owners cannot exclude the others.
	if gets.countByOwner[owner] >= maxWaitingSnapshotGets-gets.waitingCount {
		c.failCall(f.newSnapshotGetRefusal(c.route))
		return
	}
	if gets.countByOwner == nil {
		gets.countByOwner = make(map[snapshotGetOwner]int)
	}
	gets.countByOwner[owner]++
	gets.waitingCount++
	request := &cutlinev1.GetRequest{Key: bytes.Clone(c.operation.Key), Snapshot: snapshot}
	c.operation = sharedGet
	c.key = request.Key
	// A wait for a future cut is no sign of congestion.
	c.isThrottleSample = false
	c.enterStage(tracing.StageSnapshot, f.now)
	f.gateway.getAtSnapshot(request, c.deadline-f.now, func(response *cutlinev1.GetResponse, err error) {
		f.port.GetLoop().Post(func() {
			f.openTurn()
			gets.waitingCount--
			if gets.countByOwner[owner]--; gets.countByOwner[owner] == 0 {
				delete(gets.countByOwner, owner)
			}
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

// newSnapshotGetRefusal makes the gets for an unreachable region wait in their client, as failUnreachable does.
func (f *FrontEnd) newSnapshotGetRefusal(target *route) *cutlinev1.Error {
	if target.remoteNodes == nil || target.hasLocalMember || f.gateway.selectVoter(target.cell, 0) != 0 {
		return errSnapshotGetsOverloaded
	}
	err := newUnreachableError(target)
	err.RetryAfterMs = lostRegionRetryAfterMs
	return err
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
