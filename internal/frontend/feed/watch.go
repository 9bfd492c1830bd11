package feed

import (
	"cmp"
	"math"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	// progressInterval is how long a watch goes without an update.
	progressInterval = time.Second
	// frequentProgressInterval replaces it for a watch with frequent_progress.
	frequentProgressInterval = progressInterval / 4
	// watchStallTimeout is how long silent cells may block a whole watch before it fails, so that the client
	// can try another node. It exceeds the advance interval of an idle cell plus a change of its leader.
	watchStallTimeout = 5 * time.Second
)

// Session holds the watches of one client stream.
type Session struct {
	consumer   consumer
	reader     func(*cutlinev1.WatchResponse, error)
	checkRange func(keyspace.Range) *cutlinev1.Error
	byID       map[uint64]*watch
	// watches may hold ended ones until the next tick.
	watches []*watch
	// dirty holds the watches that may have an update, oldest first.
	dirty   []*watch
	builder responseBuilder
	// backlogReportedAt is the time of the last response with Backlogged.
	backlogReportedAt time.Duration
}

type watch struct {
	subscription
	session   *Session
	id        uint64
	isOrdered bool
	tokens    tokenCodec
	// hasFrequentProgress is the field frequent_progress of the request.
	hasFrequentProgress bool
	// While requiredRevision is not 0, an update is due once all changes through it are delivered.
	requiredRevision int64
	// resumedRevision is the revision within which the resume token was issued, or 0.
	resumedRevision int64
	// isStarting is set until the first update of a new watch, which waits for an answer from each cell.
	isStarting bool
	// startsNow is set for a watch without from_revision and resume_token.
	startsNow bool
	// awaitsStartCut is set while the watch is in startCutLookup.waiting.
	awaitsStartCut bool
	// highestStart is the highest position at which a cursor has started, if others have started below it, or 0.
	// The watch lacks writes up to it, so no lower revision is announced.
	highestStart                     int64
	isDirty, isProgressDue, hasEnded bool
	updatedAt                        time.Duration
	err                              *cutlinev1.Error
}

// OpenSession returns a Session without watches. The caller must keep calling ReadNext, and
// finally Close.
func (h *Hub) OpenSession() *Session { return h.OpenSessionAs(0) }

// OpenSessionAs is OpenSession, and charges the watches to the share of principal.
func (h *Hub) OpenSessionAs(principal uint32) *Session {
	s := &Session{byID: map[uint64]*watch{}, checkRange: func(keyspace.Range) *cutlinev1.Error { return nil }}
	s.consumer = consumer{hub: h, stream: s, principal: principal}
	h.postTask(0, s.consumer.registerConsumer)
	return s
}

// HandleRequest cancels and then starts watches, and calls done. It retains request. A watch that
// cannot start gets an update with an error.
func (s *Session) HandleRequest(request *cutlinev1.WatchRequest, done func()) {
	s.consumer.hub.postTask(0, func() {
		for _, id := range request.Cancel {
			if canceled := s.byID[id]; canceled != nil {
				canceled.endWatch()
			}
		}
		for _, start := range request.Start {
			if w := s.addWatch(start.Id); w != nil {
				if err := w.startWatch(start); err != nil {
					w.handleFailure(err)
				}
			}
		}
		done()
	})
}

// StartWatch is HandleRequest for one watch.
func (s *Session) StartWatch(start *cutlinev1.StartWatch) {
	s.HandleRequest(&cutlinev1.WatchRequest{Start: []*cutlinev1.StartWatch{start}}, func() {})
}

// CancelWatch ends the watch with id, if there is one.
func (s *Session) CancelWatch(id uint64) {
	s.HandleRequest(&cutlinev1.WatchRequest{Cancel: []uint64{id}}, func() {})
}

// SetRangeCheck makes a watch fail if check returns an error for its range, at its start or before
// any update. It must precede the first request.
func (s *Session) SetRangeCheck(check func(keyspace.Range) *cutlinev1.Error) { s.checkRange = check }

// RequestProgress makes the watch with id get an update whose revision is at least the current time.
func (s *Session) RequestProgress(id uint64) {
	s.consumer.hub.postTask(0, func() {
		if w := s.byID[id]; w != nil {
			w.requireCurrentRevision()
		}
	})
}

func (w *watch) requireCurrentRevision() {
	w.requiredRevision = w.consumer.hub.config.Gateway.GetClusterTime()
	w.markDirty()
}

