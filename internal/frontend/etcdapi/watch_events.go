package etcdapi

import (
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// fragmentBytes is the size at which a fragment ends.
	fragmentBytes = 512 << 10
	// These bound the events of incomplete revisions in one stream, and in all streams of a node.
	maxStreamBufferBytes = 256 << 20
	maxNodeBufferBytes   = 2 * maxStreamBufferBytes
)

// sendChanges sends the events of the revisions that update completes, and buffers the others.
//
// The feed divides a large revision between updates. An etcd client resumes after the revision of
// the last event that it has received, so if a response ended within a revision, a disconnection
// would silently lose the rest of it. Fragments cannot be sent early either, because clientv3 discards
// the responses of other watches that arrive between two fragments.
func (w *watchStream) sendChanges(target *watch, update *cutlinev1.WatchUpdate) error {
	var events []*mvccpb.Event
	if len(target.bufferedEvents) > 0 && target.bufferedEvents[0].Kv.ModRevision <= update.Revision {
		events = w.takeBufferedEvents(target)
	}
	for _, change := range update.Changes {
		switch event := convertChange(change, target.request.Filters); {
		case event == nil:
		case change.Revision <= update.Revision:
			events = append(events, event)
		default:
			target.bufferedEvents = append(target.bufferedEvents, event)
			w.addBufferedBytes(target, getEventBytes(event))
		}
	}
	for len(events) > 0 {
		eventCount := len(events)
		if target.request.Fragment {
			eventCount = countFragmentEvents(events)
		}
		response := &pb.WatchResponse{Events: events[:eventCount], Fragment: eventCount < len(events)}
		if err := w.sendResponse(target, update.Revision, response); err != nil {
			return err
		}
		events = events[eventCount:]
	}
	return nil
}

// enforceBufferLimits follows an update that leaves target with buffered events.
func (w *watchStream) enforceBufferLimits(target *watch) error {
	revision := target.bufferedEvents[0].Kv.ModRevision
	if w.bufferedBytes > maxStreamBufferBytes {
		// A resumed watch would fail again. ErrCompacted makes a client read the current rows and
		// watch from there, and is the only cancellation that clientv3 reports as an error.
		reason := fmt.Sprintf("cutline: the events of revision %d exceed the %d bytes that a stream buffers",
			revision, maxStreamBufferBytes)
		w.session.CancelWatch(target.sessionID)
		return w.endWatch(target, &pb.WatchResponse{CompactRevision: revision + 1, CancelReason: reason})
	}
	if w.service.bufferedEventBytes.Load() > maxNodeBufferBytes {
		return newResumableError(fmt.Errorf("the watches of this node buffer more than %d bytes", maxNodeBufferBytes))
	}
	return nil
}

func (w *watchStream) takeBufferedEvents(target *watch) []*mvccpb.Event {
	events := target.bufferedEvents
	target.bufferedEvents = nil
	w.addBufferedBytes(target, -target.bufferedBytes)
	return events
}

func (w *watchStream) addBufferedBytes(target *watch, byteCount int64) {
	target.bufferedBytes += byteCount
	w.bufferedBytes += byteCount
	w.service.bufferedEventBytes.Add(byteCount)
}

// countFragmentEvents returns the length of the first fragment of events.
func countFragmentEvents(events []*mvccpb.Event) int {
	eventCount := 0
	for byteCount := int64(0); eventCount < len(events) && byteCount < fragmentBytes; eventCount++ {
		byteCount += getEventBytes(events[eventCount])
	}
	return eventCount
}

func getEventBytes(event *mvccpb.Event) int64 {
	byteCount := getRowBytes(event.Kv)
	if event.PrevKv != nil {
		byteCount += getRowBytes(event.PrevKv)
	}
	return byteCount
}

// convertChange returns nil if one of filters excludes change.
func convertChange(change *cutlinev1.Change, filters []pb.WatchCreateRequest_FilterType) *mvccpb.Event {
	event := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: change.Key, ModRevision: change.Revision}}
	filter := pb.WatchCreateRequest_NOPUT
	if change.Deleted {
		event.Type = mvccpb.Event_DELETE
		filter = pb.WatchCreateRequest_NODELETE
	} else {
		event.Kv.Value = change.Value
		event.Kv.CreateRevision = change.CreateRevision
		event.Kv.Version = int64(change.Version)
		event.Kv.Lease = change.Lease
	}
	if slices.Contains(filters, filter) {
		return nil
	}
	if change.Previous != nil {
		event.PrevKv = convertRow(change.Key, change.Previous)
	}
	return event
}
