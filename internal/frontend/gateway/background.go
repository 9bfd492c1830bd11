package gateway

import (
	"cmp"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/history"
)

const (
	// minPageCost is the fixed cost of a page, as a number of bytes.
	minPageCost = 4 << 10
	// Most scans and feeds end within their first page, and would wait for each other if each were charged a full
	// one in advance. They are charged 1/firstPageDivisor, and the rest once it is known.
	firstPageDivisor = 4
	// A feed that is more than maxLiveFeedLag behind is catching up, which is background work.
	maxLiveFeedLag = int64(5 * time.Second / time.Microsecond)
	// A page of changes from a local replica occupies no link. With less than minLocalChangeBytes, waking the threads
	// that it passes would cost more than its changes.
	minLocalChangeBytes = 64 << 10
	// rowBatchCostFactor is the cost of a written byte, which is replicated and stored, beside a scanned one.
	rowBatchCostFactor = 2
	// A step of a range deletion counts as a batch of 256 rows with 128 bytes each.
	deletionStepBytes = 32 << 10
	// The throttled feeds that a node reads from other regions share remotePageWindowBytes, because the rate may exceed
	// the link. They get more only from a node whose flow.PageWindow is larger.
	remotePageWindowBytes = 256 << 10
)

// MaxBackgroundDelay is the longest wait of background work, which is refused beyond it. That bounds the queue, and
// the work that is done for callers who have given up.
const MaxBackgroundDelay = 750 * time.Millisecond

// Each principal has one flow for its bulk writes and for the further pages of its scans, and one for their first pages,
// so that its small scans pass its large ones. The work for each peer is one flow, and so are all feeds of the node.
const (
	firstPageFlows flow.FlowID = (iota + 1) << 32
	peerFlows
	feedFlow
)

// selectFlow returns ownFlow if this node is the reader, and otherwise the flow of the peer.
func selectFlow(ownFlow flow.FlowID, partner directory.NodeID, isReader bool) flow.FlowID {
	if isReader {
		return ownFlow
	}
	return peerFlows + flow.FlowID(partner)
}

// GetReplayDelay returns about how long the next page of a feed that is behind would wait on this node.
func (g *Gateway) GetReplayDelay() time.Duration { return g.config.Background.Scans.GetDelay(feedFlow) }

// IsReplay reports whether a read of the changes above after is background work.
func (g *Gateway) IsReplay(after int64) bool { return after+maxLiveFeedLag <= g.GetClusterTime() }

// checkBackgroundDelay returns the refusal of new background work, or nil.
func (g *Gateway) checkBackgroundDelay(id flow.FlowID) *cutlinev1.Error {
	delay := g.config.Background.Scans.GetDelay(id)
	if delay <= MaxBackgroundDelay {
		return nil
	}
	refusal := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
		"background work is throttled to protect other requests, and would wait for %v", delay.Round(time.Millisecond))
	refusal.RetryAfterMs = uint32(MaxBackgroundDelay.Milliseconds() / 2)
	return refusal
}

// getRemoteRoundTrip returns the round trip to node, or 0 within the region.
func (g *Gateway) getRemoteRoundTrip(node directory.NodeID) time.Duration {
	if node == g.self || g.config.Endpoint.IsRegional(node) {
		return 0
	}
	return g.config.Endpoint.GetRoundTrip(node)
}

// pageSource reads a page from a local replica or from a peer.
type pageSource func(request replica.PageRequest, done func(*replica.Page, error))

// getThrottledPageBytes returns the size of the next page of a scan or a feed, which is at most maxBytes. It grows with
// roundTrip only up to windowBytes, because it would queue on a link that is slower than the rate.
func (g *Gateway) getThrottledPageBytes(maxBytes int, roundTrip time.Duration, windowBytes int) int {
	queue := g.config.Background.Scans
	return max(queue.GetPageBytes(maxBytes, 0), min(queue.GetPageBytes(maxBytes, roundTrip), windowBytes))
}

