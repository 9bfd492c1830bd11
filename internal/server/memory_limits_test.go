package server

import (
	"bytes"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/server/heap"
)

func TestMemoryIsDividedByLimitAndRequestedBudget(t *testing.T) {
	const megabyte = 1_000_000
	for name, test := range map[string]struct{ available, requested, expectedProcess, expectedBudget int64 }{
		"default":      {4000 * megabyte, 0, 4000 * megabyte, 2400 * megabyte},
		"lower budget": {64000 * megabyte, 1200 * megabyte, 2000 * megabyte, 1200 * megabyte},
		"tiny budget":  {64000 * megabyte, megabyte, megabyte + minOverheadBytes, megabyte},
		"high budget":  {64000 * megabyte, 48000 * megabyte, 64000 * megabyte, 48000 * megabyte},
		"above limit":  {1000 * megabyte, 48000 * megabyte, 1000 * megabyte, 800 * megabyte},
	} {
		if actual := divideMemory(test.available, test.requested); actual.ProcessBytes != test.expectedProcess || actual.BudgetBytes != test.expectedBudget {
			t.Errorf("%s: the limits are %+v; expected %+v", name, actual, test)
		}
	}
}

func TestLimitsFollowResizedControlGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestedBytes = 4_000_000_000
		var availableBytes, heapBudgetBytes atomic.Int64
		var logged bytes.Buffer
		limiter := &memoryLimiter{
			memory: flow.NewNodeMemory(), requestedBytes: requestedBytes, logger: slog.New(slog.NewTextHandler(&logged, nil)),
			setHeapLimits: func(limits heap.Limits) { heapBudgetBytes.Store(limits.BudgetBytes) },
			getAvailableBytes: func() (int64, error) {
				if availableBytes.Load() == 0 {
					return 1 << 40, syscall.EMFILE
				}
				return availableBytes.Load(), nil
			},
		}
		go limiter.followLimits(t.Context())
		// The third measurement fails.
		for _, step := range [][2]int64{{8e9, requestedBytes}, {1e9, 8e8}, {0, 8e8}, {8e9, requestedBytes}} {
			availableBytes.Store(step[0])
			time.Sleep(2 * memoryCheckInterval)
			if synctest.Wait(); limiter.memory.GetBudgetBytes() != step[1] || heapBudgetBytes.Load() != step[1] {
				t.Errorf("the budget is %d with %d bytes available; expected %d", limiter.memory.GetBudgetBytes(), step[0], step[1])
			}
		}
		if count := strings.Count(logged.String(), "level=WARN"); count != 1 {
			t.Errorf("the log has %d warnings; expected 1:\n%s", count, &logged)
		}
	})
}
