package balancer

import (
	"slices"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
)

// spaceCheckRoundCount is the number of rounds between two checks of the disks of the root replicas.
const spaceCheckRoundCount = 10

type rootSpaceState struct {
	roundsSinceSpaceCheck int
	isCheckingSpace       bool
}

// checkRootSpace moves one replica of the root, which this node leads, off a disk that is low on space.
func (s *Service) checkRootSpace(group *multiraft.Group, cluster *directory.Directory, current directory.Membership) {
	s.roundsSinceSpaceCheck++
	if s.isCheckingSpace || s.roundsSinceSpaceCheck < spaceCheckRoundCount {
		return
	}
	s.roundsSinceSpaceCheck = 0
	s.isCheckingSpace = true
	members := directory.ListNodes(current.ListReplicas())
	s.collectReports(members, callTimeout, func(memberReports reportTable) {
		var sources, candidates []directory.NodeID
		for _, member := range members {
			if received := memberReports[member]; received != nil && received.State.FreeDiskBytes < 0 {
				sources = append(sources, member)
				candidates = append(candidates, cluster.ListRegionNodes(cluster.GetNode(member).Region)...)
			}
		}
		slices.Sort(candidates)
		candidates = slices.DeleteFunc(slices.Compact(candidates), current.HasNode)
		led, hasLeader := memberReports.indexLeaders()[directory.RootGroupID]
		if !hasLeader || len(candidates) == 0 {
			s.isCheckingSpace = false
			return
		}
		rootBytes := led.CheckpointBytes
		s.collectReports(candidates, callTimeout, func(candidateReports reportTable) {
			s.isCheckingSpace = false
			freeDiskBytes := make(map[directory.NodeID]int64)
			for candidate, received := range candidateReports {
				if !received.State.IsSlow {
					freeDiskBytes[candidate] = received.State.FreeDiskBytes
				}
			}
			for _, source := range sources {
				voters, learners := placement.PlanRootSpaceMove(cluster, current, source, rootBytes, freeDiskBytes)
				if voters != nil {
					s.moveRoot(group, current.Generation, voters, learners)
					return
				}
			}
		})
	})
}
