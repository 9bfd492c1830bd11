package balancer

import (
	"fmt"
	"maps"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// maxProblemCount bounds the problems that CheckStop lists.
const maxProblemCount = 20

// CheckStop finds the groups that would lack a caught-up majority if the nodes with names
// stopped now. It does not need the root. done runs once, on any goroutine.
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
	// The directory may not show that a node has joined the root.
	recorded := map[directory.GroupID]directory.Membership{directory.RootGroupID: cluster.Root}
	for index := range cluster.Cells {
		if cell := &cluster.Cells[index]; isAffected(cell.Membership) {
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
		for group, membership := range recorded {
			if _, hasLeader := leaders[group]; !hasLeader && isAffected(membership) {
				problems[group] = "has no reachable leader"
			}
		}
		for group, led := range leaders {
			remains := func(voter directory.ReplicaID) bool {
				return slices.Contains(led.CaughtUp, voter) && reports[voter.GetNode()] != nil && !slices.Contains(stopped, voter.GetNode())
			}
			if isAffected(led.Membership) && !led.Membership.HasQuorum(remains) {
				remaining := slices.DeleteFunc(slices.Clone(led.Membership.ListVoters()), func(voter directory.ReplicaID) bool { return !remains(voter) })
				problems[group] = fmt.Sprintf("would have %d of %d voters up and caught up", len(remaining), len(led.Membership.ListVoters()))
			} else if isAffected(led.Membership) && len(led.FormerVoters) > 0 {
				problems[group] = "is ending a change of its voters"
			}
		}
		done(buildStopResponse(problems), nil)
	})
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
