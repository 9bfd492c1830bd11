package feed

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	// The next cuts are fetched while fewer than minQueuedCutCount are queued.
	minQueuedCutCount = 64
	// minListInterval separates the lists of a feed that has reached the latest cut.
	minListInterval = 5 * time.Millisecond
	// If the next change is at least minSkipGap after the last cut, the feed looks up the cut that was
	// sealed skipMargin before that change, instead of listing all cuts up to it.
	minSkipGap  = int64(5 * time.Second / time.Microsecond)
	skipMargin  = int64(2 * time.Second / time.Microsecond)
	skipTimeout = time.Second
)

// ChangeFeed reads the writes of consecutive cuts, ordered by cut, revision and key. That
// order depends only on the cuts and on the logs of the cells, so it is the same on every node.
type ChangeFeed struct {
	subscription
	state  consumer
	reader func(*cutlinev1.ChangesResponse, error)
	tokens tokenCodec
	// asReported selects the view of each cut.
	asReported bool
	// partition is nil for all keys.
	partition *cutlinev1.FeedPartition

	// completedCut is the last cut that was delivered completely, and lastCut the last to deliver.
	completedCut, lastCut uint64
	// cuts follow completedCut. They are consecutive, except where no change lies in between.
	cuts                    []*cutlinev1.Cut
	isListing, hasResponded bool
	// listErr is the error for the cut after cuts.
	listErr *cutlinev1.Error
	// isMidCut is set if some changes of the next cut were delivered.
	isMidCut bool
	// sealedAt is that of completedCut, or 0 if the next cuts must be listed.
	sealedAt int64
	// A heartbeat is a response without progress, which shows that the cursors wait for read slots or the throttle.
	// hasSentHeartbeat is set if the last response was one.
	isHeartbeatDue, hasSentHeartbeat bool
}

// OpenChanges returns the feed of request, which it retains. The caller must keep calling
// ReadNext, and finally Close.
func (h *Hub) OpenChanges(request *cutlinev1.ChangesRequest) *ChangeFeed {
	return h.OpenChangesAs(0, request)
}

// OpenChangesAs is OpenChanges, and charges the feed to the share of principal.
func (h *Hub) OpenChangesAs(principal uint32, request *cutlinev1.ChangesRequest) *ChangeFeed {
	f := &ChangeFeed{lastCut: math.MaxUint64, asReported: request.AsReported}
	f.state = consumer{hub: h, stream: f, principal: principal}
	f.consumer, f.owner, f.replica = &f.state, f, request.Replica
	h.postTask(0, func() {
		f.state.registerConsumer()
		if err := f.openFeed(request); err != nil {
			f.state.failConsumer(err)
		}
	})
	return f
}

// ReadNext passes the next response to done. Calls must not overlap, and must end with the response
// that completes the last cut. The first response has no changes, and tells where the feed starts.
func (f *ChangeFeed) ReadNext(done func(*cutlinev1.ChangesResponse, error)) {
	f.state.hub.postTask(0, func() {
		f.reader = done
		f.state.startRead()
	})
}

// Close ends the feed.
func (f *ChangeFeed) Close() { f.state.closeConsumer() }

func (f *ChangeFeed) getRangeMessage() *cutlinev1.KeyRange {
	return &cutlinev1.KeyRange{Start: f.keys.Start, End: f.keys.End}
}

func (f *ChangeFeed) openFeed(request *cutlinev1.ChangesRequest) (err *cutlinev1.Error) {
	hub := f.state.hub
	if err := f.setRange(request.Range); err != nil {
		return err
	}
	if request.ToCut != nil {
		f.lastCut = *request.ToCut
	}
	kind := changesToken
	if f.asReported {
		kind = reportedChangesToken
	}
	f.tokens = newTokenCodec(kind, hub.config.GetDirectory(), f.keys)
	if err := f.setPartition(request.Partition); err != nil {
		return err
	}
	firstCut, positions := request.FromCut, []rangePosition(nil)
	if len(request.ResumeToken) > 0 {
		tokens := f.selectResumeCodec(request.ResumeToken)
		var token []byte
		if token, err = tokens.splitLegacyRestoreTime(request.ResumeToken); err != nil {
			return err
		}
		f.tokens.legacyRestoredAt = tokens.legacyRestoredAt
		firstCut = new(uint64)
		*firstCut, positions, err = tokens.decodeToken(token, f.getMaxTokenParts())
		f.isMidCut = len(positions) > 0
	}
	lookup := &cutlinev1.GetCutRequest{Ranges: f.getRangeMessage()}
	switch {
	case err != nil:
		return err
	case firstCut == nil:
		lookup.RequireCurrent = true
	case len(positions) > 0 || *firstCut > f.lastCut:
		return f.startFeed(*firstCut, positions)
	case *firstCut == 0:
		return f.startFeed(0, []rangePosition{{start: f.keys.Start}})
	default:
		lookup.Selector = &cutlinev1.GetCutRequest_Number{Number: hub.config.GetDirectory().ResolveFeedStart(*firstCut)}
	}
	hub.config.Root.GetCut(lookup, stallTimeout, func(found *cutlinev1.Cut, err error) {
		f.handleRootResponse(err, func() *cutlinev1.Error {
			for _, part := range found.ListSnapshotRanges(f.asReported) {
				positions = append(positions, rangePosition{f.keys.Intersect(keyspace.Range{Start: part.Start}).Start, part.Position})
			}
			return f.startFeed(*cmp.Or(firstCut, &found.Number), positions)
		})
	})
	return nil
}

