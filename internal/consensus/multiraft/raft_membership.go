package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// This file translates between a directory.Membership and the configuration types of the library.

func convertMembership(membership directory.Membership) raftpb.ConfState {
	convertReplicas := func(replicas []directory.ReplicaID) (ids []uint64) {
		for _, replica := range replicas {
			ids = append(ids, uint64(replica))
		}
		return ids
	}
	state := raftpb.ConfState{
		Voters:         convertReplicas(membership.Voters),
		Learners:       convertReplicas(membership.Learners),
		VotersOutgoing: convertReplicas(membership.Outgoing),
	}
	for _, demoted := range membership.NextLearners {
		if slices.Contains(membership.Outgoing, demoted) {
			state.LearnersNext = append(state.LearnersNext, uint64(demoted))
		}
	}
	return state
}

func decodeMembershipChange(data []byte) (directory.Membership, error) {
	var change raftpb.ConfChangeV2
	if err := change.Unmarshal(data); err != nil {
		return directory.Membership{}, err
	}
	reader := codec.NewReader(change.Context)
	next := directory.ReadMembership(reader)
	return next, reader.Finish()
}

// listRaftChanges returns what takes the library from current, which is not joint, to next.
func listRaftChanges(current, next directory.Membership) (changes []raftpb.ConfChangeV2) {
	var steps []raftpb.ConfChangeSingle
	addSteps := func(stepType raftpb.ConfChangeType, replicas []directory.ReplicaID, excluded ...directory.ReplicaID) {
		for _, replica := range replicas {
			if !slices.Contains(excluded, replica) {
				steps = append(steps, raftpb.ConfChangeSingle{Type: stepType, NodeID: uint64(replica)})
			}
		}
	}
	learners := next.Learners
	if next.IsJoint() {
		learners = next.NextLearners
	}
	addSteps(raftpb.ConfChangeAddNode, next.Voters, current.Voters...)
	addSteps(raftpb.ConfChangeAddLearnerNode, learners, current.Learners...)
	addSteps(raftpb.ConfChangeRemoveNode, current.ListReplicas(), slices.Concat(next.Voters, learners)...)
	if next.IsJoint() {
		return []raftpb.ConfChangeV2{{Transition: raftpb.ConfChangeTransitionJointExplicit, Changes: steps}}
	}
	for _, step := range steps {
		changes = append(changes, raftpb.ConfChangeV2{Changes: []raftpb.ConfChangeSingle{step}})
	}
	return changes
}
