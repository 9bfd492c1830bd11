package balancer

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// maxProblemCount bounds the problems that CheckStop lists.
const maxProblemCount = 20

// CheckStop finds the groups that would lack a connected, caught-up majority, or two copies of their history, if the
// nodes with names stopped now. It does not need the root. done runs once, on any goroutine.
func (s *Service) CheckStop(names []string, timeout time.Duration, done func(*cutlinev1.CheckStopResponse, error)) {
	cluster := s.config.GetRoutedDirectory()
	var stopped, asked []directory.NodeID
	for _, name := range names {
		node := cluster.FindNodeByName(name)
		if node == nil {
			done(nil, policy.NewUnknownNodeError(name))
			return
		}
		stopped, asked = append(stopped, node.ID), append(asked, cluster.ListRegionNodes(node.Region)...)
	}
	if len(stopped) == 0 {
		done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "names is empty; it must name a node"))
		return
	}
	isAffected := func(membership directory.Membership) bool { return slices.ContainsFunc(stopped, membership.HasNode) }
	// The directory may not show that a node has joined a group.
	recorded := map[directory.GroupID]directory.Membership{directory.RootGroupID: cluster.Root}
	for index := range cluster.Cells {
		cell := &cluster.Cells[index]
		if isAffected(cell.Membership) || mayMoveTo(cluster, cell, stopped) {
			recorded[cell.ID] = cell.Membership
		}
	}
	for _, membership := range recorded {
		asked = append(asked, directory.ListNodes(membership.ListReplicas())...)
	}
	slices.Sort(asked)
	s.collectReports(slices.Compact(asked), min(timeout, callTimeout), func(reports reportTable) {
		problems := make(map[directory.GroupID]string)
		leaders := reports.indexLeaders()
		for _, group := range listAffectedGroups(cluster, stopped, reports) {
			if _, hasLeader := leaders[group]; !hasLeader {
				problems[group] = "has no reachable leader"
			}
		}
		for group, led := range leaders {
			remains := func(voter directory.ReplicaID) bool {
				// A node that is still returning would leave all clients of the stopped ones to the others.
				node := reports[voter.GetNode()]
				isWorking := node != nil && !node.IsReturning
				return isWorking && slices.Contains(led.CaughtUp, voter) && !slices.Contains(stopped, voter.GetNode())
			}
			remaining := slices.DeleteFunc(slices.Clone(led.Membership.ListVoters()), func(voter directory.ReplicaID) bool { return !remains(voter) })
			if isAffected(led.Membership) && !led.Membership.HasQuorum(remains) {
				problems[group] = fmt.Sprintf("would have %d of %d voters up and caught up", len(remaining), len(led.Membership.ListVoters()))
			} else if full := reports.findNeededFullNode(led, stopped); isAffected(led.Membership) && full != 0 {
				problems[group] = fmt.Sprintf("would refuse puts, because the disk or the memory of node %s is full", strings.Join(s.listNames([]directory.NodeID{full}), ""))
			} else if isAffected(led.Membership) && len(led.FormerVoters) > 0 {
				problems[group] = "is ending a change of its voters"
			} else if copyCount, isReduced := led.countHistoryCopies(stopped); isReduced && copyCount < multiraft.MinHistoryCopyCount {
				problems[group] = fmt.Sprintf("would have its older history on %d of its replicas, because node %s is still copying it",
					copyCount, strings.Join(s.listNames(directory.ListNodes(led.LackingHistory[:1])), ""))
			} else if slices.Contains(stopped, led.leader) && !reports.hasConnectedQuorum(led.Membership, nil, remaining) {
				problems[group] = "could not elect a leader, because its remaining voters do not reach each other"
			}
		}
		done(buildStopResponse(problems), nil)
	})
}

