package gateway

import (
	"cmp"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/tracing"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/freshness"
	"github.com/muralto/cutline/internal/platform/clock"
)

// boundedStage is the progress of a get, or a page of a list, that has max_staleness_ms or min_revision.
type boundedStage uint8

const (
	stageUnbounded boundedStage = iota
	// stageRegional is one attempt on a replica in this region, which checks the bounds and runs no quorum round.
	stageRegional
	// stageLinearizable follows if that attempt is impossible or refused. A linearizable result satisfies any
	// max_staleness_ms, and this node checks min_revision.
	stageLinearizable
)

var errBoundsNotMet = cutlinev1.Errorf(codeUnavailable, "the replica cannot prove that it meets the bounds of the read")

// boundedReads is the state of a FrontEnd for reads with bounds.
type boundedReads struct {
	// While hasArrivalTime is set, arrivalTime follows the arrival of every started operation.
	hasArrivalTime bool
	arrivalTime    freshness.Instant
	// Any goroutine may load these.
	readCount, fallbackCount atomic.Uint64
}

// CountBoundedReads returns the number of bounded reads from clients, and how many of them have needed a quorum.
func (g *Gateway) CountBoundedReads() (readCount, fallbackCount uint64) {
	for _, front := range g.frontEnds {
		fallbackCount += front.boundedReads.fallbackCount.Load()
		readCount += front.boundedReads.readCount.Load()
	}
	return readCount, fallbackCount
}

// getArrivalTime returns a time after the start of the current call in its client. A bound refers to that start, so no
// pause after this reading can violate it.
func (f *FrontEnd) getArrivalTime() freshness.Instant {
	reads := &f.boundedReads
	if !reads.hasArrivalTime {
		reads.hasArrivalTime = true
		reads.arrivalTime = f.gateway.getInstant()
	}
	return reads.arrivalTime
}

// startBoundedAttempt reports whether it has taken over c, whose operation has bounds. Otherwise it has removed them,
// and the caller makes a linearizable attempt.
func (f *FrontEnd) startBoundedAttempt(c *call) bool {
	if c.scope == scopeReplica {
		if !f.readWithinBounds(c) {
			c.failCall(errBoundsNotMet)
		}
		return true
	}
	f.boundedReads.readCount.Add(1)
	c.boundedStage = stageRegional
	if f.readWithinBounds(c) || f.forwardBoundedRead(c) {
		return true
	}
	c.enterLinearizableStage()
	return false
}

// readWithinBounds reports whether the local replica meets the bounds of c, and has accepted it.
func (f *FrontEnd) readWithinBounds(c *call) bool {
	if !c.route.hasLocalMember {
		return false
	}
	minRevision := c.operation.MinRevision
	if c.operation.MaxStalenessMs != 0 {
		proof := f.findProof(c.route, time.Duration(c.operation.MaxStalenessMs)*time.Millisecond)
		if proof == nil {
			return false
		}
		minRevision = max(minRevision, proof.Revision)
	}
	read := &replica.Read{Operation: c.operation, Key: c.key, Done: c}
	return f.reader.AddBoundedRead(c.route.cellID, read, minRevision)
}

// forwardBoundedRead reports whether it has passed c to another node of this region.
func (f *FrontEnd) forwardBoundedRead(c *call) bool {
	if c.route.hasLocalMember {
		return false
	}
	source, scope := f.selectRegionalSource(c)
	if source == 0 {
		return false
	}
	// The replica makes no claim, so no terms are queried.
	c.needsQuorumRound = true
	return f.forwardCall(c, source, scope)
}

// selectRegionalSource returns a node of this region that has a replica of the cell of c, or is paired for its pool, or 0.
// It also returns the scope that c has there.
func (f *FrontEnd) selectRegionalSource(c *call) (directory.NodeID, callScope) {
	if paired := f.selectPoolNode(c, 0); paired != 0 {
		return paired, scopeRegion
	}
	if c.route.remoteNodes == nil {
		return f.gateway.selectPageSource(c.route.cell, 0), scopeReplica
	}
	return f.gateway.selectRegionalMirror(c.route.cell), scopeReplica
}

func (c *call) enterLinearizableStage() {
	c.front.boundedReads.fallbackCount.Add(1)
	c.boundedStage = stageLinearizable
	c.copied.minRevision = c.operation.MinRevision
	// The cell fails the read if it has lost that revision.
	c.operation.AfterRevision = c.operation.GetRequiredRevision()
	c.operation.MinRevision = 0
	c.operation.MaxStalenessMs = 0
}

// continueBoundedRead reports whether it has taken over c after result. Otherwise result is treated like that of any
// other read.
func (c *call) continueBoundedRead(result *cutlinev1.Result) bool {
	switch {
	case c.boundedStage == stageRegional && result.Error.GetCode() == codeUnavailable:
		c.enterLinearizableStage()
		c.front.restartCall(c)
		return true
	case c.boundedStage == stageRegional || result.Error != nil:
		return false
	case result.Revision < c.copied.minRevision:
		c.awaitMinRevision()
		return true
	default:
		return false
	}
}

// awaitMinRevision repeats c once its cell has reached min_revision, which may be from another cell. An idle cell
// would take a second for that, so it gets an advance, which waits for that time itself.
func (c *call) awaitMinRevision() {
	f, minRevision := c.front, c.copied.minRevision
	if now := f.gateway.GetClusterTime(); now != 0 && minRevision > now+clock.MaxSkew {
		code := f.gateway.selectFutureTimeCode(minRevision, clock.MaxSkew)
		c.failCall(cutlinev1.Errorf(code, "min_revision %d is far ahead of cluster time %d", minRevision, now))
		return
	}
	// A wait for a future revision is no sign of congestion.
	c.isThrottleSample = false
	c.enterStage(tracing.StageSnapshot, f.config.Clock.GetElapsed())
	c.releaseCredits(true)
	c.credit = flow.Credit{}
	advance := &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_ADVANCE, Key: c.key, AfterRevision: minRevision - 1,
	}
	// The result that has led here may still hold the lock of its cell.
	f.deferTask(func() {
		f.openTurn()
		advancing := f.newCall(0, c.deadline-f.now)
		advancing.isThrottleSample = false
		advancing.caller.Receiver = resultCallback(func(result *cutlinev1.Result) {
			reason := cmp.Or(result.Error.GetMessage(), "the timeout has passed")
			c.failAttempt(codeUnavailable, "cell %d was not read at min_revision %d: %s", c.route.cellID, minRevision, reason)
		})
		f.startCall(advancing, advance)
	})
}
