package simulation

import (
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

// The region of the root leader also has a learner, which is the first candidate to succeed the voter.
func TestNodesOfLostRegionAreDecommissionedOneByOne(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		for _, prefix := range []string{"r00", ""} {
			s.setPlacement(prefix, "r01")
		}
		lostNodes, survivor := s.ListRegionNodes(0), s.ListRegionNodes(1)[0]
		s.WaitUntil(RecoveryTimeout, "region r00 has no cell", func() bool {
			return !slices.ContainsFunc(s.GetDirectory().Cells, func(cell directory.Cell) bool {
				return slices.ContainsFunc(lostNodes, func(member *Node) bool { return cell.Membership.HasNode(member.GetID()) })
			})
		})
		root := s.GetMembership(rootID)
		s.require(root.Voters[0].GetNode() == lostNodes[0].GetID() && slices.Contains(directory.ListNodes(root.Learners), lostNodes[1].GetID()),
			"the root is %v; expected a voter and a learner in r00", root)
		s.StopLoad()
		for _, victim := range lostNodes {
			victim.Destroy()
		}
		s.Scheduler.RunFor(2 * failoverTimeout)
		for _, victim := range lostNodes {
			victim.isLeaving = true
			s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("operator", survivor).DecommissionNode(victim, done) }))
			s.WaitUntil(RecoveryTimeout, victim.Identity.Name+" is retired", func() bool {
				return s.GetDirectory().GetNode(victim.GetID()).Retired
			})
		}
	})
}
