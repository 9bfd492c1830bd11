package proxy

import (
	"context"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

// One connection gets at most half of each number of bytes; see flow.Account.
const (
	// maxRequestBytes bounds the requests of running unary calls, each of which also counts as 4 KiB.
	maxRequestBytes = 128 << 20
	// maxResponseBytes bounds the unsent responses of unary calls, and those of feeds and watches.
	maxResponseBytes = 128 << 20
	// maxStreamInputBytes bounds the requests of streams that are not yet processed.
	maxStreamInputBytes = 64 << 20
	// maxOpenStreamBytes permits 8,192 streams, because each counts as 4 KiB.
	maxOpenStreamBytes = 32 << 20
)

const (
	// maxOutstandingCount bounds the unfinished operations on keys.
	maxOutstandingCount = 16384
	// maxOpenWatchBytes bounds the watches of all streams. Each counts as its request and watchOverheadBytes.
	maxOpenWatchBytes  = 256 << 20
	watchOverheadBytes = 12 << 10
	// maxWatchUpdateBytes bounds the updates that wait for their stream. An empty queue accepts one until the total is
	// maxFirstUpdateBytes. Unread streams hold at most maxWatchUpdateBytes plus maxResponseBytes, so they block no other.
	maxWatchUpdateBytes = 64 << 20
	maxFirstUpdateBytes = 256 << 20
	// maxSlotCount bounds the calls of each slotSet. A scan or a feed may hold a flow-control window of 4 MiB from its
	// node, and a batch as many bytes of results.
	maxSlotCount = 64
	// slotTimeout lets a burst of short calls take turns.
	slotTimeout = 500 * time.Millisecond
	// retryDelay is the retry_after_ms of the refusals of this package.
	retryDelay = 100 * time.Millisecond
)

func newMemoryAccounts() *flow.NodeMemory {
	memory := flow.NewNodeMemory()
	newUse := func(limitBytes int64) *flow.Account { return memory.Total.NewChild(limitBytes, limitBytes) }
	memory.UnaryInput = newUse(maxRequestBytes)
	memory.StreamInput = newUse(maxStreamInputBytes)
	memory.OpenStreams = newUse(maxOpenStreamBytes)
	memory.UnaryResponses = newUse(maxResponseBytes)
	memory.ScanResponses = newUse(flow.Unlimited) // maxSlotCount bounds them.
	memory.FeedResponses = newUse(maxResponseBytes)
	return memory
}

// slotSet bounds the running calls of one kind.
type slotSet struct {
	description string
	// running holds one value for each call.
	running chan struct{}
}

func newSlotSet(description string) slotSet {
	return slotSet{description: description, running: make(chan struct{}, maxSlotCount)}
}

// runInSlot calls run once fewer than maxSlotCount others are running, or fails after slotTimeout.
func (s slotSet) runInSlot(ctx context.Context, run func() error) error {
	ctx, cancel := context.WithTimeout(ctx, slotTimeout)
	defer cancel()
	select {
	case s.running <- struct{}{}:
		defer func() { <-s.running }()
		return run()
	case <-ctx.Done():
		return newLimitError(maxSlotCount, s.description)
	}
}

func newLimitError(limit int, description string) *cutlinev1.Error {
	failure := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, "the proxy has reached its limit of %d %s", limit, description)
	failure.RetryAfterMs = uint32(retryDelay.Milliseconds())
	return failure
}