// handleRootResponse runs handle on the event loop, unless err is set or the feed has ended.
func (f *ChangeFeed) handleRootResponse(err error, handle func() *cutlinev1.Error) {
	f.state.hub.postTask(0, func() {
		failure := cutlinev1.ConvertError(err)
		if failure == nil && !f.state.hasEnded() {
			failure = handle()
		}
		if failure != nil {
			f.state.failConsumer(failure)
		}
	})
}

func (f *ChangeFeed) startFeed(completedCut uint64, positions []rangePosition) *cutlinev1.Error {
	if completedCut > f.lastCut {
		return newInvalidError("the feed starts after cut %d, which is above to_cut %d", completedCut, f.lastCut)
	}
	f.completedCut = completedCut
	f.handleProgress()
	f.listCuts()
	return f.startCursors(positions)
}

func (f *ChangeFeed) listCuts() {
	listedCut := f.completedCut
	if len(f.cuts) > 0 {
		listedCut = f.cuts[len(f.cuts)-1].Number
	}
	if f.isListing || len(f.cuts) >= minQueuedCutCount || listedCut == f.lastCut || f.state.hasEnded() {
		return
	}
	hub, startedAt := f.state.hub, f.state.hub.now
	f.isListing = true
	if nextRevision := f.getNextRevision(); len(f.cuts) == 0 && f.sealedAt != 0 && nextRevision >= f.sealedAt+minSkipGap {
		f.skipCuts(&cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_SealedBy{SealedBy: nextRevision - skipMargin}})
		return
	}
	hub.config.Root.ListFeedCuts(listedCut+1, f.getRangeMessage(), stallTimeout, func(cuts []*cutlinev1.Cut, err error) {
		f.handleRootResponse(nil, func() *cutlinev1.Error {
			if err != nil {
				// isListing stays set, so no further cuts are listed.
				f.listErr = cutlinev1.ConvertError(err)
				f.state.markDirty()
				return nil
			}
			f.cuts = append(f.cuts, cuts[:min(uint64(len(cuts)), f.lastCut-listedCut)]...)
			f.handleProgress()
			var delay time.Duration
			if hub.config.Gateway.GetClusterTime()-cuts[len(cuts)-1].SealedAt < maxJoinLag {
				delay = startedAt + minListInterval - hub.now
			}
			hub.postTask(delay, func() {
				f.isListing = false
				f.listCuts()
			})
			return nil
		})
	})
}

// getNextRevision returns the lowest revision that an undelivered change can have.
func (c *cursor) getNextRevision() int64 {
	if len(c.queue) > 0 {
		return c.queue[0].Revision
	}
	return c.position + 1
}

func (f *ChangeFeed) getNextRevision() int64 {
	nextRevision := int64(math.MaxInt64)
	for _, c := range f.cursors {
		nextRevision = min(nextRevision, c.getNextRevision())
	}
	return nextRevision
}

// skipCuts makes the cut of lookup the next one, if its positions show that it adds no change. Seal
// times only select the candidate.
func (f *ChangeFeed) skipCuts(lookup *cutlinev1.GetCutRequest) {
	lookup.Ranges, f.sealedAt = f.getRangeMessage(), 0
	f.state.hub.config.Root.GetCut(lookup, skipTimeout, func(found *cutlinev1.Cut, err error) {
		f.handleRootResponse(nil, func() *cutlinev1.Error {
			if err == nil && found.Number > f.lastCut {
				f.skipCuts(&cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: f.lastCut}})
				return nil
			}
			if err == nil && found.Number > f.completedCut && !cut.SpansRecovery(f.completedCut, found.Number) {
				f.setLimits(found)
				if !slices.ContainsFunc(f.cursors, func(c *cursor) bool { return c.getNextRevision() <= c.limit }) {
					f.cuts = append(f.cuts, found)
					f.handleProgress()
				}
			}
			f.isListing = false
			f.listCuts()
			return nil
		})
	})
}

