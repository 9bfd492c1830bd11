package client

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// watchStallTimeout is how long a watch stays on a node without progress. Even an idle range
	// progresses about once a second.
	watchStallTimeout = 4 * time.Second
	// minWatchResumeTimeout covers a new connection to another region, and the first update on it.
	minWatchResumeTimeout = 1500 * time.Millisecond
)

// WatchOptions modifies Client.Watch.
type WatchOptions struct {
	// The watch has the writes above FromRevision. By default it is the current time, and the watch
	// has every write that starts after its first update.
	FromRevision *int64
	// ResumeToken continues an earlier watch of the same range, and overrides FromRevision.
	ResumeToken []byte
	// By default the writes of each key arrive in revision order, and an unreachable cell delays only
	// its own keys. With Ordered, all writes arrive ordered by revision and key, so each waits for
	// every cell of the range.
	Ordered bool
	// WithPrevious sets Change.Previous.
	WithPrevious bool
	// Replica is the name of the node whose replicas must answer.
	Replica string
}

// WatchUpdate is a part of a watch. Without Changes it is a progress event.
type WatchUpdate struct {
	Changes []Change
	// Every write of the watch through Revision is in this update or an earlier one. Without FromRevision,
	// it is 0 until the ranges that the first update names in Lagging have caught up.
	Revision int64
	// ResumeToken continues the watch after this update.
	ResumeToken []byte
	// Lagging holds the parts of the range whose cells have been silent for 2 s.
	Lagging []RangePosition
	// Incomplete is set while a revision above 2 MiB may have been delivered only in part. To apply
	// whole transactions, buffer Changes until an update does not have it.
	Incomplete bool
}

// Watch yields the writes to keys as they commit, and a progress event about once a second. It
// needs no root. All watches of a Client on one node share a stream.
//
// After a failure it resumes without repeating or omitting a write. A caller that falls behind is
// served from the retained history, and delays no other watch; beyond that history the watch ends
// with ErrExpired. It ends with ErrRefused when ctx ends, or when no part of keys has progressed for
// Config.Timeout and at least 4 s. A wait for the rate limit, or behind other data of the Client, is no silence.
func (c *Client) Watch(ctx context.Context, keys Range, options WatchOptions) iter.Seq2[WatchUpdate, error] {
	return c.watchRange(ctx, keys, options, false)
}

func (c *Client) watchRange(ctx context.Context, keys Range, options WatchOptions, hasFrequentProgress bool) iter.Seq2[WatchUpdate, error] {
	return func(yield func(WatchUpdate, error) bool) {
		request := &cutlinev1.StartWatch{
			Range: keys.buildMessage(), FromRevision: options.FromRevision, ResumeToken: options.ResumeToken,
			Ordered: options.Ordered, WithPrevious: options.WithPrevious, Replica: options.Replica,
			FrequentProgress: hasFrequentProgress,
		}
		err := c.readWatch(ctx, request, func(update *cutlinev1.WatchUpdate) bool {
			return yield(WatchUpdate{
				Changes:  c.appendChanges(make([]Change, 0, len(update.Changes)), update.Changes, 0),
				Revision: update.Revision, ResumeToken: update.ResumeToken, Lagging: convertPositions(update.Lagging),
				Incomplete: update.Incomplete,
			}, nil)
		})
		if err != nil {
			yield(WatchUpdate{}, err)
		}
	}
}

// readWatch passes the updates of request, which it modifies, to visit until that returns false.
func (c *Client) readWatch(ctx context.Context, request *cutlinev1.StartWatch, visit func(*cutlinev1.WatchUpdate) bool) error {
	if failure := cutlinev1.ValidateBounds(request.Range.Start, request.Range.End); failure != nil {
		return ConvertError(failure)
	}
	w := &watcher{rpc: rpc{client: c, timeout: c.config.Timeout, isStream: true}, visit: visit, request: request}
	w.checkedSpanCount = len(c.lostRevisions.listSpans())
	if failure := c.lostRevisions.checkRevision(convertKeyRange(request.Range), request.GetFromRevision()); failure != nil && len(request.ResumeToken) == 0 {
		return ConvertError(failure)
	}
	return w.runAttempts(ctx, func(channel *grpc.ClientConn) error { return w.runAttempt(ctx, channel) })
}

// watcher is one call of Watch.
type watcher struct {
	rpc
	request *cutlinev1.StartWatch
	visit   func(*cutlinev1.WatchUpdate) bool
	// lagging is that of the last update.
	lagging []*cutlinev1.RangePosition
	// stallCount is the number of attempts that have stalled since the last progress.
	stallCount int
	// probeAt is when the lagging ranges of the current node are probed, or 0 if it has reported none.
	probeAt time.Duration
	// alternative is the channel on which the watch continues after errWatchMoved.
	alternative *grpc.ClientConn
	// revision is the highest of all updates.
	revision   int64
	linkProber linkProber
	// lastChangeAt is the time of the last update with changes, or 0.
	lastChangeAt time.Duration
	// checkedSpanCount is the number of lost spans that precede the watch.
	checkedSpanCount int
}

var errWatchMoved = errors.New("another node reaches a lagging range of the watch, or has a faster link")

// runAttempt runs the watch on selected, and on the nodes that reach its lagging ranges. After a
// failure of such a node the watch returns to selected, so that only an error of selected counts against it.
func (w *watcher) runAttempt(ctx context.Context, selected *grpc.ClientConn) error {
	w.carrier.watches.watchCount.Add(1)
	defer w.carrier.watches.watchCount.Add(-1)
	for channel := selected; ; {
		w.probeAt = 0
		err := w.readUpdates(ctx, channel)
		switch {
		case errors.Is(err, errWatchOverflow):
		case errors.Is(err, errWatchMoved):
			channel = w.alternative
		case err != nil && channel != selected && ctx.Err() == nil:
			channel = selected
		default:
			return err
		}
	}
}

