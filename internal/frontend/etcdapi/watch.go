package etcdapi

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/feed"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	// progressInterval is how long a watch with progress_notify stays without a response.
	progressInterval = 5 * time.Second
	// invalidWatchID marks the response to a watch that was not created.
	invalidWatchID = -1
)

// watchStream translates one Watch call. It belongs to the goroutine of that call.
type watchStream struct {
	service *Service
	stream  pb.Watch_WatchServer
	session *feed.Session
	// A client may reuse the ID of a canceled watch, so the session gets other IDs.
	byID        map[int64]*watch
	bySessionID map[uint64]*watch
	// nextID is the first candidate for a watch without an ID.
	nextID        int64
	lastSessionID uint64
	// creating is the watch whose first update is awaited. Clients match the responses to
	// their create requests by order, so no request is handled meanwhile.
	creating *watch
	// bufferedBytes is the total of the bufferedBytes of its watches.
	bufferedBytes int64
	// suspended holds the watches that wait for buffer space. They are not in bySessionID.
	suspended []*watch
	// fragmenting is the watch that has sent fragments of an incomplete revision. No other response may follow those.
	fragmenting *watch
	// laggingWatchCount is the number of watches with a laggingStart.
	laggingWatchCount int
}

type watch struct {
	id        int64
	sessionID uint64
	// request is a result of extractWatchOptions.
	request *pb.WatchCreateRequest
	keys    keyspace.Range
	// completeRevision is the revision through which all events were sent.
	completeRevision int64
	// sentRevision is that of the last response.
	sentRevision int64
	// These are the revisions that the oldest and the newest unanswered progress request require.
	// firstProgressRevision is 0 if there is no such request.
	firstProgressRevision int64
	lastProgressRevision  int64
	// bufferedEvents belong to one revision that has further changes. bufferedBytes is their size.
	bufferedEvents []*mvccpb.Event
	bufferedBytes  int64
	// laggingStart is set for a watch that was created with a silent cell, until completeRevision rises.
	laggingStart *laggingStart
	// feedStartedAt is the time of the last startFeed.
	feedStartedAt time.Time
}

// received is a message or the error that ends its source.
type received[Message any] struct {
	message Message
	err     error
}

// Watch delivers the writes of each watch in revision order, also across cells.
func (s *Service) Watch(stream pb.Watch_WatchServer) error {
	err := s.serveWatchStream(stream)
	// clientv3 closes all watches of the stream after each of these errors, whose causes are transient.
	if errors.Is(err, rpctypes.ErrGRPCNoLeader) && !requiresLeader(stream.Context()) ||
		errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || status.Code(err) == codes.FailedPrecondition {
		return newResumableError(err)
	}
	return err
}

func (s *Service) serveWatchStream(stream pb.Watch_WatchServer) error {
	ctx := stream.Context()
	session, stopping, err := s.backend.OpenWatchSession(ctx)
	if err != nil {
		return convertError(err)
	}
	defer session.Close()
	w := &watchStream{service: s, stream: stream, session: session, byID: map[int64]*watch{}, bySessionID: map[uint64]*watch{}}
	defer func() { s.bufferedEventBytes.Add(-w.bufferedBytes) }()
	requests, responses := make(chan received[*pb.WatchRequest]), make(chan received[*cutlinev1.WatchResponse], 1)
	go receiveRequests(stream, requests)
	deliver := func(response *cutlinev1.WatchResponse, err error) {
		responses <- received[*cutlinev1.WatchResponse]{response, err}
	}
	for session.ReadNext(deliver); err == nil; {
		if w.bufferedBytes == 0 {
			w.resumeWatches(len(w.suspended))
		}
		acceptedRequests := requests
		if w.creating != nil || w.fragmenting != nil {
			acceptedRequests = nil
		}
		select {
		case request := <-acceptedRequests:
			if err = request.err; err == nil {
				err = w.handleRequest(request.message)
			}
		case response := <-responses:
			if err = w.handleResponse(response.message, response.err); err == nil {
				session.ReadNext(deliver)
			}
		case <-stopping:
			err = rpctypes.ErrGRPCStopped
		case <-ctx.Done():
			err = status.FromContextError(ctx.Err()).Err()
		}
	}
	return err
}

// receiveRequests ends with the call. Watches outlive the end of the requests.
func receiveRequests(stream pb.Watch_WatchServer, requests chan<- received[*pb.WatchRequest]) {
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return
		}
		select {
		case requests <- received[*pb.WatchRequest]{request, err}:
		case <-stream.Context().Done():
			return
		}
	}
}

func (w *watchStream) handleRequest(request *pb.WatchRequest) error {
	switch kind := request.RequestUnion.(type) {
	case *pb.WatchRequest_CreateRequest:
		return w.createWatch(kind.CreateRequest)
	case *pb.WatchRequest_CancelRequest:
		if canceled := w.byID[kind.CancelRequest.WatchId]; canceled != nil {
			return w.cancelWatch(canceled)
		}
	case *pb.WatchRequest_ProgressRequest:
		return w.requestProgress()
	}
	return nil
}

