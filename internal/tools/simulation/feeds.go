package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/feed"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	// feedReadTimeout exceeds the time after which a node refuses a read that makes no progress.
	feedReadTimeout = 4 * time.Second
	feedRetryDelay  = 50 * time.Millisecond
	maxFeedDuration = 6 * time.Second
)

// FeedReader is a client's feed. After a failure it resumes on a random node of the client, until
// Stop, a final error or the end of a history.
type FeedReader struct {
	// Record holds the request and what has arrived so far.
	Record *checker.Feed
	// ResponseDelay is the time that the client takes for each response.
	ResponseDelay time.Duration
	// ReopenPercent is the chance that the client leaves a healthy stream after a response.
	ReopenPercent int
	// Errors holds the failures after which the feed was resumed.
	Errors   []error
	HasEnded bool
	// QueuedCount is the number of responses that reported a watch as queued.
	QueuedCount int

	client      *Client
	resumeToken []byte
	isStopped   bool
	done        func()
}

// feedStream is one attempt of a feed. Its functions run in the process of its node.
type feedStream struct {
	readNext func(respond func(feedResponse, error))
	close    func()
	// lostCuts is from the directory of the node that has opened a stream of changes.
	lostCuts []directory.LostInterval
}

type feedResponse struct {
	batches     []checker.FeedBatch
	resumeToken []byte
	isLast      bool
	isQueued    bool
}

// StartFeed starts to read the feed that record describes. It adds record to the History when the
// feed ends, and then calls done.
func (c *Client) StartFeed(record *checker.Feed, done func()) *FeedReader {
	return c.startFeedOn(c.nodes, record, done)
}

// startFeedOn is StartFeed with the first attempt on one of nodes.
func (c *Client) startFeedOn(nodes []*Node, record *checker.Feed, done func()) *FeedReader {
	record.Client, record.Call = c.name, c.cluster.GetTimestamp()
	r := &FeedReader{Record: record, client: c, done: done}
	r.openFeedOn(nodes)
	return r
}

// Stop ends the feed after its read in progress.
func (r *FeedReader) Stop() { r.isStopped = true }

func (r *FeedReader) openFeed() { r.openFeedOn(r.client.nodes) }

func (r *FeedReader) openFeedOn(nodes []*Node) {
	target := chooseElement(r.client.random, nodes)
	opener := target.GetRunning()
	Request(target, feedReadTimeout, r.openStream, func(stream feedStream, err error) {
		if err != nil {
			r.handleEnd(err)
			return
		}
		r.readNext(target, opener, stream)
	})
}

func (r *FeedReader) readNext(target *Node, opener *node.Node, stream feedStream) {
	closeStream := func(err error) {
		Request(target, feedReadTimeout, func(running *node.Node, respond func(struct{}, error)) {
			if respond(struct{}{}, nil); running == opener {
				stream.close()
			}
		}, func(struct{}, error) {})
		r.handleEnd(err)
	}
	Request(target, feedReadTimeout, func(running *node.Node, respond func(feedResponse, error)) {
		if running != opener {
			respond(feedResponse{}, ErrNotSent)
			return
		}
		stream.readNext(respond)
	}, func(response feedResponse, err error) {
		if err == nil {
			for _, batch := range response.batches {
				for _, change := range batch.Changes {
					target.requireSurvivingCut(change.Cut, stream.lostCuts)
				}
				if batch.CompletedCut > max(r.Record.FromCut, r.Record.GetLastBatch().CompletedCut) {
					target.requireSurvivingCut(batch.CompletedCut, stream.lostCuts)
				}
				batch.Return = r.client.cluster.GetTimestamp()
				r.Record.Batches = append(r.Record.Batches, batch)
			}
			r.resumeToken = response.resumeToken
			if response.isQueued {
				r.QueuedCount++
			}
		}
		switch {
		case err == nil && response.isLast:
			r.finishFeed(nil)
		case err != nil || r.isStopped || r.client.random.IntN(100) < r.ReopenPercent:
			closeStream(err)
		default:
			r.client.cluster.Scheduler.Schedule(r.ResponseDelay, func() { r.readNext(target, opener, stream) })
		}
	})
}

