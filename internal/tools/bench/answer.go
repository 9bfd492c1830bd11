package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/tools/workload"
)

// The failures that the generator itself detects.
var (
	errNotSent = &cutlinev1.Error{Message: "the generator could not send the request in time"}
	errLate    = &cutlinev1.Error{Message: fmt.Sprintf("the answer took longer than %v", requestTimeout)}
)

// answer is the outcome of one read or write.
type answer struct {
	time    time.Duration
	isWrite bool
	// failure is nil for a valid answer, which includes an unmet condition.
	failure          *cutlinev1.Error
	isConditionUnmet bool
	// violation describes a wrong answer.
	violation error
}

func (r *request) handleResult(result *cutlinev1.Result) {
	cpucache.PrefetchValueForWrite(r)
	cpucache.PrefetchSlice(r.key, cpucache.LineBytes)
	switch {
	case r.isWriting:
		r.handleWrite(result)
	case r.kind == workload.List:
		r.handleList(result)
	default:
		r.handleGet(result)
	}
}

func (r *request) handleGet(result *cutlinev1.Result) {
	outcome := answer{time: r.worker.generator.run.getElapsed(), failure: result.Error}
	if result.Error == nil {
		outcome.violation = r.checkGet(result.Row)
	}
	if !r.recordAnswer(outcome) || r.kind != workload.CompareAndSwap {
		r.finishRequest()
		return
	}
	r.start, r.knownRevision, r.condition = outcome.time, result.Row.Revision, result.Row.Revision
	r.startWrite()
	r.submitOperation(outcome.time)
}

func (r *request) checkGet(row *cutlinev1.Row) error {
	switch {
	case row == nil && r.isStable:
		return fmt.Errorf("stable key %q is absent", r.key)
	case row == nil && r.presence == presenceRequiredUntilDelete && !r.class.queue.hasStartedDelete(r.position):
		return fmt.Errorf("key %q is absent after its insert was acknowledged", r.key)
	case row == nil:
		return nil
	case r.presence == presenceForbidden:
		return fmt.Errorf("key %q is present after its delete was acknowledged", r.key)
	}
	if err := checkFreshness(r.key, row.Revision, r.knownRevision); err != nil {
		return err
	}
	revisions := r.worker.generator.run.revisions
	isNewer := r.isStable && row.Revision > r.knownRevision
	if isNewer {
		cpucache.PrefetchValueForWrite(revisions.getSlot(r.keyID))
	}
	err := r.class.keys.VerifyValue(r.key, row.Value)
	if isNewer {
		revisions.recordRevision(r.keyID, row.Revision)
	}
	return err
}

func (r *request) handleList(result *cutlinev1.Result) {
	outcome := answer{time: r.worker.generator.run.getElapsed(), failure: result.Error}
	if result.Error == nil {
		if len(r.list.rows)+len(result.Rows) < r.class.keys.ListLimit && len(result.NextKey) > 0 {
			page := result.Clone()
			r.list.rows = append(r.list.rows, page.Rows...)
			r.list.nextKey = page.NextKey
			r.submitOperation(outcome.time)
			return
		}
		rows := result.Rows
		if len(r.list.rows) > 0 {
			rows = slices.Concat(r.list.rows, rows)
		}
		outcome.violation = checkList(r.list, rows, r.key, r.knownRevision)
	}
	r.recordAnswer(outcome)
	r.finishRequest()
}

func (r *request) handleWrite(result *cutlinev1.Result) {
	g := r.worker.generator
	outcome := answer{time: g.run.getElapsed(), isWrite: true}
	switch code := result.Error.GetCode(); {
	case result.Error == nil:
		outcome.violation = r.acknowledgeWrite(result)
		g.sampleCutLag(r.key, result.Revision, outcome.time)
	case code == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED || code == cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND:
		outcome.isConditionUnmet, outcome.violation = true, r.checkUnmetCondition(result.Error)
	default:
		outcome.failure = result.Error
	}
	if r.kind == workload.Insert {
		r.class.queue.finishInsert(r.position, result.Error == nil)
	}
	if r.outage != nil && outcome.failure == nil {
		r.outage.recordAnswer(r.arrival, outcome.time)
	}
	r.recordAnswer(outcome)
	r.finishRequest()
}

