package etcdapi

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	// progressInterval is how long a watch with progress_notify stays without a response.
	progressInterval = 5 * time.Second
	// invalidWatchID marks the response to a watch that was not created, and the progress of all watches.
	invalidWatchID = -1
	// catchUpPauseFactor is the length of watchStream.catchUpPause as a multiple of the last read, up to maxCatchUpPause.
	catchUpPauseFactor = 3
	maxCatchUpPause    = 500 * time.Millisecond
	// maxWatchUnits bounds Service.watchUnits. A watch is one unit, and one more for each watchUnitBytes of its bounds.
	maxWatchUnits  = 1 << 20
	watchUnitBytes = 512
)

// watchStream serves one Watch call, on the goroutine of that call.
//
// A watch is current or lagging. The current ones have all events through revision, and get the batches of the tail. A
// watch lags if it starts in the past, or if the stream has missed a batch. The lagging ones share reads of their own until
// they have reached revision.
type watchStream struct {
	*call
	stream pb.Watch_WatchServer
	// subscription is nil until the first request.
	subscription *subscription
	revision     int64

	byID             map[int64]*watch
	current, lagging watchSet
	// nextID is the first candidate for a watch without an ID.
	nextID int64
	// progressRevision is the least revision that answers the pending progress requests, or 0.
	progressRevision int64
	// catchUpPause, unless nil, delays the next read of the lagging watches until catchUpPauseEnd. A new lagging watch sets it.
	// clientv3 resumes its watches one at a time, so without the pause each would wait for a read that the next one repeats.
	catchUpPause    <-chan time.Time
	catchUpPauseEnd time.Time
}

type watch struct {
	id   int64
	keys keyspace.Range
	// nextRevision is a lower bound of the revision of the next event. For a lagging watch it is the first one that it lacks.
	nextRevision int64
	// floor is that of the namespace at the creation. As in etcd, the events of that revision have no previous rows.
	floor                      int64
	omitsPuts, omitsDeletions  bool
	withPrevious, isFragmented bool
	notifiesProgress           bool
	// hasRecentEvents suppresses the next notification of progress.
	hasRecentEvents bool
}

func countWatchUnits(keys keyspace.Range) int {
	return 1 + (len(keys.Start)+len(keys.End))/watchUnitBytes
}

// Watch delivers the events of each watch in the order of their revisions.
func (s *Service) Watch(stream pb.Watch_WatchServer) error {
	return s.runStream(stream.Context(), func() error { return s.serveWatchStream(stream) })
}

func (s *Service) serveWatchStream(stream pb.Watch_WatchServer) error {
	started, err := s.startStream(stream.Context(), readLevel)
	if err == nil {
		w := &watchStream{call: started, stream: stream, byID: map[int64]*watch{}}
		err = w.serveStream()
		if w.subscription != nil {
			s.unsubscribe(w.subscription)
		}
		for _, remaining := range w.byID {
			w.releaseWatch(remaining)
		}
	}
	return err
}

func (w *watchStream) serveStream() (err error) {
	requests := startReceiver(w.ctx, w.stream.Recv)
	progressTicker := time.NewTicker(progressInterval)
	defer progressTicker.Stop()
	catchUp := make(chan struct{}, 1)
	monitored, stopChecks := w.cancelOnIsolation(w.ctx)
	defer stopChecks()
	for err == nil {
		var batches <-chan struct{}
		isolated := monitored.Done()
		if w.subscription != nil {
			// From now on the tail detects an isolation.
			stopChecks()
			batches, isolated = w.subscription.wake, nil
		}
		var readyCatchUp <-chan struct{}
		if w.lagging.getCount() > 0 && w.catchUpPause == nil {
			sendSignal(catchUp)
			readyCatchUp = catchUp
		}
		select {
		case first := <-requests:
			err = w.handleRequests(drainRequests(first, requests))
		case <-batches:
			err = w.deliverBatches()
		case <-readyCatchUp:
			err = w.runCatchUpStep()
		case <-w.catchUpPause:
			w.catchUpPause = nil
		case <-progressTicker.C:
			err = w.notifyProgress()
		case <-isolated:
			err = cmp.Or[error](status.FromContextError(w.ctx.Err()).Err(), rpctypes.ErrGRPCNoLeader)
		case <-w.service.stopping.Done():
			err = errStopping
		case <-w.ctx.Done():
			err = status.FromContextError(w.ctx.Err()).Err()
		}
		if err == nil && w.progressRevision != 0 {
			err = w.answerProgressRequests()
		}
	}
	return err
}

func (w *watchStream) runCatchUpStep() error {
	start := time.Now()
	err := w.advanceLaggingWatches()
	w.catchUpPauseEnd = time.Now().Add(min(catchUpPauseFactor*time.Since(start), maxCatchUpPause))
	return err
}

