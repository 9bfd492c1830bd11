package directory

import "slices"

// A change of membership takes up to three steps, each one generation:
//
//  1. BeginChange adds the new replicas as learners, and records the target.
//  2. AdvanceChange makes the target's voters the Voters, and the former ones Outgoing.
//     Every decision now needs a majority of both (joint consensus).
//  3. AdvanceChange drops Outgoing and the replicas that are not in the target.
//
// The second step is skipped if the voters stay. CancelChange reverts the first.

// IsChanging reports whether a change has begun and not ended.
func (m Membership) IsChanging() bool { return len(m.NextVoters) > 0 }

// IsJoint reports whether decisions also need a majority of Outgoing.
func (m Membership) IsJoint() bool { return len(m.Outgoing) > 0 }

// HasRemoved reports whether replica was removed at or before this generation.
func (m Membership) HasRemoved(replica ReplicaID) bool {
	return m.Generation > replica.GetGeneration() && !m.Contains(replica)
}

// BeginChange returns the first step toward replicas on exactly the given nodes, which are
// distinct. A change that only reorders the replicas ends with that step. m is not changing.
func (m Membership) BeginChange(voters, learners []NodeID) Membership {
	next := Membership{Generation: m.Generation + 1, Voters: m.Voters, Learners: slices.Clone(m.Learners)}
	current := m.ListReplicas()
	assignReplicas := func(nodes []NodeID) (replicas []ReplicaID) {
		for _, node := range nodes {
			if index := slices.IndexFunc(current, func(replica ReplicaID) bool { return replica.GetNode() == node }); index >= 0 {
				replicas = append(replicas, current[index])
				continue
			}
			added := NewReplicaID(node, next.Generation)
			replicas, next.Learners = append(replicas, added), append(next.Learners, added)
		}
		return replicas
	}
	next.NextVoters = assignReplicas(voters)
	next.NextLearners = assignReplicas(learners)
	if len(next.Learners) == len(m.Learners) && hasSameElements(m.Voters, next.NextVoters) {
		return Membership{Generation: next.Generation, Voters: next.NextVoters, Learners: next.NextLearners}
	}
	return next
}

// ListJoining returns the replicas that must catch up before AdvanceChange: the new
// ones, and the learners that become voters. m is changing and not joint.
func (m Membership) ListJoining() []ReplicaID {
	return slices.DeleteFunc(slices.Clone(m.Learners), func(learner ReplicaID) bool {
		return learner.GetGeneration() != m.Generation && !slices.Contains(m.NextVoters, learner)
	})
}

// RestoresVoter reports whether the change of m is a repair: it adds a voter to a recovered group, or removes a voter
// for which isMissing returns true. It is false from joint consensus on.
func (m Membership) RestoresVoter(isMissing func(NodeID) bool) bool {
	removedNodes := ListNodes(excludeReplicas(m.Voters, m.NextVoters))
	isGrowing := len(m.NextVoters) > len(m.Voters) && (m.GetEpoch() > 0 || len(m.Voters) < MinVoterCount)
	return m.IsChanging() && (isGrowing || slices.ContainsFunc(removedNodes, isMissing))
}

// IsRecoveryGrowth reports whether the change of m only adds voters to a recovered group. It is false from joint
// consensus on.
func (m Membership) IsRecoveryGrowth() bool {
	return m.GetEpoch() > 0 && len(m.NextVoters) > len(m.Voters) &&
		hasSameElements(m.NextVoters, slices.Concat(m.Voters, m.ListJoining()))
}

// ExcludeJoining returns m with a target that omits the joining replicas in excluded, so that AdvanceChange removes them.
func (m Membership) ExcludeJoining(excluded []ReplicaID) Membership {
	m.NextVoters = excludeReplicas(m.NextVoters, excluded)
	return m
}

// IsMirrorNode reports whether node has a learner that is not becoming a voter. That learner may still be joining.
func (m Membership) IsMirrorNode(node NodeID) bool {
	return slices.Contains(ListNodes(excludeReplicas(m.Learners, m.NextVoters)), node)
}

// AdvanceChange returns the next step of the change of m.
func (m Membership) AdvanceChange() Membership {
	if m.IsJoint() || hasSameElements(m.Voters, m.NextVoters) {
		return Membership{Generation: m.Generation + 1, Voters: m.NextVoters, Learners: m.NextLearners}
	}
	return Membership{
		Generation: m.Generation + 1, Voters: m.NextVoters, Outgoing: m.Voters, Learners: excludeReplicas(m.NextLearners, m.Voters),
		NextVoters: m.NextVoters, NextLearners: m.NextLearners,
	}
}

// CancelChange returns the replicas from before BeginChange. m is changing and not joint.
func (m Membership) CancelChange() Membership {
	return Membership{Generation: m.Generation + 1, Voters: m.Voters, Learners: slices.DeleteFunc(slices.Clone(m.Learners), func(learner ReplicaID) bool {
		return learner.GetGeneration() == m.Generation
	})}
}

// IsPlacedOn reports whether the voters and the learners are on the given nodes, in that order.
func (m Membership) IsPlacedOn(voters, learners []NodeID) bool {
	return slices.Equal(ListNodes(m.Voters), voters) && slices.Equal(ListNodes(m.Learners), learners)
}

// ListNodes returns the node of each of replicas.
func ListNodes(replicas []ReplicaID) []NodeID {
	nodes := make([]NodeID, len(replicas))
	for index, replica := range replicas {
		nodes[index] = replica.GetNode()
	}
	return nodes
}

func excludeReplicas(replicas, excluded []ReplicaID) []ReplicaID {
	return slices.DeleteFunc(slices.Clone(replicas), func(replica ReplicaID) bool { return slices.Contains(excluded, replica) })
}

func hasSameElements(left, right []ReplicaID) bool {
	return len(left) == len(right) && len(excludeReplicas(left, right)) == 0
}
