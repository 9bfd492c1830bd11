package proxy

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

// Each watch of a Feed.Watch stream is a watch of the client, with one goroutine. It adds its updates to the queue of the
// stream, and the handler of the stream sends that queue. A watch never waits with an update, because thousands could
// each hold megabytes. If the queue is full, the watch ends at the node, waits for space, and starts again from the
// resume token of its last queued update. A slow caller is thereby served from the retained history.
//
// Suspended watches start again a few at a time. If 1,000 did so at once, the node would send 1,000 large updates, and
// all but the first few would again find the queue full.

const (
	// maxQueueBytes bounds the queued updates of one stream.
	maxQueueBytes = 8 << 20
	// maxResumingCount watches of the proxy may be between their new start and their first update.
	maxResumingCount = 8
	maxResumingBytes = maxResumingCount * cutlinev1.MaxTxnBytes
	// resumeTurnTimeout keeps a watch of an unavailable cell from delaying the others.
	resumeTurnTimeout = 250 * time.Millisecond
)

// watchStream is one call of Feed.Watch.
type watchStream struct {
	server *Server
	// isReady holds a value once queue may have updates.
	isReady chan struct{}

	mutex sync.Mutex
	// cancels ends the open watches, by ID.
	cancels map[uint64]context.CancelFunc
	queue   []*cutlinev1.WatchUpdate
	// share counts queue, and the updates that are being sent.
	share *flow.Account
	// drained is closed and replaced whenever updates leave share.
	drained chan struct{}
}

func (s *feedService) Watch(stream cutlinev1.Feed_WatchServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	w := &watchStream{
		server: s.server, isReady: make(chan struct{}, 1), cancels: map[uint64]context.CancelFunc{},
		share: s.server.watchUpdates.NewChild(0, maxQueueBytes), drained: make(chan struct{}),
	}
	defer w.discardQueue()
	defer cancel(nil)
	go func() {
		if err := w.receiveRequests(ctx, stream); !errors.Is(err, io.EOF) {
			cancel(err)
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-w.isReady:
			if err := w.sendQueue(stream); err != nil {
				return err
			}
		}
	}
}

func (w *watchStream) receiveRequests(ctx context.Context, stream cutlinev1.Feed_WatchServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, id := range request.Cancel {
			w.cancelWatch(id)
		}
		for _, start := range request.Start {
			if err := w.startWatch(ctx, start); err != nil {
				return err
			}
		}
	}
}

func (w *watchStream) cancelWatch(id uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if cancel := w.cancels[id]; cancel != nil {
		cancel()
		delete(w.cancels, id)
	}
}