// cancelWatch answers with the current revision, as etcd does.
func (w *watchStream) cancelWatch(canceled *watch) error {
	w.session.CancelWatch(canceled.sessionID)
	w.forgetWatch(canceled)
	current, err := w.service.awaitStreamRevision(w.stream.Context())
	if err != nil {
		return err
	}
	return w.sendResponse(canceled, current, &pb.WatchResponse{Canceled: true})
}

// awaitCreationRevision returns the lowest start of a watch without startRevision. Any other needs only a header.
func (w *watchStream) awaitCreationRevision(startRevision int64) (int64, error) {
	if startRevision == 0 {
		return w.service.awaitHeaderRevision(w.stream.Context(), 0)
	}
	return w.service.awaitStreamRevision(w.stream.Context())
}

func (w *watchStream) createWatch(request *pb.WatchCreateRequest) error {
	current, err := w.awaitCreationRevision(request.StartRevision)
	if err != nil {
		return err
	}
	if len(request.Key) == 0 {
		request.Key = []byte{0}
	}
	keys := convertRange(request.Key, request.RangeEnd)
	switch {
	case request.StartRevision < 0:
		err = rpctypes.ErrGRPCCompacted
	case keys.IsEmpty():
		err = errors.New("mvcc: watcher range is empty")
	case request.WatchId == invalidWatchID || (request.WatchId != 0 && w.byID[request.WatchId] != nil):
		err = errors.New("mvcc: duplicate watch ID provided on the WatchStream")
	case len(w.byID) >= cutlinev1.MaxWatchCount:
		err = rpctypes.ErrGRPCRequestTooManyRequests
	default:
		if err = validateKeys(request.Key, request.RangeEnd); err == nil {
			err = convertError(w.service.backend.CheckRead(w.stream.Context(), keys))
		}
		if err == nil && request.StartRevision-1 > current {
			_, err = w.service.awaitHeaderRevision(w.stream.Context(), request.StartRevision-1)
			// A refusal ends the watch permanently, so a transient error of the clocks ends the stream instead.
			if err != nil && !errors.Is(err, rpctypes.ErrGRPCFutureRev) {
				return err
			}
		}
	}
	if err != nil {
		return w.refuseWatch(current, err)
	}
	added := &watch{id: request.WatchId, request: extractWatchOptions(request)}
	added.keys = keyspace.Range{Start: bytes.Clone(keys.Start), End: bytes.Clone(keys.End)}
	if added.id == 0 {
		for w.byID[w.nextID] != nil {
			w.nextID++
		}
		added.id, w.nextID = w.nextID, w.nextID+1
	}
	w.byID[added.id] = added
	if request.StartRevision == 0 {
		w.creating = added
		added.completeRevision = current
		w.startFeed(added)
		return nil
	}
	added.completeRevision = request.StartRevision - 1
	w.startFeed(added)
	// As in etcd, this header has the current revision. It does not state which events were sent.
	err = w.sendResponse(added, max(current, request.StartRevision-1), &pb.WatchResponse{Created: true})
	added.sentRevision = request.StartRevision - 1
	return err
}

// startFeed subscribes target to the changes above its completeRevision, under a new sessionID. The feed chooses
// the start of the watch that is being created.
func (w *watchStream) startFeed(target *watch) {
	w.lastSessionID++
	target.sessionID = w.lastSessionID
	w.bySessionID[target.sessionID] = target
	start := &cutlinev1.StartWatch{
		Id: target.sessionID, Range: &cutlinev1.KeyRange{Start: target.keys.Start, End: target.keys.End},
		Ordered: true, WithPrevious: target.request.PrevKv,
	}
	if lagging := target.laggingStart; lagging != nil && lagging.isHeaderExpired {
		start.ResumeToken = lagging.token
	} else if target != w.creating {
		start.FromRevision = new(target.completeRevision)
	}
	target.feedStartedAt = time.Now()
	w.session.StartWatch(start)
}

// extractWatchOptions returns the fields of request that apply after the creation of its watch. Their size is
// constant, whereas request can repeat a filter any number of times.
func extractWatchOptions(request *pb.WatchCreateRequest) *pb.WatchCreateRequest {
	options := &pb.WatchCreateRequest{Fragment: request.Fragment, ProgressNotify: request.ProgressNotify, PrevKv: request.PrevKv}
	for _, filter := range [...]pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT, pb.WatchCreateRequest_NODELETE} {
		if slices.Contains(request.Filters, filter) {
			options.Filters = append(options.Filters, filter)
		}
	}
	return options
}

func (w *watchStream) refuseWatch(revision int64, cause error) error {
	return w.sendResponse(&watch{id: invalidWatchID}, revision, &pb.WatchResponse{Created: true, Canceled: true, CancelReason: status.Convert(cause).Message()})
}

func (w *watchStream) sendResponse(source *watch, revision int64, response *pb.WatchResponse) error {
	if err := w.service.waitUntilPassed(w.stream.Context(), revision); err != nil {
		return err
	}
	response.Header = w.service.newHeader(revision)
	response.WatchId = source.id
	source.sentRevision = revision
	return w.stream.Send(response)
}