// readThrottledPage reads a page as background work, unless it is a single key. partner is the source of the page if
// isReader is set, and otherwise its recipient.
func (g *Gateway) readThrottledPage(
	request replica.PageRequest, partner directory.NodeID, isReader bool, readPage pageSource, done func(*replica.Page, error),
) {
	if request.IsSingleKey() {
		readPage(request, done)
		return
	}
	roundTrip, finishPage := g.getRemoteRoundTrip(partner), func(int, time.Duration) {}
	if isReader && roundTrip > 0 {
		request.WindowBytes, finishPage = g.startRemoteScanPage(partner, roundTrip, &request)
	}
	request.MaxBytes = g.getThrottledPageBytes(g.config.Replicas.GetPageBytes(&request), roundTrip, request.WindowBytes)
	if request.Diff != nil || request.KeysOnly {
		// The limit of a slow link must not also bound the rows that are read and not sent.
		request.WorkBytes = g.config.Background.Scans.GetPageBytes(g.config.Replicas.GetPageBytes(&replica.PageRequest{}), roundTrip)
	}
	estimatedBytes, ownFlow := request.MaxBytes, flow.FlowID(request.Principal)
	if !request.IsContinuation {
		estimatedBytes /= firstPageDivisor
		ownFlow += firstPageFlows
	}
	refusal := g.admitRead(selectFlow(ownFlow, partner, isReader), estimatedBytes, func(reportSize func(int)) {
		startedAt := g.config.Clock.GetElapsed()
		readPage(request, func(page *replica.Page, err error) {
			costBytes := 0
			if err == nil {
				costBytes = page.CostBytes
			}
			// CostBytes includes rows that were read and not sent.
			finishPage(min(costBytes, request.MaxBytes), g.config.Clock.GetElapsed()-startedAt)
			reportSize(costBytes)
			done(page, err)
		})
	})
	if refusal != nil {
		finishPage(0, 0)
		done(nil, refusal)
	}
}

// scanWindows measures the link from one node of another region.
type scanWindows struct {
	// limit bounds every page, so that it arrives within its timeout.
	limit flow.PageWindow
	// growth bounds a page that grows with the round trip, so that it delays the foreground requests on the link only briefly.
	growth flow.PageWindow
}

func (g *Gateway) getScanWindows(source directory.NodeID) *scanWindows {
	stored, _ := g.scanWindows.LoadOrStore(source, new(scanWindows))
	return stored.(*scanWindows)
}

// startRemoteScanPage is startRemotePage for a scan.
func (g *Gateway) startRemoteScanPage(
	source directory.NodeID, roundTrip time.Duration, request *replica.PageRequest,
) (windowBytes int, finishPage func(int, time.Duration)) {
	if request.OmitsRows() {
		return cutlinev1.PageBytes, func(int, time.Duration) {}
	}
	window := &g.getScanWindows(source).growth
	return window.StartScanPage(roundTrip, g.config.Clock.GetElapsed()), func(byteCount int, duration time.Duration) {
		window.FinishScanPage(byteCount, duration, 0)
	}
}

// limitRemoteScanPage lowers request.MaxBytes to what the link from a source in another region delivers well within
// timeout. The background rate follows regional latencies, and may exceed that link many times. The caller must call
// finishPage once, with the size of the response.
func (g *Gateway) limitRemoteScanPage(
	source directory.NodeID, request *replica.PageRequest, timeout time.Duration,
) (finishPage func(byteCount int)) {
	roundTrip := g.getRemoteRoundTrip(source)
	if roundTrip == 0 || request.OmitsRows() || request.IsSingleKey() {
		return func(int) {}
	}
	window := &g.getScanWindows(source).limit
	startedAt := g.config.Clock.GetElapsed()
	request.MaxBytes = min(request.MaxBytes, window.StartScanPage(roundTrip, startedAt))
	return func(byteCount int) { window.FinishScanPage(byteCount, g.config.Clock.GetElapsed()-startedAt, timeout) }
}

// changeSource reads a page of changes from a local replica or from a peer.
type changeSource func(request replica.ChangeRequest, done func(history.ChangePage, error))

