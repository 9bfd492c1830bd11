package proxy

import (
	"context"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

// All limits are children of one flow.Account, which may hold 1/accountDivisor of the memory of the process. The remainder
// is for garbage, goroutines, the decoded copy of each message, and the minimum of each use.
//
// A use may hold half of what the other uses leave, and one connection half of its use. With 1 GiB, the account has
// 512 MiB. If slow scans take 256 MiB, watches then get 128 MiB, and unary calls 64 MiB.
const (
	accountDivisor = 2
	// minUseBytes stays available to each use, so that a flood of one kind of call does not stop the others.
	minUseBytes = 16 << 20
)

// These are the limits of a proxy with enough memory.
const (
	// maxRequestBytes bounds the requests of running unary calls, each of which also counts as 4 KiB.
	maxRequestBytes = 128 << 20
	// maxResponseBytes bounds the unsent responses of unary calls, and those of feeds and watches.
	maxResponseBytes = 128 << 20
	// maxScanResponseBytes lets one connection have two unsent pages in each slot.
	maxScanResponseBytes = 512 << 20
	// maxOpenWatchBytes bounds the watches of all streams. Each counts as its request and watchOverheadBytes.
	maxOpenWatchBytes  = 256 << 20
	watchOverheadBytes = 12 << 10
	// maxWatchUpdateBytes bounds the updates that wait for their stream. An empty queue accepts one until the total is
	// maxFirstUpdateBytes. Unread streams hold at most maxWatchUpdateBytes plus maxResponseBytes, so they block no other.
	maxWatchUpdateBytes = 64 << 20
	maxFirstUpdateBytes = 256 << 20
	// maxSlotCount bounds the calls of each slotSet. Each counts as slotBytes: a scan or a feed may hold a flow-control
	// window from its node, and a batch as many bytes of results.
	maxSlotCount = 64
	slotBytes    = cutlinev1.StreamWindowBytes
)

// These limits do not shrink, because a refusal would end a connection or keep a caller from holding a lock.
const (
	// maxStreamInputBytes bounds the requests of streams that are not yet processed.
	maxStreamInputBytes = 64 << 20
	// maxOpenStreamBytes permits 8,192 streams, because each counts as 4 KiB.
	maxOpenStreamBytes = 32 << 20
	// maxOutstandingCount bounds the unfinished operations on keys.
	maxOutstandingCount = 16384
)

const (
	// slotTimeout lets a burst of short calls take turns.
	slotTimeout      = 500 * time.Millisecond
	slotPollInterval = 2 * time.Millisecond
	// retryDelay is the retry_after_ms of the refusals of this package.
	retryDelay = 100 * time.Millisecond
)

func newMemoryAccounts() *flow.NodeMemory {
	memory := flow.NewNodeMemory()
	memory.StreamInput = memory.Total.NewChild(maxStreamInputBytes, maxStreamInputBytes)
	memory.OpenStreams = memory.Total.NewChild(maxOpenStreamBytes, maxOpenStreamBytes)
	memory.UnaryInput = memory.Total.NewChild(minUseBytes, maxRequestBytes)
	memory.UnaryResponses = memory.Total.NewChild(minUseBytes, maxResponseBytes)
	memory.ScanResponses = memory.Total.NewChild(minUseBytes, maxScanResponseBytes)
	memory.FeedResponses = memory.Total.NewChild(minUseBytes, maxResponseBytes)
	return memory
}

// SetMemoryLimit fits the limits of s to a process that may use processBytes. It may be called at any time. After a
// decrease, running calls keep their memory.
func (s *Server) SetMemoryLimit(processBytes int64) {
	s.memory.SetTotalLimit(processBytes / accountDivisor)
}

// slotSet bounds the running calls of one kind.
type slotSet struct {
	description string
	// running holds one value for each call. It orders the waiting calls while the proxy has enough memory.
	running chan struct{}
	account *flow.Account
}

func newSlotSet(description string, total *flow.Account) slotSet {
	return slotSet{
		description: description, running: make(chan struct{}, maxSlotCount), account: total.NewChild(minUseBytes, maxSlotCount*slotBytes),
	}
}

// runInSlot calls run once fewer than maxSlotCount others are running and slotBytes are free, or fails after slotTimeout.
func (s slotSet) runInSlot(ctx context.Context, run func() error) error {
	ctx, cancel := context.WithTimeout(ctx, slotTimeout)
	defer cancel()
	select {
	case s.running <- struct{}{}:
		defer func() { <-s.running }()
	case <-ctx.Done():
		return s.newRefusal()
	}
	for !s.account.ReserveBytes(slotBytes, flow.HalfShare) {
		if ctx.Err() != nil {
			return s.newRefusal()
		}
		time.Sleep(slotPollInterval)
	}
	defer s.account.AddBytes(-slotBytes)
	return run()
}

func (s slotSet) newRefusal() error {
	return newLimitError(s.account.GetLimitBytes()/slotBytes, s.description)
}

func newLimitError(limit int64, description string) *cutlinev1.Error {
	failure := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, "the proxy has reached its limit of %d %s", limit, description)
	failure.RetryAfterMs = uint32(retryDelay.Milliseconds())
	return failure
}
