package recorder

import (
	"context"
	"strings"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	// A feed ends after a random duration, or with maxFeedChangeCount changes. One in four may take
	// up to maxFeedDuration, and the others up to two bursts.
	maxFeedDuration    = 2 * time.Second
	maxFeedChangeCount = 512
	// changesPerRecord changes take about as much memory as one request.
	changesPerRecord = 4
	// maxFeedCutCount bounds the cuts of a feed that has an end.
	maxFeedCutCount = 100
)

// runFeedStep reads one feed. It scans the keys at the start and at the end of the feed, so that
// the checker can replay the changes from one state to the other.
func (w *worker) runFeedStep(ctx context.Context) checker.Outcome {
	sleepWithContext(ctx, retryInterval)
	cell := w.chooseCell()
	w.mutex.Lock()
	start, isEarlier := w.snapshots.chooseTarget(w.random)
	if isEarlier = isEarlier && w.random.IntN(2) == 0; !isEarlier {
		start = snapshotTarget{group: cell.group}
	}
	replicas := findReplicas(w.status, start.group.prefix)
	w.mutex.Unlock()

	w.feedCount++
	feed := &checker.Feed{Kind: checker.FeedKinds[(w.index+w.feedCount)%len(checker.FeedKinds)]}
	// The range has this group and all later ones, and sometimes extends into the next cell.
	keys := client.Between(start.group.prefix, client.Prefix(start.group.cell.prefix).End)
	if next := start.group.cell.next; feed.Kind == checker.FeedHistory {
		keys.Start = start.group.keys[w.random.IntN(len(start.group.keys))].key
		keys.End = keys.Start + "\x00"
	} else if next != nil && w.random.IntN(3) == 0 {
		keys.End = client.Prefix(next.prefix).End
		replicas = nil
	}
	if len(replicas) > 0 && w.random.IntN(3) == 0 {
		feed.Replica = chooseElement(w.random, replicas)
	}
	feed.Client, feed.Start, feed.End = w.name, checker.ByteString(keys.Start), checker.ByteString(keys.End)
	if feed.Kind == checker.FeedHistory {
		return w.recordFeed(ctx, feed, w.readHistory)
	}

	requestCtx, cancel := context.WithTimeout(ctx, 2*requestTimeout+maxFeedDuration)
	defer cancel()
	if feed.Kind == checker.FeedChanges && start.cut == 0 {
		cut := w.getLatestCut(requestCtx)
		if cut.Outcome != checker.OutcomeOK {
			return cut.Outcome
		}
		start.cut = cut.Number
	}
	readFeed := w.readChanges
	if feed.Kind == checker.FeedChanges {
		feed.FromCut, start.asOf = start.cut, 0
	} else {
		readFeed, start.cut, feed.WithPrevious = w.readWatch, 0, w.random.IntN(4) == 0
		if start.asOf != 0 {
			feed.FromRevision = new(start.asOf)
		}
	}
	scanState := func(target snapshotTarget) {
		if target.cut != 0 || target.asOf != 0 {
			w.scanSnapshot(requestCtx, target, keys, "", maxScanRowCount)
		}
	}
	scanState(start)
	outcome := w.recordFeed(ctx, feed, readFeed)
	last := feed.GetLastBatch()
	if last.CompletedCut != 0 {
		cut, err := w.client.GetCut(requestCtx, last.CompletedCut)
		if w.recordCut(cut, err, checker.CutObservation{ExpectedNumber: last.CompletedCut}); err != nil {
			return outcome
		}
	}
	scanState(snapshotTarget{cut: last.CompletedCut, asOf: last.Revision})
	return outcome
}

// recordFeed runs readFeed, which adds batches to feed until addBatch returns false.
func (w *worker) recordFeed(ctx context.Context, feed *checker.Feed, readFeed func(context.Context, *checker.Feed, batchHandler) error) checker.Outcome {
	ctx, cancel := context.WithTimeout(ctx, maxFeedDuration+2*requestTimeout)
	defer cancel()
	feed.Call = w.getTimestamp()
	maxDuration := chooseElement(w.random, []time.Duration{2 * burstInterval, 2 * burstInterval, 2 * burstInterval, maxFeedDuration})
	endsAt, changeCount := feed.Call+checker.Timestamp(w.random.Int64N(int64(maxDuration))), 0
	err := readFeed(ctx, feed, func(batch checker.FeedBatch, changes []client.Change) bool {
		batch.Return = w.getTimestamp()
		for _, change := range changes {
			if !strings.Contains(change.Key, w.tag) {
				continue
			}
			converted := checker.Change{Row: convertRow(change.Row), Deleted: change.Deleted, Cut: change.Cut}
			if change.Previous != nil {
				converted.Previous = new(convertRow(*change.Previous))
			}
			batch.Changes = append(batch.Changes, converted)
		}
		feed.Batches, changeCount = append(feed.Batches, batch), changeCount+len(batch.Changes)
		return batch.Return < endsAt && changeCount < maxFeedChangeCount
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.history.FinishFeed(feed, err, w.getTimestamp())
	w.recordCount += 1 + (changeCount+len(feed.Batches))/changesPerRecord
	return feed.Outcome
}

// batchHandler records batch with changes, and reports whether the feed should go on.
type batchHandler func(batch checker.FeedBatch, changes []client.Change) bool

func (w *worker) readChanges(ctx context.Context, feed *checker.Feed, addBatch batchHandler) error {
	options := client.ChangesOptions{FromCut: &feed.FromCut, Replica: feed.Replica}
	if w.random.IntN(2) == 0 {
		options.ToCut = new(feed.FromCut + w.random.Uint64N(maxFeedCutCount))
	}
	for batch, err := range w.client.Changes(ctx, client.Between(string(feed.Start), string(feed.End)), options) {
		if err != nil || !addBatch(checker.FeedBatch{CompletedCut: batch.CompletedCut}, batch.Changes) {
			return err
		}
	}
	return nil
}

func (w *worker) readWatch(ctx context.Context, feed *checker.Feed, addBatch batchHandler) error {
	options := client.WatchOptions{
		FromRevision: feed.FromRevision, Ordered: feed.Kind == checker.FeedOrderedWatch, WithPrevious: feed.WithPrevious, Replica: feed.Replica,
	}
	for update, err := range w.client.Watch(ctx, client.Between(string(feed.Start), string(feed.End)), options) {
		if err != nil {
			return err
		}
		batch := checker.FeedBatch{Revision: update.Revision, IsLagging: len(update.Lagging) > 0, Lagging: convertPositions(update.Lagging)}
		if !addBatch(batch, update.Changes) {
			return nil
		}
	}
	return nil
}

func (w *worker) readHistory(ctx context.Context, feed *checker.Feed, addBatch batchHandler) error {
	var changes []client.Change
	defer func() { addBatch(checker.FeedBatch{}, changes) }()
	for change, err := range w.client.History(ctx, string(feed.Start), client.FromReplica(feed.Replica)) {
		if err != nil {
			return err
		}
		changes = append(changes, change)
	}
	return nil
}