// acknowledgeWrite records what later answers must reflect, and checks result.
func (r *request) acknowledgeWrite(result *cutlinev1.Result) error {
	if r.kind == workload.Delete {
		r.class.queue.acknowledgeDelete(r.position)
	}
	if r.knownRevision != 0 && result.Revision <= r.knownRevision {
		return fmt.Errorf("key %q got revision %d; revision %d was seen before the request", r.key, result.Revision, r.knownRevision)
	}
	if r.isStable {
		r.worker.generator.run.revisions.recordRevision(r.keyID, result.Revision)
	}
	if r.kind == workload.Increment {
		return r.class.keys.VerifyCounter(r.key, result.Counter)
	}
	return nil
}

// checkUnmetCondition accepts the conflict of an insert, because an earlier run may
// have left the key behind.
func (r *request) checkUnmetCondition(failure *cutlinev1.Error) error {
	if failure.Code == cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND {
		if r.kind != workload.Delete || r.presence == presenceRequired {
			return fmt.Errorf("key %q is unexpectedly absent: %w", r.key, failure)
		}
	} else if r.kind == workload.Put || r.kind == workload.Delete {
		return fmt.Errorf("key %q failed a condition, but the request has none: %w", r.key, failure)
	}
	return nil
}

// recordAnswer measures outcome, and reports whether it is timely and correct.
func (r *request) recordAnswer(outcome answer) bool {
	run, latency := r.worker.generator.run, outcome.time-r.start
	if outcome.failure == nil && latency > requestTimeout {
		outcome.failure = errLate
	}
	isSuccess, isMeasured := outcome.failure == nil && outcome.violation == nil, run.isMeasured(r.arrival)

	r.worker.mutex.Lock()
	defer r.worker.mutex.Unlock()
	measurements := &r.worker.measurements
	traffic := &measurements.Reads
	if outcome.isWrite {
		traffic = &measurements.Writes
	}
	if outcome.violation != nil {
		measurements.addWrongAnswer(r.kind.String(), outcome.violation)
	}
	if isSuccess && !outcome.isConditionUnmet && run.isMeasured(outcome.time) {
		traffic.AchievedCount++
		if run.options.HasTimeline {
			measurements.Timeline.getSecond(outcome.time-run.options.Workload.Warmup).AchievedCount++
		}
	}
	if outcome.failure != nil {
		latency = infiniteDuration
		measurements.addFailure(outcome.failure, isMeasured)
	}
	if !isMeasured {
		return isSuccess
	}
	if outcome.failure != nil && run.options.HasTimeline {
		measurements.Timeline.getSecond(r.arrival-run.options.Workload.Warmup).ErrorCount++
	}
	if r.isRemote {
		traffic.Remote.addDuration(latency)
	} else {
		traffic.InRegion.addDuration(latency)
		if run.options.HasTimeline {
			measurements.Timeline.getSecond(r.arrival - run.options.Workload.Warmup).addLatency(latency)
		}
	}
	if r.start == r.arrival {
		measurements.SendDelay.addDuration(r.sendDelay)
	}
	if isSuccess && outcome.isConditionUnmet && r.kind == workload.Increment {
		measurements.RejectedIncrementCount++
	} else if isSuccess && outcome.isConditionUnmet {
		measurements.ConflictCount++
	}
	return isSuccess
}

func (r *request) finishRequest() {
	w := r.worker
	r.releaseRequest()
	w.reuseSlot()
	w.outstanding.Done()
}

func (w *worker) recordSkippedDelete(arrival time.Duration) {
	if w.generator.run.isMeasured(arrival) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.measurements.SkippedDeleteCount++
	}
}

func (c *Counts) addWrongAnswer(operationName string, violation error) {
	c.WrongAnswerCount++
	if len(c.WrongAnswerExamples) < maxExampleCount {
		c.WrongAnswerExamples = appendExamples(c.WrongAnswerExamples, operationName+": "+violation.Error())
	}
}

func (c *Counts) addFailure(failure *cutlinev1.Error, isMeasured bool) {
	c.ErrorExamples = appendExamples(c.ErrorExamples, failure.Message)
	switch {
	case !isMeasured:
		c.WarmupErrorCount++
	case failure == errNotSent:
		c.addErrors("NOT_SENT", 1)
	case failure == errLate:
		c.addErrors("LATE", 1)
	default:
		c.addErrors(strings.TrimPrefix(failure.Code.String(), "ERROR_CODE_"), 1)
	}
}
