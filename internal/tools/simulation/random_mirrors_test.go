package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// TestMirrorsAmongMergesUnderRandomFaults gives mirrors to a prefix and then to the enclosing one, and merges their cells
// while those mirrors are being added. checkMergedRegionCount checks each merge.
func TestMirrorsAmongMergesUnderRandomFaults(t *testing.T) {
	options := scenarioOptions{Config: Config{RegionCount: 3}, seedCount: 4, meanDelay: 200 * time.Millisecond}
	options.Tuning = node.Tuning{RetainedLogBytes: 4 << 10}
	runSeeds(t, options, func(s *scenario) {
		s.StartFeedLoad()
		s.StartTxnLoad()
		s.StartBoundedLoad()
		i, operator := newInjector(s.Cluster), s.NewClient("operator", s.Nodes...)
		setMirrors := func(prefix string, regions ...string) {
			s.retryUntilSuccess("a change of the mirrors of "+prefix, func() (checker.Outcome, string) {
				err := Await(s.Cluster, func(done func(error)) { operator.SetMirrors(prefix, regions, done) })
				return checker.ClassifyError(err), fmt.Sprint(err)
			})
		}
		outerPrefix, innerPrefix := s.cell.Region, GetKeyPrefix(s.cell)
		for range 5 {
			regions := chooseElement(s.random, [][]string{{"r00"}, {"r01"}, {"r00", "r01"}})
			setMirrors(outerPrefix)
			setMirrors(innerPrefix, regions...)
			i.injectFault()
			s.Scheduler.RunFor(chooseDuration(s.random, 0, 2*maxFaultDuration))
			if s.random.IntN(4) != 0 {
				s.waitForHealth()
			}
			// The merge then precedes the first step of the new mirrors.
			for _, member := range s.ListRegionNodes(2) {
				if member.GetProcess() != nil {
					s.Scheduler.Schedule(chooseDuration(s.random, 0, maxFaultDuration), stallExecutor(member, "balancer"))
				}
			}
			setMirrors(outerPrefix, regions...)
			s.Scheduler.Schedule(chooseDuration(s.random, 0, time.Second), func() { i.injectFault() })
			s.mergeAt(innerPrefix, s.Nodes...)
		}
		s.Scheduler.RunFor(time.Second + maxFaultDuration)
		s.Finish(0)
		s.requireNoLeaks()
		s.require(len(s.invariants.mergedStarts) > 0, "no merge has committed")
	})
}
