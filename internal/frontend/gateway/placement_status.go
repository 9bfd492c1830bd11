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
	isLivenessKnown := func(name string) bool { return !nodes[name].LivenessUnknown }
	boundaries := policy.ListRuleBoundaries(current.Rules)
	for _, cell := range status.Cells {
		rule, liveCount := current.ResolveRule(cell.Start), 0
		fullCount := 0
		isMoving := len(cell.Learners) > 0
		cell.Misplaced = policy.FindBoundary(boundaries, keyspace.Range{Start: cell.Start, End: cell.End}) != nil
		for _, name := range cell.Replicas {
			node := nodes[name]
			if cell.Region = node.Region; node.Live {
				liveCount++
			}
			if node.Live && reports[name].HasWarning(health.KindRefusingPuts) {
				fullCount++
			}
			isMoving = isMoving || node.Decommissioning
		}
		for _, name := range slices.Concat(cell.Replicas, cell.Learners) {
			cell.Misplaced = cell.Misplaced || nodes[name].Region != rule.Region
			nodes[name].ReplicaCount++
		}
		for _, mirror := range cell.Mirrors {
			nodes[mirror.Node].ReplicaCount++
		}
		group := groups[directory.GroupID(cell.Id)]
		// A leader with another rule may still start a move for it.
		hasOtherRule := group.RuleRegions != nil && !slices.Equal(group.RuleRegions, policy.ListRuleRegions(current.Rules, cell.Start))
		cell.Misplaced = cell.Misplaced || hasOtherRule || !hasExpectedMirrors(current, cell)
		needsFullReplica := fullCount > 0 && liveCount-fullCount <= len(cell.Replicas)/2
		switch {
		case cell.Leader == "" && !slices.ContainsFunc(cell.Replicas, isLivenessKnown):
			cell.State = cutlinev1.CellState_CELL_STATE_UNKNOWN
		case cell.Leader == "":
			cell.State = cutlinev1.CellState_CELL_STATE_UNAVAILABLE
		case needsFullReplica || reports[cell.Leader].HasWarning(health.KindRefusingPuts):
			cell.State = cutlinev1.CellState_CELL_STATE_REFUSING_PUTS
		case liveCount < rule.ReplicaCount || len(group.LaggingVoters) > 0:
			cell.State = cutlinev1.CellState_CELL_STATE_DEGRADED
		case isMoving || cell.Misplaced:
			cell.State = cutlinev1.CellState_CELL_STATE_MOVING
		default:
			cell.State = cutlinev1.CellState_CELL_STATE_HEALTHY
		}
	}
	for _, name := range status.Root.Replicas {
		nodes[name].ReplicaCount++
	}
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