// ReadNext passes the next response to done. Calls must not overlap. A response is valid until the
// next call. Its changes are shared, and must not be modified. An error ends the session.
func (s *Session) ReadNext(done func(*cutlinev1.WatchResponse, error)) {
	s.consumer.hub.postTask(0, func() {
		s.reader = done
		s.builder.clearResponse()
		s.consumer.startRead()
	})
}

// Close ends all watches.
func (s *Session) Close() { s.consumer.closeConsumer() }

// addWatch returns nil if the session has failed.
func (s *Session) addWatch(id uint64) *watch {
	if s.byID[id] != nil {
		s.consumer.failConsumer(newInvalidError("watch ID %d is in use", id))
	} else if len(s.byID) == cutlinev1.MaxWatchCount {
		s.consumer.failConsumer(newInvalidError("the stream has %d watches; that is the limit", cutlinev1.MaxWatchCount))
	}
	if s.consumer.hasEnded() {
		return nil
	}
	if len(s.watches) >= 2*cutlinev1.MaxWatchCount {
		s.dropEndedWatches()
	}
	w := &watch{session: s, id: id, updatedAt: s.consumer.hub.now}
	w.consumer, w.owner = &s.consumer, w
	s.byID[id], s.watches = w, append(s.watches, w)
	return w
}

func (s *Session) dropEndedWatches() {
	hasEnded := func(w *watch) bool { return w.hasEnded }
	s.watches, s.dirty = slices.DeleteFunc(s.watches, hasEnded), slices.DeleteFunc(s.dirty, hasEnded)
}

func (w *watch) startWatch(request *cutlinev1.StartWatch) *cutlinev1.Error {
	config := &w.consumer.hub.config
	if err := cmp.Or(w.setRange(request.Range), cutlinev1.ValidateFieldSizes(request)); err != nil {
		return err
	}
	if err := w.session.checkRange(w.keys); err != nil {
		return err
	}
	w.replica, w.withPrevious, w.isOrdered = request.Replica, request.WithPrevious, request.Ordered
	w.hasFrequentProgress = request.FrequentProgress
	w.isStarting, w.isProgressDue = len(request.ResumeToken) == 0, true
	w.markDirty()
	w.tokens = newTokenCodec(watchToken, config.GetDirectory(), w.keys)
	positions := []rangePosition{{start: w.keys.Start, position: config.Gateway.GetClusterTime()}}
	if len(request.ResumeToken) > 0 {
		var err *cutlinev1.Error
		var resumedRevision uint64
		var token []byte
		if token, err = w.tokens.splitLegacyRestoreTime(request.ResumeToken); err != nil {
			return err
		}
		token, w.highestStart = w.tokens.splitHighestStart(token)
		resumedRevision, positions, err = w.tokens.decodeToken(token, w.getMaxTokenParts())
		w.resumedRevision = int64(resumedRevision)
		if err != nil {
			return err
		} else if len(positions) == 0 {
			return newInvalidError("resume_token has no position")
		}
	} else {
		if w.startsNow = request.FromRevision == nil; !w.startsNow {
			positions[0].position = *request.FromRevision
		}
		if err := apimodel.CheckExistedAt(config.GetDirectory(), "from_revision", request.GetFromRevision()); err != nil {
			return err
		}
		if err := config.Gateway.CheckRevision("from_revision", positions[0].position); err != nil {
			return err
		}
	}
	return w.startCursors(positions)
}

func (w *watch) endWatch() {
	w.closeCursors()
	w.hasEnded = true
	delete(w.session.byID, w.id)
}

func (w *watch) handleProgress() { w.markDirty() }

func (w *watch) handleFailure(err *cutlinev1.Error) {
	w.closeCursors()
	w.err = err
	w.markDirty()
}

func (w *watch) markDirty() {
	if !w.isDirty {
		w.isDirty, w.session.dirty = true, append(w.session.dirty, w)
		w.consumer.markDirty()
	}
}

func (s *Session) checkTimers() {
	s.dropEndedWatches()
	for _, w := range s.watches {
		silence := s.consumer.hub.now - w.updatedAt
		if w.hasFrequentProgress && w.requiredRevision == 0 && silence >= frequentProgressInterval {
			w.requireCurrentRevision()
		}
		if silence >= progressInterval {
			w.isProgressDue = true
			w.markDirty()
		}
	}
}

