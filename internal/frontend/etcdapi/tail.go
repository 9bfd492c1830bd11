package etcdapi

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// maxQueuedEventBytes bounds the batches that wait for one stream, and the first revision of a batch of a tail. The streams of
// a namespace share the batches.
const maxQueuedEventBytes = 16 << 20

const tailRetryDelay = 100 * time.Millisecond

// tail reads the new events of one namespace once, for all watch streams of the node. It skips what it cannot deliver, and
// each stream then reads the gap for itself.
//
// The replica of the node wakes the tail as it applies a revision, and the tail reads the events from that replica. It asks
// a majority only if the replica is absent or lacks an announced revision, and after an interruption. The failure of such a
// read ends the streams, so that their clients leave an isolated node.
type tail struct {
	reader *call
	stop   context.CancelFunc
	// wake has room for one signal that the namespace may have changed.
	wake chan struct{}
	// revision is that through which the subscriptions have their batches. Only the goroutine of the tail changes it, under mutex.
	revision atomic.Int64
	// announcedRevision is the highest argument of HandleRevision.
	announcedRevision atomic.Int64
	// needsMajority makes the next read linearizable.
	needsMajority atomic.Bool

	mutex         sync.Mutex
	subscriptions map[*subscription]struct{}
}

// subscription is the queue of one stream.
type subscription struct {
	source *tail
	// wake has room for one signal that the queue has changed.
	wake chan struct{}

	// The mutex of source guards these.
	batches     []*eventBatch
	queuedBytes int64
	failure     error
}

func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// subscribe returns a subscription to the events of the namespace above startRevision. current is a revision of the
// namespace, from which a new tail starts.
func (c *call) subscribe(current int64) (_ *subscription, startRevision int64) {
	s := c.service
	s.tailsMutex.Lock()
	defer s.tailsMutex.Unlock()
	source := s.tails[c.selected.ID]
	if source == nil {
		ctx, stop := context.WithCancel(s.stopping)
		source = &tail{reader: c.detachCall(ctx), stop: stop, wake: make(chan struct{}, 1), subscriptions: map[*subscription]struct{}{}}
		source.revision.Store(current)
		s.tails[c.selected.ID] = source
		go source.followNamespace()
	}
	added := &subscription{source: source, wake: make(chan struct{}, 1)}
	source.mutex.Lock()
	defer source.mutex.Unlock()
	source.subscriptions[added] = struct{}{}
	return added, source.revision.Load()
}

// unsubscribe also ends the tail after its last subscription.
func (s *Service) unsubscribe(ended *subscription) {
	s.tailsMutex.Lock()
	defer s.tailsMutex.Unlock()
	source := ended.source
	source.mutex.Lock()
	defer source.mutex.Unlock()
	delete(source.subscriptions, ended)
	if len(source.subscriptions) == 0 {
		source.stop()
		delete(s.tails, source.reader.selected.ID)
	}
}

// announceRevision wakes the tail of a namespace that has reached revision, earlier than Backend.WatchNamespace would.
func (s *Service) announceRevision(namespaceID uint64, revision int64) {
	s.tailsMutex.RLock()
	source := s.tails[namespaceID]
	s.tailsMutex.RUnlock()
	if source != nil {
		source.HandleRevision(revision)
	}
}

// HandleApply implements Listener.
func (t *tail) HandleApply() { sendSignal(t.wake) }

// HandleRevision implements Listener.
func (t *tail) HandleRevision(revision int64) {
	for announced := t.announcedRevision.Load(); announced < revision; announced = t.announcedRevision.Load() {
		t.announcedRevision.CompareAndSwap(announced, revision)
	}
	if t.revision.Load() < revision {
		sendSignal(t.wake)
	}
}

// HandleInterruption implements Listener.
func (t *tail) HandleInterruption() {
	t.needsMajority.Store(true)
	sendSignal(t.wake)
}

func (t *tail) followNamespace() {
	ctx := t.reader.ctx
	t.reader.service.backend.WatchNamespace(ctx, t.reader.target.Prefix, t)
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.wake:
			t.readNewEvents()
		}
	}
}

func (t *tail) readNewEvents() {
	query := &eventQuery{first: t.revision.Load() + 1, withPrevious: true, maxBytes: maxQueuedEventBytes}
	if !t.needsMajority.Swap(false) {
		query.appliedRevision = max(t.revision.Load(), t.announcedRevision.Load())
	}
	batch, response, err := t.reader.readEvents(query)
	if errors.Is(err, errOversizedRevision) || errors.Is(err, rpctypes.ErrGRPCCompacted) {
		batch, err = &eventBatch{after: response.Revision, through: response.Revision}, nil
	}
	if err == nil && batch.through < response.Revision {
		t.HandleRevision(response.Revision)
	}
	if err == nil && batch.through < query.first {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err == nil {
		t.revision.Store(batch.through)
	} else {
		// A stream that subscribes after this failure needs another attempt.
		time.AfterFunc(tailRetryDelay, t.HandleInterruption)
	}
	for receiver := range t.subscriptions {
		receiver.addBatch(batch, err)
	}
}

// addBatch queues batch, or else failure.
func (s *subscription) addBatch(batch *eventBatch, failure error) {
	defer sendSignal(s.wake)
	if failure != nil {
		s.failure = failure
		return
	}
	if s.queuedBytes > maxQueuedEventBytes {
		s.batches, s.queuedBytes = nil, 0
	}
	s.batches = append(s.batches, batch)
	s.queuedBytes += batch.sizeBytes + rowOverheadBytes
}

// takeBatches empties the queue. An error ends the subscription.
func (s *subscription) takeBatches() ([]*eventBatch, error) {
	s.source.mutex.Lock()
	defer s.source.mutex.Unlock()
	batches := s.batches
	s.batches, s.queuedBytes = nil, 0
	return batches, s.failure
}
