package simulation

import "testing"

// One of five replicas reaches two others, which have longer logs and do not reach each other. Together they are a
// majority, so they should elect a leader. Once they do, checkLinkFailures must stop excusing this case.
func TestKnownBugMajorityThroughLaggingReplicaElectsNoLeader(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{NodesPerRegion: 5, ReplicaCount: 5}}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		lagging, key := followers[0], formatKey(s.cell, "key")
		s.partitionNodes(lagging)
		s.waitForPut(failoverTimeout, key, leader)
		s.Scheduler.RunFor(failoverTimeout)
		cutPower([]*Node{leader, followers[3]})
		s.Network.Heal()
		s.blockLinks(followers[1:2], followers[2:3])
		committedCount := s.getCommittedCount(s.cell.ID)
		s.Scheduler.RunFor(2 * failoverTimeout)
		s.require(s.getCommittedCount(s.cell.ID) == committedCount, "the cell commits, so the known bug is fixed")
	})
}
