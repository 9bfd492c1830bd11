package root

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

// A change feed that is behind needs every old cut, several times as fast as they were sealed. As a message, a cut
// repeats the bounds of each range, and the budget of a root replica would limit a feed of many cells
// (journal/feed-replay.md). Such a feed gets a cutBatch instead, and its own node builds the messages.
const (
	// A batch ends once its cuts have maxPackedPositionCount positions.
	maxPackedPositionCount = 16 << 10
	// A batch has the positions of all cells, so it serves a feed of at least 1/packedShareDivisor of them.
	packedShareDivisor = 4
)

// ListFeedCuts is ListCuts for a change feed of this node. ranges must not be nil.
func (c *Client) ListFeedCuts(
	from uint64, ranges *cutlinev1.KeyRange, timeout time.Duration, done func([]*cutlinev1.Cut, error),
) {
	cluster := c.config.GetDirectory()
	if cluster.FeatureLevel < directory.FeatureLevelPackedCutLists || !overlapsMoreCells(cluster, ranges, len(cluster.Cells)/packedShareDivisor) {
		c.ListCuts(from, ranges, timeout, done)
		return
	}
	c.listCuts(from, ranges, timeout, c.callListPackedCuts, done)
}

func (c *Client) callListPackedCuts(
	from uint64, ranges *cutlinev1.KeyRange, timeout time.Duration, done func([]*cutlinev1.Cut, error),
) {
	cluster := c.config.GetDirectory()
	buildMessages := func(body []byte) (messages []*cutlinev1.Cut, _ error) {
		batch, err := decodeCutBatch(body, nil)
		if err != nil {
			return nil, err
		}
		for _, packed := range batch.cuts {
			messages = append(messages, buildCutMessage(packed.Cut, ranges, cluster))
		}
		return messages, nil
	}
	argument := marshalMessage(&cutlinev1.WatchCutsRequest{From: from})
	header := callListPackedCuts | getSizeFlag(cluster, ranges)
	startCall(c, nil, timeout, newRead(header, argument), buildMessages, done)
}

// respondWithPackedCuts is respondWithCuts for callListPackedCuts. The header of its batch is zero.
func (m *machine) respondWithPackedCuts(incoming *request, first uint64) {
	var batch cutBatch
	positionCount := 0
	addCut := func(current *cut.Cut) bool {
		// The log reuses the memory of current, from which encodeBatch needs nothing.
		batch.cuts = append(batch.cuts, packCut(current, m.getLayout(current.Positions.Starts)))
		positionCount += len(current.Positions.Values)
		return positionCount < maxPackedPositionCount
	}
	m.respondWithList(incoming, first, addCut, func() []byte { return batch.encodeBatch(nil) })
}