func (f *ChangeFeed) handleProgress() {
	if len(f.cuts) > 0 || !f.hasResponded {
		f.state.markDirty()
	}
}

// checkNextCut returns the error that ends the feed, once everything before it was delivered.
func (f *ChangeFeed) checkNextCut() *cutlinev1.Error {
	if len(f.cuts) == 0 {
		return f.listErr
	}
	f.setLimits(f.cuts[0])
	return f.findDueError()
}

func (f *ChangeFeed) closeSubscriptions() {
	f.closeCursors()
	f.cuts = nil
}

func (f *ChangeFeed) sendError(err *cutlinev1.Error) { f.reader(nil, err) }

// checkTimers refuses a feed that waits for a silent cell, and requests a heartbeat for one that waits for this node.
// The root has a timeout of its own.
func (f *ChangeFeed) checkTimers() {
	isOverdue := f.state.hub.now-f.state.changedAt >= stallTimeout
	if !f.state.isWaiting || len(f.cuts) == 0 || !isOverdue && !f.hasSentHeartbeat {
		return
	}
	f.refreshPositions()
	for _, c := range f.cursors {
		if c.position < c.limit && c.isUnreachableFor(cut.LagThreshold) {
			f.state.failConsumer(cmp.Or(f.findInDoubtError(),
				newUnavailableError("no reachable replica of %v has the writes of cut %d", c.keys, f.completedCut+1)))
			return
		}
	}
	if isOverdue && slices.ContainsFunc(f.cursors, func(c *cursor) bool { return c.position < c.limit && c.isDelayedLocally() }) {
		f.isHeartbeatDue = true
		f.state.markDirty()
	}
}

// setLimits limits each cursor to its position in next. It splits those that have more than one.
func (f *ChangeFeed) setLimits(next *cutlinev1.Cut) {
	parts := next.ListSnapshotRanges(f.asReported)
	for index := 0; index < len(f.cursors); index++ {
		for len(parts[0].End) > 0 && bytes.Compare(parts[0].End, f.cursors[index].keys.Start) <= 0 {
			parts = parts[1:]
		}
		if end := parts[0].End; len(end) > 0 && f.cursors[index].keys.EndsAfter(end) {
			f.splitCursor(index, end)
		}
		f.cursors[index].limit = parts[0].Position
	}
}

func (f *ChangeFeed) sendResponse() bool {
	if len(f.cursors) == 0 {
		return false
	}
	hub, previousCut := f.state.hub, f.completedCut
	response, remainingBytes := new(cutlinev1.ChangesResponse), hub.getResponseBytes()
	var changes []*cutlinev1.Change
	f.refreshPositions()
	for f.hasResponded && len(f.cuts) > 0 && !f.state.hasBacklog {
		f.setLimits(f.cuts[0])
		frontier, start := f.getFrontier(), len(changes)
		if changes, f.state.hasBacklog = f.takeChanges(changes, frontier, &remainingBytes); len(changes) > start {
			response.Cuts = append(response.Cuts, &cutlinev1.CutChanges{Cut: f.cuts[0].Number, Changes: slices.Clip(changes[start:])})
			f.isMidCut = true
		}
		if frontier != math.MaxInt64 || f.state.hasBacklog {
			break
		}
		f.completedCut, f.sealedAt = f.cuts[0].Number, f.cuts[0].SealedAt
		f.cuts[0], f.cuts, f.isMidCut = nil, f.cuts[1:], false
	}
	dueErr := f.checkNextCut()
	f.resumeCursors()
	if len(f.cuts) > 0 {
		f.listenForProgress()
	}
	f.listCuts()
	isUnchanged := f.hasResponded && f.completedCut == previousCut && len(changes) == 0
	if isUnchanged && (dueErr != nil || !f.isHeartbeatDue) {
		if dueErr != nil {
			f.state.failConsumer(dueErr)
		}
		return false
	}
	if hub.positions = hub.positions[:0]; f.isMidCut {
		hub.positions = f.appendDelivered(hub.positions)
	}
	tokens := f.tokens
	response.CompletedCut, response.ResumeToken = f.completedCut, tokens.appendToken(nil, f.completedCut, hub.positions)
	response.ResumeToken = tokens.appendLegacyRestoreTime(response.ResumeToken, 0)
	response.Incomplete = f.isMidCut
	f.state.isDirty = f.state.isDirty || !f.hasResponded || dueErr != nil
	f.hasResponded, f.hasSentHeartbeat, f.isHeartbeatDue = true, isUnchanged, false
	f.removeOtherPartitions(response)
	f.reader(response, nil)
	return true
}