func (w *watchStream) forgetWatch(ended *watch) {
	delete(w.byID, ended.id)
	delete(w.bySessionID, ended.sessionID)
	w.suspended = slices.DeleteFunc(w.suspended, func(waiting *watch) bool { return waiting == ended })
	w.takeBufferedEvents(ended)
	w.clearLaggingStart(ended)
}

func (w *watchStream) endWatch(ended *watch, response *pb.WatchResponse) error {
	w.forgetWatch(ended)
	response.Canceled = true
	return w.sendResponse(ended, ended.sentRevision, response)
}

// newResumableError ends a call such that clients reconnect, and resume each watch after its
// last response.
func newResumableError(cause error) error {
	return status.Errorf(codes.Unavailable, "cutline: %v", cause)
}

func (w *watchStream) handleResponse(response *cutlinev1.WatchResponse, err error) error {
	if err != nil {
		return newResumableError(err)
	}
	for _, update := range response.Updates {
		if target := w.bySessionID[update.Id]; target != nil && update.Error != nil {
			err = w.handleFailure(target, update.Error)
		} else if target != nil {
			err = w.handleUpdate(target, update)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *watchStream) handleFailure(failed *watch, failure *cutlinev1.Error) error {
	self, err := w.service.describeMember()
	switch {
	case failure.Code == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE && requiresLeader(w.stream.Context()):
		return rpctypes.ErrGRPCNoLeader
	case err != nil:
		return newResumableError(failure)
	case w.resumeLaggingWatch(failed, failure):
		return nil
	case failure.Code == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE && failed == w.creating && w.service.isPartitionedFrom(failed.keys):
		// The client would repeat this request first on each new stream, which blocks its watches of reachable cells.
		w.creating = nil
		w.forgetWatch(failed)
		return w.refuseWatch(self.ClusterTime, newResumableError(failure))
	case failure.Code.IsRefusal():
		return newResumableError(failure)
	case failed == w.creating:
		w.creating = nil
		w.forgetWatch(failed)
		return w.refuseWatch(self.ClusterTime, convertError(failure))
	case failure.Code == cutlinev1.ErrorCode_ERROR_CODE_EXPIRED:
		// The oldest retained revision rises continuously, so a watch from it would fail again.
		return w.endWatch(failed, &pb.WatchResponse{CompactRevision: self.ClusterTime})
	default:
		return w.endWatch(failed, &pb.WatchResponse{CancelReason: status.Convert(convertError(failure)).Message()})
	}
}

func (w *watchStream) handleUpdate(target *watch, update *cutlinev1.WatchUpdate) error {
	if target == w.creating {
		w.creating = nil
		if len(update.Lagging) > 0 && w.service.isIsolated() {
			// Its latest cut can be expired, whereas another node may start the watch at the current revision.
			return rpctypes.ErrGRPCNoLeader
		}
		if update.Revision == 0 {
			return w.createLaggingWatch(target, update)
		}
		revision := update.Revision
		if len(update.Changes) > 0 {
			revision = update.Changes[0].Revision - 1
		}
		target.completeRevision = revision
		if err := w.sendResponse(target, revision, &pb.WatchResponse{Created: true}); err != nil {
			return err
		}
	}
	if update.Revision > target.completeRevision {
		w.clearLaggingStart(target)
	}
	if err := w.sendChanges(target, update); err != nil {
		return err
	}
	if len(target.bufferedEvents) > 0 {
		return w.enforceBufferLimits(target)
	}
	return w.sendProgress(target, update.Revision)
}

// requestProgress makes each watch report a revision at or above the current one. The watches are
// at different revisions, so each gets a response of its own.
func (w *watchStream) requestProgress() error {
	current, err := w.service.estimateCurrentRevision(w.stream.Context())
	if err != nil {
		return err
	}
	self, err := w.service.describeMember()
	if err != nil {
		return err
	}
	sessionIDs := make([]uint64, 0, len(w.byID))
	for _, open := range w.byID {
		open.firstProgressRevision = cmp.Or(open.firstProgressRevision, current)
		open.lastProgressRevision = current
		sessionIDs = append(sessionIDs, open.sessionID)
	}
	// The session advances cells to the time of this node, which must first reach current.
	time.AfterFunc(time.Duration(current-self.ClusterTime)*time.Microsecond, func() {
		for _, id := range sessionIDs {
			w.session.RequestProgress(id)
		}
	})
	return nil
}

// sendProgress reports that all events through revision were sent, if such a report is due.
func (w *watchStream) sendProgress(target *watch, revision int64) error {
	isRequested := target.firstProgressRevision != 0 && revision >= target.firstProgressRevision
	isPeriodic := target.request.ProgressNotify && revision-target.sentRevision >= progressInterval.Microseconds()
	if !isRequested && !isPeriodic {
		return nil
	}
	if revision >= target.lastProgressRevision {
		target.firstProgressRevision = 0
	} else if isRequested {
		target.firstProgressRevision = target.lastProgressRevision
	}
	return w.sendResponse(target, revision, &pb.WatchResponse{})
}
