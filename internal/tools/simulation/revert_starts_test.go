package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// revertStart is a result of Gateway.SeparateWrites. A revert undoes exactly the writes through its revision.
type revertStart struct {
	callTime, returnTime checker.Timestamp
	revision             int64
}

// TestRevertStartsUnderRandomFaults requires that the start of a revert separates the earlier writes of all cells from
// the later ones, among random faults, splits, merges and revisions that are ahead of the clocks.
func TestRevertStartsUnderRandomFaults(t *testing.T) {
	options := scenarioOptions{Config: Config{RegionCount: 3, CellsPerRegion: 2}, seedCount: 4, meanDelay: 100 * time.Millisecond}
	runSeeds(t, options, func(s *scenario) {
		s.StartTxnLoad()
		s.StartRowsLoad()
		s.StartTransferLoad()
		var starts []revertStart
		reverter := s.NewClient("reverter", s.Nodes...)
		s.workload.runClient(reverter, func(done func()) {
			reverter.requestRevertStart(func(start revertStart, err error) {
				if err == nil {
					starts = append(starts, start)
				}
				done()
			})
		})
		i := newInjector(s.Cluster)
		stopSplits, stopMerges := i.startSplits(), i.startMerges()
		for faultCount := 0; faultCount < MinFaultCount || len(starts) < 20; faultCount++ {
			s.require(faultCount < 10*MinFaultCount, "%d reverts have started during %d faults", len(starts), faultCount)
			i.injectFault()
			s.Scheduler.RunFor(chooseDuration(s.random, 0, maxFaultDuration))
			put := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_PUT, formatKey(chooseElement(s.random, s.Initial.Cells), "ahead"))
			writer := s.NewClient("ahead", s.Nodes...)
			put.Value, writer.highestRevision = writer.newValue(), s.GetTrueTime()+chooseDuration(s.random, 0, 900*time.Millisecond).Microseconds()
			writer.Execute(put, func(*checker.Operation) {})
		}
		stopSplits()
		stopMerges()
		s.Scheduler.RunFor(maxFaultDuration)
		s.Finish(0)
		for _, start := range starts {
			s.requireSeparatedWrites(start)
		}
	})
}

func (c *Client) requestRevertStart(done func(revertStart, error)) {
	callTime := c.cluster.GetTimestamp()
	Request(chooseElement(c.random, c.nodes), 2*attemptTimeout, func(running *node.Node, respond func(int64, error)) {
		running.Gateway.SeparateWrites([]keyspace.Range{{}}, running.Gateway.GetClusterTime(), attemptTimeout, respond)
	}, func(revision int64, err error) { done(revertStart{callTime, c.cluster.GetTimestamp(), revision}, err) })
}

func (s *scenario) requireSeparatedWrites(start revertStart) {
	for _, write := range s.History.Operations {
		isWrite := write.Kind == checker.KindPut || write.Kind == checker.KindIncrement
		isSkipped := write.Return < start.callTime && write.Revision > start.revision
		isUndone := write.Call > start.returnTime && write.Revision <= start.revision
		if isWrite && write.Outcome == checker.OutcomeOK && (isSkipped || isUndone) {
			s.Failf("the start of a revert %+v is on the wrong side of the write %+v", start, write)
		}
	}
}