// checkLagging takes the lagging ranges of the last update on channel, and returns errWatchMoved or nil.
func (w *watcher) checkLagging(channel *grpc.ClientConn, lagging []*cutlinev1.RangePosition) error {
	now := w.client.getElapsed()
	switch {
	case len(lagging) == 0 || w.request.Replica != "":
		w.probeAt = 0
	case w.probeAt == 0:
		w.probeAt = now + lagProbeInterval
	case now >= w.probeAt:
		// With a fixed choice, a cell that is down for all nodes would hide the other ranges.
		w.alternative = w.client.findAlternativeChannel(channel, lagging[rand.IntN(len(lagging))])
		if w.alternative != nil {
			return errWatchMoved
		}
	}
	return nil
}

// getResumeTimeout returns how long an attempt waits for its first progress. After a stall, a node that
// reaches the cells makes progress at once, so the untried endpoints share the remaining time. With
// watchStallTimeout for each, the three nodes of an isolated region would use up the default timeout.
func (w *watcher) getResumeTimeout() time.Duration {
	remainingTime := w.getRemainingTime()
	timeout := min(watchStallTimeout, remainingTime)
	untriedCount := len(w.client.config.Endpoints) - w.stallCount
	if w.stallCount == 0 || untriedCount <= 0 {
		return timeout
	}
	return min(timeout, max(minWatchResumeTimeout, remainingTime/time.Duration(untriedCount)))
}

// readUpdates runs the watch on channel. It returns nil if the caller ends it.
func (w *watcher) readUpdates(ctx context.Context, channel *grpc.ClientConn) error {
	queue := w.client.watchStreams.startWatch(w.client, channel, w.request.CloneVT())
	defer queue.closeQueue()
	resumeTimeout := w.getResumeTimeout()
	stall, stallAt := time.NewTimer(resumeTimeout), w.client.getElapsed()+resumeTimeout
	defer stall.Stop()
	var check stallCheck
	defer func() { w.expiresAt += check.stopCheck() }()
	var updates []*cutlinev1.WatchUpdate
	for {
		select {
		case <-queue.isReady:
		case <-ctx.Done():
			return ctx.Err()
		case <-stall.C:
			request, revision := w.request.CloneVT(), max(w.revision, w.request.GetFromRevision())
			check.startCheck(queue.stream, resumeTimeout, func(ctx context.Context) *grpc.ClientConn {
				return w.linkProber.findFasterChannel(ctx, queue.stream, request, revision)
			})
			continue
		case w.alternative = <-check.alternative:
			check.stopCheck()
			w.recordProgress()
			return errWatchMoved
		case <-check.hasEnded:
			if len(queue.isReady) > 0 {
				continue
			}
			w.stallCount++
			return newUnavailable("the watch has made no progress in %d attempts, last through %s", w.stallCount,
				strings.TrimPrefix(channel.Target(), "passthrough:///"))
		}
		var err error
		updates, err = queue.takeUpdates(updates)
		if failure := w.checkLaterSpans(); failure != nil {
			return failure
		}
		isProgress, receivedAt := false, w.client.getElapsed()
		for _, update := range updates {
			hasAdvanced := !bytes.Equal(update.ResumeToken, w.request.ResumeToken)
			isProgress = isProgress || hasAdvanced
			// A node that resumes the watch needs 2 s to find that the same ranges are still silent.
			if hasAdvanced || len(update.Lagging) > 0 {
				w.lagging = update.Lagging
			}
			w.request.ResumeToken, w.revision = update.ResumeToken, max(w.revision, update.Revision)
			w.client.observeRevision(update.Revision)
			if len(update.Changes) > 0 {
				w.recordChanges(receivedAt)
			}
			delivered := &cutlinev1.WatchUpdate{
				Changes: update.Changes, Revision: update.Revision, ResumeToken: update.ResumeToken, Lagging: w.lagging,
				Incomplete: update.Incomplete, Queued: update.Queued,
			}
			if !w.visit(delivered) {
				return nil
			}
		}
		// The time in the caller's code is no silence of the node.
		now := w.client.getElapsed()
		stallAt += now - receivedAt
		w.expiresAt += now - receivedAt
		if err == nil && isProgress {
			err = w.checkLagging(channel, updates[len(updates)-1].Lagging)
		}
		isQueued := len(updates) > 0 && updates[len(updates)-1].Queued
		isBacklogged := queue.isBacklogged.Swap(false)
		// A backlog keeps the attempt of a watch that may be stuck. As progress, it would let retries continue without end.
		isProgress = isProgress || isBacklogged && len(w.lagging) == 0 && w.stallCount == 0
		isProgress = queue.isRateLimited.Swap(false) || isQueued || isProgress
		if clear(updates); isProgress || isBacklogged {
			check.stopCheck()
			resumeTimeout, stallAt = watchStallTimeout, now+watchStallTimeout
		}
		if isProgress {
			w.timeout = max(w.timeout, watchStallTimeout)
			w.recordProgress()
			w.stallCount = 0
		}
		stall.Reset(stallAt - now)
		// The stall timeout of the node expires first if the caller's code has delayed stallAt.
		if len(w.lagging) > 0 && cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE {
			w.stallCount++
		}
		if err != nil {
			return err
		}
	}
}
