package etcdapi

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// fragmentBytes is the size at which a fragment ends.
const fragmentBytes = 512 << 10

// sendChanges sends the events of the revisions that update completes, and buffers the others.
//
// The feed divides a large revision between updates. An etcd client resumes after the revision of
// the last event that it has received, so if a response ended within a revision, a disconnection
// would silently lose the rest of it. Sending fragments early stops the other watches, because clientv3
// discards their responses between two fragments.
func (w *watchStream) sendChanges(target *watch, update *cutlinev1.WatchUpdate) error {
	var events []*mvccpb.Event
	if len(target.bufferedEvents) > 0 && target.bufferedEvents[0].Kv.ModRevision <= update.Revision {
		events = w.takeBufferedEvents(target)
		w.resumeWatches(min(len(w.suspended), 1))
	}
	target.completeRevision = max(target.completeRevision, update.Revision)
	for _, change := range update.Changes {
		switch event := convertChange(change, target.request.Filters); {
		case event == nil:
		case change.Revision <= update.Revision:
			events = append(events, event)
		default:
			w.bufferEvent(target, event)
		}
	}
	return w.sendEvents(target, update.Revision, events, true)
}

// sendEvents marks its last response as a fragment too, unless isComplete.
func (w *watchStream) sendEvents(target *watch, revision int64, events []*mvccpb.Event, isComplete bool) error {
	for len(events) > 0 {
		eventCount := len(events)
		if target.request.Fragment {
			eventCount = countFragmentEvents(events)
		}
		response := &pb.WatchResponse{Events: events[:eventCount], Fragment: eventCount < len(events) || !isComplete}
		if err := w.sendResponse(target, revision, response); err != nil {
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
