package gateway

import (
	"fmt"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/policy"
)

// addPlacementStatus adds the states of nodes and cells to status, which has passed health.MarkIsolation.
func addPlacementStatus(status *cutlinev1.Status, current *directory.Directory, reports map[string]health.Report, groups ledGroups) {
	nodes := make(map[string]*cutlinev1.NodeStatus, len(status.Nodes))
	for _, node := range status.Nodes {
		nodes[node.Name] = node
	}
	for index := range current.Nodes {
		if described := &current.Nodes[index]; !described.Retired {
			nodes[described.Name].Decommissioning = described.Decommissioning
		}
	}
	boundaries := policy.ListRuleBoundaries(current.Rules)
	for _, cell := range status.Cells {
		ruleRegions := policy.ListVoterRegions(current.Rules, cell.Start)
		liveCount, fullCount := 0, 0
		isMoving := len(cell.Learners) > 0
		cell.Misplaced = policy.FindBoundary(boundaries, keyspace.Range{Start: cell.Start, End: cell.End}) != nil
		for _, name := range cell.Replicas {
			node := nodes[name]
			if node.Live {
				liveCount++
			}
			if node.Live && reports[name].HasWarning(health.KindRefusingPuts) {
				fullCount++
			}
			isMoving = isMoving || node.Decommissioning
		}
		for _, name := range slices.Concat(cell.Replicas, cell.Learners) {
			cell.Misplaced = cell.Misplaced || !slices.Contains(ruleRegions, nodes[name].Region)
			nodes[name].ReplicaCount++
		}
		for _, mirror := range cell.Mirrors {
			nodes[mirror.Node].ReplicaCount++
		}
		// A decommissioning also waits for the replicas on the earlier disks of its node.
		for _, name := range cell.RetiredReplicas {
			if nodes[name].GetDecommissioning() {
				nodes[name].ReplicaCount++
			}
		}
		group := groups[directory.GroupID(cell.Id)]
		// A leader with another rule may still start a move for it.
		hasOtherRule := !group.MatchesRules(current.Rules, cell.Start)
		isPlaced := hasExpectedVoters(current, group, ruleRegions) && hasExpectedMirrors(current, cell)
		cell.Misplaced = cell.Misplaced || hasOtherRule || !isPlaced
		expectedCount := len(ruleRegions)
		if group.GetEpoch() == 0 {
			// A cell whose rule has just raised its replica count has lost no voter.
			expectedCount = min(expectedCount, max(len(cell.VoterRegions), directory.MinVoterCount))
		}
		needsFullReplica := fullCount > 0 && liveCount-fullCount <= len(cell.Replicas)/2
		switch {
		case cell.Leader == "" && mayServeUnseen(cell, nodes):
			cell.State = cutlinev1.CellState_CELL_STATE_UNKNOWN
		case cell.Leader == "":
			cell.State = cutlinev1.CellState_CELL_STATE_UNAVAILABLE
		case needsFullReplica || reports[cell.Leader].HasWarning(health.KindRefusingPuts):
			cell.State = cutlinev1.CellState_CELL_STATE_REFUSING_PUTS
		case liveCount < expectedCount || len(group.LaggingVoters) > 0:
			cell.State = cutlinev1.CellState_CELL_STATE_DEGRADED
		case isMoving || cell.Misplaced:
			cell.State = cutlinev1.CellState_CELL_STATE_MOVING
		default:
			cell.State = cutlinev1.CellState_CELL_STATE_HEALTHY
		}
		// The unapplied step may begin a move for the previous rule. Usually it does not, so the state ignores it.
		cell.Misplaced = cell.Misplaced || group.MayHaveUnappliedChange
	}
	for _, name := range status.Root.Replicas {
		nodes[name].ReplicaCount++
	}
}

// hasExpectedVoters reports whether the voters of group are in ruleRegions, and in distinct zones of them after its
// running change.
func hasExpectedVoters(current *directory.Directory, group ledGroup, ruleRegions []string) bool {
	isPlaced := func(voters []directory.ReplicaID) bool { return slices.Equal(current.ListRegions(voters), ruleRegions) }
	voters, _ := group.divideReplicas()
	finalVoters := group.Voters
	if group.IsChanging() {
		finalVoters = group.NextVoters
	}
	return isPlaced(voters) && isPlaced(finalVoters) && policy.FindColocatedVoter(current, finalVoters) == nil
}

// mayServeUnseen reports whether the voters of cell whose liveness is unknown may have a leader. Those must be all
// voters of a cell in one region, and a majority of any other.
func mayServeUnseen(cell *cutlinev1.CellStatus, nodes map[string]*cutlinev1.NodeStatus) bool {
	unknownCount := 0
	for _, name := range cell.Replicas {
		if nodes[name].LivenessUnknown {
			unknownCount++
		}
	}
	spansRegions := slices.ContainsFunc(cell.VoterRegions, func(region string) bool { return region != cell.Region })
	return unknownCount == len(cell.Replicas) || spansRegions && health.HasQuorum(unknownCount, len(cell.VoterRegions))
}

// listPlacementWarnings names the nodes whose replicas are down, or must leave and cannot.
func listPlacementWarnings(status *cutlinev1.Status) (warnings []string) {
	type zone struct{ region, name string }
	isUsable := make(map[zone]bool)
	for _, node := range status.Nodes {
		if node.Live && !node.Decommissioning {
			isUsable[zone{node.Region, node.Zone}] = true
		}
	}
	for _, node := range status.Nodes {
		hasSubstitute := isUsable[zone{node.Region, node.Zone}]
		if node.ReplicaCount == 0 || node.LivenessUnknown || node.Live && hasSubstitute {
			continue
		}
		warning := fmt.Sprintf("node %s is down, with %d replicas", node.Name, node.ReplicaCount)
		if node.Live {
			warning = fmt.Sprintf("node %s is being decommissioned, with %d replicas", node.Name, node.ReplicaCount)
		}
		if !hasSubstitute {
			warning += fmt.Sprintf("; zone %s of region %s has no node to take them, and no zone gets two replicas of a cell", node.Zone, node.Region)
		}
		warnings = append(warnings, warning)
	}
	return warnings
}
