package placement

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// PlanRootSpaceMove returns the nodes of the root after its replica on source has moved to the node
// of the same region with the most free disk space, or nil if none has room for replicaBytes.
// freeDiskBytes holds NodeState.FreeDiskBytes for the live nodes.
func PlanRootSpaceMove(
	cluster *directory.Directory, current directory.Membership, source directory.NodeID,
	replicaBytes int64, freeDiskBytes map[directory.NodeID]int64,
) (voters, learners []directory.NodeID) {
	requiredBytes := replicaBytes
	for _, target := range cluster.ListRegionNodes(cluster.GetNode(source).Region) {
		if freeDiskBytes[target] <= requiredBytes || current.HasNode(target) || !cluster.GetNode(target).IsActive() {
			continue
		}
		next := directory.Membership{
			Voters:   replaceNode(current.Voters, source, target),
			Learners: replaceNode(current.Learners, source, target),
		}
		// PlanRoot would move the replica again if target is in a worse zone.
		if corrected, _ := PlanRoot(cluster, next, func(directory.NodeID) bool { return false }); corrected != nil {
			continue
		}
		voters = directory.ListNodes(next.Voters)
		learners = directory.ListNodes(next.Learners)
		requiredBytes = freeDiskBytes[target]
	}
	return voters, learners
}

func replaceNode(replicas []directory.ReplicaID, source, target directory.NodeID) []directory.ReplicaID {
	replaced := slices.Clone(replicas)
	for index, replica := range replaced {
		if replica.GetNode() == source {
			replaced[index] = directory.NewReplicaID(target, replica.GetGeneration())
		}
	}
	return replaced
}
