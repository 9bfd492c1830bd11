package balancer

import (
	"maps"
	"slices"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
)

// rootTargetState is what the leader of the root knows of the nodes that may get a voter.
type rootTargetState struct {
	failedTargets placement.FailedTargets
	// lacksClusterTime holds the last answers of the planned voters, and of the nodes that lacked cluster time.
	lacksClusterTime map[directory.NodeID]bool
	isAskingTargets  bool
}

// checkClusterTimes reports whether those of voters that are no voters of current have cluster time. Without it, a new
// voter never counts as caught up, and the whole change waits for it. The answers are those of earlier calls.
func (s *Service) checkClusterTimes(current directory.Membership, voters []directory.NodeID) bool {
	currentVoters := directory.ListNodes(current.Voters)
	added := slices.DeleteFunc(slices.Clone(voters), func(node directory.NodeID) bool { return slices.Contains(currentVoters, node) })
	maps.DeleteFunc(s.lacksClusterTime, func(node directory.NodeID, isLacking bool) bool { return !isLacking && !slices.Contains(added, node) })
	asked := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(added), maps.Keys(s.lacksClusterTime)))))
	if len(asked) > 0 && !s.isAskingTargets {
		s.isAskingTargets = true
		s.collectReports(asked, callTimeout, func(reports reportTable) {
			s.isAskingTargets, s.lacksClusterTime = false, make(map[directory.NodeID]bool)
			for node, received := range reports {
				s.lacksClusterTime[node] = received.State.LacksClusterTime
			}
		})
	}
	return !slices.ContainsFunc(added, func(node directory.NodeID) bool {
		isLacking, hasAnswered := s.lacksClusterTime[node]
		return isLacking || !hasAnswered
	})
}

// cancelRootMoveWithoutClusterTime cancels the change of current if one of its new voters has restarted without a
// regional peer, or an earlier release has selected such a node.
func (s *Service) cancelRootMoveWithoutClusterTime(group *multiraft.Group, current directory.Membership) {
	voters := directory.ListNodes(current.NextVoters)
	s.checkClusterTimes(current, voters)
	if slices.ContainsFunc(voters, func(node directory.NodeID) bool { return s.lacksClusterTime[node] }) {
		s.config.Logger.Info("cancelling a move of the root, because a new voter has no cluster time")
		group.ChangeMembership(current.Generation, nil, nil)
	}
}