// handleEnd follows the end of a stream, which the client has left if err is nil.
func (r *FeedReader) handleEnd(err error) {
	switch outcome := checker.ClassifyError(err); {
	case cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INTERNAL:
		r.client.cluster.Failf("feed %v failed: %v", r.Record, err)
	case outcome == checker.OutcomeExpired || outcome == checker.OutcomeInvalid:
		r.finishFeed(err)
	case r.isStopped && r.Record.Kind == checker.FeedHistory:
		r.finishFeed(cmp.Or(err, error(ErrTimedOut)))
	case r.isStopped:
		r.finishFeed(err)
	default:
		if err != nil {
			r.Errors = append(r.Errors, err)
		}
		r.client.cluster.Scheduler.Schedule(feedRetryDelay, r.openFeed)
	}
}

func (r *FeedReader) finishFeed(err error) {
	r.HasEnded = true
	r.client.cluster.History.FinishFeed(r.Record, err, r.client.cluster.GetTimestamp())
	r.done()
}

func (r *FeedReader) openStream(running *node.Node, respond func(feedStream, error)) {
	record := r.Record
	keys := &cutlinev1.KeyRange{Start: []byte(record.Start), End: []byte(record.End)}
	switch record.Kind {
	case checker.FeedChanges:
		changes := running.Feeds.OpenChanges(&cutlinev1.ChangesRequest{
			Range: keys, FromCut: &record.FromCut, ResumeToken: r.resumeToken, Replica: record.Replica,
			Partition: record.Partition,
		})
		readNext := convertResponses(changes.ReadNext, convertChangesResponse)
		respond(feedStream{close: changes.Close, readNext: readNext, lostCuts: running.GetDirectory().LostCuts}, nil)
	case checker.FeedHistory:
		request := &cutlinev1.HistoryRequest{Key: keys.Start, Replica: record.Replica}
		for _, batch := range record.Batches {
			for _, change := range batch.Changes {
				request.AfterRevision, request.KeyExisted = change.Revision, new(!change.Deleted)
			}
		}
		running.Feeds.OpenHistory(request, func(versions *feed.KeyHistory, err error) {
			respond(feedStream{close: func() {}, readNext: convertResponses(versions.ReadNext, convertHistoryResponse)}, err)
		})
	default:
		session := running.Feeds.OpenSession()
		session.StartWatch(&cutlinev1.StartWatch{
			Range: keys, FromRevision: record.FromRevision, ResumeToken: r.resumeToken,
			Ordered: record.Kind == checker.FeedOrderedWatch, WithPrevious: record.WithPrevious, Replica: record.Replica,
		})
		respond(feedStream{close: session.Close, readNext: convertResponses(session.ReadNext, convertWatchResponse)}, nil)
	}
}

func convertResponses[Response any](readNext func(func(*Response, error)), convert func(*Response) (feedResponse, error)) func(func(feedResponse, error)) {
	return func(respond func(feedResponse, error)) {
		readNext(func(response *Response, err error) {
			if err != nil {
				respond(feedResponse{}, err)
				return
			}
			respond(convert(response))
		})
	}
}

func convertChangesResponse(response *cutlinev1.ChangesResponse) (feedResponse, error) {
	batch := checker.FeedBatch{CompletedCut: response.CompletedCut}
	for _, part := range response.Cuts {
		batch.Changes = checker.ConvertChanges(batch.Changes, part.Cut, part.Changes...)
	}
	return feedResponse{batches: []checker.FeedBatch{batch}, resumeToken: response.ResumeToken}, nil
}

func convertHistoryResponse(response *cutlinev1.HistoryResponse) (feedResponse, error) {
	return feedResponse{batches: []checker.FeedBatch{{Changes: checker.ConvertChanges(nil, 0, response.Changes...)}}, isLast: response.Complete}, nil
}

func convertWatchResponse(response *cutlinev1.WatchResponse) (converted feedResponse, _ error) {
	for _, update := range response.Updates {
		if update.Error != nil {
			return feedResponse{}, update.Error
		}
		batch := checker.ConvertWatchUpdate(update)
		converted.isQueued = update.Queued
		converted.batches, converted.resumeToken = append(converted.batches, batch), slices.Clone(update.ResumeToken)
	}
	return converted, nil
}

