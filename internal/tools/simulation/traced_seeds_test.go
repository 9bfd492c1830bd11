package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
)

// This is the cause of seed 502996 of TestRandomFaults at release 0.4. A dead peer that nobody has asked about for 10 s
// counts as live while its link refuses messages, so the first attempt of a bounded get fails within the send.
func TestLinkForwardsAgainAfterUnsentBoundedGet(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{NodesPerRegion: 12}}, func(s *scenario) {
		s.StopLoad()
		key := formatKey(s.cell, "key")
		write := s.requireAcknowledged(s.putKey(key, s.FindLeader(s.cell.ID)))
		outsiders := s.listNodesWithoutReplica(s.cell.ID)
		for _, victim := range s.ListReplicaNodes(s.cell.ID) {
			s.Scheduler.RunFor(12 * time.Second)
			victim.Kill()
			s.Scheduler.RunFor(200 * time.Millisecond)
			for range 8 {
				for _, outsider := range outsiders {
					s.NewClient("bounded", outsider).ReadWithinBounds(newBoundedGet(key, 2*time.Second, 0), func(*checker.SnapshotRead) {})
				}
				s.Scheduler.RunFor(3 * time.Millisecond)
			}
			victim.Start()
			s.waitForHealth()
			s.Scheduler.RunFor(failoverTimeout)
			// Each request goes to a random client loop, and each loop has its own links.
			for _, outsider := range slices.Repeat(outsiders, 4) {
				s.requireValue(write, outsider)
			}
		}
	})
}

// This is the cause of seed 501667 of TestRandomFaults at release 0.4. The step moved only the parent of a split, and
// then required a put to the child, two of whose voters it had stalled.
func TestStepWithRemovedVoterYieldsToSplitOfItsCell(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: 400 * time.Millisecond}, func(s *scenario) {
		faults := newInjector(s.Cluster)
		leader, followers := s.getRoles(s.cell.ID)
		target := faultTarget{key: formatKey(s.cell, "correlated"), leader: leader, followers: followers, cell: s.cell.ID}
		s.splitAt(target.key, s.Nodes...)
		s.waitForHealth()
		s.require(!faults.forwardReadsPastRemovedVoter(target), "the step has run although its key is in another cell")
	})
}
