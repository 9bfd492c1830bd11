package client

import (
	"cmp"
	"context"
	"iter"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Change is one write. The Row of a delete has no Value.
type Change struct {
	Row
	Deleted bool
	// Expired marks a delete by the TTL of the key, or by the expiry of its lease.
	Expired bool
	// Principal is the name of the writer, or empty if the write was not authenticated.
	Principal string
	// RestoredBy is the name of the principal whose restore stored the row, or empty. Principal is then the original
	// writer, if an administrator of all keys has restored the row.
	RestoredBy string
	// Cut is the first cut that contains the write. Only Client.Changes sets it.
	Cut uint64
	// Previous is the row that the write replaced, if WatchOptions.WithPrevious is set and the key existed.
	Previous *Row
}

// IsCollectedDelete reports whether c, from Client.History, stands for a delete that is no longer retained.
// The key was absent at c.Revision. The revision and the principal of the delete are unknown.
func (c *Change) IsCollectedDelete() bool { return c.Deleted && c.Version == 0 }

// appendChanges also makes later writes of c follow the changes.
func (c *Client) appendChanges(changes []Change, messages []*cutlinev1.Change, cut uint64) []Change {
	var highestRevision int64
	for _, message := range messages {
		highestRevision = max(highestRevision, message.Revision)
	}
	c.observeRevision(highestRevision)
	return convertChanges(changes, messages, cut)
}

// convertChanges appends messages, which belong to cut, to changes.
func convertChanges(changes []Change, messages []*cutlinev1.Change, cut uint64) []Change {
	for _, message := range messages {
		change := Change{Deleted: message.Deleted, Expired: message.Expired, Principal: message.Principal, RestoredBy: message.RestoredBy, Cut: cut}
		change.Row = Row{
			Key: string(message.Key), Value: message.Value, Revision: message.Revision,
			CreateRevision: message.CreateRevision, Version: message.Version, SourceRevision: message.SourceRevision,
			ExpiresAt: message.ExpiresAt, Lease: LeaseID(message.Lease),
		}
		if message.Previous != nil {
			change.Previous = new(convertRow(change.Key, message.Previous))
		}
		changes = append(changes, change)
	}
	return changes
}

// ChangesOptions selects the cuts of Client.Changes.
type ChangesOptions struct {
	// The feed starts with the cut after FromCut, by default the latest cut. 0 starts with the first write.
	FromCut *uint64
	// ToCut is the last cut. By default the feed does not end.
	ToCut *uint64
	// ResumeToken continues an earlier feed of the same range, and overrides FromCut.
	ResumeToken []byte
	// Replica is the name of the node whose replicas must answer.
	Replica string
	// AsReported ends each cut at its reported positions; see Snapshot.AsReported.
	AsReported bool
	// Partition limits the feed to a share of its keys.
	Partition Partition
}

func (o ChangesOptions) buildRequest(keys Range) *cutlinev1.ChangesRequest {
	request := &cutlinev1.ChangesRequest{
		Range: keys.buildMessage(), FromCut: o.FromCut, ToCut: o.ToCut, ResumeToken: o.ResumeToken, Replica: o.Replica,
		AsReported: o.AsReported,
	}
	if o.Partition != (Partition{}) {
		request.Partition = &cutlinev1.FeedPartition{Index: o.Partition.Index, Count: o.Partition.Count}
	}
	return request
}

// Partition is one of Count disjoint shares of the keys, which are selected by a hash. Index is from 0 to Count - 1.
// The zero value has all keys.
type Partition struct {
	Index, Count uint32
}

// ChangeBatch is a part of the change feed.
type ChangeBatch struct {
	Changes []Change
	// CompletedCut marks the end of every cut through it. Changes may end with a part of the next cut.
	CompletedCut uint64
	// Incomplete is set once a part of the cut after CompletedCut has been delivered, also before a resumption.
	Incomplete bool
	// ResumeToken continues the feed after this batch.
	ResumeToken []byte
}

// Changes yields the writes to keys, ordered by cut, revision and key. The first batch has no
// changes, and tells where the feed starts. After a failure it resumes without repeating or
// omitting a write. It ends with ErrExpired if the next cut is no longer retained, and with
// ErrRefused when ctx ends or nothing has arrived for Config.Timeout.
func (c *Client) Changes(ctx context.Context, keys Range, options ChangesOptions) iter.Seq2[ChangeBatch, error] {
	return func(yield func(ChangeBatch, error) bool) {
		read := changeRead{client: c, request: options.buildRequest(keys), visit: func(response *cutlinev1.ChangesResponse) bool {
			return yield(convertChangeBatch(response, c.appendChanges), nil)
		}}
		if err := read.readChanges(ctx, keys); err != nil {
			yield(ChangeBatch{}, err)
		}
	}
}

// changeRead is one iteration of Client.Changes, across all its streams.
type changeRead struct {
	client  *Client
	request *cutlinev1.ChangesRequest
	visit   func(*cutlinev1.ChangesResponse) bool

	completedCut uint64
	// changeCount estimates the changes that nodes have read, which include those of the other partitions.
	changeCount                                uint64
	hasYielded, isResuming, isPartitionIgnored bool
}

// readChanges continues a large feed with a last cut on a node that has replicas of keys. A node in another region
// gets only one page of each cell per round trip, which also holds the other partitions.
func (r *changeRead) readChanges(ctx context.Context, keys Range) error {
	request := r.request
	invalidBounds := cutlinev1.ValidateBounds(request.Range.Start, request.Range.End)
	if err := ConvertError(cmp.Or(invalidBounds, request.Partition.Validate())); err != nil {
		return err
	}
	handler := streamHandler[cutlinev1.ChangesResponse]{
		hasHeartbeats: true, open: r.openStream, handleResponse: r.handleResponse,
	}
	hasRemainder, err := readUntilLarge(ctx, r.client, handler, func() bool {
		return request.ToCut != nil && r.changeCount >= minLargeFeedChangeCount
	})
	if err == nil && hasRemainder {
		err = readFromSource(ctx, r.client, r.client.selectFeedNode(ctx, keys, request.Replica), handler)
	}
	if r.isPartitionIgnored {
		return ConvertError(newUnavailable("the node runs a release without partitions of feeds; upgrade all nodes"))
	}
	return err
}

// selectFeedNode returns a node with a replica of keys, weighted by their number. It returns the gateway if that has one.
func (c *Client) selectFeedNode(ctx context.Context, keys Range, replicaName string) readPart {
	located := c.fetchLocations(ctx, keys, replicaName)
	var addresses []string
	for _, location := range located.GetCells() {
		if len(location.Endpoints) == 0 {
			return readPart{keys: keys}
		}
		addresses = append(addresses, location.Endpoints...)
	}
	return readPart{keys, c.replicaNodes.selectAddress(addresses, c.getElapsed()), located.GetClusterId()}
}

func (r *changeRead) openStream(
	ctx context.Context, channel *grpc.ClientConn, _ time.Duration,
) (grpc.ServerStreamingClient[cutlinev1.ChangesResponse], error) {
	r.isResuming = r.hasYielded
	return cutlinev1.NewFeedClient(channel).Changes(ctx, r.request)
}

func (r *changeRead) handleResponse(response *cutlinev1.ChangesResponse) (isProgress, isLast bool) {
	if r.request.Partition != nil && response.Partition == nil {
		r.isPartitionIgnored = true
		return false, true
	}
	// A heartbeat keeps this attempt alive. As progress, it would let retries continue without end.
	isHeartbeat := r.hasYielded && len(response.Cuts) == 0 && response.CompletedCut == r.completedCut
	if r.isResuming || isHeartbeat {
		r.isResuming = false
		return false, false
	}
	r.hasYielded = true
	r.completedCut = response.CompletedCut
	r.request.ResumeToken = response.ResumeToken
	for _, part := range response.Cuts {
		r.changeCount += uint64(len(part.Changes)) * uint64(max(r.request.Partition.GetCount(), 1))
	}
	return true, !r.visit(response) || r.request.ToCut != nil && response.CompletedCut == *r.request.ToCut
}

func convertChangeBatch(response *cutlinev1.ChangesResponse, appendChanges func([]Change, []*cutlinev1.Change, uint64) []Change) ChangeBatch {
	changeCount := 0
	for _, part := range response.Cuts {
		changeCount += len(part.Changes)
	}
	batch := ChangeBatch{Changes: make([]Change, 0, changeCount), CompletedCut: response.CompletedCut, ResumeToken: response.ResumeToken}
	batch.Incomplete = response.Incomplete
	for _, part := range response.Cuts {
		batch.Changes = appendChanges(batch.Changes, part.Changes, part.Cut)
	}
	return batch
}

// History yields the retained versions of key, deletes included, oldest first. They include every
// retained write that was acknowledged before the call. An error ends the iteration.
func (c *Client) History(ctx context.Context, key string, options ...ReadOption) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		settings := collectReadOptions(options)
		request := &cutlinev1.HistoryRequest{Key: []byte(key), Replica: settings.replica}
		err := ConvertError(cutlinev1.ValidateKey(request.Key))
		if settings.snapshot != nil {
			err = newInvalidError("AtSnapshot applies only to Get")
		} else if settings.hasRangeOptions() {
			err = newRangeOptionError()
		}
		if err == nil {
			err = c.readHistory(ctx, request, func(response *cutlinev1.HistoryResponse) bool {
				for _, change := range c.appendChanges(nil, response.Changes, 0) {
					if !yield(change, nil) {
						return false
					}
				}
				return true
			})
		}
		if err != nil {
			yield(Change{}, err)
		}
	}
}

// readHistory passes the responses of request, which it modifies, to visit until that returns false.
func (c *Client) readHistory(ctx context.Context, request *cutlinev1.HistoryRequest, visit func(*cutlinev1.HistoryResponse) bool) error {
	return readStream(ctx, c, streamHandler[cutlinev1.HistoryResponse]{
		open: func(ctx context.Context, channel *grpc.ClientConn, _ time.Duration) (grpc.ServerStreamingClient[cutlinev1.HistoryResponse], error) {
			return cutlinev1.NewFeedClient(channel).History(ctx, request)
		},
		handleResponse: func(response *cutlinev1.HistoryResponse) (isProgress, isLast bool) {
			if changeCount := len(response.Changes); changeCount > 0 {
				last := response.Changes[changeCount-1]
				request.AfterRevision, request.KeyExisted = last.Revision, new(!last.Deleted)
			}
			return true, !visit(response) || response.Complete
		},
	})
}
