package etcdapi

import (
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// These bound the events of incomplete revisions in one stream, and in all streams of a node.
const (
	maxStreamBufferBytes = 256 << 20
	maxNodeBufferBytes   = 2 * maxStreamBufferBytes
)

// enforceBufferLimits follows an update that leaves target with buffered events.
func (w *watchStream) enforceBufferLimits(target *watch) error {
	isOversized := target.bufferedBytes > maxStreamBufferBytes
	switch {
	case target == w.fragmenting || isOversized && target.request.Fragment:
		return w.sendBufferedFragments(target)
	case isOversized:
		// clientv3 reports no cancellation of a single watch as an error, except ErrCompacted, which would be false.
		return status.Errorf(codes.ResourceExhausted,
			"cutline: the events of revision %d exceed the %d bytes of a response; watch with fragment or without prev_kv",
			target.bufferedEvents[0].Kv.ModRevision, maxStreamBufferBytes)
	case w.bufferedBytes > maxStreamBufferBytes:
		w.suspendWatch(target)
	case w.service.bufferedEventBytes.Load() > maxNodeBufferBytes:
		return newResumableError(fmt.Errorf("the watches of this node buffer more than %d bytes", maxNodeBufferBytes))
	}
	return nil
}

// sendBufferedFragments reserves the stream for target until its revision is complete. It retains one event for
// the final fragment.
func (w *watchStream) sendBufferedFragments(target *watch) error {
	for _, other := range w.bySessionID {
		if other != target {
			w.suspendWatch(other)
		}
	}
	events := w.takeBufferedEvents(target)
	retained := events[len(events)-1]
	w.bufferEvent(target, retained)
	w.fragmenting = target
	return w.sendEvents(target, retained.Kv.ModRevision, events[:len(events)-1], false)
}

// suspendWatch discards the buffered events of target, which reads them again after resumeWatches.
func (w *watchStream) suspendWatch(target *watch) {
	w.session.CancelWatch(target.sessionID)
	delete(w.bySessionID, target.sessionID)
	w.takeBufferedEvents(target)
	w.suspended = append(w.suspended, target)
}

// resumeWatches restarts the first watchCount suspended watches.
func (w *watchStream) resumeWatches(watchCount int) {
	for _, resumed := range w.suspended[:watchCount] {
		w.startFeed(resumed)
		if resumed.firstProgressRevision != 0 {
			w.session.RequestProgress(resumed.sessionID)
		}
	}
	w.suspended = slices.Delete(w.suspended, 0, watchCount)
}

func (w *watchStream) bufferEvent(target *watch, event *mvccpb.Event) {
	target.bufferedEvents = append(target.bufferedEvents, event)
	w.addBufferedBytes(target, getEventBytes(event))
}

func (w *watchStream) takeBufferedEvents(target *watch) []*mvccpb.Event {
	if w.fragmenting == target {
		w.fragmenting = nil
	}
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
