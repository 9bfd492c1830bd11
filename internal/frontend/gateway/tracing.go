package gateway

import (
	"cmp"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/tracing"
	"github.com/muralto/cutline/internal/platform/latency"
)

// PrincipalReceiver is a Receiver whose operations all belong to one principal. It is asked only for recorded calls.
type PrincipalReceiver interface {
	GetPrincipalID() uint32
}

// tracer is the part of a FrontEnd that measures its calls. It reads the clock twice in each turn that finishes calls.
// A call that is neither selected as a sample nor slow costs only some comparisons and the increment of a bucket.
type tracer struct {
	// While isTurnOpen is set, finishTask is deferred, and now is the time at which this turn finished its first call.
	isTurnOpen bool
	now        time.Duration
	finishTask func()
	recorder   tracing.Recorder
	// reads and writes reach the shared histograms at the end of the turn.
	reads, writes latency.Batch
	// nextAdvanceAt is the elapsed time at which the windows of those histograms next move.
	nextAdvanceAt time.Duration
	// firstFast describes the first call of a client that this turn has finished in time, if hasFastCall is set.
	// A stall in the rest of the turn delays its response.
	hasFastCall bool
	firstFast   tracing.SlowOperation
	// timelines has an entry for each call whose stage is not tracing.StageNone. Most calls end with their first
	// attempt and need none, and the size of a call limits the throughput of reads.
	timelines map[*call]timeline
}

// timeline holds the finished stages of a call.
type timeline struct {
	durations tracing.StageDurations
	// stageStartedAt is the elapsed time at which the current stage began.
	stageStartedAt time.Duration
	retryCount     uint32
}

// ListRecorders returns the recorder of each client loop.
func (g *Gateway) ListRecorders() (recorders []*tracing.Recorder) {
	for _, f := range g.frontEnds {
		recorders = append(recorders, &f.tracer.recorder)
	}
	return recorders
}

func (f *FrontEnd) initializeTracer() {
	f.tracer.timelines = make(map[*call]timeline)
	f.tracer.finishTask = func() {
		f.tracer.isTurnOpen = false
		f.recordStalledResponses()
		f.tracer.reads.MoveTo(&f.gateway.statistics.Reads.Histogram)
		f.tracer.writes.MoveTo(&f.gateway.statistics.Writes.Histogram)
	}
}

func (f *FrontEnd) openTracerTurn() {
	f.tracer.isTurnOpen = true
	f.tracer.now = f.config.Clock.GetElapsed()
	f.tracer.recorder.Samples.AdvanceTime(f.tracer.now)
	if f.tracer.now >= f.tracer.nextAdvanceAt {
		f.advanceLatencyWindows(f.tracer.now)
	}
	// It follows all work of the turn, and precedes the writes of the responses.
	f.port.GetLoop().DeferOutput(f.tracer.finishTask)
}

// advanceLatencyWindows also makes the slow log follow the recent p99.
func (f *FrontEnd) advanceLatencyWindows(now time.Duration) {
	f.tracer.nextAdvanceAt = now.Truncate(latency.AdvanceInterval) + latency.AdvanceInterval
	statistics := &f.gateway.statistics
	statistics.Reads.Advance(now)
	statistics.Writes.Advance(now)
	f.tracer.recorder.Slow.SetP99(statistics.Reads.GetP99(now), statistics.Writes.GetP99(now))
}

// countLatency counts c, which has ended with code, if it is from a client. It reports whether c is among the slowest.
func (c *call) countLatency(code cutlinev1.ErrorCode) (isSlow bool) {
	t := &c.front.tracer
	duration, isWrite := max(0, t.now-c.startedAt), c.operation.GetType().IsWrite()
	if c.origin == nil && !c.isInternal() {
		if isWrite {
			t.writes.AddDuration(duration, 1)
		} else {
			t.reads.AddDuration(duration, 1)
		}
		if !t.hasFastCall && duration <= tracing.MaxSlowThreshold {
			t.hasFastCall = true
			t.firstFast = tracing.SlowOperation{Type: c.operation.GetType(), ErrorCode: code, Duration: duration, Target: c.forwardedTo}
			c.describeSubject(&t.firstFast.Subject)
		}
	}
	return t.recorder.Slow.IsSelected(duration, isWrite, t.now)
}

// recordStalledResponses counts the fast calls of the turn as slow if the turn has stalled after their end. They are
// already released, so only the first gets a record.
func (f *FrontEnd) recordStalledResponses() {
	t, now := &f.tracer, f.config.Clock.GetElapsed()
	if stall := now - t.now; stall > tracing.MaxSlowThreshold && t.hasFastCall {
		t.reads.RaiseTo(stall)
		t.writes.RaiseTo(stall)
		slow := &t.firstFast
		slow.Stages[tracing.StageAttempt] = slow.Duration
		slow.Stages[tracing.StageResponse] = stall
		slow.Duration += stall
		slow.FinishedAt, _ = f.config.Clock.GetClusterTime()
		if t.recorder.Slow.IsSelected(slow.Duration, slow.Type.IsWrite(), now) {
			t.recorder.Slow.AddOperation(slow, now)
		}
	}
	t.hasFastCall = false
}

