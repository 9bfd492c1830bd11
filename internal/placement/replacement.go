package placement

import (
	"slices"

	"github.com/muralto/cutline/internal/directory"
)

// PlanReplacement returns the next step that moves a replica of group from a
// retired node to the node that has taken its name: add a learner there, wait until
// it has caught up, remove the old replica, and promote the learner.
//
// The old replica goes before the promotion. It never votes again, and with it the
// group would need three of four voters, so a second loss of the same machine would
// leave no majority. An even number of voters therefore means that a promotion is due.
func PlanReplacement(cluster *directory.Directory, group directory.GroupID, current directory.Membership, isCaughtUp func(directory.ReplicaID) bool) (next directory.Membership, isChanged bool) {
	next = directory.Membership{Generation: current.Generation + 1, Voters: current.Voters, Learners: current.Learners}
	if IsPromotionDue(current) {
		for _, learner := range slices.Backward(current.Learners) {
			if isCaughtUp(learner) && !hasVotingPredecessor(cluster, current, learner) {
				index := min(findPreference(cluster, group, learner), len(current.Voters))
				next.Voters, next.Learners = slices.Insert(slices.Clone(current.Voters), index, learner), removeReplica(current.Learners, learner)
				return next, true
			}
		}
	}
	for _, replica := range current.ListReplicas() {
		node := cluster.GetNode(replica.GetNode())
		if node == nil || !node.Retired {
			continue
		}
		successor := cluster.FindNodeByName(node.Name)
		if successor == nil {
			continue
		}
		if !current.HasNode(successor.ID) {
			next.Learners = append(slices.Clone(current.Learners), directory.NewReplicaID(successor.ID, next.Generation))
			return next, true
		}
		isSuccessorReady := slices.ContainsFunc(current.Learners, func(learner directory.ReplicaID) bool {
			return learner.GetNode() == successor.ID && isCaughtUp(learner)
		})
		if !slices.Contains(current.Voters, replica) || isSuccessorReady && !IsPromotionDue(current) {
			next.Voters, next.Learners = removeReplica(current.Voters, replica), removeReplica(current.Learners, replica)
			return next, true
		}
	}
	return current, false
}

// IsPromotionDue reports whether membership is between the last two steps of a
// replacement. Such a membership is not recorded in the directory, which thereby
// keeps the order of preference for the promotion.
func IsPromotionDue(membership directory.Membership) bool { return len(membership.Voters)%2 == 0 }

// hasVotingPredecessor reports whether the replica that learner replaces is still a voter.
// The vacancy then belongs to another replacement.
func hasVotingPredecessor(cluster *directory.Directory, current directory.Membership, learner directory.ReplicaID) bool {
	return slices.ContainsFunc(current.Voters, func(voter directory.ReplicaID) bool {
		return cluster.IsPredecessor(voter.GetNode(), learner.GetNode())
	})
}

// findPreference returns the index of the recorded voter whose node has the name of
// the node of learner, or the number of recorded voters.
func findPreference(cluster *directory.Directory, group directory.GroupID, learner directory.ReplicaID) int {
	voters := cluster.GetMembership(group).Voters
	if node := cluster.GetNode(learner.GetNode()); node != nil {
		for index, voter := range voters {
			if cluster.GetNode(voter.GetNode()).Name == node.Name {
				return index
			}
		}
	}
	return len(voters)
}

func removeReplica(replicas []directory.ReplicaID, removed directory.ReplicaID) []directory.ReplicaID {
	return slices.DeleteFunc(slices.Clone(replicas), func(replica directory.ReplicaID) bool { return replica == removed })
}