// startWatch returns an error if the stream must end. It waits while the queue has no space for the refusal of request.
func (w *watchStream) startWatch(ctx context.Context, request *cutlinev1.StartWatch) error {
	id := request.Id
	failure := cutlinev1.ValidateFieldSizes(request)
	// Each watch holds its request, whose resume token may be large.
	reservedBytes := int64(watchOverheadBytes + request.SizeVT())
	if failure == nil && !w.server.openWatches.ReserveBytes(reservedBytes, flow.HalfShare) {
		failure = newLimitError(w.server.openWatches.GetLimitBytes()/watchOverheadBytes, "watches")
	}
	if failure != nil {
		w.queueError(ctx, id, failure)
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.cancels[id] != nil {
		cancel()
		w.server.openWatches.AddBytes(-reservedBytes)
		return newInvalidError("watch ID %d is in use", id)
	}
	w.cancels[id] = cancel
	go func() {
		defer w.server.openWatches.AddBytes(-reservedBytes)
		defer cancel()
		w.runWatch(ctx, request)
	}()
	return nil
}

// runWatch queues the updates of request until ctx ends, or the watch fails.
func (w *watchStream) runWatch(ctx context.Context, request *cutlinev1.StartWatch) {
	for endTurn := func() {}; ctx.Err() == nil; endTurn = w.waitForTurn(ctx) {
		err := w.server.relay.Watch(ctx, request.CloneVT(), func(update *cutlinev1.WatchUpdate) bool {
			defer endTurn()
			update.Id = request.Id
			if !w.queueUpdate(ctx, update) {
				return false
			}
			request.ResumeToken = update.ResumeToken
			return true
		})
		if err != nil {
			w.queueError(ctx, request.Id, cutlinev1.ConvertError(err))
			return
		}
		w.server.metrics.watchOverflows.Inc()
	}
}

// waitForTurn returns once a suspended watch may start again, or ctx has ended. The turn lasts until endTurn, which is
// idempotent, or for resumeTurnTimeout.
func (w *watchStream) waitForTurn(ctx context.Context) (endTurn func()) {
	for w.waitForSpace(ctx); ctx.Err() == nil; w.waitForSpace(ctx) {
		select {
		case w.server.resumeTurns <- struct{}{}:
		case <-ctx.Done():
			continue
		}
		endTurn = sync.OnceFunc(func() { <-w.server.resumeTurns })
		if w.hasSpace() {
			time.AfterFunc(resumeTurnTimeout, endTurn)
			return endTurn
		}
		endTurn()
	}
	return nil
}

// hasSpace reports whether the queue would probably accept an update of any size.
func (w *watchStream) hasSpace() bool {
	if w.share.GetHeldBytes() == 0 {
		return w.server.firstUpdates.GetFreeBytes() > maxResumingBytes
	}
	return w.share.GetFreeBytes() > maxQueueBytes/2
}

// waitForSpace returns once hasSpace is true, or ctx has ended.
func (w *watchStream) waitForSpace(ctx context.Context) {
	for ctx.Err() == nil {
		w.mutex.Lock()
		drained, hasSpace := w.drained, w.hasSpace()
		// An empty queue waits for other streams, which do not signal it.
		var retries <-chan time.Time
		if !hasSpace && w.share.GetHeldBytes() == 0 {
			retries = time.After(retryDelay)
		}
		w.mutex.Unlock()
		if hasSpace {
			return
		}
		select {
		case <-drained:
		case <-retries:
		case <-ctx.Done():
		}
	}
}

// queueError ends the watch with id and ctx.
func (w *watchStream) queueError(ctx context.Context, id uint64, failure *cutlinev1.Error) {
	for !w.queueUpdate(ctx, &cutlinev1.WatchUpdate{Id: id, Error: failure}) {
		w.waitForSpace(ctx)
	}
}

// queueUpdate adds update to the queue, or drops it if ctx has ended. It returns false if the queue is full.
func (w *watchStream) queueUpdate(ctx context.Context, update *cutlinev1.WatchUpdate) bool {
	updateBytes := getUpdateBytes(update)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
		// The caller may already have given the ID to another watch.
		return true
	case w.share.GetHeldBytes() == 0 && w.server.firstUpdates.GetFreeBytes() > 0:
		w.share.AddBytes(updateBytes)
	case !w.share.ReserveBytes(updateBytes, flow.HalfShare):
		return false
	}
	if update.Error != nil {
		delete(w.cancels, update.Id)
	}
	w.queue = append(w.queue, update)
	select {
	case w.isReady <- struct{}{}:
	default:
	}
	return true
}

// getUpdateBytes estimates the memory of a decoded update.
func getUpdateBytes(update *cutlinev1.WatchUpdate) int64 {
	const messageBytes = 256
	return int64(update.SizeVT() + (1+len(update.Changes))*messageBytes)
}

// sendQueue sends the queued updates in responses of at most cutlinev1.PageBytes, or of one update.
func (w *watchStream) sendQueue(stream cutlinev1.Feed_WatchServer) error {
	w.mutex.Lock()
	updates := w.queue
	w.queue = nil
	takenBytes := w.share.GetHeldBytes()
	w.mutex.Unlock()
	for len(updates) > 0 {
		updateCount, responseBytes := 1, updates[0].SizeVT()
		for ; updateCount < len(updates); updateCount++ {
			if responseBytes += updates[updateCount].SizeVT(); responseBytes > cutlinev1.PageBytes {
				break
			}
		}
		if err := sendResponse(stream, &cutlinev1.WatchResponse{Updates: updates[:updateCount]}); err != nil {
			return err
		}
		updates = updates[updateCount:]
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.share.AddBytes(-takenBytes)
	close(w.drained)
	w.drained = make(chan struct{})
	return nil
}

// discardQueue follows the end of the context of all watches, so no update is added afterwards.
func (w *watchStream) discardQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queue = nil
	w.share.SetHeldBytes(0)
}
