package simulation

import (
	"testing"
	"time"
)

// runWithoutLinkToReplica breaks the link between a node without a replica of the cell and one of the nodes of selectReplica, for
// longer than a measurement lasts. check learns whether a survey of the first covers a short suspend of the second.
func runWithoutLinkToReplica(t *testing.T, selectReplica func(leader *Node, followers []*Node) *Node, check func(s *scenario, isCovered bool)) {
	options := newClockOptions(1)
	options.NodesPerRegion = 6
	runScenario(t, options, func(s *scenario) {
		s.measureAllClocks()
		leader, followers := s.getRoles(s.cell.ID)
		observer, silent := excludeNodes(s.Nodes, s.ListReplicaNodes(s.cell.ID)...)[0], selectReplica(leader, followers)
		s.blockLinks([]*Node{observer}, []*Node{silent})
		s.Scheduler.RunFor(70 * time.Second)
		laterLeader, _ := s.getRoles(s.cell.ID)
		s.require(laterLeader == leader, "the leader has changed from %s to %s", leader.Identity.Name, laterLeader.Identity.Name)
		s.suspendNode(silent, 90*time.Millisecond)
		bounds := s.surveyTimeBounds(observer)
		check(s, bounds.Earliest <= silent.running.Gateway.GetClusterTime())
		s.Network.Heal()
	})
}

func TestSurveyReachesLeaderThroughFollower(t *testing.T) {
	runWithoutLinkToReplica(t, func(leader *Node, _ []*Node) *Node { return leader }, func(s *scenario, isCovered bool) {
		s.require(isCovered, "the survey omits the clock of the leader")
	})
}

// Such a follower assigns a revision below the bounds if it is elected before its clock has reached them.
func TestKnownBugSurveyOmitsFollowerBehindBrokenLink(t *testing.T) {
	runWithoutLinkToReplica(t, func(_ *Node, followers []*Node) *Node { return followers[0] }, func(s *scenario, isCovered bool) {
		s.require(!isCovered, "the survey covers the clock of the follower, so the bug is fixed")
	})
}
