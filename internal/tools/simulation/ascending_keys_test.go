package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/tools/checker"
)

const ascendingValueBytes = 2000

func newAscendingOptions(nodeCount int, maxCellBytes int64) scenarioOptions {
	options := scenarioOptions{Config: Config{NodesPerRegion: nodeCount, CellsPerRegion: 4}, meanDelay: 500 * time.Millisecond}
	options.Tuning.FlushBytes = 64 << 10
	options.Tuning.Splits = replica.SplitPolicy{MaxCellBytes: maxCellBytes, Window: balancerRound}
	options.Tuning.Balancer.Interval = balancerRound
	return options
}

func (s *scenario) putAscendingKey(number int) *checker.Operation {
	s.Scheduler.RunFor(10 * time.Millisecond)
	return s.putRandomValue(formatKey(s.cell, fmt.Sprintf("events/%06d", number)), ascendingValueBytes, s.Nodes...)
}

func TestAscendingKeysFillAllNodes(t *testing.T) {
	const keyCount, maxCellBytes = 2000, 1 << 20
	for _, poolSize := range []int{12, 4} {
		t.Run(fmt.Sprint("pool_size=", poolSize), func(t *testing.T) {
			options := newAscendingOptions(9, maxCellBytes)
			options.Tuning.Balancer.PoolSize = poolSize
			runScenario(t, options, func(s *scenario) {
				for number := range keyCount {
					s.requireAcknowledged(s.putAscendingKey(number))
				}
				s.waitForHealth()
				var heldBytes []int64
				for _, member := range s.Nodes {
					var sumBytes int64
					for _, size := range member.GetRunning().Replicas.ListSizes() {
						sumBytes += size.SizeBytes
					}
					heldBytes = append(heldBytes, sumBytes)
				}
				// Each zone has three nodes.
				s.require(slices.Max(heldBytes) < keyCount*ascendingValueBytes*2/3 && slices.Min(heldBytes) > 0, "the nodes hold %v bytes", heldBytes)
				s.require(s.countLogLines(placement.ReasonSequence) >= 4, "only %d new cells have moved", s.countLogLines(placement.ReasonSequence))
			})
		})
	}
}

func TestFastestGrowingCellIsRefusedFirst(t *testing.T) {
	options := newAscendingOptions(3, 1<<30)
	options.Budgets.MemoryBytes = 4 << 20
	options.meanDelay = 20 * time.Millisecond
	runScenario(t, options, func(s *scenario) {
		refusedCount := 0
		for number := 0; refusedCount < 500; number++ {
			s.require(number < 10_000, "the growing cell has had only %d refusals", refusedCount)
			if write := s.putAscendingKey(number); write.Outcome != checker.OutcomeOK {
				s.require(strings.Contains(write.Error, "grows fastest"), "a write of the growing cell has failed with %s", write.Error)
				refusedCount++
			}
		}
		for _, other := range s.Initial.Cells[:3] {
			s.requireAcknowledged(s.putRandomValue(formatKey(other, "new"), ascendingValueBytes, s.Nodes...))
		}
		for number := range 1000 {
			s.deleteKey(formatKey(s.cell, fmt.Sprintf("events/%06d", number)), s.Nodes...)
		}
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "after"), s.Nodes...)
	})
}
