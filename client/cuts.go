package client

import (
	"context"
	"iter"
	"slices"
	"sort"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// RangePosition is the position of a range of keys in a cut.
type RangePosition struct {
	Range
	Position int64
	// Nodes is set only in Cut.Lagging. It names the nodes that now hold Start, the
	// preferred leader first.
	Nodes []string
}

// Cut is a global snapshot. It contains a write if and only if the revision of the
// write is at most the position of its key. Times are Unix microseconds.
type Cut struct {
	Number uint64
	// Watermark is the lowest position: the cut is complete through this time.
	Watermark int64
	SealedAt  int64
	// Lagging holds the ranges whose position is more than 2 s behind SealedAt. If there
	// are more than 32, adjacent ones are merged, and have the lowest of their positions.
	Lagging []RangePosition
	// Ranges holds the reported positions in key order, if they were requested.
	Ranges []RangePosition
	// Horizon is the position of all keys that are declared for transactions across cells, or 0 if there are none.
	Horizon int64
	// SnapshotRanges is Ranges with the declared keys at Horizon. Reads evaluate the cut at these positions.
	SnapshotRanges []RangePosition
}

// GetAge returns how far the position of keys is behind SealedAt.
func (c Cut) GetAge(keys RangePosition) time.Duration {
	return time.Duration(c.SealedAt-keys.Position) * time.Microsecond
}

// GetPosition returns the position at which a read evaluates key, if Ranges covers it.
func (c Cut) GetPosition(key string) (position int64, found bool) {
	ranges := c.SnapshotRanges
	if len(ranges) == 0 {
		ranges = c.Ranges
	}
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].Start > key }) - 1
	if index < 0 || !ranges[index].Contains(key) {
		return 0, false
	}
	return ranges[index].Position, true
}

func convertCut(message *cutlinev1.Cut) Cut {
	converted := Cut{
		Number: message.Number, Watermark: message.Watermark, SealedAt: message.SealedAt, Horizon: message.Horizon,
		Lagging: convertPositions(message.Lagging), Ranges: convertPositions(message.Ranges),
	}
	converted.SnapshotRanges = converted.Ranges
	if len(message.SnapshotRanges) > 0 {
		converted.SnapshotRanges = convertPositions(message.SnapshotRanges)
	}
	return converted
}

func convertPositions(messages []*cutlinev1.RangePosition) []RangePosition {
	positions := make([]RangePosition, len(messages))
	for index, message := range messages {
		positions[index] = RangePosition{Range: Between(string(message.Start), string(message.End)), Position: message.Position, Nodes: message.Nodes}
	}
	return positions
}

// CutOption modifies a request for cuts.
type CutOption func(*cutlinev1.GetCutRequest)

// WithRanges fills Cut.Ranges with the ranges that overlap keys.
func WithRanges(keys Range) CutOption {
	return func(request *cutlinev1.GetCutRequest) { request.Ranges = keys.buildMessage() }
}

func applyCutOptions(request *cutlinev1.GetCutRequest, options []CutOption) error {
	for _, option := range options {
		option(request)
	}
	return ConvertError(cutlinev1.ValidateBounds(request.Ranges.GetStart(), request.Ranges.GetEnd()))
}

func (c *Client) fetchCut(ctx context.Context, request *cutlinev1.GetCutRequest, options []CutOption) (Cut, error) {
	if err := applyCutOptions(request, options); err != nil {
		return Cut{}, err
	}
	message, err := c.fetchCutMessage(ctx, request)
	if err != nil {
		return Cut{}, err
	}
	return convertCut(message), nil
}

func (c *Client) fetchCutMessage(ctx context.Context, request *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
	message, err := callUnary[cutlinev1.Cut](ctx, c, cutlinev1.Store_GetCut_FullMethodName, request)
	if err != nil {
		return nil, err
	}
	c.observeCut(message)
	c.observeRevision(request.GetContaining().GetRevision())
	return message, nil
}