// readThrottledChanges reads a page of changes, as background work if its feed is catching up. partner is the
// source of the page if isReader is set, and otherwise its recipient.
func (g *Gateway) readThrottledChanges(
	request replica.ChangeRequest, partner directory.NodeID, isReader bool, readChanges changeSource,
	done func(history.ChangePage, error),
) {
	if request.CanWait || !g.IsReplay(request.After) || request.IsKeyHistory {
		readChanges(request, done)
		return
	}
	roundTrip, finishPage := g.getRemoteRoundTrip(partner), func(int, time.Duration) {}
	minBytes := 0
	if partner == g.self {
		minBytes = min(request.MaxBytes, minLocalChangeBytes)
	}
	if request.OverdueBytes > 0 && roundTrip == 0 {
		request.CanWait = partner != g.self
		request.MaxBytes = max(min(request.MaxBytes, request.OverdueBytes), minBytes)
		readChanges(request, done)
		return
	}
	if isReader && roundTrip > 0 {
		request.WindowBytes, finishPage = g.startRemotePage(partner, roundTrip)
	}
	request.MaxBytes = max(g.getThrottledPageBytes(request.MaxBytes, roundTrip, request.WindowBytes), minBytes)
	refusal := g.admitRead(selectFlow(feedFlow, partner, isReader), request.MaxBytes/firstPageDivisor, func(reportSize func(int)) {
		startedAt := g.config.Clock.GetElapsed()
		readChanges(request, func(page history.ChangePage, err error) {
			finishPage(len(page.Entries), g.config.Clock.GetElapsed()-startedAt)
			reportSize(len(page.Entries))
			done(page, err)
		})
	})
	if refusal != nil {
		finishPage(0, 0)
		done(history.ChangePage{}, refusal)
	}
}

// startRemotePage returns the WindowBytes of a page from source: its share of remotePageWindowBytes, or of the
// flow.PageWindow of source if that is larger. The caller must call finishPage once, like flow.PageWindow.FinishPage.
func (g *Gateway) startRemotePage(source directory.NodeID, roundTrip time.Duration) (windowBytes int, finishPage func(int, time.Duration)) {
	stored, _ := g.pageWindows.LoadOrStore(source, new(flow.PageWindow))
	window := stored.(*flow.PageWindow)
	windowBytes = max(remotePageWindowBytes/int(g.remotePageCount.Add(1)), window.StartPage(roundTrip, g.config.Clock.GetElapsed()))
	return windowBytes, func(byteCount int, duration time.Duration) {
		g.remotePageCount.Add(-1)
		window.FinishPage(byteCount, duration)
	}
}

// admitRead calls startRead once a background read is due, unless it returns a refusal. The read passes
// its actual size to reportSize.
func (g *Gateway) admitRead(id flow.FlowID, estimatedBytes int, startRead func(reportSize func(byteCount int))) *cutlinev1.Error {
	if refusal := g.checkBackgroundDelay(id); refusal != nil {
		return refusal
	}
	queue := g.config.Background.Scans
	minCost := min(estimatedBytes, minPageCost)
	queue.AdmitWork(id, estimatedBytes, func() {
		startRead(func(byteCount int) { queue.ReturnBytes(estimatedBytes - max(byteCount, minCost)) })
	})
	return nil
}

// startRowBatch makes the first attempt of c, a bulk write, as background work.
func (f *FrontEnd) startRowBatch(c *call) {
	id := flow.FlowID(c.operation.Principal)
	if refusal := cmp.Or(f.gateway.checkBackgroundDelay(id), f.checkRestoredPrincipals(c.operation)); refusal != nil {
		c.failCall(refusal)
		return
	}
	startWrite := func() {
		if f.config.Clock.GetElapsed() < c.deadline {
			f.restartCall(c)
			return
		}
		const overloaded = cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED
		c.failCall(cutlinev1.Errorf(overloaded, "background work was throttled until its timeout"))
	}
	sizeBytes := len(c.operation.Value)
	if c.operation.Type == cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE {
		sizeBytes = deletionStepBytes
	}
	f.config.Background.Scans.AdmitWork(id, rowBatchCostFactor*sizeBytes, func() { f.port.GetLoop().Post(startWrite) })
}

// isForeground reports whether the latency of c shows how much background work its region can bear.
func (c *call) isForeground() bool {
	return c.route.remoteNodes == nil && !c.operation.IsBackgroundWrite()
}
