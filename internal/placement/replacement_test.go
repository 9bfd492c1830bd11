package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/directory"
)

func TestReplacementsConverge(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		voterCount, learnerCount := 3+2*random.IntN(2), random.IntN(2)
		cluster, current := &directory.Directory{}, directory.Membership{Generation: 1}
		addNode := func(name string) directory.NodeID {
			cluster.Nodes = append(cluster.Nodes, directory.Node{ID: directory.NodeID(len(cluster.Nodes) + 1), Name: name})
			return directory.NodeID(len(cluster.Nodes))
		}
		var replicas []directory.ReplicaID
		for index := range voterCount + learnerCount {
			replicas = append(replicas, directory.NewReplicaID(addNode(fmt.Sprint(index)), 1))
		}
		current.Voters, current.Learners = replicas[:voterCount], replicas[voterCount:]
		cluster.Root = current
		isRetired := func(replica directory.ReplicaID) bool { return cluster.GetNode(replica.GetNode()).Retired }
		for step := range 100 {
			if step < 20 && random.IntN(5) == 0 {
				lost := cluster.FindNodeByName(fmt.Sprint(random.IntN(len(replicas))))
				lost.Retired = true
				addNode(lost.Name)
			}
			next, isChanged := PlanReplacement(cluster, directory.RootGroupID, current, func(replica directory.ReplicaID) bool {
				return !isRetired(replica) && (step >= 40 || random.IntN(2) == 0)
			})
			if isChanged && (next.Generation != current.Generation+1 || len(next.Voters) > voterCount || len(next.Voters) < voterCount-1) {
				t.Fatalf("seed %d: %v follows %v", seed, next, current)
			}
			if current = next; !IsPromotionDue(current) {
				cluster.Root = current
			}
		}
		if len(current.Voters) != voterCount || len(current.Learners) != learnerCount || slices.ContainsFunc(current.ListReplicas(), isRetired) {
			t.Fatalf("seed %d: the final membership is %v, with nodes %+v", seed, current, cluster.Nodes)
		}
	}
}
