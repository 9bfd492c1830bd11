package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
)

// CheckpointedFeed is a change feed that stores its last processed cut in a key of the cluster. A consumer that
// restarts gets the cuts after that one again, so it omits no write, and may repeat some. For exactly one effect, make
// the processing idempotent, or store the cut in the same transaction as its writes and use ChangesOptions.FromCut.
//
// Calls of SaveCheckpoint must not overlap, and must follow the first batch of Changes.
type CheckpointedFeed struct {
	client  *Client
	key     string
	keys    Range
	options ChangesOptions
	// revision is that of key, or 0 while it is absent.
	revision int64
}

// checkpoint is the value of the key of a CheckpointedFeed.
type checkpoint struct {
	Cut *uint64 `json:"cut"`
	// Feed is the result of describeFeed.
	Feed string `json:"feed"`
}

// OpenCheckpointedFeed reads the checkpoint at checkpointKey, which overrides options.FromCut if it exists. It returns
// ErrInvalid if that key holds anything but a checkpoint of the same cluster, keys, partition and view.
func (c *Client) OpenCheckpointedFeed(
	ctx context.Context, checkpointKey string, keys Range, options ChangesOptions,
) (*CheckpointedFeed, error) {
	if options.ResumeToken != nil {
		return nil, newInvalidError("a feed with a checkpoint cannot have a resume token")
	}
	feed := &CheckpointedFeed{client: c, key: checkpointKey, keys: keys, options: options}
	row, err := c.Get(ctx, checkpointKey)
	if errors.Is(err, ErrNotFound) {
		return feed, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read the checkpoint: %w", err)
	}
	var stored checkpoint
	if json.Unmarshal(row.Value, &stored) != nil || stored.Cut == nil {
		return nil, newInvalidError("key %.100q exists, and holds no checkpoint", checkpointKey)
	}
	if expected := feed.describeFeed(); stored.Feed != expected {
		return nil, newInvalidError("the checkpoint at %.100q is that of the feed %.300s; this feed is %.300s",
			checkpointKey, stored.Feed, expected)
	}
	feed.options.FromCut = stored.Cut
	feed.revision = row.Revision
	return feed, nil
}

// describeFeed returns ASCII text, which stored checkpoints must keep matching. It names the cluster, because a restore
// or an import can copy a checkpoint to one in which its cut has other writes.
func (f *CheckpointedFeed) describeFeed() string {
	return fmt.Sprintf("cluster=%s [%+q, %+q) partition=%d/%d as_reported=%t", f.client.GetClusterID(),
		f.keys.Start, f.keys.End, f.options.Partition.Index, max(1, f.options.Partition.Count), f.options.AsReported)
}

// Changes is Client.Changes from the checkpoint. Before the first batch, it saves the cut after which the feed starts.
// A restart therefore cannot move on to a later default start, and an earlier consumer of the key can save no more.
func (f *CheckpointedFeed) Changes(ctx context.Context) iter.Seq2[ChangeBatch, error] {
	return func(yield func(ChangeBatch, error) bool) {
		isFirst := true
		for batch, err := range f.client.Changes(ctx, f.keys, f.options) {
			if err == nil && isFirst {
				err = f.SaveCheckpoint(ctx, batch.CompletedCut)
			}
			isFirst = false
			if !yield(batch, err) || err != nil {
				return
			}
		}
	}
}

// SaveCheckpoint stores completedCut, the CompletedCut of a batch whose changes are durably processed. It returns
// ErrConditionFailed if another consumer has taken over the key. After any error, open the feed again.
func (f *CheckpointedFeed) SaveCheckpoint(ctx context.Context, completedCut uint64) error {
	value, _ := json.Marshal(checkpoint{Cut: &completedCut, Feed: f.describeFeed()}) // These types have no failing path.
	revision, err := f.client.Put(ctx, f.key, value, IfRevision(f.revision))
	if errors.Is(err, ErrConditionFailed) {
		return fmt.Errorf("another client has changed the checkpoint: %w", err)
	}
	if err != nil {
		return fmt.Errorf("save the checkpoint: %w", err)
	}
	f.options.FromCut = &completedCut
	f.revision = revision
	return nil
}
