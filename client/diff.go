package client

import (
	"context"
	"iter"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Difference is a key that exists in only one of two snapshots, or whose rows differ in their value, in their lease
// or in whether they have a TTL.
type Difference struct {
	Key string
	// Previous is the row in the snapshot "from", and Row that in the snapshot "to". nil stands for an absent key.
	Previous, Row *Row
}

func convertDifference(message *cutlinev1.Difference) Difference {
	difference := Difference{Key: string(message.GetKey())}
	if previous := message.GetPrevious(); previous != nil {
		difference.Previous = new(convertRow(difference.Key, previous))
	}
	if row := message.GetRow(); row != nil {
		difference.Row = new(convertRow(difference.Key, row))
	}
	return difference
}

// Diff yields the keys that differ between the snapshots from and to, in key order. Either may be the earlier one, and
// only to may be LatestCut. Where the history between them is retained, its cost follows the changes; elsewhere the
// replicas compare all rows. It resumes, pins its snapshots and ends like Scan.
func (c *Client) Diff(
	ctx context.Context, keys Range, from, to Snapshot, options ...ReadOption,
) iter.Seq2[Difference, error] {
	return func(yield func(Difference, error) bool) {
		if err := c.readDifferences(ctx, keys, from, to, collectReadOptions(options), yield); err != nil {
			yield(Difference{}, err)
		}
	}
}

func (c *Client) readDifferences(
	ctx context.Context, keys Range, from, to Snapshot, settings readSettings, yield func(Difference, error) bool,
) error {
	if settings.hasRangeOptions() {
		return newRangeOptionError()
	}
	scan, err := settings.buildScanRequest(keys, to)
	if err != nil {
		return err
	}
	request := &cutlinev1.DiffRequest{
		Range: scan.Range, From: from.buildMessage(), To: scan.Snapshot, Replica: scan.Replica,
	}
	return c.readDiff(ctx, request, settings, func(response *cutlinev1.DiffResponse) bool {
		for _, difference := range response.Differences {
			if !yield(convertDifference(difference), nil) {
				return false
			}
		}
		return true
	})
}

// readDiff passes the responses of request, which it modifies, to visit until that returns false. Only the last one
// has no NextKey.
func (c *Client) readDiff(
	ctx context.Context, request *cutlinev1.DiffRequest, settings readSettings, visit func(*cutlinev1.DiffResponse) bool,
) error {
	keys := Between(string(request.Range.Start), string(request.Range.End))
	pins := c.newScanPins(settings)
	defer pins.releasePins()
	byteCount, isStopped := 0, false
	handler := streamHandler[cutlinev1.DiffResponse]{
		open: func(
			ctx context.Context, channel *grpc.ClientConn, timeout time.Duration,
		) (grpc.ServerStreamingClient[cutlinev1.DiffResponse], error) {
			request.TimeoutMs = convertTimeout(timeout)
			return cutlinev1.NewRangesClient(channel).Diff(ctx, request)
		},
		handleResponse: func(response *cutlinev1.DiffResponse) (isProgress, isLast bool) {
			request.From = response.From
			request.To = response.To
			request.Range.Start = response.NextKey
			pins.keepSnapshots(keys, response.From, response.To)
			byteCount += response.SizeVT()
			isPartEnd := len(response.NextKey) == 0
			if isPartEnd && string(request.Range.End) != keys.End {
				response.NextKey = request.Range.End
			}
			isStopped = !visit(response)
			return true, isStopped || isPartEnd
		},
	}
	hasRemainder, err := readUntilLarge(ctx, c, handler, func() bool { return byteCount >= minLargeScanBytes })
	if !hasRemainder {
		return err
	}
	for part := range c.locateParts(ctx, Between(string(request.Range.Start), keys.End), request.Replica) {
		request.Range = part.keys.buildMessage()
		if err := readFromSource(ctx, c, part, handler); err != nil || isStopped {
			return err
		}
	}
	return nil
}