// handleRequests reads the revision of the namespace once, after all of requests have arrived. Watches outlive the end of
// the requests.
func (w *watchStream) handleRequests(requests []*pb.WatchRequest, receiveErr error) error {
	if receiveErr != nil && !errors.Is(receiveErr, io.EOF) {
		return receiveErr
	}
	if len(requests) == 0 {
		return nil
	}
	described, err := w.sendWatchRequest(&namespace.Request{Kind: namespace.KindDescribe})
	if err != nil {
		return err
	}
	if w.subscription == nil {
		w.subscription, w.revision = w.subscribe(described.Revision)
	}
	w.service.announceRevision(w.selected.ID, described.Revision)
	for _, request := range requests {
		switch kind := request.RequestUnion.(type) {
		case *pb.WatchRequest_CreateRequest:
			err = w.createWatch(kind.CreateRequest, described)
		case *pb.WatchRequest_CancelRequest:
			if canceled := w.byID[kind.CancelRequest.WatchId]; canceled != nil {
				err = w.endWatch(canceled, described.Revision, 0)
			}
		case *pb.WatchRequest_ProgressRequest:
			w.progressRevision = described.Revision
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// admitWatch reserves the units of a valid request.
func (w *watchStream) admitWatch(request *pb.WatchCreateRequest, keys keyspace.Range) error {
	switch {
	case request.StartRevision < 0:
		return rpctypes.ErrGRPCCompacted
	case keys.IsEmpty():
		return errors.New("mvcc: watcher range is empty")
	case request.WatchId == invalidWatchID || (request.WatchId != 0 && w.byID[request.WatchId] != nil):
		return errors.New("mvcc: duplicate watch ID provided on the WatchStream")
	case len(w.byID) >= cutlinev1.MaxWatchCount:
		return rpctypes.ErrGRPCRequestTooManyRequests
	case cutlinev1.ValidateBounds(keys.Start, keys.End) != nil:
		return rpctypes.ErrGRPCRequestTooLarge
	case !w.reserveUnits(w.service.watchUnits, countWatchUnits(keys)):
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	return nil
}

func (w *watchStream) releaseWatch(ended *watch) {
	delete(w.byID, ended.id)
	w.reserveUnits(w.service.watchUnits, -countWatchUnits(ended.keys))
}

func (w *watchStream) createWatch(request *pb.WatchCreateRequest, described *namespace.Response) error {
	if len(request.Key) == 0 {
		request.Key = []byte{0}
	}
	keys := namespace.ConvertRange(request.Key, request.RangeEnd)
	if err := w.admitWatch(request, keys); err != nil {
		refusal := &pb.WatchResponse{Created: true, Canceled: true, CancelReason: status.Convert(err).Message()}
		return w.sendResponse(invalidWatchID, described.Revision, refusal)
	}
	added := &watch{
		id: request.WatchId, keys: keyspace.Range{Start: bytes.Clone(keys.Start), End: bytes.Clone(keys.End)},
		nextRevision: cmp.Or(request.StartRevision, described.Revision+1), floor: described.Floor,
		omitsPuts:      slices.Contains(request.Filters, pb.WatchCreateRequest_NOPUT),
		omitsDeletions: slices.Contains(request.Filters, pb.WatchCreateRequest_NODELETE),
		withPrevious:   request.PrevKv, isFragmented: request.Fragment, notifiesProgress: request.ProgressNotify,
	}
	if added.id == 0 {
		for w.byID[w.nextID] != nil {
			w.nextID++
		}
		added.id = w.nextID
		w.nextID++
	}
	w.byID[added.id] = added
	if added.nextRevision <= w.revision {
		w.lagging.addWatch(added)
		if remaining := time.Until(w.catchUpPauseEnd); remaining > 0 && w.catchUpPause == nil {
			w.catchUpPause = time.After(remaining)
		}
	} else {
		w.current.addWatch(added)
	}
	if err := w.sendResponse(added.id, described.Revision, &pb.WatchResponse{Created: true}); err != nil {
		return err
	}
	if added.nextRevision < described.Floor {
		return w.endWatch(added, 0, described.Floor)
	}
	return nil
}

// sendResponse needs the grant each time, so that a revocation ends the stream.
func (w *watchStream) sendResponse(watchID, revision int64, response *pb.WatchResponse) error {
	if err := w.checkAccess(readLevel); err != nil {
		return err
	}
	response.Header = w.newHeader(revision)
	response.WatchId = watchID
	return w.stream.Send(response)
}

// endWatch cancels a watch. compactRevision is 0 unless its next events are compacted.
func (w *watchStream) endWatch(ended *watch, revision, compactRevision int64) error {
	w.releaseWatch(ended)
	w.current.removeWatch(ended)
	w.lagging.removeWatch(ended)
	return w.sendResponse(ended.id, revision, &pb.WatchResponse{Canceled: true, CompactRevision: compactRevision})
}

// isAtRevision reports whether the progress of target, a current watch, is w.revision. A client resumes after the last progress,
// so that must not precede the start of the watch, or an event that it has.
func (w *watchStream) isAtRevision(target *watch) bool { return target.nextRevision <= w.revision+1 }

func (w *watchStream) notifyProgress() error {
	for target := range w.current.listWatches() {
		isDue := target.notifiesProgress && !target.hasRecentEvents && w.isAtRevision(target)
		target.hasRecentEvents = false
		if isDue {
			if err := w.sendResponse(target.id, w.revision, new(pb.WatchResponse)); err != nil {
				return err
			}
		}
	}
	return nil
}

// answerProgressRequests sends one response for all watches, once each has all events through the same revision.
func (w *watchStream) answerProgressRequests() error {
	if w.lagging.getCount() > 0 || w.revision < w.progressRevision {
		return nil
	}
	for target := range w.current.listWatches() {
		if !w.isAtRevision(target) {
			return nil
		}
	}
	w.progressRevision = 0
	if len(w.byID) == 0 {
		return nil
	}
	return w.sendResponse(invalidWatchID, w.revision, new(pb.WatchResponse))
}
