package replica

import (
	"sync/atomic"

	"github.com/muralto/cutline/internal/consensus/multiraft"
)

const (
	// Between ticks, a replica publishes its unflushed history in steps of unflushedStepBytes.
	unflushedStepBytes = 256 << 10
	// Apply pauses above pauseBacklogFactor times the backlog at which a leader refuses writes.
	pauseBacklogFactor = 2
	// Memory pressure starts no flush while the unflushed history of the node is below 1/minReclaimDivisor of
	// its budget. A node whose tables fill the budget would otherwise write a file in each tick.
	minReclaimDivisor = 128
	// The cached indexes of history files take at most 1/indexCacheBudgetDivisor of the budget, or minIndexCacheBytes.
	indexCacheBudgetDivisor = 16
	minIndexCacheBytes      = 64 << 20
	// The sorted changes of replays take at most 1/replayBudgetDivisor of the budget, within these bounds.
	replayBudgetDivisor  = 16
	minReplayBufferBytes = 32 << 20
	maxReplayBufferBytes = 256 << 20
	// The free pages of the arena that stay resident take at most 1/idlePageDivisor of the free memory.
	idlePageDivisor = 4
)

// memoryAccount holds sums over the started replicas of a node.
type memoryAccount struct {
	// totalBytes includes the unflushed history as of the last tick of each replica.
	totalBytes, unflushedBytes atomic.Int64
}

// ResizeCaches applies the present limits of Config.Accounts to the memory that no account counts.
func (m *Manager) ResizeCaches() {
	m.indexCache.SetLimit(max(minIndexCacheBytes, m.config.Accounts.GetBudgetBytes()/indexCacheBudgetDivisor))
	replayBytes := min(max(minReplayBufferBytes, m.config.Accounts.GetBudgetBytes()/replayBudgetDivisor), maxReplayBufferBytes)
	m.replayBuffer.Resize(replayBytes, m.config.Clock.GetElapsed())
	m.memory.LimitIdleBytes(m.config.Accounts.Total.GetFreeBytes() / idlePageDivisor)
}

func (r *replica) publishMemoryBytes() {
	unflushedBytes, totalBytes := 0, int64(0)
	if !r.isClosed.Load() {
		r.publishSize()
		unflushedBytes = r.history.GetUnflushedBytes()
		totalBytes = r.cell.GetMemoryBytes() + r.split.getMemoryBytes() + int64(unflushedBytes)
		totalBytes += r.history.GetVersionIndexBytes()
	}
	r.publishUnflushedBytes(unflushedBytes)
	r.manager.memoryAccount.totalBytes.Add(totalBytes - r.memoryBytes.Swap(totalBytes))
}

// publishUnflushedGrowth follows each entry, because a replica that catches up can apply gigabytes between two ticks.
func (r *replica) publishUnflushedGrowth() {
	if unflushedBytes := r.history.GetUnflushedBytes(); unflushedBytes >= r.accountedUnflushedBytes+unflushedStepBytes {
		r.publishUnflushedBytes(unflushedBytes)
	}
}

func (r *replica) publishUnflushedBytes(unflushedBytes int) {
	r.manager.memoryAccount.unflushedBytes.Add(int64(unflushedBytes - r.accountedUnflushedBytes))
	r.accountedUnflushedBytes = unflushedBytes
}

// HasFlushBacklog implements multiraft.PausableMachine. The replica's own flush always ends the backlog, so it
// never waits for another cell.
func (r *replica) HasFlushBacklog() bool {
	return r.history.GetUnflushedBytes() > max(minBacklogBytes, pauseBacklogFactor*r.getBacklogLimit()) ||
		r.HasBacklogAboveBudget(multiraft.BacklogBudgetPercent, 0)
}

// IsRefusingForBacklog implements multiraft.PausableMachine.
func (r *replica) IsRefusingForBacklog() bool {
	return r.history.GetUnflushedBytes() > r.getBacklogLimit()
}

// HasBacklogAboveBudget implements multiraft.PausableMachine.
func (r *replica) HasBacklogAboveBudget(percent, allowanceBytes int) bool {
	budget := r.config.Accounts.GetBudgetBytes()
	return budget > 0 && r.history.GetUnflushedBytes() > minBacklogBytes &&
		r.manager.memoryAccount.unflushedBytes.Load() > budget*int64(percent)/100+int64(allowanceBytes)
}

// needsFlushForBudget reports whether the unflushed history of the node exceeds its free budget or the free
// memory of the node, and this replica has at least the mean share of it.
func (r *replica) needsFlushForBudget() bool {
	account, budget := &r.manager.memoryAccount, r.config.Accounts.GetBudgetBytes()
	freeBytes := min(budget-account.totalBytes.Load(), r.config.Accounts.Total.GetFreeBytes())
	nodeBytes := account.unflushedBytes.Load()
	if budget == 0 || nodeBytes <= max(freeBytes, budget/minReclaimDivisor) {
		return false
	}
	replicaCount := len(r.manager.registry.Load().sorted)
	return int64(r.history.GetUnflushedBytes())*int64(replicaCount) >= nodeBytes
}
