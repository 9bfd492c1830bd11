package flow

import "cmp"

const (
	// MaxClientBytes is the highest limit of each use of memory by clients.
	MaxClientBytes = 256 << 20
	// minUseBytes stays available to each use, so that a node with full tables still serves reads and deletes.
	minUseBytes = 32 << 20
	// The total may exceed the budget of the data by 1/workingDivisor of the memory outside that budget. The remainder is
	// for garbage, stacks and caches.
	workingDivisor = 4
)

// NodeMemory is the upper part of the Account tree of a node. While Total is exceeded, each use has its lowest limit,
// cells flush early, leaders refuse writes until their flush, and followers that wait for a flush drop appends.
type NodeMemory struct {
	// Total is the parent of all other accounts.
	Total *Account
	// Data holds tables, unflushed history and retry results. Its limit is the memory budget.
	Data *Account
	// RetainedLog holds the Raft entries that a checkpoint covers, which only lagging replicas need. Log holds the others,
	// and the unsynced records of the WAL.
	Log, RetainedLog *Account
	// Requests and PeerQueues count what Admission and the transport bound.
	Requests, PeerQueues *Account

	// The following accounts have a share for each principal or connection.

	// UnaryInput and FrameInput hold requests at their announced length.
	UnaryInput, FrameInput *Account
	// StreamInput and ExcessInput hold other input as it arrives. A refusal closes its connection, so their limit is fixed.
	StreamInput, ExcessInput *Account
	// OpenStreams holds a fixed size for each streaming gRPC call.
	OpenStreams *Account
	// These hold unsent responses.
	UnaryResponses, ScanResponses, FeedResponses, FrameResponses *Account
	// WaitingScans and WaitingFeeds hold the rows that wait for a rate limit.
	WaitingScans, WaitingFeeds *Account
}

// NewNodeMemory returns accounts without a budget and without a limit of their total.
func NewNodeMemory() *NodeMemory {
	total := NewAccount(Unlimited)
	newFixed := func(limitBytes int64) *Account { return total.NewChild(limitBytes, limitBytes) }
	newShrinking := func() *Account { return total.NewChild(minUseBytes, MaxClientBytes) }
	return &NodeMemory{
		Total: total, Data: newFixed(Unlimited),
		Log: newFixed(Unlimited), RetainedLog: total.NewChild(minUseBytes, Unlimited),
		Requests: newFixed(Unlimited), PeerQueues: newFixed(Unlimited),
		UnaryInput: newShrinking(), FrameInput: newShrinking(),
		StreamInput: newFixed(MaxClientBytes), ExcessInput: newFixed(MaxClientBytes), OpenStreams: newFixed(MaxClientBytes),
		UnaryResponses: newShrinking(), ScanResponses: newShrinking(), FeedResponses: newShrinking(), FrameResponses: newShrinking(),
		WaitingScans: newShrinking(), WaitingFeeds: newShrinking(),
	}
}

// NewUse returns a further child of Total, whose limit falls below maxBytes while the node has little free memory.
func (m *NodeMemory) NewUse(maxBytes int64) *Account { return m.Total.NewChild(minUseBytes, maxBytes) }

// GetInputBytes returns the size of the received requests that are not yet admitted, or belong to gRPC calls.
func (m *NodeMemory) GetInputBytes() int64 {
	return sumHeldBytes(m.UnaryInput, m.FrameInput, m.StreamInput, m.ExcessInput, m.OpenStreams)
}

// GetResponseBytes returns the size of all unsent responses.
func (m *NodeMemory) GetResponseBytes() int64 {
	return sumHeldBytes(m.UnaryResponses, m.ScanResponses, m.FeedResponses, m.FrameResponses)
}

func sumHeldBytes(accounts ...*Account) (totalBytes int64) {
	for _, account := range accounts {
		totalBytes += account.GetHeldBytes()
	}
	return totalBytes
}

// SetLimits divides processBytes, of which the data may take budgetBytes. It may be called at any time. 0 is no limit.
func (m *NodeMemory) SetLimits(processBytes, budgetBytes int64) {
	m.Data.setLimit(cmp.Or(budgetBytes, Unlimited))
	if processBytes == 0 {
		m.Total.setLimit(Unlimited)
	} else {
		m.Total.setLimit(budgetBytes + (processBytes-budgetBytes)/workingDivisor)
	}
}

// SetTotalLimit is SetLimits for a process without data, such as a proxy.
func (m *NodeMemory) SetTotalLimit(limitBytes int64) { m.Total.setLimit(limitBytes) }

// GetBudgetBytes returns the limit of Data, or 0 if it has none.
func (m *NodeMemory) GetBudgetBytes() int64 {
	if budgetBytes := m.Data.GetLimitBytes(); budgetBytes != Unlimited {
		return budgetBytes
	}
	return 0
}