// observeCut makes later writes of c follow every position in message.
func (c *Client) observeCut(message *cutlinev1.Cut) {
	c.observeRevision(max(message.Watermark, message.Horizon))
	for _, keys := range slices.Concat(message.Ranges, message.Lagging) {
		c.observeRevision(keys.Position)
	}
}

// GetLatestCut returns the latest cut that the nearest root replica has applied, however old it is.
// ResolveSnapshot refuses a stale one.
func (c *Client) GetLatestCut(ctx context.Context, options ...CutOption) (Cut, error) {
	return c.fetchCut(ctx, &cutlinev1.GetCutRequest{}, options)
}

// GetCut waits for the cut with number. It fills in all Ranges unless WithRanges
// narrows them.
func (c *Client) GetCut(ctx context.Context, number uint64, options ...CutOption) (Cut, error) {
	return c.fetchCut(ctx, &cutlinev1.GetCutRequest{
		Selector: &cutlinev1.GetCutRequest_Number{Number: number}, Ranges: &cutlinev1.KeyRange{}}, options)
}

// FindCut waits for the first cut whose watermark is at least time, in Unix microseconds.
func (c *Client) FindCut(ctx context.Context, time int64, options ...CutOption) (Cut, error) {
	return c.fetchCut(ctx, &cutlinev1.GetCutRequest{
		Selector: &cutlinev1.GetCutRequest_CompleteThrough{CompleteThrough: time}}, options)
}

// FindCutSealedBy returns the newest cut that was sealed at or before time, in Unix
// microseconds.
func (c *Client) FindCutSealedBy(ctx context.Context, time int64, options ...CutOption) (Cut, error) {
	return c.fetchCut(ctx, &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_SealedBy{SealedBy: time}}, options)
}

// WaitForCut waits for the first cut that contains the write of key at revision.
func (c *Client) WaitForCut(ctx context.Context, key string, revision int64, options ...CutOption) (Cut, error) {
	write := &cutlinev1.WriteReference{Key: []byte(key), Revision: revision}
	if failure := cutlinev1.ValidateKey(write.Key); failure != nil {
		return Cut{}, ConvertError(failure)
	}
	return c.fetchCut(ctx, &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Containing{Containing: write}}, options)
}

// WatchCuts yields consecutive cuts, starting with number from, or with the latest
// if from is 0. It resumes after failures. It ends with ErrRefused when ctx ends, or
// when no cut has arrived for Config.Timeout.
func (c *Client) WatchCuts(ctx context.Context, from uint64, options ...CutOption) iter.Seq2[Cut, error] {
	return func(yield func(Cut, error) bool) {
		var settings cutlinev1.GetCutRequest
		if err := applyCutOptions(&settings, options); err != nil {
			yield(Cut{}, err)
			return
		}
		request := &cutlinev1.WatchCutsRequest{From: from, Ranges: settings.Ranges}
		if err := c.readCuts(ctx, request, func(message *cutlinev1.Cut) bool { return yield(convertCut(message), nil) }); err != nil {
			yield(Cut{}, err)
		}
	}
}

// readCuts passes the cuts of request, which it modifies, to visit until that returns false.
func (c *Client) readCuts(ctx context.Context, request *cutlinev1.WatchCutsRequest, visit func(*cutlinev1.Cut) bool) error {
	return readStream(ctx, c, streamHandler[cutlinev1.Cut]{
		open: func(ctx context.Context, channel *grpc.ClientConn, _ time.Duration) (grpc.ServerStreamingClient[cutlinev1.Cut], error) {
			return cutlinev1.NewStoreClient(channel).WatchCuts(ctx, request)
		},
		handleResponse: func(message *cutlinev1.Cut) (isProgress, isLast bool) {
			c.observeCut(message)
			request.From = message.Number + 1
			return true, !visit(message)
		},
	})
}
