package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

const (
	// A cell queues maxQueuedWriteCount writes, and a slow disk keeps each there for at least
	// overloadDiskDelay. That bounds its throughput, however fast the code is.
	maxQueuedWriteCount = 4 * cutlinev1.MaxBatchOperations
	overloadDiskDelay   = 50 * time.Millisecond
)

var overloadOptions = scenarioOptions{Config: Config{CellsPerRegion: 2, Tuning: node.Tuning{FlushBytes: 1 << 20}}}

// overload sends writes to the leader of the scenario's cell, and counts their results.
type overload struct {
	*scenario
	leader                                 *Node
	offeredCount, shedCount, finishedCount int
}

func (s *scenario) startOverload() *overload {
	leader, _ := s.getRoles(s.cell.ID)
	for _, slowed := range s.Nodes {
		slowed.SetDiskDelay(overloadDiskDelay)
	}
	return &overload{scenario: s, leader: leader}
}

// offerWrites sends writeCount writes at one instant, and adds the admitted ones to admittedCount.
func (o *overload) offerWrites(writeCount int, admittedCount *int) {
	burst := make([]*cutlinev1.Operation, writeCount)
	for index := range burst {
		burst[index] = &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: []byte(formatKey(o.cell, o.offeredCount+index))}
	}
	o.offeredCount += writeCount
	o.sendBurst(burst, o.leader, func(result *cutlinev1.Result) {
		if o.finishedCount++; result.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
			o.shedCount++
			o.require(result.Error.RetryAfterMs > 0, "refusal {%v} has no retry delay", result.Error)
		} else {
			*admittedCount++
			o.require(result.Revision > 0, "an admitted write returned {%v}", result)
		}
	})
}

func (o *overload) requireOtherCellServes() {
	o.stepUntil(time.Second, "a write has been shed", func() bool { return o.shedCount > 0 })
	o.requireAcknowledged(o.putKey(formatKey(o.Initial.Cells[0], "key"), o.leader))
}

func (o *overload) requireRecovery() {
	o.WaitUntil(failoverTimeout, "every write has a result", func() bool { return o.finishedCount == o.offeredCount })
	o.requireAcknowledged(o.putKey(formatKey(o.cell, "key"), o.leader))
}

func TestOverloadIsShedPerCell(t *testing.T) {
	runScenario(t, overloadOptions, func(s *scenario) {
		o, admittedCount := s.startOverload(), 0
		o.offerWrites(3*maxQueuedWriteCount, &admittedCount)
		o.requireOtherCellServes()
		o.requireRecovery()
		s.require(admittedCount >= o.offeredCount/4, "%d of %d writes were shed", o.shedCount, o.offeredCount)
	})
}

// The queue fills from many small requests, and commits free it while more arrive.
func TestGradualOverloadKeepsGoodput(t *testing.T) {
	runScenario(t, overloadOptions, func(s *scenario) {
		const requestCount, phaseDuration = 100, 2 * overloadDiskDelay
		// The rate of each phase is in units of the highest possible throughput.
		rates := []float64{0.125, 0.5, 1.25, 1.25}
		o, admittedCounts := s.startOverload(), make([]int, len(rates))
		getRequestSize := func(phase int) int { return int(rates[phase] * 2 * maxQueuedWriteCount / requestCount) }
		for index := range len(rates) * requestCount {
			phase := index / requestCount
			s.Scheduler.Schedule(time.Duration(index)*phaseDuration/requestCount, func() { o.offerWrites(getRequestSize(phase), &admittedCounts[phase]) })
		}
		o.requireOtherCellServes()
		s.Scheduler.RunFor(time.Duration(len(rates)) * phaseDuration)
		o.requireRecovery()
		s.require(admittedCounts[0] == requestCount*getRequestSize(0), "writes were shed below capacity; the phases admitted %v", admittedCounts)
		s.require(slices.Min(admittedCounts) >= maxQueuedWriteCount/8, "goodput collapsed; the phases admitted %v", admittedCounts)
	})
}