func (s *Session) closeSubscriptions() {
	for _, w := range s.watches {
		w.closeCursors()
	}
	s.byID, s.watches, s.dirty = nil, nil, nil
}

func (s *Session) sendError(err *cutlinev1.Error) { s.reader(nil, err) }

// responseBuilder holds the memory that the updates of one response share, and that later ones reuse.
type responseBuilder struct {
	response       cutlinev1.WatchResponse
	updates        []cutlinev1.WatchUpdate
	changes        []*cutlinev1.Change
	tokens         []byte
	remainingBytes int
}

const (
	// maxUpdatesPerResponse bounds what is allocated before the size of a response is known.
	maxUpdatesPerResponse = 2048
	// A builder keeps its memory if that has at most maxReusedCount updates and changes, and
	// maxReusedTokenBytes.
	maxReusedCount, maxReusedTokenBytes = 256, 8 << 10
)

// clearResponse releases the changes of the last response.
func (b *responseBuilder) clearResponse() {
	if max(cap(b.updates), cap(b.changes)) > maxReusedCount || cap(b.tokens) > maxReusedTokenBytes {
		*b = responseBuilder{}
	}
	clear(b.updates)
	clear(b.changes)
	clear(b.response.Updates)
	b.response.Updates, b.updates, b.changes, b.tokens = b.response.Updates[:0], b.updates[:0], b.changes[:0], b.tokens[:0]
}

func (s *Session) sendResponse() bool {
	count := min(len(s.dirty), maxUpdatesPerResponse)
	builder := &s.builder
	builder.updates, builder.remainingBytes = slices.Grow(builder.updates, count), s.consumer.hub.getResponseBytes()
	takenCount := 0
	for ; takenCount < count && builder.remainingBytes > 0; takenCount++ {
		if w := s.dirty[takenCount]; !w.hasEnded {
			w.isDirty = false
			w.addUpdate(builder)
		}
	}
	s.dirty = slices.Delete(s.dirty, 0, takenCount)
	if len(s.dirty) > 0 {
		s.consumer.hasBacklog = builder.remainingBytes <= 0 || takenCount == maxUpdatesPerResponse
		s.consumer.markDirty()
	}
	if len(builder.updates) == 0 {
		return false
	}
	for index := range builder.updates {
		builder.response.Updates = append(builder.response.Updates, &builder.updates[index])
	}
	// A client wakes all its watches for each report.
	now := s.consumer.hub.now
	if builder.response.Backlogged = s.consumer.hasBacklog && len(s.dirty) > 1 && now-s.backlogReportedAt >= progressInterval/2; builder.response.Backlogged {
		s.backlogReportedAt = now
	}
	s.reader(&builder.response, nil)
	return true
}

// checkStarted reports whether each cell has answered with a later position, or is silent. A
// later write to a cell that has answered is certain to be above the start of the watch.
func (w *watch) checkStarted() bool {
	isStarted := true
	for _, c := range w.cursors {
		if !c.hasAnswered() && !c.isSilent() {
			c.requirePosition(c.position + 1)
			isStarted = false
		}
	}
	return isStarted
}