// countHistoryCopies returns the number of caught-up replicas outside stopped that have the whole history. isReduced is
// set if a replica lacks history, and one of stopped may have it.
func (g *ledGroup) countHistoryCopies(stopped []directory.NodeID) (copyCount int, isReduced bool) {
	for _, replica := range g.Membership.ListReplicas() {
		switch {
		case slices.Contains(g.LackingHistory, replica):
		case slices.Contains(stopped, replica.GetNode()):
			isReduced = len(g.LackingHistory) > 0
		case slices.Contains(g.CaughtUp, replica):
			copyCount++
		}
	}
	return copyCount, isReduced
}

// findNeededFullNode returns a full node that the cell of led would need for a majority without stopped, or 0. It also
// returns 0 if that cell has no majority with space now, because a stop then takes no put from it.
func (t reportTable) findNeededFullNode(led leaderReport, stopped []directory.NodeID) directory.NodeID {
	hasSpace := func(voter directory.ReplicaID) bool {
		return t[voter.GetNode()] != nil && !t[voter.GetNode()].State.IsFull
	}
	remainsWithSpace := func(voter directory.ReplicaID) bool {
		return hasSpace(voter) && !slices.Contains(stopped, voter.GetNode())
	}
	if led.Group == directory.RootGroupID || !led.Membership.HasQuorum(hasSpace) || led.Membership.HasQuorum(remainsWithSpace) {
		return 0
	}
	for _, node := range directory.ListNodes(led.Membership.ListVoters()) {
		if t[node] != nil && t[node].State.IsFull && !slices.Contains(stopped, node) {
			return node
		}
	}
	return 0
}

// listAffectedGroups returns the groups of cluster that may have a replica on one of stopped. A region moves replicas
// without the root, so only a node that has answered is known to have no further ones.
func listAffectedGroups(cluster *directory.Directory, stopped []directory.NodeID, reports reportTable) (groups []directory.GroupID) {
	var silentNodes []directory.NodeID
	hasStoppedVoter := make(map[directory.GroupID]bool)
	for _, node := range stopped {
		if reports[node] == nil {
			silentNodes = append(silentNodes, node)
			continue
		}
		for _, group := range reports[node].VotingGroups {
			hasStoppedVoter[group] = true
		}
	}
	if hasStoppedVoter[directory.RootGroupID] || slices.ContainsFunc(stopped, cluster.Root.HasNode) {
		groups = append(groups, directory.RootGroupID)
	}
	for index := range cluster.Cells {
		cell := &cluster.Cells[index]
		if hasStoppedVoter[cell.ID] || slices.ContainsFunc(stopped, cell.Membership.HasNode) || mayMoveTo(cluster, cell, silentNodes) {
			groups = append(groups, cell.ID)
		}
	}
	return groups
}

// hasConnectedQuorum reports whether selected and some of candidates form a quorum of membership in which all voters
// reach each other. One voter that reaches a quorum is not enough, because its log may be too short for an election.
func (t reportTable) hasConnectedQuorum(membership directory.Membership, selected, candidates []directory.ReplicaID) bool {
	if membership.HasQuorum(func(voter directory.ReplicaID) bool { return slices.Contains(selected, voter) }) {
		return true
	}
	for index, candidate := range candidates {
		connected := slices.DeleteFunc(slices.Clone(candidates[index+1:]), func(other directory.ReplicaID) bool {
			return slices.Contains(t[candidate.GetNode()].DownNodes, other.GetNode()) ||
				slices.Contains(t[other.GetNode()].DownNodes, candidate.GetNode())
		})
		if t.hasConnectedQuorum(membership, append(selected, candidate), connected) {
			return true
		}
	}
	return false
}

func buildStopResponse(problems map[directory.GroupID]string) *cutlinev1.CheckStopResponse {
	response := &cutlinev1.CheckStopResponse{Safe: len(problems) == 0, ProblemCount: uint32(len(problems))}
	for _, group := range slices.Sorted(maps.Keys(problems))[:min(len(problems), maxProblemCount)] {
		name := fmt.Sprintf("cell %d", group)
		if group == directory.RootGroupID {
			name = "the root"
		}
		response.Problems = append(response.Problems, name+" "+problems[group])
	}
	return response
}
