package main

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

type queuedOperation struct {
	operation *cutlinev1.Operation
	deadline  time.Time
	done      func(*cutlinev1.Result)
}

// batchClient is a client that executes several operations in one request.
type batchClient interface {
	// executeBatch calls done of each element of batch, and does not retain batch.
	executeBatch(ctx context.Context, batch []queuedOperation)
	Close() error
}

// batchConnection combines the operations that have queued up while all senders were
// busy; it never waits to fill a batch. Gets have their own queue, because etcd
// keeps only read-only Txns out of its log.
type batchConnection struct {
	client     batchClient
	gets, puts chan queuedOperation
	cancel     context.CancelFunc
	senders    sync.WaitGroup
}

func newBatchConnection(client batchClient, batchSize, senderCount int) *batchConnection {
	ctx, cancel := context.WithCancel(context.Background())
	c := &batchConnection{
		client: client, cancel: cancel,
		gets: make(chan queuedOperation, maxOutstanding), puts: make(chan queuedOperation, maxOutstanding),
	}
	for range senderCount {
		c.senders.Go(func() { c.sendBatches(ctx, c.gets, batchSize) })
		c.senders.Go(func() { c.sendBatches(ctx, c.puts, batchSize) })
	}
	return c
}

func (c *batchConnection) Submit(operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result)) {
	queue := c.puts
	if isGet(operation) {
		queue = c.gets
	}
	select {
	case queue <- queuedOperation{operation, time.Now().Add(timeout), done}:
	default:
		done(newFailure(errQueueFull))
	}
}

// Close abandons the queued operations.
func (c *batchConnection) Close() error {
	c.cancel()
	c.senders.Wait()
	return c.client.Close()
}

func (c *batchConnection) sendBatches(ctx context.Context, queue <-chan queuedOperation, batchSize int) {
	var pending []queuedOperation
	for ctx.Err() == nil {
		if len(pending) == 0 {
			select {
			case first := <-queue:
				pending = append(pending, first)
			case <-ctx.Done():
				return
			}
		}
		batch, remainder := fillBatch(pending, queue, batchSize)
		batchContext, cancel := context.WithDeadline(ctx, batch[len(batch)-1].deadline)
		c.client.executeBatch(batchContext, batch)
		cancel()
		pending = append(batch[:0], remainder...)
	}
}

// fillBatch extends batch from queue without blocking. etcd rejects a Txn that puts a
// key twice, so such a put ends the batch and is returned as the remainder.
func fillBatch(batch []queuedOperation, queue <-chan queuedOperation, batchSize int) (filled, remainder []queuedOperation) {
	for len(batch) < batchSize {
		select {
		case next := <-queue:
			hasSameKey := func(other queuedOperation) bool { return bytes.Equal(other.operation.Key, next.operation.Key) }
			if !isGet(next.operation) && slices.ContainsFunc(batch, hasSameKey) {
				return batch, []queuedOperation{next}
			}
			batch = append(batch, next)
		default:
			return batch, nil
		}
	}
	return batch, nil
}