// StartFeedLoad adds two clients that read feeds to each region. It must follow StartLoad, and ends with it.
func (c *Cluster) StartFeedLoad() {
	c.workload.hasFeeds = true
	for regionIndex := range c.config.RegionCount {
		for index := range 2 {
			reader := c.NewClient(fmt.Sprintf("feed-%d-%d", regionIndex, index), c.ListRegionNodes(regionIndex)...)
			c.workload.runClient(reader, reader.readRandomFeed)
		}
	}
}

// readRandomFeed reads a feed from a recent or an old snapshot, between scans at its start and its end.
func (c *Client) readRandomFeed(done func()) {
	w, cell := &c.cluster.workload, c.chooseCell()
	record := &checker.Feed{Kind: chooseElement(c.random, checker.FeedKinds)}
	keys := cell.Range
	if age := c.cluster.Scheduler.GetTime() / keyGroupLifetime; age > 2 {
		keys.Start = fmt.Appendf(nil, "%s%05d/", GetKeyPrefix(cell), age-2)
	}
	switch percentile := c.random.IntN(100); {
	case record.Kind == checker.FeedHistory && w.lastWrite != nil:
		keys = keyspace.NewKeyRange([]byte(w.lastWrite.Key))
	case record.Kind == checker.FeedHistory || len(w.targets) == 0:
		done()
		return
	case percentile < 30:
		record.Replica = chooseElement(c.random, c.cluster.ListReplicaNodes(cell.ID)).Identity.Name
	case percentile < 50:
		keys.End = nil
	}
	record.Start, record.End = checker.ByteString(keys.Start), checker.ByteString(keys.End)
	var start Target
	if record.Kind != checker.FeedHistory {
		start = w.targets[len(w.targets)-1-c.random.IntN(1+c.random.IntN(min(len(w.targets), 400)))]
	}
	scanState := func(target Target, next func()) {
		if target == (Target{}) {
			next()
			return
		}
		c.Scan(ScanOptions{Target: target, Keys: keyspace.Range{Start: keys.Start, End: cell.Range.End}}, func(*checker.SnapshotRead) { next() })
	}
	if record.Kind == checker.FeedChanges {
		if record.FromCut = start.Cut; start.Cut == 0 {
			done()
			return
		}
	} else if record.WithPrevious, start.Cut = c.random.IntN(4) == 0, 0; start.AsOf != 0 {
		record.FromRevision = new(start.AsOf)
	}
	scanState(start, func() {
		c.startRandomFeeds(record, func() {
			last := record.GetLastBatch()
			if last.CompletedCut == 0 {
				scanState(Target{AsOf: last.Revision}, done)
				return
			}
			c.GetCut(&cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: last.CompletedCut}}, func(cut *checker.CutObservation) {
				scanState(Target{Cut: cut.Number}, done)
			})
		})
	})
}

// startRandomFeeds reads record, and sometimes copies of it through the same node, which then shares their reads.
func (c *Client) startRandomFeeds(record *checker.Feed, done func()) {
	records, nodes := []*checker.Feed{record}, c.nodes
	if record.Kind != checker.FeedHistory && c.random.IntN(3) == 0 {
		records = append(records, new(*record), new(*record))
		nodes = []*Node{chooseElement(c.random, nodes)}
		if record.Kind == checker.FeedChanges {
			records[2].Partition = &cutlinev1.FeedPartition{Index: uint32(record.FromCut % 2), Count: 2}
		}
	}
	runningCount := len(records)
	for _, started := range records {
		reader := c.startFeedOn(nodes, started, func() {
			if runningCount--; runningCount == 0 {
				done()
			}
		})
		reader.ResponseDelay = chooseElement(c.random, []time.Duration{0, 0, 0, 20 * time.Millisecond, 400 * time.Millisecond})
		reader.ReopenPercent = chooseElement(c.random, []int{0, 0, 2, 30})
		c.cluster.Scheduler.Schedule(chooseDuration(c.random, 0, maxFeedDuration), reader.Stop)
	}
}

func (c *Cluster) hasSuccessfulFeed(kind checker.FeedKind) bool {
	return slices.ContainsFunc(c.History.Feeds, func(feed *checker.Feed) bool {
		return feed.Kind == kind && feed.Outcome == checker.OutcomeOK && slices.ContainsFunc(feed.Batches, func(batch checker.FeedBatch) bool { return len(batch.Changes) > 0 })
	})
}
