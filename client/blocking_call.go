package client

import (
	"context"
	"sync"
	"unsafe"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// blockingCall is the reusable state of a call for which a goroutine waits.
//
// A late result cannot reach the next user of this memory. Results find their calls by attempt IDs, which are never
// reused. A call that its context has ended may still be in a queue of the Client, so it never returns to the pool.
type blockingCall struct {
	pending call
	// finished receives one element once result is set.
	finished chan struct{}
	result   cutlinev1.Result
	row      cutlinev1.Row
}

var blockingCallPool = sync.Pool{New: func() any {
	created := &blockingCall{finished: make(chan struct{}, 1)}
	created.pending.done = func(result *cutlinev1.Result) {
		result.CloneInto(&created.result, &created.row)
		created.finished <- struct{}{}
	}
	return created
}}

// borrowBytes returns the memory of text, which the caller must not modify.
func borrowBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// executeOperation is awaitOperation with a result that the caller owns.
func (c *Client) executeOperation(ctx context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	var owned *cutlinev1.Result
	err := c.awaitOperation(ctx, operation, func(result *cutlinev1.Result) {
		owned = &cutlinev1.Result{
			Id: result.Id, Revision: result.Revision, Counter: result.Counter,
			Row: result.Row.Clone(), Rows: result.Rows, NextKey: result.NextKey,
		}
	})
	return owned, err
}

// awaitOperation runs operation until it finishes or ctx ends. After a success it calls readResult, which may
// retain everything but the Result itself and its Row.
func (c *Client) awaitOperation(
	ctx context.Context, operation *cutlinev1.Operation, readResult func(*cutlinev1.Result),
) error {
	if err := ctx.Err(); err != nil {
		return &Error{Detail: newUnavailable("%v", err), cause: err}
	}
	if failure := operation.Validate(); failure != nil {
		return &Error{Detail: failure.LimitMessage()}
	}
	blocking := blockingCallPool.Get().(*blockingCall)
	pending := &blocking.pending
	pending.kind = blockingKind
	c.prepareCall(pending, operation, c.getTimeout(ctx))
	c.combineSubmission(pending)

	var cause, err error
	if hasEnded := ctx.Done(); hasEnded == nil {
		<-blocking.finished
	} else {
		select {
		case <-blocking.finished:
		case <-hasEnded:
			cause = c.cancelCall(pending, ctx.Err())
			<-blocking.finished
		}
	}
	if failure := blocking.result.Error; failure != nil {
		err = &Error{Detail: failure.LimitMessage(), cause: cause}
	} else {
		readResult(&blocking.result)
	}
	if cause == nil {
		blocking.releaseCall()
	}
	return err
}

func (b *blockingCall) releaseCall() {
	done := b.pending.done
	b.pending.resetCall()
	b.pending.done = done
	b.result = cutlinev1.Result{}
	b.row = cutlinev1.Row{}
	blockingCallPool.Put(b)
}

// combineSubmission adds pending to Client.submitted. The goroutine that has found that list empty admits all its
// calls, so thousands of callers do not contend for the mutex, and the state of the Client moves between cores less.
func (c *Client) combineSubmission(pending *call) {
	var previous *call
	for isAdded := false; !isAdded; {
		previous = c.submitted.Load()
		pending.next = previous
		isAdded = c.submitted.CompareAndSwap(previous, pending)
	}
	if previous == nil {
		c.mutex.Lock()
		defer c.unlockAndFlush()
		c.admitSubmittedCalls()
	}
}

// admitSubmittedCalls empties Client.submitted, and admits its oldest call first.
func (c *Client) admitSubmittedCalls() {
	var oldest *call
	for newest := c.submitted.Swap(nil); newest != nil; {
		moved := newest
		newest = moved.next
		moved.next = oldest
		oldest = moved
	}
	now := c.getElapsed()
	for oldest != nil {
		admitted := oldest
		oldest = admitted.next
		admitted.next = nil
		c.admitCall(admitted, now)
	}
}

// cancelCall fails pending and returns cause, or returns nil if pending has finished. It locks the mutex.
func (c *Client) cancelCall(pending *call, cause error) error {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	// pending may still be in Client.submitted, whose link the list of finished calls would overwrite.
	c.admitSubmittedCalls()
	if pending.isFinished() {
		return nil
	}
	c.abandonCall(pending, cause.Error())
	// The call may stay in a queue until its timeout, and no longer counts for Config.MaxOutstanding.
	pending.operation.Value = nil
	return cause
}