func (w *watch) addUpdate(builder *responseBuilder) {
	if w.err == nil {
		w.err = cmp.Or(w.session.checkRange(w.keys), w.findDueError())
	}
	if w.err != nil {
		builder.updates = append(builder.updates, cutlinev1.WatchUpdate{Id: w.id, Error: w.err})
		builder.remainingBytes -= len(w.err.Message)
		w.endWatch()
		return
	}
	defer w.resumeCursors()
	w.refreshPositions()
	if w.isStarting && (!w.checkStarted() || w.startsNow && !w.rewindSilentCursors()) {
		w.listenForProgress()
		return
	}
	frontier := int64(math.MaxInt64)
	if w.isOrdered {
		frontier = w.getFrontier()
	} else {
		w.limitDividedCells()
	}
	changesStart := len(builder.changes)
	var hasMore bool
	builder.changes, hasMore = w.takeChanges(builder.changes, frontier, &builder.remainingBytes)
	w.clearLimits()
	if hasMore || w.findDueError() != nil {
		w.markDirty()
	} else if err := w.findBlockedError(); err != nil {
		// The error follows the changes that were just taken.
		w.err = err
		w.markDirty()
	} else if len(builder.changes) == changesStart && w.isStalled(frontier) && !w.awaitsDeletion() {
		w.handleFailure(cmp.Or(w.findInDoubtError(), newUnavailableError(
			"the watch of %v has made no progress for %v: this node reaches no current replica", w.keys, watchStallTimeout)))
		return
	}
	w.requirePositions()
	delivered := w.getDelivered()
	if w.requiredRevision != 0 && delivered >= w.requiredRevision {
		w.requiredRevision, w.isProgressDue = 0, true
	}
	if len(builder.changes) == changesStart && !w.isProgressDue {
		return
	}
	hub, tokenStart := w.consumer.hub, len(builder.tokens)
	hub.positions = w.appendDelivered(hub.positions[:0])
	incompleteRevision := w.findIncompleteRevision(delivered)
	builder.tokens = w.tokens.appendToken(builder.tokens, uint64(incompleteRevision), hub.positions)
	announced := delivered
	if delivered < w.highestStart {
		announced = 0
		builder.tokens = w.tokens.appendHighestStart(builder.tokens, tokenStart, w.highestStart)
	}
	builder.tokens = w.tokens.appendLegacyRestoreTime(builder.tokens, tokenStart)
	builder.updates = append(builder.updates, cutlinev1.WatchUpdate{
		Id: w.id, Changes: slices.Clip(builder.changes[changesStart:]), Revision: announced,
		ResumeToken: slices.Clip(builder.tokens[tokenStart:]), Lagging: w.listLagging(),
		Incomplete: incompleteRevision != 0, Queued: w.isQueued() || w.awaitsDeletion(),
	})
	builder.remainingBytes -= len(builder.tokens) - tokenStart
	for _, part := range builder.updates[len(builder.updates)-1].Lagging {
		builder.remainingBytes -= part.SizeVT()
	}
	w.isStarting, w.isProgressDue, w.updatedAt = false, false, hub.now
}

// findIncompleteRevision returns the highest revision that may have been delivered only in part, or 0.
// The cursors of a resumed watch do not show such a revision, so it counts until all have passed it.
func (w *watch) findIncompleteRevision(delivered int64) (revision int64) {
	if delivered < w.resumedRevision {
		revision = w.resumedRevision
	}
	revision = max(revision, w.findDividedRevision())
	for _, c := range w.cursors {
		switch {
		case !c.isMidRevision:
		case len(c.queue) == 0:
			revision = max(revision, c.position+1)
		default:
			revision = max(revision, c.queue[0].Revision)
		}
	}
	return revision
}

// findBlockedError returns the error of a failed cursor of a default watch that only unreachable cells hold back, since
// those may delay only their own keys. It requires that all deliverable changes were taken, so that a cursor with
// undelivered revisions waits for another cursor of its cell.
func (w *watch) findBlockedError() *cutlinev1.Error {
	first := w.findFirstFailure()
	canAdvance := func(c *cursor) bool {
		return c.position < first.position && c.delivered == c.position && !c.isUnreachableFor(watchStallTimeout)
	}
	if first == nil || w.isOrdered || slices.ContainsFunc(w.cursors, canAdvance) {
		return nil
	}
	return first.err
}

// isStalled reports whether w can deliver nothing because of cells that have been silent for
// watchStallTimeout: all of its cells, or for an ordered watch one that holds back frontier.
func (w *watch) isStalled(frontier int64) bool {
	stalledCount := 0
	for _, c := range w.cursors {
		if !c.isUnreachableFor(watchStallTimeout) {
			continue
		}
		if c.getReadRevision() == frontier {
			return true
		}
		stalledCount++
	}
	return stalledCount == len(w.cursors)
}

// requirePositions advances the idle cells that hold back an ordered change or requested progress.
func (w *watch) requirePositions() {
	required := w.requiredRevision
	if w.isOrdered {
		for _, c := range w.cursors {
			if len(c.queue) > 0 {
				required = max(required, c.queue[len(c.queue)-1].Revision)
			}
		}
	}
	if required != 0 {
		w.listenForProgress()
		for _, c := range w.cursors {
			c.requirePosition(required)
		}
	}
}

func (w *watch) listLagging() (lagging []*cutlinev1.RangePosition) {
	for _, c := range w.cursors {
		if c.isSilent() {
			lagging = append(lagging, &cutlinev1.RangePosition{Start: c.keys.Start, End: c.keys.End, Position: c.position})
		}
	}
	return lagging
}
