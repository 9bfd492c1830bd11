package checker

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// FeedKind is the type of a Feed.
type FeedKind string

// The kinds of Feed.
const (
	FeedChanges      FeedKind = "changes"
	FeedWatch        FeedKind = "watch"
	FeedOrderedWatch FeedKind = "ordered_watch"
	FeedHistory      FeedKind = "history"
)

// FeedKinds lists every FeedKind.
var FeedKinds = []FeedKind{FeedChanges, FeedWatch, FeedOrderedWatch, FeedHistory}

// Change is a write that a feed delivered.
type Change struct {
	Row
	Deleted bool `json:"deleted,omitempty"`
	// Cut is set in a FeedChanges.
	Cut uint64 `json:"cut,omitempty"`
	// Previous is set in a Feed with WithPrevious, if the key existed.
	Previous *Row `json:"previous,omitempty"`
}

// FeedBatch is one response of a feed.
type FeedBatch struct {
	Return  Timestamp `json:"return"`
	Changes []Change  `json:"changes,omitempty"`
	// CompletedCut or Revision is the progress that the response announced.
	CompletedCut uint64 `json:"completed_cut,omitempty"`
	Revision     int64  `json:"revision,omitempty"`
	IsLagging    bool   `json:"is_lagging,omitempty"`
	// Lagging holds the positions of the lagging ranges of a watch.
	Lagging []RangePosition `json:"lagging,omitempty"`
}

// Feed is one change feed, watch or key history, across all its resumptions.
type Feed struct {
	Client string   `json:"client"`
	Kind   FeedKind `json:"kind"`
	// Start and End bound the keys as in a SnapshotRead.
	Start ByteString `json:"start"`
	End   ByteString `json:"end"`
	// Partition, if set, limits the keys of a FeedChanges.
	Partition *cutlinev1.FeedPartition `json:"partition,omitempty"`
	// A FeedChanges has FromCut, and the History must hold an observation of it with ranges. A
	// watch has FromRevision, unless it started at the current time.
	FromCut      uint64    `json:"from_cut,omitempty"`
	FromRevision *int64    `json:"from_revision,omitempty"`
	WithPrevious bool      `json:"with_previous,omitempty"`
	Replica      string    `json:"replica,omitempty"`
	Call         Timestamp `json:"call"`
	Return       Timestamp `json:"return"`
	// Outcome is OutcomeOK if the feed was complete or its client ended it. The batches count
	// whatever the outcome.
	Outcome Outcome     `json:"outcome"`
	Error   string      `json:"error,omitempty"`
	Batches []FeedBatch `json:"batches,omitempty"`
}

// ConvertChanges appends copies of changes of the API, which belong to cut, to converted.
func ConvertChanges(converted []Change, cut uint64, changes ...*cutlinev1.Change) []Change {
	for _, change := range changes {
		if keyspace.FindNamespacePrefix(change.Key) != nil {
			continue
		}
		added := Change{Deleted: change.Deleted, Cut: cut, Row: Row{
			Key: ByteString(change.Key), Value: ByteString(change.Value),
			Revision: change.Revision, CreateRevision: change.CreateRevision, Version: change.Version, SourceRevision: change.SourceRevision,
		}}
		if change.Previous != nil {
			added.Previous = &ConvertRows(change.Previous)[0]
			added.Previous.Key = added.Key
		}
		converted = append(converted, added)
	}
	return converted
}

// ConvertWatchUpdate returns the batch of update, without its Return.
func ConvertWatchUpdate(update *cutlinev1.WatchUpdate) FeedBatch {
	return FeedBatch{
		Changes: ConvertChanges(nil, 0, update.Changes...), Revision: update.Revision,
		IsLagging: len(update.Lagging) > 0, Lagging: convertPositions(update.Lagging),
	}
}

// FinishFeed records the end of feed, and adds it to the history.
func (h *History) FinishFeed(feed *Feed, err error, now Timestamp) {
	if feed.Return, feed.Outcome = now, ClassifyError(err); err != nil {
		feed.Error = err.Error()
	}
	h.Feeds = append(h.Feeds, feed)
}

// GetLastBatch returns the last batch, or an empty one.
func (f *Feed) GetLastBatch() FeedBatch {
	if len(f.Batches) == 0 {
		return FeedBatch{}
	}
	return f.Batches[len(f.Batches)-1]
}

// String describes the feed without its changes.
func (f *Feed) String() string {
	request, last := *f, f.GetLastBatch()
	last.Changes = nil
	request.Batches = []FeedBatch{last}
	return formatEvent(request)
}

// requestsPerFeed successful requests count as much as one feed, which lasts far longer.
const requestsPerFeed = 5

// AddFeedMinimumCounts extends the result of NewMinimumCounts(count) to each kind of feed. Only
// successful feeds with a change count.
func AddFeedMinimumCounts(minimumCounts map[string]int, count int) map[string]int {
	for _, kind := range FeedKinds {
		minimumCounts[string(kind)+"/ok"] = (count + requestsPerFeed - 1) / requestsPerFeed
	}
	return minimumCounts
}
