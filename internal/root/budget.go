package root

import (
	"sync"
	"time"

	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// A budget saves its unused share for at most maxBurstDuration.
	maxBurstDuration = 250 * time.Millisecond
	// maxBudgetDelay bounds the time for which past charges keep a budget exhausted.
	maxBudgetDelay = time.Second
	// maxTaskCost bounds the measured cost of one task, which includes any pause of the process.
	maxTaskCost = 20 * time.Millisecond
)

// cpuBudget is a token bucket of CPU time. It is safe for concurrent use.
type cpuBudget struct {
	clock clock.Clock
	// coreShare is the CPU time that is added per unit of elapsed time.
	coreShare float64

	mutex sync.Mutex
	// availableAt is the elapsed time at which all charges are paid, plus maxBurstDuration.
	availableAt time.Duration
}

// getCoreShare returns the share of each budget on a node with coreCount cores.
func getCoreShare(coreCount int) float64 { return min(0.1+0.2*float64(max(coreCount, 1)-1), 2) }

// getDelay returns the time until the budget is no longer exhausted, or 0.
func (b *cpuBudget) getDelay() time.Duration {
	now := b.clock.GetElapsed()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(0, b.availableAt-maxBurstDuration-now)
}

func (b *cpuBudget) chargeCost(cost time.Duration) {
	now := b.clock.GetElapsed()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.availableAt = min(max(b.availableAt, now)+time.Duration(float64(cost)/b.coreShare), now+maxBurstDuration+maxBudgetDelay)
}

// meteredExecutor charges the duration of each task from Post to all of budgets. That is
// elapsed time, so tasks cost more while they compete for a core.
type meteredExecutor struct {
	executor.Executor
	clock   clock.Clock
	budgets []*cpuBudget
}

// Post implements executor.Executor.
func (e *meteredExecutor) Post(task func()) {
	e.Executor.Post(func() {
		startedAt := e.clock.GetElapsed()
		task()
		cost := min(e.clock.GetElapsed()-startedAt, maxTaskCost)
		for _, budget := range e.budgets {
			budget.chargeCost(cost)
		}
	})
}
