package server

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/server/heap"
)

const (
	// The budget of the data is defaultBudgetPercent of the available memory, and --memory-budget raises it to at most
	// maxBudgetPercent. The remainder is for logs, queues and garbage.
	defaultBudgetPercent = 60
	maxBudgetPercent     = 80
	// A small --memory-budget leaves the process at least minOverheadBytes beside its data.
	minOverheadBytes = 256 << 20
	// memoryCheckInterval is the period at which the limits are read again. Kubernetes and systemd change them at run time.
	memoryCheckInterval = time.Second
)

// divideMemory returns the limits for availableBytes. requestedBytes is --memory-budget, or 0.
func divideMemory(availableBytes, requestedBytes int64) heap.Limits {
	limits := heap.Limits{MachineBytes: availableBytes, ProcessBytes: availableBytes, BudgetBytes: availableBytes / 100 * defaultBudgetPercent}
	if requestedBytes > 0 {
		limits.BudgetBytes = min(requestedBytes, availableBytes/100*maxBudgetPercent)
		limits.ProcessBytes = min(availableBytes, max(limits.BudgetBytes/defaultBudgetPercent*100, limits.BudgetBytes+minOverheadBytes))
	}
	return limits
}

// memoryLimiter applies the memory of the machine or of the control group to the accounts of a node and to the heap.
type memoryLimiter struct {
	memory            *flow.NodeMemory
	requestedBytes    int64
	getAvailableBytes func() (int64, error)
	setHeapLimits     func(heap.Limits)
	logger            *slog.Logger
	applied           heap.Limits
}

func (l *memoryLimiter) updateLimits() error {
	availableBytes, err := l.getAvailableBytes()
	if err != nil {
		return fmt.Errorf("measure the memory: %w", err)
	}
	limits := divideMemory(availableBytes, l.requestedBytes)
	if limits == l.applied {
		return nil
	}
	l.memory.SetLimits(limits.ProcessBytes, limits.BudgetBytes)
	l.setHeapLimits(limits)
	logger := l.logger.With("available_bytes", availableBytes, "memory_budget_bytes", limits.BudgetBytes)
	if limits.BudgetBytes < l.requestedBytes {
		logger.Warn("--memory-budget does not fit the available memory, and has been lowered", "requested_bytes", l.requestedBytes)
	} else if l.applied != (heap.Limits{}) {
		logger.Info("the available memory has changed")
	}
	l.applied = limits
	return nil
}

// followLimits repeats updateLimits until ctx ends. A failed measurement keeps the last limits.
func (l *memoryLimiter) followLimits(ctx context.Context) {
	for ticks := time.Tick(memoryCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			if err := l.updateLimits(); err != nil {
				l.logger.Debug("keeping the last memory limits", "error", err)
			}
		}
	}
}
