package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
)

// These scenarios reach states that random faults rarely do, and assert nothing of
// their own: the invariants and the checker decide. tests/mutation relies on that.

func TestHistoryAfterPowerLossWithQueuedWrites(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2, meanDelay: 10 * time.Millisecond}, func(s *scenario) {
		for _, stalled := range s.Nodes {
			stalled.SetDiskStalled(true)
		}
		s.Scheduler.RunFor(300 * time.Millisecond)
		restartNodes(s.Nodes...)
	})
}

func TestHistoryOfReadsOnResumedLeader(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		key := formatKey(s.cell, "key")
		deposed, followers := s.getRoles(s.cell.ID)
		deposed.GetProcess().Pause()
		s.partitionNodes(deposed)
		s.waitForPut(failoverTimeout, key, s.waitForLeader(failoverTimeout, s.cell.ID, followers...))
		s.Scheduler.RunFor(time.Millisecond)
		s.NewClient("reader", deposed).Get(key, func(*checker.Operation) {})
		deposed.GetProcess().Resume()
		s.Scheduler.RunFor(attemptTimeout)
	})
}

// Writes commit on two replicas only. One then loses them while the other is unreachable.
func TestHistoryAfterLossOfMajorityWrites(t *testing.T) {
	t.Parallel()
	for name, loseDisk := range diskLosses {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{}, func(s *scenario) {
				leader, followers := s.getRoles(s.cell.ID)
				victim := followers[0]
				witnessed := victim.Machine.GetDisk().TakeSnapshot()
				s.Scheduler.RunFor(time.Second)
				s.partitionNodes(leader, victim)
				s.Scheduler.RunFor(100 * time.Millisecond)
				unwitnessed := victim.Machine.GetDisk().TakeSnapshot()
				s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), leader)
				victim.Kill()
				victim.MayLoseData = true
				loseDisk(s, victim, witnessed, unwitnessed)
				s.Network.Heal()
				s.partitionNodes(leader)
				// The third replica forgets all that it has not recorded as a witness.
				restartNodes(followers...)
				s.Scheduler.RunFor(failoverTimeout)
			})
		})
	}
}

func TestHistoryOfPinAfterCollection(t *testing.T) {
	runScenario(t, scenarioOptions{Config: shortRetention}, func(s *scenario) {
		key := formatKey(s.cell, "key")
		s.requireSuccess(s.createPin("kept", Target{AsOf: s.waitForPut(failoverTimeout, key, s.Nodes...).Revision}, s.Nodes...))
		s.waitForCollection(s.waitForPut(failoverTimeout, key, s.Nodes...).Revision, s.Nodes...)
		s.Scheduler.RunFor(2 * s.config.Retention)
	})
}

func TestHistoryOfForwardedGetsWithDuplicateResults(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{NodesPerRegion: 4}, seedCount: 2}, func(s *scenario) {
		s.require(s.duplicateGetResults(), "every node has a replica of every cell")
	})
}

func TestHistoryWithLateMessagesToRemovedVoter(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{NodesPerRegion: 6}, seedCount: 2}, func(s *scenario) {
		s.require(s.delayMessagesPastRemoval(), "no voter can move")
	})
}
