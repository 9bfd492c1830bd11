package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A step deletes the first keys that remain in its range, so concurrent steps with the same start delete consecutive
// batches, in ascending order. Their number grows while they do not queue behind each other. One of them is an
// ordinary write, and the others are background work, which a node slows down while it delays other requests.
const (
	maxDeletionStepCount = 512
	// baseDeletionStepCount steps run at any delay, so that a busy node does not serialize them.
	baseDeletionStepCount = 32
	// A step with fewer keys has reached the end of its cell.
	fullDeletionStepKeyCount = 256
	// A step is queued if it takes this much longer than 3/2 of the fastest one.
	deletionQueueDelay = 4 * time.Millisecond
)

// DeleteRange deletes any number of keys in ascending order, in steps of about 256, and returns their
// number. It is not atomic, except for each key group of up to 10,000 keys. A key that is written during
// the call may remain. After an error the count is a lower bound, and repeating the call deletes the rest.
// Once a key is deleted, every error is ErrOutcomeUnknown, because the other classes promise that nothing changed.
//
// reportProgress may be nil. It receives the count so far after each step.
func (c *Client) DeleteRange(
	ctx context.Context,
	keys Range,
	reportProgress func(int64),
) (deletedCount int64, err error) {
	deletion := rangeDeletion{start: []byte(keys.Start), window: 1}
	hasForegroundStep := false
	finished := make(chan deletionStep)
	for runningCount := 0; ; runningCount-- {
		for ; runningCount < deletion.window && !deletion.isComplete && deletion.err == nil; runningCount++ {
			step := deletionStep{start: deletion.start, window: deletion.window, isBackground: hasForegroundStep}
			hasForegroundStep = true
			go func() { finished <- c.runDeletionStep(ctx, step, keys.End) }()
		}
		if runningCount == 0 {
			return deletion.deletedCount, deletion.buildError(ctx)
		}
		step := <-finished
		hasForegroundStep = hasForegroundStep && step.isBackground
		deletion.finishStep(step)
		if reportProgress != nil && step.err == nil {
			reportProgress(deletion.deletedCount)
		}
	}
}

// deletionStep is one DELETE_RANGE.
type deletionStep struct {
	start []byte
	// window is that of the call at the start of the step.
	window       int
	isBackground bool
	result       *cutlinev1.Result
	err          error
	duration     time.Duration
}

func (c *Client) runDeletionStep(ctx context.Context, step deletionStep, end string) deletionStep {
	startedAt := c.getElapsed()
	operation := &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE, Key: step.start, End: []byte(end),
	}
	if step.isBackground {
		operation.Limit = fullDeletionStepKeyCount
	}
	step.result, step.err = c.executeOperation(ctx, operation)
	step.duration = c.getElapsed() - startedAt
	return step
}

// rangeDeletion is the progress of one DeleteRange.
type rangeDeletion struct {
	// Some step has passed every key below start, or with isComplete every key.
	start        []byte
	isComplete   bool
	deletedCount int64
	err          error
	// window is the number of steps that may run at once.
	window int
	// minDuration is that of the fastest step since the last one within baseDeletionStepCount.
	minDuration time.Duration
}

func (d *rangeDeletion) finishStep(step deletionStep) {
	switch code := cutlinev1.FindError(step.err).GetCode(); {
	case step.err == nil:
		d.deletedCount += step.result.Counter
		d.isComplete = d.isComplete || len(step.result.NextKey) == 0
		if bytes.Compare(step.result.NextKey, d.start) > 0 {
			d.start = step.result.NextKey
		}
		d.adjustWindow(step)
	case code == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED && step.window > 1:
		// The other steps may have used the rate limit of the caller.
		d.window = 1
	case errors.Is(step.err, ErrOutcomeUnknown):
		d.err = step.err
	default:
		d.err = cmp.Or(d.err, step.err)
	}
}

// adjustWindow also adapts to a more distant cell, whose steps appear queued until the window is at its base.
func (d *rangeDeletion) adjustWindow(step deletionStep) {
	if step.window <= baseDeletionStepCount || step.duration < d.minDuration {
		d.minDuration = step.duration
	}
	isQueued := step.duration > d.minDuration+d.minDuration/2+deletionQueueDelay
	if isQueued && d.window >= baseDeletionStepCount || step.result.Counter < fullDeletionStepKeyCount {
		d.window = max(d.window-1, 1)
	} else {
		d.window = min(d.window+1, maxDeletionStepCount)
	}
}

func (d *rangeDeletion) buildError(ctx context.Context) error {
	if d.err == nil || d.deletedCount == 0 {
		return d.err
	}
	detail := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"stopped after at least %d keys; repeat the request to delete the rest: %v", d.deletedCount, d.err)
	return &Error{Detail: detail, cause: ctx.Err()}
}
