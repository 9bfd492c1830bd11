package client

import (
	"context"
	"sync"

	"github.com/muralto/cutline/internal/flow"
)

// rowRoute sends row batches to one node, within a congestion window.
type rowRoute struct {
	client *Client
	// admission is locked by the batch that enters the window next. Unlike a mutex, a channel serves its
	// waiters in order and lets them cancel.
	admission chan struct{}
	// released wakes that batch when another has finished.
	released chan struct{}

	mutex  sync.Mutex
	window flow.WriteWindow
}

func newRowRoute(c *Client) *rowRoute {
	return &rowRoute{
		client:    c,
		admission: make(chan struct{}, 1),
		released:  make(chan struct{}, 1),
		window:    flow.NewWriteWindow(),
	}
}

func (r *rowRoute) writeBatch(ctx context.Context, batch []byte, options []WriteOption) (RowBatchResult, error) {
	if err := r.enterWindow(ctx, len(batch)); err != nil {
		return RowBatchResult{}, &Error{Detail: newUnavailable("%v", err), cause: err}
	}
	ctx, cancel := context.WithTimeout(ctx, maxOperationTimeout)
	defer cancel()
	startedAt := r.client.getElapsed()
	result, err := r.client.WriteRowBatch(ctx, batch, options...)
	hasRefusal := r.client.hasOverloadSince(startedAt)

	r.mutex.Lock()
	r.window.FinishWrite(len(batch), startedAt, r.client.getElapsed(), hasRefusal)
	r.mutex.Unlock()
	select {
	case r.released <- struct{}{}:
	default:
	}
	return result, err
}

// enterWindow waits until the window has counted byteCount bytes, or returns the error of ctx.
func (r *rowRoute) enterWindow(ctx context.Context, byteCount int) error {
	select {
	case r.admission <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-r.admission }()
	for {
		r.mutex.Lock()
		hasStarted := r.window.StartWrite(byteCount)
		r.mutex.Unlock()
		if hasStarted {
			return nil
		}
		select {
		case <-r.released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
