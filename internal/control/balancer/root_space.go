package balancer

import (
	"slices"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// spaceCheckRoundCount is the number of rounds between two checks of the disks of the root replicas.
	spaceCheckRoundCount = 10
	// maxRootCandidateCount bounds the nodes that one check asks. Each costs the root leader new connections, and
	// the handshakes with a large region would stall a small machine for seconds.
	maxRootCandidateCount = 8
)

type rootSpaceState struct {
	roundsSinceSpaceCheck int
	isCheckingSpace       bool
	slowMoves             slowMoveBackoff
	// askedCandidateCount is the number of candidates in all earlier checks.
	askedCandidateCount int
}

// selectRootCandidates returns the next few of candidates, so that consecutive checks ask all of them.
func (s *rootSpaceState) selectRootCandidates(candidates []directory.NodeID) (selected []directory.NodeID) {
	for range min(len(candidates), maxRootCandidateCount) {
		selected = append(selected, candidates[len(candidates)-1-s.askedCandidateCount%len(candidates)])
		s.askedCandidateCount++
	}
	slices.Sort(selected)
	return selected
}

// selectRootSources returns the members that are low on space, and otherwise the slow ones.
func selectRootSources(members []directory.NodeID, reports reportTable) (_ []directory.NodeID, areSlow bool) {
	var full, slow []directory.NodeID
	for _, member := range members {
		switch received := reports[member]; {
		case received == nil:
		case received.State.FreeDiskBytes < 0:
			full = append(full, member)
		case received.State.IsSlow && !received.HasLowPenalty:
			slow = append(slow, member)
		}
	}
	if len(full) == 0 {
		return slow, true
	}
	return full, false
}

// checkRootSpace moves one replica of the root, which this node leads, off a disk that is low on space or a
// slow node. Every cut waits for the leader and a majority, and the cuts of a region for its replica.
func (s *Service) checkRootSpace(group *multiraft.Group, cluster *directory.Directory, current directory.Membership) {
	s.roundsSinceSpaceCheck++
	if s.isCheckingSpace || s.roundsSinceSpaceCheck < spaceCheckRoundCount {
		return
	}
	s.roundsSinceSpaceCheck = 0
	s.isCheckingSpace = true
	members := directory.ListNodes(current.ListReplicas())
	s.collectReports(members, callTimeout, func(memberReports reportTable) {
		sources, areSlow := selectRootSources(members, memberReports)
		var candidates []directory.NodeID
		for _, source := range sources {
			candidates = append(candidates, cluster.ListRegionNodes(cluster.GetNode(source).Region)...)
		}
		slices.Sort(candidates)
		candidates = slices.DeleteFunc(slices.Compact(candidates), current.HasNode)
		led, hasLeader := memberReports.indexLeaders()[directory.RootGroupID]
		isDue := hasLeader && (!areSlow || s.slowMoves.permitsMove(led.CheckpointBytes, s.config.Clock.GetElapsed()))
		if !isDue || len(candidates) == 0 {
			s.isCheckingSpace = false
			return
		}
		rootBytes := led.CheckpointBytes
		s.collectReports(s.selectRootCandidates(candidates), callTimeout, func(candidateReports reportTable) {
			s.isCheckingSpace = false
			freeDiskBytes := make(map[directory.NodeID]int64)
			for candidate, received := range candidateReports {
				if !received.State.IsSlow && !received.State.LacksClusterTime {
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