// getTimeline returns the timeline of c, in which its current stage ends at now.
func (c *call) getTimeline(now time.Duration) timeline {
	current := timeline{stageStartedAt: c.startedAt}
	if c.stage != tracing.StageNone {
		current = c.front.tracer.timelines[c]
	}
	now = max(now, current.stageStartedAt)
	current.durations[cmp.Or(c.stage, tracing.StageAttempt)] += now - current.stageStartedAt
	current.stageStartedAt = now
	return current
}

// enterStage ends the current stage of c at the elapsed time now.
func (c *call) enterStage(next tracing.Stage, now time.Duration) {
	current := c.getTimeline(now)
	if next == tracing.StageBackoff {
		current.durations[tracing.StageFailedAttempts] += current.durations[tracing.StageAttempt]
		current.durations[tracing.StageAttempt] = 0
		current.retryCount++
	}
	c.stage = next
	c.forwardedTo = 0
	c.front.tracer.timelines[c] = current
}

// traceCall records c, which has ended with revision and code, wherever it is selected.
func (c *call) traceCall(revision int64, code cutlinev1.ErrorCode) {
	t := &c.front.tracer
	now := t.now
	if c.isThrottleSample || c.random == 0 {
		now = c.front.config.Clock.GetElapsed()
	}
	duration := now - c.startedAt
	if c.isThrottleSample && revision != 0 {
		c.reportToThrottle(duration)
	}
	if !c.isInternal() {
		if c.origin == nil {
			c.sampleCall(now)
		}
		if t.recorder.Slow.IsSelected(duration, c.operation.GetType().IsWrite(), now) {
			c.recordSlowCall(revision, code, now)
		}
	}
	if c.stage != tracing.StageNone {
		delete(t.timelines, c)
	}
}

// isInternal reports whether c is a step of another call, or is of a type that nodes send for their own purposes.
func (c *call) isInternal() bool {
	operationType := c.operation.GetType()
	isAdvance := operationType == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE
	return isAdvance || operationType.IsCommitStep() || c.isFreshnessProbe()
}

func (c *call) sampleCall(now time.Duration) {
	// An invalid operation has no key.
	if samples := &c.front.tracer.recorder.Samples; samples.IsSelected(c.random) && c.operation != nil {
		var subject tracing.Subject
		c.describeSubject(&subject)
		samples.AddSample(&subject, c.operation.Type.IsWrite(), now)
	}
}

func (c *call) describeSubject(subject *tracing.Subject) {
	if c.route != nil {
		subject.Cell = c.route.cellID
	}
	subject.PrincipalID = cmp.Or(c.caller.principalID, c.operation.GetPrincipal())
	if receiver, hasPrincipal := c.caller.Receiver.(PrincipalReceiver); hasPrincipal {
		subject.PrincipalID = receiver.GetPrincipalID()
	}
	if c.operation.GetType() == cutlinev1.OperationListRange {
		subject.SetKey(c.operation.GetListedStart())
	} else if c.key != nil {
		subject.SetKey(c.key)
	} else {
		subject.SetKey(c.operation.GetKey())
	}
}

func (c *call) recordSlowCall(revision int64, code cutlinev1.ErrorCode, now time.Duration) {
	f := c.front
	finished := c.getTimeline(now)
	clusterTime, _ := f.config.Clock.GetClusterTime()
	slow := tracing.SlowOperation{
		Type:       c.operation.GetType(),
		ErrorCode:  code,
		FinishedAt: clusterTime,
		Duration:   finished.stageStartedAt - c.startedAt,
		Stages:     finished.durations,
		RetryCount: finished.retryCount,
		Target:     c.forwardedTo,
	}
	c.describeSubject(&slow.Subject)
	if c.origin != nil {
		slow.Origin = c.origin.address.Node
	}
	// The revision of a write is normally the time at which its leader proposed it, so it divides the attempt at no
	// cost to the write path. It lies outside the attempt if an earlier one was applied, or if the cell is ahead.
	commitDuration := time.Duration(clusterTime-revision) * time.Microsecond
	attemptDuration := slow.Stages[tracing.StageAttempt]
	const clockTolerance = 5 * time.Millisecond
	isInAttempt := commitDuration > 0 && commitDuration <= attemptDuration+clockTolerance
	if slow.Type.IsWrite() && revision != 0 && isInAttempt {
		slow.Stages[tracing.StageCommit] = min(commitDuration, attemptDuration)
		slow.Stages[tracing.StagePropose] = attemptDuration - slow.Stages[tracing.StageCommit]
		slow.Stages[tracing.StageAttempt] = 0
	}
	f.tracer.recorder.Slow.AddOperation(&slow, now)
}
