package balancer

import (
	"slices"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
)

type rootState struct {
	retirementState
	rootSpaceState
	rootTargetState
}

// maintainRoot does the work of the node that leads the root.
func (s *Service) maintainRoot() {
	s.slowMoves.observeMembership(s.config.GetDirectory().Root, s.config.Clock.GetElapsed())
	group := s.config.Host.GetGroup(directory.RootGroupID)
	if group == nil || !group.IsLeader() {
		s.drainedVersions = nil
		s.failedTargets, s.lacksClusterTime = placement.FailedTargets{}, nil
		return
	}
	cluster, current := s.config.GetDirectory(), group.GetMembership()
	s.retireDrainedNodes(cluster, current)
	s.failedTargets.ObserveMembership(current)
	if current.IsJoint() || slices.ContainsFunc(current.ListReplicas(), func(member directory.ReplicaID) bool { return cluster.GetNode(member.GetNode()) == nil }) {
		return
	}
	if current.IsChanging() {
		s.cancelRootMoveForRepair(group, cluster, current)
		s.cancelRootMoveWithoutClusterTime(group, current)
		return
	}
	voters, learners := s.planRoot(cluster, current)
	isReady := s.checkClusterTimes(current, voters) && len(voters) > 0
	for _, node := range slices.Concat(voters, learners) {
		// A candidate that does not answer is passed over from the next round on.
		if !current.HasNode(node) && !s.config.Endpoint.IsResponsive(node) {
			s.watchNode(node)
			isReady = false
		}
	}
	// Nor does a voter give way to a learner, or the leader to a voter, that is down for the moment.
	for index, node := range voters {
		isPromoted := !slices.Contains(directory.ListNodes(current.Voters), node) || index == 0 && node != current.Voters[0].GetNode()
		isReady = isReady && (!isPromoted || s.config.Endpoint.IsLive(node))
	}
	if isReady {
		s.moveRoot(group, current.Generation, voters, learners)
	} else {
		s.checkRootSpace(group, cluster, current)
	}
}

// planRoot leaves out as many of the failed targets as it can, the most recent first.
func (s *Service) planRoot(cluster *directory.Directory, current directory.Membership) (voters, learners []directory.NodeID) {
	for avoided := s.failedTargets.ListFailed(); ; avoided = avoided[1:] {
		if voters, learners = s.planRootWithout(cluster, current, avoided); len(voters) > 0 || len(avoided) == 0 {
			return voters, learners
		}
	}
}

// planRootWithout keeps a member that is down until it is dead. The exception is a learner that would succeed a dead or
// decommissioned voter: it cannot be promoted, so it would block that replacement. A node without cluster time counts
// as down.
func (s *Service) planRootWithout(
	cluster *directory.Directory, current directory.Membership, avoided []directory.NodeID,
) (voters, learners []directory.NodeID) {
	isDown := func(node directory.NodeID) bool {
		_, hasOutage := s.outages[node]
		return hasOutage || s.lacksClusterTime[node] || slices.Contains(avoided, node)
	}
	planWithMembers := func(retained []directory.NodeID) (voters, learners []directory.NodeID) {
		return placement.PlanRoot(cluster, current, func(node directory.NodeID) bool {
			return isDown(node) && !slices.Contains(retained, node) || s.isDead(node)
		})
	}
	currentVoters := directory.ListNodes(current.Voters)
	isLeaving := func(node directory.NodeID) bool {
		described := cluster.GetNode(node)
		return described != nil && !described.IsActive() || s.isDead(node)
	}
	isBlocking := func(node directory.NodeID) bool { return isDown(node) && !slices.Contains(currentVoters, node) }
	voters, learners = planWithMembers(directory.ListNodes(current.ListReplicas()))
	if slices.ContainsFunc(currentVoters, isLeaving) && slices.ContainsFunc(voters, isBlocking) {
		return planWithMembers(currentVoters)
	}
	return voters, learners
}

// cancelRootMoveForRepair cancels the change of current if it delays the replacement of a dead voter.
func (s *Service) cancelRootMoveForRepair(group *multiraft.Group, cluster *directory.Directory, current directory.Membership) {
	if !slices.ContainsFunc(directory.ListNodes(current.Voters), s.isDead) || current.RestoresVoter(s.config.Host.IsMissing) {
		return
	}
	if voters, _ := s.planRoot(cluster, current.CancelChange()); len(voters) > 0 {
		s.config.Logger.Info("cancelling a move of the root for a repair")
		group.ChangeMembership(current.Generation, nil, nil)
	}
}

func (s *Service) moveRoot(group *multiraft.Group, generation uint32, voters, learners []directory.NodeID) {
	s.config.Logger.Info("moving the root", "voters", s.listNames(voters), "learners", s.listNames(learners))
	group.ChangeMembership(generation, voters, learners)
}
