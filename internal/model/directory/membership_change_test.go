package directory

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/platform/codec"
)

const changeNodeCount = 8

// hasDisjointQuorums reports whether some nodes are a quorum of left, and the others of right.
func hasDisjointQuorums(left, right Membership) bool {
	for mask := range 1 << changeNodeCount {
		isChosen := func(replica ReplicaID) bool { return mask>>(replica.GetNode()-1)&1 == 1 }
		if left.HasQuorum(isChosen) && right.HasQuorum(func(replica ReplicaID) bool { return !isChosen(replica) }) {
			return true
		}
	}
	return false
}

func TestEachStepOfAChangeIsSafe(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		current, removed := Membership{Generation: 1, Voters: []ReplicaID{NewReplicaID(1, 1), NewReplicaID(2, 1), NewReplicaID(3, 1)}}, []ReplicaID{}
		takeStep := func(next Membership) {
			if next.Generation != current.Generation+1 || hasDisjointQuorums(current, next) {
				t.Fatalf("seed %d: %v must not follow %v", seed, next, current)
			}
			for node := range NodeID(changeNodeCount) {
				if !next.HasQuorum(func(replica ReplicaID) bool { return replica.GetNode() != node+1 }) {
					t.Fatalf("seed %d: %v has no quorum without node %d", seed, next, node+1)
				}
			}
			removed = append(removed, excludeReplicas(current.ListReplicas(), next.ListReplicas())...)
			if slices.ContainsFunc(removed, func(replica ReplicaID) bool { return !next.HasRemoved(replica) }) || slices.ContainsFunc(next.ListReplicas(), current.HasRemoved) {
				t.Fatalf("seed %d: %v follows %v, and %v were removed", seed, next, current, removed)
			}
			if decoded := ReadMembership(codec.NewReader(next.AppendTo(nil))); !reflect.DeepEqual(decoded.AppendTo(nil), next.AppendTo(nil)) || decoded.IsJoint() != next.IsJoint() {
				t.Fatalf("seed %d: %v decodes as %v", seed, next, decoded)
			}
			current = next
		}
		for range 8 {
			var nodes []NodeID
			for _, index := range random.Perm(4 + random.IntN(changeNodeCount-3)) {
				nodes = append(nodes, NodeID(index+1))
			}
			voterCount := 3 + 2*random.IntN(2)*min(1, len(nodes)-4)
			voters, learners := nodes[:voterCount], nodes[voterCount:voterCount+random.IntN(len(nodes)-voterCount+1)]
			previous := current
			if takeStep(current.BeginChange(voters, learners)); current.IsChanging() && random.IntN(4) == 0 {
				takeStep(current.CancelChange())
				voters, learners = ListNodes(previous.Voters), ListNodes(previous.Learners)
			}
			for current.IsChanging() {
				takeStep(current.AdvanceChange())
			}
			if !current.IsPlacedOn(voters, learners) || current.Generation > previous.Generation+3 {
				t.Fatalf("seed %d: the change from %v to voters %v and learners %v ends at %v", seed, previous, voters, learners, current)
			}
		}
	}
}
