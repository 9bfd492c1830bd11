package etcdapi

import (
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/muralto/cutline/internal/cell/namespace"
)

const (
	// fragmentBytes is the size at which a fragment ends.
	fragmentBytes = 512 << 10
	// maxSharedRevisionBytes is the size of a revision from which each lagging watch reads it for itself.
	maxSharedRevisionBytes = 64 << 20
	// maxSeparateEventCount is the number of events of one delivery up to which the current watches get one response for each
	// revision. etcd merges revisions only for a watch that is behind, and some clients read one event of each response.
	maxSeparateEventCount = 32
)

// deliverBatches sends the queued batches of the tail to the current watches.
func (w *watchStream) deliverBatches() error {
	batches, failure := w.subscription.takeBatches()
	for len(batches) > 0 {
		if batches[0].after > w.revision {
			for target := range w.current.listWatches() {
				if target.nextRevision <= batches[0].after {
					target.nextRevision = max(target.nextRevision, w.revision+1)
					w.current.removeWatch(target)
					w.lagging.addWatch(target)
				}
			}
		}
		count := countAdjacentBatches(batches)
		if err := w.sendBatches(&w.current, batches[:count]); err != nil {
			return err
		}
		w.revision = batches[count-1].through
		batches = batches[count:]
	}
	return failure
}

// countAdjacentBatches returns how many of the first batches have no gap between them, and fit into one response together.
func countAdjacentBatches(batches []*eventBatch) int {
	sizeBytes := batches[0].sizeBytes
	for index := 1; index < len(batches); index++ {
		sizeBytes += batches[index].sizeBytes
		if batches[index].after != batches[index-1].through || sizeBytes > fragmentBytes {
			return index
		}
	}
	return len(batches)
}

// sendBatches sends the events of batches to each of targets that selects them.
func (w *watchStream) sendBatches(targets *watchSet, batches []*eventBatch) error {
	selected := map[*watch][]*mvccpb.Event{}
	eventCount := 0
	for _, batch := range batches {
		for _, event := range batch.events {
			targets.visitWatchesOf(event.Kv.Key, func(target *watch) {
				if adapted := target.adaptEvent(event); adapted != nil {
					selected[target] = append(selected[target], adapted)
					eventCount++
				}
			})
		}
	}
	isSeparate := targets == &w.current && eventCount <= maxSeparateEventCount
	for target, events := range selected {
		for len(events) > 0 {
			revision, count := batches[len(batches)-1].through, len(events)
			if isSeparate {
				revision, count = events[0].Kv.ModRevision, countFirstRevisionEvents(events)
			}
			if err := w.sendEvents(target, revision, events[:count], true); err != nil {
				return err
			}
			events = events[count:]
		}
	}
	return nil
}

func countFirstRevisionEvents(events []*mvccpb.Event) (count int) {
	for count < len(events) && events[count].Kv.ModRevision == events[0].Kv.ModRevision {
		count++
	}
	return count
}

// adaptEvent returns event as the options of t require it, or nil if they exclude it. It does not modify event.
func (t *watch) adaptEvent(event *mvccpb.Event) *mvccpb.Event {
	isOmitted := t.omitsPuts && event.Type == mvccpb.Event_PUT || t.omitsDeletions && event.Type == mvccpb.Event_DELETE
	if isOmitted || event.Kv.ModRevision < t.nextRevision {
		return nil
	}
	if event.PrevKv != nil && (!t.withPrevious || event.Kv.ModRevision == t.floor) {
		return &mvccpb.Event{Type: event.Type, Kv: event.Kv}
	}
	return event
}

// sendEvents marks its last response as a fragment too, unless isComplete.
func (w *watchStream) sendEvents(target *watch, revision int64, events []*mvccpb.Event, isComplete bool) error {
	target.hasRecentEvents = true
	for len(events) > 0 {
		eventCount := len(events)
		if target.isFragmented {
			eventCount = countFragmentEvents(events)
		}
		response := &pb.WatchResponse{Events: events[:eventCount], Fragment: eventCount < len(events) || !isComplete}
		if err := w.sendResponse(target.id, revision, response); err != nil {
			return err
		}
		events = events[eventCount:]
	}
	return nil
}

// countFragmentEvents returns the length of the first fragment of events.
func countFragmentEvents(events []*mvccpb.Event) int {
	eventCount := 0
	for byteCount := int64(0); eventCount < len(events) && byteCount < fragmentBytes; eventCount++ {
		byteCount += getEventBytes(events[eventCount])
	}
	return eventCount
}

// advanceLaggingWatches sends the next batch to the lagging watches, and makes those current that have caught up.
func (w *watchStream) advanceLaggingWatches() error {
	query := w.lagging.buildQuery()
	query.maxBytes = maxSharedRevisionBytes
	batch, response, err := w.readEvents(query)
	switch {
	case errors.Is(err, rpctypes.ErrGRPCCompacted):
		return w.endCompactedWatches(response.Floor)
	case errors.Is(err, errOversizedRevision):
		batch = &eventBatch{through: query.first}
		err = w.sendOversizedRevision(query.first)
	case err == nil:
		err = w.sendBatches(&w.lagging, []*eventBatch{batch})
	}
	if err != nil {
		return err
	}
	for target := range w.lagging.listWatches() {
		target.nextRevision = max(target.nextRevision, batch.through+1)
		if target.nextRevision > w.revision {
			w.lagging.removeWatch(target)
			w.current.addWatch(target)
		}
	}
	return nil
}

func (w *watchStream) endCompactedWatches(floor int64) error {
	for target := range w.lagging.listWatches() {
		if target.nextRevision < floor {
			if err := w.endWatch(target, 0, floor); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *watchStream) sendOversizedRevision(revision int64) error {
	for target := range w.lagging.listWatches() {
		if target.nextRevision != revision {
			continue
		}
		err := w.sendRevision(target, revision)
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			// The client discards the fragments of an incomplete revision only with its stream.
			return newResumableError(err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// sendRevision reads the events of one revision for target alone. It sends no other response between two fragments, because
// clientv3 would discard that.
func (w *watchStream) sendRevision(target *watch, revision int64) error {
	defer w.releaseHeldBytes()
	query := &eventQuery{keys: target.keys, withPrevious: target.withPrevious}
	var events []*mvccpb.Event
	var sizeBytes int64
	for start := (namespace.Position{Revision: revision}); start.Revision == revision; {
		page, err := w.readEventPage(query, start)
		if err != nil {
			return err
		}
		start = page.NextEvent
		for _, event := range page.DecodeEvents() {
			if adapted := target.adaptEvent(event); adapted != nil && event.Kv.ModRevision == revision {
				events = append(events, adapted)
				sizeBytes += getEventBytes(adapted)
			}
		}
		if last := len(events) - 1; target.isFragmented && last > 0 {
			// The last event is kept for the final fragment.
			if err := w.sendEvents(target, revision, events[:last], false); err != nil {
				return err
			}
			events = slices.Clone(events[last:])
			sizeBytes = sumEventBytes(events)
		}
		if sizeBytes > maxResponseBytes {
			// clientv3 reports no cancellation of a single watch as an error, except ErrCompacted, which would be false.
			const format = "cutline: the events of revision %d exceed the %d bytes of a response; watch with fragment or without prev_kv"
			return status.Errorf(codes.ResourceExhausted, format, revision, maxResponseBytes)
		}
		if err := w.setHeldBytes(sizeBytes); err != nil {
			return err
		}
	}
	return w.sendEvents(target, revision, events, true)
}
